"""P4, P11: an old disk's lost `unshare` is not reported, beside a neighbour that recovered on 0.5.0.

The registry is lost after the upgrade. In the control, the neighbour keeps its disk.
"""

import asyncio
import os

from history_harness import run_reproduction
from recovery_steps import (
    build_separation,
    create_snapshot,
    delete_store,
    print_results,
    replace_registry,
    restore_snapshot,
    start_agents,
    start_cluster,
    stop_agents,
)
from upgrade_steps import upgrade_cluster


async def run_scenario(cluster, is_control):
    cluster.executable = os.environ["CHANMESH_0_5_0"]
    await start_cluster(cluster, "alder", "birch")
    await cluster.save_document("birch", "PUT", {"cells": {"y": {"channels": [2], "shared_with": ["alder"]}}})
    document = {"cells": {"x": {"channels": [1, 2]}}, "constraints": {"k": build_separation("x", "birch/y")}}
    await cluster.save_document("alder", "PUT", document)
    await create_snapshot(cluster, "birch")
    await cluster.save_document("alder", "PATCH", {"constraints": {"k": None}})
    await cluster.save_document("birch", "PATCH", {"cells": {"y": {"shared_with": []}}})
    await stop_agents(cluster, "alder", "birch")
    if not is_control:
        delete_store(cluster, "alder")
    await start_agents(cluster, "alder")
    await asyncio.sleep(2)
    await cluster.save_document("alder", "PUT", document, 5)
    await upgrade_cluster(cluster)
    await asyncio.sleep(2)
    await replace_registry(cluster)
    await asyncio.sleep(6)
    restore_snapshot(cluster, "birch")
    await start_agents(cluster, "birch")
    await asyncio.sleep(8)
    _, result = await print_results(cluster, "at the end:", "alder", "birch")
    cluster.print_event(await cluster.get_json("birch", "/neighbour-constraints"))
    return result.get("status") == "solved" and result["revision"] == 1


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
