"""Delay, jitter, loss and reordering, injected in user space for tests and benchmarks.

Each flow behaves like its own TCP connection: a lost message is retransmitted after a timeout, and
a late message holds back the later messages of its flow and of no other.
"""

import asyncio
import heapq
import logging
import random
from collections.abc import Callable, Hashable
from dataclasses import dataclass
from typing import Generic, TypeVar

from chanmesh.errors import InputError

logger = logging.getLogger(__name__)

Item = TypeVar("Item")

_MIN_RETRANSMISSION_TIMEOUT_MS = 200.0
"""Linux retransmits after the smoothed round trip plus at least this much, and doubles on each retry."""
_MAX_RETRANSMISSION_TIMEOUT_MS = 120_000.0
_REORDER_DELAY_MS = 10.0


@dataclass(frozen=True, slots=True)
class NetworkConditions:
    rtt_ms: float = 0.0
    jitter_ms: float = 0.0
    """Each one-way trip takes half of `rtt_ms` plus a uniform extra of up to this much."""
    loss_percent: float = 0.0
    reorder_percent: float = 0.0
    """Share of messages that arrive 10 ms late."""

    def __post_init__(self) -> None:
        limits = {"rtt_ms": 60_000, "jitter_ms": 60_000, "loss_percent": 90, "reorder_percent": 100}
        for name, maximum in limits.items():
            if not 0 <= getattr(self, name) <= maximum:
                raise InputError(f"{name} is {getattr(self, name)}, expected 0 to {maximum}")

    @property
    def is_enabled(self) -> bool:
        return bool(self.rtt_ms or self.jitter_ms or self.loss_percent or self.reorder_percent)

    def draw_delay_ms(self, generator: random.Random) -> float:
        """Return the duration of one one-way trip, with its retransmissions."""
        draw = generator.random
        delay_ms = self.rtt_ms / 2 + draw() * self.jitter_ms
        timeout_ms = self.rtt_ms + _MIN_RETRANSMISSION_TIMEOUT_MS
        while draw() * 100 < self.loss_percent:
            delay_ms += timeout_ms
            timeout_ms = min(2 * timeout_ms, _MAX_RETRANSMISSION_TIMEOUT_MS)
        if draw() * 100 < self.reorder_percent:
            delay_ms += _REORDER_DELAY_MS
        return delay_ms


class DelayQueue(Generic[Item]):
    """Passes each item to `deliver` after one one-way trip, or at once without conditions."""

    def __init__(
        self,
        conditions: NetworkConditions,
        deliver: Callable[[Item], object],
        seed: int | None = None,
        max_items: int = 1_000_000,
    ) -> None:
        self.conditions = conditions
        self.item_count = 0
        self._is_enabled = conditions.is_enabled
        self._deliver = deliver
        self._generator = random.Random(seed)
        self._max_items = max_items
        self._loop = asyncio.get_running_loop()
        self._buckets: dict[int, list[tuple[Hashable, Item]]] = {}
        self._due_times_ms: list[int] = []
        self._flow_due_ms: dict[Hashable, int] = {}
        self._timer: asyncio.TimerHandle | None = None

    def push(self, flow: Hashable, item: Item) -> bool:
        """Queue `item` behind the earlier items of `flow`. Return False if the queue is full."""
        if not self._is_enabled:
            self._deliver(item)
            return True
        if self.item_count >= self._max_items:
            return False
        self.item_count += 1
        due_ms = round(self._loop.time() * 1000 + self.conditions.draw_delay_ms(self._generator))
        due_ms = self._flow_due_ms[flow] = max(due_ms, self._flow_due_ms.get(flow, 0))
        bucket = self._buckets.get(due_ms)
        if bucket is None:
            self._buckets[due_ms] = [(flow, item)]
            heapq.heappush(self._due_times_ms, due_ms)
            if self._due_times_ms[0] == due_ms:
                self._set_timer()
        else:
            bucket.append((flow, item))
        return True

    def clear(self) -> None:
        """Drop every queued item, as a broken connection would."""
        self._buckets.clear()
        self._due_times_ms.clear()
        self._flow_due_ms.clear()
        self.item_count = 0
        self._set_timer()

    def _set_timer(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
            self._timer = None
        if self._due_times_ms:
            delay_s = max(self._due_times_ms[0] / 1000 - self._loop.time(), 0.001)
            self._timer = self._loop.call_later(delay_s, self._deliver_due_items)

    def _deliver_due_items(self) -> None:
        now_ms = round(self._loop.time() * 1000)
        while self._due_times_ms and self._due_times_ms[0] <= now_ms:
            due_ms = heapq.heappop(self._due_times_ms)
            bucket = self._buckets.pop(due_ms)
            self.item_count -= len(bucket)
            for flow, item in bucket:
                if self._flow_due_ms.get(flow) == due_ms:
                    del self._flow_due_ms[flow]
                try:
                    self._deliver(item)
                except Exception:
                    logger.exception("delivery of a delayed message failed")
        self._set_timer()
