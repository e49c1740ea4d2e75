"""One agent's part in the search of a batch.

The search votes until the members are in force. After a checkpoint it goes on without votes, at the whole
revisions, and the completions commit its candidates area by area.
"""

from math import inf

from msgspec.structs import replace

from chanmesh.core.agent.batch.state import BatchOverlay, BatchState
from chanmesh.wire.control import Progress, Revision

LASTING_S = 2.0
"""Most conflicts and small regions end sooner."""


class BatchSearch(BatchState):
    def __init__(self, overlay: BatchOverlay, incarnation: int, revision: Revision, now: float) -> None:
        super().__init__(overlay, incarnation, revision, now)
        self.active_at = now
        """When this agent last moved a cell into a conflict, or sent a search item."""
        committed = overlay.context.committed
        self._is_joiner = not committed.is_in_force
        self._is_voting = not (self.id.retry_count or (overlay.is_initiator and committed.is_in_force))
        self._committed_values = committed.header.values
        self._region_at, self._is_in_region = inf, False
        self._progress_at = min(self._progress_at, now + LASTING_S)

    def has_peer(self, peer: str) -> bool:
        """Return False if the search has never reached `peer`, or goes on without it."""
        link = self._overlay.links.get(peer)
        return link is not None and link.has_received_frame and self._overlay.is_reachable(peer)

    def report_progress(self, now: float) -> None:
        """A lasting conflict and a lasting region are each reported at once, for the checkpoint's timing."""
        self.active_at = now
        self._region_at = min(self._region_at, now) if self.tick_at < inf else inf
        is_in_region = now >= self._region_at + LASTING_S
        if self._is_voting and is_in_region > self._is_in_region:
            self._is_in_region, self._progress_at = True, now
        super().report_progress(now)

    def _build_progress(self, is_auditing: bool, waiting_for: tuple[str, ...]) -> Progress:
        has_current = all(cell.current is not None for cell in self.index.document.cells.values())
        progress = super()._build_progress(is_auditing, waiting_for)
        return replace(progress, is_in_region=self._is_in_region, has_current=has_current)

    def _try_vote(self, now: float) -> float:
        return super()._try_vote(now) if self._is_voting else inf

    def _on_vote_blocked(self, blockers: tuple[str, ...]) -> None:
        """The checkpoint defers those peers, and the search is still useful to the other members."""

    def rebase(self, peers: dict[str, None], is_state_changed: bool, now: float) -> None:
        """Without votes, a full link does not depend on the committed one, so the search is left alone."""
        committed, links = self._context.committed, self._overlay.links
        has_joined, self._is_joiner = self._is_joiner and committed.is_in_force, not committed.is_in_force
        if has_joined or any(self._is_created(peer) for peer in peers):
            self._is_voting, self.vote = False, None
        previous, self._committed_values = self._committed_values, committed.header.values
        if not self._is_voting:
            peers = {peer: None for peer in peers if peer not in links or not links[peer].is_full}
            if is_state_changed and committed.is_in_force:
                self.revision = self._select_revision()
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

    def _select_revision(self) -> Revision:
        """A member adds the links that its checkpoint has deferred, which may have had a later revision."""
        in_force = self._context.committed.header.in_force
        added = set(in_force.deferred).difference(self.revision.deferred) if self.is_member else ()
        return in_force.include_peers(added)

    def leave_batch(self, now: float) -> None:
        """Go on at the revision in force."""
        self._overlay.is_initiator = False
        if self.revision != self._context.committed.header.in_force:
            self._is_voting, self.vote = False, None
            super().rebase({}, True, now)

    def drop_peers(self, peers: frozenset[str], incarnation: int, now: float) -> None:
        if self.is_searching_with(peers):
            self._context.counters["search_restart_count"] += 1
            self.restart_search(incarnation, now)
