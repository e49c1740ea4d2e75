#!/usr/bin/env python3
"""If an `accept` retuned the declarer, the acceptor's exact export stops after a lost disk."""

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
    await start_cluster(cluster, "alder", "birch")
    await cluster.save_document("alder", "PUT", {"cells": {"x": {"channels": [1, 2, 3], "current": 1}}})
    cells = {"y": {"channels": [1, 2, 3], "current": 2 if is_control else 1}}
    constraints = {"k": build_separation("y", "alder/x")}
    await cluster.save_document("birch", "PUT", {"cells": cells, "constraints": constraints})
    await run_checked(cluster, "alder", "accept", "birch", "--wait")
    await asyncio.sleep(2)
    await print_results(cluster, "accepted:", "alder", "birch")
    path = cluster.directory / "alder.json"
    path.write_text((await run_checked(cluster, "alder", "get", "document")).stdout)
    await stop_agents(cluster, "alder")
    delete_store(cluster, "alder")
    await start_agents(cluster, "alder")
    await asyncio.sleep(2)
    await run_printed(cluster, "alder", "apply", path, "--wait", "--timeout", "15")
    await run_printed(cluster, "alder", "status")
    return bool((await cluster.get_json("alder", "/status"))["lost_revisions"])


run_reproduction(run_scenario, __doc__)
