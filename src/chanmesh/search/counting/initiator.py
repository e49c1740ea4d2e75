"""Looks for an overfull clique around one vertex, and derives the empty nogood from its members' claims.

Each round selects a clique with more members than its held values have blocks, and asks the members whether
they are confined to those blocks. Every other answer adds a value, or removes an edge or a member, so the
rounds are finite. A member is sent only values of its own neighbours.

Where members differ in width or in how they number channels, no blocks fit all. Once the vertex has held its
whole list, it sends blocks of that list instead, and each member *translates* them through the constraint
that it has with the vertex. Slot aliases tell the initiator only whether two members' translations agree.
"""

from collections.abc import Callable, Generator, Iterable, Mapping, Sequence
from functools import partial

from msgspec.structs import replace

from chanmesh.model.channel_sets import build_set
from chanmesh.search.arc_consistency import compute_mask
from chanmesh.search.cliques.conflict_graph import Edge, Vertex
from chanmesh.search.cliques.footprints import (
    compute_capacity,
    compute_max_demand,
    compute_units,
    count_units,
)
from chanmesh.search.cliques.full_cliques import Candidate, iterate_full_cliques
from chanmesh.search.counting.aliases import AliasGraph
from chanmesh.search.counting.blocks import (
    build_conflict_blocks,
    build_interval_blocks,
    build_partial_blocks,
    build_window_blocks,
    pad_blocks,
)
from chanmesh.search.derivation import Footprint, Premise
from chanmesh.search.problem import Peer
from chanmesh.search.scope import AttemptScope
from chanmesh.wire.fields import BlockClaim, ClaimedCell, Slots
from chanmesh.wire.search.counting import CellAnswer, CountingReply, CountingRequest

Owner = Peer | None
"""None is this agent."""
Replies = dict[Owner, CountingReply]
Ask = Callable[[Mapping[Owner, CountingRequest]], Generator[None, None, Replies]]
"""Sends each owner its request under a new id, and yields until they answer or time out."""
Cells = dict[bytes, ClaimedCell]
"""Cells by their first aliases. The initiator's vertex is the first."""


class CliqueCount:
    def __init__(self, scope: AttemptScope, graph: AliasGraph, vertex: Vertex, ask: Ask) -> None:
        self._scope = scope
        self._graph = graph
        self._vertex = vertex
        self._ask = ask
        self._alias = next(iter(graph.get_aliases(vertex)))
        self._owners: dict[bytes, Owner] = {self._alias: None}
        self._edges: dict[bytes, Edge] = {}
        """The edges to other operators' cells. A rule never shapes a block, which would describe it."""
        for alias, (peer, edge, sibling) in graph.get_neighbours(vertex).items():
            if sibling is None:
                self._owners[alias], self._edges[alias] = peer, edge
            elif alias == next(iter(graph.get_aliases(sibling))):
                self._owners[alias] = None
        self._values: dict[bytes, set[int]] = {alias: set() for alias in self._owners}
        self._anchors: dict[Owner, list[bytes]] = {}
        self._sends_held_values = False

    def refute_clique(self) -> Generator[None, None, None]:
        """Count with the same blocks for all members."""
        topology = yield from self._ask_topology(self._owners)
        edges = [edge for alias, edge in self._edges.items() if alias in topology]
        has_slots = self._vertex.can_guess_slots(sum([len(cell.arcs) for cell in self._vertex.cells]))
        tables = {edge.capacity: edge for edge in edges if has_slots and edge.table_channels}
        guesses: list[Edge | int] = [*tables.values(), *self._list_distances(topology)]
        for guess in guesses:
            footprint = self._build_footprint(guess)
            cells = {
                alias: cell
                for alias, cell in topology.items()
                if alias not in self._edges or self._edges[alias].prevents_overlap(footprint, footprint)
            }
            while (yield from self._run_round(cells, self._build_footprint(guess))):
                pass

    def refute_translated_clique(self) -> Generator[None, None, None]:
        """Count with blocks of the vertex's list, among the neighbours that have been sent all of it."""
        vertex, disclosure = self._vertex, self._scope.disclosure
        for alias, peer in self._graph.get_aliases(vertex).items():
            if any(disclosure.has_sent_values(peer, cell, vertex.channels) for cell in vertex.cells):
                self._anchors.setdefault(peer, []).append(alias)
        edges = [edge for alias, edge in self._edges.items() if self._owners[alias] in self._anchors]
        if len({tuple(map(edge.get_conflicts, vertex.channels)) for edge in edges}) < 2:
            return  # The same blocks fit all.
        self._anchors[None] = list(self._graph.get_aliases(vertex))
        topology = yield from self._ask_topology(
            [alias for alias, owner in self._owners.items() if owner in self._anchors]
        )
        if self._alias not in topology:
            return
        neighbours = self._graph.get_neighbours(vertex)
        for blocks in self._list_own_blocks(topology):
            own_slots = pad_blocks(blocks)
            footprints = {
                alias: Footprint(slots=neighbours[alias].edge.translate_slots(own_slots))
                for alias in topology.keys() - {self._alias}
            } | {self._alias: Footprint(slots=own_slots)}
            yield from self._run_twice(
                partial(self._run_translated_round, dict(topology), footprints, blocks)
            )
        if any(edge.table_channels for edge in edges) and vertex.can_guess_slots(len(edges)):
            self._anchors, self._sends_held_values = {}, True
            yield from self._run_twice(partial(self._run_partial_round, topology))

    def _run_twice(self, run_round: Callable[[], Generator[None, None, bool]]) -> Generator[None, None, None]:
        """A crowded town has many cliques that only look overfull, so a denial earns just one more round."""
        if not self._scope.is_refuted and (yield from run_round()):
            yield from run_round()

    def _list_own_blocks(self, cells: Cells) -> list[Slots]:
        """Return the guesses at the blocks of the vertex's list: disjoint ones, and windows under tables."""
        channels = self._vertex.channels
        guesses = [build_interval_blocks(channels, distance) for distance in self._list_distances(cells)]
        tables = [edge for alias, edge in self._edges.items() if alias in cells and edge.table_channels]
        if tables:
            # Under the narrowest table, a channel conflicts with `width` - 1 others on each side.
            middle = channels[len(channels) // 2]
            count = min(compute_mask(channels, edge.get_conflicts(middle)).bit_count() for edge in tables)
            if (width := (count + 1) // 2) > 1:
                guesses.append(build_window_blocks(channels, width))
        return guesses

    def _run_partial_round(self, cells: Cells) -> Generator[None, None, bool]:
        """Like `_run_round`, with held values as the slots, since a table may have rows only for those."""
        clique = self._find_clique(
            cells, dict.fromkeys(cells, Footprint(slots=self._build_partial_blocks(cells)))
        )
        if not clique or len(blocks := self._build_partial_blocks(clique)) >= len(clique):
            return False
        return (yield from self._ask_clique(cells, clique, blocks))

    def _build_partial_blocks(self, cells: Cells) -> Slots:
        members = [(edge, self._values[alias]) for alias, edge in self._edges.items() if alias in cells]
        return build_partial_blocks(set(self._vertex.channels), members)

    def _list_distances(self, cells: Cells) -> list[int]:
        distances = {edge.distance for alias, edge in self._edges.items() if alias in cells}
        return sorted((distances | {1}) - {0}, reverse=True)

    def _build_footprint(self, guess: Edge | int) -> Footprint:
        """Return the units that a cell occupies if one table, or one distance, holds for the whole clique."""
        if isinstance(guess, int):
            return Footprint(guess)
        channels = set(self._vertex.channels).union(*self._values.values())
        return Footprint(slots=build_conflict_blocks(channels, [guess]))

    def _run_round(self, cells: Cells, footprint: Footprint) -> Generator[None, None, bool]:
        """Ask one clique of `cells`, update `cells` by its answers, and return whether to ask again."""
        capacity = compute_capacity(footprint, self._graph.list_channels(self._vertex))
        if len(cells) * compute_max_demand(footprint) <= capacity:
            return False
        clique = self._find_clique(cells, dict.fromkeys(cells, footprint))
        values = set().union(*(self._values[alias] for alias in clique))
        if not (edges := [self._edges[alias] for alias in clique if alias in self._edges]):
            return False
        if footprint.width:
            blocks = build_interval_blocks(values, footprint.width)
        else:
            blocks = build_conflict_blocks(values, edges)
        if len(blocks) >= len(clique):
            return False
        has_changed = yield from self._ask_clique(cells, clique, blocks)
        return not self._scope.is_refuted and (
            has_changed or any(self._values[alias] - values for alias in clique)
        )

    def _run_translated_round(
        self, cells: Cells, footprints: Mapping[bytes, Footprint], blocks: Slots
    ) -> Generator[None, None, bool]:
        """Like `_run_round`. Each member's demand is the least that its held values have."""
        clique = self._find_clique(cells, footprints)
        for alias, cell in clique.items():
            units = (compute_units(footprints[alias], value) for value in self._values[alias])
            clique[alias] = replace(cell, demand=min(map(count_units, units), default=1))
        if sum(cell.demand for cell in clique.values()) <= len(blocks):
            return False
        return (yield from self._ask_clique(cells, clique, blocks))

    def _find_clique(self, cells: Cells, footprints: Mapping[bytes, Footprint]) -> Cells:
        """Return the largest clique found that overfills its values and the vertex's list, or no cells.

        Its cells keep only the aliases and exclusions that name each other.
        """
        if self._alias not in cells:
            return {}
        options, ordered = self._scope.options, list(cells.values())
        candidates = [Candidate(footprints[alias], list(self._values[alias])) for alias in cells]
        candidates[0] = Candidate(footprints[self._alias], self._graph.list_channels(self._vertex))
        found = iterate_full_cliques(
            candidates, _build_adjacency(ordered), 1, options.max_clique_search_nodes
        )
        members = [ordered[index] for index in max((each.members for each in found), key=len, default=[])]
        aliases = {alias for cell in members for alias in cell.aliases}
        named = {alias for cell in members for alias in cell.excluded}
        return {
            cell.aliases[0]: ClaimedCell(
                (cell.aliases[0], *(alias for alias in cell.aliases[1:] if alias in named)),
                tuple([alias for alias in cell.excluded if alias in aliases]),
            )
            for cell in (members if len(members) >= options.min_clique_size else ())
        }

    def _ask_clique(self, cells: Cells, clique: Cells, blocks: Slots) -> Generator[None, None, bool]:
        """Refute `clique`, or remove what it denies from `cells`. Return whether anything was removed."""
        answers, replies = yield from self._ask_owners(clique, blocks)
        claimed = [answer.claimed for answer in answers.values()]
        adjacency = dict(zip(answers, _build_adjacency(claimed), strict=True))
        claims = {owner: reply.offline_claim or (reply.nogood_id, ()) for owner, reply in replies.items()}
        premises = [
            Premise(nogood_id, self._scope.operator if owner is None else owner.name)
            for owner, (nogood_id, _) in claims.items()
            if nogood_id is not None
        ]
        is_clique = all(mask.bit_count() == len(clique) - 1 for mask in adjacency.values())
        if answers and is_clique and len(premises) == len(replies):
            self._scope.counters["counting_nogood_count"] += 1
            self._scope.log_nogood((), premises, (), {name for _, names in claims.values() for name in names})
            return False
        has_changed = False
        for alias, conjecture in clique.items():
            if alias not in answers:
                del cells[alias]
                has_changed = True
                continue
            failed = set(conjecture.excluded).difference(answers[alias].cell.excluded)
            for index, other in enumerate(answers):
                if not adjacency[alias] >> index & 1:
                    failed.update(set(conjecture.excluded).intersection(clique[other].aliases))
            if failed:
                excluded = tuple([each for each in cells[alias].excluded if each not in failed])
                cells[alias], has_changed = ClaimedCell(cells[alias].aliases, excluded), True
        return has_changed

    def _ask_topology(self, aliases: Iterable[bytes]) -> Generator[None, None, Cells]:
        answers, _ = yield from self._ask_owners({alias: ClaimedCell((alias,), ()) for alias in aliases}, ())
        return {alias: answer.cell for alias, answer in answers.items()}

    def _ask_owners(
        self, cells: Cells, blocks: Slots
    ) -> Generator[None, None, tuple[dict[bytes, CellAnswer], Replies]]:
        """Record the values that the owners of `cells` report, and return their answers."""
        grouped: dict[Owner, list[ClaimedCell]] = {}
        for alias, cell in cells.items():
            grouped.setdefault(self._owners[alias], []).append(cell)
        size = len(cells) if blocks else 0
        replies = yield from self._ask(
            {
                owner: CountingRequest(
                    0,
                    BlockClaim(blocks, tuple(each)),
                    size,
                    tuple(self._anchors.get(owner, ())),
                    self._list_held_values(cells, each),
                )
                for owner, each in grouped.items()
            }
        )
        answers = {}
        for owner, reply in replies.items():
            for answer in reply.answers:
                if (alias := answer.cell.aliases[0]) in cells and self._owners[alias] is owner:
                    answers[alias] = answer
                    self._values[alias].update(answer.values)
        return {alias: answers[alias] for alias in cells if alias in answers}, replies

    def _list_held_values(self, cells: Cells, asked: Sequence[ClaimedCell]) -> tuple[BlockClaim, ...]:
        """Return `CountingRequest.held` for the owner of `asked`: its own values and its neighbours'."""
        named = {alias for cell in asked for alias in (cell.aliases[0], *cell.excluded)}
        return tuple(
            BlockClaim((build_set(self._values[first]),), (ClaimedCell(aliases, ()),))
            for first, cell in (cells.items() if self._sends_held_values else ())
            if (aliases := tuple(filter(named.__contains__, cell.aliases)))
        )


def _build_adjacency(cells: Sequence[ClaimedCell]) -> list[int]:
    """Return the mask of the `cells` that each one excludes or is excluded by."""
    indices = {alias: index for index, cell in enumerate(cells) for alias in cell.aliases}
    adjacency = [0] * len(cells)
    for index, cell in enumerate(cells):
        for other in {indices.get(alias, index) for alias in cell.excluded} - {index}:
            adjacency[index] |= 1 << other
            adjacency[other] |= 1 << index
    return adjacency
