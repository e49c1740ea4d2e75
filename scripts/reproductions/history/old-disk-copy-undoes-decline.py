#!/usr/bin/env python3
"""On an old disk, a neighbour's copy turns an acknowledged `decline` into an acceptance."""

import asyncio
import sys

sys.dont_write_bytecode = True

from history_harness import run_reproduction  # noqa: E402
from recovery_steps import (  # noqa: E402
    build_separation,
    create_snapshot,
    print_results,
    replace_registry,
    restore_snapshot,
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
    await create_snapshot(cluster, "alder")
    await run_checked(cluster, "alder", "backup", backup_path := cluster.directory / "alder.backup")
    await run_checked(cluster, "alder", "accept", "birch", "--wait")
    await print_results(cluster, "accepted:", "birch")
    await stop_agents(cluster, "alder", "birch")
    if is_control:
        await run_checked(cluster, "alder", "restore", backup_path, "--force")
    else:
        restore_snapshot(cluster, "alder")
    await replace_registry(cluster)
    await start_agents(cluster, "alder")
    await asyncio.sleep(6)
    print("unforced PUT:", await cluster.call_agent("alder", "PUT", "/document", document))
    print((await run_checked(cluster, "alder", "decline", "birch", "k")).stdout)
    await start_agents(cluster, "birch")
    await asyncio.sleep(8)
    print(await cluster.get_json("alder", "/document"))
    listing = await cluster.get_json("alder", "/neighbour-constraints")
    return any(item["consent"] == "accepted" and item["bound"] for item in listing)


run_reproduction(run_scenario, __doc__)
