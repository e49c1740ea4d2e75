#!/usr/bin/env python3
"""A7, P2: an idle, connected agent answers 404 for decided epochs after a stranger's 1,000 refutations.

Its own result has changed once, and there is no fault. The control has 100 refutations.
"""

import sys

sys.dont_write_bytecode = True

import search_steps as steps  # noqa: E402
from history_harness import HarnessError, run_reproduction  # noqa: E402


async def run_scenario(cluster, is_control):
    await steps.start_cooperative(cluster, "ab")
    await cluster.save_document("b", "PUT", {"cells": {"x": {"channels": [1]}}})
    cells = {name: {"channels": [1]} for name in "pq"}
    epoch = (await cluster.save_document("a", "PUT", {"cells": cells}))["epoch"]
    for _ in range(100 if is_control else 1_010):
        for rule, expected in ((steps.build_separation("p", "q"), "unsatisfiable"), (None, "solved")):
            result = await cluster.save_document("a", "PATCH", {"rules": {"r": rule}})
            if result["status"] != expected:
                raise HarnessError(f"a has {result}; expected {expected}")
    cluster.print_event("b latest:", await cluster.get_json("b"))
    response = await cluster.call_agent("b", "GET", f"/assignment?epoch={epoch}")
    cluster.print_event(f"b at epoch {epoch}, which a reported:", response.status, response.body)
    return response.status != 200


run_reproduction(run_scenario, __doc__)
