"""P4: an intact member reports a lost revision after two losses of a neighbour's disk and of the registry.

In the control, birch loses its disk once.
"""

import asyncio

from history_harness import run_reproduction
from recovery_steps import (
    delete_store,
    print_results,
    replace_registry,
    start_agents,
    start_cluster,
    stop_agents,
)

BIRCH = {"cells": {"y": {"channels": [3], "current": 3}}}


async def replace_disk(cluster):
    await stop_agents(cluster, "birch")
    delete_store(cluster, "birch")
    await start_agents(cluster, "birch")
    await asyncio.sleep(6)
    await cluster.save_document("birch", "PUT", BIRCH)


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder", "birch")
    await cluster.save_document("birch", "PUT", BIRCH)
    await cluster.save_document("alder", "PUT", {"cells": {"x": {"channels": [1], "shared_with": ["birch"]}}})
    await stop_agents(cluster, "alder", "birch")
    delete_store(cluster, "birch")
    await replace_registry(cluster)
    await start_agents(cluster, "birch")
    await asyncio.sleep(6)
    await cluster.save_document("birch", "PUT", BIRCH)
    if not is_control:
        await replace_disk(cluster)
    await replace_registry(cluster)
    await asyncio.sleep(7)
    await start_agents(cluster, "alder")
    await asyncio.sleep(8)
    await print_results(cluster, "at the end:", "alder", "birch")
    return bool((await cluster.get_json("alder", "/status"))["lost_revisions"])


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
