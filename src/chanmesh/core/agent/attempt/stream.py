"""Reliable, ordered, coalescing delivery to one peer within one attempt.

A stream carries state, not a log: a queued entry is replaced by a newer one with the same key, and a
retransmission merges everything unacknowledged into one frame. A frame covers the sequence numbers
(base, sequence], so the receiver can use any frame whose base it has reached. It reports a gap at once, and
the sender retransmits without a timeout, because a lost frame blocks all later ones.
"""

from collections.abc import Hashable
from typing import Any

from msgspec import Struct

from chanmesh.wire.peer import Frame

WINDOW_FRAMES = 16
"""Unacknowledged frames after which new entries only coalesce in the queue. A timeout closes the window."""
ACK_AFTER_FRAMES = 12
PACE_BURST_FRAMES = 2
"""Frames that a paced link may send at once after a pause, beyond the first."""

Payload = dict[Hashable, Any]


class ReliableStream(Struct, eq=False, gc=False):
    peer_incarnation: int = 0
    received: int = 0
    is_frame_due: bool = False
    received_at: float = 0.0
    """When the oldest frame that this end has not acknowledged arrived."""
    sent_at: float = 0.0
    """When the retransmission timer last started."""
    silent_since: float = 0.0
    """While `awaits_ack`: since when the peer has acknowledged nothing."""
    ack_delay_s: float = 0.0
    """For how long the last acknowledgement was awaited."""
    retransmit_count: int = 0
    paced_until: float = 0.0
    """Queued entries wait until this time, because the peer is overloaded."""
    _pace_s: float = 0.0
    _sequence: int = 0
    _acknowledged: int = 0
    _reported: int = 0
    _is_resending: bool = False
    _resent_sequence: int = 0
    _queued: Payload = {}
    _unacknowledged: list[tuple[int, Payload]] = []
    _early: dict[int, Frame] | None = None

    @property
    def owes_ack(self) -> bool:
        return self._reported < self.received

    @property
    def awaits_ack(self) -> bool:
        return bool(self._unacknowledged)

    @property
    def has_queued(self) -> bool:
        return bool(self._queued)

    @property
    def gap_end(self) -> int:
        return max(self._early) if self._early else 0

    def enqueue(self, key: Hashable, entry: object) -> None:
        self._queued.pop(key, None)
        self._queued[key] = entry

    def retransmit(self) -> None:
        self._is_resending = True

    def observe_incarnation(self, incarnation: int) -> bool:
        """Return True if the peer restarted, so that it lost what it had acknowledged."""
        if incarnation <= self.peer_incarnation:
            return False
        has_restarted = self.peer_incarnation != 0
        self.peer_incarnation = incarnation
        if has_restarted:
            self.received = self._reported = self._acknowledged = 0
            self._early = None
            self._is_resending = True
        return has_restarted

    def accept(self, frame: Frame, own_incarnation: int, now: float) -> list[Frame]:
        """Return the frames that `frame` makes deliverable, in order."""
        if frame.incarnation < self.peer_incarnation:
            return []
        self._pace_s = frame.pace_ms / 1000
        if not frame.pace_ms:
            self.paced_until = 0.0
        if frame.peer_incarnation == own_incarnation:
            if self._acknowledged < frame.ack <= self._sequence:
                self._acknowledged, self.ack_delay_s = frame.ack, now - self.silent_since
                while self._unacknowledged and self._unacknowledged[0][0] <= frame.ack:
                    del self._unacknowledged[0]
                self.sent_at, self.silent_since, self.retransmit_count = now, now, 0
            if frame.gap_end > self._acknowledged and frame.gap_end >= self._resent_sequence:
                self._is_resending = self.is_frame_due = True
        elif frame.peer_incarnation:
            self.is_frame_due = True  # The peer has yet to learn of this end's restart.
        if frame.base == frame.sequence:
            return []
        if frame.sequence <= self.received:
            self.is_frame_due = True
            return []
        if frame.base > self.received:
            self._early, self.is_frame_due = self._early or {}, True
            if len(self._early) < WINDOW_FRAMES:
                self._early[frame.base] = frame
            return []
        if not self.owes_ack:
            self.received_at = now
        delivered = [frame]
        self.received = frame.sequence
        while self._early and (base := min(self._early)) <= self.received:
            early = self._early.pop(base)
            if early.sequence > self.received:
                delivered.append(early)
                self.received = early.sequence
        is_retransmission = frame.sequence > frame.base + 1
        if is_retransmission or self.received - self._reported >= ACK_AFTER_FRAMES:
            self.is_frame_due = True
        return delivered

    def take_frame(self, now: float) -> tuple[int, int, Payload] | None:
        """Return (base, sequence, payload) of the frame to send now. It must acknowledge `received`."""
        base, has_payload = self._sequence, True
        if not self._unacknowledged:
            self.silent_since = now
        is_window_open = base - self._acknowledged < WINDOW_FRAMES and not self.retransmit_count
        if self._is_resending:
            self._is_resending, self._resent_sequence, base = False, base + 1, self._acknowledged
            unsent, self._queued = self._queued, {}
            for _, entries in (*self._unacknowledged, (0, unsent)):
                for key, entry in entries.items():
                    self.enqueue(key, entry)
            self._unacknowledged = []
        elif self._queued and is_window_open and now >= self.paced_until:
            if self._pace_s:
                earliest = now - PACE_BURST_FRAMES * self._pace_s
                self.paced_until = max(self.paced_until, earliest) + self._pace_s
        elif self.is_frame_due:
            has_payload = False
        else:
            return None
        self.is_frame_due, self._reported = False, self.received
        if not has_payload:
            return base, base, {}
        payload, self._queued = self._queued, {}
        if not self._unacknowledged:
            self.sent_at = now
        self._sequence += 1
        self._unacknowledged.append((self._sequence, payload))
        return base, self._sequence, payload
