"""The search items of counting. Their tags are 40 to 59, and they travel only between the ends of a link."""

from typing import Annotated

from msgspec import Meta, Struct

from chanmesh import limits
from chanmesh.wire.fields import Alias, AssumedNames, BlockClaim, Channel, ClaimedCell, Counter, NogoodId


class CountingRequest(Struct, frozen=True, array_like=True, tag=40, gc=False):
    """Asks whether `conjecture` holds. Without blocks, it asks for the topology around its cells."""

    id: Counter
    conjecture: BlockClaim
    clique_size: Counter = 0
    anchors: tuple[Alias, ...] = ()
    """Unless empty: the aliases of the initiator's cell. Each member translates the blocks from that cell."""
    held: tuple[BlockClaim, ...] = ()
    """Unless empty: the held values of the members, each as one block. A member's slots are then its held
    values in the blocks, without a translation."""

    @property
    def has_slots(self) -> bool:
        """Whether the members' slots can differ from the blocks. No cell moves in such a count."""
        return bool(self.anchors or self.held)


class CellAnswer(Struct, frozen=True, array_like=True, gc=False):
    cell: ClaimedCell
    """The cell, with the exclusions that hold."""
    values: Annotated[tuple[Channel, ...], Meta(max_length=limits.MAX_CHANNEL_COUNT)]
    """The values that the cell has held on this link."""
    claimed: ClaimedCell
    """`cell` as it is in the claim: with slot aliases, if the blocks were translated."""


class CountingReply(Struct, frozen=True, array_like=True, tag=41, gc=False):
    """The answer to a `CountingRequest`. It omits each cell that leaves the count."""

    id: Counter
    answers: tuple[CellAnswer, ...]
    nogood_id: NogoodId | None = None
    """If all cells are confined to the blocks: the logged claim of the blocks and the `answers`."""
    offline_claim: tuple[NogoodId, AssumedNames] | None = None
    """Replaces `nogood_id` for a claim that assumes these offline operators' values."""


CountingItem = CountingRequest | CountingReply
