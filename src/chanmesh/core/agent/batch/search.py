"""One agent's part in the search of a batch.

The search of first revisions votes until the members are in force. Without votes, it is a *shared search*:
members enter and leave it while it runs, and completions commit its candidates area by area.

No event ends it. An empty nogood, a detached peer and a returned one each restart it only at the agents that
they concern. Its nogoods can be invalid after a member has left, which the audit of an empty one detects.
"""

from collections.abc import Callable, Mapping, Set
from math import inf

from msgspec.structs import replace

from chanmesh.backoff import Backoff
from chanmesh.core.agent.attempt.state import MAX_PROGRESS_INTERVAL_S, AttemptState
from chanmesh.core.agent.batch.state import BatchOverlay, BatchState
from chanmesh.core.agent.link.guard import satisfies_link
from chanmesh.core.agent.link.state import build_end
from chanmesh.search.interface import Refutation
from chanmesh.wire.control import Progress, Revision
from chanmesh.wire.declaration import Declaration
from chanmesh.wire.peer import Frame

LASTING_S = 2.0
"""Most conflicts and small regions end sooner."""
MAX_VOTING_DELAY_S = 1.0
"""A longer backlog of frames can look like a stall of the votes."""
RESUME_DELAY_S = 0.5
"""After an audit, the owners of the proof withdraw their ends within this time."""
_RESTART_BACKOFF = Backoff(0.25, 30.0)
_RESTART_WINDOW_S = 60.0
"""A restart after this long without one has no backoff."""


class BatchSearch(BatchState):
    def __init__(self, overlay: BatchOverlay, incarnation: int, revision: Revision, now: float) -> None:
        super().__init__(overlay, incarnation, revision, now)
        self.is_blocked = False
        """Whether `empty_nogood_id` assumes fixed channels, so that it is retracted and not audited."""
        self.was_retracted = False
        """The derivation of such a nogood has reached this agent. The membership resets it."""
        self.awaits_checkpoint = False
        """A proof holds on the saved revisions, so the search stays paused while it has votes."""
        self.followers: dict[int, Callable[[Set[str], Set[str], float], None]] = {}
        """By completion number: takes the changed cells, the unsettled ones and the time of each step."""
        self._followed_candidate: Mapping[str, int] = {}
        committed = overlay.context.committed
        self._is_joiner = not committed.is_in_force
        self._is_voting = not (self.id.retry_count or (overlay.is_initiator and committed.is_in_force))
        self._committed_values = committed.header.values
        self._region_at, self._is_in_region = inf, False
        self._progress_at = min(self._progress_at, now + LASTING_S)
        self._audit_numbers: set[int] = set()
        self._was_behind = False
        self._detachment_at = -inf
        self._item_senders: set[str] = set()
        self._restart_count, self._restarted_at = 0, -inf
        self._announced_restart_at = inf

    @property
    def is_shared(self) -> bool:
        return not self._is_voting

    def has_peer(self, peer: str) -> bool:
        """Return False if the search has never reached `peer`, or goes on without it."""
        link = self._overlay.links.get(peer)
        return link is not None and link.has_received_frame and self._overlay.is_reachable(peer)

    def find_peer_declaration(self, peer: str) -> Declaration | None:
        link = self._overlay.links.get(peer)
        return None if link is None else link.declaration

    # Reports and votes

    def report_progress(self, now: float) -> None:
        """A lasting conflict and a lasting region are each reported at once, for the checkpoint's timing."""
        self._region_at = min(self._region_at, now) if self.tick_at < inf else inf
        is_in_region = now >= self._region_at + LASTING_S
        if self._is_voting and is_in_region > self._is_in_region:
            self._is_in_region, self._progress_at = True, now
        super().report_progress(now)

    @property
    def _is_behind(self) -> bool:
        return super()._is_behind or (
            self._is_voting and self._context.load.inbox_delay_s > MAX_VOTING_DELAY_S
        )

    def _build_progress(self, is_auditing: bool, waiting_for: tuple[str, ...]) -> Progress:
        progress = super()._build_progress(is_auditing, waiting_for)
        return replace(progress, is_in_region=self._is_in_region, has_current=self.index.has_current_channels)

    def _request_detachment(self, now: float) -> None:
        """While it has votes, the leader declines most requests. Each check of the timers repeats them."""
        if not self._is_voting:
            super()._request_detachment(now)
        elif now >= self._detachment_at:
            self._detachment_at = now + MAX_PROGRESS_INTERVAL_S
            super()._request_detachment(now)
        else:
            self._blocking_peers = {}

    def _try_vote(self, now: float) -> float:
        return super()._try_vote(now) if self._is_voting else inf

    def _on_vote_blocked(self, blockers: tuple[str, ...]) -> None:
        """The checkpoint defers those peers, and the search is still useful to the other members."""

    # Revisions

    def rebase(self, peers: dict[str, None], is_state_changed: bool, now: float) -> None:
        """Without votes, a full link does not depend on the committed one, so the search is left alone."""
        committed, links = self._context.committed, self._overlay.links
        has_joined, self._is_joiner = self._is_joiner and committed.is_in_force, not committed.is_in_force
        if has_joined or any(self._is_created(peer) for peer in peers):
            self._is_voting, self.vote = False, None
        previous, self._committed_values = self._committed_values, committed.header.values
        if not self._is_voting:
            peers = {peer: None for peer in peers if peer not in links or not links[peer].is_full}
            is_pending = self.is_member and self.revision.is_newer_than(committed.header.in_force)
            if is_state_changed and committed.is_in_force and not is_pending:
                self.revision = committed.header.in_force
            if (
                is_state_changed
                and self._run
                and committed.get_index(self.revision).document == self.index.document
            ):
                moved = () if has_joined else self._committed_values.items() - previous.items()
                is_state_changed = not self.candidate.items() >= set(moved)
            if not (peers or is_state_changed):
                return
        super().rebase(peers, is_state_changed, now)

    def _is_created(self, peer: str) -> bool:
        """Return whether an epoch has created the link to `peer`, which was a joiner in this search."""
        link = self._overlay.links.get(peer)
        is_new = link is not None and link.has_received_frame and link.base is None
        return is_new and peer in self._context.committed.links

    def follow_goal(self, goal: Revision | None, now: float) -> None:
        """Go on as a member at `goal` or, with None, at the revision in force. The regions are kept."""
        committed = self._context.committed
        revision = goal or committed.header.in_force
        self._overlay.is_initiator = goal is not None
        self._needs_search |= goal is not None
        if revision != self.revision or committed.get_index(revision).document != self.index.document:
            self.revision, self._is_voting, self.vote = revision, False, None
            super().rebase({}, True, now)
            for peer in filter(self._lacks_goal_link, self._overlay.fixed):
                self._include_returned_peer(peer, now)

    # Pauses and restarts

    def pause_for_audit(self, audit_number: int) -> dict[str, Declaration]:
        """Return the other ends of the reached links."""
        self._audit_numbers.add(audit_number)
        super().pause_search(inf)
        return self.begin_audit()

    def on_audit_ended(self, audit_number: int) -> None:
        self._audit_numbers.discard(audit_number)
        self._context.has_event = True

    def schedule_resumption(self, now: float) -> None:
        """Restart a search that audits have paused, once those are over."""
        if self._is_refuted and self.restart_at == inf:
            self._request_restart(now + RESUME_DELAY_S)

    def pause_search(self, restart_at: float) -> None:
        self.was_retracted = self._context.has_event = True
        super().pause_search(restart_at)

    def _on_search_blocked(self, refutation: Refutation) -> None:
        self.empty_nogood_id, self.is_blocked = refutation.nogood_id, True

    def _request_abort(self, waiting_for: tuple[str, ...] = ()) -> None:
        """Where another attempt would be retried, this agent restarts its part."""
        self._request_restart(-inf)

    def _request_restart(self, earliest: float) -> None:
        due_at = self._restarted_at + _RESTART_BACKOFF.get_delay_s(self._restart_count)
        if not (self._audit_numbers or (self.awaits_checkpoint and self._is_voting)):
            self.restart_at = min(self.restart_at, max(earliest, due_at))

    def restart_search(self, incarnation: int, now: float) -> None:
        self._context.counters["search_restart_count"] += 1
        is_repeated = now < self._restarted_at + _RESTART_WINDOW_S
        self._restart_count, self._restarted_at = self._restart_count * is_repeated + 1, now
        self.is_blocked = self.awaits_checkpoint = False
        for peer in list(filter(self._is_quiet, self._exchange.sessions)):
            del self._exchange.sessions[peer]
        super().restart_search(incarnation, now)

    def _is_quiet(self, peer: str) -> bool:
        """Return whether `peer` may learn of a restart from the next frame on its link, whenever that comes.

        Most neighbours of a hub have only exchanged ends that fit. A full link repeats all of its end then.
        """
        session, link, values = self._exchange.sessions[peer], self._overlay.links[peer], self._overlay.values
        if session.has_items or session.queued or session.unacknowledged or peer in self._item_senders:
            return False
        is_known = link.is_full and peer not in self._exchange.outgoing
        if values is None or link.end is None or not is_known:
            return False
        return satisfies_link(build_end(link.own, values), link.end)

    def step(self, now: float) -> None:
        if self._is_voting and self._is_behind != self._was_behind:
            self._was_behind = self._is_behind
            self._send_progress(self._is_refuted, ())
        super().step(now)
        self._notify_followers(now)
        if self.restart_at != self._announced_restart_at:  # The membership asks for a new incarnation.
            self._announced_restart_at, self.wake_at, self._context.has_event = self.restart_at, now, True

    def _notify_followers(self, now: float) -> None:
        previous, self._followed_candidate = self._followed_candidate, self.candidate
        if self.followers:
            changed = (
                {cell for cell, _ in self.candidate.items() - previous.items()}
                if self.candidate is not previous
                else set()
            )
            unsettled = self.list_unsettled_cells()
            for follower in self.followers.values():
                follower(changed, unsettled, now)

    # Peers that leave and return

    def receive_frame(self, peer: str, frame: Frame, now: float) -> None:
        if frame.items:
            self._item_senders.add(peer)
        if self._run is None or peer not in self._overlay.fixed:
            super().receive_frame(peer, frame, now)
        elif frame.base != frame.sequence and self._context.peers.is_reachable(peer, self.id):
            self._request_restart(now)
            self.wake_at = now

    def on_reachability_changed(self, peer: str, now: float) -> None:
        super().on_reachability_changed(peer, now)
        self._include_returned_peer(peer, now)

    def _include_returned_peer(self, peer: str, now: float) -> None:
        """Restart if `peer` is fixed but reachable, and restricts an unsettled cell or lacks its link."""
        if peer not in self._overlay.fixed or not self._context.peers.is_reachable(peer, self.id):
            return
        cells = self.index.get_declaration(peer).cells
        if self._lacks_goal_link(peer) or not self.list_unsettled_cells().isdisjoint(cells):
            self._request_restart(now)
            self.wake_at = now

    def _lacks_goal_link(self, peer: str) -> bool:
        """Return whether a goal with a new document needs a link to `peer`, and none is committed.

        While `peer` is fixed, the search omits their constraints, so no cell is unsettled by them.
        """
        committed = self._context.committed
        is_new = self.revision.completed != committed.header.in_force.completed
        is_unlinked = peer not in committed.links and bool(self.index.get_declaration(peer).cells)
        return self.is_shared and self.is_member and is_new and is_unlinked

    def follow_detached(
        self, detached: frozenset[str], previous: Set[str], incarnation: int, now: float
    ) -> None:
        """Go on without the `detached` peers, and with those of `previous` that are attached again."""
        links, added = self._overlay.links, sorted(detached - previous)
        involved = (
            peer for peer in added if peer in links and (links[peer].base or links[peer].has_received_frame)
        )
        if self.is_searching_with(involved):
            self.restart_search(incarnation, now)
        elif unreached := [peer for peer in added if peer in links and peer not in self._overlay.fixed]:
            self._overlay.update_links(unreached)
            self.wake_at = now
        for peer in sorted(previous - detached):
            self._returned_peers.discard(peer)  # It has ignored every frame so far.
            AttemptState.on_reachability_changed(self, peer, now)
            self._include_returned_peer(peer, now)
