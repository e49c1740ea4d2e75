"""Looks for an overfull clique around one vertex, and derives the empty nogood from its members' claims.

Each round selects a clique with more members than its held values have blocks, and asks the members whether
they are confined to those blocks. Every other answer adds a value, or removes an edge or a member, so the
rounds are finite. A member is sent only values of its own neighbours.
"""

from collections.abc import Callable, Generator, Mapping, Sequence

from chanmesh.search.counting.aliases import AliasGraph
from chanmesh.search.counting.blocks import build_conflict_blocks, build_interval_blocks
from chanmesh.search.counting.conflict_graph import Edge, Vertex
from chanmesh.search.counting.footprints import compute_capacity, compute_max_demand
from chanmesh.search.counting.full_cliques import Candidate, iterate_full_cliques
from chanmesh.search.counting.messages import CountingReply
from chanmesh.search.derivation import Footprint, Premise
from chanmesh.search.problem import Peer
from chanmesh.search.scope import AttemptScope
from chanmesh.search.wire_types import BlockClaim, ClaimedCell

Owner = Peer | None
"""None is this agent."""
Replies = dict[Owner, CountingReply]
Ask = Callable[[Mapping[Owner, BlockClaim], int], Generator[None, None, Replies]]
"""Sends each owner its conjecture with the size of the clique, and yields until they answer or time out."""
Cells = dict[bytes, ClaimedCell]
"""By their first aliases. The initiator's vertex is the first."""


class CliqueCount:
    def __init__(self, scope: AttemptScope, graph: AliasGraph, vertex: Vertex, ask: Ask) -> None:
        self._scope = scope
        self._vertex = vertex
        self._ask = ask
        self._alias = next(iter(graph.get_aliases(vertex)))
        self._owners: dict[bytes, Owner] = {self._alias: None}
        self._edges: dict[bytes, Edge] = {}
        """To the other operators' cells. A rule never shapes a block, because that would describe it."""
        for alias, (peer, edge, sibling) in graph.get_neighbours(vertex).items():
            if sibling is None:
                self._owners[alias], self._edges[alias] = peer, edge
            elif alias == next(iter(graph.get_aliases(sibling))):
                self._owners[alias] = None
        self._values: dict[bytes, set[int]] = {alias: set() for alias in self._owners}

    def refute_clique(self) -> Generator[None, None, None]:
        blank = {alias: ClaimedCell((alias,), ()) for alias in self._owners}
        topology, _ = yield from self._ask_owners(blank, ())
        edges = [edge for alias, edge in self._edges.items() if alias in topology]
        tables = {edge.capacity: edge for edge in edges if edge.table_channels}
        distances = sorted({1, *(edge.distance for edge in edges)} - {0}, reverse=True)
        guesses: list[Edge | int] = [*tables.values(), *distances]
        for guess in guesses:
            footprint = self._build_footprint(guess)
            cells = {
                alias: cell
                for alias, cell in topology.items()
                if alias not in self._edges or self._edges[alias].prevents_overlap(footprint, footprint)
            }
            while (yield from self._run_round(cells, self._build_footprint(guess))):
                pass

    def _build_footprint(self, guess: Edge | int) -> Footprint:
        """Return the units that a cell occupies if one table, or one distance, holds for the whole clique."""
        if isinstance(guess, int):
            return Footprint(guess)
        channels = set(self._vertex.channels).union(*self._values.values())
        return Footprint(slots=build_conflict_blocks(channels, [guess]))

    def _run_round(self, cells: Cells, footprint: Footprint) -> Generator[None, None, bool]:
        """Ask one clique of `cells`, update `cells` by its answers, and return whether to ask again."""
        clique = self._find_clique(cells, footprint)
        values = set().union(*(self._values[alias] for alias in clique))
        if not (edges := [self._edges[alias] for alias in clique if alias in self._edges]):
            return False
        if footprint.width:
            blocks = build_interval_blocks(values, footprint.width)
        else:
            blocks = build_conflict_blocks(values, edges)
        if len(blocks) >= len(clique):
            return False
        answers, replies = yield from self._ask_owners(clique, blocks)
        if answers.keys() == clique.keys() and _is_clique(answers):
            premises = [
                Premise(reply.nogood_id, self._scope.operator if owner is None else owner.name)
                for owner, reply in replies.items()
                if reply.nogood_id is not None
            ]
            if len(premises) == len(replies):
                self._scope.counters["counting_nogood_count"] += 1
                self._scope.log_nogood((), premises, (), ())
                return False
        has_changed = any(self._values[alias] - values for alias in clique)
        for alias, conjecture in clique.items():
            if alias not in answers:
                del cells[alias]
                has_changed = True
            elif failed := set(conjecture.excluded).difference(answers[alias].excluded):
                excluded = tuple([each for each in cells[alias].excluded if each not in failed])
                cells[alias], has_changed = ClaimedCell(cells[alias].aliases, excluded), True
        return has_changed

    def _find_clique(self, cells: Cells, footprint: Footprint) -> Cells:
        """Return the largest clique found that overfills its values and the vertex's list, or no cells.

        Its cells keep only the aliases and exclusions that name each other.
        """
        options, channels = self._scope.options, self._vertex.channels
        max_demand = len(cells) * compute_max_demand(footprint)
        if self._alias not in cells or max_demand <= compute_capacity(footprint, channels):
            return {}
        candidates = [Candidate(footprint, list(self._values[alias])) for alias in cells]
        candidates[0] = Candidate(footprint, channels)
        ordered = list(cells.values())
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

    def _ask_owners(
        self, cells: Cells, blocks: tuple[tuple[int, ...], ...]
    ) -> Generator[None, None, tuple[Cells, Replies]]:
        """Record the values that the owners of `cells` report, and return their answers."""
        grouped: dict[Owner, list[ClaimedCell]] = {}
        for alias, cell in cells.items():
            grouped.setdefault(self._owners[alias], []).append(cell)
        conjectures = {owner: BlockClaim(blocks, tuple(each)) for owner, each in grouped.items()}
        replies = yield from self._ask(conjectures, len(cells) if blocks else 0)
        answers: Cells = {}
        for owner, reply in replies.items():
            for answer in reply.answers:
                if (alias := answer.cell.aliases[0]) in cells and self._owners[alias] is owner:
                    answers[alias] = answer.cell
                    self._values[alias].update(answer.values)
        return {alias: answers[alias] for alias in cells if alias in answers}, replies


def _build_adjacency(cells: Sequence[ClaimedCell]) -> list[int]:
    """Return the mask of the `cells` that each one excludes or is excluded by."""
    indices = {alias: index for index, cell in enumerate(cells) for alias in cell.aliases}
    adjacency = [0] * len(cells)
    for index, cell in enumerate(cells):
        for other in {indices.get(alias, index) for alias in cell.excluded} - {index}:
            adjacency[index] |= 1 << other
            adjacency[other] |= 1 << index
    return adjacency


def _is_clique(cells: Cells) -> bool:
    return all(mask.bit_count() == len(cells) - 1 for mask in _build_adjacency(list(cells.values())))
