"""The clock of the searches other than backtracking.

Ticks are multiples of their length on the wall clock. So neighbours tick together, each reads what the others
sent in the previous tick, and the agents of one host share their writes. A wrong clock only costs time.
"""

from math import inf

from chanmesh.search.options import WAVE_TIMEOUT_S

_INTERVAL_STEP_S = 0.0125
"""Coarse, so that neighbours which choose their own lengths mostly have the same."""
REGION_TICK_STEP_S = _INTERVAL_STEP_S / 2


def round_interval(interval_s: float, step_s: float = _INTERVAL_STEP_S) -> float:
    """Return the nearest tick length that is a multiple of `step_s`."""
    return max(1, round(min(interval_s, WAVE_TIMEOUT_S) / step_s)) * step_s


class Ticker:
    __slots__ = ("_clock_offset_s", "_step_s", "_tick_at", "lateness_s")

    def __init__(self, clock_offset_s: float, step_s: float = _INTERVAL_STEP_S) -> None:
        self.lateness_s = 0.0
        """How late the last tick ran. It measures the load of this agent's CPU."""
        self._clock_offset_s = clock_offset_s
        self._step_s = step_s
        self._tick_at = inf

    def request_tick(self, interval_s: float, now: float) -> float:
        """Return the time of the next tick."""
        if self._tick_at == inf:
            interval_s = round_interval(interval_s, self._step_s)
            self._tick_at = now + 1.01 * interval_s - (now + self._clock_offset_s) % interval_s
        return self._tick_at

    def take_tick(self, now: float) -> bool:
        """Return whether the requested tick is due."""
        if now < self._tick_at:
            return False
        self.lateness_s, self._tick_at = now - self._tick_at, inf
        return True
