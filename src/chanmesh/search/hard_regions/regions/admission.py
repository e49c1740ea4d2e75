"""Decides whether an own cell accepts a region's invitation, so that separate towns stay in separate regions.

A region must solve all its members in one lane, so two towns take far longer in one region than in two. The
*support* of a cell in a region is the number of its relations with members. Inside a town, a cell has several
neighbours in any part that it borders. A hub's cell or a constraint between two towns gives a support of 1.

A cell without support joins only as far as `Plan.reach` allows, which rises while a region neither grows nor
finds a solution. The reach of a cluster stays at `Reach.SUPPORTED`, so it gets such a cell only if it needs
it (see `boundary`).
"""

from chanmesh.search.hard_regions.local_search.edges import CellId, list_edges
from chanmesh.search.hard_regions.local_search.pairs import is_tie, list_pairs
from chanmesh.search.hard_regions.regions.joining import MIN_SUPPORT
from chanmesh.search.hard_regions.regions.locations import CellLocations, get_peer_cell
from chanmesh.search.options import SPARSE_ARC_COUNT
from chanmesh.search.problem import Cell
from chanmesh.search.scope import AttemptScope
from chanmesh.wire.search.regions import Plan, Reach

_SMALL_CELL_COUNT = 8
"""A region of fewer cells gives few cells that support, so 1 less is enough."""
_RELATIONS_PER_SUPPORT = 4
"""A cell with few relations needs a support of only 1 for this many."""
_MAJORITY_FACTOR = 2
"""A region with more than this multiple of another's support gets the cell, whatever their ranks."""


class Admission:
    def __init__(self, scope: AttemptScope, locations: CellLocations) -> None:
        self._scope = scope
        self._locations = locations

    def is_admitted(self, cell: Cell, plan: Plan, is_needed: bool) -> bool:
        """Return whether `cell` joins the region of `plan`, of which it is no member."""
        owner = self._locations.own_regions.get(cell)
        members = self._list_members(cell, plan.region)
        is_supported = (
            is_needed
            or len(members) >= self._get_min_support(cell, plan)
            or self._has_solved_member(cell, members)
            or self._has_partner(cell, plan.region)
            or self._is_exempt(cell, plan)
        )
        is_in_cluster = owner is not None and owner.plan.is_cluster
        is_reserved = is_in_cluster or (plan.is_cluster and cell in self._scope.solved_cells)
        if not is_supported and (is_reserved or self._get_reach(plan) < Reach.FREE):
            return False
        if owner is None:
            return True
        has_higher_rank = plan.rank > owner.plan.rank
        if is_needed or plan.cluster == owner.plan.cluster:
            return has_higher_rank
        if cell in owner.boundary.merged_cells:  # Most of its neighbours have yet to follow it.
            return False
        support, owner_support = len(members), len(self._list_members(cell, owner.plan.region))
        if plan.is_cluster and support > _MAJORITY_FACTOR * owner_support:
            return True
        return has_higher_rank and not (is_in_cluster and owner_support > _MAJORITY_FACTOR * support)

    def _get_min_support(self, cell: Cell, plan: Plan) -> int:
        """The sparse cells around a town would take a third of its CPU time."""
        relation_count = len(cell.arcs) + len(cell.rules)
        if plan.is_cluster:
            return min(relation_count // 2 + 1, MIN_SUPPORT)
        is_small = plan.cell_count < _SMALL_CELL_COUNT
        return min(relation_count // _RELATIONS_PER_SUPPORT, MIN_SUPPORT - is_small)

    def _is_exempt(self, cell: Cell, plan: Plan) -> bool:
        """Return whether `cell` is sparse and needs no support. A cluster takes it to undo a retuning."""
        scope = self._scope
        is_retuned = scope.assignment.values[cell] != scope.get_start_value(cell)
        return len(cell.arcs) < SPARSE_ARC_COUNT and (is_retuned or not plan.is_cluster)

    def _get_reach(self, plan: Plan) -> Reach:
        """A change has its conflicts in one area, so its regions need no support until they are clusters."""
        return plan.reach if plan.is_cluster or self._scope.context.is_cold else max(plan.reach, Reach.FREE)

    def _has_solved_member(self, cell: Cell, members: list[CellId]) -> bool:
        """Return whether one cluster has solved both `cell` and one of its neighbours in `members`."""
        cluster = self._scope.solved_cells.get(cell)
        return cluster is not None and cluster in map(self._locations.get_cluster, members)

    def _has_partner(self, cell: Cell, number: int) -> bool:
        """Return whether `cell` can only move together with a member of the region with `number`."""
        find_region, operator = self._locations.find_region, self._scope.operator
        return any(find_region((operator, pair.partner.name)) == number for pair in list_pairs(cell)) or any(
            find_region(get_peer_cell(arc)) == number and is_tie(cell, arc.constraint, arc.index)
            for arc in cell.arcs
        )

    def _list_members(self, cell: Cell, number: int) -> list[CellId]:
        """Return one member of the region with `number` for each relation of `cell` that has any."""
        find_region = self._locations.find_region
        members = (
            next((each for each in edge.neighbours if find_region(each) == number), None)
            for edge in list_edges(self._scope.operator, cell)
        )
        return [each for each in members if each is not None]
