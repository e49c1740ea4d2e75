"""A new cooperative whose directories are copied to their machines starts at feature level 5.

It admits an agent of 0.5.0. In the control, the replicas run where `init` and `add-replica` wrote them.
"""

import os
import shutil

from admin_steps import run_admin_command
from history_harness import run_reproduction


async def run_scenario(cluster, is_control):
    run_command = cluster.run_command

    async def copy_before_start(*arguments, **options):
        if "etcd-certificates" in arguments and not is_control:
            for process in cluster.coordinators:
                original = process.directory.rename(process.directory.with_suffix(".original"))
                shutil.copytree(original, process.directory)
        return await run_command(*arguments, **options)

    cluster.run_command = copy_before_start
    await cluster.start_coordinators(3)
    cluster.print_event((await run_admin_command(cluster, "feature-level")).stdout)
    level = (await cluster.get_status())["feature_level"]
    if level == 6:
        return False
    cluster.executable = os.environ["CHANMESH_0_5_0"]
    await cluster.start_agent("alder")
    result = await cluster.save_document("alder", "PUT", {"cells": {"north": {"channels": [1]}}})
    cluster.print_event("the agent of 0.5.0 got", result)
    return True


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
