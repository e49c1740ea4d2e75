#!/usr/bin/env python3
"""After `restore`, an unforced older file gives withdrawn mirrored consent again."""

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
    document = {"operator": "alder", "cells": {"x": {"channels": [1, 2, 3], "current": 1}}}
    await cluster.save_document("alder", "PUT", document)
    request = {"cells": {"y": {"channels": [9]}}, "constraints": {"k": build_separation("y", "alder/x")}}
    await cluster.save_document("birch", "PUT", request)
    document["constraints"] = {"m": build_separation("x", "birch/y")}
    await cluster.save_document("alder", "PUT", document)
    await run_checked(cluster, "alder", "backup", backup_path := cluster.directory / "alder.backup")
    await cluster.save_document("alder", "PATCH", {"constraints": {"m": None}})
    await cluster.save_document("birch", "PATCH", {"cells": {"y": {"channels": [1]}}})
    await print_results(cluster, "after the withdrawal:", "alder", "birch")
    if not is_control:
        await stop_agents(cluster, "alder")
        delete_store(cluster, "alder")
        await run_checked(cluster, "alder", "restore", backup_path)
        await start_agents(cluster, "alder")
        await asyncio.sleep(2)
    print("unforced PUT:", response := await cluster.call_agent("alder", "PUT", "/document", document))
    await asyncio.sleep(5)
    await print_results(cluster, "at the end:", "alder", "birch")
    listing = await cluster.get_json("alder", "/neighbour-constraints")
    return response.status == 200 and any(item["bound"] for item in listing)


run_reproduction(run_scenario, __doc__)
