"""Frames between a host and a relay: a type, the host's own number for the circuit, and a payload."""

import struct

from chanmesh.errors import PeerProtocolError
from chanmesh.net.connection import Connection, ConnectionOptions

JOIN, OPENED, DATA, CLOSE = range(4)
"""The payload of JOIN is the other host's id, and that of CLOSE is a reason."""

SERVICE = "relay"
MAX_PAYLOAD_BYTES = 32 << 10

_HEADER = struct.Struct(">BQ")

CONNECTION_OPTIONS = ConnectionOptions(
    max_frame_bytes=_HEADER.size + MAX_PAYLOAD_BYTES,
    max_buffer_bytes=64 << 20,
    heartbeat_interval_s=10,
    handshake_timeout_s=20,
    connect_timeout_s=4,
    is_deferrable=True,
    service=SERVICE,
)


def send_frame(connection: Connection, frame_type: int, circuit_id: int, payload: bytes = b"") -> None:
    """Send the frame or close `connection`, because a circuit cannot skip bytes."""
    if not connection.send(_HEADER.pack(frame_type, circuit_id) + payload):
        connection.close("the send buffer is full")


def decode_frame(frame: bytes) -> tuple[int, int, bytes]:
    """Return (type, circuit id, payload)."""
    if len(frame) < _HEADER.size:
        raise PeerProtocolError(f"relay frame of {len(frame)} bytes, expected at least {_HEADER.size}")
    frame_type, circuit_id = _HEADER.unpack_from(frame)
    return frame_type, circuit_id, frame[_HEADER.size :]
