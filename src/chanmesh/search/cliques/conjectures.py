"""Guesses the footprints of a cell and its neighbours from the cell's own rules and constraints.

A wrong guess costs only time: each pair's exclusion is checked by an owner of the pair's relation.
"""

from collections.abc import Iterator, Sequence
from itertools import product

from chanmesh.limits import MAX_CHANNEL, MAX_CHANNEL_COUNT
from chanmesh.model.channel_sets import ALL_CHANNELS, ChannelSet, build_set, intersect_sets
from chanmesh.search.cliques.conflict_graph import Edge, partition_channels
from chanmesh.search.derivation import Footprint

NO_FOOTPRINT = Footprint()
"""A footprint that occupies nothing, so its cell is left out."""


def iterate_conjectures(
    channels: Sequence[int], edges: Sequence[Edge], has_slots: bool
) -> Iterator[list[Footprint]]:
    """Yield distinct lists of the footprint of a vertex with `channels`, then one for each of `edges`."""
    seen: list[list[Footprint]] = []
    for generator in (_guess_widths(edges), _guess_slots(channels, edges) if has_slots else ()):
        for footprints in generator:
            if footprints not in seen:
                seen.append(footprints)
                yield footprints


def _guess_widths(edges: Sequence[Edge]) -> Iterator[list[Footprint]]:
    """Take each distance as the own width: first for all cells, then with each neighbour at its widest.

    The last guess is that each distance is the neighbour's width, as when the wider cell of a pair decides.
    """
    distances = [edge.distance for edge in edges]
    widths = sorted(set(distances) - {0})
    for width in widths:
        yield [Footprint(width if distance >= width else 0) for distance in (width, *distances)]
    for width in widths:
        yield [Footprint(min(max(0, 2 * distance - width), MAX_CHANNEL)) for distance in (width, *distances)]
    yield [Footprint(distance) for distance in (min(widths, default=0), *distances)]


def _guess_slots(channels: Sequence[int], edges: Sequence[Edge]) -> Iterator[list[Footprint]]:
    """Take blocks of own channels as slots. A neighbour occupies those that it blocks, or is also inside."""
    tables = [edge for edge in edges if edge.table_channels]
    universe = sorted(set(channels).union(*(edge.table_channels for edge in tables)))
    if not tables or len(universe) > MAX_CHANNEL_COUNT:
        return
    conflicting = partition_channels(universe, tables, len(tables) // 2 + 1)
    interchangeable = _group_channels(universe, tables)
    guesses = list(product((conflicting, interchangeable), (True, False)))
    # Where widths are no multiples of the own, disjoint blocks undercount: let a window slide instead.
    if (size := len(conflicting[0])) > 1 and len(interchangeable) == len(universe):
        windows = [universe[max(0, start) : start + size] for start in range(1 - size, len(universe))]
        guesses.append((windows, False))
    for blocks, is_inside in guesses:
        yield [each if any(each.slots) else NO_FOOTPRINT for each in _build_slots(blocks, edges, is_inside)]


def guess_further_slots(channels: Sequence[int], edges: Sequence[Edge]) -> list[Footprint]:
    """Return the slots of a vertex for its `channels` that have none, then the same for each of `edges`."""
    return _build_slots(_group_channels(channels, edges), edges, is_inside=False)


def _group_channels(channels: Sequence[int], edges: Sequence[Edge]) -> list[list[int]]:
    """Return the blocks of `channels` that have the same conflicts on all `edges`."""
    blocks: dict[tuple[ChannelSet, ...], list[int]] = {}
    for channel in channels:
        conflicts = tuple([edge.get_conflicts(channel) for edge in edges])
        blocks.setdefault(conflicts if any(conflicts) else ((channel,),), []).append(channel)
    return list(blocks.values())


def _build_slots(blocks: Sequence[Sequence[int]], edges: Sequence[Edge], is_inside: bool) -> list[Footprint]:
    footprints = [Footprint(slots=tuple(map(build_set, blocks)))]
    for edge in edges:
        slots = [
            intersect_sets(
                [*map(edge.get_conflicts, block), edge.admitted, own_slot if is_inside else ALL_CHANNELS]
            )
            for block, own_slot in zip(blocks, footprints[0].slots, strict=True)
        ]
        footprints.append(Footprint(slots=tuple(slots)))
    return footprints
