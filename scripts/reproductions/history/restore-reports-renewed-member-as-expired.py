#!/usr/bin/env python3
"""A backup from before a rotation marks a renewed member `expired`, and the next `finish` locks it out."""

import asyncio
import sys

sys.dont_write_bytecode = True

from admin_steps import run_admin_command, start_neighbours, start_rotation  # noqa: E402
from history_harness import run_reproduction, wait_until  # noqa: E402


async def run_scenario(cluster, is_control):
    _, birch = await start_neighbours(cluster)
    coordinator, backup_path = cluster.coordinators[0], cluster.directory / "registry.backup"
    await run_admin_command(cluster, "backup", backup_path)
    await start_rotation(cluster)
    await run_admin_command(cluster, "rotate-ca", "finish")
    if is_control:
        await run_admin_command(cluster, "backup", backup_path)
    await birch.terminate()
    await coordinator.terminate()
    await run_admin_command(cluster, "restore", backup_path)
    coordinator.start()
    conditions = (await wait_until(cluster.get_status, "a leader"))["conditions"]
    cluster.print_event("conditions after the restore:", conditions)
    await cluster.wait_for_session("alder")
    await start_rotation(cluster)
    finish = await run_admin_command(cluster, "rotate-ca", "finish", check=False)
    cluster.print_event("second finish:", finish.returncode, finish.stdout, finish.stderr)
    birch.start()
    await asyncio.sleep(8)
    connectivity = (await cluster.get_json("birch", "/status"))["connectivity"]
    cluster.print_event("birch:", connectivity)
    return "birch" in conditions.get("expired", ()) or connectivity["coordinator"] != "connected"


run_reproduction(run_scenario, __doc__)
