"""O7: a restored member stays `incomplete` beside a restored non-neighbour that never had a document.

In the control, the store of cedar is intact.
"""

import asyncio

from admin_steps import run_admin_command, start_neighbours
from client_steps import run_logged
from history_harness import run_reproduction
from recovery_steps import print_results, replace_registry, run_checked, start_agents, stop_agents


async def run_scenario(cluster, is_control):
    await start_neighbours(cluster)
    await cluster.start_agent("cedar")
    await replace_registry(cluster)  # A recovery gives cedar a record, as a refuted first revision does.
    await asyncio.sleep(10)
    await run_admin_command(cluster, "backup", cluster.directory / "registry.backup")
    await stop_agents(cluster, "alder", "cedar")
    for operator in ("alder",) if is_control else ("alder", "cedar"):
        await run_checked(cluster, operator, "backup", cluster.directory / f"{operator}.backup")
        await run_checked(cluster, operator, "restore", "--force", cluster.directory / f"{operator}.backup")
    await replace_registry(cluster, cluster.directory / "registry.backup")
    await start_agents(cluster, "alder")
    await asyncio.sleep(8)
    await start_agents(cluster, "cedar")
    await asyncio.sleep(15)
    cluster.print_event((await run_admin_command(cluster, "solve", "--wait")).stdout)
    cluster.print_event((await run_admin_command(cluster, "status")).stdout)
    await run_logged(cluster, "alder", "status")
    await run_logged(cluster, "cedar", "status")
    alder, *_ = await print_results(cluster, "after the restores:", "alder", "birch", "cedar")
    return alder["status"] != "solved"


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
