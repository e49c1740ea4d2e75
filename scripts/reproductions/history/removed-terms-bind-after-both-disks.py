"""P11: terms that the declarer has removed bind again after both neighbours lose their disks.

In the control, birch keeps its disk.
"""

import asyncio

from history_harness import run_reproduction
from recovery_steps import build_separation, delete_store, start_agents, start_cluster, stop_agents

BIRCH = {"cells": {"y": {"channels": [5]}}, "accepted": {"alder/k": build_separation("y", "alder/x", 3)}}


def build_document(distance, channel=1):
    constraints = {"k": build_separation("x", "birch/y", distance)} if distance else {}
    return {"cells": {"x": {"channels": [channel]}}, "constraints": constraints}


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder", "birch")
    await cluster.save_document("birch", "PUT", BIRCH)
    for distance in (3, None, 2):
        await cluster.save_document("alder", "PUT", build_document(distance))
    await asyncio.sleep(2)
    await stop_agents(cluster, "alder", "birch")
    documents = {"alder": build_document(2)} | ({} if is_control else {"birch": BIRCH})
    for operator in documents:
        delete_store(cluster, operator)
    await start_agents(cluster, "alder", "birch")
    await asyncio.sleep(2)
    for operator, document in documents.items():
        await cluster.save_document(operator, "PUT", document, timeout_s=0)
    await asyncio.sleep(10)
    result = await cluster.save_document("alder", "PUT", build_document(2, channel=5))
    cluster.print_event("alder asks for the channel of birch:", result)
    return result["status"] != "incomplete"


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
