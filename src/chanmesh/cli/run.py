"""`chanmesh run`: one scenario on a temporary local cluster."""

import asyncio
import contextlib
import gc
import os
import signal
import tempfile
import textwrap
import time
from collections.abc import Awaitable, Callable, Iterator, Sequence
from math import inf
from pathlib import Path
from typing import Any, Literal, TypeVar

import click
import msgspec
import psutil
import uvloop

from chanmesh.cli.parameters import (
    DEFAULT_TIMEOUT_S,
    DIRECTORY,
    EXISTING_FILE,
    FILE,
    Command,
    create_timeout_option,
)
from chanmesh.cli.settings import SEARCH_PRESETS, add_conditions_options
from chanmesh.errors import InputError, UndecidedError
from chanmesh.model.result import Result
from chanmesh.net.conditions import NetworkConditions
from chanmesh.net.descriptors import raise_open_file_limit
from chanmesh.testing.first_night import FirstNight
from chanmesh.testing.launcher.layout import ClusterOptions
from chanmesh.testing.launcher.local import LocalCluster
from chanmesh.testing.launcher.processes import measure_usage
from chanmesh.testing.launcher.progress import ProgressCallback, display_progress
from chanmesh.testing.launcher.report import (
    Report,
    build_unfinished_report,
    get_verdict,
    read_message_counts,
    run_workload,
)
from chanmesh.testing.workloads.files import Change, read_changes, read_scenario, write_results

T = TypeVar("T")


add_timeout_option = create_timeout_option(
    f"Exit with code 4 after this long. Default: {DEFAULT_TIMEOUT_S:g} plus the stream's duration.",
    None,
    max_s=1e9,
)


def add_cluster_options(command: Command) -> Command:
    """Add the options that make up `ClusterOptions`, passed to `command` as `options`."""

    @click.option("--processes", type=click.IntRange(1), help="Agent processes on each machine.")
    @click.option(
        "--coordinators",
        type=click.IntRange(1, 1000),
        default=1,
        help="Coordinator replicas. With more than one, three etcd members are started too.",
    )
    @click.option(
        "--search",
        type=click.Choice(list(SEARCH_PRESETS)),
        default="default",
        help="textbook is the slow benchmark baseline.",
    )
    @add_conditions_options
    def run_command(
        processes: int | None,
        coordinators: int,
        search: Literal["default", "textbook"],
        conditions: NetworkConditions,
        **arguments: Any,
    ) -> Any:
        return command(options=ClusterOptions(processes, coordinators, conditions, search), **arguments)

    run_command.__doc__ = command.__doc__
    return run_command


def add_workload_options(command: Command) -> Command:
    for add_option in (
        add_timeout_option,
        click.option("--report", "report_path", type=FILE, help="Write the measurements as JSON."),
        click.option("--changes", "changes_path", type=EXISTING_FILE, help="A change stream to apply."),
        click.option("--output", "output_path", type=FILE, required=True, help="The result file."),
    ):
        command = add_option(command)
    return command


def run_with_timeout(
    operation: Callable[[ProgressCallback], Awaitable[T]],
    timeout_s: float | None,
    changes: Sequence[Change] = (),
) -> T:
    """Run `operation` with a progress display. SIGTERM and SIGHUP cancel it, as Ctrl-C does."""
    if timeout_s is None:
        timeout_s = DEFAULT_TIMEOUT_S + (changes[-1].at_s if changes else 0)
    last_progress = ""

    async def run_operation(show_progress: ProgressCallback) -> T:
        def record_progress(phase: str, completed_count: int, total_count: int) -> None:
            nonlocal last_progress
            last_progress = f" ({phase.lower()}: {completed_count} of {total_count})"
            show_progress(phase, completed_count, total_count)

        try:
            async with asyncio.timeout(timeout_s):
                return await operation(record_progress)
        except TimeoutError:
            raise UndecidedError(f"not decided within --timeout {timeout_s:g} s{last_progress}") from None

    for signal_number in (signal.SIGTERM, signal.SIGHUP):
        if signal.getsignal(signal_number) == signal.SIG_DFL:
            signal.signal(signal_number, signal.default_int_handler)
    raise_open_file_limit()
    # A full collection would traverse the loaded scenario, and its pause would count as latency.
    gc.freeze()
    gc.enable()
    with display_progress() as show_progress:
        return uvloop.run(run_operation(show_progress))


def check_output_paths(outputs: Sequence[Path | None], inputs: Sequence[Path | None]) -> None:
    """Refuse before the run what would fail, or overwrite another file of the command, after it."""
    used_paths = {path.resolve() for path in inputs if path}
    for path in filter(None, outputs):
        if not os.access(path if path.exists() else path.parent, os.W_OK):
            raise InputError(f"{path}: cannot write; {path.parent} is missing or the file is read-only")
        if path.resolve() in used_paths and (path.is_file() or not path.exists()):
            raise InputError(f"{path}: the command already uses this file; choose another output path")
        used_paths.add(path.resolve())


def _write_report(path: Path | None, report: Report) -> None:
    if path is not None:
        path.write_bytes(msgspec.json.format(msgspec.json.encode(report)) + b"\n")


def finish_workload(
    results: list[Result], report: Report, output_path: Path, report_path: Path | None
) -> None:
    """Write the files, print a summary and exit with the verdict's code."""
    write_results(output_path, results)
    _write_report(report_path, report)
    summary = f"Epoch {report['epoch']} is {report['status']} at {len(results)} operators."
    if owners := report["refuted_operators"]:
        summary += f" Refuted revisions left out: {len(owners)} ({textwrap.shorten(', '.join(owners), 200)})."
    if report["solve_s"] is not None:
        summary += f" First solve: {report['solve_s']:.2f} s."
    if report["change_count"]:
        summary += f" Changes: {report['change_count']}, p99 {report['change_latency_s']['p99']:.2f} s."
    click.echo(summary, err=True)
    raise click.exceptions.Exit(get_verdict(results)[1])


@contextlib.contextmanager
def _open_data_directory(path: Path | None) -> Iterator[Path]:
    if path is not None:
        yield path
        return
    with tempfile.TemporaryDirectory(prefix="chanmesh-run-") as temporary_path:
        yield Path(temporary_path)


@click.command("run")
@click.argument("scenario_path", metavar="SCENARIO", type=EXISTING_FILE)
@add_workload_options
@click.option(
    "--data-dir",
    "data_directory",
    type=DIRECTORY,
    help="An empty directory that keeps the stores and logs. Default: a temporary one.",
)
@add_cluster_options
def run_command(
    scenario_path: Path,
    output_path: Path,
    changes_path: Path | None,
    report_path: Path | None,
    timeout_s: float | None,
    data_directory: Path | None,
    options: ClusterOptions,
) -> None:
    """Solve SCENARIO on local agent processes, apply a change stream, and write every agent's answer.

    Exit code: 0 solved, 1 failure, 2 bad input, 3 unsatisfiable or partial, 4 timeout, 5 incomplete.
    """
    launched_at = time.monotonic()
    check_output_paths([output_path, report_path], [scenario_path, changes_path])
    gc.disable()  # The collections would traverse the growing scenario again and again.
    documents = read_scenario(scenario_path)
    changes = read_changes(changes_path, documents) if changes_path else []

    measured: Report = {}
    night: FirstNight | None = None

    async def run_cluster(on_progress: ProgressCallback) -> tuple[list[Result], Report]:
        nonlocal night
        async with LocalCluster(documents, directory, options, on_progress) as cluster:
            measured["startup_s"] = round(time.monotonic() - launched_at, 4)
            try:
                return await cluster.supervise(run_workload(cluster.driver, changes, report_path is not None))
            except asyncio.CancelledError:
                measured.update(await read_message_counts(cluster.driver) if report_path else ())
                raise
            finally:
                night = cluster.driver.first_night
                usages = [*cluster.measure_usage().values(), measure_usage(psutil.Process())]
                measured["cpu_s"] = round(sum(usage.cpu_s for usage in usages), 2)
                measured["peak_rss_mib"] = round(sum(usage.peak_rss_mib for usage in usages), 1)

    with _open_data_directory(data_directory) as directory:
        try:
            results, report = run_with_timeout(run_cluster, timeout_s, changes)
        except UndecidedError:
            night = night or FirstNight(documents)
            is_refuted = night.refuted_at < inf and not changes
            results = night.build_refuted_results() if is_refuted else []
            report = build_unfinished_report(night, results, len(documents))
            if not is_refuted:
                _write_report(report_path, report | measured)
                raise
        finish_workload(results, report | measured, output_path, report_path)
