#!/usr/bin/env python3
"""An edit after `restore` of a complete backup makes the agent name a revision that never existed."""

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
    await cluster.save_document("birch", "PATCH", {"cells": {"y": {"channels": [1]}}})
    (alder,) = await print_results(cluster, "retuned by birch:", "alder")
    await stop_agents(cluster, "alder", "birch")
    await run_checked(cluster, "alder", "restore", backup_path, "--force")
    await replace_registry(cluster)
    await start_agents(cluster, "alder")
    await asyncio.sleep(7)
    channel = alder["assignment"]["x"]
    channels = [1, channel if is_control else 5 - channel]
    print(await cluster.save_document("alder", "PATCH", {"cells": {"x": {"channels": channels}}}))
    await start_agents(cluster, "birch")
    await asyncio.sleep(8)
    (alder,) = await print_results(cluster, "at the end:", "alder")
    return "lacks revision" in alder.get("error", "")


run_reproduction(run_scenario, __doc__)
