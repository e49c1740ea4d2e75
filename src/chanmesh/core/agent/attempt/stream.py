"""Reliable, ordered, coalescing delivery to one peer within one attempt.

A stream carries state, not a log: a queued entry is replaced by a newer one with the same key, and a
retransmission merges everything unacknowledged into one frame. A frame covers the sequence numbers
(base, sequence], so the receiver can use any frame whose base it has reached. It discards a frame after a gap
and reports that at once, and the sender retransmits without a timeout (go-back-N).
"""

from collections.abc import Hashable
from typing import Any

from msgspec import Struct

from chanmesh.wire.peer import MAX_WINDOW_FRAMES, Frame

ACK_WINDOW_FRACTION = 0.75
"""Frames are acknowledged at once when they fill this fraction of `granted_window`."""
MAX_QUEUED_COUNT = 50_000
"""Nogoods do not replace each other. A peer for which this many entries wait counts as timed out."""
PACE_BURST_FRAMES = 2
"""Frames that a paced link may send at once after a pause, beyond the first."""

Payload = dict[Hashable, Any]


class ReliableStream(Struct, eq=False, gc=False):
    peer_incarnation: int = 0
    received: int = 0
    gap_end: int = 0
    is_frame_due: bool = False
    received_at: float = 0.0
    """When the oldest frame that this end has not acknowledged arrived."""
    sent_at: float = 0.0
    """When the retransmission timer last started."""
    silent_since: float = 0.0
    """While a frame is unacknowledged: since when the peer has acknowledged nothing."""
    ack_delay_s: float = 0.0
    """The time for which the last acknowledgement was awaited."""
    retransmit_count: int = 0
    probe_count: int = 0
    """The tail loss probes since the last acknowledgement. They leave the window open."""
    paced_until: float = 0.0
    """Queued entries wait until this time, because the peer is overloaded."""
    granted_window: int = MAX_WINDOW_FRAMES
    """The `Frame.window` of the last frame to the peer."""
    queued: Payload = {}
    unacknowledged: list[tuple[int, Payload]] = []
    is_resending: bool = False
    """Whether the next frame must repeat everything that is unacknowledged."""
    _pace_s: float = 0.0
    _window: int = MAX_WINDOW_FRAMES
    """With this many unacknowledged frames, or after a timeout, new entries only coalesce in `queued`."""
    _sequence: int = 0
    _acknowledged: int = 0
    _reported: int = 0
    _resent_sequence: int = 0

    @property
    def owes_ack(self) -> bool:
        return self._reported < self.received

    @property
    def is_overflowing(self) -> bool:
        """Whether the peer lacks more than `MAX_QUEUED_COUNT` entries. A retransmission merges them all."""
        merged_count = len(self.unacknowledged[0][1]) if self.unacknowledged else 0
        return len(self.queued) + merged_count > MAX_QUEUED_COUNT

    def enqueue(self, key: Hashable, entry: object) -> None:
        self.queued.pop(key, None)
        self.queued[key] = entry

    def observe_incarnation(self, incarnation: int) -> bool:
        """Return True if the peer restarted, so that it lost what it had acknowledged."""
        if incarnation <= self.peer_incarnation:
            return False
        has_restarted = self.peer_incarnation != 0
        self.peer_incarnation = incarnation
        if has_restarted:
            self.received = self.gap_end = self._reported = self._acknowledged = 0
            self.is_resending = True
        return has_restarted

    def apply_ack(self, ack: int, now: float) -> None:
        """`ack` must be from the peer's present incarnation, and for this end's."""
        if self._acknowledged < ack <= self._sequence:
            self._acknowledged, self.ack_delay_s = ack, now - self.silent_since
            while self.unacknowledged and self.unacknowledged[0][0] <= ack:
                del self.unacknowledged[0]
            self.sent_at, self.silent_since, self.retransmit_count, self.probe_count = now, now, 0, 0

    def take_ack(self) -> int:
        """Return `received`, for a datagram. If that is lost, the peer's retransmission gets a frame."""
        self._reported = self.received
        return self.received

    def accept(self, frame: Frame, own_incarnation: int, now: float) -> bool:
        """Return whether `frame` has the next payload."""
        if frame.incarnation < self.peer_incarnation:
            return False
        self._pace_s, self._window = frame.pace_ms / 1000, frame.window
        if not frame.pace_ms:
            self.paced_until = 0.0
        if frame.peer_incarnation == own_incarnation:
            self.apply_ack(frame.ack, now)
            if frame.gap_end > max(self._acknowledged, self._resent_sequence):
                self.is_resending = self.is_frame_due = True
        elif frame.peer_incarnation:
            self.is_frame_due = True  # The peer has yet to learn of this end's restart.
        if frame.base == frame.sequence:
            return False
        if not frame.base <= self.received < frame.sequence:
            self.gap_end, self.is_frame_due = max(self.gap_end, frame.sequence), True
            return False
        if not self.owes_ack:
            self.received_at = now
        self.received = frame.sequence
        is_retransmission = frame.sequence > frame.base + 1
        if is_retransmission or self.received - self._reported >= ACK_WINDOW_FRACTION * self.granted_window:
            self.is_frame_due = True
        return True

    def take_frame(self, now: float) -> tuple[int, int, Payload] | None:
        """Return (base, sequence, payload) of the frame to send now. It must acknowledge `received`."""
        base, is_due, self.is_frame_due = self._sequence, self.is_frame_due, False
        if not self.unacknowledged:
            self.silent_since = now
        is_window_open = base - self._acknowledged < self._window and not self.retransmit_count
        if self.is_resending:
            self.is_resending, self._resent_sequence, base = False, base + 1, self._acknowledged
            unsent, self.queued = self.queued, {}
            for _, entries in (*self.unacknowledged, (0, unsent)):
                for key, entry in entries.items():
                    self.enqueue(key, entry)
            self.unacknowledged = []
        elif self.queued and is_window_open and now >= self.paced_until:
            if self._pace_s:
                earliest = now - PACE_BURST_FRAMES * self._pace_s
                self.paced_until = max(self.paced_until, earliest) + self._pace_s
        elif is_due:
            self._reported = self.received
            return base, base, {}
        else:
            return None
        payload, self.queued, self._reported = self.queued, {}, self.received
        if not self.unacknowledged:
            self.sent_at = now
        self._sequence += 1
        self.unacknowledged.append((self._sequence, payload))
        return base, self._sequence, payload
