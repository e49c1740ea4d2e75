"""Times cold solves while a different member restarts every second: `python -m benchmarks.restarts`."""

import asyncio
import contextlib
import itertools
import json
import statistics
from collections.abc import AsyncIterator, Iterator
from random import Random

import click
import uvloop

from benchmarks.matrix.hosts import FirstHost, HostGroup, host_runs
from benchmarks.session import Session
from chanmesh.net.descriptors import raise_open_file_limit
from chanmesh.testing.launcher.layout import ClusterOptions
from chanmesh.testing.launcher.local import LOOPBACK_HOST
from chanmesh.testing.launcher.machine import Machine
from chanmesh.testing.simulator.network import REFERENCE_WAN
from chanmesh.testing.workloads.generate import generate_workload
from chanmesh.testing.workloads.network import Workload

RESTART_INTERVAL_S = 1.0
RESTARTED_COUNT = 60
WARM_UP_S = 5.0
"""The restarts begin this long before the solve, so that some members are offline at its start."""
MAX_RATIO = 2.0
TIMEOUT_S = 600.0


@contextlib.asynccontextmanager
async def restart_members(
    machine: Machine, operators: Iterator[str], downtime_s: float
) -> AsyncIterator[None]:
    """Kill the next of `operators` in each interval, and start it again after `downtime_s`."""
    restarts: list[asyncio.Task[None]] = []

    async def schedule_restarts() -> None:
        for operator in operators:
            name = machine.get_operator_process(operator).name
            restarts.append(asyncio.create_task(machine.restart_process(name, downtime_s)))
            await asyncio.sleep(RESTART_INTERVAL_S)

    scheduling = asyncio.create_task(schedule_restarts())
    try:
        await asyncio.sleep(WARM_UP_S)
        yield
    finally:
        scheduling.cancel()
        await asyncio.gather(*restarts)


async def measure_solves(
    workload: Workload, seed: int, group: HostGroup, source: str | None, repeat_count: int, downtime_s: float
) -> float:
    """Print a JSON line for each solve. Return the ratio of the medians with and without restarts."""
    names = [document.operator for document in workload.documents]
    restarted = Random(seed).sample(names, min(RESTARTED_COUNT, len(names)))
    host, operators = FirstHost(group, ClusterOptions(conditions=REFERENCE_WAN)), itertools.cycle(restarted)
    durations_s: dict[bool, list[float]] = {False: [], True: []}
    async with host.serve_bundles(), host.open_cluster(0, workload.documents, source, restarted) as driver:
        session = Session(driver, workload, seed)
        click.echo(json.dumps({"first_solve_s": round((await driver.solve("cold")).duration_s, 2)}))
        for has_restarts in (False, True) * repeat_count:
            await driver.wait_until_ready()
            faults = restart_members(host.machine, operators, downtime_s)
            async with asyncio.timeout(TIMEOUT_S), faults if has_restarts else contextlib.nullcontext():
                outcome = await driver.solve("cold")
            await session.verify_solution(outcome.results)
            summary = (await driver.get_leader_status()).history[-1]
            durations_s[has_restarts].append(outcome.duration_s)
            report = {
                "has_restarts": has_restarts,
                "solve_s": round(outcome.duration_s, 2),
                "decision_s": round(summary.duration_s, 2),
                "unanswered_count": len(summary.unanswered),
            }
            click.echo(json.dumps(report))
    return statistics.median(durations_s[True]) / statistics.median(durations_s[False])


@click.command(context_settings={"show_default": True})
@click.option("--kind", default="medium", help="A kind of `chanmesh generate`.")
@click.option("--operators", "operator_count", type=click.IntRange(2), default=20_000)
@click.option("--seed", default=1)
@click.option("--repeats", "repeat_count", type=click.IntRange(1), default=3)
@click.option("--downtime", "downtime_s", default=0.0, help="Seconds between SIGKILL and the new process.")
@click.option("--source", help="The agents' `src` directory.")
@click.option("--hosts", default=LOOPBACK_HOST, help="Comma-separated. Start the same command on each.")
@click.option("--host-index", type=click.IntRange(0), default=0, help="This host's index in --hosts.")
@click.option("--port", type=click.IntRange(1, 65_535), default=7400, help="The first port, with --hosts.")
def main(
    kind: str,
    operator_count: int,
    seed: int,
    repeat_count: int,
    downtime_s: float,
    source: str | None,
    hosts: str,
    host_index: int,
    port: int,
) -> None:
    """Alternate quiet cold solves with disturbed ones, and verify each. `solve_s` ends with the last report.

    Exit with code 1 if the restarts more than double the median.
    """
    raise_open_file_limit()
    group = HostGroup(hosts.split(","), port, f"restarts-{kind}-{operator_count}-{seed}")
    if host_index:
        uvloop.run(host_runs(group, host_index, [source]))
        return
    workload = generate_workload(kind, operator_count, seed)
    ratio = uvloop.run(measure_solves(workload, seed, group, source, repeat_count, downtime_s))
    click.echo(json.dumps({"ratio": round(ratio, 2)}))
    if ratio > MAX_RATIO:
        raise click.ClickException(
            f"the restarts multiply the time by {ratio:.2f}, expected at most {MAX_RATIO}"
        )


if __name__ == "__main__":
    main()
