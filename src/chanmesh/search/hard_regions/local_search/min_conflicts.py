"""Weighted min-conflicts on the candidate itself. It costs one frame for each move and neighbour.

It removes the easy conflicts where backtracking has stalled, and leaves the hard ones to the regions.
"""

from collections.abc import Callable, Hashable, Iterable, Mapping
from random import Random

from chanmesh.model.rules import Separation
from chanmesh.search.local_solver.ejection_chain import Repair
from chanmesh.search.local_solver.restrictions import CellRestrictions, Restrictions
from chanmesh.search.options import CONFLICT_COST
from chanmesh.search.problem import Arc, Cell
from chanmesh.search.scope import AttemptScope

_VIOLATION_COST = 8 * CONFLICT_COST
"""The cost of violating a constraint of weight 1. It exceeds that of moving a cell with 200 constraints."""
_SIZE_OFFSET = 256
"""A constraint with an operator of this weight starts at twice the cost of one with the smallest."""
NODE_COUNT = 3
"""The node budget of an ejection chain, which is enough for a duplex pair."""
SOLVED_WEIGHT = 1_000


class CandidateRestrictions(Restrictions):
    """Offline neighbours bind. Any other constraint, and each own separation, costs its weight.

    A hub whose separations bind cannot move its cells, and the network then never converges.
    """

    soft_rule_types = (Separation,)

    def __init__(self, scope: AttemptScope) -> None:
        super().__init__(scope.assignment, (), scope.rank, set())
        self.moved: dict[Cell, int] = {}

    def record_moves(self, values: Mapping[Cell, int]) -> None:
        self.moved = {cell: value for cell, value in values.items() if value != self.assignment.values[cell]}
        self._cells.clear()

    def list_separations(self, cell: Cell) -> list[tuple[Cell, int]]:
        """Return each own cell that `cell` is separated from, with the channels that it excludes."""
        return [
            (other, cell.get_rule_mask(rule_index, channel))
            for rule_index, (rule, index, cells) in enumerate(cell.rules)
            if isinstance(rule, Separation) and len(cells) == 2
            for other in [cells[1 - index]]
            if (channel := other.get_channel(self.moved.get(other, self.assignment.values[other])))
            is not None
        ]


class _WeightedRestrictions(CandidateRestrictions):
    def __init__(
        self,
        scope: AttemptScope,
        weights: Mapping[Hashable, float],
        random: Random,
        is_solved: Callable[[Arc], bool],
    ) -> None:
        super().__init__(scope)
        self._offline_peers = scope.offline_peers
        self._size = scope.weight
        self._weights = weights
        self._is_solved, self._solved_cells = is_solved, scope.solved_cells
        self._random = random

    def list_masks(self, cell: Cell) -> list[tuple[Hashable, int]]:
        """Return the key of each weight of `cell`, with the channels that cost it."""
        masks: list[tuple[Hashable, int]] = [(arc, arc.mask) for arc in cell.arcs]
        return masks + [((cell, other), mask) for other, mask in self.list_separations(cell)]

    def _compute_cell(self, cell: Cell) -> CellRestrictions:
        result = CellRestrictions(cell)
        result.costs = [self._random.randrange(3 * _VIOLATION_COST // 2) for _ in cell.channels]
        mask_costs: dict[int, float] = {}
        masks = self.list_masks(cell)
        # A larger operator's cell is harder to move, so its constraint starts with a higher weight.
        sizes = [
            _SIZE_OFFSET
            + (self.assignment.peer_weights.get(key.peer.name, 0) if isinstance(key, Arc) else self._size)
            for key, _ in masks
        ]
        scale = len(sizes) / max(1, sum(sizes))
        for (key, mask), size in zip(masks, sizes, strict=True):
            mask_costs[mask] = mask_costs.get(mask, 0) + size * scale + self._weights.get(key, 0)
        # A cell that a cluster has solved moves only in a region, so it outweighs all other neighbours.
        solved_masks = [mask for other, mask in self.list_separations(cell) if other in self._solved_cells]
        for arc in cell.arcs:
            if arc.peer in self._offline_peers:
                result.blocked |= arc.mask
            elif self._is_solved(arc):
                solved_masks.append(arc.mask)
        for mask in solved_masks:
            mask_costs[mask] += SOLVED_WEIGHT
        result.add_costs([(mask, int(weight * _VIOLATION_COST)) for mask, weight in mask_costs.items()])
        return result


class MinConflicts:
    def __init__(self, scope: AttemptScope, random: Random, is_solved: Callable[[Arc], bool]) -> None:
        """`is_solved` returns whether a cluster has solved the peer's cell of an arc."""
        self._is_solved = is_solved
        self._scope = scope
        self._random = random
        self._weights: dict[Hashable, float] = {}
        self._moved: Mapping[Cell, int] = {}

    def run_tick(self, cells: Iterable[Cell]) -> Mapping[Cell, int]:
        """Return new values for `cells`, which are in conflict, and for the own cells that they eject.

        A cell that moved in the last tick leaves its conflict to the neighbour.
        """
        scope, weights, options = self._scope, self._weights, self._scope.options.lanes
        restrictions = _WeightedRestrictions(scope, weights, self._random, self._is_solved)
        repair = Repair(restrictions)
        for cell in cells:
            if repair.is_exhausted:
                break
            if cell not in self._moved and self._random.random() < options.candidate_move_probability:
                repair.repair_cells((cell,), NODE_COUNT)
                restrictions.record_moves(repair.values)
                masks = restrictions.list_masks(cell)
                increment = options.candidate_weight_increment * len(masks) ** 0.5
                for key, mask in masks:
                    if key in weights:
                        weights[key] *= 1 - options.candidate_weight_decay
                    if mask & repair.values[cell]:
                        weights[key] = weights.get(key, 0) + increment
        self._moved = restrictions.moved
        for cell, value in self._moved.items():
            separations = restrictions.list_separations(cell)
            scope.assignment.unchecked_cells.update(
                (other, None) for other, mask in separations if mask & value
            )
        return self._moved
