#!/usr/bin/env python3
"""An unforced `apply` on an old disk that is still cut off gives withdrawn standing consent again."""

import asyncio
import sys

sys.dont_write_bytecode = True

from history_harness import run_reproduction, wait_until  # noqa: E402
from recovery_steps import (  # noqa: E402
    build_separation,
    create_snapshot,
    print_results,
    restore_snapshot,
    run_checked,
    start_cluster,
    stop_agents,
)


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder", "birch")
    cells = {"x": {"channels": [1, 2], "current": 1, "shared_with": ["birch"]}}
    await cluster.save_document("birch", "PUT", {"cells": {"y": {"channels": [1]}}})
    await cluster.save_document("alder", "PUT", document := {"operator": "alder", "cells": cells})
    await create_snapshot(cluster, "alder")
    await run_checked(cluster, "alder", "unshare", "x", "birch", "--wait")
    await stop_agents(cluster, "alder")
    restore_snapshot(cluster, "alder")
    process = cluster.operator_processes["alder"]
    partition = None if is_control else cluster.proxies.isolate_process(process)
    process.start()
    await wait_until(lambda: cluster.get_json("alder", "/status"), "the API of alder")
    await asyncio.sleep(2)
    print("unforced PUT:", await cluster.call_agent("alder", "PUT", "/document", document))
    if partition:
        cluster.proxies.remove_partition(partition)
    await cluster.wait_for_session("alder")
    await asyncio.sleep(3)
    await cluster.save_document("birch", "PATCH", {"constraints": {"k": build_separation("y", "alder/x")}})
    alder, _ = await print_results(cluster, "at the end:", "alder", "birch")
    return alder.get("assignment") == {"x": 2}


run_reproduction(run_scenario, __doc__)
