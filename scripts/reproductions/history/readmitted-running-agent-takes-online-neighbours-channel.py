"""P12: a running agent that is readmitted defers its online neighbour, and commits on its channel.

The steps are the manual's for a stolen key. In the control, the agent is stopped for `join`.
"""

import asyncio

from admin_steps import run_admin_command, start_neighbours
from client_steps import require_condition, restart_agent, run_logged
from history_harness import run_reproduction
from watch_steps import start_watch


async def run_scenario(cluster, is_control):
    alder, _ = await start_neighbours(cluster)
    await cluster.save_document("alder", "PATCH", {"cells": {"north": {"channels": [1]}}})
    list_events = await start_watch(cluster, "alder")
    await run_admin_command(cluster, "revoke", "alder")
    result = await cluster.save_document(
        "birch", "PATCH", {"cells": {"east": {"channels": [1], "locked": 1}}}
    )
    require_condition(result["assignment"] == {"east": 1}, "birch is not on channel 1")
    await asyncio.sleep(8)
    if is_control:
        await alder.terminate()
    await cluster.enrol_operators(alder, ["alder"], is_replacement=True)
    if is_control:
        await restart_agent(cluster, "alder")
    await asyncio.sleep(15)
    for operator in ("alder", "birch"):
        cluster.print_event(await cluster.get_json(operator))
        await run_logged(cluster, operator, "get")
    for event in list_events():
        cluster.print_event("alder's command got", event)
    return list_events()[-1]["assignment"] == {"north": 1}


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
