"""C2: a member that is revoked while offline keeps its channels for good after an unforced rotation.

`get` and `export` give them, and `watch` never withdraws them. The control has no rotation.
"""

import asyncio

from admin_steps import run_admin_command, start_neighbours, start_rotation
from client_steps import run_logged
from history_harness import run_reproduction
from watch_steps import start_watch


async def run_scenario(cluster, is_control):
    alder, _ = await start_neighbours(cluster)
    list_events = await start_watch(cluster, "alder")
    await alder.terminate()
    await run_admin_command(cluster, "revoke", "alder")
    if not is_control:
        await start_rotation(cluster)
        await run_admin_command(cluster, "rotate-ca", "finish")
    alder.start()
    await asyncio.sleep(20)
    await run_logged(cluster, "alder", "status")
    result = await run_logged(cluster, "alder", "export")
    for event in list_events():
        cluster.print_event("alder's command got", event)
    return "north" in result.stdout or list_events()[-1]["status"] != "revoked"


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
