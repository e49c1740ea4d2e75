"""Each host's own clients: `python -m benchmarks.host_clients`, for clusters that one driver cannot load.

Run `start`, `night`, `stream` and `results` on every host, in its bundle from `chanmesh cluster prepare`.
`night` and `stream` begin at the Unix time --at, so the hosts' clocks must agree. Each writes a file, and the
`report` commands merge the files of all hosts. The `stores` commands lose disks during the phase `faults` of
`benchmarks.machines`.
"""

import asyncio
import contextlib
import gc
import gzip
import json
import math
import time
from collections import Counter
from collections.abc import Iterable, Sequence
from pathlib import Path

import click
import msgspec
import uvloop
from msgspec import Struct, to_builtins

from chanmesh.cli.parameters import DIRECTORY, EXISTING_FILE, FILE
from chanmesh.model.result import Result
from chanmesh.net.descriptors import raise_open_file_limit
from chanmesh.testing.first_night import FirstNight
from chanmesh.testing.launcher.chaos.cluster import take_snapshot
from chanmesh.testing.launcher.chaos.remote_losses import check_stopped, lose_store
from chanmesh.testing.launcher.driver import ChangeOutcome, ClusterDriver
from chanmesh.testing.launcher.machine import Machine
from chanmesh.testing.launcher.manifests import DOCUMENTS_FILE
from chanmesh.testing.launcher.polling import Poll, poll_agents
from chanmesh.testing.launcher.report import summarize_distribution
from chanmesh.testing.workloads.files import Change, read_changes, read_scenario, write_results

BUSIEST_COUNT = 10


class NightAnswer(Struct, array_like=True):
    result: Result
    time_s: float


class ChangeLatency(Struct, array_like=True):
    operator: str
    at_s: float
    latency_s: float | None
    """None if the change had no verdict at the timeout."""
    status: str | None


def write_records(path: Path, records: Iterable[Struct]) -> None:
    path.write_bytes(gzip.compress(msgspec.json.Encoder().encode_lines(records), 4))


def read_records(paths: Sequence[Path], record_type: type) -> list:
    decoder = msgspec.json.Decoder(record_type)
    return [each for path in paths for each in decoder.decode_lines(gzip.decompress(path.read_bytes()))]


def convert_to_monotonic(unix_time: float) -> float:
    if (delay_s := unix_time - time.time()) < 0:
        raise click.UsageError(f"--at was {-delay_s:.1f} s ago")
    return time.monotonic() + delay_s


add_directory_option = click.option("--data-dir", "directory", type=DIRECTORY, required=True)
add_start_option = click.option("--at", "unix_time", type=float, required=True)
add_output_option = click.option("--output", "output_path", type=FILE, required=True)
add_timeout_option = click.option("--timeout", "timeout_s", default=240.0, help="From --at.")


@click.group(context_settings={"show_default": True})
def main() -> None:
    raise_open_file_limit()


@main.command("start")
@add_directory_option
def start_processes(directory: Path) -> None:
    """Like `chanmesh cluster up`, without saving the documents."""
    uvloop.run(Machine(directory, is_detached=True).start(saves_documents=False))


@main.command("night")
@add_directory_option
@add_start_option
@add_output_option
@add_timeout_option
def run_night(directory: Path, unix_time: float, output_path: Path, timeout_s: float) -> None:
    """Save the host's documents, and record every answer until the final ones."""
    path, started_at = directory / DOCUMENTS_FILE, convert_to_monotonic(unix_time)
    driver, answers = ClusterDriver(Machine(directory).read_access()), []
    polls = [
        Poll(
            driver.urls[name := each.operator],
            name,
            driver.access.operator_tokens[name],
            None,
            to_builtins(each),
        )
        for each in sorted(read_scenario(path) if path.exists() else (), key=lambda each: each.operator)
    ]

    async def follow_agents() -> None:
        may_save = asyncio.Event()
        asyncio.get_running_loop().call_later(
            convert_to_monotonic(unix_time) - time.monotonic(), may_save.set
        )
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(started_at + timeout_s - time.monotonic()):
                await poll_agents(polls, list, answers.append, may_save)

    gc.freeze()
    if polls:
        uvloop.run(follow_agents())
    write_records(output_path, (NightAnswer(each.result, each.received_at - started_at) for each in answers))


@main.command("stream")
@click.argument("changes_path", metavar="CHANGES", type=EXISTING_FILE)
@add_directory_option
@add_start_option
@add_output_option
@add_timeout_option
@click.option("--skip", "skipped_count", default=0, help="The changes of earlier runs.")
@click.option("--count", "change_count", default=1500)
@click.option("--rate", default=100.0, help="Changes a second at all hosts together.")
def run_stream(
    changes_path: Path,
    directory: Path,
    unix_time: float,
    output_path: Path,
    timeout_s: float,
    skipped_count: int,
    change_count: int,
    rate: float,
) -> None:
    """Apply the host's share of a part of CHANGES, with its intervals scaled to --rate."""
    part = read_changes(changes_path)[skipped_count : skipped_count + change_count]
    scale = len(part) / rate / (part[-1].at_s - part[0].at_s)
    driver, outcomes = ClusterDriver(Machine(directory).read_access()), dict[int, ChangeOutcome]()
    changes = [
        Change(scale * (each.at_s - part[0].at_s), each.operator, each.patch)
        for each in part
        if each.operator in driver.urls
    ]

    async def apply_changes() -> None:
        started_at = convert_to_monotonic(unix_time)
        with contextlib.suppress(TimeoutError):
            async with driver, asyncio.timeout(started_at + timeout_s - time.monotonic()):
                await driver.apply_changes(changes, started_at, outcomes)

    gc.freeze()
    uvloop.run(apply_changes())
    verdicts = {index: (each.latency_s, each.result.status) for index, each in outcomes.items()}
    records = (
        ChangeLatency(each.operator, each.at_s, *verdicts.get(index, (None, None)))
        for index, each in enumerate(changes)
    )
    write_records(output_path, records)


@main.command("results")
@add_directory_option
@add_output_option
def save_results(directory: Path, output_path: Path) -> None:
    """Write the host's lines of a result file. Run it while no change is open, so that the epochs agree."""

    async def read_results() -> list[Result]:
        async with ClusterDriver(Machine(directory).read_access()) as driver:
            return await driver.read_results()

    write_results(output_path, uvloop.run(read_results()))


@main.command("snapshot-stores")
@click.argument("operators", metavar="OPERATOR...", nargs=-1, required=True)
@add_directory_option
def snapshot_stores(operators: Sequence[str], directory: Path) -> None:
    """Copy the stores of stopped agents, so that `lose-stores` silently rolls them back."""
    machine = Machine(directory)
    check_stopped(machine, operators)
    take_snapshot([path for operator in operators for path in machine.list_store_paths(operator)])


@main.command("lose-stores")
@click.argument("operators", metavar="OPERATOR...", nargs=-1, required=True)
@add_directory_option
@click.option("--recorder", "recorder_address", required=True, help="The --listen of `benchmarks.machines`.")
@click.option("--keyless", "loses_key", is_flag=True, help="Also delete the recovery keys.")
def lose_stores(operators: Sequence[str], directory: Path, recorder_address: str, loses_key: bool) -> None:
    """Report the stores of stopped agents to the recorder, and delete them or roll them back."""
    machine = Machine(directory)
    for operator in operators:
        uvloop.run(lose_store(machine, operator, recorder_address, loses_key))


@main.command("report-night")
@click.argument("scenario_path", metavar="SCENARIO", type=EXISTING_FILE)
@click.argument("paths", metavar="FILE...", type=EXISTING_FILE, nargs=-1, required=True)
def report_night(scenario_path: Path, paths: Sequence[Path]) -> None:
    """Print the figures of `chanmesh run` for a first night."""
    gc.disable()
    night = FirstNight(read_scenario(scenario_path))
    for answer in sorted(read_records(paths, NightAnswer), key=lambda each: each.time_s):
        night.add_answer(answer.result, answer.time_s)
    click.echo(json.dumps(night.build_figures()))


@main.command("report-stream")
@click.argument("paths", metavar="FILE...", type=EXISTING_FILE, nargs=-1, required=True)
@click.option("--exclude", "excluded", multiple=True, help="Leave out this operator's changes.")
def report_stream(paths: Sequence[Path], excluded: Sequence[str]) -> None:
    """Print the latencies of all changes, and without those of the ten operators that save most often."""
    records = [each for each in read_records(paths, ChangeLatency) if each.operator not in excluded]
    busiest = dict(Counter(each.operator for each in records).most_common(BUSIEST_COUNT))
    groups = {"all": records, "without_busiest": [each for each in records if each.operator not in busiest]}
    report = {
        name: {"count": len(group)} | summarize_distribution(each.latency_s or math.inf for each in group)
        for name, group in groups.items()
    }
    click.echo(json.dumps(report | {"statuses": Counter(each.status or "undecided" for each in records)}))


if __name__ == "__main__":
    main()
