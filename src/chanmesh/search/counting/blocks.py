"""Groups held values into blocks: sets of channels in which at most one cell of a clique can be."""

from collections.abc import Iterable, Sequence

from chanmesh.model.channel_sets import ChannelSet, build_interval, build_set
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
