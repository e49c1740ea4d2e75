"""Answers a counting request with held values and with yes or no, and never with another channel."""

from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from functools import cache, partial
from random import Random
from typing import NamedTuple

from chanmesh.model.channel_sets import ChannelSet, has_channel, unite_sets
from chanmesh.search.cliques.conflict_graph import Vertex
from chanmesh.search.counting.aliases import AliasGraph
from chanmesh.search.counting.blocks import restrict_blocks
from chanmesh.search.problem import Cell, Peer
from chanmesh.search.scope import AttemptScope
from chanmesh.search.sealing import derive_slot_alias
from chanmesh.wire.fields import BlockClaim, ClaimedCell, Nogood, Slots
from chanmesh.wire.search.counting import CellAnswer, CountingReply, CountingRequest


class SelectedCell(NamedTuple):
    vertex: Vertex
    cell: ClaimedCell
    """The cell, with the exclusions that hold."""
    slots: Slots = ()
    excluded_slots: Sequence[tuple[bytes, Slots]] = ()
    """For the aliases in `cell.excluded`: the slots that each never shares with it."""


SelectedCells = list[SelectedCell]


class Responder:
    """A `sender` of None is this agent's own initiator."""

    def __init__(self, scope: AttemptScope, graph: AliasGraph) -> None:
        self._scope = scope
        self._graph = graph
        self._random = Random(scope.seed)
        self._held_values: dict[Vertex, set[int]] = {}
        """The candidate values of each vertex since it was first asked, or since its links last changed."""
        self._reported_counts: dict[Vertex, int] = {}
        """How many of its held values are in the disclosure record."""
        self._suggested: set[tuple[Vertex, int]] = set()
        self._recorded_state: int | None = None
        """The `Assignment.state` at the last `record_values`."""

    def record_values(self) -> None:
        """Call it in each step. Beside a region, the candidate rests for thousands of those."""
        if (state := self._scope.assignment.state) != self._recorded_state:
            self._recorded_state = state
            for vertex in self._held_values:
                self._get_held_values(vertex)

    def forget_values(self, peer: Peer) -> None:
        """The link to `peer` is new, so the earlier values were not held on it."""
        self._reported_counts = {}
        for vertex in self._graph.index_shared_vertices(peer).values() if self._held_values else ():
            self._held_values.pop(vertex, None)

    def forget_cells(self, cells: Collection[Cell]) -> None:
        """The vertices of `cells` were replaced."""
        self._reported_counts, self._recorded_state = {}, None
        self._held_values = {
            key: each for key, each in self._held_values.items() if key.cells[0] not in cells
        }
        self._suggested = {each for each in self._suggested if each[0].cells[0] not in cells}

    def _get_held_values(self, vertex: Vertex) -> set[int]:
        assignment = self._scope.assignment
        values, channel = self._held_values.setdefault(vertex, set()), assignment.channels[vertex.cells[0]]
        # A candidate is sent only if every cell has a value.
        if (
            channel is not None
            and channel not in values
            and all(assignment.channels[cell] == channel for cell in vertex.cells)
            and all(assignment.values.values())
        ):
            values.add(channel)
        if len(values) < len(vertex.channels) and self._has_sent_list(vertex):
            values.update(vertex.channels)
        return values

    def _has_sent_list(self, vertex: Vertex) -> bool:
        """Return whether the searches have sent each online neighbour of `vertex` all of its channels."""
        scope = self._scope
        return not scope.disclosure.exhausted_cells.isdisjoint(vertex.cells) and all(
            scope.disclosure.has_sent_values(arc.peer, cell, vertex.channels)
            for cell in vertex.cells
            for arc in cell.arcs
            if arc.peer not in scope.offline_peers
        )

    def _list_counted_values(self, vertex: Vertex) -> list[int]:
        """Return the held values of `vertex` that no unary nogood excludes."""
        return sorted(self._get_held_values(vertex).difference(self._graph.get_rejections(vertex)))

    def may_be_overfull(self, vertex: Vertex, is_translated: bool) -> bool:
        """Return whether `vertex` has enough neighbours for `min_clique_size`, and to fill its list.

        If `is_translated`, a neighbour may be wider, and take twice the room.
        """
        if not vertex.is_countable([arc.constraint for cell in vertex.cells for arc in cell.arcs]):
            return False
        capacities, min_degree = self._graph.get_capacities(vertex), self._scope.options.min_clique_size - 1
        if len(capacities) < min_degree:
            return False
        if is_translated:
            return sum(2 / max(1, capacity) for capacity in capacities) >= 1
        return any(degree >= max(capacity, min_degree) for degree, capacity in enumerate(capacities, 1))

    def select_cells(self, sender: Peer | None, request: CountingRequest) -> SelectedCells:
        """Return the cells of `request` that stay in the count."""
        graph, cells = self._graph, []
        vertices: Mapping[bytes, Vertex]
        if sender is None:
            unique = dict.fromkeys(graph.vertices.values())
            vertices = {alias: vertex for vertex in unique for alias in graph.get_aliases(vertex)}
        else:
            vertices = graph.index_shared_vertices(sender)
        blocks = request.conjecture.blocks
        translate = cache(partial(graph.translate_blocks, sender, request))
        for cell in request.conjecture.cells:
            vertex = vertices.get(first_alias := cell.aliases[0])
            if vertex is None or not self.may_be_overfull(vertex, request.has_slots):
                continue
            neighbours = graph.get_neighbours(vertex)
            if blocks:
                selected = self._check_exclusions(request, translate, vertex, cell)
                # A cell whose list has room for the whole clique is not needed to overfill it.
                edges = (neighbours[alias].edge for alias in selected.cell.excluded)
                capacities = (graph.compute_capacity(vertex, edge) for edge in edges)
                if request.has_slots or all(capacity < request.clique_size for capacity in capacities):
                    cells.append(selected)
            else:
                values = self._get_held_values(vertex)
                excluded = sorted(
                    alias
                    for alias, (peer, edge, sibling) in neighbours.items()
                    if (sibling is None or sender in (None, peer))
                    and (request.has_slots or not values.isdisjoint(edge.exclusive_channels))
                )
                copies = sorted(graph.get_aliases(vertex).keys() - {first_alias})
                cells.append(SelectedCell(vertex, ClaimedCell((first_alias, *copies), tuple(excluded))))
        return cells

    def _check_exclusions(
        self,
        request: CountingRequest,
        translate: Callable[[Vertex], Slots],
        vertex: Vertex,
        cell: ClaimedCell,
    ) -> SelectedCell:
        """Guess the slots of each neighbour that `cell` names, and keep those that `vertex` excludes."""
        graph, anchors, blocks = self._graph, request.anchors, request.conjecture.blocks
        aliases, neighbours = graph.get_aliases(vertex), graph.get_neighbours(vertex)
        held = {alias: each.blocks for each in request.held for one in each.cells for alias in one.aliases}
        if held:
            slots = restrict_blocks(blocks, held.get(cell.aliases[0], ()))
        else:
            slots = translate(vertex) if anchors else blocks
        occupied = [
            (channel, index)
            for index, slot in enumerate(slots)
            for channel in vertex.channels
            if has_channel(slot, channel)
        ]
        excluded = []
        for alias in filter(neighbours.__contains__, cell.excluded):
            (_, edge, sibling), guesses = neighbours[alias], [slots]
            if held:
                guesses = [restrict_blocks(blocks, held.get(alias, ()))]
            elif (
                anchors and sibling is not None
            ):  # The initiator has this link's key, so no rule may shape it.
                guesses = [translate(sibling)]
            elif anchors:
                guesses.append(edge.translate_slots(slots))
            for guess in dict.fromkeys(guesses):
                if edge.forbids_all((channel, guess[index]) for channel, index in occupied):
                    excluded.append((alias, guess))
        copies = [alias for alias in cell.aliases[1:] if alias in aliases]
        checked = ClaimedCell((cell.aliases[0], *copies), tuple(dict(excluded)), cell.demand)
        return SelectedCell(vertex, checked, slots, excluded)

    def choose_moves(self, request: CountingRequest, cells: SelectedCells) -> dict[Cell, int]:
        """Return a value outside the blocks for each cell that has one, and has held none."""
        moves: dict[Cell, int] = {}
        if request.has_slots or not request.conjecture.blocks:
            return moves
        counted = unite_sets(request.conjecture.blocks)
        for vertex, cell, *_ in cells:
            if cell not in request.conjecture.cells or _list_outside(
                self._list_counted_values(vertex), counted
            ):
                continue
            channels = _list_outside(self._graph.list_channels(vertex), counted)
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
        answers, confined_count = [], 0
        premises: dict[bytes, Nogood] = {}
        offline: set[str] = set()
        for selected in cells:
            vertex, cell, slots, _ = selected
            values, counted = self._list_counted_values(vertex), unite_sets(slots)
            needed = self._prove_confinement(selected) if blocks else None
            is_confined = needed is not None
            premises.update((each.id, each) for each in needed or () if isinstance(each, Nogood))
            offline.update(each for each in needed or () if isinstance(each, str))
            if is_confined or _list_outside(values, counted) or cell not in request.conjecture.cells:
                claimed = (
                    self._derive_slot_aliases(selected, blocks) if request.has_slots and blocks else cell
                )
                answers.append(CellAnswer(cell, tuple(values), claimed))
                confined_count += is_confined
                if self._reported_counts.get(vertex) != len(held := sorted(self._get_held_values(vertex))):
                    self._reported_counts[vertex] = len(held)
                    for arc in (arc for each in vertex.cells for arc in each.arcs):
                        if arc.peer not in self._scope.offline_peers:
                            self._scope.disclosure.record_channels(arc.peer, arc.cell, held)
        if not (answers and blocks) or confined_count < len(request.conjecture.cells):
            return CountingReply(request.id, tuple(answers))
        peers: dict[Peer, None] = {}
        for vertex, cell, *_ in cells:
            peers.update({graph.get_aliases(vertex)[alias]: None for alias in cell.aliases})
            peers.update({graph.get_neighbours(vertex)[alias].peer: None for alias in cell.excluded})
        claim = BlockClaim(blocks, tuple([answer.claimed for answer in answers]))
        named = [each.slots for each in cells] + [slots for each in cells for _, slots in each.excluded_slots]
        claim_slots = tuple(dict.fromkeys(named if request.has_slots else ()))
        nogood = self._scope.log_nogood(
            (), list(premises.values()), peers, offline, claim=claim, claim_slots=claim_slots
        )
        if offline:
            return CountingReply(request.id, tuple(answers), None, (nogood.id, nogood.offline))
        return CountingReply(request.id, tuple(answers), nogood.id)

    def _prove_confinement(self, selected: SelectedCell) -> list[Nogood | str] | None:
        """Return the unary nogoods and offline peers that exclude all channels in too few slots, or None."""
        vertex, cell, slots, _ = selected
        rejections: dict[int, Nogood | str] = {
            **self._graph.find_offline_conflicts(vertex),
            **self._graph.get_rejections(vertex),
        }
        reasons = []
        for channel in vertex.channels:
            if sum([has_channel(slot, channel) for slot in slots]) < cell.demand:
                if channel not in rejections:
                    return None
                reasons.append(rejections[channel])
        return reasons

    def _derive_slot_aliases(self, selected: SelectedCell, blocks: Slots) -> ClaimedCell:
        vertex, cell, own_slots, excluded_slots = selected
        peers, neighbours = self._graph.get_aliases(vertex), self._graph.get_neighbours(vertex)

        def derive_alias(peer: Peer, alias: bytes, slots: Slots) -> bytes:
            assert peer.key is not None
            return derive_slot_alias(peer.key, alias, blocks, slots)

        return ClaimedCell(
            tuple([derive_alias(peers[alias], alias, own_slots) for alias in cell.aliases]),
            tuple(
                sorted(derive_alias(neighbours[alias].peer, alias, slots) for alias, slots in excluded_slots)
            ),
            cell.demand,
        )


def _list_outside(channels: Iterable[int], counted: ChannelSet) -> list[int]:
    return sorted(channel for channel in channels if not has_channel(counted, channel))


def _has_conflict(vertex: Vertex, channel: int) -> bool:
    values = [(cell, cell.find_value(channel)) for cell in vertex.cells]
    return any(arc.mask & value for cell, value in values for arc in cell.arcs)
