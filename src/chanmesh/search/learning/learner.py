"""The entry point of nogood learning for one agent in one attempt."""

from math import inf

from chanmesh.search.abt.analysis import DeadEnd
from chanmesh.search.abt.deriver import Deriver
from chanmesh.search.abt.nogood_builder import NogoodBuilder
from chanmesh.search.learning.composition import compose_bridge, compose_relations
from chanmesh.search.learning.messages import BridgeRequest, LearningItem
from chanmesh.search.learning.pigeonhole import CliqueEliminator
from chanmesh.search.priority import TOP_RANK
from chanmesh.search.problem import Cell, Peer
from chanmesh.search.scope import AttemptScope
from chanmesh.search.wire_types import SealedTerm

_FIRST_CLIQUE_INTERVAL_S = 0.25
_CLIQUE_INTERVAL_GROWTH = 1.25
"""An agent starts clique eliminations ever less often: in a satisfiable network all of them fail."""
_MAX_CLIQUE_TOKEN_COUNT = 250_000
"""An agent sends no more clique steps in an attempt once they have filled about 25 MiB of its log."""


class Learner:
    """Created at the agent's first dead end or `LearningItem`."""

    def __init__(self, scope: AttemptScope, deriver: Deriver) -> None:
        self._scope = scope
        self._deriver = deriver
        self._clique_token_count = 0
        self._next_clique_at = 0.0
        self._clique_interval_s = _FIRST_CLIQUE_INTERVAL_S
        self._bridges: dict[Cell, None] = {}
        """The requested bridges that wait for current links."""
        self._asking_cells: set[Cell] = set()
        self._eliminator = CliqueEliminator(
            scope.keyring,
            scope.get_layout(),
            scope.context.is_current,
            scope.get_solver,
            self._request_bridges,
        )

    def receive_item(self, sender: Peer, item: LearningItem) -> None:
        if self._scope.options.has_composition:
            self._bridges.update((arc.cell, None) for arc in sender.arcs if len(arc.cell.arcs) == 2)

    def update_link(self, peer: Peer) -> None:
        """The arcs to `peer` were replaced or removed."""

    def record_dead_end(self, dead_end: DeadEnd, now: float) -> None:
        """Backtracking has sent the resolvent of `dead_end`."""
        options, count = self._scope.options, self._scope.dead_end_count
        if options.has_composition and count > options.composition_threshold:
            for draft in compose_relations(
                dead_end, self._deriver.store, self._scope.keyring, self._scope.get_solver
            ):
                if self._deriver.has_current_sealers(draft.premises):
                    self._send_composed(draft)
        if (
            options.has_clique_elimination
            and count > options.clique_threshold
            and now >= self._next_clique_at
        ):
            seed = self._eliminator.derive_first_draft(dead_end, self._scope.rank)
            if seed is not None:
                self._next_clique_at = now + self._clique_interval_s
                if self._send_clique_step(seed):
                    self._clique_interval_s *= _CLIQUE_INTERVAL_GROWTH

    def step(self, now: float) -> None:
        """Send the nogoods that need no dead end: those of bridges, and of cliques that others started."""
        for cell in [cell for cell in self._bridges if self._has_current_links(cell)]:
            del self._bridges[cell]
            for draft in compose_bridge(
                cell, self._deriver.store, self._scope.keyring, self._scope.get_solver
            ):
                self._send_composed(draft)
        arrived = self._deriver.exchange.clique_steps
        if self._clique_token_count > _MAX_CLIQUE_TOKEN_COUNT:
            arrived.clear()
            return
        if arrived and self._scope.context.may_derive():
            for stored in arrived:
                self._eliminator.add_premise(stored)
            arrived.clear()
        for draft in self._eliminator.derive_drafts():
            self._send_clique_step(draft)
        if self._eliminator.has_pending_work:
            self._scope.outbox.request_step(now)

    def _has_current_links(self, cell: Cell) -> bool:
        return len(cell.arcs) == 2 and all(
            arc.peer.rank != TOP_RANK
            and arc.peer_channel is not None
            and self._scope.context.is_current(arc.peer.name)
            for arc in cell.arcs
        )

    def _request_bridges(self, cell: Cell) -> None:
        """A neighbour that ties two members of a clique together may never have a dead end of its own."""
        if cell not in self._asking_cells and len(cell.arcs) <= 2 * len(cell.channels):
            self._asking_cells.add(cell)
            for peer in dict.fromkeys(arc.peer for arc in cell.arcs if arc.peer.rank != TOP_RANK):
                self._scope.outbox.send_item(peer, "bridges", BridgeRequest())

    def _send_clique_step(self, draft: NogoodBuilder) -> bool:
        if not self._deriver.has_current_sealers(draft.premises):
            return False
        terms = draft.list_terms()
        is_sent = self._deriver.send_nogood(draft, terms, [draft.receiver or draft.list_owners(terms)[0]])
        self._scope.counters["clique_nogood_count"] += is_sent
        self._clique_token_count += is_sent * sum(map(len, terms))
        if self._clique_token_count > _MAX_CLIQUE_TOKEN_COUNT:
            self._next_clique_at = inf
        return is_sent

    def _send_composed(self, draft: NogoodBuilder) -> tuple[SealedTerm, ...]:
        """Both ends get it, so that it serves like a constraint whichever of them is promoted."""
        terms = draft.list_terms()
        self._scope.counters["composed_nogood_count"] += self._deriver.send_nogood(
            draft, terms, draft.list_owners(terms)
        )
        return terms
