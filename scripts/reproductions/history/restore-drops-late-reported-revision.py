"""A1: `restore` drops a revision number that the replaced registry got from a report after the backup.

In the control, the backup is taken after alder has reported.
"""

import asyncio

from admin_steps import run_admin_command
from history_harness import run_reproduction, wait_until
from recovery_steps import delete_store, replace_registry, start_agents, start_cluster, stop_agents


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder")
    coordinator, backup_path = cluster.coordinators[0], cluster.directory / "backup"
    for channel in (1, 2, 3):
        await cluster.save_document("alder", "PUT", {"cells": {"x": {"channels": [channel]}}})
    await stop_agents(cluster, "alder")
    await replace_registry(cluster)
    if not is_control:
        await run_admin_command(cluster, "backup", backup_path)
    await start_agents(cluster, "alder")
    await asyncio.sleep(3)
    cluster.print_event("alder, after its report:", await cluster.get_json("alder"))
    if is_control:
        await run_admin_command(cluster, "backup", backup_path)

    await stop_agents(cluster, "alder")
    delete_store(cluster, "alder")
    await coordinator.terminate()
    await run_admin_command(cluster, "restore", backup_path)
    coordinator.start()
    await wait_until(cluster.get_status, "a leader")
    await start_agents(cluster, "alder")
    await asyncio.sleep(3)
    cluster.print_event("lost revisions:", (await cluster.get_json("alder", "/status")).get("lost_revisions"))
    result = await cluster.save_document("alder", "PUT", {"cells": {"x": {"channels": [9]}}})
    cluster.print_event("alder:", result)
    return result["revision"] <= 3


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
