"""C5: `watch` reports a missed revocation as `unconfirmed`, while the readmitted document is blocked.

The radio keeps a channel on which a neighbour is in force. In the control, the agent is first refused.
"""

import asyncio

from admin_steps import run_admin_command
from client_steps import build_separation, require_condition, restart_agent, run_logged, start_cluster
from history_harness import run_reproduction
from watch_steps import start_watch


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder", "birch", "cedar")
    alder, cedar = (cluster.operator_processes[each] for each in ("alder", "cedar"))
    cells = {"east": {"channels": [1, 2], "shared_with": ["alder", "cedar"]}}
    await cluster.save_document("birch", "PUT", {"cells": cells})
    for operator, channels in (("alder", [1]), ("cedar", [2, 3])):
        constraints = {"k": build_separation("north", "birch/east")}
        await cluster.save_document(
            operator, "PUT", {"cells": {"north": {"channels": channels}}, "constraints": constraints}
        )
    list_events = await start_watch(cluster, "alder")
    await alder.terminate()
    await run_admin_command(cluster, "revoke", "alder")
    await cluster.save_document("cedar", "PATCH", {"cells": {"north": {"channels": [2]}}})
    await cluster.save_document("cedar", "PATCH", {"cells": {"north": {"channels": [2, 3]}}})
    await cedar.terminate()
    if is_control:
        alder.start()
        await asyncio.sleep(8)
        await alder.terminate()
    await asyncio.sleep(3)
    await cluster.enrol_operators(alder, ["alder"], is_replacement=True)
    await restart_agent(cluster, "alder")
    await asyncio.sleep(20)
    result = await cluster.get_json("birch")
    cluster.print_event(result)
    require_condition(result["assignment"] == {"east": 1}, "birch is not on alder's former channel")
    await run_logged(cluster, "alder", "status")
    for event in list_events():
        cluster.print_event("alder's command got", event)
    return bool(list_events()[-1]["assignment"])


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
