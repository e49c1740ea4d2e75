"""The exchange of link state and search items with every peer that one attempt involves.

A session exists only for the peers that the attempt has reached, so its cost is what changed and not the
agent's degree. Every other link is as committed.
"""

from collections import Counter
from collections.abc import Hashable, Mapping
from enum import Enum
from math import inf

from msgspec import Struct, field

from chanmesh.core.agent.channel import Channel
from chanmesh.core.agent.committed import CommittedState
from chanmesh.core.agent.link.binding import validate_declaration
from chanmesh.core.agent.link.declarations import DeclarationIndex
from chanmesh.core.agent.links import Link, map_values, select_values
from chanmesh.core.agent.pacing import LoadMeter
from chanmesh.core.agent.search_feed import SearchFeed
from chanmesh.core.options import AgentOptions
from chanmesh.errors import PeerProtocolError
from chanmesh.protocol.control import Presence
from chanmesh.protocol.declaration import Declaration
from chanmesh.protocol.peer import AttemptId, Frame, Offer, PeerMessage
from chanmesh.search.interface import Priority
from chanmesh.search.messages import SearchItem

# Channel keys of the link state. They cannot equal a key that the search chooses.
_OFFER, _VALUES, _NEEDS_OFFER = _LINK_KEYS = object(), object(), object()


class Standing(Enum):
    """How a peer with a committed link counts for the whole attempt."""

    ACTIVE = "active"
    OFFLINE = "offline"
    REMOVED = "removed"


class Session(Struct, eq=False, gc=False):
    """One peer in one attempt."""

    own: Declaration
    standing: Standing
    channel: Channel = field(default_factory=Channel)
    base: Link | None = None
    """The committed state, unless there is none or the two ends' copies differ."""
    declaration: Declaration | None = None
    values: tuple[int, ...] | None = None
    sent_values: tuple[int, ...] | None = None
    """The own values that the peer has, or will have once the channel drains."""
    is_link: bool = False
    is_heard: bool = False
    is_offered: bool = False
    is_own_offer_confirmed: bool = False
    is_peer_offer_confirmed: bool = False
    is_resync: bool = False
    is_paced: bool = False
    """The last frame asked the peer to pace its frames."""


class Exchange:
    def __init__(
        self,
        operator: str,
        attempt: AttemptId,
        incarnation: int,
        sharing: DeclarationIndex,
        committed: CommittedState,
        feed: SearchFeed,
        presence: Mapping[str, Presence],
        standings: Mapping[str, Standing],
        counters: Counter[str],
        options: AgentOptions,
    ) -> None:
        self.operator = operator
        self.attempt = attempt
        self.sharing = sharing
        self.presence = presence
        self.sessions: dict[str, Session] = {}
        self.awaited: dict[str, None] = {}
        """Links whose other end is not known yet."""
        self.unverified: dict[str, None] = {}
        """Links that changed since the ballot last verified them."""
        self.outgoing: dict[str, None] = {}
        """Peers that may be owed a frame."""
        self.held_values: dict[str, int] = {}
        """This agent's committed values, as neighbours that resynchronize a link hold them."""
        self.unsaved_declarations: dict[str, Declaration] = {}
        """Received declarations, until they are stored beside the derivations that may use them."""
        self._is_confirmed = False
        self.requesters: dict[str, None] = {}
        """Peers that need a confirmed offer."""
        self.values: Mapping[str, int] | None = None
        self._incarnation = incarnation
        self._committed = committed
        self._feed = feed
        self._standings = standings
        self._counters = counters
        self._held_channels: list[Channel] = []
        self._options = options
        self._load = LoadMeter(options.max_frame_rate)
        self.ack_delay_s = options.ack_delay_s * options.get_timer_factor(attempt.is_cold)
        self.wake_at = inf
        """When `take_frames` has a paced frame to send."""

    def get_standing(self, peer: str) -> Standing:
        return self._standings.get(peer, Standing.ACTIVE)

    def get_session(self, peer: str) -> Session:
        session = self.sessions.get(peer)
        if session is None:
            standing = self.get_standing(peer)
            session = self.sessions[peer] = Session(self.sharing.get_declaration(peer), standing)
            self._rebase(peer, session)
        return session

    def _rebase(self, peer: str, session: Session) -> None:
        base = session.base = self._committed.links.get(peer)
        session.is_link = base is not None or bool(session.own.cells)
        session.declaration = base.peer.declaration if base else None
        session.values = None
        if base is not None:
            if not self.attempt.is_cold or session.standing is not Standing.ACTIVE:
                session.values = base.peer.values
            if not session.is_offered and session.own == base.own.declaration:
                session.sent_values = base.own.values
        self._publish(peer, session)

    def _publish(self, peer: str, session: Session) -> None:
        """Pass the session's link state to the search and to the ballot."""
        self.unverified[peer] = None
        if not session.is_link or session.standing is Standing.REMOVED:
            self.awaited.pop(peer, None)
            self._feed.remove_link(peer)
            return
        if session.values is None:
            self.awaited[peer] = None
        else:
            self.awaited.pop(peer, None)
        if session.declaration is not None or not session.is_resync:
            self._feed.set_link(peer, session.own, session.declaration, session.values)

    def on_committed_change(self, peer: str) -> None:
        """Mail or a reset changed the committed link. A peer that was heard has started a resync."""
        session = self.get_session(peer)
        if not session.is_heard:
            self._rebase(peer, session)
            self.outgoing[peer] = None
            if peer in self.awaited:
                self.offer(peer)

    def on_presence(self, peer: str) -> None:
        session = self.sessions.get(peer)
        if session is None:
            return
        if self.is_online(peer):
            self.probe(peer)
        elif session.base is not None and not session.is_heard:
            session.values = session.base.peer.values
        self._publish(peer, session)

    def is_online(self, peer: str) -> bool:
        return self.presence.get(peer, Presence.ONLINE) is Presence.ONLINE

    def probe(self, peer: str) -> None:
        """Resend what `peer` may have lost. A restarted peer answers with its new incarnation."""
        session = self.sessions.get(peer)
        if session is not None and (session.is_offered or session.is_heard):
            session.channel.retransmit()
            self.outgoing[peer] = None

    def offer(self, peer: str, needs_offer: bool = False) -> None:
        """Send this end of the link, which makes `peer` join the attempt."""
        session = self.get_session(peer)
        if needs_offer:
            session.channel.enqueue(_NEEDS_OFFER, True)
        if not session.is_offered:
            self._enqueue_offer(peer, session)
        self.outgoing[peer] = None

    def confirm(self) -> None:
        """The leader has confirmed the attempt, which every later offer says."""
        self._is_confirmed = True
        self._answer_requesters()

    def _answer_requesters(self) -> None:
        if self._is_confirmed:
            requesters, self.requesters = self.requesters, {}
            for peer in requesters:
                if not self.sessions[peer].is_own_offer_confirmed:
                    self._enqueue_offer(peer, self.sessions[peer])

    def _enqueue_offer(self, peer: str, session: Session) -> None:
        base, committed = session.base, self._committed.links.get(peer)
        is_unchanged = not session.is_link or (base is not None and base.own.declaration == session.own)
        offer = Offer(
            committed.epoch if committed else 0,
            None if is_unchanged else session.own,
            session.is_resync,
            map_values(committed.peer) if committed and session.is_resync else None,
            self._is_confirmed,
        )
        session.channel.enqueue(_OFFER, offer)
        session.is_offered, session.sent_values = True, None
        session.is_own_offer_confirmed = self._is_confirmed
        self.outgoing[peer] = None

    def send_item(self, peer: str, key: Hashable, item: SearchItem) -> None:
        self.get_session(peer).channel.enqueue(key, item)
        self.outgoing[peer] = None

    def set_values(self, values: Mapping[str, int]) -> None:
        previous, self.values = self.values, values
        if previous is None:
            previous = self._committed.header.values
            self.outgoing.update(dict.fromkeys(self.sessions))
        sessions, peers_by_cell = self.sessions, self.sharing.peers_by_cell
        for cell, channel in values.items():
            if previous.get(cell) != channel:
                for peer in peers_by_cell.get(cell, ()):
                    if peer not in sessions and peer in self._committed.links:
                        self.get_session(peer)
                    if peer in sessions:
                        self.unverified[peer] = self.outgoing[peer] = None

    def receive(self, peer: str, frame: Frame, now: float) -> tuple[bool, list[Frame]]:
        """Apply `frame`. Return whether the peer restarted, and the frames that it made deliverable."""
        session = self.get_session(peer)
        channel = session.channel
        self._load.record_frame(peer, now)
        has_restarted = channel.observe_incarnation(frame.incarnation)
        if has_restarted:
            self._counters["peer_restart_count"] += 1
            self._enqueue_offer(peer, session)
        received = channel.received
        frames = channel.accept(frame, self._incarnation, now)
        for delivered in frames:
            if delivered.items and channel.held_ack is None:
                channel.held_ack = received
                self._held_channels.append(channel)
            if delivered.offer is not None:
                self._apply_offer(peer, session, delivered.offer)
            if delivered.values is not None and session.declaration is not None:
                if len(delivered.values) != len(session.declaration.cells):
                    raise PeerProtocolError(f"{peer!r} sent {len(delivered.values)} values for other cells")
                session.values = delivered.values
            if delivered.offer is not None or delivered.values is not None:
                self._publish(peer, session)
            if delivered.needs_offer:
                self.requesters[peer] = None
                self._answer_requesters()
        if frames and session.is_paced != (self._load.pace_ms > 0):
            channel.is_frame_due = True
        if channel.is_frame_due or channel.has_queued:
            self.outgoing[peer] = None
        return has_restarted, frames

    def _apply_offer(self, peer: str, session: Session, offer: Offer) -> None:
        if offer.declaration is not None:
            validate_declaration(offer.declaration, self.operator)
            self.unsaved_declarations[peer] = offer.declaration
        session.is_heard, session.is_peer_offer_confirmed = True, offer.is_confirmed
        base = session.base
        if not session.is_resync and (offer.is_resync or offer.link_epoch != (base.epoch if base else 0)):
            self._counters["resync_count"] += 1
            session.is_resync = session.is_link = True
            session.base = base = None
            self._enqueue_offer(peer, session)
        elif offer.declaration is not None and base is None and not (session.is_link and session.is_offered):
            session.is_link = True
            self._enqueue_offer(peer, session)
        elif session.is_link and base is None and not session.is_offered:
            self._enqueue_offer(peer, session)
        session.declaration = offer.declaration or (base.peer.declaration if base else None)
        session.values = () if session.declaration is not None and not session.declaration.cells else None
        if offer.held_values:
            self.held_values.update(offer.held_values)

    def is_held_ack_due(self) -> bool:
        channels = (self.sessions[peer].channel for peer in self.outgoing)
        return any(channel.is_frame_due and channel.held_ack is not None for channel in channels)

    def release_acks(self) -> None:
        """Let later frames acknowledge every item received so far."""
        while self._held_channels:
            self._held_channels.pop().held_ack = None

    def check_timers(self, now: float) -> float:
        """Queue overdue acknowledgements and retransmissions. Return the earliest remaining deadline."""
        deadline = inf
        for peer, session in self.sessions.items():
            channel = session.channel
            if channel.awaits_ack:
                due_at = channel.sent_at + self._get_retransmit_timeout(channel.retransmit_count)
                deadline = min(deadline, due_at)
                if now >= due_at:
                    self._counters["retransmit_count"] += 1
                    channel.retransmit_count += 1
                    self.probe(peer)
            if channel.owes_ack:
                due_at = channel.received_at + self.ack_delay_s
                if now >= due_at:
                    channel.is_frame_due = True
                    self.outgoing[peer] = None
                else:
                    deadline = min(deadline, due_at)
        return deadline

    def _get_retransmit_timeout(self, retransmit_count: int) -> float:
        options = self._options
        factor = max(2 ** min(retransmit_count, 8), options.get_timer_factor(self.attempt.is_cold))
        return min(options.retransmit_timeout_s * factor, options.max_retry_interval_s)

    def take_frames(self, now: float, priority: Priority, cause: str | None) -> list[tuple[str, PeerMessage]]:
        frames: list[tuple[str, PeerMessage]] = []
        values = self.values
        paced: dict[str, float] = {}
        for peer in self.outgoing:
            session = self.sessions[peer]
            if session.standing is not Standing.ACTIVE:
                continue
            channel = session.channel
            own_values = (
                select_values(session.own, values) if values is not None and session.is_link else None
            )
            has_new_values = own_values is not None and own_values != session.sent_values
            if not session.is_offered and (has_new_values or channel.has_queued or channel.is_frame_due):
                self._enqueue_offer(peer, session)
                has_new_values = own_values is not None
            if has_new_values:
                session.sent_values = own_values
                channel.enqueue(_VALUES, own_values)
            taken = channel.take_frame(now)
            if channel.paced_until > now and channel.has_queued:
                paced[peer] = channel.paced_until
                self._counters["paced_frame_count"] += 1
            if taken is None or (not session.is_heard and self.presence.get(peer) is Presence.ABSENT):
                continue
            base, sequence, payload = taken
            offer, sent_values = payload.get(_OFFER), payload.get(_VALUES)
            has_items = len(payload) > (offer is not None) + (sent_values is not None)
            items = [item for key, item in payload.items() if key not in _LINK_KEYS] if has_items else []
            frame = Frame(
                self.attempt,
                self._incarnation,
                channel.peer_incarnation,
                base,
                sequence,
                channel.ack,
                priority,
                cause,
                offer,
                sent_values,
                _NEEDS_OFFER in payload,
                items,
                self._load.pace_ms,
            )
            session.is_paced = frame.pace_ms > 0
            frames.append((peer, frame))
        self.outgoing = dict.fromkeys(paced)
        self.wake_at = min(paced.values()) if paced else inf
        return frames
