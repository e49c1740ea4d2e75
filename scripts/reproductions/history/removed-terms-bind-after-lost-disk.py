#!/usr/bin/env python3
"""After a lost disk, a removed constraint's terms bind again when its name is reused."""

import asyncio
import sys

sys.dont_write_bytecode = True

from history_harness import run_reproduction  # noqa: E402
from recovery_steps import (  # noqa: E402
    build_separation,
    delete_store,
    run_checked,
    start_agents,
    start_cluster,
    stop_agents,
)


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder", "birch")
    await cluster.save_document("birch", "PUT", {"cells": {"y": {"channels": [4]}}})
    document = {"cells": {"x": {"channels": [1]}}, "constraints": {"k": build_separation("x", "birch/y", 3)}}
    await cluster.save_document("alder", "PUT", document)
    await run_checked(cluster, "birch", "accept", "alder", "--wait")
    await stop_agents(cluster, "alder", "birch")
    if not is_control:
        delete_store(cluster, "alder")
    await start_agents(cluster, "alder")
    await cluster.save_document("alder", "PUT", document, 2)
    for terms in (None, build_separation("x", "birch/y")):
        print(await cluster.save_document("alder", "PATCH", {"constraints": {"k": terms}}, 2))
    await start_agents(cluster, "birch")
    await asyncio.sleep(5)
    print(result := await cluster.save_document("alder", "PATCH", {"cells": {"x": {"channels": [3]}}}))
    print(await cluster.get_json("birch", "/neighbour-constraints"))
    return result["status"] == "unsatisfiable"


run_reproduction(run_scenario, __doc__)
