"""Timers and limits of the connections between hosts."""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field

from chanmesh import limits
from chanmesh.net.connection import ConnectionOptions


@dataclass(frozen=True, slots=True)
class MeshOptions:
    connection: ConnectionOptions = field(
        default_factory=lambda: ConnectionOptions(
            limits.MAX_PEER_FRAME_BYTES,
            limits.MAX_PEER_BUFFER_BYTES,
            heartbeat_interval_s=20,
            handshake_timeout_s=60,  # A restarted hub accepts its neighbours one after another.
            is_deferrable=True,
        )
    )
    max_connections: int = limits.MAX_PEER_CONNECTION_COUNT
    unreachable_timeout_s: float = 4.0
    """After dialling for this long without success, the host's operators are reported as offline."""
    fallback_delay_s: float = 0.3
    """If TCP has not connected in this time, the peer is asked to dial back. The dial continues."""
    handshake_fallback_delay_s: float = 1.0
    """Replaces `fallback_delay_s` for the handshake, since a proxy can accept TCP for a closed port."""
    dial_delay_s: float = 2.0
    """With nothing to send, the host with the higher id waits this long for the other to dial."""
    startup_s: float = 10.0
    """After this time, a new neighbour that is online does not know this host yet, and is dialled at once."""
    max_redial_delay_s: float = 5.0
    direct_retry_delay_s: float = 30.0
    """A relayed peer is dialled directly after this time, which doubles up to 32 times as long."""
    sweep_interval_s: float = 10.0
    """Messages that wait for the directory, and hosts without an operator, last one to two intervals."""
    idle_sweep_count: int = 30
    """A connection to a host without neighbours closes after this many intervals without a message."""
    delay_handshake: Callable[[bool], Awaitable[None]] | None = None
    """Tests inject the duration of a handshake here. The argument says whether it is relayed."""
