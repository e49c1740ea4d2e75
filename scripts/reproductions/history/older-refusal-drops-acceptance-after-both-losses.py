#!/usr/bin/env python3
"""After both disks are lost, an unforced export with an outdated refusal drops the later acceptance."""

import asyncio
import sys

sys.dont_write_bytecode = True

from history_harness import run_reproduction  # noqa: E402
from recovery_steps import (  # noqa: E402
    build_separation,
    delete_store,
    print_results,
    run_checked,
    start_agents,
    start_cluster,
    stop_agents,
)


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder", "birch")
    await cluster.save_document("alder", "PUT", {"cells": {"x": {"channels": [1, 2], "current": 1}}})
    request = {"cells": {"y": {"channels": [1]}}, "constraints": {"k": build_separation("y", "alder/x")}}
    await cluster.save_document("birch", "PUT", request)
    if not is_control:
        await run_checked(cluster, "alder", "decline", "birch", "k", "--wait")
    export = {"accepted": {}} | await cluster.get_json("alder", "/document")
    await run_checked(cluster, "alder", "accept", "birch", "k", "--wait")
    await print_results(cluster, "accepted:", "alder", "birch")
    await stop_agents(cluster, "alder", "birch")
    for operator in ("alder", "birch"):
        delete_store(cluster, operator)
    await start_agents(cluster, "alder", "birch")
    await asyncio.sleep(2)
    await cluster.save_document("birch", "PUT", request, timeout_s=0)
    print("unforced PUT:", await cluster.call_agent("alder", "PUT", "/document", export))
    await asyncio.sleep(10)
    alder, birch = await print_results(cluster, "at the end:", "alder", "birch")
    return alder.get("status") == "solved" and birch.get("unbound") == ["k"]


run_reproduction(run_scenario, __doc__)
