"""The search items of nogood learning. Their tags are 40 to 59."""

from enum import IntEnum
from typing import Annotated

from msgspec import Meta, Struct

from chanmesh.search.wire_types import Counter, CountingClaim, Nogood

MAX_RELAY_COUNT = 2
"""From a neighbour to the cell that it must equal, and from there to that cell's other copies."""
MAX_TIMEOUT_S = 600.0


class Stage(IntEnum):
    """What a reply holds. The later stages disclose more, about fewer cells."""

    TOPOLOGY = 0
    """The aliases of each cell and of its neighbours."""
    EXCLUSIONS = 1
    """The conjectured exclusions that hold."""
    CHANNELS = 2
    """Also the conjectured channels, with those of the cell that they lack. The answer is logged."""
    SLOTS = 3
    """Further slots for the conjecture, for the channels of the cell that occupy none of its slots."""


class CountingRequest(Struct, frozen=True, array_like=True, tag=40, gc=False):
    """Asks which part of `conjecture` holds. Each of its cells starts with an alias on this link."""

    id: Counter
    stage: Stage
    conjecture: CountingClaim
    relay_count: Annotated[int, Meta(ge=0, le=MAX_RELAY_COUNT)]
    """How many more times it may be passed on to the owner of a cell that must have the same channel."""
    timeout_s: Annotated[float, Meta(ge=0, le=MAX_TIMEOUT_S)]


class CountingReply(Struct, frozen=True, array_like=True, tag=41, gc=False):
    id: Counter
    nogood: Nogood
    """Its `claim` is the answer. Before `Stage.CHANNELS` it is not logged, and is no premise."""


CountingItem = CountingRequest | CountingReply
