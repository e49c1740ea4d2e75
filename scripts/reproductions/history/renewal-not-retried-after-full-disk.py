#!/usr/bin/env python3
"""An agent whose disk was full when a rotation began does not renew once there is room."""

import asyncio
import sys

sys.dont_write_bytecode = True

from admin_steps import run_admin_command, start_neighbours, start_rotation  # noqa: E402
from history_harness import run_reproduction  # noqa: E402


async def run_scenario(cluster, is_control):
    _, birch = await start_neighbours(cluster)
    await asyncio.sleep(5)
    birch.set_disk_full(not is_control)
    await start_rotation(cluster)
    birch.set_disk_full(False)
    for _ in range(12):
        finish = await run_admin_command(cluster, "rotate-ca", "finish", check=False)
        if finish.returncode == 0:
            return False
        await asyncio.sleep(5)
    cluster.print_event("finish:", finish.stderr, "birch:", await cluster.get_json("birch"))
    return True


run_reproduction(run_scenario, __doc__)
