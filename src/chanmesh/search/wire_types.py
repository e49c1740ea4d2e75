"""The bounded field types of search items, and the nogood."""

from typing import Annotated

from msgspec import Meta, Struct

from chanmesh import limits

TOKEN_BYTES = 88
NOGOOD_ID_BYTES = 16

OperatorName = Annotated[str, Meta(min_length=1, max_length=limits.MAX_OPERATOR_NAME_LENGTH)]
OperatorNames = Annotated[tuple[OperatorName, ...], Meta(max_length=limits.MAX_NOGOOD_TERM_COUNT)]
CellName = Annotated[str, Meta(max_length=limits.MAX_NAME_LENGTH)]
Channel = Annotated[int, Meta(ge=0, le=limits.MAX_CHANNEL)]
Token = Annotated[bytes, Meta(min_length=TOKEN_BYTES, max_length=TOKEN_BYTES)]
NogoodId = Annotated[bytes, Meta(min_length=NOGOOD_ID_BYTES, max_length=NOGOOD_ID_BYTES)]
Counter = Annotated[int, Meta(ge=0, le=2**63 - 1)]
Bitmap = Annotated[bytes, Meta(max_length=limits.MAX_SUBSCRIPTION_COUNT // 8)]
"""Little-endian: bit i belongs to entry i."""

SealedLiteral = tuple[OperatorName, Token]
"""(owner, token): "a cell of the owner has a channel in a set", readable by the owner and the sealer only."""
SealedTerm = Annotated[
    tuple[SealedLiteral, ...], Meta(min_length=1, max_length=limits.MAX_TERM_LITERAL_COUNT)
]
"""A disjunction: true if any of its literals is."""


class Nogood(Struct, frozen=True, array_like=True, gc=False):
    """No solution makes all `terms` true."""

    id: NogoodId
    author: OperatorName
    """The operator that derived it, and whose log holds its derivation."""
    terms: Annotated[tuple[SealedTerm, ...], Meta(max_length=limits.MAX_NOGOOD_TERM_COUNT)]
    offline: OperatorNames = ()
    """The claim holds only while these operators keep their values."""
    provisional: OperatorNames = ()
    """The claim rests on revisions that these operators have already replaced."""


def encode_bitmap(bits: int) -> bytes:
    return bits.to_bytes((bits.bit_length() + 7) // 8, "little")


def decode_bitmap(bitmap: bytes) -> int:
    return int.from_bytes(bitmap, "little")
