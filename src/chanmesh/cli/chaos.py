"""`chanmesh chaos`: record what clients send and receive under faults, and check it against the promises."""

import functools
import shutil
import tempfile
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from dataclasses import replace
from itertools import chain
from pathlib import Path
from typing import Any

import click
import msgspec

from chanmesh.cli.parameters import DEFAULT_TIMEOUT_S, DIRECTORY, EXISTING_FILE, FILE, NumberRange
from chanmesh.cli.run import add_cluster_options, check_output_paths, run_with_timeout
from chanmesh.errors import ExitCode, InputError
from chanmesh.model.document import Document
from chanmesh.testing.decision_log import merge_decisions
from chanmesh.testing.history.check import check_history
from chanmesh.testing.history.format import Decision, read_history
from chanmesh.testing.launcher.chaos.clients import ChangeTiming
from chanmesh.testing.launcher.chaos.faults import FAULT_WEIGHTS
from chanmesh.testing.launcher.chaos.radios import add_rotations
from chanmesh.testing.launcher.chaos.recorder import get_start_path
from chanmesh.testing.launcher.chaos.run import FaultOptions, LoadOptions, record_history, run_chaos
from chanmesh.testing.launcher.chaos.workload import (
    MIN_OPERATOR_COUNT,
    generate_chaos_changes,
    generate_what_ifs,
)
from chanmesh.testing.launcher.driver import ClusterDriver
from chanmesh.testing.launcher.layout import ClusterOptions
from chanmesh.testing.launcher.manifests import Access, read_manifest
from chanmesh.testing.launcher.progress import ProgressCallback
from chanmesh.testing.launcher.provisioning import create_empty_directory
from chanmesh.testing.launcher.report import summarize_distribution
from chanmesh.testing.workloads.files import Change
from chanmesh.testing.workloads.generate import SCENARIO_KINDS, generate_workload
from chanmesh.testing.workloads.network import Workload

MAX_PRINTED_VIOLATION_COUNT = 20
_POSITIVE = NumberRange(0, 1e6, min_open=True)
_LOAD, _FAULTS = LoadOptions(), FaultOptions()


def _add_load_options(command: Callable[..., None]) -> Callable[..., None]:
    """Pass the generated `workload`, its `changes` and the `load` options to `command`."""

    @click.option("--kind", type=click.Choice(list(SCENARIO_KINDS)), default="medium", help="The scenario.")
    @click.option("--operators", type=click.IntRange(MIN_OPERATOR_COUNT), default=200)
    @click.option("--seed", type=int, default=0, help="Selects the scenario, the changes and the faults.")
    @click.option("--duration", type=_POSITIVE, default=_LOAD.duration_s, help="Seconds of load.")
    @click.option("--rate", type=_POSITIVE, default=10.0, help="Ordinary changes a second.")
    @click.option("--read-rate", type=NumberRange(0, 1e6), default=_LOAD.read_rate, help="Reads a second.")
    @click.option(
        "--recovery-timeout",
        type=_POSITIVE,
        default=_LOAD.recovery_timeout_s,
        help="Seconds after the last repair, within which every change must be decided.",
    )
    @click.option(
        "--cold-solve-interval",
        type=_POSITIVE,
        help="Request a cold solve when the load starts, and again after every this many seconds.",
    )
    @functools.wraps(command)
    def run_command(
        kind: str,
        operators: int,
        seed: int,
        duration: float,
        rate: float,
        read_rate: float,
        recovery_timeout: float,
        cold_solve_interval: float | None,
        **arguments: Any,
    ) -> None:
        workload = generate_workload(kind, operators, seed)
        changes = generate_chaos_changes(workload, seed, duration, rate)
        what_ifs = generate_what_ifs(workload, seed, duration)
        load = LoadOptions(seed, duration, read_rate, recovery_timeout, cold_solve_interval, what_ifs)
        command(workload=workload, changes=changes, load=load, **arguments)

    return run_command


def _get_timeout(load: LoadOptions) -> float:
    return DEFAULT_TIMEOUT_S + load.duration_s + (2 + bool(load.radio_operators)) * load.recovery_timeout_s


def _report_history(
    path: Path,
    timings: Sequence[ChangeTiming] = (),
    failed_logs: Sequence[str] = (),
    decisions: Iterable[Decision] = (),
) -> int:
    """Check the history, print the report as JSON, and return the exit code."""
    report = check_history(chain(read_history(path), decisions))
    latencies_s = [timing.covered_at - timing.due_at for timing in timings if timing.covered_at is not None]
    summary = {
        "violation_count": len(report.violations),
        "violations_by_promise": Counter(violation.promise for violation in report.violations),
        "violations": report.violations[:MAX_PRINTED_VIOLATION_COUNT],
        "logs_with_exceptions": failed_logs,
        "convergence_s": report.convergence_s and round(report.convergence_s, 2),
        "change_latency_s": summarize_distribution(latencies_s),
        **report.counts,
    }
    click.echo(msgspec.json.format(msgspec.json.encode(summary)))
    if report.violations or failed_logs:
        return ExitCode.FAILURE
    is_undecided = any(name.startswith("undecided_") for name in report.counts)
    return ExitCode.UNDECIDED if is_undecided else ExitCode.DONE


@click.group("chaos", context_settings={"show_default": True})
def chaos_command() -> None:
    """Test the promises under faults.

    Exit code: 0 no violation, 1 violation, 2 bad input, 4 timeout or a verdict that could not be checked.
    """


@chaos_command.command("run")
@click.option(
    "--fault",
    "kinds",
    type=click.Choice(list(FAULT_WEIGHTS)),
    multiple=True,
    help="Inject only this kind of fault. Repeatable. Default: all.",
)
@click.option(
    "--fault-interval", type=_POSITIVE, default=_FAULTS.interval_s, help="Mean seconds between faults."
)
@click.option(
    "--fault-duration", type=_POSITIVE, default=_FAULTS.max_duration_s, help="Longest fault, in seconds."
)
@click.option(
    "--loss-interval",
    type=_POSITIVE,
    help="Once in this many seconds, also lose the registry and some disks while members are offline.",
)
@click.option("--radios", is_flag=True, help="Give every operator radios that are slow, fail and crash.")
@click.option(
    "--data-dir",
    "data_directory",
    type=DIRECTORY,
    help="An empty directory for the history, stores and logs. Default: temporary, kept after a failure.",
)
@_add_load_options
@add_cluster_options
def run_command(
    workload: Workload,
    changes: list[Change],
    load: LoadOptions,
    options: ClusterOptions,
    kinds: tuple[str, ...],
    fault_interval: float,
    fault_duration: float,
    loss_interval: float | None,
    radios: bool,
    data_directory: Path | None,
) -> None:
    """Start a local cluster, inject faults under load, and check the recorded history."""
    directory = data_directory or Path(tempfile.mkdtemp(prefix="chanmesh-chaos-"))
    create_empty_directory(directory)
    click.echo(f"History, stores and logs: {directory}", err=True)
    history_path = directory / "history.jsonl"
    if radios:
        operators = [document.operator for document in workload.documents]
        changes = add_rotations(changes, operators, load.seed, load.duration_s)
        load = replace(load, radio_operators=operators)
    faults = FaultOptions(kinds or _FAULTS.kinds, fault_interval, fault_duration, loss_interval)
    timings, failed_logs = run_with_timeout(
        lambda on_progress: run_chaos(
            workload, changes, directory / "cluster", history_path, options, load, faults, on_progress
        ),
        _get_timeout(load),
    )
    exit_code = _report_history(history_path, timings, failed_logs)
    if data_directory is None and exit_code == ExitCode.DONE:
        shutil.rmtree(directory)
    raise click.exceptions.Exit(exit_code)


@chaos_command.command("record")
@click.argument("access_path", metavar="ACCESS", type=EXISTING_FILE)
@click.option("--history", "history_path", type=FILE, required=True, help="The history file to write.")
@_add_load_options
def record_command(
    workload: Workload, changes: list[Change], load: LoadOptions, access_path: Path, history_path: Path
) -> None:
    """Record and check a history on the test cluster of the access file, while you inject the faults.

    The cluster must hold the unchanged scenario of `chanmesh generate` with the same kind, operator count and
    seed. Repair every fault before --duration ends, and replace no disk.
    """
    check_output_paths([history_path], [access_path])
    access = read_manifest(access_path, Access)

    async def record(on_progress: ProgressCallback) -> list[ChangeTiming]:
        async with ClusterDriver(access, on_progress) as driver:

            async def check_document(document: Document) -> None:
                if await driver.get_agent_client(document.operator).get_document() != (1, document):
                    raise InputError(f"{document.operator}: the saved document is not the scenario's")

            if driver.urls.keys() != {document.operator for document in workload.documents}:
                raise InputError(f"{access_path}: the cluster and the scenario have different operators")
            await driver.wait_until_ready()
            await driver.read_results()
            await driver.map_concurrently(check_document, workload.documents, "Comparing documents")
            return await record_history(
                driver, workload.documents, changes, load, history_path, None, on_progress
            )

    raise click.exceptions.Exit(_report_history(history_path, run_with_timeout(record, _get_timeout(load))))


@chaos_command.command("check")
@click.argument("history_path", metavar="HISTORY", type=EXISTING_FILE)
@click.argument("decision_directories", metavar="[DECISIONS]...", type=DIRECTORY, nargs=-1)
def check_command(history_path: Path, decision_directories: tuple[Path, ...]) -> None:
    """Check a recorded history. On separate machines, DECISIONS are the coordinators' `decisions`."""
    decisions: list[Decision] = []
    if decision_directories:
        try:
            started_at = float(get_start_path(history_path).read_text())
        except (OSError, ValueError) as error:
            raise InputError(f"{get_start_path(history_path)}: {error}; the recorder writes it") from error
        if not (decisions := list(merge_decisions(decision_directories, started_at))):
            raise InputError(f"{decision_directories[0]}: no directory of DECISIONS holds a leader's log")
    raise click.exceptions.Exit(_report_history(history_path, decisions=decisions))
