"""Detects that backtracking has stalled at one agent, from that agent's own moves and dead ends.

It counts work, so a search that is only slow on a busy CPU is not taken for one that diverges. Only an old
global attempt needs less: where a whole network diverges, each agent gets little CPU.
"""

from collections.abc import Sequence
from math import inf

from chanmesh.search.problem import Cell
from chanmesh.search.scope import AttemptScope

_MIN_WEIGHT = 10
"""Added to an agent's weight, so that an agent with few constraints does not stall after a few moves."""
_HUB_WEIGHT = 512
"""In a global attempt, an agent of this weight needs twice the level."""
_MIN_LEVEL = 0.5
_ARCS_PER_LEVEL = 24


class StallDetector:
    __slots__ = ("_activity", "_dead_end_counts", "_scope", "_stall_level", "level")

    def __init__(self, scope: AttemptScope) -> None:
        self.level = 0.0
        """The work so far, as a multiple of that at which a change has stalled."""
        self._scope = scope
        self._stall_level = inf
        self._activity = 0.0
        """The constraints on the cells of all moves and dead ends, as a multiple of the agent's own."""
        self._dead_end_counts: dict[Cell, int] = {}

    @property
    def is_stalled(self) -> bool:
        return self.level >= self._stall_level

    def should_count(self, cell: Cell) -> bool:
        """Return whether to count around `cell`, which costs a few frames for each of its constraints."""
        return self.level >= min(self._stall_level, max(_MIN_LEVEL, len(cell.arcs) / _ARCS_PER_LEVEL))

    def record_activity(self, moved_cells: Sequence[Cell], failed_cells: Sequence[Cell], now: float) -> None:
        scope, options, counts = self._scope, self._scope.options.scheduler, self._dead_end_counts
        self._stall_level = 1.0
        if scope.context.is_cold:  # Every cell moves, and the hubs converge last.
            level = options.global_stall_level * (1 + scope.weight / _HUB_WEIGHT)
            age = (now - scope.started_at) / options.global_stall_age_s
            self._stall_level = max(_MIN_LEVEL, level / (1 + age**6))
        arc_count = sum([len(cell.arcs) for cell in (*failed_cells, *moved_cells)])
        self._activity += arc_count / (scope.weight + _MIN_WEIGHT)
        self.level = max(self.level, self._activity / options.stall_activity)
        for cell in failed_cells:
            scope.disclosure.record_cell_nogoods(cell, 1)
            counts[cell] = counts.get(cell, 0) + 1
            self.level = max(self.level, counts[cell] / options.stall_dead_end_count)
