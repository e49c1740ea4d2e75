"""O10: a cooperative that `init` of this release created, and that ran on 0.5.0, locks its agents out.

Upgrading its coordinator raises the feature level without `--force`. In the control, 0.5.0 runs `init`.
"""

import asyncio
import os

from history_harness import run_reproduction, wait_until
from recovery_steps import run_printed, start_cluster


async def run_scenario(cluster, is_control):
    current, cluster.executable = cluster.executable, os.environ["CHANMESH_0_5_0"]
    run_command = cluster.run_command

    async def run_selected_release(*arguments, **options):
        if arguments[:2] == ("cooperative", "init") and not is_control:
            options["executable"] = current
        return await run_command(*arguments, **options)

    cluster.run_command = run_selected_release
    await start_cluster(cluster, "alder")
    cluster.print_event(await cluster.save_document("alder", "PUT", {"cells": {"a": {"channels": [1]}}}))
    coordinator = cluster.coordinators[0]
    await coordinator.terminate()
    coordinator.command[0] = current
    coordinator.start()
    await wait_until(cluster.get_status, "a leader")
    await asyncio.sleep(10)
    await run_printed(cluster, "alder", "status")
    return (await cluster.call_agent("alder", "GET", "/healthz")).status != 200


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
