"""The search items of the local search. Their tags are 20 to 39.

Each is the latest state of one of the sender's cells, and goes only to operators with a constraint on it.
"""

from enum import IntEnum
from typing import Annotated

from msgspec import Meta, Struct

from chanmesh.errors import PeerProtocolError
from chanmesh.search.wire_types import CellName, Channel, Counter

MAX_LANE_COUNT = 2**14
MAX_LANE_CHANNEL_COUNT = 256
"""The distinct channels of one cell in one item, so that an index is one byte."""
MAX_GENERATION = MAX_POPULATION_SIZE = 2**31
SKETCH_BIT_COUNT = 63
MAX_WAVE_TIMEOUT_S = 300
_BYTE_VALUES = bytes(range(256))

Delay = Annotated[float, Meta(ge=0, le=MAX_WAVE_TIMEOUT_S)]


class Sketch(Struct, frozen=True, array_like=True, gc=False):
    """A sample of the cells in conflict anywhere in the attempt. See `census`."""

    round: Annotated[int, Meta(ge=0, le=MAX_GENERATION)] = 0
    bits: Counter = 0
    was_full: bool = False
    """Whether the previous round set half of the bits."""


class LaneValues(Struct, frozen=True, array_like=True, tag=20, gc=False):
    """`cell` has `channels[indices[i]]` in lane i. Without `channels`, it has left the local search."""

    cell: CellName
    channels: Annotated[tuple[Channel, ...], Meta(max_length=MAX_LANE_CHANNEL_COUNT)]
    indices: Annotated[bytes, Meta(max_length=MAX_LANE_COUNT)] = b""
    """Empty if all lanes have the first channel."""
    wave: Counter = 0
    """The wave that numbers the lanes."""
    sketch: Sketch = Sketch()

    def validate(self) -> None:
        if invalid := self.indices.translate(None, _BYTE_VALUES[: len(self.channels)]):
            raise PeerProtocolError(f"a lane's index is {invalid[0]}; expected below {len(self.channels)}")


class Status(IntEnum):
    """Of a population. Each one except `RUNNING` ends it."""

    RUNNING = 0
    SOLVED = 1
    OBSOLETE = 2
    """Backtracking has solved its cells."""


class Probe(Struct, frozen=True, array_like=True, tag=21, gc=False):
    """`cell` has entered a wave of its population. The greatest (`generation`, `wave`) prevails."""

    cell: CellName
    generation: Annotated[int, Meta(ge=0, le=MAX_GENERATION)]
    wave: Counter = 0
    """Random. 0 announces a cell that has joined and is in no wave yet."""
    sources: Annotated[bytes, Meta(max_length=4 * MAX_LANE_COUNT)] = b""
    """For each lane, the lane of the previous wave that it copies, as "<u4". Empty keeps all lanes."""
    status: Status = Status.RUNNING
    parent: CellName | None = None
    """The receiver's cell that will get the echo, if any."""
    cell_count: Annotated[int, Meta(ge=1, le=MAX_POPULATION_SIZE)] = MAX_POPULATION_SIZE
    """The size of the population, or the limit until a wave has counted it."""
    timeout_s: Annotated[int, Meta(ge=0, le=MAX_WAVE_TIMEOUT_S)] = 0
    """How long the wave may take beyond `wave_timeout_s`."""
    delay_s: Delay = 0.0
    """The mean one-way delay in the previous wave."""

    def validate(self) -> None:
        if len(self.sources) % 4:
            raise PeerProtocolError(f"sources has {len(self.sources)} bytes; expected 4 for each lane")


class Echo(Struct, frozen=True, array_like=True, tag=22, gc=False):
    """Totals over the subtree of `cell` in the spanning tree of `wave`, since the previous echo."""

    cell: CellName
    wave: Counter
    costs: Annotated[bytes, Meta(min_length=4, max_length=4 * MAX_LANE_COUNT)]
    """For each lane, the weight of its violations, which is 0 only if it had none, as "<u4"."""
    retunings: Annotated[bytes, Meta(min_length=4, max_length=4 * MAX_LANE_COUNT)]
    """For each lane, the retuned cells, as "<u4"."""
    max_lane_count: Annotated[int, Meta(ge=1, le=MAX_LANE_COUNT)]
    is_contested: bool
    """Whether backtracking is still working on any of the cells."""
    cell_count: Annotated[int, Meta(ge=1, le=MAX_POPULATION_SIZE)] = 1
    probe_count: Annotated[int, Meta(ge=0, le=MAX_POPULATION_SIZE)] = 0
    delay_s: Delay = 0.0
    """The mean time from a cell's entering the wave to each of `probe_count` probes of other agents."""

    def validate(self) -> None:
        if len(self.costs) % 4 or len(self.retunings) != len(self.costs):
            raise PeerProtocolError(
                f"costs and retunings have {len(self.costs)} and {len(self.retunings)} bytes; "
                "expected 4 for each lane in both"
            )


class Adoption(Struct, frozen=True, array_like=True, tag=23, gc=False):
    """`cell` has made its lane value its candidate value, and asks its neighbours to do the same."""

    cell: CellName


HeuristicItem = LaneValues | Probe | Echo | Adoption
