"""The search item of the local search. Its tag is 20."""

from typing import Annotated

from msgspec import Meta, Struct

from chanmesh.wire.fields import CellName, Channel, Counter

MAX_LANE_COUNT = 2**14
MAX_LANE_CHANNEL_COUNT = 256
"""The distinct channels of one cell in one item, so that an index is one byte."""
_BYTE_VALUES = bytes(range(256))


class LaneValues(Struct, frozen=True, array_like=True, tag=20, gc=False):
    """`cell` has `channels[indices[i]]` in lane i. It goes to the cell's neighbours in `region`."""

    region: Counter
    cell: CellName
    channels: Annotated[tuple[Channel, ...], Meta(min_length=1, max_length=MAX_LANE_CHANNEL_COUNT)]
    indices: Annotated[bytes, Meta(max_length=MAX_LANE_COUNT)] = b""
    """Empty if all lanes have the first channel."""
    wave: Counter = 0
    """The wave that numbers the lanes."""

    def __post_init__(self) -> None:
        if invalid := self.indices.translate(None, _BYTE_VALUES[: len(self.channels)]):
            raise ValueError(f"a lane's index is {invalid[0]}; expected below {len(self.channels)}")
