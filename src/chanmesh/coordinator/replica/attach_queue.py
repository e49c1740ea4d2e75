"""Paces the sessions that a replica asks the leader for, so that a failover delays few changes.

Each new session costs the leader and its agent a sync. Most agents are idle, so their claims wait here, and
only a window of them is at the leader at a time. The claim of an agent that has work bypasses the queue.
"""

from collections import OrderedDict
from collections.abc import Hashable, Iterator
from itertools import islice
from typing import Generic, TypeVar

HostType = TypeVar("HostType", bound=Hashable)

WINDOW_CLAIM_COUNT = 128
_TURN_CLAIM_COUNT = 8
"""The hosts take turns, so that no host has to step all its agents at once."""


class AttachQueue(Generic[HostType]):
    """Lasts as long as one link to one leader."""

    def __init__(self) -> None:
        self.is_paced = False
        self._waiting: OrderedDict[HostType, dict[str, None]] = OrderedDict()
        self._unanswered_count = 0

    def add_claim(self, host: HostType, operator: str) -> None:
        self._waiting.setdefault(host, {})[operator] = None

    def try_take_claim(self, host: HostType, operator: str) -> bool:
        """Take the claim regardless of the window. Return False if it is not waiting."""
        if operator not in self._waiting.get(host, ()):
            return False
        del self._waiting[host][operator]
        self._unanswered_count += 1
        return True

    def remove_host(self, host: HostType) -> None:
        self._waiting.pop(host, None)

    def record_answers(self, count: int) -> None:
        self._unanswered_count = max(self._unanswered_count - count, 0)

    def take_claims(self) -> Iterator[tuple[HostType, str]]:
        """Yield the claims that the window has room for. Each must lead to one answer."""
        while self._waiting and (self._unanswered_count < WINDOW_CLAIM_COUNT or not self.is_paced):
            host, operators = self._waiting.popitem(last=False)
            turn = list(islice(operators, _TURN_CLAIM_COUNT))
            for operator in turn:
                del operators[operator]
            if operators:
                self._waiting[host] = operators
            self._unanswered_count += len(turn)
            yield from ((host, operator) for operator in turn)
