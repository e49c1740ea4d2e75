#!/usr/bin/env python3
"""After a lost disk, an unforced older export accepts terms that a lost revision declined."""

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
    await cluster.save_document("alder", "PUT", {"cells": {"x": {"channels": [2, 5], "current": 2}}})
    await cluster.save_document("birch", "PUT", {"cells": {"y": {"channels": [9]}}})

    async def request_distance(distance):
        terms = build_separation("y", "alder/x", distance)
        await cluster.save_document("birch", "PATCH", {"constraints": {"k": terms}})

    exports = []
    for distance in (3, 1):
        await request_distance(distance)
        await run_checked(cluster, "alder", "accept", "birch", "--wait")
        exports.append(await cluster.get_json("alder", "/document"))
    await request_distance(3)
    await run_printed(cluster, "alder", "decline", "birch", "k", "--wait")
    await cluster.save_document("birch", "PATCH", {"cells": {"y": {"channels": [1]}}})
    await print_results(cluster, "before the loss:", "alder", "birch")
    print(await cluster.get_json("alder", "/document"))
    await stop_agents(cluster, "alder")
    delete_store(cluster, "alder")
    await start_agents(cluster, "alder")
    await asyncio.sleep(2)
    print("unforced PUT:", await cluster.call_agent("alder", "PUT", "/document", exports[is_control]))
    await asyncio.sleep(5)
    alder, _ = await print_results(cluster, "at the end:", "alder", "birch")
    return alder.get("assignment") == {"x": 5}


run_reproduction(run_scenario, __doc__)
