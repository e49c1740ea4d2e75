"""One agent's part in the checkpoint of a batch, which puts the members into force without a search.

Each member fixes its channels and sends its ends once. Where a link is violated, the smaller end defers the
other, so that a hub defers almost nobody. A joiner always defers a member in force, whose cells never move
here. The deferred sets only grow, so the votes converge.

Without a search before it, the channels of a member's new cells are *provisional* until it has all the other
ends, and has moved those cells to free channels. Neither end defers a link while one of them is provisional.
"""

from collections.abc import Iterable, Mapping
from math import inf

from msgspec.structs import replace

from chanmesh.core.agent.batch.candidates import (
    list_new_cells,
    select_checkpoint_values,
    select_free_channels,
)
from chanmesh.core.agent.batch.state import BatchOverlay, BatchState
from chanmesh.core.agent.link.guard import satisfies_document
from chanmesh.search.engine import SearchEngine
from chanmesh.search.interface import AttemptContext, Priority
from chanmesh.search.priority import compute_weight
from chanmesh.wire.control import MAX_WAITING_FOR_COUNT, Revision
from chanmesh.wire.peer import Frame

REPORT_INTERVAL_S = 0.5


class Checkpoint(BatchState):
    def __init__(
        self,
        overlay: BatchOverlay,
        incarnation: int,
        revision: Revision,
        candidate: Mapping[str, int],
        now: float,
    ) -> None:
        super().__init__(overlay, incarnation, revision, now)
        self._candidate = candidate
        index = overlay.index
        self._weight = compute_weight(index.document) if self.is_member else 0
        is_unsearched = self.is_member and not candidate
        self._is_provisional = is_unsearched and any(
            cell in index.peers_by_cell for cell in list_new_cells(index.document)
        )
        self._provisional_receivers = set(index.declarations) if self._is_provisional else set()
        """The peers that may take this agent's channels for provisional."""
        self._peer_priorities: dict[str, Priority] = {}
        self._solver: SearchEngine | None = None
        """A search of only the own rules, for when neither `current` nor the candidate satisfies them."""
        self._report_at = inf
        """Finite once the leader has asked whom this agent waits for."""
        self._reported: tuple[str, ...] | None = None

    def _get_priority(self) -> Priority:
        """It only rises: a provisional member has 0 as its first field."""
        return (int(not self._is_provisional), self._weight) if self.is_member else ()

    def _is_needed(self, peer: str) -> bool:
        """Only the leader can tell a silent peer from a busy one, so no timeout applies here."""
        return False

    def report_progress(self, now: float) -> None:
        """The leader asks for reports when it needs them."""

    @property
    def _may_postpone_vote(self) -> bool:
        return False

    def _get_vote_delay(self) -> float:
        return 0.0

    def receive_frame(self, peer: str, frame: Frame, now: float) -> None:
        self._peer_priorities[peer] = max(frame.priority, self._peer_priorities.get(peer, ()))
        super().receive_frame(peer, frame, now)
        self._postponed.clear()

    def on_reachability_changed(self, peer: str, now: float) -> None:
        """The vote of a peer that has disconnected cannot commit, so its end is forgotten."""
        super().on_reachability_changed(peer, now)
        if peer in self._overlay.links and not self._context.peers.is_reachable(peer, self.id):
            self._overlay.reset_links(frozenset((peer,)))

    def drop_peers(self, peers: frozenset[str], now: float) -> None:
        """Go on without `peers`, which `PeerDirectory.detached` has."""
        self._report_at, self._reported, self.wake_at = min(self._report_at, now), None, now
        self._overlay.reset_links(peers)

    def close(self) -> None:
        super().close()
        if self._solver is not None:
            self._solver.close()

    def _advance_search(self, now: float) -> float:
        overlay = self._overlay
        if overlay.values is None and (wake_at := self._select_values(now)) is not None:
            return wake_at
        assert overlay.values is not None
        violated = self._builder.list_violated_peers(overlay.values)
        if self._is_provisional and not overlay.awaited:
            self._is_provisional = False
            violated = self._move_new_cells(overlay.values) if violated else violated
        if not self._is_provisional:
            self._exchange.resend_ends(peer for peer in violated if peer in self._provisional_receivers)
            self._provisional_receivers.difference_update(violated)
            self._defer_peers(filter(self._must_defer, violated))
        self._propagate_changes()
        if not overlay.awaited and self._builder.check_candidate(overlay.values):
            return self._try_vote(now)
        if self._report_at == inf:
            return inf
        waiting = (*(peer for peer in violated if peer not in self.revision.deferred), *overlay.awaited)
        return self._report_peers(waiting[:MAX_WAITING_FOR_COUNT], now)

    def _move_new_cells(self, values: Mapping[str, int]) -> list[str]:
        """Return the peers whose links are still violated."""
        ends = ((link.own, link.end) for link in self._overlay.links.values() if link.end is not None)
        values = select_free_channels(self.index.document, values, ends)
        self._overlay.set_values(values)
        self._propagate_changes()
        return self._builder.list_violated_peers(values)

    def _report_peers(self, peers: tuple[str, ...], now: float) -> float:
        if peers == self._reported:
            return inf
        if now < self._report_at:
            return self._report_at
        self._reported, self._report_at = peers, now + REPORT_INTERVAL_S
        self._send_progress(False, peers)
        return inf

    def _select_values(self, now: float) -> float | None:
        """Return when to continue, or None once the overlay has values."""
        context, document = self._context, self.index.document
        values: Mapping[str, int] | None = context.committed.header.values
        if self._solver is None and self.is_member:
            values = select_checkpoint_values(document, self._candidate)
            if not satisfies_document(document, values):
                seed = int.from_bytes(context.random_bytes(8))
                self._solver = SearchEngine(context.operator, context.options.search, seed)
                self._solver.set_document(document)
                self._solver.begin_attempt(AttemptContext(self.id.tag, False, values, frozenset(), {}), now)
        if (solver := self._solver) is not None:
            output = solver.step(now)
            if output.refutation is not None:
                self._request_abort()
            if not solver.is_consistent:
                return inf if output.wake_at is None else output.wake_at
            self._solver, values = None, solver.values
            solver.close()
        assert values is not None
        self._overlay.set_values(values)
        self._propagate_changes()
        return None

    def _must_defer(self, peer: str) -> bool:
        """A provisional peer has the lower priority, so this agent waits for its final channels."""
        other = self._peer_priorities.get(peer)
        return not other or (self._get_priority(), self._context.operator) < (other, peer)

    def _on_vote_blocked(self, blockers: tuple[str, ...]) -> None:
        """The links to those members in force cannot be created now."""
        if self.is_member and self.index.declarations.keys() >= set(blockers):
            self._defer_peers(blockers)
            self._propagate_changes()
            self._try_vote(self.wake_at)

    def _defer_peers(self, peers: Iterable[str]) -> None:
        overlay = self._overlay
        added = self.index.declarations.keys() & peers if self.is_member else None
        if added:
            self._context.counters["deferred_link_count"] += len(added)
            self.revision = replace(
                self.revision, deferred=tuple(sorted(added.union(self.revision.deferred)))
            )
            overlay.index = self._context.committed.get_index(self.revision)
            overlay.update_links(sorted(added))
            self._builder.invalidate_vote({})
