"""Backpressure from an agent that many peers keep sending to.

A window per link cannot protect a hub: its backlog would be the window times the degree. So an overloaded
agent tells its peers the least interval between their frames. Their values coalesce meanwhile, and its view
is stale by about that interval (journal/transport.md).
"""

MAX_PACE_MS = 10_000


class LoadMeter:
    """Shares `max_frame_rate` among the peers that sent in this sample or the previous one.

    A sample ends after half a second's worth of frames. If that takes over a second, the pacing ends.
    """

    __slots__ = ("_frame_count", "_max_frame_rate", "_peers", "_previous_peers", "_started_at", "pace_ms")

    def __init__(self, max_frame_rate: int) -> None:
        self.pace_ms = 0
        self._max_frame_rate = max_frame_rate
        self._frame_count = 0
        self._started_at = 0.0
        self._peers: set[str] = set()
        self._previous_peers: set[str] = set()

    def record_frame(self, peer: str, now: float) -> None:
        if now - self._started_at > 1:
            self._start_sample(now, 0)
        self._frame_count += 1
        self._peers.add(peer)
        if 2 * self._frame_count >= self._max_frame_rate:
            peer_count = len(self._peers | self._previous_peers)
            self._start_sample(now, min(1000 * peer_count // self._max_frame_rate, MAX_PACE_MS))

    def _start_sample(self, now: float, pace_ms: int) -> None:
        self._previous_peers, self._peers = self._peers, set()
        self._frame_count, self._started_at, self.pace_ms = 0, now, pace_ms
