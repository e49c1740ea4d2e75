"""The search item of the local search. Its tag is 20."""

from typing import Annotated

from msgspec import Meta, Struct

from chanmesh.wire.fields import CellName, Channel, Counter

MAX_LANE_COUNT = 2**14
MAX_LANE_CHANNEL_COUNT = 256
"""The distinct channels of one cell in one item, so that a code is at most one byte."""
MAX_PACKED_CHANNEL_COUNT = 16
"""Up to this many channels, a byte holds the codes of two lanes, the first in its low bits."""
MAX_ANSWER_BYTES = 64 * MAX_LANE_COUNT // 8


class LaneValues(Struct, frozen=True, array_like=True, tag=20, gc=False):
    """`cell` has `channels[code]` in a lane with that code. It goes to the cell's neighbours in `region`."""

    region: Counter
    cell: CellName
    channels: Annotated[tuple[Channel | None, ...], Meta(min_length=1, max_length=MAX_LANE_CHANNEL_COUNT)]
    """In the order of their first use. None, like a code beyond the end, is a channel that is withheld."""
    codes: Annotated[bytes, Meta(min_length=1, max_length=MAX_LANE_COUNT)] = b"\0"
    """They are repeated if there are more lanes."""
    wave: Counter = 0
    """The wave that numbers the lanes."""
    answers: Annotated[bytes, Meta(max_length=MAX_ANSWER_BYTES)] = b""
    """Only for the other end of a tie. For each of `channels`, a row of one bit for each lane, the first in
    the highest bit: whether that value would cause a conflict on the sender's side of the tie."""
