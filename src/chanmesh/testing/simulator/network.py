"""Two network models: a WAN of TCP connections, and a network that loses, duplicates and reorders."""

from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from random import Random
from typing import Any, Protocol

from chanmesh.net.conditions import NetworkConditions
from chanmesh.testing.simulator.scheduler import Scheduler

COORDINATOR = ""
"""The endpoint name of the coordinator, which no operator can have."""

REFERENCE_WAN = NetworkConditions(rtt_ms=100, jitter_ms=20, loss_percent=1, reorder_percent=1)


class Network(Protocol):
    def send(self, sender: str, receiver: str, deliver: Callable[..., None], *arguments: Any) -> None:
        """Call `deliver(*arguments)` each time that a copy of the message arrives."""

    def open_flow(self, sender: str, receiver: str) -> None:
        """Charge the first contact with an operator that is not a neighbour."""

    def is_connected(self, first: str, second: str) -> bool:
        """Whether traffic passes in both directions."""


class TcpNetwork:
    """Delivers each flow in order. A loss delays the message and those behind it by a retransmission."""

    def __init__(
        self, scheduler: Scheduler, random: Random, conditions: NetworkConditions, first_contact_s: float
    ) -> None:
        self._scheduler = scheduler
        self._random = random
        self._draw_delay_ms = conditions.draw_delay_ms
        self._first_contact_s = first_contact_s
        self._arrivals: defaultdict[str, dict[str, float]] = defaultdict(dict)

    def send(self, sender: str, receiver: str, deliver: Callable[..., None], *arguments: Any) -> None:
        arrivals = self._arrivals[sender]
        arrival = self._scheduler.now + self._draw_delay_ms(self._random) / 1000
        previous = arrivals.get(receiver, 0.0)
        if arrival < previous:
            arrival = previous
        arrivals[receiver] = arrival
        self._scheduler.call_at(arrival, deliver, *arguments)

    def open_flow(self, sender: str, receiver: str) -> None:
        if receiver not in self._arrivals[sender] and sender not in self._arrivals[receiver]:
            delay_s = self._first_contact_s + self._draw_delay_ms(self._random) / 1000
            self._arrivals[sender][receiver] = self._scheduler.now + delay_s

    def is_connected(self, first: str, second: str) -> bool:
        return True


@dataclass(slots=True)
class LossyNetwork:
    """Drops, duplicates and delays every message independently, and tells neither end."""

    scheduler: Scheduler
    random: Random
    max_delay_s: float
    loss_probability: float
    duplicate_probability: float
    late_probability: float
    """The share of copies that are delayed by up to `max_late_delay_s` more."""
    max_late_delay_s: float
    partitions: list[set[tuple[str, str]]] = field(default_factory=list)
    """Each holds the (sender, receiver) pairs whose traffic is dropped."""
    counters: defaultdict[str, int] = field(default_factory=lambda: defaultdict(int))

    def send(self, sender: str, receiver: str, deliver: Callable[..., None], *arguments: Any) -> None:
        draw = self.random.random
        if draw() < self.loss_probability or self._is_blocked(sender, receiver):
            self.counters["lost_message_count"] += 1
            return
        copy_count = 1 + (draw() < self.duplicate_probability)
        self.counters["duplicated_message_count"] += copy_count - 1
        for _ in range(copy_count):
            delay_s = draw() * self.max_delay_s
            if draw() < self.late_probability:
                delay_s += draw() * self.max_late_delay_s
                self.counters["late_message_count"] += 1
            self.scheduler.call_later(delay_s, deliver, *arguments)

    def open_flow(self, sender: str, receiver: str) -> None:
        """First contacts cost nothing here: the random delays already cover them."""

    def is_connected(self, first: str, second: str) -> bool:
        return not (self._is_blocked(first, second) or self._is_blocked(second, first))

    def _is_blocked(self, sender: str, receiver: str) -> bool:
        return any((sender, receiver) in partition for partition in self.partitions)
