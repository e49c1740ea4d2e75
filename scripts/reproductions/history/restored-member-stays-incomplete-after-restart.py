#!/usr/bin/env python3
"""After a coordinator restart, a restored member stays `incomplete` beside an online non-neighbour."""

import asyncio
import sys

sys.dont_write_bytecode = True

from history_harness import run_reproduction, wait_until  # noqa: E402
from recovery_steps import (  # noqa: E402
    build_separation,
    print_results,
    replace_registry,
    run_administration,
    run_checked,
    start_agents,
    start_cluster,
    stop_agents,
)


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder", "birch", "cedar")
    document = {"operator": "alder", "cells": {"x": {"channels": [1, 2, 3], "current": 1}}}
    await cluster.save_document("alder", "PUT", document)
    request = {"cells": {"y": {"channels": [9]}}, "constraints": {"k": build_separation("y", "alder/x")}}
    await cluster.save_document("birch", "PUT", request)
    await run_checked(cluster, "alder", "accept", "birch", "--wait")
    await run_checked(cluster, "alder", "backup", backup_path := cluster.directory / "alder.backup")
    await stop_agents(cluster, "alder", "cedar")
    await run_checked(cluster, "alder", "restore", backup_path, "--force")
    await replace_registry(cluster)
    await start_agents(cluster, "alder")
    await asyncio.sleep(8)
    await print_results(cluster, "cedar is offline:", "alder")
    if not is_control:
        await cluster.coordinators[0].terminate()
        cluster.coordinators[0].start()
        await wait_until(cluster.get_status, "a leader")
    await start_agents(cluster, "cedar")
    await asyncio.sleep(10)
    await run_administration(cluster, "solve")
    await asyncio.sleep(20)
    (alder,) = await print_results(cluster, "all are online:", "alder")
    return alder.get("unverified") == ["cedar"]


run_reproduction(run_scenario, __doc__)
