"""O16: before any member has reconnected to an empty registry, a plan withdraws channels without `--yes`.

In the control, the registry is intact.
"""

from admin_steps import run_admin_command
from client_steps import publish_plan, restart_agent, start_cluster, write_file
from history_harness import run_reproduction
from recovery_steps import replace_registry


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder")
    await publish_plan(cluster, {"unit_hz": 1000, "bands": [{"first": 1, "last": 3}]})
    await cluster.save_document("alder", "PUT", {"cells": {"north": {"channels": [1, 2]}}})
    await cluster.agents[0].terminate()
    if not is_control:
        await replace_registry(cluster)
    path = write_file(cluster, "plan.json", {"unit_hz": 1000, "bands": [{"first": 2, "last": 3}]})
    result = await run_admin_command(cluster, "band-plan", path, check=False)
    cluster.print_event("band-plan exited with", result.returncode, result.stdout, result.stderr)
    await restart_agent(cluster, "alder")
    cluster.print_event(await cluster.get_json("alder", "/assignment?revision=2&timeout=8"))
    return result.returncode == 0


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
