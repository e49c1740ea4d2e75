"""What one agent's members do about the cells outside a region, so that those cannot keep it from a solution.

The weights of an unsatisfiable set of edges keep rising, and the threshold falls with the region's age. So
each such set that has a frozen edge gets a *heavy* one. The member invites its cells. If they do not join, a
cluster *releases* the edge: the lanes ignore it, and a later search repairs it from the other end.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from math import inf

from chanmesh.search.hard_regions.local_search.edges import CellId
from chanmesh.search.hard_regions.local_search.population import Population
from chanmesh.search.problem import Cell
from chanmesh.search.scope import AttemptScope
from chanmesh.wire.search.regions import Plan, Reach

_INVITATION_WAVE_COUNT = 2
"""The waves in which a heavy edge's cells are invited before it is released."""


@dataclass(slots=True)
class _MemberEdges:
    """The state of one member's frozen edges, by edge index."""

    released: set[int] = field(default_factory=set)
    pending: set[int] = field(default_factory=set)
    """The edges that the lanes ignore until another region has ended."""
    heavy_wave_counts: dict[int, int] = field(default_factory=dict)
    """The consecutive waves in which each edge was heavy."""


class Boundary:
    def __init__(self, scope: AttemptScope, lanes: Population) -> None:
        self._scope = scope
        self._lanes = lanes
        self._members: dict[Cell, _MemberEdges] = defaultdict(_MemberEdges)

    def reset_cell(self, cell: Cell) -> None:
        """`cell` has left the region, or its edges have new indices."""
        self._members.pop(cell, None)

    def enter_wave(self, plan: Plan) -> list[CellId]:
        """Release the heavy edges whose cells have not joined. Return the cells to invite."""
        assignment, options = self._scope.assignment, self._scope.options.regions
        conflict_cells: set[Cell] = set()
        if plan.reach >= Reach.BLOCKERS:
            conflict_cells = {*(arc.cell for arc in assignment.violated_arcs), *assignment.unchecked_cells}
        min_weight = 1 + options.heavy_weight * 0.5 ** (plan.wave / options.heavy_weight_half_life)
        invited_cells = []
        for cell, member in self._lanes.cells.items():
            self._lanes.set_blocker_limit(cell, cell not in conflict_cells)
            if member.frozen_edges:
                # A full region invites no cell, so it cannot learn which ones refuse.
                invited_cells += self._update_member(
                    cell, min_weight if plan.growth else inf, plan.is_cluster
                )
        return invited_cells

    def _update_member(self, cell: Cell, min_weight: float, is_cluster: bool) -> list[CellId]:
        member, state = self._lanes.cells[cell], self._members[cell]
        if not is_cluster:
            state.released.clear()
        counts = state.heavy_wave_counts = {
            index: state.heavy_wave_counts.get(index, 0) + 1
            for index in self._lanes.list_heavy_edges(cell, min_weight)
            if index not in state.released
        }
        invited_cells = [each for index in counts for each in member.edges[index].neighbours]
        if is_cluster:
            self._release_edges(cell, (index for index in counts if counts[index] > _INVITATION_WAVE_COUNT))
            # A hub's cell would bring in hundreds of cells, which backtracking moves far more cheaply.
            if 2 * len(member.frozen_edges) > len(member.edges):
                invited_cells = []
                if state.released:  # The other edges would become heavy one channel at a time.
                    self._release_edges(cell, member.frozen_edges)
        self._lanes.set_ignored_edges(cell, state.released | state.pending)
        return invited_cells

    def _release_edges(self, cell: Cell, edge_indices: Iterable[int]) -> None:
        """Release those of `edge_indices` that have no cell of an offline operator."""
        edges, released = self._lanes.cells[cell].edges, self._members[cell].released
        offline = self._scope.context.offline
        for index in edge_indices:
            if index not in released and not any(name in offline for name, _ in edges[index].neighbours):
                released.add(index)
                self._scope.counters["released_edge_count"] += 1

    def set_pending_cells(self, cell: Cell, neighbours: Iterable[CellId]) -> None:
        """Make `cell` ignore its frozen edges to `neighbours`, and no longer those of the previous call."""
        edge_indices, state = self._lanes.cells[cell].edge_indices, self._members[cell]
        state.pending = {index for each in neighbours for index in edge_indices.get(each, ())}
        self._lanes.set_ignored_edges(cell, state.released | state.pending)

    def list_released_conflicts(self, values: Mapping[Cell, int]) -> list[Cell]:
        """Return the members whose mask in `values` violates a released edge."""
        lanes = self._lanes
        return [
            cell
            for cell, value in values.items()
            if lanes.violates_edges(
                cell, value, self._members[cell].released & lanes.cells[cell].frozen_edges
            )
        ]
