"""Forms the runs of instructions. Each is cleared when a client takes it, and none is ever repeated."""

from collections.abc import Collection
from math import inf

from chanmesh.backoff import Backoff
from chanmesh.clearance.gate import Gate
from chanmesh.clearance.own_cells import OwnCells
from chanmesh.clearance.rows import Stage
from chanmesh.model.clearance import Run, RunOutcome

FAILURE_BACKOFF = Backoff(1.0, 60.0)


class RunScheduler:
    def __init__(self, cells: OwnCells, gate: Gate) -> None:
        self._cells = cells
        self._gate = gate
        self._failures: dict[str, tuple[int, float]] = {}
        """Cell to (number of consecutive failures, time of the next try)."""

    def get_retry_time(self, now: float) -> float:
        self._failures = {cell: each for cell, each in self._failures.items() if cell in self._cells.rows}
        return min((time for _, time in self._failures.values() if time > now), default=inf)

    def abandon_runs(self, running: Collection[int], is_confirming: bool) -> None:
        """End the runs in progress that `running` lacks, and with `is_confirming` the delivered ones."""
        stages = (Stage.RUNNING, Stage.DELIVERED) if is_confirming else (Stage.RUNNING,)
        for cell, row in list(self._cells.rows.items()):
            if (last := row.last_instruction) and last.stage in stages and last.sequence not in running:
                self._cells.end_instruction(cell, last.sequence, Stage.LOST)

    def finish_run(self, sequence: int, outcome: RunOutcome, names: Collection[str], now: float) -> list[str]:
        """Return the cells that this has confirmed."""
        confirmed = []
        for cell in names:
            if outcome == "done":
                if self._cells.confirm_instruction(cell, sequence):
                    confirmed.append(cell)
                self._failures.pop(cell, None)
            elif outcome == "delivered":
                self._cells.end_instruction(cell, sequence, Stage.DELIVERED)
            elif self._cells.end_instruction(cell, sequence, Stage.FAILED):
                count = self._failures.get(cell, (0, 0.0))[0] + 1
                self._failures[cell] = (count, now + FAILURE_BACKOFF.get_delay_s(count))
        return confirmed

    def _is_due(self, cell: str, channel: int | None, now: float) -> bool:
        """Return whether `cell` needs to be told `channel`, even if no other cell needs it to move."""
        row = self._cells.get_row(cell)
        if row.last_channel != channel or (row.is_unknown and row.stage is None):
            return row.stage is not Stage.RUNNING
        if row.stage is Stage.FAILED:
            return now >= self._failures.get(cell, (0, now))[1]
        return row.stage not in (Stage.RUNNING, Stage.DELIVERED)

    def issue_run(self, stops: Collection[str], epoch: int, now: float, may_start: bool = True) -> Run | None:
        """The gate must be up to date with `epoch`. `stops` are the cells that must go off."""
        cells, gate = self._cells, self._gate
        cleared: set[str] = set()
        for cell in cells.rows if may_start else ():
            if (
                cell not in cleared
                and self._is_due(cell, cells.get_target(cell), now)
                and gate.is_clear(cell)
            ):
                cleared |= gate.get_group(cell)
        channels = {cell: cells.get_target(cell) for cell in sorted(cleared)}
        channels |= {cell: None for cell in stops if self._is_due(cell, None, now)}
        if not channels:
            return None
        changes = {cell: (cells.get_row(cell).confirmed, channel) for cell, channel in channels.items()}
        groups, sequence = gate.groups.split_run(channels), cells.issue_instructions(channels)
        return Run(sequence, changes, groups, epoch)
