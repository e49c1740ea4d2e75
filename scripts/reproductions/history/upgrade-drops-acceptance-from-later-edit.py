#!/usr/bin/env python3
"""An upgrade during a recovery deletes an acceptance that was saved after the replacement.

In the control, the upgrade precedes the replacement.
"""

import asyncio
import os
import sys

sys.dont_write_bytecode = True

from history_harness import HarnessError, run_reproduction  # noqa: E402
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
    cells = {"x": {"channels": [1, 2], "current": 2}, "v": {"channels": [9], "shared_with": ["birch"]}}
    cells |= {f"p{index}": {"channels": [7]} for index in range(20)}
    await cluster.save_document("alder", "PUT", {"cells": cells})
    birch = {"cells": {"y": {"channels": [2]}}, "constraints": {"k": build_separation("y", "alder/x")}}
    await cluster.save_document("birch", "PUT", birch)
    await run_checked(cluster, "alder", "backup", path := cluster.directory / "alder.backup")
    await cluster.save_document("alder", "PATCH", {"cells": {"p0": {"channels": [7, 8]}}})
    await stop_agents(cluster, "alder", "birch")
    await run_checked(cluster, "alder", "restore", path, "--force")
    if is_control:
        await upgrade_cluster(cluster)
    await start_agents(cluster, "alder")
    await asyncio.sleep(2)
    await cluster.save_document("alder", "PUT", {"cells": cells}, 2)
    patch = {"accepted": {"birch/k": build_separation("x", "birch/y")}}
    await cluster.save_document("alder", "PATCH", patch, 2)
    await upgrade_cluster(cluster)
    if "birch/k" not in await get_accepted(cluster, "alder"):
        raise HarnessError("the acceptance is missing before birch returns")
    await start_agents(cluster, "birch")
    await asyncio.sleep(8)
    await print_results(cluster, "at the end:", "alder", "birch")
    return "birch/k" not in await get_accepted(cluster, "alder")


run_reproduction(run_scenario, __doc__)
