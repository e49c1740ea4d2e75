"""Weighted min-conflicts on the candidate itself. It costs one frame for each move and neighbour.

It removes the bulk of the conflicts where backtracking diverges, and leaves the hard ones to the regions.
"""

from collections.abc import Iterable, Mapping
from random import Random

from chanmesh.search.local_solver.ejection_chain import Repair
from chanmesh.search.local_solver.restrictions import CellRestrictions, Restrictions
from chanmesh.search.options import CONFLICT_COST
from chanmesh.search.problem import Arc, Cell, iterate_bits
from chanmesh.search.scope import AttemptScope

_VIOLATION_COST = 8 * CONFLICT_COST
"""Of a constraint of weight 1. It exceeds the cost of moving a cell with 200 constraints."""
_NODE_COUNT = 3
"""Of an ejection chain: enough for a duplex pair."""


class _WeightedRestrictions(Restrictions):
    """Own rules and offline neighbours bind. Any other constraint costs its weight."""

    def __init__(self, scope: AttemptScope, weights: Mapping[Arc, float], random: Random) -> None:
        super().__init__(scope.problem, (), scope.rank, set())
        self._weights = weights
        self._random = random

    def _compute_cell(self, cell: Cell) -> CellRestrictions:
        result = CellRestrictions(cell)
        costs = result.costs = [self._random.randrange(2 * CONFLICT_COST) for _ in cell.channels]
        mask_costs: dict[int, float] = {}
        for arc in cell.arcs:
            mask_costs[arc.mask] = mask_costs.get(arc.mask, 0) + self._weights.get(arc, 1)
            if arc.peer.is_offline:
                result.blocked |= arc.mask
        for mask, weight in mask_costs.items():
            for index in iterate_bits(mask):
                costs[index] += int(weight * _VIOLATION_COST)
        return result


class MinConflicts:
    def __init__(self, scope: AttemptScope, random: Random) -> None:
        self._scope = scope
        self._random = random
        self._weights: dict[Arc, float] = {}
        self._moved: Mapping[Cell, int] = {}

    def run_tick(self, cells: Iterable[Cell]) -> Mapping[Cell, int]:
        """Return new values for `cells`, which are in conflict, and for the own cells that they eject.

        A cell that moved in the last tick leaves its conflict to the neighbour.
        """
        scope, weights, options = self._scope, self._weights, self._scope.options.lanes
        repair = Repair(scope.problem, _WeightedRestrictions(scope, weights, self._random))
        for cell in cells:
            if cell not in self._moved and self._random.random() < options.move_probability:
                repair.repair_cells((cell,), _NODE_COUNT)
                for arc in cell.arcs:
                    if arc in weights:
                        weights[arc] += (1 - weights[arc]) * options.weight_decay
                    if arc.mask & repair.values[cell]:
                        weights[arc] = weights.get(arc, 1) + options.candidate_weight_increment
        self._moved = {cell: value for cell, value in repair.values.items() if value != cell.value}
        return self._moved
