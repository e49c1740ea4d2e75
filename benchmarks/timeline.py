"""What a local cluster does in each interval of a cold solve: `python -m benchmarks.timeline SCENARIO`.

It prints a table and then the totals. Linux only. Columns: the interval's end in seconds; busy cores in the
agents' event loops, in their other threads and in garbage collection; thousands of steps; commits and their
mean milliseconds; the coordinator's busy share; MiB written to disk; saturated event loops; the longest
inbox; and the agents that have answered.
"""

import asyncio
import bisect
import json
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import click
import psutil
import uvloop

from benchmarks.cases import REFERENCE_WAN
from chanmesh.testing.launcher.layout import ClusterOptions
from chanmesh.testing.launcher.local import LocalCluster
from chanmesh.testing.launcher.report import get_verdict, sum_counters
from chanmesh.testing.workloads.files import read_scenario

SAMPLE_INTERVAL_S = 0.05
SATURATED_FRACTION = 0.75
REPORTED_COUNTERS = ("message_count", "vote_count", "nogood_count", "retransmit_count", "core_error_count")

Samples = list[dict[str, float]]


class SampledCluster(LocalCluster):
    def build_command(self, name: str) -> list[str]:
        command = super().build_command(name)
        if self.processes[name].role != "agent":
            return command
        path = self.directory / f"{name}.samples"
        return [sys.executable, "-m", "benchmarks.timeline_probe", str(path), *command[3:]]

    def read_samples(self) -> list[Samples]:
        texts = (path.read_text() for path in self.directory.glob("*.samples"))
        return [[json.loads(line) for line in text.split("\n")[:-1]] for text in texts]


async def sample_machine(coordinator: psutil.Process, samples: Samples) -> None:
    while True:
        sample = {"time": time.monotonic(), "coordinator_s": sum(coordinator.cpu_times()[:2])}
        samples.append(sample | {"written_mib": psutil.disk_io_counters().write_bytes / 2**20})
        await asyncio.sleep(SAMPLE_INTERVAL_S)


def interpolate_sample(samples: Samples, at: float) -> dict[str, float]:
    index = min(max(bisect.bisect(samples, at, key=lambda sample: sample["time"]), 1), len(samples) - 1)
    before, after = samples[index - 1], samples[index]
    weight = min((at - before["time"]) / (after["time"] - before["time"]), 1)
    return {name: value + weight * (after[name] - value) for name, value in before.items()}


def sum_increments(sources: list[Samples], start: float, end: float) -> Counter[str]:
    totals: Counter[str] = Counter()
    for samples in sources:
        totals.update(interpolate_sample(samples, end))
        totals.subtract(interpolate_sample(samples, start))
    del totals["time"], totals["inbox_length"]
    return totals


def print_table(sources: list[Samples], started_at: float, latencies_s: list[float], row_count: int) -> None:
    interval_s = max(latencies_s) / row_count
    click.echo("   t loop thr  gc stp cmts   ms crd MiB sat inbox answers")
    for index in range(1, row_count + 1):
        end_s = index * interval_s
        start, end = started_at + end_s - interval_s, started_at + end_s
        row = sum_increments(sources, start, end)
        loop, threads, collection, coordinator = (
            row[name] / interval_s for name in ("loop_s", "threads_s", "gc_s", "coordinator_s")
        )
        loops_s = [sum_increments([samples], start, end)["loop_s"] for samples in sources]
        saturated_count = sum(loop_s > SATURATED_FRACTION * interval_s for loop_s in loops_s)
        inbox_length = max(interpolate_sample(samples, end).get("inbox_length", 0) for samples in sources)
        answer_count = sum(latency_s <= end_s + 1e-6 for latency_s in latencies_s)
        commit_ms = 1000 * row["commit_wait_s"] / max(row["commit_count"], 1)
        click.echo(
            f"{end_s:4.1f} {loop:4.1f} {threads:3.1f} {collection:3.1f} {row['step_count'] / 1000:3.0f} "
            f"{row['commit_count']:4.0f} {commit_ms:4.0f} {coordinator:3.1f} {row['written_mib']:3.0f} "
            f"{saturated_count:3} {inbox_length:5.0f} {answer_count}"
        )


async def run_benchmark(scenario_path: Path, process_count: int | None, row_count: int) -> None:
    options, machine_samples = ClusterOptions(process_count, conditions=REFERENCE_WAN), []
    with tempfile.TemporaryDirectory(prefix="chanmesh-timeline-") as directory:
        async with SampledCluster(read_scenario(scenario_path), Path(directory), options) as cluster:
            coordinator = cluster.table.find_process("coordinator-0")
            sampler = asyncio.create_task(sample_machine(coordinator, machine_samples))
            solve = await cluster.supervise(cluster.driver.solve("cold"))
            counters = sum_counters(await cluster.driver.read_metrics())
            status = await cluster.driver.get_leader_status()
            sampler.cancel()
            sources = [machine_samples, *cluster.read_samples()]
    print_table(sources, solve.started_at, solve.latencies_s, row_count)
    totals = sum_increments(sources, solve.started_at, solve.started_at + solve.duration_s)
    totals.update({name: counters[name] for name in REPORTED_COUNTERS})
    totals["attempt_s"], totals["solve_s"] = status.history[-1].duration_s, solve.duration_s
    figures = (f"{name}={round(value, 2 if name.endswith('_s') else None)}" for name, value in totals.items())
    click.echo(f"{get_verdict(solve.results)[0]} {' '.join(figures)}")


@click.command(help=__doc__)
@click.argument("scenario_path", metavar="SCENARIO", type=click.Path(exists=True, path_type=Path))
@click.option("--processes", "process_count", type=int, help="Agent processes.")
@click.option("--rows", "row_count", default=30, show_default=True, help="Intervals to print.")
def main(scenario_path: Path, process_count: int | None, row_count: int) -> None:
    uvloop.run(run_benchmark(scenario_path, process_count, row_count))


if __name__ == "__main__":
    main()
