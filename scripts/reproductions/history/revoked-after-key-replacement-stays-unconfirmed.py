"""C2: an agent whose key was replaced never learns that its operator is then revoked.

Its `watch` keeps the channels as in force, while a neighbour is `solved` on one of them. In the control,
the agent is restarted after the revocation.
"""

import asyncio

from admin_steps import run_admin_command, start_neighbours
from client_steps import require_condition, run_logged
from history_harness import run_reproduction
from watch_steps import start_watch


async def run_scenario(cluster, is_control):
    alder, _ = await start_neighbours(cluster)
    list_events = await start_watch(cluster, "alder")
    await cluster.enrol_operators(cluster.add_process("new-machine"), ["alder"], is_replacement=True)
    await asyncio.sleep(4)
    await run_admin_command(cluster, "revoke", "alder")
    if is_control:
        await alder.terminate()
        alder.start()
    channel = list_events()[0]["assignment"]["north"]
    result = await cluster.save_document(
        "birch", "PATCH", {"cells": {"east": {"channels": [channel]}}, "constraints": None}
    )
    cluster.print_event(result)
    require_condition(result["status"] == "solved", "birch has not taken the channel")
    await asyncio.sleep(20)
    await run_logged(cluster, "alder", "status")
    for event in list_events():
        cluster.print_event("alder's command got", event)
    return list_events()[-1]["status"] != "revoked"


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
