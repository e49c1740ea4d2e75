"""Extends the conflict graph across links, where a cell has an alias that only the link's ends read."""

from collections.abc import Collection, Mapping, Sequence
from functools import cached_property
from typing import NamedTuple

from chanmesh.search.cliques.conflict_graph import Edge, Vertex, build_vertices
from chanmesh.search.counting.blocks import pad_blocks
from chanmesh.search.problem import Cell, Peer, iterate_bits
from chanmesh.search.scope import AttemptScope
from chanmesh.search.sealing import derive_cell_alias
from chanmesh.wire.fields import Nogood, Slots
from chanmesh.wire.search.counting import CountingRequest


class Neighbour(NamedTuple):
    peer: Peer
    """The other end of the link that defines its alias."""
    edge: Edge
    vertex: Vertex | None
    """None for a cell of `peer`."""


class AliasGraph:
    """Built on demand, without the links to offline peers."""

    def __init__(self, scope: AttemptScope) -> None:
        self._scope = scope
        self._offline = scope.offline_peers
        self._aliases: dict[Vertex, dict[bytes, Peer]] = {}
        self._neighbours: dict[Vertex, dict[bytes, Neighbour]] = {}
        self._capacities: dict[Vertex, list[int]] = {}
        self._unary_nogoods: Mapping[int, Nogood] = {}
        self._rejections: dict[Vertex, dict[int, Nogood]] = {}
        self._offline_conflicts: dict[Vertex, dict[int, str]] = {}
        """For one step, because an epoch can change the values of a peer that only seems to be offline."""

    @cached_property
    def vertices(self) -> dict[Cell, Vertex]:
        return build_vertices(self._scope.problem)

    def update_cells(self, cells: Collection[Cell]) -> None:
        """Replace the vertices of `cells`, which no rule connects to another cell."""
        previous, current = self.vertices, build_vertices(self._scope.problem)
        self.vertices = {cell: each if cell in cells else previous[cell] for cell, each in current.items()}
        self.clear_links()

    def clear_links(self) -> None:
        self._aliases, self._neighbours, self._capacities = {}, {}, {}
        self._unary_nogoods, self._rejections = {}, {}

    def set_unary_nogoods(self, nogoods: Mapping[int, Nogood]) -> None:
        """Take the nogoods that exclude channels of one own cell unconditionally, by wide mask."""
        self._offline_conflicts = {}
        if not self._unary_nogoods.items() <= nogoods.items():
            self._unary_nogoods, self._rejections, self._capacities = {}, {}, {}
        for mask, nogood in nogoods.items():
            if mask not in self._unary_nogoods:
                (cell,) = self._scope.problem.find_cells((mask,))
                channels = (cell.channels[index] for index in iterate_bits(mask >> cell.offset))
                self._rejections.setdefault(self.vertices[cell], {}).update(dict.fromkeys(channels, nogood))
                self._capacities.pop(self.vertices[cell], None)
        self._unary_nogoods = nogoods

    def get_rejections(self, vertex: Vertex) -> Mapping[int, Nogood]:
        """Return the channels of `vertex` that unary nogoods exclude, each with one of those."""
        return self._rejections.get(vertex, {})

    def find_offline_conflicts(self, vertex: Vertex) -> dict[int, str]:
        """Return the channels of `vertex` that offline peers' values exclude, each with one such peer."""
        if vertex not in self._offline_conflicts:
            self._offline_conflicts[vertex] = {
                cell.channels[index]: arc.peer.name
                for cell in (vertex.cells if self._offline else ())
                for arc in cell.arcs
                if arc.peer in self._offline
                for index in iterate_bits(arc.mask)
            }
        return self._offline_conflicts[vertex]

    def list_channels(self, vertex: Vertex) -> Sequence[int]:
        """Return the channels of `vertex` that neither a unary nogood nor an offline peer excludes."""
        rejections, conflicts = self.get_rejections(vertex), self.find_offline_conflicts(vertex)
        return [each for each in vertex.channels if each not in rejections and each not in conflicts]

    def compute_capacity(self, vertex: Vertex, edge: Edge) -> int:
        is_reduced = vertex in self._rejections or self.find_offline_conflicts(vertex)
        return edge.compute_capacity(self.list_channels(vertex)) if is_reduced else edge.capacity

    def _derive_alias(self, peer: Peer, owner: str, cell: str) -> bytes:
        assert peer.key is not None
        return derive_cell_alias(peer.key, self._scope.context.tag, owner, cell)

    def index_shared_vertices(self, peer: Peer) -> dict[bytes, Vertex]:
        """Return the own vertices that have a constraint with `peer`, by their aliases on its link."""
        cells = dict.fromkeys(
            arc.cell for arc in peer.arcs if arc.cell in self.vertices and peer not in self._offline
        )
        operator = self._scope.operator
        return {self._derive_alias(peer, operator, cell.name): self.vertices[cell] for cell in cells}

    def get_aliases(self, vertex: Vertex) -> dict[bytes, Peer]:
        """Return the alias of each cell of `vertex` on each of its links, with the link's other end."""
        if vertex not in self._aliases:
            self._aliases[vertex] = {
                self._derive_alias(arc.peer, self._scope.operator, cell.name): arc.peer
                for cell in vertex.cells
                for arc in cell.arcs
                if arc.peer not in self._offline
            }
        return self._aliases[vertex]

    def get_neighbours(self, vertex: Vertex) -> dict[bytes, Neighbour]:
        """Return the shared cells that a rule or constraint relates to `vertex`, by all their aliases."""
        if vertex not in self._neighbours:
            neighbours = self._neighbours[vertex] = {
                alias: Neighbour(peer, edge, other)
                for other, edge in vertex.edges.items()
                for alias, peer in self.get_aliases(other).items()
            }
            for arc in (arc for cell in vertex.cells for arc in cell.arcs if arc.peer not in self._offline):
                alias = self._derive_alias(arc.peer, arc.peer.name, arc.peer_cell)
                neighbour = neighbours.setdefault(alias, Neighbour(arc.peer, Edge(vertex.channels), None))
                neighbour.edge.add_rule(arc.constraint, arc.index)
        return self._neighbours[vertex]

    def get_capacities(self, vertex: Vertex) -> list[int]:
        """Return the `Edge.capacity` for each neighbour of `vertex`, in increasing order."""
        if vertex not in self._capacities:
            edges = {each.edge for each in self.get_neighbours(vertex).values()}
            self._capacities[vertex] = sorted(self.compute_capacity(vertex, edge) for edge in edges)
        return self._capacities[vertex]

    def translate_blocks(self, initiator: Peer | None, request: CountingRequest, vertex: Vertex) -> Slots:
        """Return the slots of `vertex` for the blocks of `request`, which are of a cell of `initiator`."""
        edge, anchors, blocks = Edge(()), request.anchors, request.conjecture.blocks
        if initiator is None:
            if not self.get_aliases(vertex).keys().isdisjoint(anchors):
                return pad_blocks(blocks)
            for anchor in (each for each in vertex.edges if self.get_aliases(each).keys() & anchors):
                edge = anchor.edges.get(vertex, edge)
        for arc in (arc for cell in vertex.cells for arc in cell.arcs if arc.peer is initiator):
            if self._derive_alias(arc.peer, arc.peer.name, arc.peer_cell) in anchors:
                edge.add_rule(arc.constraint, 1 - arc.index)
        return edge.translate_slots(pad_blocks(blocks))
