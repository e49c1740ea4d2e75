"""A16: while the own saved revision is blocked, a preview ignores the deferred constraint that it releases.

In the control, the saved revision is in force, and the preview warns.
"""

import asyncio
import json

from history_harness import run_reproduction, wait_until
from recovery_steps import build_separation, run_printed, start_agents, start_cluster, stop_agents


async def run_scenario(cluster, is_control):
    async def has_moved():
        return (await cluster.get_json("birch")).get("assignment", {}).get("east") == 5

    await start_cluster(cluster, "alder", "birch", "cedar")
    cells = {"north": {"channels": [1]}, "p": {"channels": [8]}, "q": {"channels": [8]}}
    await cluster.save_document("alder", "PUT", {"cells": cells})
    await stop_agents(cluster, "alder")
    cells = {
        "east": {"channels": [1], "shared_with": ["alder"]},
        "w": {"channels": [5], "shared_with": ["cedar"]},
    }
    await cluster.save_document("birch", "PUT", {"cells": cells})
    document = {"cells": {"x": {"channels": [5, 6]}}, "constraints": {"k": build_separation("x", "birch/w")}}
    await cluster.save_document("cedar", "PUT", document)
    await stop_agents(cluster, "birch", "cedar")
    await start_agents(cluster, "alder")
    patch = {"constraints": {"k": build_separation("north", "birch/east")}}
    await cluster.save_document("alder", "PATCH", patch)
    patch = {"rules": {"r": build_separation("p", "q")}, "cells": {"north": {"channels": [1, 2]}}}
    await cluster.save_document("alder", "PATCH", patch)
    await start_agents(cluster, "birch")
    await asyncio.sleep(8)
    if not is_control:
        await cluster.save_document("birch", "PATCH", {"cells": {"w": {"channels": [6]}}}, 3)
    cells["east"]["channels"] = [1, 5]
    (path := cluster.directory / "birch.json").write_text(json.dumps({"operator": "birch", "cells": cells}))
    preview = await run_printed(cluster, "birch", "apply", path, "--dry-run")
    await run_printed(cluster, "birch", "apply", path, "--wait")
    await wait_until(has_moved, "a retuning of east", 30)
    return "None of your cells would be retuned." in preview.stdout


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
