#!/usr/bin/env python3
"""An upgrade after a registry's loss deletes the acceptances of a readmitted member with an intact store.

In the control, the upgrade precedes the last replacement.
"""

import asyncio
import os
import sys

sys.dont_write_bytecode = True

from history_harness import HarnessError, run_reproduction  # noqa: E402
from recovery_steps import (  # noqa: E402
    build_separation,
    print_results,
    replace_registry,
    run_checked,
    start_agents,
    start_cluster,
    stop_agents,
)
from upgrade_steps import get_accepted, upgrade_cluster  # noqa: E402


async def run_scenario(cluster, is_control):
    cluster.executable = os.environ["CHANMESH_0_5_0"]
    await start_cluster(cluster, "alder", "birch")
    cells = {"x": {"channels": [1, 2], "current": 1}, "p": {"channels": [7]}}
    await cluster.save_document("alder", "PUT", {"cells": cells})
    birch = {"cells": {"y": {"channels": [2]}}, "constraints": {"k": build_separation("y", "alder/x")}}
    await cluster.save_document("birch", "PUT", birch)
    await run_checked(cluster, "alder", "accept", "birch", "--wait")
    rules = {"never": {"type": "forbidden", "cells": ["p"], "tuples": [[7]]}}
    await cluster.save_document("alder", "PATCH", {"rules": rules})
    await cluster.call_coordinator("DELETE", "/v1/members/alder?force=1")
    await asyncio.sleep(2)
    await stop_agents(cluster, "alder")
    await cluster.enrol_operators(cluster.operator_processes["alder"], ["alder"], is_replacement=True)
    await start_agents(cluster, "alder")
    await asyncio.sleep(2)
    if is_control:
        await upgrade_cluster(cluster)
    await cluster.save_document("alder", "PUT", {"cells": cells, "rules": rules})
    await asyncio.sleep(2)
    await replace_registry(cluster)
    await asyncio.sleep(8)
    if "birch/k" not in await get_accepted(cluster, "alder"):
        raise HarnessError("the acceptance is missing before the upgrade")
    await upgrade_cluster(cluster)
    await asyncio.sleep(5)
    accepted = await get_accepted(cluster, "alder")
    await cluster.save_document("alder", "PATCH", {"rules": None, "cells": {"x": {"current": 2}}})
    await asyncio.sleep(3)
    await print_results(cluster, "at the end:", "alder", "birch")
    return "birch/k" not in accepted


run_reproduction(run_scenario, __doc__)
