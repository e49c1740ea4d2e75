"""The frames of one attempt: a reliable stream to each peer, which carries link state and search items."""

from collections.abc import Hashable, Iterable, Mapping, Sequence
from math import inf

from msgspec import field

from chanmesh.backoff import Backoff
from chanmesh.core.agent.attempt.age import AttemptAge
from chanmesh.core.agent.attempt.overlay import NO_HANDSHAKE, LinkOverlay, TentativeLink
from chanmesh.core.agent.attempt.stream import ReliableStream
from chanmesh.core.agent.link.state import map_values
from chanmesh.core.options import scale_timeout
from chanmesh.search.interface import Priority
from chanmesh.wire.peer import Datagram, Frame, LinkHandshake, PeerMessage
from chanmesh.wire.search import DatagramItem, SearchItem

# Stream keys of the link state. They cannot equal a key that the search chooses.
_HANDSHAKE, _VALUES = _LINK_KEYS = object(), object()
_LONG_TIMER_AGE_S = 15.0
TAIL_PROBE_DELAY_S = 0.25
"""How long an acknowledgement is overdue before the first tail loss probe. It doubles with each probe."""
MAX_TAIL_PROBE_COUNT = 3


class PeerSession(ReliableStream, eq=False, gc=False):
    sent_handshake: LinkHandshake | None = NO_HANDSHAKE
    """What the peer has, or will have once the stream drains. None if that is unknown."""
    sent_values: dict[str, int] | None = field(default_factory=dict)
    has_items: bool = False
    has_replied: bool = False
    is_paced: bool = False
    """The last frame asked the peer to pace its frames."""
    datagram_version: tuple[int, int] = (0, 0)
    """The incarnation and the sequence number of the peer's newest datagram."""


class Exchange:
    def __init__(self, overlay: LinkOverlay, age: AttemptAge, incarnation: int, now: float) -> None:
        self.sessions: dict[str, PeerSession] = {}
        self.wake_at = inf
        """When `take_frames` has a paced frame to send."""
        self._context = overlay.context
        self._attempt = overlay.attempt
        self._abbreviated_id = overlay.attempt.abbreviate_initiators()
        self._incarnation = incarnation
        self._overlay = overlay
        self._age = age
        self.outgoing: dict[str, None] = {}
        self._is_announcement_deferred = overlay.attempt.initiators == (overlay.context.operator,)
        """While a change fits the committed links, their other ends hear of it only through the registry."""
        self._started_at = now
        self._datagram_sequence = 0
        self.datagram_acks: dict[str, tuple[int, int]] = {}
        """By peer: the incarnation and the `ack` of a datagram, until `apply_datagram_acks`."""
        self._ack_receivers: set[str] = set()
        """Includes every peer that is owed an acknowledgement."""
        self._has_seen_gap = False
        """A frame has arrived after a gap, so the network loses frames without reporting it."""
        self._leader_number = overlay.context.leader_number

    def get_ack_delay_s(self, now: float) -> float:
        return self._context.options.ack_delay_s * self._get_timer_factor(now, _LONG_TIMER_AGE_S)

    def _get_timer_factor(self, now: float, max_age_s: float) -> float:
        """Return the factor of a global attempt while it is young. Later, only hard regions send frames."""
        return self._overlay.timer_factor if now < self._started_at + max_age_s else 1.0

    def open_session(self, peer: str) -> PeerSession:
        if peer not in self.sessions:
            self._overlay.open_link(peer)
            self.sessions[peer] = PeerSession()
        return self.sessions[peer]

    def announce_changes(self) -> None:
        """Send the own end of every changed link from now on, because other agents take part."""
        if self._is_announcement_deferred:
            self._is_announcement_deferred = False
            self.outgoing.update(dict.fromkeys(self._overlay.links))

    def resend_ends(self, peers: Iterable[str]) -> None:
        """Send the own end to `peers` also if it is the committed one, in case they hold another."""
        for peer in peers:
            self.open_session(peer).sent_handshake = None
            self.outgoing[peer] = None

    def retransmit_frames(self, peer: str) -> None:
        """Resend what `peer` may have lost. A restarted peer answers with its new incarnation."""
        if (session := self.sessions.get(peer)) is not None:
            session.is_resending = True
            self.outgoing[peer] = None

    def send_item(self, peer: str, key: Hashable, item: SearchItem) -> None:
        session = self.open_session(peer)
        session.enqueue(key, item)
        session.has_items = True
        self.outgoing[peer] = None

    def build_datagrams(
        self, contents: Iterable[tuple[Sequence[str], tuple[DatagramItem, ...]]]
    ) -> list[tuple[Sequence[str], Datagram]]:
        """The datagrams of one step or tick share a sequence number, so that none replaces another."""
        self._datagram_sequence += 1
        header = (self._attempt.number, self._incarnation, self._datagram_sequence)
        datagrams: list[tuple[Sequence[str], Datagram]] = []
        counters, datagram_count = self._context.counters, 0
        for receivers, items in contents:
            datagram_count += len(receivers)
            if not self._ack_receivers.isdisjoint(receivers) and (acks := self._take_acks(receivers)):
                datagrams += [((peer,), Datagram(*header, items, *ack)) for peer, ack in acks.items()]
                receivers = [peer for peer in receivers if peer not in acks]
            if receivers:
                datagrams.append((receivers, Datagram(*header, items)))
        counters["datagram_count"] += datagram_count
        counters["message_count"] += datagram_count
        return datagrams

    def _take_acks(self, peers: Iterable[str]) -> dict[str, tuple[int, int]]:
        """Return the `peer_incarnation` and `ack` for each of `peers` that is owed one and gets no frame."""
        acks = {}
        for peer in filter(self._ack_receivers.__contains__, peers):
            self._ack_receivers.remove(peer)
            session = self.sessions.get(peer)
            # Only a frame tells a paced peer its present pace.
            if session and session.owes_ack and not (session.is_paced or peer in self.outgoing):
                acks[peer] = session.peer_incarnation, session.take_ack()
        return acks

    def accept_datagram(self, peer: str, datagram: Datagram) -> bool:
        """Return whether `peer` takes part in the attempt, and no newer datagram has arrived from it."""
        session, version = self.sessions.get(peer), (datagram.incarnation, datagram.sequence)
        if session is None or version < session.datagram_version or version[0] < session.peer_incarnation:
            return False
        session.datagram_version = version
        if datagram.ack and datagram.peer_incarnation == self._incarnation:
            self.datagram_acks[peer] = datagram.incarnation, datagram.ack
        return peer not in self._overlay.fixed

    def apply_datagram_acks(self, now: float) -> list[str]:
        """Return the peers that have thereby acknowledged every frame."""
        acks, self.datagram_acks, settled_peers = self.datagram_acks, {}, []
        for peer, (incarnation, ack) in acks.items():
            if (session := self.sessions.get(peer)) and incarnation == session.peer_incarnation:
                session.apply_ack(ack, now)
                if session.queued:
                    self.outgoing[peer] = None
                if not session.unacknowledged:
                    settled_peers.append(peer)
        return settled_peers

    def discard_items(self) -> None:
        """Never send or retransmit the search items that no peer has acknowledged."""
        for session in self.sessions.values():
            for payload in (session.queued, *(payload for _, payload in session.unacknowledged)):
                for key in [key for key in payload if key not in _LINK_KEYS]:
                    del payload[key]

    def receive_frame(self, peer: str, frame: Frame, now: float) -> tuple[bool, bool]:
        """Apply `frame`. Return whether the peer restarted, and whether `frame` has the next payload."""
        overlay, load = self._overlay, self._context.load
        link, session = overlay.open_link(peer), self.open_session(peer)
        load.record_frame(peer, now)
        self._age.receive_age(frame.age_ms, now)
        is_first_contact = not (session.peer_incarnation or frame.peer_incarnation)
        if is_first_contact and frame.incarnation > self._leader_number and session.unacknowledged:
            self.retransmit_frames(peer)  # It has started since this attempt began, and has received nothing.
        has_restarted = session.observe_incarnation(frame.incarnation)
        if has_restarted:
            overlay.receive_end(peer, NO_HANDSHAKE, None)
            self.resend_ends((peer,))
        self._has_seen_gap |= session.received > 0 and frame.base > session.received
        if is_next := session.accept(frame, self._incarnation, now):
            self._ack_receivers.add(peer)
            overlay.receive_end(peer, frame.handshake, frame.values)
            if frame.handshake and frame.handshake.needs_reply and not session.has_replied:
                session.has_replied = True
                self.resend_ends((peer,))
        if self._is_announcement_deferred and not link.is_full:
            self.announce_changes()
        session.is_frame_due |= is_next and session.is_paced != (load.pace_ms > 0)
        if session.is_frame_due or session.queued:
            self.outgoing[peer] = None
        return has_restarted, is_next

    def check_timers(self, now: float) -> tuple[list[str], float]:
        """Queue overdue acknowledgements and retransmissions.

        Return the peers that have timed out, and the earliest deadline.
        """
        silent, deadline, options, ack_delay_s = [], inf, self._context.options, self.get_ack_delay_s(now)
        # A peer may have joined later, and may still delay its acknowledgements.
        timeout_s = options.retransmit_timeout_s * self._get_timer_factor(now, 2 * _LONG_TIMER_AGE_S)
        backoff = Backoff(timeout_s, options.max_retry_interval_s)
        max_load_s = scale_timeout(0.0, now - self._started_at) / 8
        is_reachable = self._context.peers.is_reachable
        for peer, session in self.sessions.items():
            if not (session.unacknowledged or session.owes_ack) and is_reachable(peer, self._attempt):
                continue
            if session.unacknowledged:
                # A loss inflates `ack_delay_s` too, so it is bounded well below the peer timeout.
                load_s = min(session.ack_delay_s, max_load_s) + self._context.load.inbox_delay_s
                due_at = session.sent_at + load_s + backoff.get_delay_s(session.retransmit_count + 1)
                deadline = min(deadline, due_at)
                if now >= due_at:
                    self._context.counters["retransmit_count"] += 1
                    session.retransmit_count += 1
                    self.retransmit_frames(peer)
                elif self._has_seen_gap:
                    deadline = min(deadline, self._probe_tail(peer, session, ack_delay_s, now))
            if session.owes_ack:
                due_at = session.received_at + ack_delay_s
                if now >= due_at:
                    session.is_frame_due = True
                    self.outgoing[peer] = None
                else:
                    deadline = min(deadline, due_at)
            deadline = min(deadline, expires_at := self._get_peer_deadline(peer, session))
            if now >= expires_at or (session.retransmit_count and session.is_overflowing):
                silent.append(peer)
        return silent, deadline

    def _probe_tail(self, peer: str, session: PeerSession, ack_delay_s: float, now: float) -> float:
        """Retransmit before the timeout, since no gap reveals the loss of a last frame. Return when to call.

        An overloaded agent sends no probe, because the acknowledgement may be waiting in its inbox.
        """
        load = self._context.load
        is_overloaded = load.is_cpu_busy or load.inbox_delay_s > TAIL_PROBE_DELAY_S
        if is_overloaded or session.retransmit_count or session.probe_count >= MAX_TAIL_PROBE_COUNT:
            return inf
        due_at = session.sent_at + ack_delay_s + TAIL_PROBE_DELAY_S * (1 << session.probe_count)
        if now < due_at:
            return due_at
        self._context.counters["tail_probe_count"] += 1
        session.probe_count += 1
        self.retransmit_frames(peer)
        return now

    def _get_peer_deadline(self, peer: str, session: PeerSession) -> float:
        """Return when `peer` times out, if it stays offline or acknowledges nothing.

        The longer the attempt had run, the more a retry loses, and the longer a peer gets to return. The own
        inbox's delay does not count, because the acknowledgement may be waiting there.
        """
        options, peers, attempt = self._context.options, self._context.peers, self._attempt
        started_at = self._age.opened_at
        least_s = options.peer_timeout_s * self._overlay.timer_factor * (1 << attempt.retry_count)
        since = session.silent_since if session.unacknowledged else inf
        expires_at = since + scale_timeout(least_s, since - started_at) + self._context.load.inbox_delay_s
        if peers.is_reachable(peer, attempt):
            return expires_at
        offline_at = max(peers.unreachable.get(peer, started_at), session.received_at, started_at)
        age_s = (offline_at if attempt.is_large else min(offline_at, since)) - started_at
        return min(expires_at, offline_at + self._age.compute_offline_timeout(age_s))

    def take_frames(self, now: float, priority: Priority) -> list[tuple[str, PeerMessage]]:
        """Return the frames that are due."""
        frames: list[tuple[str, PeerMessage]] = []
        paced: dict[str, float] = {}
        overlay, pace_ms = self._overlay, self._context.load.pace_ms
        window = self._context.load.compute_window(max(len(self.sessions), len(self.outgoing)))
        for peer in self.outgoing:
            link, session = overlay.links[peer], self.sessions.get(peer)
            if peer in overlay.fixed or (session is None and not self._needs_session(peer, link)):
                continue
            session = session or self.open_session(peer)
            self._enqueue_end(peer, link, session)
            # A peer that has answered knows the attempt. If it has restarted since, it awaits the resend.
            is_known = session.peer_incarnation and not session.is_resending
            attempt = self._abbreviated_id if is_known else self._attempt
            taken = session.take_frame(now)
            if session.paced_until > now and session.queued:
                paced[peer] = session.paced_until
            if taken is None:
                continue
            base, sequence, payload = taken
            handshake, values = payload.get(_HANDSHAKE), payload.get(_VALUES)
            items = [item for key, item in payload.items() if key not in _LINK_KEYS]
            numbers = (self._incarnation, session.peer_incarnation, base, sequence, session.received)
            content = (priority, handshake, values, items)
            controls = (pace_ms, session.gap_end, window, 0 if is_known else self._age.measure_age_ms(now))
            frames.append((peer, Frame(attempt, *numbers, *content, *controls)))
            session.is_paced, session.granted_window = pace_ms > 0, window
        self.outgoing = dict.fromkeys(paced)
        self.wake_at = min(paced.values()) if paced else inf
        return frames

    def _needs_session(self, peer: str, link: TentativeLink) -> bool:
        is_announced = not self._is_announcement_deferred and self._overlay.values is not None
        return link.is_full or (is_announced and link.is_verified and self._overlay.is_reachable(peer))

    def _enqueue_end(self, peer: str, link: TentativeLink, session: PeerSession) -> None:
        handshake, values = self._overlay.build_handshake(peer, link), self._overlay.build_values(link)
        if handshake != session.sent_handshake:
            session.sent_handshake, session.sent_values = handshake, None
            session.enqueue(_HANDSHAKE, handshake)
            session.enqueue(_VALUES, None)
        if values is not None and values != session.sent_values:
            session.sent_values = values
            session.enqueue(_VALUES, values)
            self._record_shown(peer, values)

    def _record_shown(self, peer: str, values: Mapping[str, int]) -> None:
        """The channels of a committed link are recorded when it is replaced."""
        link = self._context.committed.links.get(peer)
        committed = {} if link is None else map_values(link.own)
        for cell, channel in values.items():
            if committed.get(cell) != channel:
                self._context.disclosure.add_channel(peer, cell, channel)
