"""The ready attempts that may not commit yet. A step visits none of them before its delay has ended."""

from collections.abc import Container
from heapq import heappop, heappush
from itertools import count
from math import inf

from chanmesh.core.leader.open_attempt import OpenAttempt


class DelayTable:
    def __init__(self, open_numbers: Container[int]) -> None:
        self._open_numbers = open_numbers
        self._by_holder: dict[OpenAttempt, dict[OpenAttempt, None]] = {}
        """For each attempt with a reservation, the attempts that wait for it."""
        self._timers: list[tuple[float, int, OpenAttempt]] = []
        self._sequence = count()

    def add_timer(self, attempt: OpenAttempt, due_at: float) -> None:
        heappush(self._timers, (due_at, next(self._sequence), attempt))

    def add_waiter(self, attempt: OpenAttempt, holder: OpenAttempt) -> None:
        """Delay `attempt` until `holder` closes or its reservation ends."""
        self._by_holder.setdefault(holder, {})[attempt] = None

    def _get_release_time(self, holder: OpenAttempt) -> float:
        return holder.reserved_until if holder.id.number in self._open_numbers else -inf

    def take_due(self, now: float) -> list[OpenAttempt]:
        """Remove the attempts whose delays have ended, and return those that are still open."""
        due: list[OpenAttempt] = []
        while self._timers and self._timers[0][0] <= now:
            due.append(heappop(self._timers)[-1])
        for holder in [each for each in self._by_holder if self._get_release_time(each) <= now]:
            due += self._by_holder.pop(holder)
        return [attempt for attempt in due if attempt.id.number in self._open_numbers]

    def get_wake_time(self, now: float) -> float:
        timer_at = self._timers[0][0] if self._timers else inf
        return max(now, min((timer_at, *map(self._get_release_time, self._by_holder))))
