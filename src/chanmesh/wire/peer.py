"""Messages between agents."""

from enum import IntEnum
from typing import Annotated

from msgspec import Meta, Struct
from msgspec.structs import replace

from chanmesh.model.rules import Constraint
from chanmesh.wire.declaration import Declaration
from chanmesh.wire.fields import Channel, Codebook, Counter, NogoodId, OperatorNames
from chanmesh.wire.search import DatagramItem, Nogood, SearchItem

MAX_YIELD_COUNT = 32
MAX_AGE_MS = 300_000
MAX_WINDOW_FRAMES = 16
DIGEST_MODULUS = 1 << 128
"""Cancelling digests are summed modulo this number."""
Digest = Annotated[bytes, Meta(max_length=16)]
FIRST_AUDIT_ROUND = 1
"""The audit that precedes a verdict. Repeated audits have higher numbers."""


class AttemptKind(IntEnum):
    CHANGE = 0
    """The initiators take part at their saved revisions, and everybody else at the revision in force."""
    WHAT_IF = 1
    """A change that is not saved and never commits."""
    COLD = 3
    """Every member's revision in force, without its committed channels."""
    RELAXED = 5
    """A blocked change, whose search omits the links to fixed members. Only its votes check those."""
    BATCH = 6
    """The members of a batch take part at their saved revisions. With a retry count, it is a shared
    search from its start, and has no votes."""
    CHECKPOINT = 7
    """Puts the members of a batch into force without a search. They defer the violated links."""
    COMPLETION = 8
    """Adds deferred links of its initiator, or commits its saved revision. Cells move only to their
    candidates in a shared search."""
    AUDIT = 9
    """Audits one empty nogood of a batch's search, which goes on."""


_INITIATOR_COUNTS = {
    AttemptKind.WHAT_IF: 1,
    AttemptKind.BATCH: 0,
    AttemptKind.CHECKPOINT: 0,
    AttemptKind.COMPLETION: 1,
    AttemptKind.AUDIT: 0,
}
_BATCH_KINDS = frozenset((AttemptKind.BATCH, AttemptKind.CHECKPOINT))
_LARGE_KINDS = _BATCH_KINDS | {AttemptKind.COLD}


class AttemptId(Struct, frozen=True, array_like=True, gc=False):
    cluster_id: Counter
    """The random identity of the registry."""
    number: Counter
    """Random."""
    kind: AttemptKind
    initiators: OperatorNames = ()
    """Empty if the attempt covers the whole cooperative or a whole batch, or if a frame abbreviates it."""
    retry_count: Annotated[int, Meta(ge=0, le=16)] = 0
    """How many earlier attempts at the same revisions timed out. Timeouts double with it."""
    yield_count: Annotated[int, Meta(ge=0, le=MAX_YIELD_COUNT)] = 0
    """How many turns of its initiator have yielded to other searches."""
    batch_number: Counter = 0
    """The batch that the attempt belongs to, or 0. In an audit, it is the number of the audited search."""

    def __post_init__(self) -> None:
        if (expected := _INITIATOR_COUNTS.get(self.kind)) not in (None, len(self.initiators)):
            count = len(self.initiators)
            raise ValueError(
                f"an attempt of kind {self.kind.name} has {count} initiators; expected {expected}"
            )

    @property
    def is_joint(self) -> bool:
        return len(self.initiators) > 1

    @property
    def is_global(self) -> bool:
        return self.kind is AttemptKind.COLD

    @property
    def is_batch(self) -> bool:
        return self.kind in _BATCH_KINDS

    @property
    def is_large(self) -> bool:
        """Whether it may involve every agent. It then has long timers, and no single agent ends it."""
        return self.kind in _LARGE_KINDS

    @property
    def is_abbreviated(self) -> bool:
        """Whether it lacks its `initiators`, so that it only identifies an attempt that is open."""
        return self.kind is AttemptKind.CHANGE and not self.initiators

    def abbreviate_initiators(self) -> "AttemptId":
        """Return the id for later frames. A joint attempt can have hundreds of `initiators`."""
        is_long = self.kind is AttemptKind.CHANGE and self.is_joint
        return replace(self, initiators=()) if is_long else self

    def has_initiator(self, operator: str) -> bool:
        """Every member counts as an initiator of a global attempt."""
        return self.is_global or operator in self.initiators

    @property
    def tag(self) -> bytes:
        """The bytes that bind link digests, sealed literals and nogood ids to this attempt."""
        number = self.batch_number if self.kind is AttemptKind.AUDIT else self.number
        return self.cluster_id.to_bytes(8) + number.to_bytes(8)


class EndOrigin(Struct, frozen=True, array_like=True, gc=False):
    """What the sender knows of the receiver's committed end, which the receiver's store may lack."""

    stamp: Annotated[bytes, Meta(max_length=32)]
    """The stamp of the receiver's state when an epoch last wrote that end. Empty if it is unknown."""
    epoch: Counter
    terms: tuple[str, ...]
    """The entries for the declared and the earlier terms of that end's constraints."""


class LinkHandshake(Struct, frozen=True, array_like=True, gc=False):
    """How the sender's end of the link differs from the committed one. It replaces any earlier handshake."""

    declaration: Declaration | None = None
    """None when it equals the committed declaration."""
    is_full: bool = False
    """The sender uses no committed link, so both ends send everything and both vote."""
    needs_reply: bool = False
    origin: EndOrigin | None = None
    """With `is_full`, if the sender holds the receiver's end."""


class Frame(Struct, array_like=True, tag=0, gc=False):
    """Everything that changed on one link in one attempt after sequence number `base`, up to `sequence`."""

    attempt: AttemptId
    incarnation: Counter
    peer_incarnation: Counter
    """The receiver's incarnation that `base` and `ack` refer to, or 0 before any frame was received."""
    base: Counter
    sequence: Counter
    ack: Counter
    priority: Annotated[tuple[int, ...], Meta(max_length=64)]
    handshake: LinkHandshake | None
    values: dict[str, Channel] | None
    """The sender's shared cells whose candidate channels differ from the committed link's."""
    items: list[SearchItem]
    pace_ms: Annotated[int, Meta(ge=0, le=10_000)] = 0
    """The least interval between the receiver's frames that the overloaded sender asks for."""
    gap_end: Counter = 0
    """The highest `sequence` that the sender has discarded. Above `ack`, it asks for a retransmission."""
    window: Annotated[int, Meta(ge=1, le=MAX_WINDOW_FRAMES)] = MAX_WINDOW_FRAMES
    """How many unacknowledged frames the receiver may have under way to the sender."""
    age_ms: Annotated[int, Meta(ge=0, le=MAX_AGE_MS)] = 0
    """The sender's estimate of the attempt's age, for a receiver that may join with this frame."""


class Datagram(Struct, frozen=True, array_like=True, tag=6, gc=False):
    """Search items that only replace older ones. It is never acknowledged, retransmitted or queued."""

    attempt_number: Counter
    incarnation: Counter
    sequence: Counter
    """The receiver drops a datagram whose `(incarnation, sequence)` is below that of an earlier one."""
    items: tuple[DatagramItem, ...]
    peer_incarnation: Counter = 0
    ack: Counter = 0
    """As in `Frame`, if the datagram has one receiver. That saves a frame that would only acknowledge."""


class UsedConstraint(Struct, frozen=True, array_like=True, gc=False):
    name: str
    is_own: bool
    declared: Constraint
    bound: Constraint
    """Differs from `declared` while an edit waits for consent."""


class TraceRequest(Struct, frozen=True, array_like=True, tag=1, gc=False):
    """Asks the receiver to audit its part of a refutation. It is repeated until answered."""

    attempt: AttemptId
    round: Counter
    token: Digest
    """Random. The sender adds it to its audit digest and the receiver subtracts it."""
    depth: Annotated[int, Meta(ge=0, le=2**31)]
    nogood_ids: list[NogoodId]
    """Nogoods of the receiver that the sender's steps use as premises."""
    constraints: list[UsedConstraint]
    """The link's constraints that the sender's steps use, as the receiver sees them."""
    declaration: Declaration | None
    """With `constraints`: the sender's end of the link."""
    codebooks: tuple[Codebook, ...] = ()
    """The meaning of the receiver's coded literals that the sender's steps assume."""


class TraceReply(Struct, frozen=True, array_like=True, tag=2, gc=False):
    """The content of the requested nogoods. Their authors report the outcome of the check to the leader."""

    attempt: AttemptId
    token: Digest
    nogoods: list[Nogood]


class NonceMessage(Struct, frozen=True, array_like=True, tag=3, gc=False):
    """The sender's nonce for the receiver. With None, the owner of a refuted revision asks for it."""

    nonce: Digest | None = None


End = tuple[Declaration, tuple[Channel, ...]]
"""One end of a link: its declaration, and the channels of that declaration's cells."""


class CopyRequest(Struct, frozen=True, array_like=True, tag=4, gc=False):
    """Asks for the link as the receiver holds it in `epoch` or later. One of the two ends is frozen."""

    epoch: Counter
    sender_end: End | None = None
    """The sender's end in force, if it knows that end."""
    record_stamp: Annotated[bytes, Meta(max_length=32)] = b""
    """The stamp of the shared record that `sender_end` is from, if the sender holds no state."""


class CopyReply(Struct, frozen=True, array_like=True, tag=5, gc=False):
    """The link as the sender holds it after applying `epoch`. An end is None if the sender lacks it."""

    epoch: Counter
    sender_end: End | None = None
    receiver_end: End | None = None
    stamp: Annotated[bytes, Meta(max_length=32)] = b""
    written_epoch: Counter = 0
    """`stamp` and `written_epoch` date `receiver_end`, as in `EndOrigin`."""
    record_stamp: Annotated[bytes, Meta(max_length=32)] = b""
    """This field has the meaning of `CopyRequest.record_stamp`."""


class Ping(Struct, frozen=True, array_like=True, tag=7, gc=False):
    """Asks a peer that has timed out for a reply, which it sends once it can take part in attempts."""

    is_reply: bool = False


class Refusal(Struct, frozen=True, array_like=True, tag=16, gc=False):
    """The sender retracts its vote, or has left an audit. In a batch, it is neither in force nor a member."""

    attempt: AttemptId


CopyMessage = CopyRequest | CopyReply
AuditMessage = TraceRequest | TraceReply | NonceMessage
PeerMessage = Frame | Datagram | AuditMessage | CopyMessage | Ping | Refusal
