"""O12, C2: a follower that is cut off from the leader tells a revoked member that its key was replaced.

`watch` then never withdraws the channels. In the control, the follower is not cut off.
"""

import asyncio

from client_steps import build_separation, run_logged
from history_harness import run_reproduction
from recovery_steps import stop_agents
from watch_steps import prefer_replica, start_replicas, start_watch


async def run_scenario(cluster, is_control):
    leader, follower = await start_replicas(cluster)
    alder, birch = [await cluster.start_agent(name) for name in ("alder", "birch")]
    await cluster.save_document(
        "birch", "PUT", {"cells": {"east": {"channels": [1], "shared_with": ["alder"]}}}
    )
    constraints = {"k": build_separation("north", "birch/east")}
    await cluster.save_document(
        "alder", "PUT", {"cells": {"north": {"channels": [1, 2]}}, "constraints": constraints}
    )
    list_events = await start_watch(cluster, "birch")
    await stop_agents(cluster, "alder", "birch")
    prefer_replica(cluster, alder, leader)
    alder.start()
    await cluster.wait_for_session("alder")
    pairs = set() if is_control else {(leader.name, follower.name), (follower.name, leader.name)}
    cluster.proxies.add_partition(pairs)
    await cluster.run_command("cooperative", "revoke", "birch", "--data-dir", leader.directory)
    await cluster.save_document("alder", "PATCH", {"cells": {"north": {"channels": [1]}}})
    await alder.terminate()
    for process in (alder, birch):  # Any member that dials the follower brings it the revocation.
        prefer_replica(cluster, process, follower)
        process.start()
        await asyncio.sleep(3)
    cluster.proxies.remove_partition(pairs)
    await cluster.wait_for_session("alder")
    await asyncio.sleep(20)
    cluster.print_event("alder:", await cluster.get_json("alder"))
    await run_logged(cluster, "birch", "status")
    for event in list_events():
        cluster.print_event("birch's command got", event)
    return list_events()[-1]["status"] != "revoked"


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
