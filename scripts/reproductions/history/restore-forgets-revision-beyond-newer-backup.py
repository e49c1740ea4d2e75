#!/usr/bin/env python3
"""`cooperative restore` keeps no revision number for a store whose backup is newer than the registry's.

In the control, the store's backup is as old as the registry's.
"""

import asyncio
import sys

sys.dont_write_bytecode = True

from history_harness import run_reproduction, wait_until  # noqa: E402
from recovery_steps import (  # noqa: E402
    print_results,
    run_administration,
    run_checked,
    run_printed,
    start_agents,
    start_cluster,
    stop_agents,
)


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder")
    registry_path, store_path = cluster.directory / "registry.backup", cluster.directory / "alder.backup"
    await cluster.save_document("alder", "PUT", {"cells": {"x": {"channels": [1]}}})
    if not is_control:
        await run_administration(cluster, "backup", registry_path)
    await cluster.save_document("alder", "PATCH", {"cells": {"x": {"channels": [2]}}})
    if is_control:
        await run_administration(cluster, "backup", registry_path)
    await run_checked(cluster, "alder", "backup", store_path)
    await cluster.save_document("alder", "PATCH", {"cells": {"x": {"channels": [3]}}})
    await print_results(cluster, "before the restores:", "alder")
    await stop_agents(cluster, "alder")
    await run_checked(cluster, "alder", "restore", store_path, "--force")
    await cluster.coordinators[0].terminate()
    await run_administration(cluster, "restore", registry_path)
    cluster.coordinators[0].start()
    await wait_until(cluster.get_status, "a leader")
    await start_agents(cluster, "alder")
    await asyncio.sleep(8)
    (alder,) = await print_results(cluster, "at the end:", "alder")
    await run_printed(cluster, "alder", "status")
    await run_printed(cluster, "alder", "lock", "x")
    return alder.get("status") == "solved" and alder["revision"] == 2


run_reproduction(run_scenario, __doc__)
