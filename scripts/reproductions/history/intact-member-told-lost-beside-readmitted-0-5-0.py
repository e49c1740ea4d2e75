#!/usr/bin/env python3
"""After an upgrade, a registry's loss takes the channels of an intact member beside a readmitted neighbour.

In the control, the upgrade precedes the readmission.
"""

import asyncio
import os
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
from upgrade_steps import upgrade_cluster  # noqa: E402


async def run_scenario(cluster, is_control):
    cluster.executable = os.environ["CHANMESH_0_5_0"]
    await start_cluster(cluster, "alder", "birch")
    await cluster.save_document("alder", "PUT", {"cells": {"x": {"channels": [1]}}})
    birch = {"cells": {"y": {"channels": [2]}}, "constraints": {"k": build_separation("y", "alder/x")}}
    await cluster.save_document("birch", "PUT", birch)
    await run_checked(cluster, "alder", "accept", "birch", "--wait")
    await print_results(cluster, "at the start:", "alder", "birch")
    await stop_agents(cluster, "birch")
    if is_control:
        await upgrade_cluster(cluster)
    await cluster.call_coordinator("DELETE", "/v1/members/alder?force=1")
    await asyncio.sleep(2)
    await stop_agents(cluster, "alder")
    await cluster.enrol_operators(cluster.operator_processes["alder"], ["alder"], is_replacement=True)
    await start_agents(cluster, "alder")
    await asyncio.sleep(3)
    await print_results(cluster, "readmitted:", "alder")
    await upgrade_cluster(cluster)
    await asyncio.sleep(2)
    await replace_registry(cluster)
    await asyncio.sleep(8)
    await start_agents(cluster, "birch")
    await asyncio.sleep(10)
    await print_results(cluster, "at the end:", "alder", "birch")
    return (await cluster.get_json("birch", "/status"))["lost_revisions"]


run_reproduction(run_scenario, __doc__)
