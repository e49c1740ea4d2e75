#!/usr/bin/env python3
"""If the registry is lost during a recovery, a backup's old acceptance overrides the one that is returned.

In the control, the backup predates both acceptances.
"""

import asyncio
import sys

sys.dont_write_bytecode = True

from history_harness import run_reproduction  # noqa: E402
from recovery_steps import (  # noqa: E402
    build_separation,
    print_results,
    replace_registry,
    run_checked,
    start_agents,
    start_cluster,
    stop_agents,
)


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder", "birch")
    path, document = cluster.directory / "alder.backup", {"cells": {"x": {"channels": [1, 3], "current": 1}}}
    await cluster.save_document("alder", "PUT", document)
    await run_checked(cluster, "alder", "backup", path)
    cells, constraints = {"y": {"channels": [5]}}, {"k": build_separation("y", "alder/x", 2)}
    await cluster.save_document("birch", "PUT", {"cells": cells, "constraints": constraints})
    await run_checked(cluster, "alder", "accept", "birch", "--wait")
    if not is_control:
        await run_checked(cluster, "alder", "backup", path)
    await cluster.save_document("birch", "PATCH", {"constraints": {"k": {"distance": 3}}})
    await run_checked(cluster, "alder", "accept", "birch", "--wait")
    await stop_agents(cluster, "alder", "birch")
    await run_checked(cluster, "alder", "restore", path, "--force")
    await start_agents(cluster, "alder")
    await asyncio.sleep(1)
    await cluster.save_document("alder", "PUT", document, 3)
    await replace_registry(cluster)
    await asyncio.sleep(7)
    await start_agents(cluster, "birch")
    await asyncio.sleep(7)
    await print_results(cluster, "birch has returned:", "alder", "birch")
    accepted = (await cluster.get_json("alder", "/document")).get("accepted", {})
    cluster.print_event("accepted:", accepted)
    result = await cluster.save_document("alder", "PATCH", {"cells": {"x": {"channels": [3], "current": 3}}})
    cluster.print_event("x moves to a distance of 2:", result)
    return accepted.get("birch/k", {}).get("distance") != 3


run_reproduction(run_scenario, __doc__)
