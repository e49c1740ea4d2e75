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
from chanmesh.model.result import ChannelChanges, Result, compare_assignments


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

    def _compute_changes(self, assignment: dict[str, int]) -> ChannelChanges:
        """Include the moves that undo a failed run, if `assignment` supersedes it."""
        return {
            **compare_assignments(self.told_assignment, assignment),
            **compare_assignments(self.state.assignment, assignment),
        }

    async def deliver_result(self, result: Result, plan: BandPlan | None) -> None:
        new = build_state(result, plan)
        changes = self._compute_changes(new.assignment)
        fields = {"reason": "no epoch could be confirmed"} if result.status == "unconfirmed" else {}
        await self._deliver_state(new, result, changes=changes, status=result.status, **fields)

    async def deliver_removal(self, reason: str, plan: BandPlan | None, is_latest: bool = True) -> None:
        """Withdraw the channels of an operator that is out of force."""
        state, told = self.state, self.told_assignment
        new = WatchState(
            state.operator,
            (state.undelivered or state).epoch,
            {},
            is_enforced=False,
            is_latest=is_latest,
            frequencies_hz=compute_frequencies({}, plan),
            is_removed=True,
        )
        if not state.is_outdated_by(new):
            return
        self.state = replace(
            state, epoch=new.epoch, assignment=told, is_removed=True, undelivered_removal=reason
        )
        changes = compare_assignments(told, {})
        await self._deliver_state(new, None, changes=changes, status="revoked", reason=reason)

    async def deliver_unconfirmed(self, loss: Loss, plan: BandPlan | None) -> None:
        """End the enforcement of the newest channels that the agent or the state file has."""
        state, known = self.state, loss.last_known
        result = state.undelivered
        epoch = (result or state).epoch
        if known is None or known.epoch < epoch:
            plan = plan and (state.band_plan or plan)  # The channels may predate `plan`.
        elif known.epoch > epoch:
            result = known
        last = build_state(result, plan) if result else state
        new = replace(
            last,
            is_enforced=False,
            unenforced=state.unenforced if result and result.status == "unconfirmed" else last.unenforced,
            is_latest=not last.is_replay,
            frequencies_hz=compute_frequencies(last.assignment, plan),
            band_plan=plan,
        )
        changes = self._compute_changes(new.assignment)
        await self._deliver_state(new, result, changes=changes, status="unconfirmed", reason=loss.reason)
        if self.state.epoch < new.epoch:
            self.set_state(replace(self.state, epoch=new.epoch))

    def is_replay_outside_plan(self, result: Result, plan: BandPlan | None) -> bool:
        """Return whether `result` is a replay that would move a cell onto a channel that `plan` lacks."""
        if plan is None or result.latest_epoch is None:
            return False
        told = self.told_assignment if self.state.band_plan else {}  # Otherwise every frequency is new.
        moves = (result.channels or {}).items() - told.items()
        return not all(plan.has_channel(channel) for _, channel in moves)

    async def _deliver_state(self, new: WatchState, result: Result | None, **fields: object) -> None:
        if not self.state.is_outdated_by(new):
            return
        new = replace(new, band_plan=new.band_plan or self.state.band_plan)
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
                self.set_state(
                    replace(self.state, is_latest=False, undelivered=result, band_plan=new.band_plan)
                )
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
        feed = Feed(
            client,
            0 if initial.is_removed else initial.epoch,
            initial.undelivered,
            initial.band_plan,
            initial.is_plan_unknown,
        )
        return await _follow_feed(feed, delivery, result_count, is_unfiltered, is_json)


async def _follow_feed(
    feed: Feed, delivery: _Delivery, result_count: int | None, is_unfiltered: bool, is_json: bool
) -> ExitCode:
    epoch, printed_count = delivery.state.epoch, 0
    previous: Result | None = None
    previous_loss: Loss | None = None
    async for result, loss, plan, predates_plan in feed.iterate_observations():
        if (reason := delivery.state.undelivered_removal) is not None:
            await delivery.deliver_removal(reason, plan, is_latest=loss is not None)
        # A newcomer's results have no channels either.
        if loss is not None and (result is None or delivery.told_assignment):
            if delivery.told_assignment and feed.is_out_of_force and not loss.is_removed:
                loss = Loss("the operator was revoked or has left, and no later revision is in force", True)
            if loss != previous_loss:
                summary = "No channels are in force" if loss.is_removed else "No channels can be confirmed"
                output.print_line(f"{summary}: {loss.reason}", is_error=True)
            if loss.is_removed:
                await delivery.deliver_removal(loss.reason, plan)
            elif delivery.told_assignment:
                await delivery.deliver_unconfirmed(loss, plan)
                feed.skip_epochs(delivery.state.epoch)
            if loss.is_removed and result is None and result_count:
                return ExitCode.UNDECIDED
        previous_loss, state = loss, delivery.state
        if result is None or (result.status == "pending" and result.channels is None):
            continue
        if delivery.is_replay_outside_plan(result, plan):
            continue
        if predates_plan:
            plan = None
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
