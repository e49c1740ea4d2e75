#!/usr/bin/env python3
"""After `restore`, an `apply` lets a neighbour's copy undo an acknowledged `unshare`."""

import asyncio
import sys

sys.dont_write_bytecode = True

from history_harness import run_reproduction  # noqa: E402
from recovery_steps import (  # noqa: E402
    build_separation,
    print_results,
    replace_registry,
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
    await run_checked(cluster, "alder", "accept", "birch", "--wait")
    await run_checked(cluster, "alder", "backup", backup_path := cluster.directory / "alder.backup")
    await cluster.save_document("birch", "PATCH", {"cells": {"y": {"channels": [8]}}})
    await stop_agents(cluster, "alder", "birch")
    await run_checked(cluster, "alder", "restore", backup_path, "--force")
    await replace_registry(cluster)
    await start_agents(cluster, "alder")
    await asyncio.sleep(7)
    print((await run_checked(cluster, "alder", "unshare", "x", "birch")).stdout)
    if not is_control:
        print("unforced PUT:", await cluster.call_agent("alder", "PUT", "/document", document))
    await start_agents(cluster, "birch")
    await asyncio.sleep(8)
    await print_results(cluster, "at the end:", "alder", "birch")
    print(listing := await cluster.get_json("alder", "/neighbour-constraints"))
    return any(item["consent"] == "accepted" and item["bound"] for item in listing)


run_reproduction(run_scenario, __doc__)
