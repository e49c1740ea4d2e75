"""Detects within about a second that the process at the other end of a connection has stopped answering.

The connection stays open, so a wrong result costs only what its owner does about it. Time is counted in
ticks of the local event loop, so a local stall causes no silence. An idle connection has no timer.
"""

import asyncio
from collections.abc import Callable

from chanmesh.net.connection import Connection

TICK_S = 0.2
_PING_TICK_COUNT = 2


class SilenceDetector:
    """Calls `on_silent` in each tick from `timeout_s` after the last input, until further input arrives."""

    def __init__(self, connection: Connection, timeout_s: float, on_silent: Callable[[], object]) -> None:
        self.timeout_s = timeout_s
        self._connection = connection
        self._on_silent = on_silent
        self._read_count = self._idle_read_count = connection.read_count
        self._tick_count = 0
        self._is_running = self._is_input_expected = False

    @property
    def is_silent(self) -> bool:
        has_input = self._connection.read_count != self._read_count
        return self._is_running and not has_input and self._tick_count >= round(self.timeout_s / TICK_S)

    def expect_input(self) -> None:
        """Watch the connection until the peer has answered a ping that follows this call."""
        self._is_input_expected = True
        if not self._is_running:
            self._is_running, self._tick_count, self._read_count = True, 0, self._connection.read_count
            asyncio.get_running_loop().call_later(TICK_S, self._check_input)

    def check_heartbeat(self) -> None:
        """Call it as often as the peer sends a heartbeat."""
        previous_count, self._idle_read_count = self._idle_read_count, self._connection.read_count
        if previous_count == self._idle_read_count and not self._is_running:
            self.expect_input()
            self._tick_count = _PING_TICK_COUNT
            self._send_ping()

    def _check_input(self) -> None:
        if (read_count := self._connection.read_count) != self._read_count:
            self._is_running, self._tick_count, self._read_count = self._is_input_expected, 0, read_count
        else:
            self._tick_count += 1
        self._is_running &= not self._connection.is_closed
        if not self._is_running:
            return
        asyncio.get_running_loop().call_later(TICK_S, self._check_input)
        if self._tick_count == _PING_TICK_COUNT:
            self._send_ping()
        elif self.is_silent:
            self._on_silent()

    def _send_ping(self) -> None:
        self._is_input_expected = False
        self._connection.request_pong()
