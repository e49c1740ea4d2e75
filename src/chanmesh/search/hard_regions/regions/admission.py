"""Decides whether an own cell accepts a region's invitation, so that separate towns stay in separate regions.

A region must solve all its members in one lane, so two towns take far longer in one region than in two. The
*support* of a cell in a region is the number of its relations with members. Inside a town, a cell has several
neighbours in any part that it borders. A hub's cell or a constraint between two towns gives a support of 1.

A cell without support joins only as far as `Plan.reach` allows, which rises while a region neither grows nor
finds a solution. The reach of a cluster stays at `Reach.SUPPORTED` until it merges (see `coupling`).
"""

from collections.abc import Mapping

from chanmesh.search.hard_regions.local_search.pairs import is_tie, list_pairs
from chanmesh.search.hard_regions.regions.neighbours import NeighbourRegions
from chanmesh.search.hard_regions.regions.region import Region
from chanmesh.search.options import SPARSE_ARC_COUNT
from chanmesh.search.problem import Cell
from chanmesh.search.scope import AttemptScope
from chanmesh.wire.search.regions import Plan, Reach

_MIN_SUPPORT = 3
"""The support with which any cell joins. With 2, a region crossed the 8 constraints between two towns."""
_SMALL_CELL_COUNT = 8
"""A region of fewer cells gives few cells that support, so 1 less is enough."""
_RELATIONS_PER_SUPPORT = 4
"""A cell with few relations needs a support of only 1 for this many."""
_MAJORITY_FACTOR = 2
"""A region with more than this multiple of another's support gets the cell, whatever their ranks."""


class Admission:
    def __init__(
        self, scope: AttemptScope, neighbours: NeighbourRegions, cell_regions: Mapping[Cell, Region]
    ) -> None:
        self._scope = scope
        self._neighbours = neighbours
        self._cell_regions = cell_regions

    def is_admitted(self, cell: Cell, plan: Plan) -> bool:
        """Return whether `cell` joins the region of `plan`, of which it is no member."""
        support, owner = self._count_support(cell, plan.region), self._cell_regions.get(cell)
        min_support = min(
            (len(cell.arcs) + len(cell.rules)) // _RELATIONS_PER_SUPPORT,
            _MIN_SUPPORT - (plan.cell_count < _SMALL_CELL_COUNT),
        )
        is_supported = (
            support >= min_support
            or self._scope.solved_cells.get(cell) == plan.cluster
            or self._has_partner(cell, plan.region)
            or self._is_exempt(cell, plan)
        )
        if not is_supported and self._get_reach(plan) < self._get_required_reach(cell, owner):
            return False
        if owner is None:
            return True
        if (is_merging := plan.reach is Reach.CLUSTERS) != (owner.plan.reach is Reach.CLUSTERS):
            return is_merging
        has_higher_rank = plan.rank > owner.plan.rank
        if is_merging or plan.cluster == owner.plan.cluster:
            return has_higher_rank
        owner_support = self._count_support(cell, owner.plan.region)
        if plan.is_cluster and support > _MAJORITY_FACTOR * owner_support:
            return True
        return has_higher_rank and not (owner.plan.is_cluster and owner_support > _MAJORITY_FACTOR * support)

    def _is_exempt(self, cell: Cell, plan: Plan) -> bool:
        """Return whether `cell` is sparse and needs no support. A cluster takes it to undo a retuning."""
        scope = self._scope
        is_retuned = scope.assignment.values[cell] != scope.get_start_value(cell)
        return len(cell.arcs) < SPARSE_ARC_COUNT and (is_retuned or not plan.is_cluster)

    def _get_reach(self, plan: Plan) -> Reach:
        """A change has its conflicts in one area, so its regions need no support until they are clusters."""
        return plan.reach if plan.is_cluster or self._scope.context.is_cold else max(plan.reach, Reach.FREE)

    def _get_required_reach(self, cell: Cell, owner: Region | None) -> Reach:
        is_in_cluster = cell in self._scope.solved_cells or (owner is not None and owner.plan.is_cluster)
        return Reach.CLUSTERS if is_in_cluster else Reach.FREE

    def _has_partner(self, cell: Cell, number: int) -> bool:
        """Return whether `cell` can only move together with a member of the region with `number`."""
        return any(self._is_member(pair.partner, number) for pair in list_pairs(cell)) or any(
            self._neighbours.find_region(arc) == number and is_tie(cell, arc.constraint, arc.index)
            for arc in cell.arcs
        )

    def _count_support(self, cell: Cell, number: int) -> int:
        """Return the relations of `cell` that have another member of the region with `number`."""
        rule_count = sum(
            any(each is not cell and self._is_member(each, number) for each in cells)
            for _, _, cells in cell.rules
        )
        return rule_count + sum(self._neighbours.find_region(arc) == number for arc in cell.arcs)

    def _is_member(self, cell: Cell, number: int) -> bool:
        return cell in self._cell_regions and self._cell_regions[cell].plan.region == number
