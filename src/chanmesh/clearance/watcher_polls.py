"""Answers the polls of `watch --exec`. The agent's service and the simulator's stations both drive it."""

from collections.abc import Collection
from typing import NamedTuple

from msgspec.structs import replace

from chanmesh.clearance.state_machine import Clearance
from chanmesh.hooks.run_selection import Dispatch
from chanmesh.hooks.unstored_stops import UnstoredStops
from chanmesh.model.clearance import CellStatus, ClearanceStatus, Run
from chanmesh.model.instructions import HookQueue, HookStatus, InstructionRequest

Change = tuple[int | None, int | None]


class Standing(NamedTuple):
    """Whether the store's channels are in force."""

    removal_reason: str | None = None
    """Why the operator is out of force."""
    removed_cells: Collection[str] = ()
    """With `removal_reason`: the cells of the saved document."""
    is_doubtful: bool = False
    """The store may be old, or another agent has taken its place, so it instructs no radio."""


class PollResponder:
    def __init__(self) -> None:
        self._unstored = UnstoredStops()
        self._last_changes: dict[str, Change] = {}
        """Those of each cell's last run, because a run can end between two polls of a notifier."""

    def record_reports(self, clearance: Clearance, hooks: HookStatus, now: float) -> None:
        for report in hooks.reports:
            if report.is_stored:
                clearance.finish_run(report.sequence, report.outcome, report.cells)
            else:
                self._unstored.finish_run(report, now)

    def dispatch_run(
        self, clearance: Clearance, request: InstructionRequest, standing: Standing, now: float
    ) -> Dispatch:
        """Answer a confirming watcher. The reply must wait until the store is durable."""
        hooks = request.hooks
        dispatch = Dispatch(None, HookQueue(hooks.untold_cells if hooks else ()))
        takes_runs = request.takes_stops or not request.is_paused
        if takes_runs and standing.removal_reason is None and not standing.is_doubtful:
            running = {*request.running, *(each.sequence for each in (hooks.running if hooks else ()))}
            dispatch = clearance.dispatch_run(running, request.last_sequence, True, request.is_paused, hooks)
            self._last_changes |= dispatch.run.changes if dispatch.run else {}
        if hooks is None or dispatch.run is not None:
            return dispatch
        run, queue = self.dispatch_stops(clearance, request, standing, now, is_writable=True)
        waiting_stops = (*dispatch.queue.waiting_stops, *queue.waiting_stops)
        return Dispatch(run, replace(dispatch.queue, waiting_stops=waiting_stops))

    def dispatch_stops(
        self,
        clearance: Clearance,
        request: InstructionRequest,
        standing: Standing,
        now: float,
        is_writable: bool,
    ) -> Dispatch:
        """Return the stops that no stored run can carry. A notifier gets none."""
        if (hooks := request.hooks) is None:
            return Dispatch(None, HookQueue())
        stops: Collection[str] = ()
        if standing.removal_reason is not None:
            stops = {*clearance.get_status().cells, *standing.removed_cells, *hooks.told_channels}
        elif not standing.is_doubtful:
            stops = clearance.list_unstored_stops(hooks, is_writable)
        if not stops:
            return Dispatch(None, HookQueue(hooks.untold_cells))
        return self._unstored.issue_run(stops, clearance.get_status(), hooks, request.last_sequence, now)

    def select_kept_channels(
        self, clearance: Clearance, status: ClearanceStatus, request: InstructionRequest, standing: Standing
    ) -> dict[str, int]:
        """Return `Instructions.kept_channels`."""
        if (request.hooks is None and not request.is_notifier) or standing != Standing():
            return {}
        hooks = request.hooks or HookStatus(0)
        kept = clearance.select_kept_channels(status, hooks.told_channels)
        return {cell: channel for cell, channel in kept.items() if cell not in hooks.unstored_stops}

    def clear_for_person(self, clearance: Clearance, is_hook_absent: bool, is_paused: bool) -> Run | None:
        """Only with `is_hook_absent` are the runs in progress taken for lost."""
        running = () if is_hook_absent else clearance.list_running_sequences()
        if (run := clearance.issue_run(running, is_paused=is_paused)) is not None:
            clearance.finish_run(run.sequence, "delivered")
        return run

    def list_notices(
        self, clearance: Clearance, status: ClearanceStatus, standing: Standing, has_hook: bool
    ) -> tuple[dict[str, Change], ...]:
        """Return `Instructions.notices`. With `has_hook`, a confirming watcher is connected."""
        if standing.is_doubtful and standing.removal_reason is None:
            return ()
        changes: dict[str, Change] = {}
        for name, cell in status.cells.items():
            if standing.removal_reason is not None:
                changes[name] = (cell.on_air, None)
            elif (change := self._find_notice(name, cell, has_hook)) is not None:
                changes[name] = change
        return tuple({name: changes[name] for name in group} for group in clearance.split_cells(changes))

    def _find_notice(self, name: str, cell: CellStatus, has_hook: bool) -> Change | None:
        if cell.must_stop:
            return cell.on_air, None
        is_repeated = has_hook and cell.claims == (cell.on_air,)
        if cell.may_transmit and cell.state != "on_air" and not is_repeated:
            return cell.on_air, cell.target
        old, new = self._last_changes.get(name, (None, None))
        return (old, new) if old != new == cell.on_air and cell.state != "unknown" else None
