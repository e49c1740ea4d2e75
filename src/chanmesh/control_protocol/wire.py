"""Frames between a host process and a coordinator replica. Each frame is one msgpack message.

The replica opens with a `Challenge`. The host answers with a `Register` for its operators, and each
operator gets a session once the leader has accepted its certificate. A client without a certificate
may only send `FetchAuthority`, `FetchRefusals` or `Enrol`.
"""

import re
from collections.abc import Sequence
from typing import Annotated

import msgspec
from msgspec import Meta, Struct

from chanmesh import limits
from chanmesh.control_protocol.policy import Policy
from chanmesh.control_protocol.policy_copy import PolicyCopy
from chanmesh.errors import InputError, PeerProtocolError
from chanmesh.model.connectivity import RefusalKind
from chanmesh.net.connection import Connection, format_address, parse_address
from chanmesh.net.revocations import Revocation
from chanmesh.net.sockets import WILDCARD_HOSTS
from chanmesh.wire.control import AgentMessage, LeaderMessage, Presence

Name = Annotated[str, Meta(max_length=limits.MAX_OPERATOR_NAME_LENGTH)]
Address = Annotated[str, Meta(max_length=300)]
PublicKey = Annotated[bytes, Meta(min_length=32, max_length=32)]
Certificate = Annotated[bytes, Meta(max_length=4096)]

MAX_CLAIMS_PER_FRAME = 64
MAX_RETIRED_CERTIFICATE_COUNT = 8
MAX_ITEMS_PER_FRAME = 2_000

_FRAGMENT_BYTES = 1 << 20
_MAX_ADDRESS_COUNT = 256
_HOST = re.compile(r"[\w:%-]{1,63}(\.[\w:%-]{1,63})*\.?", re.ASCII)


class DirectoryEntry(Struct, frozen=True, array_like=True, gc=False):
    """Where an operator's agent last listened. `address` and `host_id` are empty if that is unknown."""

    address: str = ""
    host_id: bytes = b""
    """The public key in the TLS certificate of the only host that may speak for the operator."""
    presence: Presence = Presence.ABSENT


class Claim(Struct, frozen=True, array_like=True, gc=False):
    """An operator's certificate and its signature over the challenge and the host id."""

    operator: Name
    certificate: Certificate
    proof: Annotated[bytes, Meta(max_length=64)]


class Register(Struct, array_like=True, tag=0):
    address: Address
    """Where peers reach the host. The replica replaces a wildcard IP address by the connection's source."""
    claims: Annotated[list[Claim], Meta(max_length=MAX_CLAIMS_PER_FRAME)]


class Send(Struct, array_like=True, tag=1):
    messages: Annotated[list[tuple[str, AgentMessage]], Meta(max_length=MAX_ITEMS_PER_FRAME)]


class Watch(Struct, array_like=True, tag=2):
    names: Annotated[list[Name], Meta(max_length=MAX_ITEMS_PER_FRAME)]


class Load(Struct, array_like=True, tag=3):
    """The host's event loop runs late, so its heartbeat timeout should be `extra_timeout_s` longer."""

    extra_timeout_s: Annotated[int, Meta(ge=0, le=limits.MAX_EXTRA_HEARTBEAT_TIMEOUT_S)]


class Renew(Struct, array_like=True, tag=4):
    operator: Name


class Leave(Struct, array_like=True, tag=5):
    """The holder of the connection's certificate leaves the cooperative."""


class FetchAuthority(Struct, array_like=True, tag=6):
    """Ask for the authority's certificate, which the client compares with the hash in its token."""


class Enrol(Struct, array_like=True, tag=7):
    secret: Annotated[bytes, Meta(max_length=32)]
    public_key: PublicKey


class RequestConnection(Struct, array_like=True, tag=8):
    """The sender cannot dial the host of `peer`, and asks it to connect."""

    peer: Name


class Revocations(Struct, array_like=True, tag=9):
    """From a host: all that it holds, if its digest differs from the `Challenge`'s.

    From a replica: all that it holds in answer to that, and then each new one.
    """

    entries: dict[Name, Revocation]


class Fragment(Struct, array_like=True, tag=12):
    """A part of an encoded `Send` or `Deliver` above the frame limit. Other frames may come between parts."""

    content: bytes
    is_last: bool


class ReturnPolicy(Struct, array_like=True, tag=13):
    """The host's copy, if the replica's band plan is older. A connection carries at most one."""

    copy: PolicyCopy


class FetchRefusals(Struct, array_like=True, tag=14):
    """Ask which of these DER certificates, whose authority is retired, were also revoked."""

    certificates: Annotated[list[Certificate], Meta(max_length=MAX_RETIRED_CERTIFICATE_COUNT)]


class Moving(Struct, array_like=True, tag=15):
    """The host closes this connection for one to another replica, so its operators stay online meanwhile."""


class Expedite(Struct, array_like=True, tag=16):
    """The agents of `operators` have work that waits for a session, so their claims go first."""

    operators: Annotated[list[Name], Meta(max_length=MAX_ITEMS_PER_FRAME)]


HostFrame = (
    Register
    | Send
    | Watch
    | Load
    | Renew
    | Leave
    | FetchAuthority
    | Enrol
    | RequestConnection
    | Revocations
    | Fragment
    | ReturnPolicy
    | FetchRefusals
    | Moving
    | Expedite
)


class Challenge(Struct, array_like=True, tag=0):
    nonce: Annotated[bytes, Meta(min_length=32, max_length=32)]
    revocation_digest: bytes
    heartbeat_interval_s: Annotated[int, Meta(ge=1)]
    """The replica pings this connection after so long without input."""


class Opened(Struct, array_like=True, tag=1):
    """These operators have a new session, possibly to a new leader."""

    operators: list[str]


class LeaderLost(Struct, array_like=True, tag=2):
    """Every session has ended. The replica opens new ones when it reaches a leader."""


class Rejected(Struct, array_like=True, tag=3):
    operator: str
    kind: RefusalKind
    reason: str
    removal_epoch: int = 0
    """For a replaced key: a state from before this epoch was removed before the name was readmitted."""

    @property
    def is_permanent(self) -> bool:
        """Whether the certificate is refused. Otherwise the host may register the operator again."""
        return self.kind in ("revoked", "replaced", "expired", "invalid")


class Deliver(Struct, array_like=True, tag=4):
    messages: list[tuple[str, LeaderMessage]]


class DirectoryChanges(Struct, array_like=True, tag=5):
    entries: dict[str, DirectoryEntry]


class Renewed(Struct, array_like=True, tag=6):
    operator: str
    certificate: bytes


class PolicyChanged(Struct, array_like=True, tag=7):
    """Sent before a host's first session."""

    policy: Policy


class ConnectionRequested(Struct, array_like=True, tag=10):
    """The host of `peer` sent a `RequestConnection` for one of the receiver's operators."""

    peer: str
    entry: DirectoryEntry


class Move(Struct, array_like=True, tag=11):
    """The replica has more than its share of hosts, and asks this one to use another replica."""


class Answer(Struct, array_like=True, tag=8):
    """The reply to `Leave`, `FetchAuthority`, `FetchRefusals` or `Enrol`."""

    content: bytes = b""
    error: str = ""
    is_retryable: bool = False


ReplicaFrame = (
    Challenge
    | Opened
    | LeaderLost
    | Rejected
    | Deliver
    | DirectoryChanges
    | Renewed
    | PolicyChanged
    | Answer
    | Revocations
    | ConnectionRequested
    | Move
    | Fragment
)

encode_frame = msgspec.msgpack.Encoder().encode
host_frame_decoder: msgspec.msgpack.Decoder[HostFrame] = msgspec.msgpack.Decoder(HostFrame)
replica_frame_decoder: msgspec.msgpack.Decoder[ReplicaFrame] = msgspec.msgpack.Decoder(ReplicaFrame)


def validate_addresses(addresses: Sequence[str]) -> None:
    """Check addresses that agents connect to."""
    if len(addresses) > _MAX_ADDRESS_COUNT:
        raise InputError(f"there are {len(addresses)} addresses, expected at most {_MAX_ADDRESS_COUNT}")
    for address in addresses:
        host, port = parse_address(address)
        if not port or host in WILDCARD_HOSTS or len(host) > 253 or not _HOST.fullmatch(host):
            raise InputError(f"address {address!r} is not a host and port that agents can connect to")


def resolve_advertised_address(address: str, source_host: str = "localhost") -> str:
    """Return `address` with `source_host` for a wildcard. Raise InputError if nobody could connect to it."""
    host, port = parse_address(address)
    if host in WILDCARD_HOSTS:
        address = format_address(source_host, port)
    validate_addresses([address])
    return address


def send_frame(connection: Connection, frame: object) -> None:
    """Send `frame` or close the connection, because the receiver learns of a loss only by reconnecting."""
    send_encoded_frame(connection, encode_frame(frame))


def send_encoded_frame(connection: Connection, data: bytes) -> None:
    try:
        if not connection.send(data):
            connection.close("the send buffer is full")
    except ValueError as error:
        connection.close(str(error))


def split_frame(data: bytes) -> list[Fragment]:
    """Raise ValueError if the receiver would refuse the fragments of `data`."""
    if len(data) > limits.MAX_CONTROL_MESSAGE_BYTES:
        raise ValueError(f"a message of {len(data)} bytes exceeds {limits.MAX_CONTROL_MESSAGE_BYTES} bytes")
    return [
        Fragment(data[start : start + _FRAGMENT_BYTES], start + _FRAGMENT_BYTES >= len(data))
        for start in range(0, len(data), _FRAGMENT_BYTES)
    ]


class FragmentBuffer:
    """Reassembles the fragments of one connection."""

    def __init__(self) -> None:
        self._content = bytearray()

    def add_fragment(self, fragment: Fragment) -> bytes:
        """Return the frame that `fragment` completes, which is empty before the last fragment."""
        if len(self._content) + len(fragment.content) > limits.MAX_CONTROL_MESSAGE_BYTES:
            raise PeerProtocolError(f"a message exceeds {limits.MAX_CONTROL_MESSAGE_BYTES} bytes")
        self._content += fragment.content
        if not fragment.is_last:
            return b""
        content, self._content = self._content, bytearray()
        return bytes(content)
