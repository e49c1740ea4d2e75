"""An acceptance that is saved during the acceptor's own network outage retunes the acceptor.

The declarer is online throughout, and has free channels. In the control, the outage ends before the save.
"""

import asyncio

from history_harness import HarnessError, run_reproduction, wait_until
from recovery_steps import build_separation, start_cluster


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder", "birch")
    await cluster.save_document("birch", "PUT", {"cells": {"b": {"channels": [1, 2], "retune_cost": 100}}})
    document = {"cells": {"a": {"channels": [1, 2]}}, "constraints": {"k": build_separation("a", "birch/b")}}
    await cluster.save_document("alder", "PUT", document)
    if (await cluster.get_json("birch"))["assignment"] != {"b": 1}:
        raise HarnessError("birch does not start on channel 1")
    (request,) = await cluster.get_json("birch", "/neighbour-constraints")
    partition = cluster.proxies.isolate_process(cluster.operator_processes["birch"])

    async def is_unreachable():
        return "alder" in (await cluster.get_json("birch", "/status"))["connectivity"]["unreachable"]

    async def is_online():
        return (await cluster.get_json("birch", "/status"))["neighbours"]["alder"] == "online"

    await wait_until(is_unreachable, "a failed connection from birch to alder", 90)
    if is_control:
        cluster.proxies.remove_partition(partition)
        await wait_until(is_online, "a connection from birch to alder")
    item = {key: request[key] for key in ("operator", "name", "constraint")}
    decision = {"decision": "accept", "constraints": [item]}
    cluster.print_event(await cluster.call_agent("birch", "POST", "/consent", decision))
    await asyncio.sleep(2)
    if "alder" in (await cluster.get_status())["offline"]:
        raise HarnessError("alder is offline")
    if not is_control:
        cluster.proxies.remove_partition(partition)
    await cluster.wait_for_session("birch")
    cluster.print_event(result := await cluster.get_json("birch", "/assignment?revision=2&timeout=15"))
    cluster.print_event(await cluster.get_json("alder"))
    return result["assignment"] != {"b": 1}


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
