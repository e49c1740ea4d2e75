"""Sets of channels, as unions of intervals over all integers from 0 to `MAX_CHANNEL`.

A set is the increasing tuple of its boundaries: (a, b, c, d) is [a, b) plus [c, d). It does not depend on
any cell's domain, so a set that is derived from a shared constraint can be sent to the cell's owner.
"""

from bisect import bisect_right
from collections.abc import Iterable, Sequence

from chanmesh.limits import MAX_CHANNEL

ChannelSet = tuple[int, ...]

_END = MAX_CHANNEL + 1
NO_CHANNELS: ChannelSet = ()
ALL_CHANNELS: ChannelSet = (0, _END)


def build_interval(start: int, stop: int) -> ChannelSet:
    """Return [start, stop), clipped to the valid channels."""
    if start < 0:
        start = 0
    if stop > _END:
        stop = _END
    return (start, stop) if start < stop else NO_CHANNELS


def _merge_intervals(intervals: Iterable[tuple[int, int]]) -> ChannelSet:
    boundaries: list[int] = []
    for start, stop in sorted(intervals):
        if not boundaries or start > boundaries[-1]:
            boundaries += (start, stop)
        elif stop > boundaries[-1]:
            boundaries[-1] = stop
    return tuple(boundaries)


def build_set(channels: Iterable[int]) -> ChannelSet:
    """Return the set of `channels`, without those outside the valid range."""
    return _merge_intervals((channel, channel + 1) for channel in channels if 0 <= channel < _END)


def build_union(intervals: Iterable[tuple[int, int]]) -> ChannelSet:
    """Return the union of the intervals [start, stop), clipped to the valid channels."""
    union = _merge_intervals((start, stop) for start, stop in intervals if start < stop > 0 and start < _END)
    return (max(union[0], 0), *union[1:-1], min(union[-1], _END)) if union else NO_CHANNELS


def list_intervals(channels: ChannelSet) -> list[tuple[int, int]]:
    return list(zip(channels[::2], channels[1::2], strict=True))


def has_channel(channels: ChannelSet, channel: int) -> bool:
    return bisect_right(channels, channel) & 1 == 1


def complement_set(channels: ChannelSet) -> ChannelSet:
    channels = channels[1:] if channels and channels[0] == 0 else (0, *channels)
    return channels[:-1] if channels and channels[-1] == _END else (*channels, _END)


def unite_sets(sets: Sequence[ChannelSet]) -> ChannelSet:
    if len(sets) == 1:
        return sets[0]
    return _merge_intervals(interval for channels in sets for interval in list_intervals(channels))


def intersect_sets(sets: Sequence[ChannelSet]) -> ChannelSet:
    if len(sets) == 1:
        return sets[0]
    return complement_set(unite_sets([complement_set(channels) for channels in sets]))
