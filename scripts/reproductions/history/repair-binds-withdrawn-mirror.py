#!/usr/bin/env python3
"""While an old disk's replacement is refuted, a mirror that was removed in force retunes the cell."""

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
    await start_cluster(cluster, "alder", "birch")
    cell = {"channels": [1, 2], "current": 2}
    cells = {"x": cell, "v": {"channels": [9], "shared_with": ["birch"]}}
    mirror = {"m": build_separation("x", "birch/y")}
    await cluster.save_document("alder", "PUT", {"cells": cells, "constraints": mirror})
    birch = {"cells": {"y": {"channels": [1]}}, "constraints": {"k": build_separation("y", "alder/x")}}
    await cluster.save_document("birch", "PUT", birch)
    await create_snapshot(cluster, "alder")
    await cluster.call_agent("alder", "PATCH", "/document?force=true", {"constraints": None})
    await cluster.save_document("birch", "PATCH", {"cells": {"y": {"channels": [2]}}})
    await print_results(cluster, "before the loss:", "alder", "birch")
    await stop_agents(cluster, "alder")
    restore_snapshot(cluster, "alder")
    await replace_registry(cluster)
    await start_agents(cluster, "alder")
    await asyncio.sleep(15)
    rules = {} if is_control else {"never": {"type": "forbidden", "cells": ["p"], "tuples": [[7]]}}
    document = {"operator": "alder", "cells": cells | {"p": {"channels": [7]}}, "rules": rules}
    if (response := await cluster.call_agent("alder", "PUT", "/document?force=true", document)).status != 200:
        raise HarnessError(f"PUT /document: {response}")
    await asyncio.sleep(20)
    alder, _ = await print_results(cluster, "at the end:", "alder", "birch")
    return alder.get("in_force", alder)["assignment"]["x"] != 2


run_reproduction(run_scenario, __doc__)
