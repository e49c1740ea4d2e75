"""Extends the conflict graph across links, where a cell has an alias that only the link's ends read."""

from functools import cached_property
from typing import NamedTuple

from chanmesh.search.learning.conflict_graph import Edge, Vertex, build_vertices
from chanmesh.search.problem import Arc, Cell, Peer
from chanmesh.search.scope import AttemptScope
from chanmesh.search.sealing import derive_cell_alias


class Neighbour(NamedTuple):
    """A peer's cell. `arc` is one of the constraints that `edge` unites."""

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

    def get_links(self, vertex: Vertex) -> VertexLinks:
        """Return the same object until a link of `vertex` changes."""
        if vertex not in self._links:
            aliases, neighbours = self._links[vertex] = VertexLinks({}, {})
            for arc in (arc for cell in vertex.cells for arc in cell.arcs):
                if arc.peer.name not in self._scope.context.offline:
                    aliases[self._derive_alias(arc.peer, self._scope.operator, arc.cell.name)] = arc
                    alias = self._derive_alias(arc.peer, arc.peer.name, arc.peer_cell)
                    neighbour = neighbours.setdefault(alias, Neighbour(arc, Edge(vertex.channels)))
                    neighbour.edge.add_rule(arc.constraint, arc.index)
        return self._links[vertex]

    def update_link(self, peer: Peer) -> None:
        """Forget the links of the vertices that had or now have a constraint with `peer`."""
        if self._links:
            changed = {self.vertices[arc.cell] for arc in peer.arcs}
            self._links = {
                vertex: links
                for vertex, links in self._links.items()
                if vertex not in changed and all(arc.peer is not peer for arc in links.aliases.values())
            }
