"""Answers a counting request with held values and with yes or no, and never with another channel."""

from collections.abc import Iterable, Mapping
from random import Random

from chanmesh.model.channel_sets import ChannelSet, has_channel, unite_sets
from chanmesh.search.counting.aliases import AliasGraph
from chanmesh.search.counting.conflict_graph import Vertex
from chanmesh.search.counting.messages import CellAnswer, CountingReply, CountingRequest
from chanmesh.search.problem import Cell, Peer
from chanmesh.search.scope import AttemptScope
from chanmesh.search.wire_types import BlockClaim, ClaimedCell

SelectedCells = list[tuple[Vertex, ClaimedCell]]


class Responder:
    """A `sender` of None is this agent's own initiator."""

    def __init__(self, scope: AttemptScope, graph: AliasGraph) -> None:
        self._scope = scope
        self._graph = graph
        self._random = Random(scope.seed)
        self._held_values: dict[Vertex, set[int]] = {}
        """The candidate values of each vertex since it was first asked, or since its links last changed."""
        self._suggested: set[tuple[Vertex, int]] = set()

    def record_values(self) -> None:
        for vertex in self._held_values:
            self._get_held_values(vertex)

    def forget_values(self, peer: Peer) -> None:
        """The link to `peer` is new, so the earlier values were not held on it."""
        for vertex in self._graph.index_shared_vertices(peer).values() if self._held_values else ():
            self._held_values.pop(vertex, None)

    def _get_held_values(self, vertex: Vertex) -> set[int]:
        values, channel = self._held_values.setdefault(vertex, set()), vertex.cells[0].channel
        # A candidate is sent only if every cell has a value.
        if (
            channel is not None
            and channel not in values
            and all(cell.channel == channel for cell in vertex.cells)
            and all(cell.value for cell in self._scope.problem.cells.values())
        ):
            values.add(channel)
        return values

    def may_be_overfull(self, vertex: Vertex) -> bool:
        """Return whether `vertex` has as many neighbours as its list has room for, and `min_clique_size`."""
        edges = {each.edge: None for each in self._graph.get_neighbours(vertex).values()}
        min_degree = self._scope.options.min_clique_size - 1
        capacities = sorted(edge.capacity for edge in edges) if len(edges) >= min_degree else []
        return any(degree >= max(capacity, min_degree) for degree, capacity in enumerate(capacities, 1))

    def select_cells(self, sender: Peer | None, request: CountingRequest) -> SelectedCells:
        """Return the cells of `request` that stay in the count, each with the exclusions that hold."""
        graph, blocks, cells = self._graph, request.conjecture.blocks, []
        vertices: Mapping[bytes, Vertex]
        if sender is None:
            unique = dict.fromkeys(graph.vertices.values())
            vertices = {alias: vertex for vertex in unique for alias in graph.get_aliases(vertex)}
        else:
            vertices = graph.index_shared_vertices(sender)
        for cell in request.conjecture.cells:
            vertex = vertices.get(first_alias := cell.aliases[0])
            if vertex is None or not self.may_be_overfull(vertex):
                continue
            aliases, neighbours = graph.get_aliases(vertex), graph.get_neighbours(vertex)
            if blocks:
                pairs = [
                    (each, block) for block in blocks for each in vertex.channels if has_channel(block, each)
                ]
                copies = [alias for alias in cell.aliases[1:] if alias in aliases]
                excluded = [
                    alias
                    for alias in cell.excluded
                    if alias in neighbours and neighbours[alias].edge.forbids_all(pairs)
                ]
                # A cell whose list has room for the whole clique is not needed to overfill it.
                if all(neighbours[alias].edge.capacity < request.clique_size for alias in excluded):
                    cells.append((vertex, ClaimedCell((first_alias, *copies), tuple(excluded))))
            else:
                values = self._get_held_values(vertex)
                excluded = sorted(
                    alias
                    for alias, (peer, edge, sibling) in neighbours.items()
                    if (sibling is None or sender in (None, peer))
                    and any(has_channel(edge.get_conflicts(value), value) for value in values)
                )
                copies = sorted(aliases.keys() - {first_alias})
                cells.append((vertex, ClaimedCell((first_alias, *copies), tuple(excluded))))
        return cells

    def choose_moves(self, request: CountingRequest, cells: SelectedCells) -> dict[Cell, int]:
        """Return a value outside the blocks for each cell that has one, and has held none."""
        moves: dict[Cell, int] = {}
        if not request.conjecture.blocks:
            return moves
        counted = unite_sets(request.conjecture.blocks)
        for vertex, cell in cells:
            if cell not in request.conjecture.cells or _list_outside(self._get_held_values(vertex), counted):
                continue
            channels = _list_outside(vertex.channels, counted)
            if channels := [each for each in channels if (vertex, each) not in self._suggested]:
                self._random.shuffle(channels)
                channel = min(channels, key=lambda each: _has_conflict(vertex, each))
                self._suggested.add((vertex, channel))
                index = vertex.channels.index(channel)
                for linked in vertex.linked:
                    moves.update((each, each.find_value(linked.channels[index])) for each in linked.cells)
        return moves

    def build_reply(self, request: CountingRequest, cells: SelectedCells) -> CountingReply:
        """Answer `request`, and log the claim if all its cells are confined to its blocks."""
        graph, blocks = self._graph, request.conjecture.blocks
        counted, answers, confined_count = unite_sets(blocks), [], 0
        peers: dict[Peer, None] = {}
        for vertex, cell in cells:
            values = sorted(self._get_held_values(vertex))
            is_confined = not _list_outside(vertex.channels, counted)
            if is_confined or _list_outside(values, counted) or cell not in request.conjecture.cells:
                answers.append(CellAnswer(cell, tuple(values)))
                confined_count += is_confined
                peers.update({graph.get_aliases(vertex)[alias]: None for alias in cell.aliases})
                peers.update({graph.get_neighbours(vertex)[alias].peer: None for alias in cell.excluded})
                for arc in (arc for each in vertex.cells for arc in each.arcs if not arc.peer.is_offline):
                    self._scope.disclosure.record_channels(arc.peer, arc.cell, values)
        if not answers or confined_count < len(request.conjecture.cells):
            return CountingReply(request.id, tuple(answers))
        claim = BlockClaim(blocks, tuple([answer.cell for answer in answers]))
        nogood = self._scope.log_nogood((), (), peers, (), claim=claim)
        return CountingReply(request.id, tuple(answers), nogood.id)


def _list_outside(channels: Iterable[int], counted: ChannelSet) -> list[int]:
    return sorted(channel for channel in channels if not has_channel(counted, channel))


def _has_conflict(vertex: Vertex, channel: int) -> bool:
    values = [(cell, cell.find_value(channel)) for cell in vertex.cells]
    return any(arc.mask & value for cell, value in values for arc in cell.arcs)
