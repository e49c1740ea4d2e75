"""Messages between agents."""

from typing import Annotated

from msgspec import Meta, Struct
from msgspec.msgpack import encode

from chanmesh.protocol.declaration import Declaration
from chanmesh.search.messages import Nogood, NogoodId, SearchItem

Channel = Annotated[int, Meta(ge=0, le=2**31 - 1)]
Counter = Annotated[int, Meta(ge=0, le=2**63 - 1)]


class AttemptId(Struct, frozen=True, array_like=True, gc=False):
    """`number` grows with every attempt of one `lineage`, the random identity of the registry's history."""

    lineage: Counter
    number: Counter
    epoch: Counter
    is_cold: bool
    generation: tuple[Counter, Counter] | None = None
    """(number, epoch) of the earlier attempt whose nogoods this one inherits."""

    @property
    def origin(self) -> "AttemptId":
        """The first attempt of the generation. Its tag and rows serve the nogoods of all the others."""
        return self if self.generation is None else AttemptId(self.lineage, *self.generation, False)


def get_attempt_tag(attempt: AttemptId) -> bytes:
    """Return the bytes that bind vote digests, sealed literals and nogood ids to `attempt`."""
    return encode((attempt.lineage, attempt.number, attempt.epoch, attempt.is_cold))


class Offer(Struct, frozen=True, array_like=True, gc=False):
    """The sender's end of the link, sent until acknowledged once per attempt."""

    link_epoch: Counter
    """The epoch of the sender's committed link state, or 0 without one."""
    declaration: Declaration | None
    """None when it equals the committed declaration."""
    is_resync: bool = False
    """The committed states differ, so both ends send declarations and count the link as touched."""
    held_values: dict[str, Channel] | None = None
    """With `is_resync`: the receiver's committed values as the sender holds them."""
    is_confirmed: bool = False
    """The leader has told the sender which revision the attempt covers, so nogoods may use this offer."""


class Frame(Struct, array_like=True, tag=0, gc=False):
    """Everything that changed on one link after sequence number `base`, up to `sequence`."""

    attempt: AttemptId
    incarnation: Counter
    peer_incarnation: Counter
    """The receiver's incarnation that `base` and `ack` refer to, or 0 before any frame was received."""
    base: Counter
    sequence: Counter
    ack: Counter
    priority: Annotated[tuple[int, ...], Meta(max_length=64)]
    cause: str | None
    """An initiator whose change led to this frame."""
    offer: Offer | None
    values: tuple[Channel, ...] | None
    """The sender's candidate channels, in the order of its declaration's cells."""
    needs_offer: bool
    items: list[SearchItem]
    pace_ms: Annotated[int, Meta(ge=0, le=10_000)] = 0
    """The least interval between the receiver's frames that the overloaded sender asks for."""


class Finding(Struct, frozen=True, array_like=True, gc=False):
    """The outcome of checking a nogood's whole derivation."""

    depth: Counter
    """The longest chain of steps that was checked."""
    failed_at: str | None = None
    """An operator whose step is invalid or missing from its log."""


class TraceRequest(Struct, frozen=True, array_like=True, tag=1, gc=False):
    """Asks the author of some nogoods to audit their derivations. It is repeated until answered."""

    attempt: AttemptId
    round: Counter
    nogood_ids: list[NogoodId]


class TraceReply(Struct, frozen=True, array_like=True, tag=2, gc=False):
    attempt: AttemptId
    round: Counter
    findings: list[tuple[NogoodId, Nogood | None, Finding]]


TraceMessage = TraceRequest | TraceReply
PeerMessage = Frame | TraceMessage
