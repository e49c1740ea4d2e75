#!/usr/bin/env python3
"""After a named loss beside a lost registry, an unforced older file shares a cell again."""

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
    run_printed,
    start_agents,
    start_cluster,
    stop_agents,
)


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder", "birch")
    cells = {"x": {"channels": [1, 2], "current": 1, "shared_with": ["birch"]}}
    await cluster.save_document("birch", "PUT", {"cells": {"y": {"channels": [1]}}})
    await cluster.save_document("alder", "PUT", document := {"operator": "alder", "cells": cells})
    await create_snapshot(cluster, "alder")
    await run_checked(cluster, "alder", "unshare", "x", "birch", "--wait")
    await print_results(cluster, "unshared:", "birch")
    await stop_agents(cluster, "alder")
    restore_snapshot(cluster, "alder")
    if not is_control:
        await replace_registry(cluster)
    await start_agents(cluster, "alder")
    await asyncio.sleep(8)
    await run_printed(cluster, "alder", "status")
    print("unforced PUT:", await cluster.call_agent("alder", "PUT", "/document", document))
    patch = {"constraints": {"k": build_separation("y", "alder/x")}}
    await cluster.save_document("birch", "PATCH", patch, timeout_s=5)
    alder, _ = await print_results(cluster, "at the end:", "alder", "birch")
    return alder.get("assignment") == {"x": 2}


run_reproduction(run_scenario, __doc__)
