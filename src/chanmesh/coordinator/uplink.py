"""Frames between a replica and the leader. The leader's own replica passes them without encoding."""

from typing import Protocol

import msgspec
from msgspec import Struct

from chanmesh.control_protocol.band_plan_file import VersionedBandPlan
from chanmesh.control_protocol.policy import Policy, VersionedSettings
from chanmesh.control_protocol.wire import DirectoryEntry, Rejected
from chanmesh.coordinator.admin import AnyRequest
from chanmesh.coordinator.replica_state import ReplicaList
from chanmesh.core.leader import DatedRevision
from chanmesh.net.pki import Identity
from chanmesh.net.revocations import RemovalRecord
from chanmesh.versions import Build
from chanmesh.wire.control import AgentMessage, LeaderMessage


class Copies(Struct, array_like=True, tag=7):
    """Rows of a replica's state, or copies that a member has returned, which the registry may have lost."""

    generations: dict[str, int] = {}
    removals: dict[str, RemovalRecord] = {}
    band_plan: VersionedBandPlan | None = None
    member_names: list[str] = []
    epoch: int = 0
    settings: VersionedSettings = VersionedSettings()


class Hello(Struct, array_like=True, tag=0):
    """The replica's first frame."""

    address: str
    build: Build
    copies: Copies
    rotation: bytes
    """The encoded `Rotation` that the replica's own authority files show."""
    has_directory: bool = False
    """Whether the replica has an earlier leader's directory.

    It then opens sessions without waiting for the new one's.
    """
    check_number: int = 0
    """As in `CheckRequest`."""


class Attach(Struct, frozen=True, array_like=True, tag=1, gc=False):
    """A host proved that it holds the key of a certificate that the authority issued."""

    identity: Identity
    attachment_id: int
    """Unique within the replica, so that a verdict is not applied to a later claim of the same name."""
    address: str
    host_id: bytes
    build: Build

    @property
    def operator(self) -> str:
        return self.identity.name

    @property
    def public_key(self) -> bytes:
        return self.identity.public_key

    @property
    def generation(self) -> int:
        return self.identity.generation


class Detach(Struct, frozen=True, array_like=True, tag=2, gc=False):
    operator: str


class Relay(Struct, array_like=True, tag=3):
    messages: list[tuple[str, AgentMessage]]
    is_bulk: bool = False
    """Whether all members may send such `messages` at once, so that other events may overtake them."""


class Call(Struct, array_like=True, tag=4):
    call_id: int
    request: AnyRequest


class ConnectionRequest(Struct, frozen=True, array_like=True, tag=5, gc=False):
    """The host of `sender` asks the host of `receiver`, which is at another replica, to connect to it."""

    sender: str
    receiver: str


class Refusal(Struct, frozen=True, array_like=True, tag=6):
    """The replica refused the holder of a valid certificate for its build."""

    operator: str
    build: Build


class RegistryLatency(Struct, frozen=True, array_like=True, tag=8):
    """A standby sends it once a second: the highest latency of its last requests to the registry."""

    latency_s: float


class CheckRequest(Struct, frozen=True, array_like=True, tag=9):
    """Asks the leader to check the registry's head, and then to return `number`."""

    number: int


Event = (
    Hello
    | Attach
    | Detach
    | Relay
    | Call
    | ConnectionRequest
    | Refusal
    | Copies
    | RegistryLatency
    | CheckRequest
)


class Reply(Struct, array_like=True):
    call_id: int
    content: bytes = b""
    """The result as msgpack."""
    error: str = ""
    is_conflict: bool = False
    """Whether `error` is a ConflictError. Otherwise it is an InputError."""


class Publication(Struct, array_like=True):
    """What one committed step of the leader means for one replica, in the order of the fields."""

    is_snapshot: bool = False
    """The answer to `Hello`: `revocations` and `removals` are complete."""
    relay_count: int = 0
    bulk_relay_count: int = 0
    """How many of this replica's `Relay` events of each priority the step handled."""
    revocations: dict[str, int] = {}
    rotation: bytes = b""
    """The state of a rotation of the authority, for replicas only. Empty if it is unchanged."""
    policy: Policy | None = None
    """None if it is unchanged."""
    directory: dict[str, DirectoryEntry] = {}
    accepted: list[tuple[str, int]] = []
    """(operator, attachment id)."""
    rejected: list[tuple[int, Rejected]] = []
    messages: list[tuple[str, LeaderMessage]] = []
    connection_requests: list[ConnectionRequest] = []
    surplus_count: int = 0
    """How many operators this replica should ask to move. Sent at most once a second."""
    replies: list[Reply] = []
    epoch: int = 0
    """The latest committed epoch, for the replica's state. Sent once a second."""
    removals: dict[str, RemovalRecord] = {}
    member_names: list[str] = []
    """These two are applied with `revocations`."""
    revisions: dict[str, DatedRevision] = {}
    """The changes of the leader's `ReplicaState.revisions`."""
    replicas: dict[str, ReplicaList] = {}
    """The leader's `ReplicaState.replicas`, after a change."""
    check_number: int = 0
    """The leader has checked the registry's head since the replica sent this number."""
    is_standby: bool | None = None
    """Whether this replica should keep a copy of the registry. None if that is unchanged."""
    is_paced: bool | None = None
    """Whether the claims of idle agents wait in the replica's `AttachQueue`. None if that is unchanged."""
    is_first_part: bool = False
    is_last_part: bool = False
    """From the first part to the last, all of `directory` and of the replica's state is sent."""


class Downlink(Protocol):
    """The leader's end of its link to a replica."""

    def publish(self, publication: Publication) -> None: ...


event_decoder: msgspec.msgpack.Decoder[list[Event]] = msgspec.msgpack.Decoder(list[Event])
publication_decoder = msgspec.msgpack.Decoder(Publication)
