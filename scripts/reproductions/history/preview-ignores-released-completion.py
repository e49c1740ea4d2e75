"""A preview says that no cell moves, but its save releases a deferred constraint, which moves one.

The neighbour's saved revision is refuted for an unrelated reason, and edits the constrained cell. In the
control, it leaves that cell alone, and the preview warns of the release.
"""

import asyncio

from client_steps import build_separation, require_condition, restart_agent, run_logged, start_cluster
from history_harness import run_reproduction, wait_until


async def run_scenario(cluster, is_control):
    async def has_moved():
        return (await cluster.get_json("birch")).get("assignment") == {"east": 5}

    await start_cluster(cluster, "alder", "birch")
    cells = {"north": {"channels": [1]}, "p": {"channels": [8]}, "q": {"channels": [8]}}
    await cluster.save_document("alder", "PUT", {"cells": cells})
    await cluster.operator_processes["alder"].terminate()
    await cluster.save_document(
        "birch", "PUT", {"cells": {"east": {"channels": [1], "shared_with": ["alder"]}}}
    )
    await cluster.operator_processes["birch"].terminate()
    await restart_agent(cluster, "alder")
    await cluster.save_document(
        "alder", "PATCH", {"constraints": {"k": build_separation("north", "birch/east")}}
    )
    patch = {"rules": {"r": build_separation("p", "q")}}
    if not is_control:
        patch["cells"] = {"north": {"channels": [1, 2]}}
    result = await cluster.save_document("alder", "PATCH", patch)
    require_condition(result["status"] == "unsatisfiable", f"the result is {result}")
    await restart_agent(cluster, "birch")
    await asyncio.sleep(8)
    await run_logged(cluster, "birch", "status")
    command = ("add", "cell", "east", "--channels", "1,5", "--replace")
    preview = await run_logged(cluster, "birch", *command, "--dry-run")
    await run_logged(cluster, "birch", *command, "--wait")
    await wait_until(has_moved, "a retuning of east", 30)
    await run_logged(cluster, "birch", "get", "retunings")
    return "None of your cells would be retuned." in preview.stdout


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
