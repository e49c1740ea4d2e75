"""What one member does about the cells outside its region, so that they cannot keep it from a solution.

The weights of an unsatisfiable set of edges keep rising, and the threshold falls with the region's age. So
each such set that has a frozen edge gets a *heavy* one. The member invites its cells. If they do not join, a
cluster *releases* the edge: the lanes ignore it, and a later search repairs it from the other end.
"""

from collections.abc import Iterable, Sequence

from chanmesh.search.hard_regions.local_search.edges import CellId, LaneEdge
from chanmesh.search.scope import AttemptScope

_INVITATION_WAVE_COUNT = 2
"""The waves in which a heavy edge's cells are invited before it is released."""


class Boundary:
    def __init__(self, scope: AttemptScope, edges: Sequence[LaneEdge]) -> None:
        self.released_edges: set[int] = set()
        """The indices of the edges that the lanes ignore while they are frozen."""
        self._scope = scope
        self._edges = edges
        self._heavy_wave_counts: dict[int, int] = {}
        """By edge index: the consecutive waves in which the edge was heavy."""

    def enter_wave(self, heavy_edges: Iterable[int], is_cluster: bool) -> list[CellId]:
        """Release those of `heavy_edges` whose cells have not joined. Return the cells to invite."""
        if not is_cluster:
            self.released_edges.clear()
        counts = self._heavy_wave_counts = {
            index: self._heavy_wave_counts.get(index, 0) + 1
            for index in heavy_edges
            if index not in self.released_edges
        }
        if is_cluster:
            self.release_edges(index for index, count in counts.items() if count > _INVITATION_WAVE_COUNT)
        return [cell for index in counts for cell in self._edges[index].neighbours]

    def release_edges(self, edge_indices: Iterable[int]) -> None:
        """Release those of `edge_indices` that have no cell of an offline operator."""
        for index in edge_indices:
            if index not in self.released_edges and not self._has_offline_cell(index):
                self.released_edges.add(index)
                self._scope.counters["released_edge_count"] += 1

    def _has_offline_cell(self, edge_index: int) -> bool:
        offline = self._scope.context.offline
        return any(operator in offline for operator, _ in self._edges[edge_index].neighbours)
