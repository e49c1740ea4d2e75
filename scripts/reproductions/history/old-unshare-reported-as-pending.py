"""V10: after a readmission and a lost registry, an `unshare` that was long in force "still holds".

The store is intact, and the neighbour is offline. In the control, the registry is kept.
"""

import asyncio

from history_harness import run_reproduction
from recovery_steps import (
    build_separation,
    replace_registry,
    run_checked,
    run_printed,
    start_agents,
    start_cluster,
    stop_agents,
)


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder", "birch")
    cells = {name: {"channels": [1], "shared_with": ["alder"]} for name in "bd"}
    await cluster.save_document("birch", "PUT", {"cells": cells})
    document = {"cells": {"x": {"channels": [1, 2]}}, "constraints": {"k": build_separation("x", "birch/b")}}
    await cluster.save_document("alder", "PUT", document)
    await run_checked(cluster, "birch", "unshare", "d", "alder", "--force", "--wait")
    rules = {"never": {"type": "forbidden", "cells": ["d"], "tuples": [[1]]}}
    await cluster.save_document("birch", "PATCH", {"rules": rules})
    await stop_agents(cluster, "alder")
    await cluster.call_coordinator("DELETE", "/v1/members/birch?force=1")
    await asyncio.sleep(2)
    await stop_agents(cluster, "birch")
    await cluster.enrol_operators(cluster.operator_processes["birch"], ["birch"], is_replacement=True)
    if not is_control:
        await replace_registry(cluster)
    await start_agents(cluster, "birch")
    await asyncio.sleep(6)
    await run_printed(cluster, "birch", "status")
    return (await cluster.get_json("birch", "/status")).get("pending_withdrawals")


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
