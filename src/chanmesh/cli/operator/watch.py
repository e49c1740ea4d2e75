"""`watch`: prints each change of the result, and gives a command each channel that is cleared."""

import asyncio
import contextlib
import hashlib
import os
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any

import click
from msgspec.structs import replace

from chanmesh.cli.operator import output
from chanmesh.cli.operator.connection import Endpoint, pass_endpoint, run_with_client
from chanmesh.cli.operator.watch_connection import AgentConnection, create_watcher_id
from chanmesh.cli.operator.watch_feed import Feed, Loss, Observation
from chanmesh.cli.operator.watch_hook import STALE_CHECK_COUNT, HookDriver, HookOptions
from chanmesh.cli.operator.watch_process import HookCommand, lock_state_file
from chanmesh.cli.operator.watch_state import StateFile, load_state
from chanmesh.cli.parameters import FILE, NumberRange, add_json_option
from chanmesh.client import AgentClient
from chanmesh.errors import ChanmeshError, ExitCode
from chanmesh.hooks.events import compute_frequencies, list_unenforced
from chanmesh.hooks.scheduler import HookSettings
from chanmesh.hooks.state import WatchState
from chanmesh.model.band_plan import BandPlan
from chanmesh.model.result import Result, compare_assignments

MIN_STALE_AFTER_S = 1.0
MAX_STALE_AFTER_S = 1e9
DEFAULT_COMMAND_TIMEOUT_S = 60.0


class ResultPrinter:
    """Prints the results that differ from the previous one, and records each in `state_file`."""

    def __init__(self, state_file: StateFile, is_unfiltered: bool, is_json: bool) -> None:
        self.printed_count = 0
        self._state_file = state_file
        self._is_unfiltered = is_unfiltered
        self._is_json = is_json
        self._epoch = state_file.state.epoch
        self._previous: Result | None = None
        self._previous_loss: Loss | None = None

    def print_observation(self, observation: Observation) -> None:
        result, loss, state = observation.result, observation.loss, self._state_file.state
        if loss is not None and loss != self._previous_loss:
            summary = "No channels are in force" if loss.is_removed else "No channels can be confirmed"
            output.print_line(f"{summary}: {loss.reason}", is_error=True)
            assignment = {} if loss.is_removed else state.assignment
            self._state_file.save_state(
                replace(state, assignment=assignment, is_enforced=False, is_removed=loss.is_removed)
            )
        self._previous_loss = loss
        if result is not None and (result.status != "pending" or result.channels is not None):
            self._print_result(result, None if observation.predates_plan else observation.plan)

    def _print_result(self, result: Result, plan: BandPlan | None) -> None:
        state, previous, assignment = self._state_file.state, self._previous, result.channels or {}
        new = replace(
            state,
            epoch=result.epoch,
            assignment=assignment,
            is_enforced=result.status == "solved",
            unenforced=list_unenforced(result),
            is_latest=result.latest_epoch is None,
            frequencies_hz=compute_frequencies(assignment, plan),
            is_removed=False,
        )
        content = replace(result, epoch=0, latest_epoch=None, refuted_count=min(result.refuted_count, 1))
        is_due = result.channels is not None and state.is_outdated_by(new)
        if result.epoch > self._epoch:
            is_shown = is_due or self._is_unfiltered or content != previous
        elif previous is None:  # The start at `--after`, or at the state file, excludes this epoch.
            is_shown = is_due and state != WatchState(state.operator, state.epoch, {})
        else:
            is_shown = is_due or content != previous
        self._epoch = max(self._epoch, result.epoch)
        if not is_shown:
            return
        if self._is_json or previous is None:
            output.print_result(result, self._is_json, plan)
        else:
            output.print_line(output.describe_result(result))
            if result.channels is not None:
                output.print_channel_changes(compare_assignments(state.assignment, assignment), plan)
        if is_due:
            self._state_file.save_state(new)
        elif result.epoch > state.epoch:
            self._state_file.save_state(replace(state, epoch=result.epoch))
        self._previous = content
        self.printed_count += 1


def _select_loss(observation: Observation, feed: Feed, state: WatchState) -> Observation:
    """A newcomer's results have no channels either, which is a loss only if `state` has some."""
    loss, has_channels = observation.loss, bool(state.assignment)
    if loss is not None and observation.result is not None and not has_channels:
        loss = None
    elif loss is not None and has_channels and feed.is_out_of_force and not loss.is_removed:
        loss = Loss("the operator was revoked or has left, and no later revision is in force", True)
    return observation._replace(loss=loss)


async def _print_results(
    feed: Feed, printer: ResultPrinter, state_file: StateFile, result_count: int | None
) -> ExitCode:
    async for each in feed.iterate_observations():
        printer.print_observation(_select_loss(each, feed, state_file.state))
        if result_count and each.result is None and each.loss is not None and each.loss.is_removed:
            return ExitCode.UNDECIDED
        if printer.printed_count == result_count:
            break
    return ExitCode.DONE


async def _observe_for_hook(feed: Feed, printer: ResultPrinter, driver: HookDriver) -> ExitCode:
    async for each in feed.iterate_observations():
        observation = _select_loss(each, feed, driver.state)
        with contextlib.suppress(OSError):  # The output may be on a full disk.
            printer.print_observation(observation)
        if observation.result is None or observation.result.latest_epoch is None:
            driver.on_observation(observation.result, observation.loss, observation.confirmed_at)
    return ExitCode.DONE


async def _run_until_first_ends(*starters: Callable[[], Awaitable[ExitCode]]) -> ExitCode:
    tasks = [asyncio.ensure_future(start()) for start in starters]
    try:
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        return done.pop().result()
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)


def check_hook_options(
    command: str | None, is_confirming: bool | None, is_per_cell: bool, stale_after_s: float | None
) -> None:
    if command is not None and not command.strip():
        raise click.UsageError("--exec is empty, so its success would confirm channels that no radio has")
    if command is not None and is_confirming is None:
        raise click.UsageError(
            "--exec needs --confirm if COMMAND retunes the radios and succeeds only once they are retuned, "
            "or --no-confirm if it only notifies"
        )
    if command is None and (is_confirming is not None or is_per_cell or stale_after_s is not None):
        raise click.UsageError("--confirm, --no-confirm, --per-cell and --stale-after apply only to --exec")


def _create_default_state_path(endpoint: Endpoint) -> Path:
    """Return a path in the data directory, or else one that the operator and its API token determine."""
    if endpoint.directory is not None and os.access(endpoint.directory, os.W_OK):
        return endpoint.directory / "watch-state.json"
    directory = Path(os.environ.get("XDG_STATE_HOME") or "~/.local/state").expanduser() / "chanmesh"
    try:
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    except OSError as error:
        message = f"{directory}: cannot create the directory: {error.strerror}; pass --state FILE"
        raise ChanmeshError(message) from None
    digest = hashlib.sha256(endpoint.token.encode()).hexdigest()[:16]
    return directory / f"watch-{endpoint.operator}-{digest}.json"


@click.command("watch")
@click.option("--after", type=click.IntRange(min=0), help="Print the changes above this epoch.")
@click.option(
    "--count",
    "result_count",
    type=click.IntRange(min=1),
    help="Exit after this many results or, with --exec, deliveries.",
)
@click.option("--all", "is_unfiltered", is_flag=True, help="Also show epochs that change nothing of yours.")
@click.option(
    "--exec",
    "command",
    metavar="COMMAND",
    help="Run this shell command when a channel is cleared, or the enforcement changes. It reads JSON.",
)
@click.option(
    "--confirm/--no-confirm",
    "is_confirming",
    default=None,
    help="Whether the success of COMMAND means that the radios are retuned. --exec needs one of them.",
)
@click.option(
    "--per-cell",
    "is_per_cell",
    is_flag=True,
    help="Run COMMAND for each cell that is cleared, and concurrently, instead of one run at a time.",
)
@click.option(
    "--exec-timeout",
    "command_timeout_s",
    type=NumberRange(0.1, MAX_STALE_AFTER_S),
    default=DEFAULT_COMMAND_TIMEOUT_S,
    show_default=True,
    metavar="SECONDS",
    help="Kill COMMAND after this long. Its cells fail, and their retry gets twice as long.",
)
@click.option(
    "--stale-after",
    "stale_after_s",
    type=NumberRange(MIN_STALE_AFTER_S, MAX_STALE_AFTER_S),
    metavar="SECONDS",
    help="Tell COMMAND when no coordinator has confirmed the channels for this long.",
)
@click.option("--state", "state_path", type=FILE, help="Record each delivery here, and resume after it.")
@add_json_option
@pass_endpoint
def watch_command(endpoint: Endpoint, state_path: Path | None, **options: Any) -> None:
    """Print the targets, then each change of them. Survives restarts of the agent.

    With --exec, the command gets a channel only once no other cell can still be on a conflicting one. If it
    fails, the old channel stays reserved, and the retuning is repeated.
    """
    check_hook_options(
        options["command"], options["is_confirming"], options["is_per_cell"], options["stale_after_s"]
    )
    is_resumed = state_path is not None
    if options["is_confirming"] and state_path is None:  # Its lock outlasts a killed `watch`.
        state_path = _create_default_state_path(endpoint)
    options |= {
        "state_path": state_path,
        "is_resumed": is_resumed,
        "is_agent_local": endpoint.find_url is not None,
    }
    run_with_client(endpoint, _watch_operator, **options)


async def _watch_operator(
    client: AgentClient,
    after: int | None,
    result_count: int | None,
    is_unfiltered: bool,
    command: str | None,
    is_confirming: bool | None,
    is_per_cell: bool,
    command_timeout_s: float,
    stale_after_s: float | None,
    state_path: Path | None,
    is_resumed: bool,
    is_agent_local: bool,
    is_json: bool,
) -> ExitCode:
    """Unless `is_resumed`, the command first gets every cell, whatever `state_path` has recorded."""
    async with lock_state_file(state_path) if state_path else contextlib.nullcontext() as lock_descriptor:
        initial = WatchState(client.operator, after or 0, {})
        stored = load_state(state_path, client.operator) if state_path else None
        if stored is not None and not is_resumed:
            stops = dict.fromkeys(stored.unstored_stops, False)
            stored = replace(
                stored, epoch=initial.epoch, is_latest=False, is_removed=False, unstored_stops=stops
            )
        state_file = StateFile(stored or replace(initial, is_latest=command is None), state_path)
        if stored is None:
            state_file.save_state(state_file.state)
        if command is None:
            feed = Feed(client, 0 if state_file.state.is_removed else state_file.state.epoch)
            printer = ResultPrinter(state_file, is_unfiltered, is_json)
            if not is_json:
                output.print_line(
                    "These are targets. `chanmesh get` says which may be used now.", is_error=True
                )
            return await _print_results(feed, printer, state_file, result_count)
        options = HookOptions(
            HookCommand(command, bool(is_confirming), lock_descriptor),
            HookSettings(create_watcher_id(state_path), bool(is_confirming), is_per_cell, command_timeout_s),
            stale_after_s,
            result_count,
            is_agent_local,
        )
        driver = HookDriver(AgentConnection(client), state_file, options)
        feed = Feed(client, initial.epoch, stale_after_s and stale_after_s / STALE_CHECK_COUNT)
        printer = ResultPrinter(StateFile(initial, None), is_unfiltered, is_json)
        return await _run_until_first_ends(
            driver.drive_command, lambda: _observe_for_hook(feed, printer, driver)
        )
