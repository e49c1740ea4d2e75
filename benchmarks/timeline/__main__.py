"""Where the time of a first night goes: `python -m benchmarks.timeline SCENARIO`. Linux only.

It solves SCENARIO under the reference WAN, and prints tables of the phases, of what the agents' event loops
did, and of the operators that were last.
"""

import asyncio
import contextlib
import json
import signal
import sys
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path

import click
import psutil
import uvloop

from benchmarks.cases import REFERENCE_WAN
from benchmarks.roofline import simulate_network_floor_s
from benchmarks.timeline import tables
from benchmarks.timeline.probe import SAMPLE_INTERVAL_S
from chanmesh.model.document import Document
from chanmesh.testing.launcher.driver import SolveOutcome
from chanmesh.testing.launcher.layout import ClusterOptions
from chanmesh.testing.launcher.local import LocalCluster
from chanmesh.testing.launcher.report import get_verdict, sum_counters
from chanmesh.testing.workloads.files import read_scenario, write_results

REPORTED_COUNTERS = ("message_count", "vote_count", "nogood_count", "retransmit_count", "core_error_count")


class ProbedCluster(LocalCluster):
    def build_command(self, name: str) -> list[str]:
        command = super().build_command(name)
        if self.processes[name].role != "agent":
            return command
        return [sys.executable, "-m", "benchmarks.timeline.probe", str(self.directory / name), *command[3:]]

    def read_samples(self) -> list[tables.Samples]:
        texts = (path.read_text() for path in self.directory.glob("*.samples"))
        return [[json.loads(line) for line in text.split("\n")[:-1]] for text in texts]

    async def read_phases(self) -> list[dict[str, dict[str, float]]]:
        names = [process.name for process in self.driver.agent_processes]
        for name in names:
            self.table.find_process(name).send_signal(signal.SIGUSR1)
        await self.driver.read_metrics()  # An idle event loop runs its signal handlers after a request.
        paths = [self.directory / f"{name}.operators" for name in names]
        while not all(path.exists() for path in paths):
            await asyncio.sleep(SAMPLE_INTERVAL_S)
        return [json.loads(path.read_text()) for path in paths]


async def sample_processes(processes: dict[str, psutil.Process], samples: tables.Samples) -> None:
    while True:
        cpu_s = {name: sum(process.cpu_times()[:2]) for name, process in processes.items()}
        samples.append({"time": time.monotonic(), **cpu_s})
        await asyncio.sleep(SAMPLE_INTERVAL_S)


async def measure_first_night(
    documents: Sequence[Document], process_count: int | None, timeout_s: float, result_path: Path | None
) -> tables.Timeline:
    options, other_samples = ClusterOptions(process_count, conditions=REFERENCE_WAN), []
    with tempfile.TemporaryDirectory(prefix="chanmesh-timeline-") as directory:
        async with ProbedCluster(documents, Path(directory), options) as cluster:
            others = {
                "coordinator": cluster.table.find_process("coordinator-0"),
                "launcher": psutil.Process(),
            }
            sampler = asyncio.create_task(sample_processes(others, other_samples))
            solve = SolveOutcome([], [], time.monotonic())
            with contextlib.suppress(TimeoutError):
                solve = await asyncio.wait_for(cluster.supervise(cluster.driver.solve("cold")), timeout_s)
            phases = await cluster.read_phases()
            counters = sum_counters(await cluster.driver.read_metrics())
            sampler.cancel()
            samples = cluster.read_samples()
    operators = {name: times for process in phases for name, times in process.items()}
    latencies_s = dict(zip((result.operator for result in solve.results), solve.latencies_s, strict=True))
    for name, times in operators.items():
        times["answered"] = solve.started_at + latencies_s.get(name, timeout_s)
    if result_path is not None:
        write_results(result_path, solve.results)
    figures = ", ".join(f"{name} {counters[name]:,.0f}" for name in REPORTED_COUNTERS)
    if solve.results:
        click.echo(f"{get_verdict(solve.results)[0]} in {solve.duration_s:.1f} s: {figures}.")
    else:
        click.echo(f"TIMEOUT after {timeout_s:.0f} s, which stands for each missing verdict: {figures}.")
    return tables.Timeline(solve.started_at, samples, other_samples, phases)


@click.command(help=__doc__)
@click.argument("scenario_path", metavar="SCENARIO", type=click.Path(exists=True, path_type=Path))
@click.option("--processes", "process_count", type=int, help="Agent processes.")
@click.option("--rows", "row_count", default=10, show_default=True, help="Intervals to print.")
@click.option("--timeout", "timeout_s", default=600.0, show_default=True, help="Seconds for the solve.")
@click.option("--output", "result_path", type=Path, help="A result file for `chanmesh verify`.")
def main(
    scenario_path: Path, process_count: int | None, row_count: int, timeout_s: float, result_path: Path | None
) -> None:
    documents = read_scenario(scenario_path)
    timeline = uvloop.run(measure_first_night(documents, process_count, timeout_s, result_path))
    floor_s = simulate_network_floor_s(documents, REFERENCE_WAN, exchange_count=2)
    click.echo(f"The necessary messages alone take {floor_s:.1f} s.\n")
    click.echo(tables.format_phases(timeline))
    click.echo("\n".join(tables.format_activities(timeline, row_count)))
    click.echo(tables.format_last_operators(timeline, documents))


if __name__ == "__main__":
    main()
