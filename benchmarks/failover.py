"""The latency of changes while one machine fails: `python -m benchmarks.failover`.

It runs three replicas on three etcd members, real agents and a mixed stream under the reference WAN. Each
fault lasts for `--duration` seconds, and its row has the changes that were saved meanwhile or in the second
before. A change *needs* the hub if it is the hub's own, or if its owner still reports it as blocked by the
hub when the fault ends. No change needs one replica or one etcd member.

To measure another release, run this file with that release's interpreter, and its checkout as PYTHONPATH.
"""

import asyncio
import itertools
import json
import math
import time
from collections.abc import Sequence
from pathlib import Path

import click
import uvloop

from benchmarks.session import LocalSession, open_local_session
from chanmesh.coordinator.registry.etcd_gateway import EtcdGateway
from chanmesh.errors import ChanmeshError
from chanmesh.net.conditions import NetworkConditions
from chanmesh.testing.launcher.driver import ChangeOutcome
from chanmesh.testing.launcher.layout import ClusterOptions
from chanmesh.testing.launcher.local import LocalCluster
from chanmesh.testing.launcher.report import Report
from chanmesh.testing.workloads.changes import generate_changes
from chanmesh.testing.workloads.files import Change

TARGETS = ("leader", "follower", "etcd-leader", "etcd-follower", "hub")
FAULTS = ("none", *(f"{action}-{target}" for target in TARGETS for action in ("pause", "kill")))
GRACEFUL_STOPS = ("stop-leader", "stop-follower")
START_DELAY_S = 3.0
"""For the clients' worker processes to start."""
FAULT_DELAY_S = 2.0
IN_FLIGHT_S = 1.0
"""The changes of this long before a fault count towards its row."""
DRAIN_S = 3.0
"""A fault outlasts the stream by this long, so that the last changes do not profit from its end."""
SETTLE_S = 3.0


async def find_etcd_member(cluster: LocalCluster, is_leader: bool) -> str:
    command = cluster.build_command(cluster.list_names("coordinator")[0])
    option = next(argument for argument in command if argument.startswith("--etcd-tls-dir="))
    for name in itertools.cycle(cluster.list_names("etcd")):
        url = f"https://{cluster.processes[name].api_address}"
        gateway = EtcdGateway([url], Path(option.partition("=")[2]))
        try:
            deadline = asyncio.get_running_loop().time() + 30
            status = await gateway.call_until(deadline, "maintenance/status", {})
        finally:
            await gateway.close()
        if (status.get("leader") == status["header"]["member_id"]) == is_leader:
            break
    return name


async def find_target(local: LocalSession, target: str) -> tuple[str, int]:
    """Return the name of the process, and the number of operators that it runs or serves."""
    cluster = local.cluster
    if target == "hub":
        return local.hub_process, 1
    if target.startswith("etcd"):
        return await find_etcd_member(cluster, target == "etcd-leader"), 0
    names = {cluster.processes[name].address: name for name in cluster.list_names("coordinator")}
    index = list(names.values()).index(await cluster.driver.find_leader())
    status = await cluster.driver.get_cooperative_client(index).get_status()
    replicas = [each for each in status.replicas if (each.address == status.leader) == (target == "leader")]
    replica = max(replicas, key=lambda each: each.operator_count)
    return names[replica.address], replica.operator_count


async def count_elections(cluster: LocalCluster, excluded: str) -> int:
    replicas = [each for each in cluster.driver.coordinators if each.name != excluded]
    metrics = await cluster.driver.read_metrics(replicas)
    return round(sum(each.get("chanmesh_coordinator_elections_total", 0) for each in metrics.values()))


async def list_blocked_revisions(local: LocalSession, operators: set[str]) -> dict[str, int]:
    """Return the revision in force of each of `operators` that the hub blocks."""
    driver, (hub,) = local.cluster.driver, local.cluster.processes[local.hub_process].operators
    names = sorted(operators - {hub})
    statuses = await driver.map_concurrently(lambda name: driver.get_agent_client(name).get_status(), names)
    blocked = {name: each for name, each in zip(names, statuses, strict=True) if hub in each.waiting_for}
    return {hub: 0} | {name: status.solved_revision for name, status in blocked.items()}


def summarize_latencies(outcomes: Sequence[ChangeOutcome]) -> Report:
    latencies = sorted(outcome.latency_s for outcome in outcomes)
    quantiles = {"p50_s": 0.5, "p99_s": 0.99, "max_s": 1.0} if latencies else {}
    return {"count": len(latencies)} | {
        name: round(latencies[math.ceil(fraction * len(latencies)) - 1], 2)
        for name, fraction in quantiles.items()
    }


async def apply_changes(local: LocalSession, changes: list[Change], starts_at: float) -> list[ChangeOutcome]:
    outcomes = await local.cluster.driver.apply_changes(changes, starts_at)
    local.session.record_changes(changes)
    return outcomes


async def measure_fault(local: LocalSession, fault: str, changes: list[Change]) -> Report:
    cluster, (action, _, target) = local.cluster, fault.partition("-")
    name, operator_count = await find_target(local, target) if target else ("", 0)
    election_count = await count_elections(cluster, name)
    starts_at = time.monotonic() + START_DELAY_S
    ends_at = starts_at + changes[-1].at_s + DRAIN_S
    stream = asyncio.create_task(apply_changes(local, changes, starts_at))
    await asyncio.sleep(START_DELAY_S + FAULT_DELAY_S)
    if action == "pause":
        cluster.pause_process(name)
    elif action != "none":
        await (cluster.kill_process if action == "kill" else cluster.stop_process)(name)
    await asyncio.wait([stream], timeout=ends_at - time.monotonic())
    owners = {change.operator for change in changes}
    blocked = await list_blocked_revisions(local, owners) if target == "hub" else {}
    if name:
        (cluster.resume_process if action == "pause" else cluster.start_process)(name)
    outcomes = [each for each in await stream if each.change.at_s >= FAULT_DELAY_S - IN_FLIGHT_S]
    if any(each.result.status == "unsatisfiable" for each in outcomes):
        raise ChanmeshError(f"{fault}: a satisfiable change was refuted")
    await cluster.driver.wait_until_ready([*cluster.driver.coordinators, *cluster.driver.agent_processes])
    await asyncio.sleep(SETTLE_S)
    groups: dict[bool, list[ChangeOutcome]] = {False: [], True: []}
    for each in outcomes:
        groups[each.revision > blocked.get(each.change.operator, math.inf)].append(each)
    return {
        "fault": fault,
        "operator_count": operator_count,
        "election_count": await count_elections(cluster, name) - election_count,
        "independent": summarize_latencies(groups[False]),
    } | ({"dependent": summarize_latencies(groups[True])} if groups[True] else {})


async def measure_faults(
    faults: Sequence[str],
    operator_count: int,
    process_count: int | None,
    seed: int,
    rate: float,
    duration_s: float,
) -> None:
    options = ClusterOptions(process_count, 3, NetworkConditions(100, 20, 1, 1))
    async with open_local_session("medium", operator_count, seed, options, 1800) as local:
        driver = local.cluster.driver
        if not (await driver.get_leader_status()).epoch:
            await driver.solve("cold")
        count = round((FAULT_DELAY_S + duration_s) * rate)
        stream = generate_changes(local.session.workload, "mixed", seed, count * len(faults), rate)
        for index, fault in enumerate(faults):
            part = stream[index * count : (index + 1) * count]
            changes = [Change(each.at_s - part[0].at_s, each.operator, each.patch) for each in part]
            print(json.dumps(await measure_fault(local, fault, changes)), flush=True)
        await local.session.verify_solution()
        print(json.dumps({"is_verified": True}))


@click.command()
@click.argument("faults", nargs=-1, type=click.Choice(FAULTS + GRACEFUL_STOPS))
@click.option("--operators", "operator_count", default=20_000, show_default=True)
@click.option("--processes", "process_count", type=int, help="Agent processes.")
@click.option("--seed", default=1, show_default=True)
@click.option("--rate", default=40.0, show_default=True, help="Changes a second.")
@click.option(
    "--duration", "duration_s", default=10.0, show_default=True, help="Seconds of changes in a fault."
)
def main(
    faults: Sequence[str],
    operator_count: int,
    process_count: int | None,
    seed: int,
    rate: float,
    duration_s: float,
) -> None:
    uvloop.run(measure_faults(faults or FAULTS, operator_count, process_count, seed, rate, duration_s))


if __name__ == "__main__":
    main()
