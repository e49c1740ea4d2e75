"""What the sans-I/O agent and leader need from a driver, and what they hand back.

A driver feeds events, calls `step` once for all of them, and carries out the output. It does not call
`step` again until that output's durable write has finished. If a write fails, the driver discards the
object and builds a new one from the store, exactly as after a crash.
"""

from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Protocol

from chanmesh.protocol.control import AgentMessage, LeaderMessage, Presence
from chanmesh.protocol.peer import PeerMessage


def format_number(number: int) -> str:
    """Format `number` so that keys sort numerically."""
    return f"{number:019d}"


class StoreReader(Protocol):
    """Reads an agent's key-value store. Called only in the constructor and in `step`."""

    def get(self, key: str) -> bytes | None: ...

    def scan(self, prefix: str) -> Iterable[tuple[str, bytes]]:
        """Return the rows whose key starts with `prefix`, in key order."""


@dataclass(slots=True)
class AgentOutput:
    deleted_prefixes: list[str] = field(default_factory=list)
    """Applied before `writes`, in the same transaction."""
    writes: dict[str, bytes | None] = field(default_factory=dict)
    """One atomic transaction, ordered after all earlier ones. None deletes the key."""
    needs_sync: bool = False
    """Whether this and all earlier transactions must be durable before the `synced_` messages leave.

    Otherwise the driver may delay the transaction briefly and merge it with later ones.
    """
    peer_messages: list[tuple[str, PeerMessage]] = field(default_factory=list)
    control_messages: list[AgentMessage] = field(default_factory=list)
    synced_peer_messages: list[tuple[str, PeerMessage]] = field(default_factory=list)
    synced_control_messages: list[AgentMessage] = field(default_factory=list)
    watched: list[str] = field(default_factory=list)
    """New neighbours: the driver resolves them and reports their presence from now on."""
    wake_at: float | None = None
    """When to step again without an event. It replaces the previous timer."""


@dataclass(slots=True)
class LeaderOutput:
    writes: dict[str, bytes | None] = field(default_factory=dict)
    """One atomic, durable transaction that fails unless this leader still holds the lease."""
    needs_fence: bool = False
    """Without `writes`: confirm the lease with a linearizable read, started after this step."""
    messages: list[tuple[str, LeaderMessage]] = field(default_factory=list)
    """Sent only after the transaction or the fence has succeeded."""
    presence: dict[str, Presence] = field(default_factory=dict)
    """Changes for the directory, published before `messages`."""
    wake_at: float | None = None
