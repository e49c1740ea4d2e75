"""Detects that backtracking has stalled at one agent, from that agent's own moves and dead ends.

It is *suspected* once it has disturbed several times the agent's constraints, or a cell's dead ends recur. It
has *stalled* if it still works a number of ticks later. Ticks are longer on a busy CPU, so a search that is
only slow is not taken for one that diverges.
"""

from collections import Counter
from collections.abc import Sequence

from chanmesh.search.problem import Cell
from chanmesh.search.scope import AttemptScope

_MIN_WEIGHT = 10
"""Added to an agent's weight, so that an agent with few constraints does not stall after a few moves."""


class StallDetector:
    __slots__ = ("_activity", "_dead_end_counts", "_scope", "remaining_tick_count")

    def __init__(self, scope: AttemptScope) -> None:
        self.remaining_tick_count: int | None = None
        """Once a stall is suspected: the ticks that backtracking has left."""
        self._scope = scope
        self._activity = 0.0
        """The constraints on the cells of all moves and dead ends, as a multiple of the agent's own."""
        self._dead_end_counts: Counter[Cell] | None = None

    def record_tick(self) -> None:
        if self.remaining_tick_count:
            self.remaining_tick_count -= 1

    def record_activity(self, moved_cells: Sequence[Cell], failed_cells: Sequence[Cell]) -> bool:
        """Count one step's moves and dead ends. Return whether backtracking has stalled."""
        scope, options = self._scope, self._scope.options.scheduler
        for cell in failed_cells:
            scope.disclosure.record_cell_nogoods(cell, 1)
        if self.remaining_tick_count is None:
            arc_count = sum([len(cell.arcs) for cell in (*failed_cells, *moved_cells)])
            self._activity += arc_count / (scope.weight + _MIN_WEIGHT)
            is_suspected = self._activity > options.stall_activity
            if failed_cells:
                counts = self._dead_end_counts = self._dead_end_counts or Counter()
                counts.update(failed_cells)
                is_suspected |= max(map(counts.__getitem__, failed_cells)) >= options.stall_dead_end_count
            if is_suspected:
                is_global = scope.context.is_cold
                self.remaining_tick_count = (
                    options.global_stall_tick_count if is_global else options.stall_tick_count
                )
        return self.remaining_tick_count == 0
