#!/usr/bin/env python3
"""After a lost disk, a neighbour that restored a backup returns an acceptance that was withdrawn."""

import asyncio
import sys

sys.dont_write_bytecode = True

from history_harness import run_reproduction  # noqa: E402
from recovery_steps import (  # noqa: E402
    build_separation,
    delete_store,
    print_results,
    run_checked,
    run_printed,
    start_agents,
    start_cluster,
    stop_agents,
)


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder", "birch")
    document = {"operator": "alder", "cells": {"x": {"channels": [1, 2], "current": 2}}}
    await cluster.save_document("alder", "PUT", document)
    request = {"cells": {"y": {"channels": [1]}}, "constraints": {"k": build_separation("y", "alder/x")}}
    await cluster.save_document("birch", "PUT", request)
    await run_checked(cluster, "alder", "accept", "birch", "--wait")
    await print_results(cluster, "accepted:", "birch")
    await run_checked(cluster, "birch", "backup", backup_path := cluster.directory / "birch.backup")
    await run_checked(cluster, "alder", "share", "x", "birch", "--wait")
    await run_checked(cluster, "alder", "unshare", "x", "birch", "--wait")
    await print_results(cluster, "withdrawn:", "birch")
    await asyncio.sleep(10)  # The registry drops the log entries that birch has stored.
    await stop_agents(cluster, "alder", "birch")
    delete_store(cluster, "alder")
    if not is_control:
        await run_checked(cluster, "birch", "restore", backup_path, "--force")
    await start_agents(cluster, "birch", "alder")
    await asyncio.sleep(3)
    print("unforced PUT:", await cluster.call_agent("alder", "PUT", "/document", document))
    await asyncio.sleep(6)
    await run_printed(cluster, "alder", "status")
    print(saved := await cluster.get_json("alder", "/document"))
    return bool(saved.get("accepted"))


run_reproduction(run_scenario, __doc__)
