"""Builds the JSON events that the command of `watch --exec` reads.

A *retuning* carries cells of one of the agent's runs. A *report* says that the enforcement or the frequencies
have changed. It names only channels that the agent still reserves for their cells, so it starts no conflict.
"""

from collections.abc import Collection, Mapping
from typing import NamedTuple

from msgspec.structs import replace

from chanmesh.cli.operator.watch_state import WatchState, compute_frequencies, list_unenforced
from chanmesh.model.band_plan import BandPlan
from chanmesh.model.clearance import CellStatus, Run
from chanmesh.model.instructions import Instructions
from chanmesh.model.result import ChannelChanges, Result, compare_assignments


class Verdict(NamedTuple):
    """The fields of an event that are about the operator as a whole."""

    status: str
    unenforced: tuple[str, ...]
    reason: str | None = None
    is_stale: bool = False
    epoch: int = 0
    """The epoch of the result that has `status`, if there is one."""

    @classmethod
    def from_result(cls, result: Result) -> "Verdict":
        return cls(result.status, list_unenforced(result), epoch=result.epoch)


class Delivery(NamedTuple):
    """One execution of the command."""

    verdict: Verdict
    epoch: int
    assignment: dict[str, int]
    """The channels of the cells that the event covers, without those that are off."""
    changes: ChannelChanges
    plan: BandPlan | None
    run: Run | None = None
    """None for a report."""
    cells: tuple[str, ...] = ()
    """The cells of `run` that the outcome applies to."""
    is_group: bool = False
    """`cells` is one of `run.groups`, and `changes` has no other cell."""
    lagging: tuple[str, ...] = ()
    """The cells of `assignment` that stay on a channel of another epoch than `epoch`."""

    def build_event(self, state: WatchState, is_per_cell: bool) -> dict[str, object]:
        event: dict[str, object] = {"operator": state.operator, "epoch": self.epoch}
        if not is_per_cell:
            event["assignment"] = {
                cell: channel for cell, channel in self.assignment.items() if cell not in self.lagging
            }
        event |= {
            "transmit": {**dict.fromkeys(self.changes), **self.assignment},
            "changes": self.changes,
            "status": self.verdict.status,
            "is_enforced": self.verdict.status == "solved",
            "unenforced": self.verdict.unenforced,
            "is_latest": True,
        }
        optional = {
            "status_epoch": self.verdict.epoch if self.verdict.epoch > self.epoch else None,
            "sequence": self.run and self.run.sequence,
            "reason": self.verdict.reason,
            "is_stale": self.verdict.is_stale or None,
            "frequencies_hz": self._compute_frequencies(state),
        }
        return event | {name: value for name, value in optional.items() if value is not None}

    def _compute_frequencies(self, state: WatchState) -> dict[str, int] | None:
        """Without a plan from the agent, an unconfirmed event repeats the delivered frequencies."""
        if self.plan is None and self.verdict.reason is not None and state.frequencies_hz is not None:
            return {cell: hz for cell, hz in state.frequencies_hz.items() if cell in self.assignment}
        return compute_frequencies(self.assignment, self.plan)

    def apply_to_cells(self, state: WatchState, cells: Collection[str]) -> WatchState:
        """Return `state` after the command has succeeded for `cells`."""

        def update_values(old: Mapping[str, int], new: Mapping[str, int]) -> dict[str, int]:
            kept = {cell: value for cell, value in old.items() if cell not in cells}
            return kept | {cell: value for cell, value in new.items() if cell in cells}

        frequencies = self._compute_frequencies(state)
        return replace(
            state,
            assignment=update_values(state.assignment, self.assignment),
            attempted=update_values(state.attempted, {}),
            lagging=tuple(sorted({*state.lagging, *(cells if self.epoch != state.epoch else ())})),
            frequencies_hz=state.frequencies_hz
            if frequencies is None
            else update_values(state.frequencies_hz or {}, frequencies),
        )

    def apply_to_state(self, state: WatchState) -> WatchState:
        """Return `state` after the command has succeeded for the whole event."""
        return replace(
            self.apply_to_cells(state, {*self.assignment, *self.changes}),
            epoch=self.epoch,
            lagging=self.lagging,
            is_enforced=self.verdict.status == "solved",
            unenforced=self.verdict.unenforced,
            is_latest=True,
            is_removed=self.verdict.status == "revoked",
            undelivered_removal=None,
            reason=self.verdict.reason,
            is_stale=self.verdict.is_stale,
        )


def _compute_changes(
    state: WatchState, assignment: Mapping[str, int], cells: Mapping[str, CellStatus]
) -> ChannelChanges:
    """Include the moves that undo a failed delivery, but none to a channel that the operator has stated."""
    changes = {
        **compare_assignments(state.assignment | state.attempted, assignment),
        **compare_assignments(state.assignment, assignment),
    }
    return {
        name: pair
        for name, pair in changes.items()
        if pair[1] is None or name in state.attempted or not (name in cells and cells[name].is_stated)
    }


def _select_channel(cell: CellStatus, delivered: int | None, is_confirming: bool) -> int | None:
    """Return the channel to report for a cell whose last event gave it `delivered`.

    A confirming command moves a cell only in a run. Another command also follows the runs of others.
    """
    if cell.state == "unknown":
        return delivered
    if cell.must_stop and not is_confirming:
        return None
    if cell.state == "on_air" or (cell.may_transmit and not is_confirming):
        return cell.target
    if delivered in cell.claims:
        return delivered
    if is_confirming and any(channel != cell.on_air for channel in cell.claims):
        return None  # A failed run may have moved it and its group, so `on_air` may be taken.
    # A waiting cell that the command has never been given stays absent.
    return None if delivered is None else cell.on_air


def _select_channels(state: WatchState, instructions: Instructions, is_confirming: bool) -> dict[str, int]:
    cells = sorted(instructions.status.cells.items())
    selected = (
        (name, _select_channel(cell, state.assignment.get(name), is_confirming)) for name, cell in cells
    )
    return {name: channel for name, channel in selected if channel is not None}


def _select_epoch(delivery: Delivery, state: WatchState, instructions: Instructions) -> Delivery:
    """While a cell waits, an event that moves no other keeps the delivered epoch, which has that cell."""
    targets = {name: cell.target for name, cell in instructions.status.cells.items()}
    lagging = tuple(name for name, channel in delivery.assignment.items() if channel != targets.get(name))
    if not lagging:
        return delivery
    moved = {name for name, (_, channel) in delivery.changes.items() if channel is not None}
    if not moved.issubset(lagging):
        return delivery._replace(lagging=lagging)
    earlier = sorted(moved.union(state.lagging).intersection(delivery.assignment))
    return delivery._replace(epoch=state.epoch, lagging=tuple(earlier))


def build_report(
    state: WatchState,
    verdict: Verdict,
    instructions: Instructions,
    is_confirming: bool,
    busy_cells: Collection[str] = (),
) -> Delivery:
    """Return the event for the cells as they are. It leaves out `busy_cells`, whose runs are unfinished."""
    assignment = _select_channels(state, instructions, is_confirming)
    changes = _compute_changes(state, assignment, instructions.status.cells)
    report = Delivery(
        verdict,
        max(instructions.status.epoch, verdict.epoch),
        {name: channel for name, channel in assignment.items() if name not in busy_cells},
        {name: pair for name, pair in changes.items() if name not in busy_cells},
        instructions.band_plan,
    )
    return _select_epoch(report, state, instructions)


def build_unconfirmed_report(
    state: WatchState, verdict: Verdict, instructions: Instructions | None, busy_cells: Collection[str]
) -> Delivery:
    """Return the event that repeats the delivered channels, apart from those that were released since."""
    delivered = {name: channel for name, channel in state.assignment.items() if name not in busy_cells}
    if instructions is None:
        return Delivery(verdict, state.epoch, delivered, {}, None, lagging=state.lagging)
    assignment, status = dict(delivered), instructions.status
    for name, channel in delivered.items() if status.sequence >= state.sequence else ():
        cell = status.cells.get(name)
        if cell is not None and (cell.state == "unknown" or channel in cell.claims):
            continue
        if cell is not None and cell.on_air is not None:
            assignment[name] = cell.on_air
        elif cell is not None or _has_removed_cell(instructions, state, name):
            del assignment[name]
    changes = compare_assignments(delivered, assignment)
    report = Delivery(
        verdict, state.epoch, assignment, changes, instructions.band_plan, lagging=state.lagging
    )
    if not changes:
        return report
    return _select_epoch(report._replace(epoch=status.epoch, lagging=()), state, instructions)


def _has_removed_cell(instructions: Instructions, state: WatchState, name: str) -> bool:
    """A store that has gone back lacks cells too, so the result must be later than the delivery."""
    result = instructions.result
    if result is None or result.channels is None:
        return False
    return result.epoch > state.epoch and name not in result.channels


def build_removal(state: WatchState, reason: str, instructions: Instructions | None) -> Delivery:
    """Return the event that switches off every cell that the command may have started."""
    cells = instructions.status.cells if instructions else {}
    started = {name: cell.claims[0] for name, cell in cells.items() if cell.state == "failed" and cell.claims}
    changes = compare_assignments(started | state.assignment | state.attempted, {})
    plan = instructions.band_plan if instructions else None
    return Delivery(Verdict("revoked", (), reason), state.epoch, {}, changes, plan)


def _keep_delivered_epoch(delivery: Delivery, state: WatchState) -> Delivery:
    """After a failed write, a deadline can stop cells before the agent has applied its last epochs again."""
    if delivery.epoch >= state.epoch or any(new is not None for _, new in delivery.changes.values()):
        return delivery
    lagging = tuple(name for name in state.lagging if name in delivery.assignment)
    return delivery._replace(epoch=state.epoch, lagging=lagging)


def build_group_retuning(
    state: WatchState, verdict: Verdict, run: Run, cells: tuple[str, ...], plan: BandPlan | None
) -> Delivery:
    """Return the event for one of `run.groups`, with no other cell."""
    changes = {name: run.changes[name] for name in cells}
    assignment = {name: channel for name, (_, channel) in changes.items() if channel is not None}
    delivery = Delivery(verdict, run.epoch, assignment, changes, plan, run, cells, is_group=True)
    return _keep_delivered_epoch(delivery, state)


def build_retuning(
    state: WatchState, verdict: Verdict, run: Run, instructions: Instructions, is_confirming: bool
) -> Delivery:
    """Return the event for all of `run`, which also has the channels that the other cells keep."""
    channels: dict[str, int | None] = {**_select_channels(state, instructions, is_confirming)}
    channels |= {name: channel for name, (_, channel) in run.changes.items()}
    assignment = {name: channel for name, channel in sorted(channels.items()) if channel is not None}
    changes = dict(
        sorted({**_compute_changes(state, assignment, instructions.status.cells), **run.changes}.items())
    )
    delivery = Delivery(
        verdict, run.epoch, assignment, changes, instructions.band_plan, run, tuple(run.changes)
    )
    return _keep_delivered_epoch(_select_epoch(delivery, state, instructions), state)
