#!/usr/bin/env python3
"""While an old disk's replacement is blocked, its neighbour is `solved` against a lost constraint."""

import asyncio
import sys

sys.dont_write_bytecode = True

from history_harness import HarnessError, run_reproduction  # noqa: E402
from recovery_steps import (  # noqa: E402
    build_separation,
    create_snapshot,
    print_results,
    replace_registry,
    restore_snapshot,
    start_agents,
    start_cluster,
    stop_agents,
)


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder", "birch", "cedar")
    cells = {"x": {"channels": [1, 2], "current": 1}, "z": {"channels": [8], "shared_with": ["cedar"]}}
    await cluster.save_document("alder", "PUT", {"cells": cells})
    await cluster.save_document("birch", "PUT", {"cells": {"y": {"channels": [1], "shared_with": ["alder"]}}})
    cedar = {"cells": {"w": {"channels": [7, 9], "current": 7}}}
    await cluster.save_document(
        "cedar", "PUT", cedar | {"constraints": {"k": build_separation("w", "alder/z")}}
    )
    await create_snapshot(cluster, "alder")
    constraints = {"constraints": {"k": build_separation("x", "birch/y")}}
    await cluster.save_document("alder", "PATCH", constraints)
    await print_results(cluster, "before the loss:", "alder", "birch")
    await stop_agents(cluster, "alder")
    restore_snapshot(cluster, "alder")
    await replace_registry(cluster)
    await start_agents(cluster, "alder")
    await asyncio.sleep(15)
    await stop_agents(cluster, "cedar")
    cells["z"]["channels"] = [8] if is_control else [7]
    document = {"operator": "alder", "cells": cells} | constraints
    if (response := await cluster.call_agent("alder", "PUT", "/document", document)).status != 200:
        raise HarnessError(f"PUT /document: {response}")
    await asyncio.sleep(30)
    alder, birch = await print_results(cluster, "at the end:", "alder", "birch")
    channel = alder.get("in_force", alder)["assignment"]["x"]
    return birch.get("status") == "solved" and birch["assignment"]["y"] == channel


run_reproduction(run_scenario, __doc__)
