"""A constraint's removal is undone during a coordinator's outage, but a neighbour takes the channel.

In the control, the first save of the outage removes nothing.
"""

import asyncio

from history_harness import HarnessError, run_reproduction
from recovery_steps import build_separation, print_results, start_cluster


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder", "birch")
    await cluster.save_document("birch", "PUT", {"cells": {"b": {"channels": [2], "shared_with": ["alder"]}}})
    restoration = {"constraints": {"k": build_separation("a", "birch/b")}}
    await cluster.save_document(
        "alder", "PUT", {"cells": {"a": {"channels": [1], "locked": 1}}, **restoration}
    )
    result = await cluster.save_document("birch", "PATCH", {"cells": {"b": {"channels": [1]}}})
    if result["status"] != "unsatisfiable":
        raise HarnessError(f"the change of birch is not refuted: {result}")
    process = cluster.operator_processes["alder"]
    await cluster.coordinators[0].terminate()
    for patch in (restoration if is_control else {"constraints": {"k": None}}, restoration):
        cluster.print_event(await cluster.call_agent("alder", "PATCH", "/document?force=true", patch))
        await asyncio.sleep(2)
    # A round trip of 200 ms lets birch win the race for the next epoch.
    for step in (1, -1):
        cluster.proxies.delays_s[(process.name, cluster.coordinators[0].name)[::step]] = 0.1
    cluster.coordinators[0].start()
    await cluster.wait_for_session("alder")
    await cluster.get_json("alder", "/assignment?revision=3&timeout=15")
    await asyncio.sleep(3)
    alder, birch = await print_results(cluster, "after the outage:", "alder", "birch")
    return alder["status"] == "unsatisfiable" and birch.get("assignment") == {"b": 1}


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
