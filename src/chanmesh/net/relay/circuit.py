"""A host's end of a circuit, as an asyncio transport, so that `Connection` runs over it as over TCP."""

import asyncio
from collections import deque
from collections.abc import Callable

from chanmesh import limits
from chanmesh.net.connection import Connection
from chanmesh.net.relay import frames

_MAX_UNREAD_BYTES = 2 * limits.MAX_PEER_FRAME_BYTES


class Circuit(asyncio.Transport):
    """`on_change` is called when the circuit opens, and when it closes."""

    def __init__(
        self, relay_address: str, connection: Connection, circuit_id: int, on_change: Callable[[], None]
    ) -> None:
        super().__init__()
        self.relay_address = relay_address
        self.is_open = False
        """Whether the other host has joined."""
        self.close_reason: str | None = None
        self._connection = connection
        self._circuit_id = circuit_id
        self._on_change = on_change
        self._loop = asyncio.get_running_loop()
        self._protocol: asyncio.Protocol | None = None
        self._unread: deque[bytes] = deque()
        self._unread_bytes = 0
        self._is_reading = self._is_writing_paused = False

    def attach_protocol(self, protocol: asyncio.Protocol) -> None:
        self._protocol = protocol
        protocol.connection_made(self)
        self.resume_reading()

    def handle_frame(self, frame_type: int, payload: bytes) -> None:
        if frame_type == frames.DATA:
            self._unread.append(payload)
            self._unread_bytes += len(payload)
            self._deliver_input()
            if self._unread_bytes > _MAX_UNREAD_BYTES:
                self.close()
        elif frame_type == frames.OPENED:
            self.is_open = True
            self._on_change()
        else:
            self.handle_close(payload[:200].decode(errors="replace"))

    def handle_close(self, reason: str) -> None:
        """The protocol still receives the bytes that arrived earlier."""
        if self.close_reason is None:
            self.close_reason = reason
            self._on_change()
            self._loop.call_soon(self._deliver_input)

    def update_flow_control(self) -> None:
        """Pause the protocol's writes while the connection to the relay is congested."""
        is_congested = self._connection.buffered_bytes > limits.MAX_PEER_BUFFER_BYTES
        if is_congested != self._is_writing_paused and self._protocol is not None:
            self._is_writing_paused = is_congested
            (self._protocol.pause_writing if is_congested else self._protocol.resume_writing)()

    def write(self, data: bytes | bytearray | memoryview) -> None:
        for start in range(0, len(data), frames.MAX_PAYLOAD_BYTES):
            payload = bytes(data[start : start + frames.MAX_PAYLOAD_BYTES])
            frames.send_frame(self._connection, frames.DATA, self._circuit_id, payload)
        self.update_flow_control()

    def close(self) -> None:
        if self.close_reason is None:
            frames.send_frame(self._connection, frames.CLOSE, self._circuit_id)
            self.handle_close("closed locally")
        self._unread.clear()
        self.resume_reading()

    def abort(self) -> None:
        self.close()

    def is_closing(self) -> bool:
        return self.close_reason is not None and self._protocol is None

    def pause_reading(self) -> None:
        self._is_reading = False

    def resume_reading(self) -> None:
        self._is_reading = True
        if self._unread or self.close_reason is not None:
            self._loop.call_soon(self._deliver_input)

    def set_write_buffer_limits(self, high: int | None = None, low: int | None = None) -> None:
        """All circuits to a relay share the buffer of one connection, which has its own limit."""

    def get_write_buffer_size(self) -> int:
        return self._connection.backlog_bytes

    def _deliver_input(self) -> None:
        protocol = self._protocol
        if protocol is None or not self._is_reading:
            return
        if self._unread:
            data, self._unread_bytes = b"".join(self._unread), 0
            self._unread.clear()
            protocol.data_received(data)
        if self.close_reason is not None and self._is_reading:
            protocol.eof_received()
            self._protocol = None
            protocol.connection_lost(ConnectionError(self.close_reason))
