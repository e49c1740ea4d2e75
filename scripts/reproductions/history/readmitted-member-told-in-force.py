"""O12, C2: after a readmission, a revoked agent is told "key replaced", so `watch` keeps its channels.

In the control, birch is not readmitted.
"""

import asyncio

from admin_steps import run_admin_command
from client_steps import build_separation, require_condition, run_logged, start_cluster
from history_harness import run_reproduction
from watch_steps import start_watch


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder", "birch")
    birch = cluster.operator_processes["birch"]
    await cluster.save_document(
        "birch", "PUT", {"cells": {"east": {"channels": [1], "shared_with": ["alder"]}}}
    )
    constraints = {"k": build_separation("north", "birch/east")}
    await cluster.save_document(
        "alder", "PUT", {"cells": {"north": {"channels": [1, 2]}}, "constraints": constraints}
    )
    list_events = await start_watch(cluster, "birch")
    birch.kill()
    await run_admin_command(cluster, "revoke", "birch")
    result = await cluster.save_document("alder", "PATCH", {"cells": {"north": {"channels": [1]}}})
    require_condition(result["assignment"] == {"north": 1}, "alder is not on birch's channel")
    if not is_control:
        machine = cluster.add_process("new-machine")
        await cluster.enrol_operators(machine, ["birch"], is_replacement=True)
    birch.start()
    await asyncio.sleep(20)
    cluster.print_event("alder:", await cluster.get_json("alder"))
    await run_logged(cluster, "birch", "status")
    await run_logged(cluster, "birch", "get")
    for event in list_events():
        cluster.print_event("birch's command got", event)
    return list_events()[-1]["status"] != "revoked"


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
