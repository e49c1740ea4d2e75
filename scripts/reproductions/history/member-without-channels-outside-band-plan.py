"""O20: a readmitted member without channels has the condition `outside_band_plan` for its former ones.

In the control, the member's earlier channel is in the band plan.
"""

import asyncio

from admin_steps import run_admin_command
from client_steps import publish_plan, require_condition, start_cluster
from history_harness import run_reproduction


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder")
    await cluster.save_document("alder", "PUT", {"cells": {"north": {"channels": [1 if is_control else 4]}}})
    await run_admin_command(cluster, "revoke", "alder")
    await asyncio.sleep(1)
    await cluster.save_document("alder", "PATCH", {"cells": {"north": {"channels": [4]}}}, timeout_s=0)
    await cluster.agents[0].terminate()
    await publish_plan(cluster, {"unit_hz": 1000, "bands": [{"first": 1, "last": 3}]})
    await cluster.enrol_operators(cluster.agents[0], ["alder"], is_replacement=True)
    cluster.agents[0].start()
    await cluster.wait_for_session("alder")
    await asyncio.sleep(5)
    result = await cluster.get_json("alder")
    cluster.print_event(result, (await run_admin_command(cluster, "status")).stdout)
    require_condition(result["status"] == "unsatisfiable" and "in_force" not in result, "alder has channels")
    return "outside_band_plan" in (await cluster.get_status())["conditions"]


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
