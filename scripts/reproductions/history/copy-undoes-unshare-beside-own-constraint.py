#!/usr/bin/env python3
"""After `restore`, a copy undoes `unshare` on a cell that an own constraint names."""

import asyncio
import sys

sys.dont_write_bytecode = True

from history_harness import run_reproduction  # noqa: E402
from recovery_steps import (  # noqa: E402
    build_separation,
    print_results,
    run_checked,
    run_printed,
    start_agents,
    start_cluster,
    stop_agents,
)


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder", "birch")
    cells = {"y": {"channels": [9]}, "z": {"channels": [8]}}
    constraints = {"k": build_separation("z", "alder/x")}
    document = {
        "operator": "alder",
        "cells": {"x": {"channels": [1, 2], "current": 1}},
        "constraints": {"own": build_separation("x", "birch/y")},
    }
    await cluster.save_document("birch", "PUT", {"cells": cells})
    await cluster.save_document("alder", "PUT", document)
    await run_checked(cluster, "birch", "accept", "alder", "--wait")
    await cluster.save_document("birch", "PATCH", {"constraints": {"j": build_separation("y", "alder/x", 2)}})
    await run_checked(cluster, "alder", "accept", "birch", "--wait")
    await run_checked(cluster, "alder", "backup", backup_path := cluster.directory / "alder.backup")
    await cluster.save_document("birch", "PATCH", {"constraints": constraints})
    await run_checked(cluster, "alder", "accept", "birch", "--wait")
    await print_results(cluster, "accepted:", "birch")
    await stop_agents(cluster, "alder", "birch")
    await run_checked(cluster, "alder", "restore", backup_path, "--force")
    await start_agents(cluster, "alder")
    await asyncio.sleep(2)
    print("unforced PUT:", await cluster.call_agent("alder", "PUT", "/document", document))
    if not is_control:
        await run_printed(cluster, "alder", "unshare", "x", "birch")
    await start_agents(cluster, "birch")
    await asyncio.sleep(6)
    if is_control:
        await run_printed(cluster, "alder", "unshare", "x", "birch", "--wait")
    await cluster.save_document("birch", "PATCH", {"cells": {"z": {"channels": [1]}}})
    alder, _ = await print_results(cluster, "at the end:", "alder", "birch")
    print(await cluster.get_json("alder", "/document"))
    return alder.get("assignment") == {"x": 2}


run_reproduction(run_scenario, __doc__)
