"""The search items of the local searches. Their tags are 20 to 39."""

from msgspec import Struct


class LaneValues(Struct, frozen=True, array_like=True, tag=20, gc=False):
    """The values of the sender's local searches."""


HeuristicItem = LaneValues
