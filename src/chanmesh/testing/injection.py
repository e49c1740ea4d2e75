"""A host that injects delay, jitter, loss and reordering in user space, for tests and benchmarks.

Each flow behaves like its own TCP connection: a lost message is retransmitted after a timeout, and
a late message holds back the later messages of its flow and of no other.
"""

import asyncio
import heapq
import logging
import random
from collections.abc import Callable, Hashable
from dataclasses import replace

from chanmesh.agent.host import Host, HostSettings
from chanmesh.control_protocol.wire import DirectoryEntry
from chanmesh.net.conditions import NetworkConditions
from chanmesh.wire.control import AgentMessage, LeaderMessage

logger = logging.getLogger(__name__)

_DIRECT_HANDSHAKE_TRIP_COUNT = 6
"""One-way trips before the first frame: a round trip each for TCP, TLS and the preface."""
_RELAYED_HANDSHAKE_TRIP_COUNT = 10
"""A round trip to the relay, then a round trip through it each for TLS and the preface."""
_MIN_FLOW_COUNT = 4_096
"""The due times of idle flows are discarded when the flows exceed this, and four times the active ones."""
_BUSY_ITEM_COUNT = 32
_BUSY_INTERVAL_MS = 4
"""A busy queue rounds due times up to multiples of this, because a wake-up costs more than a delivery."""


class DelayQueue:
    """Runs each callback after the delay of a message."""

    def __init__(
        self, conditions: NetworkConditions, seed: int | None = None, max_items: int = 1_000_000
    ) -> None:
        self._conditions = conditions
        self._generator = random.Random(seed)
        self._item_count = 0
        self._max_items = max_items
        self._loop = asyncio.get_running_loop()
        self._buckets: dict[int, list[tuple[Callable[..., object], tuple[object, ...]]]] = {}
        self._due_times_ms: list[int] = []
        self._flow_due_ms: dict[Hashable, int] = {}
        self._max_flow_count = _MIN_FLOW_COUNT
        self._timer: asyncio.TimerHandle | None = None

    def draw_delay_ms(self, trip_count: int) -> float:
        delay_ms = 0.0
        for _ in range(trip_count):
            delay_ms += self._conditions.draw_delay_ms(self._generator)
        return delay_ms

    def push(
        self, flow: Hashable, callback: Callable[..., object], *arguments: object, is_relayed: bool = False
    ) -> bool:
        """Queue `callback(*arguments)` behind the earlier calls of `flow`. Return False if it is full."""
        if self._item_count >= self._max_items:
            return False
        self._item_count += 1
        delay_ms = self.draw_delay_ms(2) if is_relayed else self._conditions.draw_delay_ms(self._generator)
        due_ms = round(self._loop.time() * 1000 + delay_ms)
        if self._item_count > _BUSY_ITEM_COUNT:
            due_ms += -due_ms % _BUSY_INTERVAL_MS
        if (previous_ms := self._flow_due_ms.get(flow, 0)) > due_ms:
            due_ms = previous_ms
        else:
            self._flow_due_ms[flow] = due_ms
        bucket = self._buckets.get(due_ms)
        if bucket is None:
            self._buckets[due_ms] = [(callback, arguments)]
            heapq.heappush(self._due_times_ms, due_ms)
            if self._due_times_ms[0] == due_ms:
                self._set_timer()
        else:
            bucket.append((callback, arguments))
        return True

    def close(self) -> None:
        """Drop every queued callback, and refuse later ones."""
        self._due_times_ms.clear()
        self._max_items = 0
        self._set_timer()

    def _set_timer(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
            self._timer = None
        if self._due_times_ms:
            delay_s = max(self._due_times_ms[0] / 1000 - self._loop.time(), 0.001)
            self._timer = self._loop.call_later(delay_s, self._run_due_callbacks)

    def _run_due_callbacks(self) -> None:
        now_ms = round(self._loop.time() * 1000)
        while self._due_times_ms and self._due_times_ms[0] <= now_ms:
            due_ms = heapq.heappop(self._due_times_ms)
            bucket = self._buckets.pop(due_ms)
            self._item_count -= len(bucket)
            for callback, arguments in bucket:
                try:
                    callback(*arguments)
                except Exception:
                    logger.exception("delivery of a delayed message failed")
        if len(self._flow_due_ms) > self._max_flow_count:
            self._flow_due_ms = {flow: each for flow, each in self._flow_due_ms.items() if each > now_ms}
            self._max_flow_count = max(_MIN_FLOW_COUNT, 4 * len(self._flow_due_ms))
        self._set_timer()


class InjectingHost(Host):
    """Delays peer messages where they arrive, and control traffic in both directions."""

    def __init__(self, settings: HostSettings, conditions: NetworkConditions) -> None:
        super().__init__(
            replace(settings, mesh=replace(settings.mesh, delay_handshake=self._delay_handshake))
        )
        self._conditions = conditions
        self._deliver_peer_message = super().on_peer_message

    def on_peer_message(self, sender: str, receiver: str, payload: bytes) -> None:
        flow, is_relayed = hash((sender, receiver)), self._mesh.is_relayed(sender)
        self._queue.push(flow, self._deliver_peer_message, sender, receiver, payload, is_relayed=is_relayed)

    def send_control(self, operator: str, message: AgentMessage) -> None:
        self._queue.push((operator, None), super().send_control, operator, message)

    def expedite_session(self, operator: str) -> None:
        self._queue.push((operator, None), super().expedite_session, operator)

    def on_session_opened(self, operator: str) -> None:
        self._queue.push((None, operator), super().on_session_opened, operator)

    def on_session_lost(self, operator: str) -> None:
        self._queue.push((None, operator), super().on_session_lost, operator)

    def on_leader_message(self, operator: str, message: LeaderMessage) -> None:
        self._queue.push((None, operator), super().on_leader_message, operator, message)

    def watch_directory(self, names: list[str]) -> None:
        for name in names:
            self._queue.push((name,), super().watch_directory, [name])

    def request_connection(self, peer: str) -> None:
        self._queue.push((peer,), super().request_connection, peer)

    def on_directory_changed(self, changes: dict[str, DirectoryEntry]) -> None:
        for name, entry in changes.items():
            self._queue.push(name, super().on_directory_changed, {name: entry})

    def on_connection_requested(self, peer: str) -> None:
        self._queue.push(peer, super().on_connection_requested, peer)

    async def _start(self) -> None:
        self._queue = DelayQueue(self._conditions)
        self._resources.callback(self._queue.close)
        await super()._start()

    async def _delay_handshake(self, is_relayed: bool) -> None:
        trip_count = _RELAYED_HANDSHAKE_TRIP_COUNT if is_relayed else _DIRECT_HANDSHAKE_TRIP_COUNT
        await asyncio.sleep(self._queue.draw_delay_ms(trip_count) / 1000)
