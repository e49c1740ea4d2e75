"""Extends the conflict graph across links, where a cell has an alias that only the link's ends read."""

from functools import cached_property
from typing import NamedTuple

from chanmesh.search.counting.conflict_graph import Edge, Vertex, build_vertices
from chanmesh.search.problem import Arc, Cell, Peer
from chanmesh.search.scope import AttemptScope
from chanmesh.search.sealing import derive_cell_alias


class Neighbour(NamedTuple):
    """A peer's cell. `arc` is a constraint between it and the vertex, or an own cell that it must equal."""

    arc: Arc
    edge: Edge


class VertexLinks(NamedTuple):
    aliases: dict[bytes, Arc]
    """The alias of each cell of the vertex on each of its links, with a constraint there."""
    neighbours: dict[bytes, Neighbour]


class AliasGraph:
    """Built on demand, without the links to offline peers."""

    def __init__(self, scope: AttemptScope) -> None:
        self._scope = scope
        self._arc_neighbours: dict[Vertex, list[Neighbour]] = {}
        self._links: dict[Vertex, VertexLinks] = {}

    @cached_property
    def vertices(self) -> dict[Cell, Vertex]:
        return build_vertices(self._scope.problem)

    def _derive_alias(self, peer: Peer, owner: str, cell: str) -> bytes:
        assert peer.key is not None
        return derive_cell_alias(peer.key, self._scope.context.tag, owner, cell)

    def index_shared_vertices(self, peer: Peer) -> dict[bytes, Vertex]:
        """Return the own vertices that have a constraint with `peer`, by their aliases on its link."""
        cells, operator = dict.fromkeys(arc.cell for arc in peer.arcs), self._scope.operator
        return {self._derive_alias(peer, operator, cell.name): self.vertices[cell] for cell in cells}

    def _get_arc_neighbours(self, vertex: Vertex) -> list[Neighbour]:
        if vertex not in self._arc_neighbours:
            neighbours: dict[tuple[Peer, str], Neighbour] = {}
            for arc in (arc for cell in vertex.cells for arc in cell.arcs if not arc.peer.is_offline):
                new = Neighbour(arc, Edge(vertex.channels))
                neighbours.setdefault((arc.peer, arc.peer_cell), new).edge.add_rule(arc.constraint, arc.index)
            self._arc_neighbours[vertex] = list(neighbours.values())
        return self._arc_neighbours[vertex]

    def get_links(self, vertex: Vertex) -> VertexLinks:
        """Return the same object until a link that it depends on changes."""
        if vertex not in self._links:
            neighbours = [
                Neighbour(arc, edge)
                for other, edge in vertex.edges.items()
                for arc, tie in self._get_arc_neighbours(other)
                if tie.is_equality
            ]
            neighbours += self._get_arc_neighbours(vertex)
            arcs = (arc for cell in vertex.cells for arc in cell.arcs if not arc.peer.is_offline)
            self._links[vertex] = VertexLinks(
                {self._derive_alias(arc.peer, self._scope.operator, arc.cell.name): arc for arc in arcs},
                {
                    self._derive_alias(each.arc.peer, each.arc.peer.name, each.arc.peer_cell): each
                    for each in neighbours
                },
            )
        return self._links[vertex]

    def update_link(self, peer: Peer) -> None:
        """Forget the links that depend on the old or the new constraints with `peer`."""
        if self._arc_neighbours:
            changed = {self.vertices[arc.cell] for arc in peer.arcs}
            for vertex, neighbours in self._arc_neighbours.items():
                if any(arc.peer is peer for arc, _ in neighbours):
                    changed.add(vertex)
            for vertex in changed:
                self._arc_neighbours.pop(vertex, None)
            self._links = {
                vertex: links
                for vertex, links in self._links.items()
                if vertex not in changed and changed.isdisjoint(vertex.edges)
            }
