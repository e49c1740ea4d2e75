#!/usr/bin/env python3
"""P3: a refutation stays if the band plan added the missing channel before the leader's upgrade.

In the control, the leader is upgraded before the plan is published.
"""

import asyncio
import os
import sys

sys.dont_write_bytecode = True

import search_steps as steps  # noqa: E402
from history_harness import run_reproduction  # noqa: E402


async def run_scenario(cluster, is_control):
    await steps.start_cooperative(cluster, "ab", ["leader", "b"])
    await cluster.save_document("b", "PUT", {"cells": {"x": steps.build_cell([1, 10], "a", current=1)}})
    cells = {"x": steps.build_cell([1]), "u": steps.build_cell([2])}
    constraints = {"link": steps.build_separation("u", "b/x")}
    await cluster.save_document("a", "PUT", {"cells": cells, "constraints": constraints})
    await steps.publish_plan(cluster, [1, 2, 3])
    await cluster.save_document("a", "PATCH", {"constraints": {"k": steps.build_separation("x", "b/x")}})
    await steps.require_status(cluster, "a", "unsatisfiable")
    await steps.stop_agent(cluster, "b")
    if not is_control:
        await steps.publish_plan(cluster, [1, 2, 3, 10])
    await steps.restart_leader(cluster, os.environ["CHANMESH"])
    await asyncio.sleep(5)
    if is_control:
        await steps.publish_plan(cluster, [1, 2, 3, 10])
    has_ended = await steps.wait_for_status(cluster, "a", "pending", 45)
    await steps.resume_agent(cluster, "b")
    await steps.require_status(cluster, "a", "solved")
    return not has_ended


run_reproduction(run_scenario, __doc__)
