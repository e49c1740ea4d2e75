#!/usr/bin/env python3
"""V9: an edit of 300 constraints unbinds accepted terms, if it was saved before the agent saw the acceptance.

b accepts a's constraints while a's bulk edit is refuted by a mistake in a private rule. They bind. a corrects
the mistake, and 44 stop binding, so a takes b's channel. There is no fault. The control has 200 constraints.
"""

import sys

sys.dont_write_bytecode = True

import search_steps as steps  # noqa: E402
from history_harness import HarnessError, run_reproduction  # noqa: E402


async def count_bound(cluster):
    await cluster.get_json("b")
    return sum(bool(each["bound"]) for each in await cluster.get_json("b", "/neighbour-constraints"))


async def run_scenario(cluster, is_control):
    count = 200 if is_control else 300
    await steps.start_cooperative(cluster, "ab")
    await cluster.save_document(
        "b", "PUT", {"cells": {f"y{index}": {"channels": [1]} for index in range(15)}}
    )
    cells = {f"x{index}": {"channels": [1, 5], "current": 5} for index in range(20)}
    cells |= {name: {"channels": [9]} for name in "pq"}
    constraints = {
        f"k{index:03}": steps.build_separation(f"x{index // 15}", f"b/y{index % 15}")
        for index in range(count)
    }
    await cluster.save_document("a", "PUT", {"cells": cells, "constraints": constraints})
    edit = {"constraints": {name: {"distance": 2} for name in constraints}}
    await cluster.save_document("a", "PATCH", edit | {"rules": {"r": steps.build_separation("p", "q")}})
    await steps.require_status(cluster, "a", "unsatisfiable")
    result = await cluster.run_operator_command("b", "accept", "a", "--wait")
    if result.returncode not in (0, 5) or await count_bound(cluster) != count:
        raise HarnessError(f"the acceptance is not in force: {result}")
    cluster.print_event("bound after the acceptance:", count)
    await cluster.save_document("a", "PATCH", {"rules": {"r": None}})
    bound_count = await count_bound(cluster)
    cluster.print_event("bound after the edit is in force:", bound_count)
    result = await cluster.save_document("a", "PATCH", {"cells": {"x0": {"channels": [1], "current": None}}})
    cluster.print_event("a moves x0 to 1:", result["status"], result.get("assignment", {}).get("x0"))
    result = await cluster.get_json("b")
    cluster.print_event("b:", result["status"], result["assignment"])
    return bound_count != count


run_reproduction(run_scenario, __doc__)
