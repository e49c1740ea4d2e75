"""A first night with faults, on real processes under the reference WAN: `python -m benchmarks.first_night`.

One percent of the operators go offline right after their saves. Others declare contradictions, and a town
that no solver decides. Each of those includes one of the largest hubs. The figures are those of all other
operators, whose links with every operator that is online must bind.
"""

import asyncio
import json
import tempfile
import time
from collections.abc import Collection
from math import ceil, inf
from pathlib import Path
from random import Random
from typing import Any, NamedTuple

import click
import msgspec
import uvloop

from benchmarks import disturbances
from benchmarks.cases import REFERENCE_WAN
from benchmarks.session import OFFLINE_FRACTION
from chanmesh.checkers.problem import build_problem
from chanmesh.checkers.verify import check_assignments
from chanmesh.errors import ChanmeshError
from chanmesh.model.document import Document
from chanmesh.testing.first_night import PERCENTILES
from chanmesh.testing.launcher.layout import ClusterOptions
from chanmesh.testing.launcher.local import LocalCluster
from chanmesh.testing.launcher.polling import Poll, poll_agents
from chanmesh.testing.launcher.report import Report
from chanmesh.testing.workloads.changes import apply_changes
from chanmesh.testing.workloads.generate import generate_workload

CHECK_INTERVAL_S = 2.0


class Options(NamedTuple):
    operator_count: int
    seed: int
    contradiction_count: int
    undecidable_count: int
    is_frozen: bool
    process_count: int | None
    timeout_s: float


class Scenario(NamedTuple):
    documents: list[Document]
    offline: list[str]
    healthy: set[str]


def build_scenario(options: Options) -> Scenario:
    workload, random = generate_workload("medium", options.operator_count, options.seed), Random(options.seed)
    builders = [(disturbances.build_undecidable, disturbances.COLOURING_SPAN)] * options.undecidable_count
    builders += [
        (disturbances.build_contradiction, disturbances.CONTRADICTION_SPAN)
    ] * options.contradiction_count
    ranked = [each.operator for each in workload.rank_operators()]
    hubs, others = ranked[: len(builders)], ranked[len(builders) :]
    offline_count = ceil(OFFLINE_FRACTION * options.operator_count)
    if offline_count + sum(span for _, span in builders) >= options.operator_count:
        raise click.UsageError(f"--operators {options.operator_count} leaves no operator without a fault")
    random.shuffle(others)
    offline, changes = [others.pop() for _ in range(offline_count)], []
    for index, (build, span) in enumerate(builders):
        members = [*(others.pop() for _ in range(span - 1)), hubs[index]]
        (cells, constraints), trigger = build(members, random.getrandbits(32), f"d{index}_")
        changes += (*cells, *constraints, trigger)
    return Scenario(apply_changes(workload.documents, changes), offline, set(others))


async def take_offline(cluster: LocalCluster, documents: list[Document], is_frozen: bool) -> None:
    await cluster.driver.load_documents(documents)
    name = cluster.get_operator_process(documents[0].operator).name
    if is_frozen:
        cluster.pause_process(name)
    else:
        await cluster.kill_process(name)


async def measure_latencies(cluster: LocalCluster, scenario: Scenario, options: Options) -> dict[str, float]:
    """Return the latency of each healthy operator. It is infinite without a verdict by the timeout."""
    driver, offline, is_started = cluster.driver, set(scenario.offline), asyncio.Event()
    driver.unsaved_documents = [each for each in scenario.documents if each.operator not in offline]
    async with asyncio.TaskGroup() as group:
        saving = group.create_task(driver.run_first_night(is_started.set, quiet_s=inf))
        await is_started.wait()
        lost = [each for each in scenario.documents if each.operator in offline]
        await take_offline(cluster, lost, options.is_frozen)
        while True:
            await asyncio.sleep(CHECK_INTERVAL_S)
            night = driver.first_night
            elapsed_s = time.monotonic() - night.started_at
            is_quiet = -inf < night.answered_at < time.monotonic() - CHECK_INTERVAL_S / 2
            if not is_quiet and elapsed_s < options.timeout_s:
                continue  # Computing the latencies would delay the answers that are arriving.
            latencies = night.compute_latencies()
            latencies = {name: latencies[name] for name in scenario.healthy}
            if max(latencies.values()) < inf or elapsed_s >= options.timeout_s:
                saving.cancel()
                return latencies


async def measure_refutations(cluster: LocalCluster, options: Options) -> Report:
    """Wait until each contradiction can have a refuted owner, or until the timeout."""
    while True:
        status = await cluster.driver.get_leader_status()
        elapsed_s = time.monotonic() - cluster.driver.first_night.started_at
        if len(status.refuted) >= options.contradiction_count or elapsed_s >= options.timeout_s:
            return {"refuted_count": len(status.refuted), "refuted_after_s": round(elapsed_s, 1)}
        await asyncio.sleep(CHECK_INTERVAL_S / 4)


async def verify_channels(cluster: LocalCluster, scenario: Scenario, operators: Collection[str]) -> None:
    """Raise unless the channels of `operators` satisfy their rules and the constraints between them."""
    documents = msgspec.to_builtins([each for each in scenario.documents if each.operator in operators])
    driver, problem, results = cluster.driver, build_problem(documents), []
    polls = [Poll(driver.urls[name], name, driver.access.operator_tokens[name], None) for name in operators]
    await poll_agents(polls, lambda: None, lambda answer: results.append(answer.result))
    if any(check_assignments(problem, msgspec.to_builtins(results))):  # The answers may be of several epochs.
        results = await driver.read_epoch(max(each.epoch for each in results), sorted(operators))
    if violations := list(check_assignments(problem, msgspec.to_builtins(results))):
        raise ChanmeshError(f"{len(violations)} violations, of which the first is: {violations[0]}")


async def run_benchmark(options: Options) -> Report:
    scenario = build_scenario(options)
    with tempfile.TemporaryDirectory(prefix="chanmesh-benchmark-") as directory:
        cluster_options = ClusterOptions(options.process_count, conditions=REFERENCE_WAN)
        groups = [scenario.offline]
        async with LocalCluster(
            scenario.documents, Path(directory), cluster_options, dedicated_groups=groups
        ) as cluster:
            latencies = await cluster.supervise(measure_latencies(cluster, scenario, options))
            refutations = await cluster.supervise(measure_refutations(cluster, options))
            ordered, decided = sorted(latencies.values()), {n for n, each in latencies.items() if each < inf}
            figures = {name: ordered[ceil(share * len(ordered)) - 1] for name, share in PERCENTILES.items()}
            await cluster.supervise(verify_channels(cluster, scenario, decided))
    return {
        **options._asdict(),
        "solve_latency_s": {name: round(each, 2) if each < inf else None for name, each in figures.items()},
        "healthy_count": len(ordered),
        "undecided_count": len(ordered) - len(decided),
        **refutations,
    }


@click.command(context_settings={"show_default": True})
@click.option("--operators", "operator_count", default=20_000)
@click.option("--seed", default=1)
@click.option("--contradictions", "contradiction_count", default=20)
@click.option("--undecidable", "undecidable_count", default=1)
@click.option("--frozen", "is_frozen", is_flag=True, help="Pause the offline operators instead of killing.")
@click.option("--processes", "process_count", type=int, help="Agent processes.  [default: by core count]")
@click.option("--timeout", "timeout_s", default=120.0, help="Seconds from the first save.")
def main(**arguments: Any) -> None:
    """Print the time from the first save to the verdicts of the operators that have no fault."""
    click.echo(json.dumps(uvloop.run(run_benchmark(Options(**arguments)))))


if __name__ == "__main__":
    main()
