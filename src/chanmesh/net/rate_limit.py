"""A token bucket."""


class RateLimit:
    """Allows `rate` units per second on average, and bursts of `burst_s` seconds' worth."""

    __slots__ = ("_burst_s", "_debt", "_updated_at", "rate")

    def __init__(self, rate: float, burst_s: float = 5.0) -> None:
        self.rate = rate
        self._burst_s = burst_s
        self._debt = 0.0
        self._updated_at = 0.0

    def try_acquire(self, now: float, cost: float = 1.0) -> bool:
        """`now` is monotonic time in seconds."""
        self._debt = max(self._debt - (now - self._updated_at) * self.rate, 0.0)
        self._updated_at = now
        if self._debt + cost > self.rate * self._burst_s:
            return False
        self._debt += cost
        return True
