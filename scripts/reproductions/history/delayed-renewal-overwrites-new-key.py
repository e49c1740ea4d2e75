"""O11, O13: a renewal that arrives just after `join` overwrites the new key with the revoked one.

In the control, the renewal arrives before `join`.
"""

import asyncio

from admin_steps import run_admin_command
from client_steps import run_logged, start_cluster
from history_harness import run_reproduction, wait_until


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder")
    await cluster.save_document("alder", "PUT", {"cells": {"north": {"channels": [1]}}})
    alder, coordinator, proxies = cluster.agents[0], cluster.coordinators[0], cluster.proxies

    async def is_renewing():
        return (await cluster.get_status())["authority"]["phase"] == "renewing"

    await run_admin_command(cluster, "rotate-ca", "start")
    await asyncio.sleep(3)
    downlink = proxies.add_partition({(coordinator.name, alder.name)})
    await wait_until(is_renewing, "the renewing phase")
    await asyncio.sleep(0.3)
    uplink = proxies.add_partition({(alder.name, coordinator.name)})
    proxies.remove_partition(downlink)
    await asyncio.sleep(0.8)  # The agent requests its renewal.
    downlink = proxies.add_partition(set() if is_control else {(coordinator.name, alder.name)})
    proxies.remove_partition(uplink)
    await asyncio.sleep(0.4)
    uplink = proxies.add_partition({(alder.name, coordinator.name)})
    await cluster.enrol_operators(alder, ["alder"], is_replacement=True)
    proxies.remove_partition(downlink)
    await asyncio.sleep(0.5)
    proxies.remove_partition(uplink)
    await asyncio.sleep(5)
    await alder.terminate()
    alder.start()
    await asyncio.sleep(6)
    await run_logged(cluster, "alder", "status")
    return (await cluster.get_json("alder", "/status"))["state"] == "revoked"


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
