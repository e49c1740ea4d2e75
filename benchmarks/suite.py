"""The benchmark suite on one machine: `python -m benchmarks.suite [NAME]...`.

Each benchmark runs once per seed, with real processes, TLS and fsync, under the reference WAN. Every run
appends one JSON line to `suite.jsonl`, failures too, and the plots are drawn from that file.
"""

import json
import platform
import subprocess
from collections.abc import Awaitable, Callable
from dataclasses import asdict
from pathlib import Path
from typing import NamedTuple

import click
import psutil
import uvloop

from benchmarks import cases
from benchmarks.cases import Parameters
from chanmesh.errors import ChanmeshError
from chanmesh.testing.launcher.layout import count_cores
from chanmesh.testing.launcher.report import Report

REFERENCE_OPERATOR_COUNT = 20_000
MIN_OPERATOR_COUNT = 20


class Benchmark(NamedTuple):
    measure: Callable[[Parameters], Awaitable[Report]]
    kind: str
    operator_count: int = REFERENCE_OPERATOR_COUNT
    change_count: int = 1000


BENCHMARKS = {
    "cold-loose": Benchmark(cases.measure_cold_solve, "loose"),
    "cold-medium": Benchmark(cases.measure_cold_solve, "medium"),
    "central-medium": Benchmark(cases.measure_central_solvers, "medium"),
    "cold-tight": Benchmark(cases.measure_cold_solve, "tight"),
    "central-tight": Benchmark(cases.measure_central_solvers, "tight"),
    "changes": Benchmark(cases.measure_changes, "medium"),
    "changes-small": Benchmark(cases.measure_changes, "medium", 2000),
    "hub-kill": Benchmark(cases.measure_hub_kill, "tight"),
    "retuning": Benchmark(cases.measure_retuning, "tight", 2000, 100),
    "storage": Benchmark(cases.measure_storage, "medium", MIN_OPERATOR_COUNT, 10_000),
}


def describe_machine(commit: str | None) -> Report:
    command = ["git", "-C", str(Path(__file__).parent), "describe", "--always", "--dirty"]
    return {
        "commit": commit or subprocess.run(command, capture_output=True, text=True).stdout.strip() or None,
        "python": platform.python_version(),
        "core_count": count_cores(),
        "memory_gib": round(psutil.virtual_memory().total / 2**30),
        "other_busy_cores": round(psutil.cpu_percent(interval=0.5) * count_cores() / 100, 1),
    }


@click.command()
@click.argument("names", metavar="[NAME]...", type=click.Choice(list(BENCHMARKS)), nargs=-1)
@click.option("--seed", "seeds", type=int, multiple=True, default=(1, 2, 3), show_default=True)
@click.option("--scale", default=1.0, show_default=True, help="Multiplies the operator counts.")
@click.option("--changes", "change_count", type=click.IntRange(10), help="Overrides the change counts.")
@click.option("--kind", help="Overrides the workloads, with any kind of `chanmesh generate`.")
@click.option("--textbook", "is_textbook", is_flag=True, help="Use the textbook search.")
@click.option("--commit", help="Recorded with each run, if this is an export and not a git checkout.")
@click.option("--timeout", "timeout_s", default=900.0, show_default=True, help="For each run.")
@click.option(
    "--output",
    "output_directory",
    type=click.Path(file_okay=False, path_type=Path),
    default=Path("build/benchmarks"),
    show_default=True,
)
def main(
    names: tuple[str, ...],
    seeds: tuple[int, ...],
    scale: float,
    change_count: int | None,
    kind: str | None,
    is_textbook: bool,
    commit: str | None,
    timeout_s: float,
    output_directory: Path,
) -> None:
    """Run the named benchmarks, or all. Exit with code 1 if any run fails or gives a wrong answer."""
    from benchmarks.plots import draw_plots

    output_directory.mkdir(parents=True, exist_ok=True)
    records_path, failure_count = output_directory / "suite.jsonl", 0
    for seed in seeds:
        for name in names or BENCHMARKS:
            benchmark = BENCHMARKS[name]
            operator_count = max(round(benchmark.operator_count * scale), MIN_OPERATOR_COUNT)
            parameters = Parameters(
                kind or benchmark.kind,
                operator_count,
                seed,
                change_count or benchmark.change_count,
                timeout_s,
                is_textbook,
            )
            record = {"benchmark": name, **asdict(parameters), "machine": describe_machine(commit)}
            click.echo(f"Running {name} with {operator_count} operators and seed {seed}", err=True)
            try:
                record["figures"] = uvloop.run(benchmark.measure(parameters))
            except (ChanmeshError, TimeoutError) as error:
                record["error"] = str(error) or f"timeout after {timeout_s:g} s"
                failure_count += 1
            with records_path.open("a") as file:
                print(json.dumps(record), file=file)
            click.echo(json.dumps(record))
    draw_plots(records_path, output_directory)
    raise SystemExit(1 if failure_count else 0)


if __name__ == "__main__":
    main()
