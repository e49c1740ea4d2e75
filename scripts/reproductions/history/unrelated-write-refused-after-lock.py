#!/usr/bin/env python3
"""A1, O14: while the coordinator is down, one lock makes every later write wait 10 s and get 503.

The operator moves a cell, changes its mind, and locks the cell on its channel in force. The vote for the move
was never sent. The control restores the list without a lock.
"""

import asyncio
import sys

sys.dont_write_bytecode = True

import search_steps as steps  # noqa: E402
from history_harness import run_reproduction  # noqa: E402


async def send_patch(cluster, cells):
    response = await cluster.call_agent("a", "PATCH", "/document", {"cells": cells}, timeout_s=40)
    cluster.print_event(cells, "->", response.status, response.body)
    return response.status


async def run_scenario(cluster, is_control):
    await steps.start_cooperative(cluster, "a")
    await cluster.save_document("a", "PUT", {"cells": {"x": {"channels": [1]}}})
    await cluster.coordinators[0].terminate()
    await asyncio.sleep(2)
    await send_patch(cluster, {"x": {"channels": [2]}})
    await send_patch(cluster, {"x": {"channels": [1], "locked": None if is_control else 1}})
    statuses = [await send_patch(cluster, {name: {"channels": [7]}}) for name in "yz"]
    result = await cluster.run_operator_command("a", "add", "cell", "w", "--channels", "8")
    cluster.print_event("add cell:", result.returncode, result.stdout, result.stderr)
    return statuses != [200, 200]


run_reproduction(run_scenario, __doc__)
