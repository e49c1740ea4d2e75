"""Groups held values into blocks: sets of channels in which at most one cell of a clique can be."""

from collections.abc import Collection, Iterable, Sequence

from chanmesh.model.channel_sets import (
    ChannelSet,
    build_interval,
    build_set,
    has_channel,
    intersect_sets,
)
from chanmesh.search.cliques.conflict_graph import Edge, partition_channels
from chanmesh.wire.fields import Slots


def build_interval_blocks(values: Iterable[int], distance: int) -> tuple[ChannelSet, ...]:
    """Cover `values` with the fewest intervals of at most `distance` channels, bounded by `values` alone."""
    blocks: list[ChannelSet] = []
    for value in sorted(values):
        if blocks and value <= (start := blocks[-1][0]) + distance:
            blocks[-1] = (start, min(value + 1, start + distance))
        if not blocks or value >= blocks[-1][1]:
            blocks.append((value, value + 1))
    return tuple(blocks)


def build_conflict_blocks(values: Iterable[int], edges: Sequence[Edge]) -> tuple[ChannelSet, ...]:
    """Partition `values` into sets whose pairs all `edges` forbid."""
    return tuple(map(build_set, partition_channels(values, edges, len(edges))))


def pad_blocks(blocks: Slots) -> Slots:
    """Give all of the interval `blocks` the same length. Some are short, since they end on a held value."""
    length = max([block[-1] - block[0] for block in blocks if block], default=0)
    return tuple([block and build_interval(block[0], block[0] + length) for block in blocks])


def restrict_blocks(blocks: Slots, limits: Iterable[ChannelSet]) -> Slots:
    """Return the part of each of `blocks` that is within all of `limits`."""
    return tuple([intersect_sets([block, *limits]) for block in blocks])


def build_partial_blocks(channels: Collection[int], members: Sequence[tuple[Edge, Collection[int]]]) -> Slots:
    """Partition the own `channels` and the members' values, where tables have rows only for those.

    Each of `members` is an edge and its other cell's values. No edge allows an own channel with such a value
    in one block. The edges say nothing of two values that are not own, so their blocks copy the others' size.
    """

    def is_allowed(own: int, other: int) -> bool:
        return own in channels and any(
            other in values and not has_channel(edge.get_conflicts(own), other) for edge, values in members
        )

    groups: list[list[int]] = []
    max_size = len(channels)
    foreign_values = sorted({value for _, values in members for value in values}.difference(channels))
    for value in (*sorted(channels), *foreign_values):
        if foreign_values and value == foreign_values[0]:
            max_size = max(map(len, groups), default=1)
        for group in groups:
            if len(group) < max_size and not any(
                is_allowed(value, each) or is_allowed(each, value) for each in group
            ):
                group.append(value)
                break
        else:
            groups.append([value])
    return tuple(map(build_set, groups))


def build_window_blocks(channels: Sequence[int], width: int) -> Slots:
    """Return a block for each unit of spectrum, if a cell occupies `width` of the sorted `channels`.

    The outermost units repeat the nearest whole window, so that all blocks translate alike.
    """
    starts = (min(max(start, 0), len(channels) - width) for start in range(1 - width, len(channels)))
    return tuple([(channels[start], channels[start + width - 1] + 1) for start in starts])
