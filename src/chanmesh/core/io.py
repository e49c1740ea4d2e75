"""What the sans-I/O agent and leader need from a driver, and what they hand back.

A driver feeds events, calls `step` once for all of them, and carries out the output. It does not call
`step` again until that output's durable write has finished. If a write fails, the driver discards the
object and builds a new one from the store, exactly as after a crash. A driver gives a client the result of
an epoch only once the writes that applied it are durable, because the registry can be lost too.

Datagrams and ticks need no step. A driver passes each datagram to `Agent.receive_datagram` at any time.
At `tick_at` it calls `Agent.run_ticks`, or steps instead if a write is in flight or it holds frames.

An overloaded driver has three hints, which affect only timing: `step(now, has_backlog=True)`, for a finite
time, the fields of `Agent.load`, and the constructor's `request_vote`, the only call into the driver.
"""

from collections.abc import Container, Iterable, Sequence
from typing import Protocol

from msgspec import DecodeError, Struct
from msgspec.msgpack import Decoder, encode

from chanmesh.wire.control import AgentMessage, LeaderMessage, Presence
from chanmesh.wire.peer import AttemptId, Datagram, PeerMessage

DATAGRAM_PREFIX = encode(Datagram(0, 0, 0, ()))[:2]
"""The array header and the tag, with which an encoded datagram starts."""


def format_number(number: int) -> str:
    """Format `number` so that keys sort numerically."""
    return f"{number:019d}"


class StoreReader(Protocol):
    """Reads an agent's key-value store. Called only in the constructor and in `step`."""

    def get(self, key: str) -> bytes | None: ...

    def scan(self, prefix: str) -> Iterable[tuple[str, bytes]]:
        """Return the rows whose key starts with `prefix`, in key order."""


class AgentOutput(Struct, gc=False):
    deleted_prefixes: list[str] = []
    """Applied before `writes`, in the same transaction."""
    writes: dict[str, bytes | None] = {}
    """One atomic transaction, ordered after all earlier ones. None deletes the key."""
    needs_sync: bool = False
    """Whether this and all earlier transactions must be durable before `synced_control_messages` leave.

    Otherwise the driver may delay the transaction briefly and merge it with later ones.
    """
    disclosure_writes: dict[str, bytes] = {}
    """Durable before `peer_messages` leave. They share no key with `writes`, and need no order with those."""
    delays_peer_messages: bool = False
    """With `needs_sync`: `peer_messages` wait for it too."""
    peer_messages: list[tuple[str, PeerMessage]] = []
    datagrams: list[tuple[Sequence[str], Datagram]] = []
    """(receivers, datagram). They leave after `peer_messages`, and wait for the same writes."""
    control_messages: list[AgentMessage] = []
    synced_control_messages: list[AgentMessage] = []
    watched: list[str] = []
    """New neighbours: the driver resolves them and reports their presence from now on."""
    wake_at: float | None = None
    """When to step again without an event. It replaces the previous timer."""
    tick_at: float | None = None
    """When to call `Agent.run_ticks`. It replaces the previous time."""
    batched_attempts: list[int] = []
    """The attempts whose peer messages need no step before `wake_at` or `tick_at`. See `is_batched`."""


class TickOutput(Struct, gc=False):
    datagrams: list[tuple[Sequence[str], Datagram]] = []
    """The datagrams with their receivers. The driver may send them at once."""
    tick_at: float | None = None
    needs_step: bool = False


class _PeerMessageStart(Struct, array_like=True, gc=False):
    tag: int
    attempt: AttemptId


_decode_start = Decoder(_PeerMessageStart).decode


def is_batched(payload: bytes, batched_attempts: Container[int]) -> bool:
    """Return whether the driver may hold the encoded peer message `payload` until its next step."""
    try:
        return _decode_start(payload).attempt.number in batched_attempts
    except (DecodeError, ValueError, RecursionError):
        return False


class LeaderOutput(Struct, gc=False):
    writes: dict[str, bytes | None] = {}
    """One atomic, durable transaction that fails unless this leader still holds the lease."""
    needs_fence: bool = False
    """Without `writes`: confirm the lease with a linearizable read, started after this step."""
    messages: list[tuple[str, LeaderMessage]] = []
    """Sent only after the transaction or the fence has succeeded."""
    presence: dict[str, Presence] = {}
    """Changes for the directory, published before `messages`."""
    wake_at: float | None = None
