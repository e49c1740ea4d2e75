#!/usr/bin/env python3
"""P8: a change that a neighbour's lock contradicts stays blocked on an offline member that it does not need.

The lock's revision is refuted, so no commit outdates the relaxed solution.
In the control, the lock comes first.
"""

import asyncio
import sys

sys.dont_write_bytecode = True

import search_steps as steps  # noqa: E402
from history_harness import run_reproduction  # noqa: E402


async def run_scenario(cluster, is_control):
    await steps.start_cooperative(cluster, "amz")
    await cluster.save_document("z", "PUT", {"cells": {"x": steps.build_cell([2, 4], "a", current=2)}})
    cells = {"x": steps.build_cell([2, 3], "a", current=2), "p": {"channels": [5]}, "q": {"channels": [5]}}
    await cluster.save_document("m", "PUT", {"cells": cells})
    constraints = {name: steps.build_separation("x", f"{name}/x") for name in "mz"}
    await cluster.save_document("a", "PUT", {"cells": {"x": {"channels": [1]}}, "constraints": constraints})
    await cluster.save_document("m", "PATCH", {"rules": {"r": steps.build_separation("p", "q")}})
    await steps.require_status(cluster, "m", "unsatisfiable")
    lock = {"cells": {"x": {"locked": 2}}}
    if is_control:
        await cluster.save_document("m", "PATCH", lock)
    await steps.stop_agent(cluster, "z")
    await cluster.save_document("a", "PATCH", {"cells": {"x": {"channels": [2]}}}, 0)
    await steps.require_status(cluster, "a", "blocked unsatisfiable")
    await asyncio.sleep(5)
    if not is_control:
        await cluster.save_document("m", "PATCH", lock)
    print("nightly run:", await cluster.call_coordinator("POST", "/v1/solve", {"kind": "nightly"}))
    return not await steps.wait_for_status(cluster, "a", "unsatisfiable", 90)


run_reproduction(run_scenario, __doc__)
