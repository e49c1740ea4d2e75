"""The clock of the searches other than backtracking. All searches of an agent send in the same frames."""

from math import inf

from chanmesh.search.options import SchedulerOptions

_MAX_INTERVAL_S = 3.0


def round_interval(interval_s: float, options: SchedulerOptions) -> float:
    """Return the nearest tick length. They are few, so that the agents of one host tick together."""
    half_s = options.tick_s / 2
    return max(2, round(min(interval_s, _MAX_INTERVAL_S) / half_s)) * half_s


class Ticker:
    __slots__ = ("_tick_at", "lateness_s", "tick_count")

    def __init__(self) -> None:
        self.tick_count = 0
        self.lateness_s = 0.0
        """How late the recent ticks ran. It measures the load of this agent's CPU."""
        self._tick_at = inf

    def request_tick(self, interval_s: float, now: float) -> float:
        """Return the time of the next tick: a multiple of `interval_s`, unless one is pending."""
        if self._tick_at == inf:
            self._tick_at = (now // interval_s + 1.001) * interval_s
        return self._tick_at

    def take_tick(self, now: float) -> bool:
        """Return whether the requested tick is due."""
        if now < self._tick_at:
            return False
        self.lateness_s += (now - self._tick_at - self.lateness_s) / 3
        self.tick_count, self._tick_at = self.tick_count + 1, inf
        return True
