"""The acceptance matrix on real processes: `python -m benchmarks.matrix [PATTERN]...`."""

import asyncio
import gc
import hashlib
import json
import signal
import time
from collections.abc import Sequence
from fnmatch import fnmatchcase
from pathlib import Path
from typing import NamedTuple

import click
import uvloop

from benchmarks.instances import DATA_DIRECTORY
from benchmarks.matrix import rows, table
from benchmarks.matrix.hosts import FirstHost, HostGroup, host_runs
from benchmarks.matrix.inputs import Inputs, build_inputs, compute_retuning_bound
from benchmarks.matrix.measurement import Measurement, WrongAnswerError
from chanmesh.cli.parameters import DIRECTORY, EXISTING_FILE, FILE
from chanmesh.errors import ChanmeshError
from chanmesh.net.descriptors import raise_open_file_limit
from chanmesh.testing.launcher.layout import ClusterOptions, count_cores
from chanmesh.testing.launcher.local import LOOPBACK_HOST
from chanmesh.testing.launcher.report import Report
from chanmesh.testing.simulator.network import REFERENCE_WAN

OVERHEAD_TIMEOUT_S = 600.0
"""For a run's start-up, change schedule and verification together."""


class Run(NamedTuple):
    case: rows.Case
    seed: int
    source: str | None


class Settings(NamedTuple):
    scale: float
    timeout_s: float | None
    shared_directory: Path
    cache_directory: Path

    def get_timeout(self, row: rows.Row) -> float:
        """By default long enough to show by how much a short must is missed."""
        return self.timeout_s or (min(max(2 * row.must_s, 120), 600) if row.metric == "time_s" else 600)


def select_cases(patterns: Sequence[str], kinds: str) -> list[rows.Case]:
    def is_matched(case: rows.Case, pattern: str) -> bool:
        return pattern == case.row.name or fnmatchcase(case.name, pattern)

    cases = [case for case in rows.list_cases() if kinds in ("all", ("tuning", "held-out")[case.is_held_out])]
    for pattern in patterns:
        if not any(is_matched(case, pattern) for case in cases):
            raise click.UsageError(f"PATTERN {pattern!r} matches no case of --kinds {kinds}; see --list")
    return [case for case in cases if any(is_matched(case, pattern) for pattern in patterns or ["*"])]


def prepare_run(run: Run, settings: Settings) -> tuple[Inputs, Report]:
    case, timeout_s = run.case, settings.get_timeout(run.case.row)
    record: Report = {"case": case.name, "seed": run.seed, "scale": settings.scale, "timeout_s": timeout_s}
    gc.unfreeze()
    gc.collect()
    gc.disable()  # Generators build millions of objects and no cycles.
    inputs = build_inputs(
        case, run.seed, settings.scale, timeout_s, settings.shared_directory, settings.cache_directory
    )
    if case.row.retuning_factor:
        bound = compute_retuning_bound(inputs, settings.cache_directory)
        record["minimum_retuned_count"], record["is_minimum_exact"] = bound
    gc.freeze()
    gc.enable()
    return inputs, record | ({"source": run.source} if run.source else {})


async def measure_runs(
    runs: Sequence[Run], settings: Settings, group: HostGroup, options: ClusterOptions, output_path: Path
) -> list[Report]:
    host, records = FirstHost(group, options), []

    async def measure_run(index: int, run: Run) -> Report:
        def print_progress(text: str) -> None:
            label = " ".join(filter(None, [run.case.name, f"seed {run.seed}", run.source]))
            click.echo(f"[{index + 1}/{len(runs)}] {label}: {text}", err=True)

        started_at = time.monotonic()
        inputs, record = prepare_run(run, settings)
        launched_at = time.monotonic()
        record["core_count"] = count_cores() * len(group.hosts)
        try:
            async with (
                asyncio.timeout(2 * record["timeout_s"] + OVERHEAD_TIMEOUT_S),
                host.open_cluster(index, inputs.documents, run.source) as driver,
            ):
                record["startup_s"] = round(time.monotonic() - launched_at, 1)
                print_progress(f"inputs {launched_at - started_at:.1f} s, start-up {record['startup_s']} s")
                await Measurement(driver, inputs, record, print_progress).measure_case(record["timeout_s"])
        except (ChanmeshError, TimeoutError) as error:
            record["outcome"] = "wrong" if isinstance(error, WrongAnswerError) else "error"
            record["error"] = str(error) or "start-up or verification timed out"
        record["run_s"] = round(time.monotonic() - started_at, 1)
        row = run.case.row
        print_progress(f"{table.format_figures(row, [record])} ({table.describe_record(row, record)})")
        return record

    output_path.parent.mkdir(parents=True, exist_ok=True)
    async with host.serve_bundles():
        for index, run in enumerate(runs):
            records.append(await measure_run(index, run))
            with output_path.open("a") as file:
                print(json.dumps(records[-1]), file=file)
    return records


def print_tables(cases: Sequence[rows.Case], records: Sequence[Report]) -> bool:
    """Print a table for each source, and return whether every row meets its must."""
    accepted, is_passing = table.read_records([table.ACCEPTED_PATH]), True
    names = {case.name for case in cases}
    for source in dict.fromkeys(record.get("source") for record in records):
        selected = [each for each in records if each.get("source") == source and each["case"] in names]
        text, is_met = table.format_table(cases, selected, accepted)
        click.echo(f"\n{source}\n\n{text}" if source else text)
        is_passing &= is_met
    return is_passing


@click.command(context_settings={"show_default": True})
@click.argument("patterns", metavar="[PATTERN]...", nargs=-1)
@click.option("--kinds", type=click.Choice(["tuning", "held-out", "all"]), default="tuning")
@click.option("--seed", "seeds", type=int, multiple=True, help="Repeatable.  [default: 1, 2 and 3]")
@click.option("--quick", "is_quick", is_flag=True, help="The five-minute subset: full size, one seed.")
@click.option("--scale", type=click.FloatRange(0.001), default=1.0, help="Times 20,000 operators.")
@click.option(
    "--timeout", "timeout_s", type=click.FloatRange(0, min_open=True), help="For a solve or change."
)
@click.option("--processes", "process_count", type=click.IntRange(1), help="Agent processes on each host.")
@click.option("--source", "sources", multiple=True, help="The agents' `src` directory. Several alternate.")
@click.option("--hosts", default=LOOPBACK_HOST, help="Comma-separated. Start the same command on each.")
@click.option("--host-index", type=click.IntRange(0), default=0, help="This host's index in --hosts.")
@click.option("--port", type=click.IntRange(1, 65_535), default=7400, help="The first port, with --hosts.")
@click.option("--shard", type=(int, int), default=(0, 1), metavar="INDEX COUNT", help="Every COUNT-th run.")
@click.option("--shared-dir", "shared_directory", type=DIRECTORY, default=DATA_DIRECTORY.parent)
@click.option("--cache-dir", "cache_directory", type=DIRECTORY, default=Path("build/benchmarks/cache"))
@click.option("--output", "output_path", type=FILE, default=Path("build/benchmarks/matrix.jsonl"))
@click.option("--list", "is_listing", is_flag=True, help="Only print the names of the cases.")
@click.option("--prepare", "is_preparing", is_flag=True, help="Only fill --cache-dir.")
@click.option("--report", "report_paths", type=EXISTING_FILE, multiple=True, help="Only print these records.")
def main(
    patterns: tuple[str, ...],
    kinds: str,
    seeds: tuple[int, ...],
    is_quick: bool,
    scale: float,
    timeout_s: float | None,
    process_count: int | None,
    sources: tuple[str, ...],
    hosts: str,
    host_index: int,
    port: int,
    shard: tuple[int, int],
    shared_directory: Path,
    cache_directory: Path,
    output_path: Path,
    is_listing: bool,
    is_preparing: bool,
    report_paths: tuple[Path, ...],
) -> None:
    """Run the cases whose row or name matches a PATTERN, and append a record of each run to --output.

    Exit with code 1 if a row misses its must.
    """
    if is_quick:
        patterns, seeds = patterns or rows.QUICK_PATTERNS, seeds or (1,)
        timeout_s = timeout_s or rows.QUICK_TIMEOUT_S
    host_list, cases = hosts.split(","), select_cases(patterns, kinds)
    if host_index >= len(host_list) or not 0 <= shard[0] < shard[1]:
        raise click.UsageError(f"--host-index {host_index} or --shard {shard[0]} {shard[1]} is out of range")
    pairs = [(case, seed) for seed in seeds or (1, 2, 3) for case in cases][shard[0] :: shard[1]]
    runs = [Run(case, seed, source) for case, seed in pairs for source in sources or [None]]
    settings = Settings(scale, timeout_s, shared_directory, cache_directory)
    group = HostGroup(host_list, port, hashlib.sha256(repr((runs, host_list)).encode()).hexdigest()[:16])
    raise_open_file_limit()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if is_listing:
        click.echo("\n".join(case.name for case in cases))
    elif is_preparing:
        for run in runs:
            click.echo(json.dumps(prepare_run(run, settings)[1]))
    elif host_index:
        uvloop.run(host_runs(group, host_index, [run.source for run in runs]))
    else:
        options = ClusterOptions(process_count, conditions=REFERENCE_WAN)
        records = table.read_records(report_paths) or uvloop.run(
            measure_runs(runs, settings, group, options, output_path)
        )
        raise SystemExit(0 if print_tables(cases, records) else 1)


if __name__ == "__main__":
    main()
