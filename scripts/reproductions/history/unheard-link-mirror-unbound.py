"""An agent that has voted for a new link, and missed its epoch, unbinds a mirror without confirmation.

In the control, the agent hears of that epoch before it is cut off.
"""

import asyncio

from history_harness import HarnessError, run_reproduction
from recovery_steps import build_separation, start_cluster


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder", "birch")
    await cluster.save_document("birch", "PUT", {"cells": {"b": {"channels": [1]}}})
    await cluster.save_document("alder", "PUT", {"cells": {"a": {"channels": [1, 4]}}})
    # This temporary link caches the address of birch, because the partition also holds directory replies.
    for cell in ({"channels": [7], "shared_with": ["birch"]}, None):
        await cluster.save_document("alder", "PATCH", {"cells": {"z": cell}})
    await asyncio.sleep(1)
    pairs = {(cluster.coordinators[0].name, cluster.operator_processes["alder"].name)}
    partition = None if is_control else cluster.proxies.add_partition(pairs)
    patch = {"constraints": {"k": build_separation("a", "birch/b")}}
    await cluster.save_document("alder", "PATCH", patch, timeout_s=0)
    await asyncio.sleep(1)
    isolation = cluster.proxies.isolate_process(cluster.operator_processes["alder"])
    patch = {"cells": {"b": {"channels": [1, 2]}}, "constraints": {"m": build_separation("b", "alder/a")}}
    cluster.print_event(before := await cluster.save_document("birch", "PATCH", patch, timeout_s=20))
    if before["status"] != "solved":
        raise HarnessError(f"the mirrored constraint does not bind: {before}")
    reply = await cluster.call_agent("alder", "PATCH", "/document", {"constraints": {"k": None}})
    cluster.print_event(reply)
    for each in filter(None, (partition, isolation)):
        cluster.proxies.remove_partition(each)
    await cluster.wait_for_session("alder")
    await cluster.get_json("alder", "/assignment?revision=0&timeout=15")
    cluster.print_event(after := await cluster.get_json("birch"))
    return reply.status == 200 and "m" in after.get("unbound", ())


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
