"""What one agent's members do about the frozen cells around a region, so that none can keep it unsolved.

The weights of an unsatisfiable set of edges keep rising, and the threshold falls with the region's age. So
each such set that has a frozen edge gets a *heavy* one, whose cells the member invites. If they do not join,
they are *needed*: they start a region of their own, which is coupled to this one (see `coupling`).

A cluster *releases* such an edge instead, unless another cluster has solved its cell. The lanes then ignore
it. That is far cheaper, since the result satisfies most released edges anyway, and backtracking moves most
cells that it does not. A conflict that returns to a repair is never released again, so releases are finite.
"""

from collections import defaultdict
from collections.abc import Callable, Container, Iterable
from dataclasses import dataclass, field

from chanmesh.search.hard_regions.local_search.edges import CellId
from chanmesh.search.hard_regions.local_search.population import Population
from chanmesh.search.hard_regions.regions.coupling import CouplingIndex
from chanmesh.search.problem import Cell
from chanmesh.search.scope import AttemptScope
from chanmesh.wire.search.regions import Plan, Reach

_INVITATION_WAVE_COUNT = 2
"""The waves in which a heavy edge's cells are invited before they are needed, or the edge is released."""
_HUB_EDGE_COUNT = 48
"""A member of a growing town has fewer frozen edges."""
_ARBITRARY_WEIGHT_FACTOR = 0.25
"""Of the threshold at a cell without a channel to keep, whose frozen neighbours have arbitrary channels."""


@dataclass(slots=True)
class _MemberEdges:
    """The state of one member's frozen edges, by edge index."""

    released: set[int] = field(default_factory=set)
    heavy_wave_counts: dict[int, int] = field(default_factory=dict)
    """The consecutive waves in which each edge was heavy."""
    solved_waves: dict[int, int] = field(default_factory=dict)
    """The first wave in which each edge was frozen at another cluster's result."""


class Boundary:
    def __init__(self, scope: AttemptScope, lanes: Population, index: CouplingIndex) -> None:
        self.invited_cells: list[CellId] = []
        """The cells on the heavy edges of this wave, until the next tick invites them."""
        self.needed_cells: set[CellId] = set()
        self._scope = scope
        self._lanes = lanes
        self._index = index
        self._members: dict[Cell, _MemberEdges] = defaultdict(_MemberEdges)

    def reset_cell(self, cell: Cell) -> None:
        """`cell` has left the region, or its edges have new indices."""
        self._members.pop(cell, None)
        if self.invited_cells:  # An edit may have removed one of them, or its operator's link.
            neighbours = {each for member in self._lanes.cells.values() for each in member.edge_indices}
            self.invited_cells = [each for each in self.invited_cells if each in neighbours]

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
        member, state = self._lanes.cells[cell], self._members[cell]
        coupled_edges = self._select_edges(cell, coupled_cells.__contains__)
        solved_edges = self._select_edges(cell, self._index.is_solved) - coupled_edges
        state.solved_waves = {index: state.solved_waves.get(index, plan.wave) for index in solved_edges}
        releasable_edges = self._find_releasable_edges(cell, plan, coupled_edges) - solved_edges
        state.released &= releasable_edges
        # A full region invites no cell, so it cannot learn which ones refuse.
        counts = state.heavy_wave_counts = {
            index: state.heavy_wave_counts.get(index, 0) + 1
            for index in (self._list_heavy_edges(cell, plan) if plan.growth else ())
        }
        refused_edges = {index for index, count in counts.items() if count > _INVITATION_WAVE_COUNT}
        self._release_edges(cell, refused_edges & releasable_edges)
        # A hub's cell would bring in hundreds of cells, and its edges become heavy one channel at a time.
        is_hub_cell = 2 * len(releasable_edges) > len(member.edges)
        is_arbitrary = len(releasable_edges) >= _HUB_EDGE_COUNT and not self._has_channel(cell)
        if is_hub_cell and (state.released or is_arbitrary):
            self._release_edges(cell, releasable_edges)
        for index in counts.keys() - (releasable_edges if is_hub_cell else state.released):
            neighbours = member.edges[index].neighbours
            self.invited_cells += neighbours
            if index in refused_edges:
                self.needed_cells.update(neighbours)
        isolated_edges = coupled_edges | solved_edges if plan.is_isolated else set()
        self._lanes.set_ignored_edges(cell, state.released | isolated_edges)

    def _has_channel(self, cell: Cell) -> bool:
        """Return whether `cell` has a channel to keep, and so probably its neighbours too."""
        return bool(cell.initial_value) or cell in self._scope.solved_cells or not self._scope.context.is_cold

    def _select_edges(self, cell: Cell, is_selected: Callable[[CellId], bool]) -> set[int]:
        """Return the frozen edges of `cell` that have a selected neighbour."""
        member = self._lanes.cells[cell]
        return {
            index for index in member.frozen_edges if any(map(is_selected, member.edges[index].neighbours))
        }

    def _find_releasable_edges(self, cell: Cell, plan: Plan, coupled_edges: set[int]) -> set[int]:
        if not plan.is_cluster or plan.reach is Reach.CLUSTERS:
            return set()
        member, returned_cells = self._lanes.cells[cell], self._index.returned_cells
        if cell in self._scope.solved_cells:
            assignment = self._scope.assignment
            returned_cells.update(
                (arc.peer.name, arc.peer_cell) for arc in cell.arcs if arc in assignment.violated_arcs
            )
            returned_cells.update(each for index in coupled_edges for each in member.edges[index].neighbours)
            if cell in assignment.unchecked_cells:
                operator = self._scope.operator
                returned_cells.update((operator, each.name) for _, _, cells in cell.rules for each in cells)
        return member.frozen_edges - coupled_edges - self._select_edges(cell, returned_cells.__contains__)

    def _list_heavy_edges(self, cell: Cell, plan: Plan) -> list[int]:
        """The threshold of an edge to a solved cell starts anew, since waking that can cost a whole town."""
        options, solved_waves = self._scope.options.regions, self._members[cell].solved_waves
        indices = []
        for first_wave in {0, *solved_waves.values()}:
            factor = 1 if first_wave or self._has_channel(cell) else _ARBITRARY_WEIGHT_FACTOR
            factor *= 0.5 ** ((plan.wave - first_wave) / options.heavy_weight_half_life)
            heavy_edges = self._lanes.list_heavy_edges(cell, 1 + factor * options.heavy_weight)
            indices += [index for index in heavy_edges if solved_waves.get(index, 0) == first_wave]
        return indices

    def _release_edges(self, cell: Cell, edge_indices: Iterable[int]) -> None:
        """Release those of `edge_indices` that have no cell of an offline operator."""
        edges, released = self._lanes.cells[cell].edges, self._members[cell].released
        offline = self._scope.context.offline
        for index in edge_indices:
            if index not in released and not any(name in offline for name, _ in edges[index].neighbours):
                released.add(index)
                self._scope.counters["released_edge_count"] += 1
