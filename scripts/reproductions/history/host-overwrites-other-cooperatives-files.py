"""O1, P9: one start on a parent directory gives an operator another cooperative's authority and band plan.

The directories of alder and birch are siblings. In the control, no agent is started on their parent.
"""

import asyncio

from client_steps import publish_plan, require_condition, run_logged, start_cluster
from history_harness import Cluster, run_reproduction
from recovery_steps import print_results, run_checked, start_agents, stop_agents


async def run_steps(cluster, other, is_control):
    await asyncio.gather(start_cluster(cluster, "birch"), start_cluster(other, "alder"))
    await publish_plan(cluster, {"unit_hz": 12500, "bands": [{"first": 1, "last": 9}]})
    await publish_plan(other, {"unit_hz": 25000, "bands": [{"first": 5, "last": 9}]})
    await cluster.save_document("birch", "PUT", {"cells": {"east": {"channels": [1, 5], "current": 1}}})
    before = await run_logged(cluster, "birch", "get")
    await run_checked(cluster, "birch", "backup", cluster.directory / "birch.backup")
    await asyncio.gather(stop_agents(cluster, "birch"), stop_agents(other, "alder"))
    process, directory = cluster.operator_processes["birch"], cluster.get_directory("birch")
    authority_pem, command = (directory / "ca.pem").read_bytes(), process.command
    other.get_directory("alder").rename(process.directory / "alder")
    if not is_control:
        process.command = cluster.build_command("agent", process)
        process.start()
        await asyncio.sleep(5)
        await process.terminate()
    process.command = [*command, f"--data-dir={directory}"]
    is_overwritten = (directory / "ca.pem").read_bytes() != authority_pem
    if is_overwritten:
        process.start()
        await asyncio.sleep(3)
        require_condition(process.child.poll() is not None, "expected the agent of birch to exit")
        cluster.print_event("start:", process.log_path.read_text().splitlines()[-1])
        await run_logged(cluster, "birch", "restore", "--force", cluster.directory / "birch.backup")
        (directory / "ca.pem").write_bytes(authority_pem)
    await start_agents(cluster, "birch")
    await asyncio.sleep(3)
    await print_results(cluster, "with its own ca.pem:", "birch")
    after = await run_logged(cluster, "birch", "get")
    return is_overwritten or before.stdout.splitlines()[-1] != after.stdout.splitlines()[-1]


async def run_scenario(cluster, is_control):
    (directory := cluster.directory / "other").mkdir()
    other = Cluster(directory)
    other.ports = cluster.ports
    try:
        return await run_steps(cluster, other, is_control)
    finally:
        other.stop()


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
