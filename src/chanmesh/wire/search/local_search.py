"""The search item of the local search. Its tag is 20."""

from typing import Annotated

from msgspec import Meta, Struct

from chanmesh.wire.fields import CellName, Channel, Counter

MAX_LANE_COUNT = 2**14
MAX_LANE_CHANNEL_COUNT = 256
"""The distinct channels of one cell in one item, so that a code is at most one byte."""
MAX_ANSWER_BYTES = 64 * MAX_LANE_COUNT // 8


def count_code_bits(channel_count: int) -> int:
    """Return the number of planes in `LaneValues.codes`."""
    return (channel_count - 1).bit_length() or 1


class LaneValues(Struct, frozen=True, array_like=True, tag=20, gc=False):
    """`cell` has `channels[code]` in a lane with that code. It goes to the cell's neighbours in `region`."""

    region: Counter
    cell: CellName
    channels: Annotated[tuple[Channel | None, ...], Meta(min_length=1, max_length=MAX_LANE_CHANNEL_COUNT)]
    """The channels in the order of their first use.

    None, like a code beyond the end, is a withheld channel.
    """
    codes: Annotated[bytes, Meta(max_length=MAX_LANE_COUNT)] = b""
    """One *plane* for each bit of the code, the lowest first. A plane has one bit for each lane, the first in
    the highest bit of the first byte, and is repeated if there are more lanes. There is none if all lanes
    have `common_code`."""
    wave: Counter = 0
    """The wave that numbers the lanes."""
    answers: Annotated[bytes, Meta(max_length=MAX_ANSWER_BYTES)] = b""
    """Only for the other end of a tie. For each of `channels`, a plane of the lanes in which that value would
    cause a conflict on the sender's side of the tie."""
    common_code: Annotated[int, Meta(ge=0, lt=MAX_LANE_CHANNEL_COUNT)] = 0

    def __post_init__(self) -> None:
        if len(self.codes) % (bit_count := count_code_bits(len(self.channels))):
            raise ValueError(f"codes has {len(self.codes)} bytes; expected {bit_count} planes of one size")
