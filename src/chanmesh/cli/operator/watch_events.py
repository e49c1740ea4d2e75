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
from chanmesh.model.instructions import InstructionRequest, Instructions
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

    def build_event(self, state: WatchState, is_per_cell: bool) -> dict[str, object]:
        event: dict[str, object] = {"operator": state.operator, "epoch": self.epoch}
        if is_per_cell:
            event["transmit"] = {**dict.fromkeys(self.changes), **self.assignment}
        else:
            event["assignment"] = self.assignment
        event |= {
            "changes": self.changes,
            "status": self.verdict.status,
            "is_enforced": self.verdict.status == "solved",
            "unenforced": self.verdict.unenforced,
            "is_latest": True,
        }
        optional = {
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
            frequencies_hz=state.frequencies_hz
            if frequencies is None
            else update_values(state.frequencies_hz or {}, frequencies),
        )

    def apply_to_state(self, state: WatchState) -> WatchState:
        """Return `state` after the command has succeeded for the whole event."""
        return replace(
            self.apply_to_cells(state, {*self.assignment, *self.changes}),
            epoch=self.epoch,
            is_enforced=self.verdict.status == "solved",
            unenforced=self.verdict.unenforced,
            is_latest=True,
            is_removed=self.verdict.status == "revoked",
            undelivered_removal=None,
            reason=self.verdict.reason,
            is_stale=self.verdict.is_stale,
        )


def _compute_changes(state: WatchState, assignment: Mapping[str, int]) -> ChannelChanges:
    """Include the moves that undo a failed delivery."""
    return {
        **compare_assignments(state.assignment | state.attempted, assignment),
        **compare_assignments(state.assignment, assignment),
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
    # A waiting cell that the command has never been given stays absent.
    return None if delivered is None else cell.on_air


def build_report(
    state: WatchState,
    verdict: Verdict,
    instructions: Instructions,
    request: InstructionRequest,
    busy_cells: Collection[str] = (),
) -> Delivery:
    """Return the event for the cells as they are. It leaves out `busy_cells`, whose runs are unfinished."""
    cells = instructions.status.cells
    selected = {
        name: _select_channel(cell, state.assignment.get(name), request.is_confirming)
        for name, cell in cells.items()
    }
    assignment = {name: channel for name, channel in sorted(selected.items()) if channel is not None}
    epoch = max(instructions.status.epoch, verdict.epoch)
    if request.mode == "whole" and any(channel != cells[name].target for name, channel in assignment.items()):
        # The delivered epoch stays, so a cell that it lacks would mix two epochs.
        epoch = state.epoch
        assignment = {
            name: channel
            for name, channel in assignment.items()
            if name in state.assignment or cells[name].state != "on_air"
        }
    changes = _compute_changes(state, assignment)
    return Delivery(
        verdict,
        epoch,
        {name: channel for name, channel in assignment.items() if name not in busy_cells},
        {name: pair for name, pair in changes.items() if name not in busy_cells},
        instructions.band_plan,
    )


def build_unconfirmed_report(
    state: WatchState, verdict: Verdict, instructions: Instructions | None, busy_cells: Collection[str]
) -> Delivery:
    """Return the event that repeats the delivered channels, apart from those that were released since."""
    delivered = {name: channel for name, channel in state.assignment.items() if name not in busy_cells}
    if instructions is None:
        return Delivery(verdict, state.epoch, delivered, {}, None)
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
    return Delivery(verdict, state.epoch, assignment, changes, instructions.band_plan)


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


def build_group_retuning(
    verdict: Verdict, run: Run, cells: tuple[str, ...], plan: BandPlan | None
) -> Delivery:
    """Return the event for one of `run.groups` in the mode `per_cell`."""
    changes = {name: run.changes[name] for name in cells}
    assignment = {name: channel for name, (_, channel) in changes.items() if channel is not None}
    return Delivery(verdict, run.epoch, assignment, changes, plan, run, cells, is_group=True)


def build_whole_retuning(
    state: WatchState, verdict: Verdict, run: Run, instructions: Instructions, request: InstructionRequest
) -> Delivery:
    """Return the event for all of `run` in the mode `whole`."""
    if any(channel is not None for _, channel in run.changes.values()):
        epoch, assignment = run.epoch, run.assignment or {}
    else:  # The cells that wait stay on the air, so the event keeps their epoch.
        report = build_report(state, verdict, instructions, request)
        epoch = report.epoch
        assignment = {name: channel for name, channel in report.assignment.items() if name not in run.changes}
    cells = instructions.status.cells
    changes = {
        name: (old, new)
        for name, (old, new) in _compute_changes(state, assignment).items()
        if new is not None or name not in cells or not cells[name].claims
    }
    changes = dict(sorted((changes | run.changes).items()))
    return Delivery(verdict, epoch, assignment, changes, instructions.band_plan, run, tuple(run.changes))
