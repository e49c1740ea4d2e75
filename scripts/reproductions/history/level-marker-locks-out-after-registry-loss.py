"""O10: the marker of `init` raises the feature level whenever the registry is lost, also beside old members.

The cooperative first ran on 0.5.0, and its coordinator is upgraded. In the control, 0.5.0 runs `init`.
"""

import asyncio
import os

from history_harness import run_reproduction, wait_until
from recovery_steps import replace_registry, run_printed, start_cluster


async def run_scenario(cluster, is_control):
    current, cluster.executable = cluster.executable, os.environ["CHANMESH_0_5_0"]
    run_command = cluster.run_command

    async def run_selected_release(*arguments, **options):
        if arguments[:2] == ("cooperative", "init") and not is_control:
            options["executable"] = current
        return await run_command(*arguments, **options)

    cluster.run_command = run_selected_release
    await start_cluster(cluster, "alder")
    await cluster.save_document("alder", "PUT", {"cells": {"a": {"channels": [1]}}})
    coordinator = cluster.coordinators[0]
    await coordinator.terminate()
    coordinator.command[0] = current
    coordinator.start()
    await wait_until(cluster.get_status, "a leader")
    await cluster.wait_for_session("alder")
    await asyncio.sleep(2)
    await replace_registry(cluster)
    await asyncio.sleep(10)
    await run_printed(cluster, "alder", "status")
    return (await cluster.call_agent("alder", "GET", "/healthz")).status != 200


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
