"""Branch and bound for a clique of cells that need more units of spectrum than their channels reach.

With one unit for each channel, such a clique violates the condition of Hall's marriage theorem.
"""

from collections.abc import Iterator, Sequence
from functools import cache
from itertools import pairwise
from typing import NamedTuple

from chanmesh.search.cliques.footprints import compute_units, count_units
from chanmesh.search.derivation import Footprint
from chanmesh.search.problem import iterate_bits

UnitWeights = tuple[tuple[int, int], ...]
"""(unit, weight) pairs."""


class Candidate(NamedTuple):
    footprint: Footprint
    channels: Sequence[int]


class FullClique(NamedTuple):
    """The least weights that the `members` occupy add up to at least all of `weights`."""

    members: list[int]
    weights: UnitWeights


def bound_clique_demand(vertices: int, adjacency: Sequence[int], demands: Sequence[int]) -> int:
    """Return an upper bound of the total demand of a clique in the mask `vertices`, by greedy colouring."""
    bound = 0
    while vertices:
        independent, largest = vertices, 0
        while independent:
            index = independent.bit_length() - 1
            vertices ^= 1 << index
            independent &= vertices & ~adjacency[index]
            if demands[index] > largest:
                largest = demands[index]
        bound += largest
    return bound


class _Spectrum:
    """Splits the units into segments. A *placement* is the segments that a cell occupies on one channel."""

    def __init__(self, candidates: Sequence[Candidate]) -> None:
        rows = [{compute_units(footprint, each) for each in channels} for footprint, channels in candidates]
        placements = sorted(set().union(*rows) - {()}, key=lambda units: units[::-1])
        boundaries = sorted({boundary for units in placements for boundary in units})
        bits = {boundary: 1 << index for index, boundary in enumerate(boundaries)}
        indices = {units: index for index, units in enumerate(placements)}
        self.demands = [min(map(count_units, row), default=0) for row in rows]
        self.placements = [sum([1 << indices[units] for units in row if units]) for row in rows]
        """For each candidate, the mask of its placements."""
        self._segments = [(start, stop - start) for start, stop in pairwise(boundaries)]
        self._sizes = list(map(count_units, placements))
        self._masks = [count_units(tuple([bits[boundary] for boundary in units])) for units in placements]

    def pierce_placements(self, placements: int) -> tuple[int, int]:
        """Return the units of a disjoint selection of `placements`, and a mask of segments that meets all."""
        capacity = segments = 0
        for index in iterate_bits(placements):
            if not self._masks[index] & segments:
                capacity += self._sizes[index]
                segments |= 1 << self._masks[index].bit_length() - 1
        return capacity, segments

    def find_weights(self, members: Sequence[int], placements: int, min_excess: int) -> UnitWeights | None:
        """Return weights that `members`, with `placements` in all, exceed by at least `min_excess`.

        It tries the fewest units that meet every placement, which is exact for equal widths, and all units.
        """
        _, piercing = self.pierce_placements(placements)
        reached, counts = 0, {}
        for index in iterate_bits(placements):
            reached |= self._masks[index]
            counts[index] = (self._masks[index] & piercing).bit_count()
        demands = (min([counts[index] for index in iterate_bits(self.placements[each])]) for each in members)
        segments = tuple([self._segments[index] for index in iterate_bits(reached)])
        pierced_excess = sum(demands) - piercing.bit_count()
        excess = sum([self.demands[each] for each in members]) - sum([size for _, size in segments])
        if max(pierced_excess, excess) < min_excess:
            return None
        if excess > pierced_excess:
            return segments
        return tuple([(self._segments[index][0], 1) for index in iterate_bits(piercing)])


def iterate_full_cliques(
    candidates: Sequence[Candidate], adjacency: Sequence[int], min_excess: int, max_node_count: int
) -> Iterator[FullClique]:
    """Yield the cliques with candidate 0 that `max_node_count` search nodes find.

    With a `min_excess` of 1 they are overfull, and with 0 they may be exactly full. `adjacency` has, for each
    candidate, the mask of those that it never overlaps, and is symmetric.
    """
    spectrum = _Spectrum(candidates)
    demands, placements = spectrum.demands, spectrum.placements
    pierce_placements = cache(spectrum.pierce_placements)

    def iterate_extensions(demand: int, reached: int, free: int) -> Iterator[tuple[int, int, int, int]]:
        """Yield (new member, demand, placements, common neighbours), the fewest new placements first."""
        missing = pierce_placements(reached)[0] + min_excess - demand
        while free and bound_clique_demand(free, adjacency, demands) >= missing:
            new_count, lost_count, index = min(
                ((placements[each] & ~reached).bit_count(), (free & ~adjacency[each]).bit_count(), each)
                for each in iterate_bits(free)
            )
            yield index, demand + demands[index], reached | placements[index], free & adjacency[index]
            if (new_count, lost_count) == (0, 1):
                return  # The new member could join every other extension at no cost.
            free ^= 1 << index

    usable = sum([1 << index for index, demand in enumerate(demands) if demand])
    if not usable & 1:
        return
    members, stack = [0], [iterate_extensions(demands[0], placements[0], adjacency[0] & usable)]
    # The first descent always completes, however large the clique is.
    for _ in range(max_node_count + len(candidates)):
        while (extension := next(stack[-1], None)) is None:
            del members[-1], stack[-1]
            if not stack:
                return
        index, demand, reached, free = extension
        members.append(index)
        if demand >= pierce_placements(reached)[0] + min_excess and (
            weights := spectrum.find_weights(members, reached, min_excess)
        ):
            yield FullClique(members.copy(), weights)
        stack.append(iterate_extensions(demand, reached, free))
