"""The latency of unrelated additions while something is wrong elsewhere: `python -m benchmarks.isolation`.

Each situation runs on real processes under the reference WAN, and prints one JSON line. Consecutive
situations share a cluster, unless they need different ones or the earlier leaves contradictions.
An addition is unrelated if its owner has no fault and no contradictory or undecidable change, and its cell
fits the committed channels of the faulty operators. The stream holds only such additions.
"""

import asyncio
import contextlib
import json
import math
import time
from collections.abc import AsyncIterator, Callable, Iterable
from dataclasses import dataclass
from random import Random
from typing import Any, NamedTuple

import click
import psutil
import uvloop

from benchmarks import disturbances, fairness
from benchmarks.cases import REFERENCE_WAN
from benchmarks.session import CHANGE_RATE, LocalSession, Session, open_local_session
from chanmesh.errors import ChanmeshError, EpochUnavailableError
from chanmesh.testing.launcher.chaos.cluster import ChaosCluster
from chanmesh.testing.launcher.chaos.relays import Partition
from chanmesh.testing.launcher.layout import ClusterOptions
from chanmesh.testing.launcher.local import LocalCluster
from chanmesh.testing.launcher.polling import retry_request
from chanmesh.testing.launcher.report import Report, summarize_distribution
from chanmesh.testing.workloads.files import Change

FAULT_DELAY_S = 2.0
"""Faults start this long after the stream, so that they strike changes in flight."""
TAIL_S = 15.0
"""Faults last up to this long after the stream. An addition that waits for the repair counts as blocked."""
SLOW_RUN_S, SLOW_PAUSE_S = 1.0, 5.0
PARTITION_FRACTION = 0.1
FAULTY_HUB_COUNT = 2
NIGHTLY_SAMPLE_SIZE = 200


@dataclass(frozen=True)
class Options:
    operator_count: int
    seed: int
    rates: tuple[float, ...]
    duration_s: float
    long_change_s: float
    contradiction_count: int
    undecidable_count: int
    full_epoch_count: int
    process_count: int | None
    timeout_s: float


Fault = Callable[[Any, str], contextlib.AbstractAsyncContextManager[None]]
"""Injects a fault into the named process of a cluster, and repairs it on exit."""


@contextlib.asynccontextmanager
async def kill_process(cluster: LocalCluster, name: str) -> AsyncIterator[None]:
    await cluster.kill_process(name)
    yield
    cluster.start_process(name)


@contextlib.asynccontextmanager
async def fill_disk(cluster: LocalCluster, name: str) -> AsyncIterator[None]:
    """Set the file size limit of the process to 0, so that every write to a file fails."""
    process = cluster.table.find_process(name)
    limits = process.rlimit(psutil.RLIMIT_FSIZE)
    process.rlimit(psutil.RLIMIT_FSIZE, (0, limits[1]))
    yield
    process.rlimit(psutil.RLIMIT_FSIZE, limits)


@contextlib.asynccontextmanager
async def slow_process(cluster: LocalCluster, name: str) -> AsyncIterator[None]:
    async def pause_repeatedly() -> None:
        while True:
            cluster.pause_process(name)
            await asyncio.sleep(SLOW_PAUSE_S)
            cluster.resume_process(name)
            await asyncio.sleep(SLOW_RUN_S)

    task = asyncio.create_task(pause_repeatedly())
    try:
        yield
    finally:
        task.cancel()
        cluster.resume_process(name)


@contextlib.asynccontextmanager
async def partition_process(cluster: ChaosCluster, name: str) -> AsyncIterator[None]:
    partition = Partition(name, cluster.table.find_process(name).pid, tuple(cluster.processes), True)
    await cluster.relays.add_partition(partition)
    yield
    await cluster.relays.remove_partition(partition)


class Situation(NamedTuple):
    rate: float = CHANGE_RATE
    coordinator_count: int = 1
    cluster_type: type[LocalCluster] = LocalCluster


SITUATIONS = {
    "healthy": Situation(),
    "hub-killed": Situation(),
    "high-rate": Situation(rate=500.0),
    "long-change": Situation(rate=100.0),
    "busy-hub": Situation(rate=100.0),
    "all-at-once": Situation(),
    "partition": Situation(cluster_type=ChaosCluster),
    "leader-killed": Situation(coordinator_count=3),
}


async def plan_faults(situation: str, local: LocalSession, random: Random) -> dict[str, Fault]:
    """Return the fault of each faulty process."""
    cluster = local.cluster
    match situation:
        case "all-at-once":
            second_hub = cluster.get_operator_process(local.session.workload.rank_operators()[1].operator)
            return {
                local.offline_process: kill_process,
                local.hub_process: fill_disk,
                second_hub.name: slow_process,
            }
        case "hub-killed":
            return {local.hub_process: kill_process}
        case "partition":
            names = [
                name for name in cluster.list_names("agent") if len(cluster.processes[name].operators) > 1
            ]
            names = [name for name in names if name != local.offline_process]
            return dict.fromkeys(
                random.sample(names, math.ceil(PARTITION_FRACTION * len(names))), partition_process
            )
        case "leader-killed":
            return {await cluster.driver.find_leader(): kill_process}
    return {}


async def start_disturbances(
    session: Session, faulty: set[str], options: Options
) -> tuple[list[Change], list[Change]]:
    """Save the contradictions and wait for their refutations, then save the undecidable changes.

    Each involves a healthy hub, which does not own it. Return the triggers of both.
    """
    healthy = [each.operator for each in session.workload.rank_operators() if each.operator not in faulty]
    builders = [
        (disturbances.build_contradiction, disturbances.CONTRADICTION_SPAN)
    ] * options.contradiction_count
    builders += [(disturbances.build_undecidable, disturbances.COLOURING_SPAN)] * options.undecidable_count
    if (member_count := sum(span for _, span in builders)) > len(healthy):
        raise click.UsageError(
            f"The disturbances need {member_count} healthy operators; there are {len(healthy)}."
        )
    random = Random(options.seed)
    hubs = random.sample(healthy[: len(builders)], len(builders))
    others = random.sample(healthy[len(builders) :], member_count - len(builders))
    planned = [
        build([*(others.pop() for _ in range(span - 1)), hubs.pop()], random.getrandbits(32), f"d{index}_")
        for index, (build, span) in enumerate(builders)
    ]
    await disturbances.prepare_disturbances(session, planned)
    triggers = [disturbance.trigger for disturbance in planned]
    contradictory, undecidable = (
        triggers[: options.contradiction_count],
        triggers[options.contradiction_count :],
    )
    for outcome in await session.apply_changes(contradictory):
        if outcome.result.status != "unsatisfiable":
            raise ChanmeshError(f"{outcome.change.operator}: a contradiction is {outcome.result.status!r}")
    for change in undecidable:
        await session.driver.get_agent_client(change.operator).patch_document(change.patch)
    session.record_changes(undecidable)
    return contradictory, undecidable


async def count_owners(session: Session, changes: list[Change], status: str) -> int:
    """Return how many owners of `changes` report `status`."""
    clients = [session.driver.get_agent_client(change.operator) for change in changes]
    return [(await retry_request(client.get_assignment)).status for client in clients].count(status)


async def measure_situation(situation: str, rate: float, local: LocalSession, options: Options) -> Report:
    if situation == "long-change":
        return await fairness.measure_long_change(local.session, rate, options.long_change_s)
    if situation == "busy-hub":
        return await fairness.measure_busy_hub(local.session, rate, options.duration_s)
    session, cluster, driver, random = (
        local.session,
        local.cluster,
        local.cluster.driver,
        Random(options.seed),
    )
    report: Report = {}
    faults = await plan_faults(situation, local, random)
    faulty = {operator for name in faults for operator in cluster.processes[name].operators}
    is_combined = situation == "all-at-once"
    refuted, undecided = await start_disturbances(session, faulty, options) if is_combined else ([], [])
    excluded = faulty.union(change.operator for change in refuted + undecided)
    committed = {
        f"{result.operator}/{cell}": channel
        for result in await driver.read_results(sorted(faulty))
        for cell, channel in (result.assignment or {}).items()
    }
    changes = session.generate_additions(excluded, committed, rate, options.duration_s)

    click.echo(f"{situation}: applying {len(changes)} additions", err=True)
    started_at, usages = time.monotonic(), cluster.measure_usage()
    tasks = [stream := asyncio.create_task(driver.apply_changes(changes))]
    await asyncio.sleep(FAULT_DELAY_S)
    async with contextlib.AsyncExitStack() as repairs:
        for name, inject_fault in faults.items():
            await repairs.enter_async_context(inject_fault(cluster, name))
        if is_combined:
            healthy = [operator for operator in session.documents if operator not in excluded]
            sample = random.sample(healthy, min(len(healthy), NIGHTLY_SAMPLE_SIZE))
            tasks.append(nightly := asyncio.create_task(driver.solve("nightly", sample)))
        await asyncio.wait(tasks, timeout=started_at + options.duration_s + TAIL_S - time.monotonic())
        repaired_at_s = time.monotonic() - started_at
    if is_combined:
        report["refuted_count"] = await count_owners(session, refuted, "unsatisfiable")
        report["undecided_count"] = await count_owners(session, undecided, "pending")
        await session.apply_changes([disturbances.retract_trigger(change) for change in undecided])
    outcomes = await stream
    if not faults:
        cpu_s = {name: usage.cpu_s - usages[name].cpu_s for name, usage in cluster.measure_usage().items()}
        report["cpu_s"] = {
            "leader": round(cpu_s.pop("coordinator-0"), 1),
            "hub": round(cpu_s[local.hub_process], 1),
            "agents": round(sum(cpu_s.values()), 1),
        }
    results = [outcome.result for outcome in outcomes]
    if is_combined:
        report["nightly_s"] = None
        if not nightly.cancel():
            report["nightly_s"] = round(nightly.result().duration_s, 3)
            results += nightly.result().results
    report |= {
        "faulty_operator_count": len(faulty),
        "change_count": len(outcomes),
        "epoch_count": len({outcome.result.epoch for outcome in outcomes}),
        "blocked_count": sum(each.change.at_s + each.latency_s > repaired_at_s for each in outcomes),
        "latency_s": summarize_distribution(outcome.latency_s for outcome in outcomes),
    }
    click.echo(f"{situation}: {report['latency_s']}, not verified yet", err=True)

    session.record_changes(changes)
    if wrong := [result for result in results if result.assignment is None or result.unbound]:
        raise ChanmeshError(f"{len(wrong)} answers of unrelated operators are not solutions: {wrong[0]}")
    await driver.wait_until_ready()
    report |= await session.verify_outcomes(outcomes)
    await session.verify_epoch((await driver.get_leader_status()).epoch)
    epochs, verified_count = sorted({result.epoch for result in results})[:-1], 1
    for epoch in random.sample(epochs, min(len(epochs), options.full_epoch_count)):
        # An agent that was cut off may never learn the epochs that it missed.
        with contextlib.suppress(EpochUnavailableError):
            await session.verify_epoch(epoch)
            verified_count += 1
    return report | {"fully_verified_epoch_count": verified_count}


def group_situations(names: Iterable[str]) -> list[list[str]]:
    """Split `names` into the runs of consecutive situations that can share a cluster."""
    groups: list[list[str]] = []
    for name in names:
        if (
            groups
            and groups[-1][-1] != "all-at-once"
            and SITUATIONS[name][1:] == SITUATIONS[groups[-1][0]][1:]
        ):
            groups[-1].append(name)
        else:
            groups.append([name])
    return groups


async def run_situations(names: list[str], options: Options) -> None:
    situation = SITUATIONS[names[0]]
    async with open_local_session(
        "many-hubs",
        options.operator_count,
        options.seed,
        ClusterOptions(options.process_count, situation.coordinator_count, REFERENCE_WAN),
        options.timeout_s,
        situation.cluster_type,
        FAULTY_HUB_COUNT,
    ) as local:
        solve = await local.cluster.supervise(local.session.measure_solve("cold"))
        header = {"operator_count": options.operator_count, "seed": options.seed, "solve_s": solve["solve_s"]}
        for name in names:
            for rate in options.rates or (SITUATIONS[name].rate,):
                report = await local.cluster.supervise(measure_situation(name, rate, local, options))
                click.echo(json.dumps({"situation": name, "rate": rate, **header, **report}))


@click.command(context_settings={"show_default": True})
@click.argument("situations", nargs=-1, type=click.Choice(list(SITUATIONS)))
@click.option("--operators", "operator_count", default=20_000)
@click.option("--seed", default=1)
@click.option(
    "--rate",
    "rates",
    type=float,
    multiple=True,
    help="Additions a second. Repeat it for a series.  [default: by situation]",
)
@click.option("--duration", "duration_s", default=60.0, help="Seconds of the stream.")
@click.option("--long-change", "long_change_s", default=60.0, help="Seconds that the long change aims at.")
@click.option("--contradictions", "contradiction_count", default=20, help="For all-at-once.")
@click.option("--undecidable", "undecidable_count", default=5, help="For all-at-once.")
@click.option("--full-epochs", "full_epoch_count", default=2, help="Random epochs to verify at every agent.")
@click.option("--processes", "process_count", type=int, help="Agent processes.  [default: by core count]")
@click.option("--timeout", "timeout_s", default=1800.0, help="Seconds for each cluster.")
def main(situations: tuple[str, ...], **arguments: Any) -> None:
    """Print p50, p99 and the maximum latency of unrelated additions in SITUATIONS, by default in all."""
    for names in group_situations(situations or SITUATIONS):
        uvloop.run(run_situations(names, Options(**arguments)))


if __name__ == "__main__":
    main()
