"""Looks for an overfull clique around a vertex that keeps having dead ends, and derives the empty nogood.

Each round asks the owners of the remaining candidates about one conjecture. A candidate leaves when the
cliques that it may be in demand no more than its own channels or the vertex's can hold. Channels are only
named among the candidates that survive this.
"""

from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from chanmesh.search.counting.aliases import AliasGraph
from chanmesh.search.counting.candidates import Statements, append_slots, build_adjacency, build_conjectures
from chanmesh.search.counting.claims import (
    Statement,
    decode_claim,
    encode_claim,
    evaluate_conjecture,
    list_peers,
)
from chanmesh.search.counting.conflict_graph import Vertex
from chanmesh.search.counting.conjectures import NO_FOOTPRINT, iterate_conjectures
from chanmesh.search.counting.footprints import compute_capacity, compute_max_demand, compute_units
from chanmesh.search.counting.full_cliques import (
    Candidate,
    FullClique,
    bound_clique_demand,
    iterate_full_cliques,
)
from chanmesh.search.counting.messages import MAX_RELAY_COUNT, Stage
from chanmesh.search.counting.requests import RequestScheduler, Task
from chanmesh.search.derivation import Certificate, CountedCell
from chanmesh.search.problem import Arc, Peer, iterate_bits
from chanmesh.search.scope import AttemptScope
from chanmesh.search.wire_types import Footprint, Nogood


class _Member(NamedTuple):
    alias: bytes
    source: Vertex | Arc
    """An own vertex, or a constraint with the peer's cell."""


class CliqueCount:
    """One run of the protocol for `vertex`. Each round waits at most `timeout_s` for its replies."""

    def __init__(
        self,
        scope: AttemptScope,
        graph: AliasGraph,
        scheduler: RequestScheduler,
        vertex: Vertex,
        seen_values: Iterable[tuple[Arc, int]],
        timeout_s: float,
    ) -> None:
        self._scope = scope
        self._graph = graph
        self._scheduler = scheduler
        self._vertex = vertex
        self._timeout_s = timeout_s
        self._seen_values: dict[Arc, list[int]] = {}
        for arc, channel in seen_values:
            self._seen_values.setdefault(arc, []).append(channel)
        self._links = {each: graph.get_links(each) for each in (vertex, *vertex.edges)}
        self._own = {next(iter(aliases)): each for each, (aliases, _) in self._links.items() if aliases}
        self._members = [_Member(alias, each) for alias, each in self._own.items()]
        self._members += [_Member(alias, arc) for alias, (arc, _) in self._links[vertex].neighbours.items()]
        self._premises: dict[Peer, Nogood] = {}
        """The answers of the last round."""

    def refute_clique(self) -> Task[None]:
        """Test the conjectures with widths and those with slots concurrently."""
        vertex, indices = self._vertex, range(len(self._members))
        if not self._links[vertex].aliases:
            return
        edges = [vertex.edges[each] for each in self._own.values() if each is not vertex]
        edges += [edge for _, edge in self._links[vertex].neighbours.values()]
        with_widths, with_slots = [], []
        for guess in iterate_conjectures(vertex.channels, edges):
            if guess[0].width:
                with_widths.append(guess)
            else:
                with_slots.append(
                    [guess[each] if self._may_show_channels(each) else NO_FOOTPRINT for each in indices]
                )
        # Slots can name a neighbour's channels, which a relaying operator must not see.
        tasks = [self._test_conjectures(with_widths, MAX_RELAY_COUNT), self._test_conjectures(with_slots, 0)]
        while tasks := self._scheduler.resume_tasks(tasks):
            yield

    def _test_conjectures(self, conjectures: Iterable[Sequence[Footprint]], relay_count: int) -> Task[None]:
        topology: Statements = {}
        for footprints in conjectures:
            demands = list(filter(None, map(compute_max_demand, footprints)))
            is_large = len(demands) >= self._scope.options.min_clique_size
            if not is_large or sum(demands) <= compute_capacity(footprints[0], self._vertex.channels):
                continue
            if not topology:
                blank = [Statement((alias,), NO_FOOTPRINT, {}) for alias, _ in self._members]
                topology = yield from self._ask_owners(dict(enumerate(blank)), Stage.TOPOLOGY, relay_count)
                adjacency = build_adjacency(topology, len(footprints))
            if (yield from self._narrow_candidates(footprints, topology, adjacency, relay_count)):
                return

    def _may_show_channels(self, index: int) -> bool:
        """Return whether the owner of candidate `index` receives the vertex's values."""
        source = self._members[index].source
        return isinstance(source, Vertex) or source.cell in self._vertex.cells

    def _narrow_candidates(
        self, footprints: Sequence[Footprint], answers: Statements, adjacency: list[int], relay_count: int
    ) -> Task[bool]:
        """Return whether the empty nogood follows from the `footprints`, starting from the topology."""
        previous_bounds, contributors = None, {0}
        while True:
            bounds = self._bound_cliques(footprints, answers, adjacency)
            conjectures = build_conjectures(footprints, answers, bounds)
            if not bounds or not self._find_clique(
                self._estimate_channels(footprints, conjectures), adjacency
            ):
                return False
            if bounds != previous_bounds:
                answers = yield from self._ask_owners(conjectures, Stage.EXCLUSIONS, relay_count)
                previous_bounds, adjacency = bounds, build_adjacency(answers, len(footprints))
            elif uncovered := self._list_uncovered(footprints, bounds.keys() - contributors):
                contributors.add(index := max(uncovered, key=lambda each: (bounds[each], each)))
                answer = yield from self._ask_owners({index: conjectures[index]}, Stage.SLOTS, relay_count)
                if index in answer:
                    previous_bounds, footprints = None, append_slots(footprints, answers, answer[index])
            else:
                return (yield from self._prove_clique(footprints, answers, bounds, relay_count))

    def _prove_clique(
        self,
        footprints: Sequence[Footprint],
        answers: Statements,
        bounds: Mapping[int, int],
        relay_count: int,
    ) -> Task[bool]:
        """Ask the candidates in `bounds` for their channels, and return whether the empty nogood follows."""
        while True:
            conjectures = {
                index: conjecture._replace(channels=self._conjecture_channels(index, footprints))
                for index, conjecture in build_conjectures(footprints, answers, bounds).items()
            }
            answers = yield from self._ask_owners(conjectures, Stage.CHANNELS, relay_count)
            if not (clique := self._find_clique(answers, build_adjacency(answers, len(footprints)))):
                return False
            if len(clique.members) == len(bounds):
                return self._derive_refutation(clique, answers)
            # Claims about the clique alone keep other constraints out of the explanation.
            bounds = {index: bounds[index] for index in clique.members}

    def _bound_cliques(
        self, footprints: Sequence[Footprint], statements: Statements, adjacency: Sequence[int]
    ) -> dict[int, int]:
        """Return a bound of the demand of each candidate's cliques, if they may overfill candidate 0."""
        demands = list(map(compute_max_demand, footprints))
        capacity = compute_capacity(footprints[0], self._vertex.channels)
        remaining = sum([1 << index for index in statements if demands[index]]) & (adjacency[0] | 1)
        while remaining & 1:
            bounds, previous = {}, remaining
            for index in iterate_bits(remaining):
                neighbours = remaining & adjacency[index]
                bounds[index] = demands[index] + bound_clique_demand(neighbours, adjacency, demands)
                is_large = neighbours.bit_count() + 1 >= self._scope.options.min_clique_size
                if not is_large or bounds[index] <= capacity:
                    remaining ^= 1 << index
            if remaining == previous:
                return bounds
        return {}

    def _conjecture_channels(self, index: int, footprints: Sequence[Footprint]) -> tuple[int, ...]:
        """Return the vertex's channels if candidate `index` has its footprint, and else none."""
        is_alike = footprints[index] == footprints[0] and self._may_show_channels(index)
        return tuple(sorted(self._vertex.channels)) if is_alike else ()

    def _list_known_channels(self, index: int) -> Sequence[int]:
        source = self._members[index].source
        if isinstance(source, Vertex):
            return source.channels
        return (
            [] if source.peer_channel is None else [source.peer_channel, *self._seen_values.get(source, ())]
        )

    def _list_uncovered(self, footprints: Sequence[Footprint], indices: Iterable[int]) -> list[int]:
        """Return the candidates among `indices` with a known channel that occupies no unit."""
        return [
            index
            for index in indices
            if not all(compute_units(footprints[index], each) for each in self._list_known_channels(index))
        ]

    def _estimate_channels(self, footprints: Sequence[Footprint], conjectures: Statements) -> Statements:
        """Add the known channels. A clique that is not overfull with so few is not overfull at all."""
        estimates = {}
        for index, conjecture in conjectures.items():
            channels = {*self._conjecture_channels(index, footprints), *self._list_known_channels(index)}
            covered = [channel for channel in channels if compute_units(conjecture.footprint, channel)]
            covered = covered or [slot[0] for slot in conjecture.footprint.slots if slot]
            estimates[index] = conjecture._replace(channels=tuple(covered))
        return estimates

    def _find_clique(self, statements: Statements, adjacency: Sequence[int]) -> FullClique | None:
        candidates = [Candidate(NO_FOOTPRINT, ())] * len(self._members)
        for index, statement in statements.items():
            candidates[index] = Candidate(statement.footprint, statement.channels or ())
        max_node_count = self._scope.options.max_clique_search_nodes
        return next(iterate_full_cliques(candidates, adjacency, 1, max_node_count), None)

    def _ask_owners(self, conjectures: Statements, stage: Stage, relay_count: int) -> Task[Statements]:
        """Return what holds of `conjectures`."""
        answers: Statements = {}
        indices: dict[Peer, list[int]] = {}
        for index, conjecture in conjectures.items():
            source = self._members[index].source
            if isinstance(source, Arc):
                indices.setdefault(source.peer, []).append(index)
                if conjecture.channels or conjecture.footprint.slots:
                    self._scope.disclosure.record_channels(source.peer, source.cell, self._vertex.channels)
            elif own := evaluate_conjecture(conjecture, stage, source, self._links[source], self._own):
                answers[index] = own
        claims = {peer: encode_claim(conjectures[index] for index in each) for peer, each in indices.items()}
        self._premises = yield from self._scheduler.ask_peers(claims, stage, relay_count, self._timeout_s)
        for peer, nogood in self._premises.items():
            statements = decode_claim(nogood.claim)
            for index in indices[peer]:
                statement = statements.get(self._members[index].alias)
                if statement and (
                    stage is Stage.SLOTS or statement.footprint == conjectures[index].footprint
                ):
                    answers[index] = statement
        return answers

    def _derive_refutation(self, clique: FullClique, answers: Statements) -> bool:
        """Return whether the links behind `answers` are unchanged, and then log the proof."""
        if any(self._graph.get_links(each) is not links for each, links in self._links.items()):
            return False
        cells, premises, peers = [], {}, {}
        for index in clique.members:
            source, statement = self._members[index].source, answers[index]
            if isinstance(source, Arc):
                name, linked = f"{source.peer.name}/{source.peer_cell}", [source.peer]
                premises[source.peer] = self._premises[source.peer]
            else:
                name, linked = source.cells[0].name, list_peers(statement, self._links[source])
            peers.update(dict.fromkeys(linked))
            cells.append(CountedCell(name, statement.footprint, statement.channels or ()))
        certificate = Certificate(tuple(cells), clique.weights)
        self._scope.log_nogood((), list(premises.values()), peers, (), (certificate,))
        return True
