#!/usr/bin/env python3
"""If an `accept` retuned the declarer, the acceptor cannot recover beside another, offline neighbour."""

import asyncio
import sys

sys.dont_write_bytecode = True

from history_harness import run_reproduction  # noqa: E402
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


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder", "birch", "cedar")
    await cluster.save_document("alder", "PUT", {"cells": {"x": {"channels": [1, 2, 3], "current": 1}}})
    for operator in ("birch", "cedar"):
        cells = {"y": {"channels": [1, 2, 3], "current": 2 if is_control else 1}}
        constraints = {"k": build_separation("y", "alder/x")}
        await cluster.save_document(operator, "PUT", {"cells": cells, "constraints": constraints})
        await run_checked(cluster, "alder", "accept", operator, "--wait")
    await asyncio.sleep(2)
    await print_results(cluster, "accepted:", "alder", "birch", "cedar")
    path = cluster.directory / "alder.json"
    path.write_text((await run_checked(cluster, "alder", "get", "document")).stdout)
    await stop_agents(cluster, "alder", "cedar")
    delete_store(cluster, "alder")
    await start_agents(cluster, "alder")
    await asyncio.sleep(2)
    await run_printed(cluster, "alder", "apply", path, "--force", "--wait", "--timeout", "25")
    await run_printed(cluster, "alder", "status")
    (alder,) = await print_results(cluster, "at the end:", "alder")
    return alder.get("assignment") != {"x": 1}


run_reproduction(run_scenario, __doc__)
