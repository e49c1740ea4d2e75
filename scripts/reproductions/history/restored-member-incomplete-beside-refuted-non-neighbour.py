"""A restored member stays `incomplete` beside an online non-neighbour whose first document is refuted."""

import asyncio

from history_harness import run_reproduction
from recovery_steps import (
    build_separation,
    print_results,
    replace_registry,
    run_administration,
    run_checked,
    start_agents,
    start_cluster,
    stop_agents,
)


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder", "birch", "cedar")
    cells = {"x": {"channels": [1, 2, 3], "shared_with": ["birch"]}}
    await cluster.save_document("alder", "PUT", {"cells": cells})
    document = {"cells": {"y": {"channels": [9]}}, "constraints": {"k": build_separation("y", "alder/x")}}
    await cluster.save_document("birch", "PUT", document)
    if not is_control:
        cells = {name: {"channels": [1]} for name in "ab"}
        document = {"cells": cells, "rules": {"r": build_separation("a", "b")}}
        await cluster.save_document("cedar", "PUT", document)
    await run_checked(cluster, "alder", "backup", backup_path := cluster.directory / "alder.backup")
    await run_administration(cluster, "backup", registry_path := cluster.directory / "registry.backup")
    await stop_agents(cluster, "alder", "cedar")
    await run_checked(cluster, "alder", "restore", backup_path, "--force")
    await replace_registry(cluster, registry_path)
    await start_agents(cluster, "alder")
    await asyncio.sleep(8)
    await start_agents(cluster, "cedar")
    await asyncio.sleep(10)
    await run_administration(cluster, "solve")
    await asyncio.sleep(20)
    (alder,) = await print_results(cluster, "all are online:", "alder")
    return alder.get("unverified") == ["cedar"]


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
