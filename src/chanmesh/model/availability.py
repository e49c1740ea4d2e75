"""Which channels one cell could take while every other cell keeps its channel in force."""

from msgspec import Struct

from chanmesh.model.band_plan import Band

MAX_LISTED_BLOCKER_COUNT = 20


class BlockingConstraint(Struct, frozen=True):
    """The constraint `name` with the neighbour `operator`, whose `cell` is on `channel`."""

    operator: str
    name: str
    is_own: bool
    """Whether this operator declares the constraint. Otherwise `operator` does."""
    cell: str
    channel: int


class ChannelGroup(Struct, frozen=True):
    """Adjacent `channels` of the cell's list that violate the same entries."""

    channels: tuple[int, ...]
    constraints: tuple[BlockingConstraint, ...]
    """The first `MAX_LISTED_BLOCKER_COUNT` of `constraint_count` constraints."""
    constraint_count: int
    rules: tuple[str, ...]
    """Up to `MAX_LISTED_BLOCKER_COUNT` own rules."""
    is_withdrawn: bool
    """Whether the band plan lacks `channels`, or their withdrawal is announced."""


class ChannelAvailability(Struct, frozen=True):
    cell: str
    epoch: int
    """The epoch of the other cells' channels."""
    groups: tuple[ChannelGroup, ...]
    """The cell's saved list, in ascending order."""
    free: tuple[Band, ...]
    """The channels of the band plan, or without one all channel numbers, that no constraint blocks."""
    fitting: tuple[Band, ...]
    """The channels in `free` that also violate no own rule."""
    locked: int | None
    unchecked: tuple[str, ...]
    """The cell's saved constraints and acceptances whose neighbour has not shared that cell's channel."""
    warning: str
    """Why the neighbours' channels or constraints may be missing or outdated, or ""."""
