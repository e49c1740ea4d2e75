#!/usr/bin/env python3
"""After both neighbours lose their disks, an unforced older export drops a later acceptance."""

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
    await cluster.save_document("alder", "PUT", {"cells": {"x": {"channels": [1]}, "w": {"channels": [20]}}})
    request = {"cells": {"y": {"channels": [9]}}, "constraints": {"j": build_separation("y", "alder/w")}}
    await cluster.save_document("birch", "PUT", request)
    await run_checked(cluster, "alder", "accept", "birch", "--wait")
    documents = {"alder": await cluster.get_json("alder", "/document")}
    if is_control:
        del documents["alder"]["accepted"]
    await cluster.save_document("birch", "PATCH", {"constraints": {"k": build_separation("y", "alder/x")}})
    await run_checked(cluster, "alder", "accept", "birch", "--wait")
    documents["birch"] = await cluster.get_json("birch", "/document")
    await stop_agents(cluster, *documents)
    for operator in documents:
        delete_store(cluster, operator)
    await start_agents(cluster, *documents)
    await asyncio.sleep(2)
    for operator, document in documents.items():
        print("unforced PUT:", await cluster.call_agent(operator, "PUT", "/document", document))
    await asyncio.sleep(4)
    await cluster.save_document("birch", "PATCH", {"cells": {"y": {"channels": [1], "current": None}}}, 8)
    alder, birch = await print_results(cluster, "at the end:", *documents)
    return alder.get("status") == "solved" and birch.get("assignment") == {"y": 1}


run_reproduction(run_scenario, __doc__)
