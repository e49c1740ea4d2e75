#!/usr/bin/env python3
"""After a coordinator restart, an old disk drops a later link and is `solved` on that channel."""

import asyncio
import sys

sys.dont_write_bytecode = True

from history_harness import run_reproduction, wait_until  # noqa: E402
from recovery_steps import (  # noqa: E402
    build_separation,
    create_snapshot,
    print_results,
    replace_registry,
    restore_snapshot,
    run_checked,
    start_agents,
    start_cluster,
    stop_agents,
)


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder", "birch")
    await cluster.save_document("alder", "PUT", {"cells": {"x": {"channels": [1, 2], "current": 1}}})
    await create_snapshot(cluster, "alder")
    request = {"cells": {"y": {"channels": [1]}}, "constraints": {"k": build_separation("y", "alder/x")}}
    await cluster.save_document("birch", "PUT", request)
    await run_checked(cluster, "alder", "accept", "birch", "--wait")
    await print_results(cluster, "accepted:", "alder", "birch")
    await stop_agents(cluster, "alder")
    restore_snapshot(cluster, "alder")
    await replace_registry(cluster)
    await asyncio.sleep(7)
    await print_results(cluster, "reported:", "birch")
    if not is_control:
        await cluster.coordinators[0].terminate()
        cluster.coordinators[0].start()
        await wait_until(cluster.get_status, "a leader")
        await asyncio.sleep(3)
    await start_agents(cluster, "alder")
    await asyncio.sleep(8)
    alder, _ = await print_results(cluster, "at the end:", "alder", "birch")
    return alder.get("status") == "solved" and alder["assignment"] == {"x": 1}


run_reproduction(run_scenario, __doc__)
