#!/usr/bin/env python3
"""If a state dates from 0.5.0, an offline neighbour blocks its recovery after an upgrade.

In the control, the upgrade precedes the documents.
"""

import asyncio
import os
import sys

sys.dont_write_bytecode = True

from history_harness import run_reproduction, wait_until  # noqa: E402
from recovery_steps import (  # noqa: E402
    build_separation,
    delete_store,
    print_results,
    run_checked,
    run_printed,
    start_agents,
    start_cluster,
    stop_agents,
)


async def upgrade_cluster(cluster):
    cluster.executable = os.environ["CHANMESH"]
    for process in (*cluster.coordinators, *cluster.agents):
        await process.terminate()
        process.command[0] = cluster.executable
        process.start()
        await wait_until(cluster.get_status, "a leader")
    await asyncio.gather(*map(cluster.wait_for_session, cluster.operator_processes))


async def run_scenario(cluster, is_control):
    cluster.executable = os.environ["CHANMESH_0_5_0"]
    await start_cluster(cluster, "alder", "birch", "cedar")
    if is_control:
        await upgrade_cluster(cluster)
    await cluster.save_document("alder", "PUT", {"cells": {"x": {"channels": [1, 2, 3], "current": 1}}})
    cells, constraints = {"y": {"channels": [3]}}, {"k": build_separation("y", "alder/x")}
    for operator in ("birch", "cedar"):
        await cluster.save_document(operator, "PUT", {"cells": cells, "constraints": constraints})
        await run_checked(cluster, "alder", "accept", operator, "--wait")
    if not is_control:
        await upgrade_cluster(cluster)
    await asyncio.sleep(3)
    await print_results(cluster, "upgraded:", "alder", "birch")
    path = cluster.directory / "alder.json"
    path.write_text((await run_checked(cluster, "alder", "get", "document")).stdout)
    await stop_agents(cluster, "alder", "cedar")
    delete_store(cluster, "alder")
    await start_agents(cluster, "alder")
    await asyncio.sleep(2)
    await run_printed(cluster, "alder", "apply", path, "--force", "--wait", "--timeout", "20")
    (alder,) = await print_results(cluster, "at the end:", "alder")
    return alder.get("assignment") != {"x": 1}


run_reproduction(run_scenario, __doc__)
