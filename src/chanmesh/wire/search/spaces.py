"""The search items of the concurrent spaces. Their tags are 60 to 79."""

from typing import Annotated

from msgspec import Meta, Struct

from chanmesh import limits
from chanmesh.wire.fields import MAX_CODE_COUNT, CellName, Channel, Counter, Handle, Nogood

MAX_SPACE_COUNT = 4_096
SPACE_SET_BYTES = MAX_SPACE_COUNT // 8
MAX_ROUND_NUMBER = 2**32
MAX_ACTIVITY = 1e9

SpaceSet = Annotated[bytes, Meta(max_length=SPACE_SET_BYTES)]
"""A big-endian integer with one bit for each space."""


class SpaceValues(Struct, frozen=True, array_like=True, tag=60, gc=False):
    """The values of one member cell of the sender. A non-neighbour is sent the first four fields."""

    region: Counter
    handle: Handle
    rank: Counter
    """0 says that the sender has no such member."""
    values: Annotated[list[SpaceSet], Meta(max_length=MAX_CODE_COUNT)] = []
    """For each code, the spaces in which the cell has that value."""
    dead_ends: SpaceSet = b""
    cell: CellName = ""
    channels: Annotated[tuple[Channel, ...], Meta(max_length=MAX_CODE_COUNT)] = ()
    """The channel of each code."""
    score: Annotated[float, Meta(ge=0, le=MAX_ACTIVITY)] = 0.0


class SpaceUpdate(SpaceValues, frozen=True, array_like=True, tag=63, gc=False):
    """Newer values in a datagram. The receiver ignores its rank and its score."""


class SpaceNogoods(Struct, frozen=True, array_like=True, tag=61, gc=False):
    """Nogoods over coded literals whose lowest cell is the receiver's."""

    region: Counter
    nogoods: list[Nogood]


class FollowedCell(Struct, frozen=True, array_like=True, gc=False):
    handle: Handle
    rank: Counter
    """The sender needs the values only while the cell's rank is above this."""
    codes: Annotated[bytes, Meta(max_length=MAX_CODE_COUNT // 8)]
    """A bitmap of the codes that the sender's nogoods name. A non-neighbour is sent no others."""
    nogood_count: Counter
    activity: Annotated[float, Meta(ge=0, le=MAX_ACTIVITY)]
    """The nogoods about the cell that the sender derived since its last subscription, and their weight."""


class SpaceSubscription(Struct, frozen=True, array_like=True, tag=62, gc=False):
    """Replaces the receiver's member cells that the sender follows."""

    region: Counter
    cells: Annotated[list[FollowedCell], Meta(max_length=limits.MAX_SUBSCRIPTION_COUNT)]


SpaceItem = SpaceValues | SpaceNogoods | SpaceSubscription


def encode_spaces(spaces: int) -> bytes:
    return spaces.to_bytes((spaces.bit_length() + 7) // 8)
