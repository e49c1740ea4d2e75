#!/usr/bin/env python3
"""An upgrade during a recovery deletes an acceptance that a file stated, if a file without it followed.

In the control, the upgrade precedes both files.
"""

import asyncio
import os
import sys

sys.dont_write_bytecode = True

from history_harness import HarnessError, run_reproduction  # noqa: E402
from recovery_steps import (  # noqa: E402
    build_separation,
    delete_store,
    print_results,
    start_agents,
    start_cluster,
    stop_agents,
)
from upgrade_steps import get_accepted, upgrade_cluster  # noqa: E402


async def run_scenario(cluster, is_control):
    cluster.executable = os.environ["CHANMESH_0_5_0"]
    await start_cluster(cluster, "alder", "birch", "cedar")
    cells = {"x": {"channels": [1, 2], "current": 2}, "v": {"channels": [9], "shared_with": ["birch"]}}
    await cluster.save_document("alder", "PUT", {"cells": cells})
    await cluster.save_document("birch", "PUT", {"cells": {"y": {"channels": [5], "shared_with": ["alder"]}}})
    await cluster.save_document("cedar", "PUT", {"cells": {"z": {"channels": [2]}}})
    await stop_agents(cluster, "alder", "birch")
    delete_store(cluster, "alder")
    if is_control:
        await upgrade_cluster(cluster)
    await start_agents(cluster, "alder")
    await asyncio.sleep(2)
    accepted = {"cedar/k": build_separation("x", "cedar/z")}
    await cluster.save_document("alder", "PUT", {"cells": cells, "accepted": accepted}, 2)
    await cluster.save_document("alder", "PUT", {"cells": cells}, 2)
    if "cedar/k" not in await get_accepted(cluster, "alder"):
        raise HarnessError("the acceptance is missing before the upgrade")
    await upgrade_cluster(cluster)
    await start_agents(cluster, "birch")
    await asyncio.sleep(5)
    await cluster.save_document("cedar", "PATCH", {"constraints": {"k": build_separation("z", "alder/x")}})
    await print_results(cluster, "at the end:", "alder", "cedar")
    return "cedar/k" not in await get_accepted(cluster, "alder")


run_reproduction(run_scenario, __doc__)
