"""O20: after a restore of the registry, an online member without channels is listed as unavailable.

Its store is intact. In the control, the coordinator only restarts.
"""

import asyncio

from admin_steps import run_admin_command
from client_steps import start_cluster
from history_harness import run_reproduction


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder", "birch")
    await cluster.save_document("alder", "PUT", {"cells": {"north": {"channels": [1]}}})
    coordinator, backup_path = cluster.coordinators[0], cluster.directory / "registry.backup"
    await run_admin_command(cluster, "backup", backup_path)
    await coordinator.terminate()
    if not is_control:
        await run_admin_command(cluster, "restore", backup_path)
    coordinator.start()
    await asyncio.sleep(15)
    await run_admin_command(cluster, "solve", "--wait")
    cluster.print_event((await run_admin_command(cluster, "status")).stdout)
    return "birch" in (await cluster.get_status())["unavailable"]


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
