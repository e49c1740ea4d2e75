"""C3: after an old disk and a lost registry, the exact export is refused for consent that is in force.

The neighbour is online and holds that consent. In the control, the coordinator also loses `revisions.json`.
"""

import asyncio
import json

from history_harness import run_reproduction
from recovery_steps import (
    build_separation,
    create_snapshot,
    replace_registry,
    restore_snapshot,
    run_printed,
    start_agents,
    start_cluster,
    stop_agents,
)


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder", "birch")
    accepted = {"alder/j": build_separation("y", "alder/x", 2)}
    await cluster.save_document("birch", "PUT", {"cells": {"y": {"channels": [10]}}, "accepted": accepted})
    constraints = {"j": build_separation("x", "birch/y", 2), "k": build_separation("x", "birch/y", 3)}
    alder = {"cells": {"x": {"channels": [1]}}, "constraints": constraints}
    await cluster.save_document("alder", "PUT", alder)
    await create_snapshot(cluster, "birch")
    accepted = {"alder/k": build_separation("y", "alder/x", 3)}
    await cluster.save_document("birch", "PATCH", {"accepted": accepted})
    path = cluster.directory / "export.json"
    path.write_text(json.dumps(await cluster.get_json("birch", "/document")))
    await asyncio.sleep(2)
    await stop_agents(cluster, "birch")
    restore_snapshot(cluster, "birch")
    if is_control:
        cluster.coordinators[0].kill()
        (cluster.coordinators[0].directory / "revisions.json").unlink(missing_ok=True)
    await replace_registry(cluster)
    await start_agents(cluster, "birch")
    await cluster.wait_for_session("alder")
    await asyncio.sleep(10)
    result = await run_printed(cluster, "birch", "apply", path, "--wait", "--timeout", "20")
    return result.returncode != 0


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
