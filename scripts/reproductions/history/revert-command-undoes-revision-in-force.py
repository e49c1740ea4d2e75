"""`chanmesh revert` undoes a revision that the agent has already reported as in force."""

import asyncio

from client_steps import build_separation, require_condition, run_logged
from history_harness import run_reproduction


async def run_scenario(cluster, is_control):
    await cluster.start_coordinators()
    await cluster.start_agent("alder", options=["--rtt-ms=1000"])
    birch = await cluster.start_agent("birch")
    cells = {"w": {"channels": [9], "shared_with": ["birch"]}, "x": {"channels": [1]}}
    await cluster.save_document("alder", "PUT", {"cells": cells})
    constraints = {"k": build_separation("y", "alder/x")}
    document = {"cells": {"y": {"channels": [1, 2], "current": 1}}, "constraints": constraints}
    await cluster.save_document("birch", "PUT", document)
    await asyncio.sleep(1)
    partition = cluster.proxies.add_partition({(birch.name, cluster.coordinators[0].name)})  # Holds its vote.
    await cluster.save_document("alder", "PATCH", {"cells": {"x": {"shared_with": ["birch"]}}}, 0)
    await asyncio.sleep(2)
    if is_control:
        cluster.proxies.remove_partition(partition)
        await asyncio.sleep(3)
    revert = asyncio.create_task(run_logged(cluster, "alder", "revert"))
    if not is_control:
        await asyncio.sleep(1.3)
        cluster.proxies.remove_partition(partition)
    states = []
    while not revert.done():
        status = await cluster.get_json("alder", "/status")
        if (state := (status["saved_revision"], status["solved_revision"])) not in states:
            states.append(state)
            cluster.print_event("alder's (saved, in force):", state)
        await asyncio.sleep(0.02)
    await asyncio.sleep(2)
    cluster.print_event("birch:", await cluster.get_json("birch"))
    require_condition((2, 2) in states, "revision 2 did not come into force before the next save")
    return "Saved revision 3" in (await revert).stdout


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
