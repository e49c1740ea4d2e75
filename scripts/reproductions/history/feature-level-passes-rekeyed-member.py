"""O10: `feature-level 6` passes a member of 0.5.0 without `--force` if its key was just replaced.

In the control, the key is not replaced.
"""

import asyncio
import os

from admin_steps import run_admin_command, start_neighbours
from client_steps import run_logged
from history_harness import run_reproduction, wait_until
from recovery_steps import start_agents


async def run_scenario(cluster, is_control):
    executable, old_executable = cluster.executable, os.environ["CHANMESH_0_5_0"]
    cluster.executable = old_executable
    alder, birch = await start_neighbours(cluster)
    cluster.executable = executable
    for process in (cluster.coordinators[0], alder):
        await process.terminate()
        process.command[0] = executable
        process.start()
    await wait_until(cluster.get_status, "a leader")
    await asyncio.gather(*map(cluster.wait_for_session, ("alder", "birch")))
    if not is_control:
        cluster.executable = old_executable
        await cluster.enrol_operators(birch, ["birch"], is_replacement=True)
        cluster.executable = executable
    cluster.print_event((await run_admin_command(cluster, "members")).stdout)
    result = await run_admin_command(cluster, "feature-level", 6, check=False)
    cluster.print_event("feature-level 6:", result.returncode, result.stdout, result.stderr)
    await birch.terminate()
    if result.returncode:
        await start_agents(cluster, "birch")
        return False
    birch.start()
    await asyncio.sleep(5)
    await run_logged(cluster, "birch", "status")
    return (await cluster.get_json("birch", "/status"))["connectivity"]["coordinator"] == "outdated"


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
