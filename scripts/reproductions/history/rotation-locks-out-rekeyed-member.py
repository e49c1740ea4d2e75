"""After a restore, `rotate-ca finish` locks out an offline member whose key was ever replaced."""

import asyncio
import shutil

from admin_steps import run_admin_command, start_neighbours, start_rotation
from client_steps import build_separation, replace_disk
from history_harness import run_reproduction, wait_until


async def run_scenario(cluster, is_control):
    await start_neighbours(cluster)
    coordinator, backup_path = cluster.coordinators[0], cluster.directory / "registry.backup"
    await run_admin_command(cluster, "backup", backup_path)
    copy = cluster.directory / "offline-copy"
    shutil.copytree(coordinator.directory, copy, ignore=shutil.ignore_patterns("registry.sqlite*"))
    cedar = await cluster.start_agent("cedar")
    if not is_control:
        await replace_disk(cluster, "cedar")
    cells = {"west": {"channels": [5, 6], "shared_with": ["alder"]}}
    await cluster.save_document("cedar", "PUT", {"cells": cells})
    constraints = {"k": build_separation("north", "cedar/west")}
    await cluster.save_document("alder", "PATCH", {"constraints": constraints})
    await cedar.terminate()
    await coordinator.terminate()
    shutil.rmtree(coordinator.directory)
    shutil.copytree(copy, coordinator.directory)
    await run_admin_command(cluster, "restore", backup_path)
    coordinator.start()
    await wait_until(cluster.get_status, "a leader")
    await asyncio.gather(*map(cluster.wait_for_session, ("alder", "birch")))
    await start_rotation(cluster)
    cluster.print_event("offline by the status:", (await cluster.get_status())["offline"])
    cluster.print_event((await run_admin_command(cluster, "members")).stdout)
    cluster.print_event((await run_admin_command(cluster, "rotate-ca")).stdout)
    finish = await run_admin_command(cluster, "rotate-ca", "finish", check=False)
    cluster.print_event("finish:", finish.returncode, finish.stdout, finish.stderr)
    cedar.start()
    await asyncio.sleep(8)
    connectivity = (await cluster.get_json("cedar", "/status"))["connectivity"]
    cluster.print_event("cedar:", connectivity)
    return finish.returncode == 0 and connectivity["coordinator"] != "connected"


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
