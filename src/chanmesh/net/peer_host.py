"""The connection to one other host process: its send queue, duplicate connections and reachability.

Either host may dial. Each sends on its newest connection, because an older one may be left from before
the other's restart. If both dialled at once, the host with the lower id closes its older connection.
A direct connection replaces a relayed one.
"""

import asyncio
import logging
import time
from functools import partial
from typing import Protocol

from chanmesh.net.connection import Connection
from chanmesh.net.peer_connector import ConnectionPath, ConnectorEnvironment, PeerConnector

logger = logging.getLogger(__name__)

_QUEUE_ENTRY_OVERHEAD_BYTES = 64
_STABLE_CONNECTION_S = 2.0
"""A peer that closes each connection sooner gets the same backoff as one that refuses it."""


class PeerHostListener(Protocol):
    def handle_frame(self, host: "PeerHost", frame: bytes) -> None: ...

    def report_recovery(self, host: "PeerHost") -> None:
        """Frames may have been lost, and new ones can be sent."""

    def report_transfer(self, host: "PeerHost") -> None:
        """A frame is being delivered slowly, and later ones wait behind it."""

    def report_reachability(self, host: "PeerHost") -> None: ...

    def request_connection(self, peer: str) -> None: ...


class PeerHost:
    def __init__(self, host_id: bytes, listener: PeerHostListener, environment: ConnectorEnvironment) -> None:
        self.host_id = host_id
        self.address = ""
        self.operators: set[str] = set()
        """The operators that the directory maps to this host, among those that were looked up."""
        self.online_operators: set[str] = set()
        self.has_neighbour = False
        self.is_unreachable = False
        self.idle_sweep_count = 0
        self.unverified_bytes = 0
        self.connection: Connection | None = None
        self._listener = listener
        self._environment = environment
        self._connector = PeerConnector(self, environment)
        self._connections: dict[ConnectionPath, Connection] = {}
        self._queue: list[bytes] = []
        self._queue_bytes = self.unstable_connection_count = 0
        self._has_lost_frames = self._was_offline = False
        self._unreachable_timer: asyncio.TimerHandle | None = None

    @property
    def connection_count(self) -> int:
        return len(self._connections)

    @property
    def relay_address(self) -> str:
        """The relay's address, which is empty unless `connection` is relayed."""
        return self._connector.relay_address if self.connection is not None else ""

    def describe_failure(self) -> str:
        return self._connector.describe_failure()

    def send(self, frame: bytes) -> None:
        self.idle_sweep_count = 0
        if self.connection is not None:
            if self.connection.send(frame):
                return
        elif self._queue_bytes < self._environment.options.connection.max_buffer_bytes:
            self._queue.append(frame)
            self._queue_bytes += len(frame) + _QUEUE_ENTRY_OVERHEAD_BYTES
            if self._connector.is_dial_deferred:
                self._connector.cancel_dial()
            self.ensure_connection()
            return
        self._has_lost_frames = True
        self._environment.metrics["peer_dropped_message_count"] += 1

    def send_datagram(self, frame: bytes) -> None:
        if self.connection is None or not self.connection.send_datagram(frame):
            self._environment.metrics["dropped_datagram_count"] += 1

    def set_address(self, address: str) -> None:
        if address != self.address:
            self.address, self._connector.failure_count = address, 0
            self._connector.cancel_dial()
            if ConnectionPath.OUTBOUND in self._connections:
                self._connections[ConnectionPath.OUTBOUND].close("the peer's address changed")
            if not address:
                self._connector.cancel_fallback()
            elif self.relay_address:
                self._connector.start_dial()

    def ensure_connection(self) -> None:
        """Start dialling if there is no connection and one is needed."""
        self._was_offline |= not self.online_operators
        if self.is_connection_needed():
            self._connector.start_dial(self._draw_dial_delay_s())

    def handle_connection_request(self) -> None:
        """The peer has no connection and cannot dial. One that this host holds is new, or dead."""
        self.idle_sweep_count = 0
        if self.connection is not None:
            self.connection.send_ping()
        elif self.address:
            self._connector.handle_connection_request()

    def add_connection(self, connection: Connection, path: ConnectionPath) -> None:
        connector, is_lower = self._connector, self._environment.identity.host_id < self.host_id
        for older_path, older in list(self._connections.items()):
            if is_lower or older_path in (path, ConnectionPath.RELAYED):
                del self._connections[older_path]
                older.close("replaced by a newer connection")
        self._has_lost_frames |= self.connection is not None
        self.connection = self._connections[path] = connection
        self._environment.metrics["peer_handshake_count"] += 1
        connector.cancel_fallback()
        if path is not ConnectionPath.RELAYED:
            connector.relay_address = ""
        if path is ConnectionPath.INBOUND:
            self._environment.dial_limiter.record_accepted_peer()
            # If both hosts cancelled a dial in progress, each would close the connection that the other kept.
            if is_lower or not connector.is_handshaking:
                connector.cancel_dial()
        established_at = asyncio.get_running_loop().time()
        connection.on_drain, connection.on_transfer = self._report_recovery, self._report_transfer
        connection.start(
            partial(self._listener.handle_frame, self),
            lambda: self._remove_connection(connection, path, established_at),
        )
        for frame in self._take_queue():
            self.send(frame)
        self.clear_unreachable()
        self._report_recovery()

    def clear_unreachable(self) -> None:
        if self._unreachable_timer is not None:
            self._unreachable_timer.cancel()
            self._unreachable_timer = None
        if self.is_unreachable:
            self.is_unreachable = False
            self._listener.report_reachability(self)

    def retry_connection(self) -> None:
        """Forget the failed dials, and dial at once."""
        if self.connection is None and (self.is_unreachable or self._unreachable_timer is not None):
            self.clear_unreachable()
            self._connector.failure_count = 0
            self._connector.cancel_dial()
            self.ensure_connection()

    def disconnect(self, reason: str) -> None:
        for connection in self._connections.values():
            connection.close(reason)

    def close(self, reason: str) -> None:
        """Close for good: without an address, nothing dials again."""
        self.disconnect(reason)
        self.set_address("")
        self.is_unreachable = False
        self.clear_unreachable()

    # peer_connector.ConnectorOwner

    def is_connection_needed(self) -> bool:
        if self.connection is not None or not self.address:
            return False
        is_in_use = self.has_neighbour or (self._has_lost_frames and self.idle_sweep_count <= 1)
        return bool(self._queue or (self.online_operators and is_in_use)) or self._connector.is_requested

    def has_queued_frames(self) -> bool:
        return bool(self._queue)

    def send_connection_request(self) -> None:
        if operators := self.online_operators or self.operators:
            self._listener.request_connection(next(iter(operators)))

    def on_attempt_started(self) -> None:
        if self._unreachable_timer is None and self.connection is None:
            timeout_s = self._environment.options.unreachable_timeout_s
            self._unreachable_timer = asyncio.get_running_loop().call_later(timeout_s, self._mark_unreachable)

    def on_attempt_failed(self) -> None:
        """Queued frames wait for the other paths, until the peer counts as unreachable."""
        if self.is_unreachable:
            self._has_lost_frames |= bool(self._take_queue())

    def _draw_dial_delay_s(self) -> float:
        environment = self._environment
        options = environment.options
        may_peer_dial = self._was_offline or time.monotonic() - environment.started_at < options.startup_s
        is_higher = environment.identity.host_id > self.host_id
        if is_higher and may_peer_dial and not self._queue and not self._has_lost_frames:
            return options.dial_delay_s * environment.generator.uniform(1, 1.5)
        return 0.0

    def _remove_connection(self, connection: Connection, path: ConnectionPath, established_at: float) -> None:
        if self._connections.get(path) is connection:
            del self._connections[path]
        if connection is not self.connection:
            return
        logger.debug("peer disconnected", extra={"peer": self.address, "error": connection.close_reason})
        was_stable = asyncio.get_running_loop().time() - established_at > _STABLE_CONNECTION_S
        self.unstable_connection_count = 0 if was_stable else self.unstable_connection_count + 1
        self._connector.failure_count = self.unstable_connection_count
        self._has_lost_frames = True
        self.connection = next(iter(self._connections.values()), None)
        if self.connection is not None:
            self._report_recovery()
            return
        if path is ConnectionPath.RELAYED:
            self._connector.handle_relay_loss()
        self.ensure_connection()

    def _report_recovery(self) -> None:
        if self._has_lost_frames:
            self._has_lost_frames = False
            self._listener.report_recovery(self)

    def _report_transfer(self) -> None:
        self._listener.report_transfer(self)

    def _take_queue(self) -> list[bytes]:
        queue, self._queue, self._queue_bytes = self._queue, [], 0
        return queue

    def _mark_unreachable(self) -> None:
        self.is_unreachable = True
        if self.online_operators:
            logger.warning(
                "peer is unreachable", extra={"peer": self.address, "error": self.describe_failure()}
            )
        self._listener.report_reachability(self)
