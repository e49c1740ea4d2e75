"""C2: a replica that has just started without a leader reports a replaced key as a revocation.

`watch` then withdraws the channels of a member that is in force. In the control, the replica has a leader.
"""

import asyncio

from history_harness import run_reproduction
from watch_steps import prefer_replica, start_replicas, start_watch


async def run_scenario(cluster, is_control):
    leader, follower = await start_replicas(cluster)
    birch = await cluster.start_agent("birch")
    await cluster.save_document("birch", "PUT", {"cells": {"east": {"channels": [1]}}})
    list_events = await start_watch(cluster, "birch")
    await birch.terminate()
    await cluster.enrol_operators(cluster.add_process("new-machine"), ["birch"], is_replacement=True)
    await asyncio.sleep(1)
    await follower.terminate()
    pairs = set() if is_control else {(leader.name, follower.name), (follower.name, leader.name)}
    cluster.proxies.add_partition(pairs)
    follower.start()
    await asyncio.sleep(3)
    prefer_replica(cluster, birch, follower)
    birch.start()
    await asyncio.sleep(3)
    cluster.proxies.remove_partition(pairs)
    await asyncio.sleep(8)
    cluster.print_event((await cluster.call_coordinator("GET", "/v1/members")).body)
    for event in list_events():
        cluster.print_event("birch's command got", event)
    return list_events()[-1]["status"] == "revoked"


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
