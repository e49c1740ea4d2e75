"""C2, C5: an agent with a full disk takes a replaced key for a revocation, if its name was once readmitted.

`watch` then withdraws the channels of a member that is in force. In the control, the disk has room.
"""

import asyncio

from admin_steps import run_admin_command
from client_steps import replace_disk, require_condition, run_logged, start_cluster
from history_harness import run_reproduction
from watch_steps import start_watch


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "birch")
    birch, document = cluster.operator_processes["birch"], {"cells": {"east": {"channels": [1]}}}
    await cluster.save_document("birch", "PUT", document)
    await run_admin_command(cluster, "revoke", "birch")
    await replace_disk(cluster, "birch")
    result = await cluster.save_document("birch", "PUT", document)
    require_condition(result["status"] == "solved", "birch is not in force after its readmission")
    list_events = await start_watch(cluster, "birch")
    birch.set_disk_full(not is_control)

    async def repeat_write():
        while True:
            await cluster.call_agent("birch", "PATCH", "/document", {"cells": {"east": {"retune_cost": 2}}})
            await asyncio.sleep(0.5)

    writer = asyncio.create_task(repeat_write())
    await asyncio.sleep(8)
    await cluster.enrol_operators(cluster.add_process("new-machine"), ["birch"], is_replacement=True)
    await asyncio.sleep(3)
    writer.cancel()
    birch.set_disk_full(False)
    await asyncio.sleep(12)
    cluster.print_event((await cluster.call_coordinator("GET", "/v1/members")).body)
    await run_logged(cluster, "birch", "get")
    for event in list_events():
        cluster.print_event("birch's command got", event)
    return list_events()[-1]["status"] == "revoked"


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
