"""Coordinator and etcd faults under a change stream: `python -m benchmarks.failover`.

Three replicas on three etcd members, real agents, the reference WAN and `--rate` changes a second. For each
fault, `resumed_s` is the time until a change that was submitted after the fault is covered by an epoch.
"""

import asyncio
import itertools
import json
import time
from pathlib import Path

import click
import uvloop

from benchmarks.session import CHANGE_RATE, open_local_session
from chanmesh.coordinator.registry.etcd_gateway import EtcdGateway
from chanmesh.net.conditions import NetworkConditions
from chanmesh.testing.launcher.layout import ClusterOptions
from chanmesh.testing.launcher.local import LocalCluster
from chanmesh.testing.workloads.files import Change

FAULTS = (
    "none",
    "kill-leader",
    "pause-leader",
    "stop-leader",
    "kill-follower",
    "stop-follower",
    "kill-etcd",
    "pause-etcd",
)
FAULT_DELAY_S = 2.0
STREAM_S = 10


async def find_etcd_leader(cluster: LocalCluster) -> str:
    command = cluster.build_command(cluster.list_names("coordinator")[0])
    option = next(argument for argument in command if argument.startswith("--etcd-tls-dir"))
    tls_directory = Path(option.partition("=")[2] or command[command.index(option) + 1])
    for name in itertools.cycle(cluster.list_names("etcd")):
        gateway = EtcdGateway([f"https://{cluster.processes[name].api_address}"], tls_directory)
        try:
            deadline = asyncio.get_running_loop().time() + 30
            status = await gateway.call_until(deadline, "maintenance/status", {})
        finally:
            await gateway.close()
        if status.get("leader") == status["header"]["member_id"]:
            break
    return name


async def inject_fault(cluster: LocalCluster, fault: str, leader: str) -> str | None:
    """Return the name of the affected process."""
    if fault == "none":
        return None
    action, _, target = fault.partition("-")
    if target == "leader":
        name = leader
    elif target == "etcd":
        name = await find_etcd_leader(cluster)
    else:
        names = cluster.list_names("coordinator")
        status = await cluster.driver.get_cooperative_client(names.index(leader)).get_status()
        followers = [replica for replica in status.replicas if replica.address != status.leader]
        address = max(followers, key=lambda replica: replica.operator_count).address
        name = next(name for name in names if cluster.processes[name].address == address)
    if action == "pause":
        cluster.pause_process(name)
    else:
        await (cluster.kill_process if action == "kill" else cluster.stop_process)(name)
    return name


async def measure_faults(operator_count: int, seed: int, faults: tuple[str, ...], rate: float) -> None:
    options = ClusterOptions(coordinator_count=3, conditions=NetworkConditions(100, 20, 1, 1))
    async with open_local_session("medium", operator_count, seed, options, 1800) as local:
        session, cluster = local.session, local.cluster
        await cluster.driver.solve("cold")
        for fault in faults:
            changes = [
                Change(change.at_s * CHANGE_RATE / rate, change.operator, change.patch)
                for change in session.generate_changes(round(STREAM_S * rate))
            ]
            leader = await cluster.driver.find_leader()
            started_at = time.monotonic()
            stream = asyncio.create_task(session.apply_changes(changes))
            await asyncio.sleep(FAULT_DELAY_S)
            fault_at_s = time.monotonic() - started_at
            name = await inject_fault(cluster, fault, leader)
            outcomes = await stream
            later = [outcome for outcome in outcomes if outcome.change.at_s > fault_at_s + 0.1]
            resumed_s = min(outcome.change.at_s + outcome.latency_s for outcome in later) - fault_at_s
            worst_s = max(outcome.latency_s for outcome in outcomes)
            report = {"fault": fault, "resumed_s": round(resumed_s, 2), "worst_latency_s": round(worst_s, 2)}
            print(json.dumps(report), flush=True)
            if name is not None:
                (cluster.resume_process if fault.startswith("pause") else cluster.start_process)(name)
                await cluster.driver.wait_until_ready(cluster.driver.coordinators)
        await session.verify_solution()
        print(json.dumps({"is_verified": True}))


@click.command()
@click.argument("faults", nargs=-1, type=click.Choice(FAULTS))
@click.option("--operators", "operator_count", default=20_000, show_default=True)
@click.option("--seed", default=1, show_default=True)
@click.option("--rate", default=CHANGE_RATE, show_default=True, help="Changes a second.")
def main(faults: tuple[str, ...], operator_count: int, seed: int, rate: float) -> None:
    uvloop.run(measure_faults(operator_count, seed, faults or FAULTS, rate))


if __name__ == "__main__":
    main()
