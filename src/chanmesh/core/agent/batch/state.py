"""What the search and the checkpoint of a batch share: their peers may be joiners, inside it or outside."""

from operator import countOf

from chanmesh.core.agent.attempt.overlay import LinkOverlay
from chanmesh.core.agent.attempt.state import AttemptState
from chanmesh.core.agent.context import AgentContext
from chanmesh.core.consent.declarations import DeclarationIndex
from chanmesh.wire.control import Presence, Revision
from chanmesh.wire.peer import AttemptId, Frame

MAX_ONLINE_FRACTION = 0.05
"""A few joiners commit before their batch forms. A hub beside one still searches as in a cold solve."""
SHARED_TIMER_FACTOR = 2.0
"""A search that is shared from its start reaches only the crowded areas, so it needs no long timers."""


class BatchOverlay(LinkOverlay):
    def __init__(
        self, context: AgentContext, attempt: AttemptId, index: DeclarationIndex, is_member: bool
    ) -> None:
        super().__init__(context, attempt, index)
        self.is_initiator = self._verifies_links = is_member
        self.timer_factor = SHARED_TIMER_FACTOR if attempt.retry_count else self.timer_factor
        self.refused: set[str] = set()
        """The joiners that are outside the batch."""
        # Beside a member in force, the search is that of a change, which moves the joiner's cells first.
        online_count = countOf(map(context.peers.presence.get, index.declarations), Presence.ONLINE)
        is_among_joiners = online_count <= MAX_ONLINE_FRACTION * len(index.declarations)
        self.is_cold = not context.committed.is_in_force and is_among_joiners

    def is_reachable(self, peer: str) -> bool:
        is_outside = peer in self.refused and self.context.peers.presence.get(peer) is Presence.JOINING
        return not is_outside and super().is_reachable(peer)


class BatchState(AttemptState):
    _overlay: BatchOverlay

    def __init__(self, overlay: BatchOverlay, incarnation: int, revision: Revision, now: float) -> None:
        self._joined_peers: set[str] = set()
        """The peers that have come into force during the attempt."""
        super().__init__(overlay, incarnation, revision, now)

    @property
    def is_member(self) -> bool:
        return self._overlay.is_initiator

    def receive_frame(self, peer: str, frame: Frame, now: float) -> None:
        if peer in self._overlay.refused:  # It has learned since that it is a member.
            self._overlay.refused.remove(peer)
            self._exchange.retransmit_frames(peer)
        super().receive_frame(peer, frame, now)

    def receive_refusal(self, peer: str, now: float) -> None:
        link = self._overlay.links.get(peer)
        if link is not None and not link.has_received_frame and peer not in self._overlay.refused:
            self._overlay.refused.add(peer)
            self._overlay.update_links((peer,))
            self.wake_at = now

    def on_reachability_changed(self, peer: str, now: float) -> None:
        """A peer that comes into force has lost no frame, and all members do so at once."""
        link = self._overlay.links.get(peer)
        has_joined = (
            self._context.peers.presence.get(peer) is Presence.ONLINE and peer not in self._joined_peers
        )
        if has_joined and link is not None and link.has_received_frame and peer not in self._departed:
            self._joined_peers.add(peer)
        else:
            super().on_reachability_changed(peer, now)
