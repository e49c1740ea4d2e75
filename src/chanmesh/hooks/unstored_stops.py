"""Forms the runs that switch cells off while the store cannot record them. A stop claims no channel.

The watcher remembers these runs, and `RunScheduler.record_hooks` takes them over once the store works.
"""

from collections.abc import Collection, Mapping

from msgspec.structs import replace

from chanmesh.hooks.run_selection import Dispatch, RunSelector, collect_busy_channels
from chanmesh.model.clearance import ClearanceStatus, Run
from chanmesh.model.instructions import HookQueue, HookStatus, InstructionRequest, Instructions, RunReport


class UnstoredStops:
    """It outlives the restarts of the core, of which a full disk causes one for each write."""

    def __init__(self) -> None:
        self._selector = RunSelector()
        self._last_sequence = 0
        self._running: dict[str, int] = {}
        """Cell to the sequence of its last run, until that run's report."""

    def finish_run(self, report: RunReport, now: float) -> None:
        for cell in report.cells:
            if self._running.get(cell) == report.sequence:
                del self._running[cell]
                self._selector.record_outcome(cell, None, report.outcome, now)

    def issue_run(
        self,
        stops: Collection[str],
        status: ClearanceStatus,
        hooks: HookStatus,
        last_sequence: int,
        now: float,
    ) -> Dispatch:
        """`last_sequence` is the watcher's, which can be above that of a store that has gone back."""
        busy = collect_busy_channels(hooks)
        names = {cell for cell in stops if not hooks.unstored_stops.get(cell)}
        due = [(cell,) for cell in sorted(names - busy.keys()) if not self._selector.is_delayed(cell, now)]
        groups, waiting = self._selector.select_groups(due, dict.fromkeys(names), hooks)
        waiting += sorted(cell for cell in names if busy.get(cell) is not None)
        queue = HookQueue(hooks.untold_cells, bool(waiting), tuple(waiting))
        if not groups:
            return Dispatch(None, queue)
        sequences = (self._last_sequence, status.sequence, last_sequence, hooks.last_unstored_sequence)
        self._last_sequence = sequence = max(sequences) + 1
        self._running |= {cell: sequence for (cell,) in groups}
        changes: dict[str, tuple[int | None, int | None]] = {
            cell: (_find_channel(cell, status, hooks.told_channels), None) for (cell,) in groups
        }
        return Dispatch(Run(sequence, changes, groups, status.epoch, is_stored=False), queue)

    def continue_removal(
        self, reply: Instructions, request: InstructionRequest, now: float
    ) -> Instructions | None:
        """Return the next stops of the removal in `reply`, for a watcher whose agent has stopped since.

        An agent that has left has no reason to be started again.
        """
        if reply.removal_reason is None or (hooks := request.hooks) is None:
            return None
        for report in hooks.reports:
            self.finish_run(report, now)
        status = ClearanceStatus(
            reply.status.mode, reply.status.epoch, reply.status.sequence, reply.status.cells
        )
        stops = {*status.cells, *reply.queue.waiting_stops, *hooks.unstored_stops, *hooks.told_channels}
        run, queue = self.issue_run(stops, status, hooks, request.last_sequence, now)
        if run is None and queue.waiting_stops == reply.queue.waiting_stops:
            return None
        return replace(reply, run=run, queue=queue, is_stored=False)


def _find_channel(cell: str, status: ClearanceStatus, told_channels: Mapping[str, int]) -> int | None:
    known = status.cells.get(cell)
    return told_channels.get(cell) if known is None or known.state == "unknown" else known.on_air
