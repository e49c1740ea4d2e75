#!/usr/bin/env python3
"""After `restore`, declining one constraint drops a later acceptance of another on the same cell."""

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
    document = {"operator": "alder", "cells": {"x": {"channels": [1, 2], "current": 1}}}
    await cluster.save_document("alder", "PUT", document)
    cells = {"y": {"channels": [9]}, "z": {"channels": [8]}}
    constraints = {"first": build_separation("y", "alder/x")}
    await cluster.save_document("birch", "PUT", {"cells": cells, "constraints": constraints})
    await run_checked(cluster, "alder", "accept", "birch", "--wait")
    await run_checked(cluster, "alder", "backup", backup_path := cluster.directory / "alder.backup")
    constraints = {"second": build_separation("z", "alder/x")}
    await cluster.save_document("birch", "PATCH", {"constraints": constraints})
    await run_checked(cluster, "alder", "accept", "birch", "--wait")
    await print_results(cluster, "accepted:", "birch")
    await stop_agents(cluster, "alder", "birch")
    await run_checked(cluster, "alder", "restore", backup_path, "--force")
    await start_agents(cluster, "alder")
    await asyncio.sleep(6)
    print("unforced PUT:", await cluster.call_agent("alder", "PUT", "/document", document))
    if not is_control:
        print(await cluster.save_document("alder", "PATCH", {"accepted": {"birch/first": None}}, timeout_s=0))
    await start_agents(cluster, "birch")
    await asyncio.sleep(6)
    if is_control:
        await run_printed(cluster, "alder", "decline", "birch", "first", "--wait")
    await cluster.save_document("birch", "PATCH", {"cells": {"z": {"channels": [1]}}})
    await print_results(cluster, "at the end:", "alder", "birch")
    await run_printed(cluster, "alder", "status")
    print(saved := await cluster.get_json("alder", "/document"))
    return "birch/second" not in saved.get("accepted", {})


run_reproduction(run_scenario, __doc__)
