#!/usr/bin/env python3
"""After any edit of the replacement on 0.5.0, an upgrade keeps a backup's acceptance over the returned one.

In the control, no edit follows the replacement.
"""

import asyncio
import os
import sys

sys.dont_write_bytecode = True

from history_harness import run_reproduction  # noqa: E402
from recovery_steps import (  # noqa: E402
    build_separation,
    print_results,
    run_checked,
    start_agents,
    start_cluster,
    stop_agents,
)
from upgrade_steps import get_accepted, upgrade_cluster  # noqa: E402


async def run_scenario(cluster, is_control):
    cluster.executable = os.environ["CHANMESH_0_5_0"]
    await start_cluster(cluster, "alder", "birch")
    cells = {"x": {"channels": [1, 3], "current": 1}} | {f"p{index}": {"channels": [7]} for index in range(6)}
    await cluster.save_document("alder", "PUT", {"cells": cells})
    birch = {"cells": {"y": {"channels": [5]}}, "constraints": {"k": build_separation("y", "alder/x", 2)}}
    await cluster.save_document("birch", "PUT", birch)
    await run_checked(cluster, "alder", "accept", "birch", "--wait")
    await run_checked(cluster, "alder", "backup", path := cluster.directory / "alder.backup")
    await cluster.save_document("birch", "PATCH", {"constraints": {"k": {"distance": 3}}})
    await run_checked(cluster, "alder", "accept", "birch", "--wait")
    await stop_agents(cluster, "alder", "birch")
    await run_checked(cluster, "alder", "restore", path, "--force")
    await start_agents(cluster, "alder")
    await asyncio.sleep(2)
    await cluster.save_document("alder", "PUT", {"cells": cells}, 2)
    if not is_control:
        await cluster.save_document("alder", "PATCH", {"cells": {"p0": {"channels": [7, 8]}}}, 2)
    await upgrade_cluster(cluster)
    await start_agents(cluster, "birch")
    await asyncio.sleep(6)
    accepted = await get_accepted(cluster, "alder")
    await cluster.save_document("alder", "PATCH", {"cells": {"x": {"channels": [3], "current": 3}}})
    await print_results(cluster, "x moves to a distance of 2:", "alder", "birch")
    return accepted["birch/k"]["distance"] != 3


run_reproduction(run_scenario, __doc__)
