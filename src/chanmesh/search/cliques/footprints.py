"""The arithmetic of footprints: the units of spectrum that a cell occupies on each of its channels."""

from collections.abc import Iterable
from functools import lru_cache

from chanmesh.model.channel_sets import ChannelSet, build_interval, build_set, has_channel, unite_sets
from chanmesh.search.derivation import Footprint
from chanmesh.search.options import MAX_CACHE_SIZE

Units = tuple[int, ...]
"""A set of units, as the increasing boundaries of its intervals."""


@lru_cache(maxsize=MAX_CACHE_SIZE)
def _list_slots(footprint: Footprint, channel: int) -> tuple[int, ...]:
    return tuple([index for index, slot in enumerate(footprint.slots) if has_channel(slot, channel)])


def compute_units(footprint: Footprint, channel: int) -> Units:
    if footprint.width:
        return (2 * channel - footprint.width, 2 * channel + footprint.width)
    return build_set(_list_slots(footprint, channel))


def count_units(units: Units) -> int:
    return sum(units[1::2]) - sum(units[::2])


def compute_max_demand(footprint: Footprint) -> int:
    """Return the most units that `footprint` occupies on any channel."""
    starts = {start for slot in footprint.slots for start in slot[::2]}
    return 2 * footprint.width or max((len(_list_slots(footprint, start)) for start in starts), default=0)


def compute_overlaps(footprint: Footprint, channel: int, other: Footprint) -> ChannelSet:
    """Return the channels on which `other` shares a unit with `footprint` on `channel`."""
    if footprint.width:
        distance = (footprint.width + other.width + 1) // 2
        return build_interval(channel - distance + 1, channel + distance)
    return unite_sets([other.slots[index] for index in _list_slots(footprint, channel)])


def compute_capacity(footprint: Footprint, channels: Iterable[int]) -> int:
    """Return the most units that cells with `footprint` on `channels` can occupy without overlap."""
    if not footprint.width:
        return len({index for channel in channels for index in _list_slots(footprint, channel)})
    count, next_free = 0, 0
    for channel in sorted(channels):
        if channel >= next_free:
            count, next_free = count + 1, channel + footprint.width
    return 2 * footprint.width * count
