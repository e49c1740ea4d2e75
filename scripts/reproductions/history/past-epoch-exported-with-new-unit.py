"""`export --epoch N` gives other frequencies for the same epoch after the band plan's origin changes."""

import asyncio

from client_steps import run_logged, start_cluster
from history_harness import run_reproduction


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder")
    plan = {"unit_hz": 12_500, "origin_hz": 409_000_000, "bands": [{"first": 1, "last": 9}]}
    await cluster.call_coordinator("PUT", "/v1/band-plan?confirm=1", plan)
    await asyncio.sleep(1)
    epoch = (await cluster.save_document("alder", "PUT", {"cells": {"x": {"channels": [1]}}}))["epoch"]
    await cluster.save_document("alder", "PATCH", {"cells": {"x": {"channels": [2]}}})
    before = await run_logged(cluster, "alder", "export", "--epoch", epoch)
    change = {"bands": [{"first": 1, "last": 20}]} if is_control else {"origin_hz": 450_000_000}
    await cluster.call_coordinator("PUT", "/v1/band-plan?confirm=1&force=1", plan | change)
    await asyncio.sleep(1)
    after = await run_logged(cluster, "alder", "export", "--epoch", epoch)
    await run_logged(cluster, "alder", "get", "retunings")
    return after.returncode == 0 and after.stdout != before.stdout and not after.stderr


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
