"""`watch`: prints each change of the result, and runs a command on each change of the channels in force."""

import contextlib
from dataclasses import dataclass
from pathlib import Path

import click
from msgspec.structs import replace

from chanmesh.cli.operator import output
from chanmesh.cli.operator.connection import pass_client
from chanmesh.cli.operator.watch_feed import Feed, Loss
from chanmesh.cli.operator.watch_process import defer_signals, lock_state_file, run_command
from chanmesh.cli.operator.watch_state import (
    WatchState,
    build_state,
    compute_frequencies,
    load_state,
    save_state,
)
from chanmesh.cli.parameters import FILE, add_json_option
from chanmesh.client import AgentClient
from chanmesh.errors import ExitCode
from chanmesh.model.band_plan import BandPlan
from chanmesh.model.result import Result, compare_assignments


@dataclass(slots=True)
class _Delivery:
    """Runs `command` for each change of `state`, and records its start and its success at `state_path`."""

    state: WatchState
    command: str | None
    state_path: Path | None
    lock_descriptor: int | None

    def set_state(self, state: WatchState) -> None:
        self.state = state
        if self.state_path:
            save_state(self.state_path, state)

    @property
    def told_assignment(self) -> dict[str, int]:
        """The channels that the radios may use, since a run that failed may have retuned them."""
        undelivered = self.state.undelivered
        return self.state.assignment | (undelivered.channels or {} if undelivered else {})

    async def deliver_result(self, result: Result, plan: BandPlan | None) -> None:
        new = build_state(result, plan)
        changes = compare_assignments(self.state.assignment, new.assignment)
        await self._deliver_state(new, result, changes=changes, status=result.status)

    async def deliver_loss(self, loss: Loss, plan: BandPlan | None) -> None:
        """Withdraw the channels of an operator that is out of force, and otherwise only their enforcement."""
        state = self.state
        last = build_state(state.undelivered, plan) if state.undelivered else state
        status, assignment = ("revoked", {}) if loss.is_removed else ("unconfirmed", last.assignment)
        if loss.is_removed:
            told = self.told_assignment
            state = self.state = replace(
                state, epoch=last.epoch, assignment=told, undelivered=None, is_removed=True
            )
        new = WatchState(
            state.operator,
            last.epoch,
            assignment,
            is_enforced=False,
            unenforced=last.unenforced if assignment else (),
            frequencies_hz=compute_frequencies(assignment, plan),
            is_removed=loss.is_removed,
        )
        changes = compare_assignments(state.assignment, assignment)
        await self._deliver_state(new, state.undelivered, changes=changes, status=status, reason=loss.reason)

    async def _deliver_state(self, new: WatchState, result: Result | None, **fields: object) -> None:
        if not self.state.is_outdated_by(new):
            return
        with defer_signals():
            if self.command:
                event = {
                    "operator": new.operator,
                    "epoch": new.epoch,
                    "assignment": new.assignment,
                    "is_enforced": new.is_enforced,
                    "unenforced": new.unenforced,
                    **fields,
                    "is_latest": new.is_latest,
                }
                if new.frequencies_hz is not None:
                    event["frequencies_hz"] = new.frequencies_hz
                self.set_state(replace(self.state, is_latest=False, undelivered=result))
                await run_command(self.command, event, self.lock_descriptor)
            self.set_state(new)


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
    async with lock_state_file(state_path) if state_path else contextlib.nullcontext() as lock_descriptor:
        stored = load_state(state_path, client.operator) if state_path else None
        initial = stored or WatchState(client.operator, after or 0, {})
        delivery = _Delivery(initial, command, state_path, lock_descriptor)
        if stored is None:
            delivery.set_state(initial)
        feed = Feed(client, 0 if initial.is_removed else initial.epoch, initial.undelivered)
        return await _follow_feed(feed, delivery, result_count, is_unfiltered, is_json)


async def _follow_feed(
    feed: Feed, delivery: _Delivery, result_count: int | None, is_unfiltered: bool, is_json: bool
) -> ExitCode:
    epoch, printed_count = delivery.state.epoch, 0
    previous: Result | None = None
    previous_loss: Loss | None = None
    async for result, loss, plan in feed.iterate_observations():
        # A newcomer's results have no channels either.
        if loss is not None and (result is None or delivery.told_assignment):
            if loss != previous_loss:
                summary = "No channels are in force" if loss.is_removed else "No channels can be confirmed"
                output.print_line(f"{summary}: {loss.reason}", is_error=True)
            if loss.is_removed or delivery.told_assignment:
                await delivery.deliver_loss(loss, plan)
            if loss.is_removed and result is None and result_count:
                return ExitCode.UNDECIDED
        previous_loss, state = loss, delivery.state
        if result is None or (result.status == "pending" and result.channels is None):
            continue
        content = replace(result, epoch=0, latest_epoch=None, refuted_count=min(result.refuted_count, 1))
        is_due = result.channels is not None and state.is_outdated_by(build_state(result, plan))
        if result.epoch > epoch:
            is_shown = is_due or is_unfiltered or content != previous
        elif previous is None:  # The start at `--after`, or at the state file, excludes this epoch.
            is_shown = is_due and state != WatchState(state.operator, state.epoch, {})
        else:
            is_shown = is_due or content != previous
        epoch = max(epoch, result.epoch)
        if not is_shown:
            continue
        if is_json or previous is None:
            output.print_result(result, is_json, plan)
        else:
            _print_update(result, state.assignment, plan)
        if is_due:
            await delivery.deliver_result(result, plan)
        previous = content
        printed_count += 1
        if printed_count == result_count:
            break
    return ExitCode.DONE
