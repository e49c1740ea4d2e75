"""A4: after a reverted lock on a cell with one channel, no `revert` withdraws a refuted deferred constraint.

Each says "No change" and exits with 3. In the control, the refuted revision has no lock.
"""

import asyncio

from history_harness import run_reproduction
from recovery_steps import (
    build_separation,
    run_checked,
    run_printed,
    start_agents,
    start_cluster,
    stop_agents,
)


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder", "birch")
    await cluster.save_document("alder", "PUT", {"cells": {"north": {"channels": [1]}}})
    await stop_agents(cluster, "alder")
    cells = {"east": {"channels": [1], "shared_with": ["alder"]}}
    await cluster.save_document("birch", "PUT", {"cells": cells})
    await stop_agents(cluster, "birch")
    await start_agents(cluster, "alder")
    patch = {"constraints": {"k": build_separation("north", "birch/east")}}
    await cluster.save_document("alder", "PATCH", patch)
    cells = {"p": {"channels": [8]}, "q": {"channels": [8]}}
    await cluster.save_document(
        "alder", "PATCH", {"cells": cells, "rules": {"r": build_separation("p", "q")}}
    )
    if not is_control:
        await run_checked(cluster, "alder", "lock", "north")
    await start_agents(cluster, "birch")
    for index in range(4):
        if index == 3:
            await stop_agents(cluster, "alder")
            await start_agents(cluster, "alder")
        await asyncio.sleep(8)
        result = await run_printed(cluster, "alder", "revert", "--wait")
    await run_printed(cluster, "alder", "explain")
    return result.returncode == 3


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
