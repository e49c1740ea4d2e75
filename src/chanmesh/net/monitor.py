"""One heartbeat timer and one work queue for all connections of an event loop.

Thousands of handshakes after a hub's restart, or of reads and writes after its broadcast, would stall the
event loop, so they run in time slices. Handshakes that have begun finish before new ones start.
Of the new ones the latest goes first, because its client is the furthest from its timeout.
"""

import asyncio
import contextlib
import logging
import time
from collections import deque
from collections.abc import Callable
from operator import methodcaller
from typing import ClassVar, Protocol

logger = logging.getLogger(__name__)

_TICK_TOLERANCE_S = 0.05
_MIN_IO_SLICE_S = 0.003
_MAX_IO_SLICE_S = 0.02
"""Writes and reads each get half of the time for which their slice has waited, within these bounds."""
_HANDSHAKE_SLICE_S = 0.01
_MAX_IMMEDIATE_READ_COUNT = 64
"""Peer connections whose input is processed at once in one event loop iteration."""

_flush = methodcaller("flush")
_resume_input = methodcaller("resume_input")
_check_liveness = methodcaller("check_liveness")


class Monitored(Protocol):
    peer_host: str

    def flush(self) -> None: ...

    def resume_input(self) -> None: ...

    def check_liveness(self) -> None: ...

    def close(self, reason: str) -> None: ...

    def connection_lost(self, exc: Exception | None) -> None: ...


class ConnectionMonitor:
    _instances: ClassVar[dict[asyncio.AbstractEventLoop, "ConnectionMonitor"]] = {}

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self._loop = loop
        self.connections: set[Monitored] = set()
        self._flushes: deque[Monitored] = deque()
        self._handshakes: deque[Monitored] = deque()
        self._new_handshakes: deque[Monitored] = deque()
        self._reads: deque[Monitored] = deque()
        self._immediate_read_count = 0
        self._is_slice_scheduled = False
        self._ticked_at = self._scheduled_at = loop.time()
        self._timer = loop.call_later(1, self._check_connections)

    @classmethod
    def get_instance(cls, loop: asyncio.AbstractEventLoop) -> "ConnectionMonitor":
        if loop not in cls._instances:
            cls._instances[loop] = cls(loop)
        return cls._instances[loop]

    def align_tick(self) -> None:
        """Call on a ping that arrives once a second, so that an idle process wakes once for both.

        Ticks are `_TICK_TOLERANCE_S` late until one is that close to a ping, and then follow the pings.
        """
        self._timer.cancel()
        if self._loop.time() >= self._ticked_at + 1 - _TICK_TOLERANCE_S:
            self._check_connections(1 + _TICK_TOLERANCE_S)
        else:
            self._timer = self._loop.call_at(self._ticked_at + 1 + _TICK_TOLERANCE_S, self._check_connections)

    def queue_flush(self, connection: Monitored) -> None:
        self._flushes.append(connection)
        self._schedule_slice()

    def defer_read(self, connection: Monitored) -> bool:
        """Return False if `connection` may process its input at once. Otherwise queue it."""
        self._schedule_slice()
        self._immediate_read_count += 1
        if self._immediate_read_count <= _MAX_IMMEDIATE_READ_COUNT and not self._reads:
            return False
        self._reads.append(connection)
        return True

    def queue_handshake(self, connection: Monitored, is_urgent: bool) -> None:
        (self._handshakes.append if is_urgent else self._new_handshakes.appendleft)(connection)
        self._schedule_slice()

    def _schedule_slice(self) -> None:
        if not self._is_slice_scheduled:
            self._is_slice_scheduled, self._scheduled_at = True, time.monotonic()
            self._loop.call_soon(self._run_slice)

    def _run_slice(self) -> None:
        now = time.monotonic()
        slice_s = min(max((now - self._scheduled_at) / 2, _MIN_IO_SLICE_S), _MAX_IO_SLICE_S)
        self._run_queue(self._flushes, _flush, now + slice_s)
        if self._reads:
            self._run_queue(self._reads, _resume_input, time.monotonic() + slice_s)
        if self._handshakes or self._new_handshakes:
            deadline = time.monotonic() + _HANDSHAKE_SLICE_S
            self._run_queue(self._handshakes, _resume_input, deadline)
            self._run_queue(self._new_handshakes, _resume_input, deadline)
        self._is_slice_scheduled = False
        self._immediate_read_count = 0
        if self._flushes or self._reads or self._handshakes or self._new_handshakes:
            self._schedule_slice()

    def _run_queue(
        self, queue: deque[Monitored], method: Callable[[Monitored], None], deadline: float
    ) -> None:
        while queue and time.monotonic() < deadline:
            self._run_guarded(queue.popleft(), method)

    def _check_connections(self, next_interval_s: float = 1) -> None:
        for connection in list(self.connections):
            self._run_guarded(connection, _check_liveness)
        if self.connections:
            self._ticked_at = self._loop.time()
            self._timer = self._loop.call_later(next_interval_s, self._check_connections)
        else:
            del self._instances[self._loop]

    @staticmethod
    def _run_guarded(connection: Monitored, method: Callable[[Monitored], None]) -> None:
        """An exception must not end the timer or the queue that all other connections depend on."""
        try:
            method(connection)
        except Exception as error:
            logger.exception("connection failed", extra={"peer": connection.peer_host})
            with contextlib.suppress(Exception):
                connection.close(str(error))
            connection.connection_lost(error)
