"""Timers with exponential backoff, one for each name. A hub has thousands, so no call scans them."""

import heapq
from math import inf

from chanmesh.backoff import Backoff


class RetryQueue:
    def __init__(self, backoff: Backoff) -> None:
        self._backoff = backoff
        self._timers: dict[str, tuple[float, int]] = {}
        """Name to (due time, number of tries)."""
        self._heap: list[tuple[float, str]] = []

    def __contains__(self, name: str) -> bool:
        return name in self._timers

    def get_try_count(self, name: str) -> int:
        return self._timers[name][1]

    def start_timer(self, name: str, due_at: float, try_count: int = 0) -> None:
        """Replace the timer of `name`."""
        self._timers[name] = (due_at, try_count)
        heapq.heappush(self._heap, (due_at, name))

    def cancel_timer(self, name: str) -> None:
        self._timers.pop(name, None)

    def get_next_time(self) -> float:
        heap = self._heap
        while heap and self._timers.get(heap[0][1], (inf,))[0] != heap[0][0]:
            heapq.heappop(heap)
        return heap[0][0] if heap else inf

    def take_due_names(self, now: float) -> list[str]:
        """Return the names that are due, and schedule the next try of each."""
        names = []
        while self.get_next_time() <= now:
            name = heapq.heappop(self._heap)[1]
            try_count = self._timers[name][1] + 1
            self.start_timer(name, now + self._backoff.get_delay_s(try_count), try_count)
            names.append(name)
        return names
