"""A restored agent without a coordinator gives its backup's disclosure counts as exact, with exit code 0."""

import asyncio
import shutil

from admin_steps import start_neighbours
from client_steps import require_condition, run_logged
from history_harness import run_reproduction, wait_until


async def run_scenario(cluster, is_control):
    alder, _ = await start_neighbours(cluster)
    await asyncio.sleep(2)
    await run_logged(cluster, "alder", "backup", cluster.directory / "alder.backup")
    await cluster.save_document("birch", "PATCH", {"cells": {"east": {"channels": [1]}}})
    before = await run_logged(cluster, "alder", "get", "disclosure")
    require_condition("2 of 2" in before.stdout, "birch was not shown both channels")
    await alder.terminate()
    if not is_control:
        await cluster.coordinators[0].terminate()
    shutil.rmtree(cluster.get_directory("alder"))
    await run_logged(cluster, "alder", "restore", cluster.directory / "alder.backup")
    alder.start()
    await wait_until(lambda: cluster.get_json("alder", "/status"), "the restored agent")
    await asyncio.sleep(3)
    await run_logged(cluster, "alder", "status")
    after = await run_logged(cluster, "alder", "get", "disclosure")
    return after.returncode == 0 and "2 of 2" not in after.stdout and "at least" not in after.stdout


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
