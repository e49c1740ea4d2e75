#!/usr/bin/env python3
"""An intact member reports a lost revision after a neighbour lost its disk, and then the registry."""

import asyncio
import sys

sys.dont_write_bytecode = True

from history_harness import run_reproduction  # noqa: E402
from recovery_steps import (  # noqa: E402
    delete_store,
    print_results,
    replace_registry,
    run_administration,
    run_printed,
    start_agents,
    start_cluster,
    stop_agents,
)


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder", "birch")
    birch = {"cells": {"y": {"channels": [3], "current": 3}}}
    await cluster.save_document("birch", "PUT", birch)
    await cluster.save_document("alder", "PUT", {"cells": {"x": {"channels": [1], "shared_with": ["birch"]}}})
    await run_administration(cluster, "backup", path := cluster.directory / "registry.backup")
    await stop_agents(cluster, "alder", "birch")
    if not is_control:
        delete_store(cluster, "birch")
    await start_agents(cluster, "birch")
    await asyncio.sleep(2)
    await cluster.save_document("birch", "PUT", birch)
    await print_results(cluster, "recovered:", "birch")
    await replace_registry(cluster, path)
    await asyncio.sleep(7)
    await start_agents(cluster, "alder")
    await asyncio.sleep(8)
    await print_results(cluster, "at the end:", "alder", "birch")
    await run_printed(cluster, "alder", "status")
    is_lost = bool((await cluster.get_json("alder", "/status"))["lost_revisions"])
    await run_printed(cluster, "alder", "lock", "x")
    return is_lost


run_reproduction(run_scenario, __doc__)
