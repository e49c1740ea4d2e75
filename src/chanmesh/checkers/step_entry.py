"""A rule or constraint for `StepChecker`: the size of its encoding, and the nogoods that a model violates.

This module restates each rule type on purpose: it shares no logic with the agents.
"""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from functools import cached_property
from itertools import combinations, combinations_with_replacement, islice, pairwise, product
from math import comb, gcd

from chanmesh.checkers.problem import JsonObject, find_range_row, list_shifts
from chanmesh.checkers.step_formula import CHANNEL_LIMIT, MAX_DIRECT_CHANNEL_COUNT, Membership, Terms

BATCH_SIZE = 64
"""A violation over two cells also gives the nogoods of this many adjacent channels, which saves models."""


def _build_point(cell: str, channel: int) -> list[Membership]:
    return [Membership(cell, (channel, channel + 1))]


def _list_gaps(channels: Iterable[int]) -> list[tuple[int, int]]:
    """Return the intervals of all channels except `channels`."""
    ends = [-1, *sorted(each for each in channels if 0 <= each < CHANNEL_LIMIT), CHANNEL_LIMIT]
    return [(low + 1, high) for low, high in pairwise(ends) if low + 1 < high]


def _build_complement(cell: str, channels: Iterable[int]) -> list[Membership]:
    return [Membership(cell, tuple([bound for gap in _list_gaps(channels) for bound in gap]))]


class StepEntry:
    def __init__(
        self, cells: Sequence[str], definition: JsonObject, domains: Mapping[str, Sequence[int]]
    ) -> None:
        """`domains` has the sorted channels of the own cells, which are all `cells` or one of two."""
        self.cells = cells
        self.definition = definition
        self.is_rule = all(cell in domains for cell in cells)
        self._domains = domains
        self._own_index = int(cells[0] not in domains)

    @property
    def check_cost(self) -> int:
        """About the microseconds of `iterate_violated` without a violation."""
        if self.definition["type"] == "intermodulation":
            return len(self.cells) ** 2
        return 2 + len(self.cells) + len(self.definition.get("ranges", ()))

    @cached_property
    def encoding_cost(self) -> int:
        """About the clauses of the whole encoding, or the equivalent of its time."""
        definition, domains = self.definition, [self._domains[c] for c in self.cells if c in self._domains]
        largest = max(map(len, domains))
        cost = sum(map(len, domains)) * (1 if largest <= MAX_DIRECT_CHANNEL_COUNT else 8)
        match definition["type"]:
            case "forbidden" | "allowed":
                cost += len(definition["tuples"]) * len(self.cells)
                for row in definition.get("ranges", ()):
                    cost += sum([min(last - first, largest) + 2 for first, last in row])
            case "max_separation":
                cost += 3 * sum(map(len, domains))
            case "separation" if self.is_rule:
                first, distance = domains[0], definition["distance"]
                near_count = 2 * bisect_left(first, first[0] + distance) if first else 0
                row_cost = min(2 * distance, largest)
                if largest <= BATCH_SIZE and all(domain == first for domain in domains):
                    row_cost = min(row_cost, near_count + largest // 8)
                cost += comb(len(domains), 2) * largest * row_cost
            case "max_distinct":
                cost += 2 * definition["count"] * max(0, len(set().union(*domains)) - definition["count"])
            case "intermodulation" if channels := sorted(set().union(*domains)):
                step = gcd(*(channel - channels[0] for channel in channels)) or 1
                sum_count = min(largest**2, 2 * (channels[-1] - channels[0]) // step + 1)
                near_count = min(sum_count, 2 * ((definition.get("distance", 1) - 1) // step) + 1)
                compared_count = 3 * comb(len(domains), 3) * largest
                if definition.get("transmitters", 2) == 3:
                    compared_count += 3 * comb(len(domains), 4) * sum_count
                cost += comb(len(domains), 2) * largest**2 + compared_count * near_count
        return cost

    def iterate_nogoods(self) -> Iterator[Terms]:
        """Yield nogoods that are equivalent to an entry over two cells."""
        yield from map(self._build_range_nogood, self.definition.get("ranges", ()))
        for channel in self._domains[self.cells[self._own_index]]:
            yield from self._iterate_pair_nogoods(channel)

    def iterate_violated(self, channels: Sequence[int]) -> Iterator[Terms]:
        """Yield nogoods that the entry implies, unless `channels` satisfy it. They violate the first."""
        kind, cells = self.definition["type"], self.cells
        if kind == "separation":
            yield from self._iterate_close_pairs(channels)
        elif kind == "max_separation":
            yield from self._iterate_far_pairs(channels)
        elif row := find_range_row(self.definition, channels):
            yield self._build_range_nogood(row)
        elif kind == "intermodulation":
            yield from islice(self._iterate_products(channels), BATCH_SIZE)
        elif kind == "max_distinct":
            holders = list(dict(zip(channels, cells, strict=True)).items())
            kept, others = dict(holders[: self.definition["count"]]), holders[self.definition["count"] :]
            for _, extra_cell in others[:1]:
                yield [
                    *(_build_point(cell, each) for each, cell in kept.items()),
                    _build_complement(extra_cell, kept),
                ]
        elif len(cells) != 2:
            yield from self._iterate_row_nogoods(channels)
        else:
            own, other = channels[self._own_index], channels[1 - self._own_index]
            if (other in self._list_partners(own)) == (kind == "forbidden"):
                intervals = [each for each in self._list_conflicts(own) if each[0] <= other < each[1]]
                yield self._build_pair_nogood(own, intervals[0])
                if kind == "offset":  # If a step fixes the other cell, this saves a model for each batch.
                    shifts = (shift if self._own_index else -shift for shift in list_shifts(self.definition))
                    yield [
                        _build_point(cells[1 - self._own_index], other),
                        _build_complement(cells[self._own_index], [other + shift for shift in shifts]),
                    ]
                domain = self._domains[cells[self._own_index]]
                start = bisect_left(domain, own) // BATCH_SIZE * BATCH_SIZE
                for channel in dict.fromkeys([own, *domain[start : start + BATCH_SIZE]]):
                    yield from self._iterate_pair_nogoods(channel)

    @cached_property
    def _partners(self) -> dict[int, set[int]]:
        partners = defaultdict(set)
        for row in self.definition["tuples"]:
            partners[row[self._own_index]].add(row[1 - self._own_index])
        return partners

    def _list_partners(self, channel: int) -> set[int]:
        """Return the other cell's channels that an offset or a table lists with the own `channel`."""
        if self.definition["type"] == "offset":
            return {
                channel + (-shift if self._own_index else shift) for shift in list_shifts(self.definition)
            }
        return self._partners[channel]

    def _list_conflicts(self, channel: int) -> list[tuple[int, int]]:
        if self.definition["type"] == "separation":
            distance = self.definition["distance"]
            return [(channel - distance + 1, channel + distance)] if distance else []
        if self.definition["type"] == "max_separation":
            distance = self.definition["distance"]
            sides = (0, channel - distance), (channel + distance + 1, CHANNEL_LIMIT)
            return [(start, stop) for start, stop in sides if start < stop]
        if self.definition["type"] != "forbidden":
            return _list_gaps(self._list_partners(channel))
        partners = self._list_partners(channel)
        bounds = sorted(partners ^ {each + 1 for each in partners})
        return list(zip(bounds[::2], bounds[1::2], strict=True))

    def _build_pair_nogood(self, channel: int, interval: tuple[int, int]) -> Terms:
        own_cell, other_cell = self.cells[self._own_index], self.cells[1 - self._own_index]
        return [_build_point(own_cell, channel), [Membership(other_cell, interval)]]

    def _iterate_pair_nogoods(self, channel: int) -> Iterator[Terms]:
        return (self._build_pair_nogood(channel, interval) for interval in self._list_conflicts(channel))

    def _iterate_close_pairs(self, channels: Sequence[int]) -> Iterator[Terms]:
        """No two cells are in one window of `distance` channels. The first one ends at an own channel."""
        distance = self.definition["distance"]
        for (low, low_cell), (high, high_cell) in pairwise(sorted(zip(channels, self.cells, strict=True))):
            if high - low < distance:
                domain = self._domains.get(low_cell, ())
                starts = (low, high - distance + 1, *(domain if len(domain) <= BATCH_SIZE else ()))
                for start in dict.fromkeys(starts if domain else starts[::-1]):
                    yield [[Membership(cell, (start, start + distance))] for cell in (low_cell, high_cell)]

    def _iterate_far_pairs(self, channels: Sequence[int]) -> Iterator[Terms]:
        """No cell is at most a bound while another is more than `distance` above it."""
        distance, ordered = self.definition["distance"], sorted(zip(channels, self.cells, strict=True))
        (low, low_cell), (high, high_cell) = ordered[0], ordered[-1]
        for bound in dict.fromkeys((low, high - distance - 1)) if high - low > distance else ():
            yield [
                [Membership(low_cell, (0, bound + 1))],
                [Membership(high_cell, (bound + distance + 1, CHANNEL_LIMIT))],
            ]

    def _build_range_nogood(self, row: Sequence[Sequence[int]]) -> Terms:
        return [
            [Membership(cell, (first, last + 1))] for cell, (first, last) in zip(self.cells, row, strict=True)
        ]

    @cached_property
    def _sorted_rows(self) -> list[tuple[int, ...]]:
        return sorted(map(tuple, self.definition["tuples"]))

    def _list_continuations(self, prefix: tuple[int, ...]) -> list[int]:
        """Return the channels that follow `prefix` in a row, and are in the domain of their cell."""
        return [each for each in self._domains[self.cells[len(prefix)]] if self._has_prefix((*prefix, each))]

    def _has_prefix(self, prefix: tuple[int, ...]) -> bool:
        index = bisect_left(self._sorted_rows, prefix)
        return index < len(self._sorted_rows) and self._sorted_rows[index][: len(prefix)] == prefix

    def _iterate_row_nogoods(self, channels: Sequence[int]) -> Iterator[Terms]:
        row, is_forbidden = tuple(channels), self.definition["type"] == "forbidden"
        if self._has_prefix(row) != is_forbidden:
            return
        length = next((i for i in range(len(row)) if not self._has_prefix(row[: i + 1])), len(row) - 1)
        cell, listed = self.cells[length], self._list_continuations(row[:length])
        if is_forbidden:
            last = [Membership(cell, tuple(sorted(set(listed) ^ {each + 1 for each in listed})))]
        else:
            last = _build_complement(cell, listed)
        yield [*map(_build_point, self.cells, row[:length]), last]

    def _iterate_products(self, channels: Sequence[int]) -> Iterator[Terms]:
        """Compare the sums of disjoint pairs of cells, as `checkers.intermodulation` defines them."""
        distance, indices = self.definition.get("distance", 1), range(len(channels))
        receivers = [i for i in indices if self.cells[i] in self.definition.get("receivers", ())]
        transmitters = [i for i in indices if i not in receivers]
        pairs = product(transmitters, receivers) if receivers else combinations(indices, 2)
        sums = sorted((channels[i] + channels[j], i, j) for i, j in pairs)
        has_triples = self.definition.get("transmitters", 2) == 3
        for left in (
            combinations_with_replacement(transmitters, 2) if has_triples else [(i, i) for i in transmitters]
        ):
            total = channels[left[0]] + channels[left[1]]
            near = sums[bisect_left(sums, (total - distance + 1,)) : bisect_left(sums, (total + distance,))]
            for _, *right in near:
                for fixed, free in (right, right[::-1]) if set(right).isdisjoint(left) else ():
                    points = [_build_point(self.cells[each], channels[each]) for each in {*left, fixed}]
                    middle = total - channels[fixed]
                    yield [
                        *points,
                        [Membership(self.cells[free], (middle - distance + 1, middle + distance))],
                    ]
