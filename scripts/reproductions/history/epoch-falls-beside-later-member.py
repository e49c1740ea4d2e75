"""P2: after an old disk returns, epochs fall although a member with a later one connects within 4 s.

birch joins while the second disk is in use. In the control, it has joined and saved before.
The coordinator's disk is a parent directory, which is renamed as a disk would be mounted.
"""

import asyncio
import shutil
import time

from client_steps import require_condition
from history_harness import run_reproduction, wait_until
from recovery_steps import start_cluster

DOCUMENT = {"cells": {"x": {"channels": [1, 2]}}}


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder")
    coordinator, alder = cluster.coordinators[0], cluster.operator_processes["alder"]
    mount_point, unmounted = cluster.directory / "disk", cluster.directory / "old-disk"

    async def start_coordinator():
        coordinator.start()
        await wait_until(cluster.get_status, "a leader")

    await coordinator.terminate()
    mount_point.mkdir()
    coordinator.directory = coordinator.directory.rename(mount_point / "cooperative")
    coordinator.command[2] = f"--data-dir={coordinator.directory}"
    await start_coordinator()
    await cluster.save_document("alder", "PUT", DOCUMENT)
    if is_control:
        await cluster.start_agent("birch")
        await cluster.save_document("birch", "PUT", DOCUMENT)
    await alder.terminate()
    await coordinator.terminate()

    shutil.copytree(mount_point.rename(unmounted), mount_point)
    await start_coordinator()
    if not is_control:
        await cluster.start_agent("birch")
    later = await cluster.save_document("birch", "PUT", {"cells": {"y": {"channels": [3]}}})
    cluster.print_event("birch, on the second disk:", later)
    await coordinator.terminate()

    shutil.rmtree(mount_point)
    unmounted.rename(mount_point)
    partition = cluster.proxies.isolate_process(cluster.operator_processes["birch"])
    alder.start()
    await start_coordinator()
    started_at = time.monotonic()

    async def read_first_result():
        await cluster.wait_for_session("alder")
        return await cluster.get_json("alder")

    read = asyncio.create_task(read_first_result())
    await asyncio.sleep(2)
    cluster.proxies.remove_partition(partition)
    await cluster.wait_for_session("birch")
    delay_s, result = time.monotonic() - started_at, await read
    cluster.print_event(f"birch had a session {delay_s:.1f} s after the leader's start; alder:", result)
    is_lower = result["epoch"] < later["epoch"]
    require_condition(delay_s < 3.5 or not is_lower, "birch connected too late")
    return is_lower


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
