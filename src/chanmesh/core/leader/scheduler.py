"""Chooses which requests share the next attempt, so that a hard or blocked change does not hold up the rest.

Requests are fresh, deferred or blocked. Fresh ones run together. When an attempt outlasts its time slice
while others wait, the initiators that caused the search are deferred. Deferred requests run together with
a slice that doubles, then yield for several times as long, and run without limit while nobody waits.
A blocked request waits for the offline operators that it needs, and is then tried alone, or with the
rejoining operators if it waits for those. These always run together, because each can need the others.
"""

from collections.abc import Iterable

from chanmesh.core.options import LeaderOptions
from chanmesh.protocol.control import Request

YIELD_FACTOR = 3.0
SHORT_SLICE_S = 0.25
"""The slice of deferred requests that start early, because nobody was waiting."""


class Scheduler:
    def __init__(self, options: LeaderOptions) -> None:
        self._options = options
        self.requests: dict[str, Request] = {}
        self.fresh: dict[str, None] = {}
        self.deferred: dict[str, None] = {}
        self.blocked: dict[str, tuple[float, tuple[str, ...]]] = {}
        """Operator to (time of its next try, operators that it waits for)."""
        self.slice_s = options.slice_s
        """The time slice of the last selection."""
        self._deferred_slice_s = options.slice_s
        self._deferred_at = 0.0
        self._reserved_slice_s = 0.0

    def add_request(self, operator: str, request: Request, is_fresh: bool) -> None:
        """A request that is not fresh cannot change the last verdict, so it only accompanies others."""
        self.remove_request(operator)
        self.requests[operator] = request
        if is_fresh:
            self.fresh[operator] = None

    def remove_request(self, operator: str) -> None:
        for queue in (self.requests, self.fresh, self.deferred, self.blocked):
            queue.pop(operator, None)

    def requeue(self, operators: Iterable[str]) -> None:
        """Return the initiators of an abandoned attempt to the queue."""
        for operator in operators:
            if operator in self.requests and operator not in self.deferred and operator not in self.blocked:
                self.fresh[operator] = None

    def defer(self, operators: Iterable[str], now: float, elapsed_s: float) -> None:
        if not self.deferred:
            self._deferred_slice_s = self._options.slice_s
        if elapsed_s >= self._deferred_slice_s:
            self._deferred_slice_s = min(2 * self._deferred_slice_s, self._options.max_slice_s)
            self._deferred_at = now + YIELD_FACTOR * min(elapsed_s, self._deferred_slice_s)
        for operator in operators:
            if operator in self.requests and operator not in self.fresh:
                self.blocked.pop(operator, None)
                self.deferred[operator] = None

    def reserve_slice(self, slice_s: float) -> None:
        """Give the next fresh attempt at least `slice_s`, because it has to repeat a refutation."""
        self._reserved_slice_s = min(slice_s, self._options.max_slice_s)

    def block(self, operator: str, waiting_for: tuple[str, ...], retry_at: float) -> None:
        if operator in self.requests and operator not in self.fresh:
            self.deferred.pop(operator, None)
            self.blocked[operator] = (retry_at, waiting_for)

    def unblock(self, returned: str) -> None:
        for operator, (_, waiting_for) in self.blocked.items():
            if returned in waiting_for:
                self.blocked[operator] = (0.0, waiting_for)

    def find_rejoining(self) -> list[str]:
        """Return the operators that count as offline only until an attempt admits their request to rejoin."""
        rejoining = {name: None for name, request in self.requests.items() if request.is_rejoining}
        return [
            name
            for name in rejoining
            if name not in self.blocked or all(peer in rejoining for peer in self.blocked[name][1])
        ]

    def get_next_retry(self) -> float | None:
        return min((retry_at for retry_at, _ in self.blocked.values()), default=None)

    def select_initiators(self, now: float) -> list[str]:
        """Take the operators whose requests form the next attempt."""
        selected = self._select_queue(now)
        if any(self.requests[operator].is_rejoining for operator in selected):
            selected += self._take_rejoining()
        return list(dict.fromkeys(selected))

    def _take_rejoining(self) -> list[str]:
        rejoining = self.find_rejoining()
        for operator in rejoining:
            self.fresh.pop(operator, None)
            self.blocked.pop(operator, None)
        return rejoining

    def _select_queue(self, now: float) -> list[str]:
        options = self._options
        self.slice_s = options.slice_s
        for operator, (retry_at, waiting_for) in self.blocked.items():
            if retry_at <= now:
                del self.blocked[operator]
                # Fresh requests come next, even if this one is deferred again and then blocked again.
                self._deferred_at = max(self._deferred_at, now + YIELD_FACTOR * options.slice_s)
                needs_rejoining = not set(waiting_for).isdisjoint(self.find_rejoining())
                return [operator, *self._take_rejoining()] if needs_rejoining else [operator]
        if self.deferred and (now >= self._deferred_at or not self.fresh):
            self.slice_s = self._deferred_slice_s if now >= self._deferred_at else SHORT_SLICE_S
            return list(self.deferred)
        return self.take_fresh()

    def take_fresh(self) -> list[str]:
        selected, self.fresh = list(self.fresh), {}
        self.slice_s = max(self._options.slice_s, self._reserved_slice_s) + 0.02 * len(selected)
        self._reserved_slice_s = 0.0
        return selected
