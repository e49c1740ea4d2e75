"""O5: after `join` beside an agent whose key was replaced, the agent refuses its new key for good.

Its periodic dial with the old key is slow at that time. In the control, the network has no fault.
"""

import asyncio

from history_harness import run_reproduction, wait_until
from recovery_steps import run_printed, start_cluster


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder")
    await cluster.save_document("alder", "PUT", {"cells": {"a": {"channels": [1]}}})
    alder = cluster.agents[0]
    await cluster.enrol_operators(cluster.add_process("other-machine"), ["alder"], is_replacement=True)

    async def is_refused():
        return (await cluster.get_json("alder", "/status"))["state"] == "revoked"

    await wait_until(is_refused, "the refusal of the old key")
    await asyncio.sleep(1.5)
    partition = None if is_control else cluster.proxies.isolate_process(alder)
    await asyncio.sleep(6)
    await cluster.enrol_operators(alder, ["alder"], is_replacement=True)
    await asyncio.sleep(1.5)
    if partition:
        cluster.proxies.remove_partition(partition)
    await asyncio.sleep(25)
    await run_printed(cluster, "alder", "status")
    cluster.print_event(await cluster.get_status())
    return (await cluster.call_agent("alder", "GET", "/healthz")).status != 200


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
