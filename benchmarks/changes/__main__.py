"""The latency of a change stream: `python -m benchmarks.changes SCENARIO STREAM`.

It solves SCENARIO under the reference WAN, and applies STREAM as `chanmesh run` does. It prints the latency
by the rank of the operator's number of changes, and the CPU time that the stream took.
"""

import asyncio
import gc
import json
import signal
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

import click
import psutil
import uvloop

from benchmarks.cases import REFERENCE_WAN
from chanmesh.model.document import Document
from chanmesh.testing.launcher.driver import ChangeOutcome
from chanmesh.testing.launcher.layout import ClusterOptions
from chanmesh.testing.launcher.local import LocalCluster
from chanmesh.testing.launcher.report import sum_counters, summarize_distribution
from chanmesh.testing.workloads.files import Change, read_changes, read_scenario, write_results

RANK_RANGES = ((1, 1), (2, 2), (3, 10), (11, 100), (101, sys.maxsize))
REPORTED_COUNTERS = ("step", "commit", "message", "vote", "revote", "stale_vote", "nogood", "core_error")
SETTLING_DELAY_S = 3.0


class TracedCluster(LocalCluster):
    trace_directory: Path | None = None

    def build_command(self, name: str) -> list[str]:
        command = super().build_command(name)
        if self.trace_directory is None:
            return command
        return [sys.executable, "-m", "benchmarks.changes.probe", str(self.directory / name), *command[3:]]

    async def save_traces(self, phase: str) -> None:
        if self.trace_directory is None:
            return
        for name in self.processes:
            self.table.find_process(name).send_signal(signal.SIGUSR1)
        # An idle event loop runs its signal handlers after a request.
        await self.driver.read_metrics([*self.driver.agent_processes, *self.driver.coordinators])
        for name in self.processes:
            while not (path := self.directory / f"{name}.trace").exists():
                await asyncio.sleep(0.1)
            (self.trace_directory / f"{phase}-{name}.json").write_bytes(path.read_bytes())
            path.unlink()

    def read_cpu_times(self) -> Counter[str]:
        processes = {name: self.table.find_process(name) for name in self.processes}
        processes["launcher"] = psutil.Process()
        return Counter({name: sum(process.cpu_times()[:2]) for name, process in processes.items()})

    async def read_counters(self) -> Counter[str]:
        counters = sum_counters(await self.driver.read_metrics())
        leader_counters = sum_counters(await self.driver.read_metrics(self.driver.coordinators))
        counters["stale_vote_count"] = leader_counters["stale_vote_count"]
        return counters


def format_latencies(outcomes: Sequence[ChangeOutcome]) -> str:
    counts = Counter(each.change.operator for each in outcomes)
    ranks = {operator: rank for rank, (operator, _) in enumerate(counts.most_common(), 1)}
    rows = []
    for first, last in ((1, sys.maxsize), *RANK_RANGES):
        if latencies_s := [
            each.latency_s for each in outcomes if first <= ranks[each.change.operator] <= last
        ]:
            figures = "/".join(f"{each:.2f}" for each in summarize_distribution(latencies_s).values())
            slow_counts = [sum(each > limit_s for each in latencies_s) for limit_s in (0.6, 2)]
            rows.append(
                f"Ranks {first}-{min(last, len(ranks))}: {len(latencies_s)} changes, {figures} s, "
                f"{slow_counts[0]} over 0.6 s, {slow_counts[1]} over 2 s"
            )
    return "\n".join(rows)


def format_cpu_times(cpu_s: Counter[str]) -> str:
    agents_s = sorted((seconds for name, seconds in cpu_s.items() if name.startswith("agent")), reverse=True)
    return (
        f"agents {sum(agents_s):.1f} (busiest {agents_s[0]:.1f}), "
        f"coordinator {cpu_s['coordinator-0']:.1f}, launcher {cpu_s['launcher']:.1f}"
    )


async def measure_stream(
    cluster: TracedCluster, changes: Sequence[Change], result_path: Path | None, timeout_s: float
) -> None:
    started_cpu_s = cluster.read_cpu_times()
    await cluster.save_traces("start")
    solve = await cluster.driver.solve("cold")
    solved_cpu_s = cluster.read_cpu_times()
    click.echo(f"Start-up. CPU seconds: {format_cpu_times(started_cpu_s)}")
    click.echo(
        f"Solve: {solve.duration_s:.1f} s. CPU seconds: {format_cpu_times(solved_cpu_s - started_cpu_s)}"
    )
    await cluster.save_traces("solve")
    await asyncio.sleep(SETTLING_DELAY_S)
    counters, cpu_s, started_at = await cluster.read_counters(), cluster.read_cpu_times(), time.monotonic()
    outcomes: list[ChangeOutcome] = []
    try:
        async with asyncio.timeout(changes[-1].at_s + timeout_s):
            outcomes = await cluster.driver.apply_changes(changes)
        started_at = time.monotonic() - max(each.change.at_s + each.latency_s for each in outcomes)
        click.echo(format_latencies(outcomes))
    except TimeoutError:
        click.echo(f"TIMEOUT {timeout_s:g} s after the last change")
    duration_s, cpu_s = time.monotonic() - started_at, cluster.read_cpu_times() - cpu_s
    click.echo(f"Stream: {duration_s:.1f} s. CPU seconds: {format_cpu_times(cpu_s)}")
    counters = await cluster.read_counters() - counters
    click.echo(", ".join(f"{name} {counters[f'{name}_count']:.0f}" for name in REPORTED_COUNTERS))
    await cluster.save_traces("stream")
    if cluster.trace_directory is not None:
        rows = [(started_at + each.change.at_s, each.change.operator, each.revision) for each in outcomes]
        rows = [(*row, each.latency_s) for row, each in zip(rows, outcomes, strict=True)]
        (cluster.trace_directory / "changes.json").write_text(json.dumps(rows))
    if result_path is not None:
        write_results(result_path, await cluster.driver.read_results())


@click.command(help=__doc__)
@click.argument("scenario_path", metavar="SCENARIO", type=click.Path(exists=True, path_type=Path))
@click.argument("changes_path", metavar="STREAM", type=click.Path(exists=True, path_type=Path))
@click.option("--processes", "process_count", type=int, help="Agent processes.")
@click.option("--dedicated", "dedicated_operators", multiple=True, help="An operator with its own process.")
@click.option(
    "--timeout", "timeout_s", default=60.0, show_default=True, help="Seconds after the last change."
)
@click.option("--output", "result_path", type=Path, help="A result file for `chanmesh verify`.")
@click.option(
    "--trace", "trace_directory", type=Path, help="A directory for each process's stacks and events."
)
def main(
    scenario_path: Path,
    changes_path: Path,
    process_count: int | None,
    dedicated_operators: tuple[str, ...],
    timeout_s: float,
    result_path: Path | None,
    trace_directory: Path | None,
) -> None:
    documents: Sequence[Document] = read_scenario(scenario_path)
    changes, groups = read_changes(changes_path), [[operator] for operator in dedicated_operators]
    if trace_directory is not None:
        trace_directory.mkdir(parents=True, exist_ok=True)
    gc.freeze()

    async def run_cluster(directory: Path) -> None:
        options = ClusterOptions(process_count, conditions=REFERENCE_WAN)
        cluster = TracedCluster(documents, directory, options, dedicated_groups=groups)
        cluster.trace_directory = trace_directory
        async with cluster:
            await cluster.supervise(measure_stream(cluster, changes, result_path, timeout_s))

    with tempfile.TemporaryDirectory(prefix="chanmesh-changes-") as directory:
        uvloop.run(run_cluster(Path(directory)))


if __name__ == "__main__":
    main()
