#!/usr/bin/env python3
"""A lost withdrawal of a mirror retunes the cell, if that cell has any other constraint on the neighbour.

In the control, the other constraint is on another cell.
"""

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
    start_agents,
    start_cluster,
    stop_agents,
)


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder", "birch")
    cells = {"x": {"channels": [1, 2], "current": 2}, "v": {"channels": [9]}}
    kept = {"n": build_separation("v" if is_control else "x", "birch/u")}
    mirror = {"m": build_separation("x", "birch/y")}
    await cluster.save_document("alder", "PUT", {"cells": cells, "constraints": kept | mirror})
    birch_cells = {"y": {"channels": [1]}, "u": {"channels": [30], "shared_with": ["alder"]}}
    constraints = {"k": build_separation("y", "alder/x")}
    await cluster.save_document("birch", "PUT", {"cells": birch_cells, "constraints": constraints})
    await create_snapshot(cluster, "alder")
    await cluster.save_document("alder", "PATCH", {"constraints": {"m": None}})
    await cluster.save_document("birch", "PATCH", {"cells": {"y": {"channels": [2]}}})
    await print_results(cluster, "before the loss:", "alder", "birch")
    await stop_agents(cluster, "alder")
    restore_snapshot(cluster, "alder")
    await replace_registry(cluster)
    await start_agents(cluster, "alder")
    await asyncio.sleep(10)
    await cluster.save_document("alder", "PUT", {"cells": cells, "constraints": kept})
    await asyncio.sleep(5)
    alder, _ = await print_results(cluster, "at the end:", "alder", "birch")
    return alder["assignment"]["x"] != 2


run_reproduction(run_scenario, __doc__)
