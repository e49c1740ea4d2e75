"""`watch`: prints each change of the result, and runs a command on each change of the channels in force."""

import asyncio
import contextlib
import os
from pathlib import Path

import click
import msgspec
from msgspec.structs import replace

from chanmesh.cli.operator import output
from chanmesh.cli.operator.connection import pass_client
from chanmesh.cli.parameters import FILE, add_json_option
from chanmesh.client import AgentClient, AgentUnreachableError
from chanmesh.errors import ChanmeshError, ExitCode, InputError
from chanmesh.files import write_private_file
from chanmesh.model.band_plan import BandPlan
from chanmesh.model.result import Result, compare_assignments


class WatchState(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The last change of the channels, or of their enforcement, that was delivered."""

    operator: str
    epoch: int
    assignment: dict[str, int]
    is_enforced: bool = True
    """Every saved constraint on the operator's cells holds for `assignment`."""
    unenforced: tuple[str, ...] = ()
    """Those that are known not to. "operator/*" stands for any constraint with that neighbour."""


def _build_state(result: Result) -> WatchState:
    unenforced = (*result.unbound, *result.excluded, *(f"{peer}/*" for peer in result.unverified))
    return WatchState(
        result.operator, result.epoch, result.channels or {}, result.status == "solved", unenforced
    )


def _load_state(path: Path, operator: str) -> WatchState | None:
    try:
        state = msgspec.json.decode(path.read_bytes(), type=WatchState)
    except FileNotFoundError:
        return None
    except (OSError, msgspec.DecodeError, UnicodeError) as error:
        raise InputError(f"{path} is not a readable state file of `chanmesh watch`: {error}") from None
    if state.operator != operator:
        raise InputError(f"{path} is the state of the operator {state.operator!r}, not of {operator!r}")
    return state


def _save_state(path: Path, state: WatchState) -> None:
    try:
        write_private_file(path, msgspec.json.encode(state) + b"\n")
    except OSError as error:
        raise ChanmeshError(f"{path}: cannot write the file: {error.strerror}") from None


async def _run_command(command: str, event: dict[str, object], epoch: int) -> None:
    """Names reach `command` only as JSON on its standard input, never through the shell."""
    environment = {
        name: value
        for name, value in os.environ.items()
        if not (name.startswith("CHANMESH_") and name.endswith("_TOKEN"))
    }
    process = await asyncio.create_subprocess_shell(
        command, stdin=asyncio.subprocess.PIPE, env={**environment, "CHANMESH_EPOCH": str(epoch)}
    )
    await process.communicate(msgspec.json.encode(event) + b"\n")
    if process.returncode:
        raise ChanmeshError(
            f"the command exited with {process.returncode} for epoch {epoch}; the next run delivers it again"
        )


def _print_update(result: Result, channels: dict[str, int], plan: BandPlan | None) -> None:
    output.print_line(output.describe_result(result))
    if result.channels is not None:
        output.print_channel_changes(compare_assignments(channels, result.channels), plan)


@click.command("watch")
@click.option("--after", type=click.IntRange(min=0), help="Start with the first change above this epoch.")
@click.option("--count", "result_count", type=click.IntRange(min=1), help="Exit after this many results.")
@click.option("--all", "is_unfiltered", is_flag=True, help="Also show epochs that change nothing of yours.")
@click.option(
    "--exec",
    "command",
    metavar="COMMAND",
    help="Run this shell command when the channels in force or their enforcement change. It reads JSON.",
)
@click.option(
    "--state", "state_path", type=FILE, help="Record each delivered change here, and resume after it."
)
@add_json_option
@pass_client
async def watch_command(
    client: AgentClient,
    after: int | None,
    result_count: int | None,
    is_unfiltered: bool,
    command: str | None,
    state_path: Path | None,
    is_json: bool,
) -> ExitCode:
    """Print the assignment, then each change of it. Survives restarts of the agent.

    With --exec and --state, the command gets every change in order and at least once, also across restarts
    of `watch`. If the command fails, `watch` exits with 1.
    """
    plan = await client.get_band_plan()  # Fails at once if the agent is not running.
    state = _load_state(state_path, client.operator) if state_path else None
    if state is None:
        state = WatchState(client.operator, after or 0, {})
        if state_path:
            _save_state(state_path, state)
    previous: Result | None = None
    printed_count = 0
    async for result in client.watch_assignments(state.epoch):
        content = replace(result, epoch=0, latest_epoch=None, refuted_count=min(result.refuted_count, 1))
        if content == previous and not is_unfiltered:
            continue
        with contextlib.suppress(AgentUnreachableError):
            plan = await client.get_band_plan()  # The cooperative may have published another.
        if is_json or previous is None:
            output.print_result(result, is_json, plan)
        else:
            _print_update(result, state.assignment, plan)
        if result.channels is not None and replace(state, epoch=result.epoch) != _build_state(result):
            changes, state = compare_assignments(state.assignment, result.channels), _build_state(result)
            if command:
                event = {
                    **msgspec.structs.asdict(state),
                    "changes": changes,
                    "status": result.status,
                    "is_latest": result.latest_epoch is None,
                }
                if plan is not None:
                    event["frequencies_hz"] = {
                        cell: plan.get_frequency(n) for cell, n in result.channels.items()
                    }
                await _run_command(command, event, result.epoch)
            if state_path:
                _save_state(state_path, state)
        previous = content
        printed_count += 1
        if printed_count == result_count:
            break
    return ExitCode.DONE
