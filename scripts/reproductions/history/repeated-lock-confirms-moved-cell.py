"""A `lock` that exits with 4 exits with 0 when it is repeated, although the cell has been moved."""

import asyncio

from client_steps import build_separation, require_condition, run_logged, start_cluster
from history_harness import run_reproduction, wait_until


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder", "birch")
    alder, birch, coordinator = "agent-alder", "agent-birch", cluster.coordinators[0].name
    cells = {"x": {"channels": [1, 2], "current": 1, "shared_with": ["birch"]}}
    await cluster.save_document("alder", "PUT", {"cells": cells})
    document = {"cells": {"y": {"channels": [2]}}, "constraints": {"k": build_separation("y", "alder/x")}}
    await cluster.save_document("birch", "PUT", document)
    await asyncio.sleep(1)
    if not is_control:
        # The delay lets alder vote for birch's change, and be cut off before it hears of the commit.
        cluster.proxies.delays_s[coordinator, alder] = 1
        await cluster.save_document("birch", "PATCH", {"cells": {"y": {"channels": [1]}}}, 0)

        async def is_committed():
            return (await cluster.get_json("birch")).get("assignment") == {"y": 1}

        await wait_until(is_committed, "the commit of birch's change", interval_s=0.02)
    partition = cluster.proxies.add_partition({(coordinator, alder), (alder, coordinator), (birch, alder)})
    first = await run_logged(cluster, "alder", "lock", "x")
    require_condition(first.returncode == (0 if is_control else 4), "unexpected exit code of the first lock")
    second = await run_logged(cluster, "alder", "lock", "x")
    await run_logged(cluster, "alder", "status")
    cluster.proxies.delays_s.clear()
    cluster.proxies.remove_partition(partition)
    await cluster.wait_for_session("alder")
    result = await cluster.get_json("alder", "/assignment?revision=2&timeout=15")
    cluster.print_event("alder:", result)
    return second.returncode == 0 and result.get("in_force", result)["assignment"] != {"x": 1}


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
