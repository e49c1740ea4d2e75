"""Detects that backtracking has stalled at one agent, from that agent's own moves and dead ends.

It counts work, so a search that is only slow on a busy CPU is not taken for one that diverges. Only an old
global attempt needs less: where a whole network diverges, each agent gets little CPU. A solve from nothing
needs more work than a change, because every cell moves. A *crowded* cell, such as a town's, needs less.
"""

from collections.abc import Collection, Sequence
from math import inf

from chanmesh.model.rules import Separation
from chanmesh.search.options import HUB_WEIGHT, SPARSE_ARC_COUNT
from chanmesh.search.problem import Cell, Peer
from chanmesh.search.scope import AttemptScope

_HUB_WEIGHT = 512
"""In a global attempt, an agent of this weight needs twice the level."""
_MIN_LEVEL = 0.5
_FIRST_ROUND_S = 4.0
"""The *first round* lasts until all but `_LATE_PEER_FRACTION` of the neighbours have sent values. Where it
takes longer than this, the machines are slow, and `global_stall_age_s` grows in proportion."""
_LATE_PEER_FRACTION = 0.1
_MIN_COMPARABLE_WEIGHT, _MAX_WEIGHT_RATIO = 16, 8
"""A neighbour is comparable if it has at least this weight, and this agent at most this multiple of it."""
_CROWDED_LEVEL = 3
"""Of the dead ends of a crowded cell. At 2, regions start in small cities that backtracking solves, and show
the neighbours more channels."""
_TOWN_ARCS_PER_CHANNEL = 1.5
_CROWDED_ARC_COUNT, _CROWDED_FRACTION = 16, 0.75


class StallDetector:
    __slots__ = (
        "_activity",
        "_dead_end_counts",
        "_first_round_s",
        "_may_stall_early",
        "_scope",
        "_silent_peers",
        "_stall_level",
        "crowded_cell",
        "has_diverged",
        "level",
    )

    def __init__(self, scope: AttemptScope) -> None:
        self.has_diverged = False
        self.level = 0.0
        """The work so far, as a multiple of that at which a change has stalled."""
        self.crowded_cell: Cell | None = None
        """The cell at which the last activity stalled a global attempt early. An agent has at most one."""
        self._may_stall_early = scope.context.is_cold
        self._scope = scope
        self._stall_level = inf
        self._first_round_s = 0.0
        self._silent_peers: Collection[Peer] = scope.problem.peers.values() if scope.context.is_cold else ()
        """Includes those without a view. It is empty after the first round."""
        self._activity = 0.0
        """The constraints on the cells of all moves and dead ends, as a multiple of the agent's own."""
        self._dead_end_counts: dict[Cell, int] = {}

    @property
    def is_stalled(self) -> bool:
        return self.has_diverged or self.level >= self._stall_level

    @property
    def is_overloaded(self) -> bool:
        """Whether the CPU is busy in a large attempt, in which all towns stall at once."""
        context = self._scope.context
        return context.has_many_towns and context.load is not None and context.load.is_cpu_busy

    def reset(self, now: float) -> None:
        """Discard the work so far, because a region has handed over a result."""
        self.has_diverged = self.has_many_conflicts(now)
        self.level, self._stall_level, self._activity, self._dead_end_counts = 0.0, inf, 0.0, {}

    def has_many_conflicts(self, now: float) -> bool:
        """Return whether the network is assumed to have too many conflicts for counting and regions."""
        scope = self._scope
        return self.has_diverged and now < scope.started_at + scope.options.scheduler.divergence_duration_s

    def is_diverging(self, now: float) -> bool:
        """Return whether this agent has more conflicts than a converging solve or hard towns leave.

        Breakout retunes freely, and is slower than backtracking under any rule but a separation.
        """
        scope, options = self._scope, self._scope.options.scheduler
        min_count = options.divergence_conflict_count + scope.weight // HUB_WEIGHT
        return (
            len(scope.assignment.violated_arcs) >= min_count
            # A hub of any network exceeds `min_count` until the neighbours have followed its own moves.
            and scope.assignment.peer_move_count >= options.divergence_move_factor * scope.weight
            and now >= scope.started_at + options.divergence_age_s
            and self.level >= _MIN_LEVEL
            and not (self.has_diverged or scope.preferred)
            and all(isinstance(rule, Separation) for rule in scope.problem.rules)
        )

    def measure_first_round(self, now: float) -> None:
        """Call it in each step."""
        if self._silent_peers:
            scope = self._scope
            silent = [peer for peer in self._silent_peers if peer.view is None]
            if len(silent) < len(self._silent_peers):
                self._first_round_s = now - scope.started_at
            is_over = len(silent) <= _LATE_PEER_FRACTION * len(scope.problem.peers)
            self._silent_peers = () if is_over else silent

    def _is_crowded(self, cell: Cell) -> bool:
        """Return whether `cell` has many constraints, mostly with operators of a comparable weight.

        That holds in a town. A hub's cell has as many, but with small operators, and backtracking converges.
        """
        weights = self._scope.assignment.peer_weights
        min_weight = max(_MIN_COMPARABLE_WEIGHT, self._scope.weight / _MAX_WEIGHT_RATIO)
        count = sum(weights.get(arc.peer.name, 0) >= min_weight for arc in cell.arcs)
        return count >= max(_CROWDED_ARC_COUNT, _CROWDED_FRACTION * len(cell.arcs))

    def _prefers_region(self, cell: Cell) -> bool:
        """Return whether a busy CPU should go to a region around `cell`, before counting or backtracking.

        A cell of a single overfull clique has about as many constraints as channels, and counts at once.
        """
        has_many_cliques = len(cell.arcs) >= _TOWN_ARCS_PER_CHANNEL * len(cell.channels)
        return has_many_cliques and self.is_overloaded and self._is_crowded(cell)

    def should_count(self, cell: Cell) -> bool:
        """Return whether to count around `cell`, which costs a few frames for each of its constraints."""
        if self._prefers_region(cell):
            return False  # Its region counts later.
        cell_level = _MIN_LEVEL * len(cell.arcs) / SPARSE_ARC_COUNT
        return self.level >= min(self._stall_level, max(_MIN_LEVEL, cell_level))

    def record_activity(self, moved_cells: Sequence[Cell], failed_cells: Sequence[Cell], now: float) -> None:
        scope, options, counts = self._scope, self._scope.options.scheduler, self._dead_end_counts
        was_stalled, self._stall_level = self.is_stalled, 1.0
        self.crowded_cell = None
        if scope.context.is_cold:  # The hubs converge last.
            has_channels = len(scope.preferred) >= len(scope.problem.cells)
            level = min(1.0, options.global_stall_level) if has_channels else options.global_stall_level
            level *= 1 + scope.weight / _HUB_WEIGHT
            slowdown = max(1.0, self._first_round_s / _FIRST_ROUND_S)
            age = (now - scope.started_at) / (options.global_stall_age_s * slowdown)
            self._stall_level = max(_MIN_LEVEL, level / (1 + age**6))
        arc_count = sum([len(cell.arcs) for cell in (*failed_cells, *moved_cells)])
        self._activity += arc_count / (scope.weight + SPARSE_ARC_COUNT)
        self.level = max(self.level, self._activity / options.stall_activity)
        for cell in failed_cells:
            scope.disclosure.record_cell_nogoods(cell, 1)
            counts[cell] = counts.get(cell, 0) + 1
            self.level = max(self.level, counts[cell] / options.stall_dead_end_count)
            if (
                self._may_stall_early
                and counts[cell] >= options.stall_dead_end_count
                and (
                    counts[cell] >= _CROWDED_LEVEL * options.stall_dead_end_count
                    or self._prefers_region(cell)
                )
                and self._is_crowded(cell)
            ):
                self.crowded_cell, self._may_stall_early = cell, False
        scope.counters["stall_count"] += self.is_stalled > was_stalled
