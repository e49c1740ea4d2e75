"""What one agent's members do about the frozen cells around a region, so that none can keep it unsolved.

The weights of an unsatisfiable set of edges keep rising, and the threshold falls with the region's age. So
each such set that has a frozen edge gets a *heavy* one, whose cells the member invites. If they do not join,
they are *needed*: they start a region of their own, which is coupled to this one (see `coupling`).

The first search of a cluster *releases* such an edge instead, unless another cluster has solved its cell. The
lanes then ignore it. That is far cheaper, since the result satisfies most released edges anyway, and
backtracking moves most cells that it does not. A repair releases nothing, so no conflict keeps returning.
"""

from collections import defaultdict
from collections.abc import Callable, Container, Iterable
from dataclasses import dataclass, field
from math import inf

from chanmesh.search.hard_regions.local_search.edges import CellId
from chanmesh.search.hard_regions.local_search.population import Population
from chanmesh.search.problem import Cell
from chanmesh.search.scope import AttemptScope
from chanmesh.wire.search.regions import Plan, Reach

_INVITATION_WAVE_COUNT = 2
"""The waves in which a heavy edge's cells are invited before they are needed, or the edge is released."""


@dataclass(slots=True)
class _MemberEdges:
    """The state of one member's frozen edges, by edge index."""

    released: set[int] = field(default_factory=set)
    heavy_wave_counts: dict[int, int] = field(default_factory=dict)
    """The consecutive waves in which each edge was heavy."""


class Boundary:
    def __init__(self, scope: AttemptScope, lanes: Population, is_solved: Callable[[CellId], bool]) -> None:
        """`is_solved` returns whether a cell has taken the result of a cluster."""
        self.invited_cells: list[CellId] = []
        """The cells on the heavy edges of this wave, until the next tick invites them."""
        self.needed_cells: set[CellId] = set()
        self._scope = scope
        self._lanes = lanes
        self._is_solved = is_solved
        self._members: dict[Cell, _MemberEdges] = defaultdict(_MemberEdges)

    def reset_cell(self, cell: Cell) -> None:
        """`cell` has left the region, or its edges have new indices."""
        self._members.pop(cell, None)

    def enter_wave(self, plan: Plan, coupled_cells: Container[CellId]) -> None:
        assignment = self._scope.assignment
        conflict_cells: set[Cell] = set()
        if plan.reach >= Reach.BLOCKERS:
            conflict_cells = {*(arc.cell for arc in assignment.violated_arcs), *assignment.unchecked_cells}
        self.invited_cells, self.needed_cells = [], set()
        for cell, member in self._lanes.cells.items():
            self._lanes.set_blocker_limit(cell, cell not in conflict_cells)
            if member.frozen_edges:
                self._update_member(cell, plan, coupled_cells)

    def _update_member(self, cell: Cell, plan: Plan, coupled_cells: Container[CellId]) -> None:
        member, state, options = self._lanes.cells[cell], self._members[cell], self._scope.options.regions
        searched_edges = {
            index
            for index in member.frozen_edges
            if any(each in coupled_cells or self._is_solved(each) for each in member.edges[index].neighbours)
        }
        may_release = plan.is_cluster and not plan.is_repair and plan.reach < Reach.CLUSTERS
        releasable_edges = member.frozen_edges - searched_edges if may_release else set()
        state.released &= releasable_edges
        # A full region invites no cell, so it cannot learn which ones refuse.
        min_weight = 1 + options.heavy_weight * 0.5 ** (plan.wave / options.heavy_weight_half_life)
        counts = state.heavy_wave_counts = {
            index: state.heavy_wave_counts.get(index, 0) + 1
            for index in self._lanes.list_heavy_edges(cell, min_weight if plan.growth else inf)
        }
        refused_edges = {index for index, count in counts.items() if count > _INVITATION_WAVE_COUNT}
        self._release_edges(cell, refused_edges & releasable_edges)
        # A hub's cell would bring in hundreds of cells, and its edges become heavy one channel at a time.
        is_hub_cell = 2 * len(releasable_edges) > len(member.edges)
        if is_hub_cell and (state.released or (counts and not cell.initial_value)):
            self._release_edges(cell, releasable_edges)
        for index in counts.keys() - (releasable_edges if is_hub_cell else state.released):
            neighbours = member.edges[index].neighbours
            self.invited_cells += neighbours
            if index in refused_edges:
                self.needed_cells.update(neighbours)
        self._lanes.set_ignored_edges(cell, state.released | (searched_edges if plan.is_isolated else set()))

    def _release_edges(self, cell: Cell, edge_indices: Iterable[int]) -> None:
        """Release those of `edge_indices` that have no cell of an offline operator."""
        edges, released = self._lanes.cells[cell].edges, self._members[cell].released
        offline = self._scope.context.offline
        for index in edge_indices:
            if index not in released and not any(name in offline for name, _ in edges[index].neighbours):
                released.add(index)
                self._scope.counters["released_edge_count"] += 1
