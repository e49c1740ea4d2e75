"""Backpressure from an agent that many peers keep sending to.

A hub's backlog can reach the window times the number of its peers, so it grants each a smaller window. That
alone would keep its CPU saturated. So an overloaded agent also tells its peers the least interval between
their frames. Their values coalesce meanwhile, and its view is stale by about that interval
(journal/decisions/hub-overload.md).
"""

from collections.abc import Callable
from sys import maxsize

from msgspec import Struct

from chanmesh.wire.peer import MAX_WINDOW_FRAMES

MAX_PACE_MS = 10_000
MIN_WINDOW_FRAMES = 2
"""A window of 1 would need an acknowledgement for every frame."""


class LoadMeter(Struct, gc=False):
    """Shares `max_frame_rate` among the peers that sent in this sample or the previous one.

    A sample ends after half a second's worth of frames. If that takes over a second, the pace is the whole
    seconds of `inbox_delay_s`, because an agent that lacks CPU time never reaches the rate.
    """

    max_frame_rate: int
    inbox_delay_s: float = 0.0
    """The age of the oldest peer message that the driver has not passed in yet."""
    is_cpu_busy: bool = False
    has_spare_disk_space: Callable[[], bool] = lambda: True
    get_max_engine_count: Callable[[int], int] = lambda _: maxsize
    """Given the number of existing search engines, it returns how many regular ones fit into memory."""
    can_add_engine: Callable[[int], bool] = lambda _: True
    """Given the same number, it returns whether one more engine of any kind fits."""
    pace_ms: int = 0
    _frame_count: int = 0
    _started_at: float = 0.0
    _peers: set[str] = set()
    _previous_peers: set[str] = set()

    def compute_window(self, peer_count: int) -> int:
        """Return the window with which `peer_count` peers have about a second's frames under way."""
        return max(MIN_WINDOW_FRAMES, min(self.max_frame_rate // max(peer_count, 1), MAX_WINDOW_FRAMES))

    def record_frame(self, peer: str, now: float) -> None:
        if now - self._started_at > 1:
            self._start_sample(now, 1000 * int(self.inbox_delay_s))
        self._frame_count += 1
        self._peers.add(peer)
        if 2 * self._frame_count >= self.max_frame_rate:
            self._start_sample(now, 1000 * len(self._peers | self._previous_peers) // self.max_frame_rate)

    def _start_sample(self, now: float, pace_ms: int) -> None:
        self._previous_peers, self._peers = self._peers, set()
        self._frame_count, self._started_at, self.pace_ms = 0, now, min(pace_ms, MAX_PACE_MS)
