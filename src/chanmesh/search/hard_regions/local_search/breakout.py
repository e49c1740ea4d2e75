"""Breakout on the candidate, which replaces backtracking in the whole network after a `Divergence`.

A cell with a conflict takes its cheapest channel. The constraints that it then violates gain weight, and that
channel gains a penalty. Only values travel, so the costs are one frame for each move and neighbour, and one
tick for each move that depends on another.

A cell's *degree* is its number of constraints and rules. One with a high degree waits for its neighbours to
move first. The conflicts that remain are then evidence against its channel, and gain weight quickly, while
the cheap moves of small cells cause no avalanche. That settles the hubs with few frames. The last conflicts
are among medium cells, and need the opposite, so a cell changes its `BreakoutStage` once it has made many
choices. The values in `BreakoutOptions` are from journal/decisions/diverged-networks.md.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, field
from math import log
from random import Random

from chanmesh.search.hard_regions.local_search.min_conflicts import (
    NODE_COUNT,
    SOLVED_WEIGHT,
    CandidateRestrictions,
)
from chanmesh.search.local_solver.ejection_chain import Repair
from chanmesh.search.local_solver.restrictions import CellRestrictions
from chanmesh.search.options import BreakoutOptions, BreakoutStage
from chanmesh.search.problem import Arc, Cell
from chanmesh.search.scope import AttemptScope

_VIOLATION_COST = 1_024
"""The integer cost of violating a constraint of weight 1."""
_REFERENCE_DEGREE = 6


@dataclass(slots=True)
class _CellState:
    weights: dict[Arc | Cell, float] = field(default_factory=dict)
    """What each arc, and the separation from each own cell, has gained."""
    penalties: dict[int, float] = field(default_factory=dict)
    """By the mask of a channel."""
    choice_count: int = 0


def _get_relative_degree(cell: Cell) -> float:
    return max(1, len(cell.arcs) + len(cell.rules)) / _REFERENCE_DEGREE


def _get_stage(cell: Cell, state: _CellState, options: BreakoutOptions) -> BreakoutStage:
    limit = options.early_choice_count * _get_relative_degree(cell)
    return options.early if state.choice_count < limit else options.late


class _BreakoutRestrictions(CandidateRestrictions):
    def __init__(
        self,
        scope: AttemptScope,
        states: Mapping[Cell, _CellState],
        random: Random,
        is_solved: Callable[[Arc], bool],
    ) -> None:
        super().__init__(scope)
        self._scope, self._options = scope, scope.options.breakout
        self._states, self._random, self._is_solved = states, random, is_solved

    def get_move_cost(self, cell: Cell) -> int:
        stage = _get_stage(cell, self._states[cell], self._options)
        return int(stage.move_cost * len(cell.arcs) * _VIOLATION_COST)

    def _find_blocked_mask(self, cell: Cell, other: Cell, mask: int) -> int:
        """Return the part of `mask` that leaves `other`, which is separated from `cell`, no free channel."""
        free = other.full_mask
        for arc in other.arcs:
            free &= ~arc.mask
        for third, excluded in self.list_separations(other) if free else ():
            if third is not cell:
                free &= ~excluded
        for index, (_, _, cells) in enumerate(cell.rules) if free else ():
            if len(cells) == 2 and other in cells:
                # A channel that is too near both the highest and the lowest one is too near all of them.
                for value in (free, free & -free):
                    mask &= cell.get_rule_mask(index, other.channels[value.bit_length() - 1])
        return mask

    def _compute_cell(self, cell: Cell) -> CellRestrictions:
        scope, options, state = self._scope, self._options, self._states[cell]
        result, noise = CellRestrictions(cell), options.noise * _VIOLATION_COST
        result.costs = [int(self._random.random() * noise) for _ in cell.channels]
        costs, peer_weights = defaultdict(float, state.penalties), self.assignment.peer_weights
        for arc in cell.arcs:
            costs[arc.mask] += 1 + peer_weights.get(arc.peer.name, 0) / options.doubling_weight
            if arc.peer in scope.offline_peers:
                result.blocked |= arc.mask
            costs[arc.mask] += state.weights.get(arc, 0) + SOLVED_WEIGHT * self._is_solved(arc)
        rule_weight = options.rule_weight * (1 + scope.weight / options.doubling_weight)
        for other, mask in self.list_separations(cell):
            weight = rule_weight + state.weights.get(other, 0)
            costs[mask] += weight * options.ejection_fraction + SOLVED_WEIGHT * (other in scope.solved_cells)
            costs[self._find_blocked_mask(cell, other, mask)] += weight * (1 - options.ejection_fraction)
        result.add_costs([(mask, int(cost * _VIOLATION_COST)) for mask, cost in costs.items()])
        return result


class Breakout:
    def __init__(
        self,
        scope: AttemptScope,
        random: Random,
        is_solved: Callable[[Arc], bool],
        is_member: Callable[[Cell], bool],
    ) -> None:
        """`is_solved` is as for `MinConflicts`. `is_member` returns whether an own cell is in a region."""
        self._scope, self._random = scope, random
        self._is_solved, self._is_member = is_solved, is_member
        self._states: defaultdict[Cell, _CellState] = defaultdict(_CellState)
        self._wait_tick_counts: dict[Cell, int] = {}
        """For each cell that had a conflict in the last tick: the ticks until its next choice."""

    def clear_waits(self) -> None:
        """No cell has a conflict, so the ticks stop."""
        self._wait_tick_counts.clear()

    def run_tick(self, cells: Iterable[Cell]) -> Mapping[Cell, int]:
        """Return new values for `cells`, which may have a conflict, and for the own cells that they eject."""
        scope, options = self._scope, self._scope.options.breakout
        restrictions = _BreakoutRestrictions(scope, self._states, self._random, self._is_solved)
        repair, pending = Repair(restrictions), list(cells)
        previous_waits, waits = self._wait_tick_counts, dict[Cell, int]()
        for cell in pending:
            if cell in waits or repair.is_exhausted or not self._has_conflict(cell, repair):
                continue
            stage = _get_stage(cell, self._states[cell], options)
            delay = max(0, round(stage.wait_factor * log(_get_relative_degree(cell))))
            wait = previous_waits.get(cell, delay)
            waits[cell] = max(0, wait - 1)
            if wait or self._random.random() >= options.choice_probability:
                continue
            previous = repair.values[cell]
            repair.repair_cells((cell,), NODE_COUNT)
            restrictions.record_moves(repair.values)
            value = repair.values[cell]
            if value != previous:
                waits[cell] = max(1, delay)
            ejected = [other for other, mask in restrictions.list_separations(cell) if mask & value]
            self._raise_weights(cell, stage, value, value != previous, ejected)
            scope.assignment.unchecked_cells.update(dict.fromkeys(ejected))
            pending += [each for each in ejected if not (each in scope.solved_cells or self._is_member(each))]
        self._wait_tick_counts = waits
        return restrictions.moved

    @staticmethod
    def _has_conflict(cell: Cell, repair: Repair) -> bool:
        values = repair.values
        return any(arc.mask & values[cell] for arc in cell.arcs) or not cell.satisfies_rules(
            lambda each: each.get_channel(values[each])
        )

    def _raise_weights(
        self, cell: Cell, stage: BreakoutStage, value: int, has_moved: bool, ejected: list[Cell]
    ) -> None:
        """`cell` has chosen `value`, which violates its separations from `ejected`."""
        options, state, degree = self._scope.options.breakout, self._states[cell], _get_relative_degree(cell)
        state.choice_count += 1
        increment = stage.weight_increment * degree**stage.weight_exponent
        increment *= stage.move_increment_factor if has_moved else 1
        increments: dict[Arc | Cell, float] = {arc: increment for arc in cell.arcs if arc.mask & value}
        increments.update(dict.fromkeys(ejected, increment))
        state.weights = {key: each * (1 - options.weight_decay) for key, each in state.weights.items()}
        for key, each in increments.items():
            state.weights[key] = state.weights.get(key, 0) + each
        state.penalties = {key: each * (1 - options.penalty_decay) for key, each in state.penalties.items()}
        if increments:
            penalty = stage.penalty_increment * degree**stage.penalty_exponent
            state.penalties[value] = state.penalties.get(value, 0) + penalty
