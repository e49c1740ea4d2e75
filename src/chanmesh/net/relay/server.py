"""The relay: pairs members' requests for circuits, and forwards their bytes within limits."""

import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from chanmesh import limits
from chanmesh.errors import PeerProtocolError
from chanmesh.net import pki
from chanmesh.net.connection import Connection
from chanmesh.net.rate_limit import RateLimit
from chanmesh.net.relay import frames

_FRAME_OVERHEAD_BYTES = 256
"""What a frame counts against the rate, besides its payload."""
_HOST_ID_BYTES = 32


@dataclass(frozen=True, slots=True)
class RelayLimits:
    max_host_count: int = limits.MAX_CONTROL_CONNECTION_COUNT // 2
    """A coordinator replica keeps the other half of its connections for control traffic."""
    max_circuit_count: int = limits.MAX_PEER_CONNECTION_COUNT
    """For each connection, like the next two."""
    max_byte_rate: int = 16 << 20
    max_host_buffer_bytes: int = 2 * limits.MAX_PEER_FRAME_BYTES
    max_total_buffer_bytes: int = 512 << 20


@dataclass(eq=False, slots=True)
class _Session:
    connection: Connection
    identity: pki.Identity
    rate_limit: RateLimit
    ends: dict[int, "_CircuitEnd"] = field(default_factory=dict)


@dataclass(eq=False, slots=True)
class _CircuitEnd:
    session: _Session
    circuit_id: int
    peer_id: bytes
    other_end: "_CircuitEnd | None" = None

    def send_frame(self, frame_type: int, payload: bytes = b"") -> None:
        frames.send_frame(self.session.connection, frame_type, self.circuit_id, payload)


class RelayServer:
    def __init__(
        self,
        is_revoked: Callable[[pki.Identity], bool],
        counters: Counter[str],
        relay_limits: RelayLimits = RelayLimits(),
    ) -> None:
        self._is_revoked = is_revoked
        self._counters = counters
        self._limits = relay_limits
        self._sessions: set[_Session] = set()
        self._host_sessions: dict[bytes, list[_Session]] = {}
        """Oldest first. A host has several if it knows this relay under several addresses."""
        self._waiting_ends: dict[tuple[bytes, bytes], _CircuitEnd] = {}
        """By (host id, peer's host id)."""
        self._unchecked_bytes = 0
        """Forwarded since the buffers were last summed."""

    @property
    def host_count(self) -> int:
        return len(self._host_sessions)

    @property
    def circuit_count(self) -> int:
        end_count = sum(len(session.ends) for session in self._sessions)
        return (end_count - len(self._waiting_ends)) // 2

    def accept_connection(self, connection: Connection) -> None:
        """Serve the established `connection` if its certificate is a member's, and otherwise close it."""
        identity = pki.parse_identity(connection.peer_certificate) if connection.peer_certificate else None
        if identity is None or identity.role is not pki.Role.OPERATOR or self._is_revoked(identity):
            self._refuse_connection(connection, "the relay serves only members")
            return
        if len(self._sessions) >= self._limits.max_host_count:
            self._refuse_connection(connection, f"the limit is {self._limits.max_host_count} hosts")
            return
        session = _Session(connection, identity, RateLimit(self._limits.max_byte_rate))
        self._sessions.add(session)
        host_sessions = self._host_sessions.setdefault(identity.public_key, [])
        host_sessions.append(session)
        if len(host_sessions) > limits.MAX_CONNECTIONS_PER_CERTIFICATE:
            self._close_session(host_sessions[0], "the peer reconnected to the relay")
        connection.set_options(frames.CONNECTION_OPTIONS)
        connection.start(
            partial(self._handle_frame, session),
            partial(self._close_session, session, "the peer left the relay"),
        )

    def disconnect_revoked_hosts(self) -> None:
        for session in list(self._sessions):
            if self._is_revoked(session.identity):
                self._close_session(session, "the peer's certificate was revoked")

    def _refuse_connection(self, connection: Connection, reason: str) -> None:
        self._counters["relay_refusals"] += 1
        connection.close(reason)

    def _handle_frame(self, session: _Session, frame: bytes) -> None:
        frame_type, circuit_id, payload = frames.decode_frame(frame)
        if not session.rate_limit.try_acquire(time.monotonic(), len(payload) + _FRAME_OVERHEAD_BYTES):
            self._counters["relay_refusals"] += 1
            raise PeerProtocolError(f"the limit is {self._limits.max_byte_rate} relayed bytes a second")
        end = session.ends.get(circuit_id)
        if frame_type == frames.DATA:
            if end is not None and end.other_end is not None:
                self._forward_payload(end.other_end, payload)
        elif frame_type == frames.CLOSE:
            if end is not None:
                self._close_circuit(end, "closed by the peer")
        elif frame_type == frames.JOIN and end is None and len(payload) == _HOST_ID_BYTES:
            self._join_circuit(_CircuitEnd(session, circuit_id, payload))
        else:
            raise PeerProtocolError(f"unexpected relay frame of type {frame_type} for circuit {circuit_id}")

    def _join_circuit(self, end: _CircuitEnd) -> None:
        session, host_id = end.session, end.session.identity.public_key
        if len(session.ends) >= self._limits.max_circuit_count:
            self._counters["relay_refusals"] += 1
            end.send_frame(frames.CLOSE, b"the limit is %d circuits" % self._limits.max_circuit_count)
            return
        if (previous := self._waiting_ends.get((host_id, end.peer_id))) is not None:
            self._close_circuit(previous, "replaced by a newer circuit")
        session.ends[end.circuit_id] = end
        other_end = self._waiting_ends.pop((end.peer_id, host_id), None)
        if other_end is None:
            self._waiting_ends[host_id, end.peer_id] = end
            return
        end.other_end, other_end.other_end = other_end, end
        end.send_frame(frames.OPENED)
        other_end.send_frame(frames.OPENED)

    def _forward_payload(self, receiver: _CircuitEnd, payload: bytes) -> None:
        if receiver.session.connection.buffered_bytes > self._limits.max_host_buffer_bytes:
            self._counters["relay_refusals"] += 1
            self._close_circuit(receiver, "the receiver's buffer at the relay is full")
            return
        receiver.send_frame(frames.DATA, payload)
        self._counters["relay_forwarded_bytes"] += len(payload)
        self._unchecked_bytes += len(payload)
        if self._unchecked_bytes > self._limits.max_total_buffer_bytes // 16:
            self._enforce_total_buffer_limit()

    def _enforce_total_buffer_limit(self) -> None:
        """Disconnect the hosts with the largest buffers until the sum is within the limit."""
        self._unchecked_bytes = 0
        sessions = sorted(self._sessions, key=lambda session: session.connection.buffered_bytes)
        total_bytes = sum(session.connection.buffered_bytes for session in sessions)
        while total_bytes > self._limits.max_total_buffer_bytes:
            connection = sessions.pop().connection
            total_bytes -= connection.buffered_bytes
            self._refuse_connection(connection, "the relay's buffers are full")

    def _close_circuit(self, end: _CircuitEnd, reason: str) -> None:
        if end.other_end is None:
            del self._waiting_ends[end.session.identity.public_key, end.peer_id]
        for closed_end in filter(None, (end, end.other_end)):
            del closed_end.session.ends[closed_end.circuit_id]
            closed_end.other_end = None
            closed_end.send_frame(frames.CLOSE, reason.encode())

    def _close_session(self, session: _Session, reason: str) -> None:
        session.connection.close(reason)
        if session in self._sessions:
            self._sessions.remove(session)
            host_sessions = self._host_sessions[session.identity.public_key]
            host_sessions.remove(session)
            if not host_sessions:
                del self._host_sessions[session.identity.public_key]
        for end in list(session.ends.values()):
            self._close_circuit(end, reason)
