"""If an agent is upgraded while its replacement waits, a backup's acceptance overrides the returned one.

In the control, the upgrade precedes the replacement.
"""

import asyncio
import os

from history_harness import run_reproduction, wait_until
from recovery_steps import (
    build_separation,
    print_results,
    run_checked,
    run_printed,
    start_agents,
    start_cluster,
    stop_agents,
)


async def upgrade_cluster(cluster):
    cluster.executable = os.environ["CHANMESH"]
    for process in cluster.processes.values():
        if process.child:
            await process.terminate()
        process.command[0] = cluster.executable
    cluster.coordinators[0].start()
    await wait_until(cluster.get_status, "a leader")


async def run_scenario(cluster, is_control):
    async def has_lost_revisions():
        return (await cluster.get_json("alder", "/status"))["lost_revisions"]

    cluster.executable = os.environ["CHANMESH_0_5_0"]
    await start_cluster(cluster, "alder", "birch")
    path, document = cluster.directory / "alder.backup", {"cells": {"x": {"channels": [1, 3], "current": 1}}}
    await cluster.save_document("alder", "PUT", document)
    cells, constraints = {"y": {"channels": [5]}}, {"k": build_separation("y", "alder/x", 2)}
    await cluster.save_document("birch", "PUT", {"cells": cells, "constraints": constraints})
    await run_checked(cluster, "alder", "accept", "birch", "--wait")
    await run_checked(cluster, "alder", "backup", path)
    await cluster.save_document("birch", "PATCH", {"constraints": {"k": {"distance": 3}}})
    await run_checked(cluster, "alder", "accept", "birch", "--wait")
    await print_results(cluster, "before the restore:", "alder", "birch")
    await stop_agents(cluster, "alder", "birch")
    await run_checked(cluster, "alder", "restore", path, "--force")
    if is_control:
        await upgrade_cluster(cluster)
    await start_agents(cluster, "alder")
    await wait_until(has_lost_revisions, "the lost revisions")
    await asyncio.sleep(2)
    file_path = cluster.directory / "alder.csv"
    file_path.write_text("cell,channels,current\nx,1 3,1\n")
    await run_printed(cluster, "alder", "apply", file_path, "--replace", "--force")
    await upgrade_cluster(cluster)
    await start_agents(cluster, "alder", "birch")
    await cluster.get_json("alder", "/assignment?revision=4&timeout=15")
    await asyncio.sleep(5)
    await print_results(cluster, "recovered:", "alder", "birch")
    accepted = (await cluster.get_json("alder", "/document")).get("accepted", {})
    cluster.print_event("accepted:", accepted)
    result = await cluster.save_document("alder", "PATCH", {"cells": {"x": {"channels": [3], "current": 3}}})
    cluster.print_event("x moves to a distance of 2:", result)
    return accepted.get("birch/k", {}).get("distance") != 3


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
