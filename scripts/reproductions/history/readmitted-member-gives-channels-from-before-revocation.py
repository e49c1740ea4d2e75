"""C2: a readmitted agent forgets its revocation when a session opens, before it has applied that epoch.

If the session then ends, `export` gives the channels from before the revocation. In the control, none opens.
"""

import asyncio

from admin_steps import run_admin_command, start_neighbours
from client_steps import require_condition, run_logged
from history_harness import run_reproduction, wait_until


async def run_scenario(cluster, is_control):
    alder, birch = await start_neighbours(cluster)
    coordinator = cluster.coordinators[0]

    async def has_session():
        return (await cluster.get_json("alder", "/status"))["connectivity"]["coordinator"] == "connected"

    await run_admin_command(cluster, "revoke", "alder")
    change = {"cells": {"east": {"channels": [1]}}, "constraints": None}
    result = await cluster.save_document("birch", "PATCH", change)
    require_condition(result["status"] == "solved", "birch has not taken channel 1")
    result = await run_logged(cluster, "alder", "export")
    require_condition(not result.stdout, "the revoked agent gives channels")
    await asyncio.gather(alder.terminate(), birch.terminate())
    await cluster.enrol_operators(alder, ["alder"], is_replacement=True)
    await coordinator.terminate()
    alder.start()
    await asyncio.sleep(2)
    if not is_control:
        coordinator.start()  # It answers no member for 4 s, because birch is offline.
        await wait_until(has_session, "a session of alder")
        await asyncio.sleep(0.5)
        await coordinator.terminate()
    await asyncio.sleep(1)
    await run_logged(cluster, "alder", "status")
    result = await run_logged(cluster, "alder", "export")
    return "north" in result.stdout


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
