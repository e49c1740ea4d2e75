"""The bounded field types of messages, and the nogood."""

from typing import Annotated

from msgspec import Meta, Struct

from chanmesh import limits

TOKEN_BYTES = 88
NOGOOD_ID_BYTES = 16
ALIAS_BYTES = 12
HANDLE_BYTES = 8
MAX_CODE_COUNT = 512

OperatorName = Annotated[str, Meta(min_length=1, max_length=limits.MAX_OPERATOR_NAME_LENGTH)]
OperatorNames = Annotated[tuple[OperatorName, ...], Meta(max_length=limits.MAX_NOGOOD_TERM_COUNT)]
PIN_SUFFIX = "/"
"""After an operator's name, it stands for that operator's pinned cells (`core.agent.attempt.pins`)."""
AssumedNames = Annotated[
    tuple[Annotated[str, Meta(min_length=1, max_length=limits.MAX_OPERATOR_NAME_LENGTH + 1)], ...],
    Meta(max_length=limits.MAX_NOGOOD_TERM_COUNT),
]
"""Each is the name of an operator whose channels are fixed, or such a name with `PIN_SUFFIX`."""
CellName = Annotated[str, Meta(max_length=limits.MAX_NAME_LENGTH)]
Channel = Annotated[int, Meta(ge=0, le=limits.MAX_CHANNEL)]
Token = Annotated[bytes, Meta(min_length=TOKEN_BYTES, max_length=TOKEN_BYTES)]
NogoodId = Annotated[bytes, Meta(min_length=NOGOOD_ID_BYTES, max_length=NOGOOD_ID_BYTES)]
Counter = Annotated[int, Meta(ge=0, le=2**63 - 1)]
Bitmap = Annotated[bytes, Meta(max_length=limits.MAX_SUBSCRIPTION_COUNT // 8)]
"""Little-endian: bit i belongs to entry i."""

Handle = Annotated[bytes, Meta(min_length=HANDLE_BYTES, max_length=HANDLE_BYTES)]
"""The random name of a cell in the concurrent spaces."""

SealedLiteral = tuple[OperatorName, Annotated[bytes, Meta(min_length=HANDLE_BYTES, max_length=TOKEN_BYTES)]]
"""(owner, token): "a cell of the owner has a channel in a set".

A `Token` is readable by the owner and the sealer only. A shorter one is *coded*: a handle and a bitmap of
codes, readable by the operators that have a constraint on the cell.
"""
SealedTerm = Annotated[
    tuple[SealedLiteral, ...], Meta(min_length=1, max_length=limits.MAX_TERM_LITERAL_COUNT)
]
"""A disjunction: true if any of its literals is."""


Alias = Annotated[bytes, Meta(min_length=ALIAS_BYTES, max_length=ALIAS_BYTES)]
"""Names a cell on one link in one attempt. A third party can only compare it with another."""
Boundary = Annotated[int, Meta(ge=0, le=limits.MAX_CHANNEL + 1)]
Slots = tuple[tuple[Boundary, ...], ...]
"""Sets of channels."""


class Codebook(Struct, frozen=True, array_like=True, gc=False):
    """Code i of `handle` stands for `channels[i]` of `cell`. The owner only ever appends to `channels`."""

    owner: OperatorName
    handle: Handle
    cell: CellName
    channels: Annotated[tuple[Channel, ...], Meta(max_length=MAX_CODE_COUNT)]


class ClaimedCell(Struct, frozen=True, array_like=True, gc=False):
    """Each alias names a cell and its *slots*: one set of channels for each block.

    They are the blocks themselves, unless the alias is from `sealing.derive_slot_alias`.
    """

    aliases: Annotated[tuple[Alias, ...], Meta(min_length=1)]
    """These cells have the same channel."""
    excluded: tuple[Alias, ...]
    """The cells that are never in the slot of the same block as it."""
    demand: Counter = 1
    """The cell is always in at least this many of its slots."""


class BlockClaim(Struct, frozen=True, gc=False):
    """One operator's part of a count: `cells` hold in every solution.

    It is encoded as a map, by which the migration tells it from a stored claim that it has to drop.
    """

    blocks: Slots
    """Each of their intervals lies between two values that the clique's cells have held."""
    cells: tuple[ClaimedCell, ...]

    def __post_init__(self) -> None:
        for block in self.blocks:
            if len(block) % 2 or list(block) != sorted(set(block)):
                raise ValueError("a block is not an even number of increasing boundaries")


class Nogood(Struct, frozen=True, array_like=True, gc=False):
    """No solution makes all `terms` true. With a `claim` it has no terms, and no solution violates that."""

    id: NogoodId
    author: OperatorName
    """The operator that derived it, and whose log holds its derivation."""
    terms: Annotated[tuple[SealedTerm, ...], Meta(max_length=limits.MAX_NOGOOD_TERM_COUNT)]
    offline: AssumedNames = ()
    """The claim holds only while these operators keep their values."""
    claim: BlockClaim | None = None

    @property
    def is_empty(self) -> bool:
        """Whether it excludes every assignment."""
        return not self.terms and self.claim is None


def encode_coded_token(handle: bytes, codes: int) -> bytes:
    return handle + encode_bitmap(codes)


def decode_coded_token(token: bytes) -> tuple[bytes, int] | None:
    """Return the handle and the mask of codes, or None if `token` is not coded."""
    if len(token) > HANDLE_BYTES + MAX_CODE_COUNT // 8:
        return None
    return token[:HANDLE_BYTES], decode_bitmap(token[HANDLE_BYTES:])


def encode_bitmap(bits: int) -> bytes:
    return bits.to_bytes((bits.bit_length() + 7) // 8, "little")


def decode_bitmap(bitmap: bytes) -> int:
    return int.from_bytes(bitmap, "little")
