"""O5: an agent that loads a new key during a slow dial says for good that this key was replaced.

In the control, the network is back before `join`.
"""

import asyncio

from history_harness import run_reproduction, wait_until
from recovery_steps import run_printed, start_cluster


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder")
    await cluster.save_document("alder", "PUT", {"cells": {"a": {"channels": [1]}}})
    alder = cluster.agents[0]
    await alder.terminate()
    partition = cluster.proxies.isolate_process(alder)
    alder.start()

    async def has_api():
        return (await cluster.call_agent("alder", "GET", "/status")).status == 200

    await wait_until(has_api, "the API of alder")
    if is_control:
        cluster.proxies.remove_partition(partition)
    await cluster.enrol_operators(alder, ["alder"], is_replacement=True)
    await asyncio.sleep(1.5)
    if not is_control:
        cluster.proxies.remove_partition(partition)
    await asyncio.sleep(25)
    await run_printed(cluster, "alder", "status")
    print(alder.log_path.read_text()[-1500:])
    return (await cluster.call_agent("alder", "GET", "/healthz")).status != 200


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
