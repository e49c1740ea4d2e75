"""`revert` deletes a constraint of the revision in force, although only a reverted lock contradicts it.

The operator is then `solved` on its neighbour's channel. In the control, `revert` runs before the neighbour
returns, and the constraint stays and binds.
"""

import asyncio

from client_steps import build_separation, require_condition, restart_agent, run_logged, start_cluster
from history_harness import run_reproduction, wait_until


async def run_scenario(cluster, is_control):
    async def is_solved():
        return (await cluster.get_json("alder")).get("status") == "solved"

    await start_cluster(cluster, "alder", "birch")
    await cluster.save_document("alder", "PUT", {"cells": {"north": {"channels": [1, 2], "current": 1}}})
    await cluster.operator_processes["alder"].terminate()
    await cluster.save_document(
        "birch", "PUT", {"cells": {"east": {"channels": [1], "shared_with": ["alder"]}}}
    )
    await cluster.operator_processes["birch"].terminate()
    await restart_agent(cluster, "alder")
    await cluster.save_document(
        "alder", "PATCH", {"constraints": {"k": build_separation("north", "birch/east")}}
    )
    cells = {"p": {"channels": [8]}, "q": {"channels": [8]}}
    patch = {"cells": cells, "rules": {"r": build_separation("p", "q")}}
    result = await cluster.save_document("alder", "PATCH", patch)
    require_condition(result["status"] == "unsatisfiable", f"the result is {result}")
    await run_logged(cluster, "alder", "lock", "north")
    if is_control:
        await run_logged(cluster, "alder", "revert", "--wait")
    await restart_agent(cluster, "birch")
    await asyncio.sleep(8)
    await run_logged(cluster, "alder", "revert", "--wait")
    await wait_until(is_solved, "a solution for alder", 30)
    await run_logged(cluster, "alder", "get")
    await run_logged(cluster, "birch", "get")
    return "k" not in (await cluster.get_json("alder", "/document")).get("constraints", {})


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
