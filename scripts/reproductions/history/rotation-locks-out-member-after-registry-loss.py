#!/usr/bin/env python3
"""After a restore, `rotate-ca finish` without `--force` locks out an offline member with a valid key."""

import asyncio
import sys

sys.dont_write_bytecode = True

from admin_steps import run_admin_command, start_neighbours, start_rotation  # noqa: E402
from history_harness import run_reproduction, wait_until  # noqa: E402


async def run_scenario(cluster, is_control):
    await start_neighbours(cluster)
    coordinator, backup_path = cluster.coordinators[0], cluster.directory / "registry.backup"
    await run_admin_command(cluster, "backup", backup_path)
    cedar = await cluster.start_agent("cedar")
    cells = {"west": {"channels": [5, 6], "shared_with": ["alder"]}}
    await cluster.save_document("cedar", "PUT", {"cells": cells})
    constraints = {"k": {"type": "separation", "cells": ["north", "cedar/west"], "distance": 1}}
    await cluster.save_document("alder", "PATCH", {"constraints": constraints})
    if is_control:
        await run_admin_command(cluster, "backup", backup_path)
    await cedar.terminate()
    await coordinator.terminate()
    for path in coordinator.directory.glob("registry.sqlite*"):
        path.unlink()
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
    cluster.print_event("cedar:", connectivity, "alder:", await cluster.get_json("alder"))
    return finish.returncode == 0 and connectivity["coordinator"] != "connected"


run_reproduction(run_scenario, __doc__)
