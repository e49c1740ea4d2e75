"""Reduces a counting claim or certificate to ordinary nogoods for `StepChecker`.

What one rule or constraint states outright is checked here, which usually leaves no nogood.
This module restates footprints on purpose, and searches for nothing: it shares no logic with the agents.
"""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Collection, Hashable, Iterable, Mapping, Sequence
from itertools import accumulate, combinations
from typing import NamedTuple

from chanmesh.checkers.problem import JsonObject
from chanmesh.checkers.step_formula import CHANNEL_LIMIT, Membership, Terms, UsageBound


class Occupant(NamedTuple):
    """With a `width`, `cell` on channel c occupies the units from 2c - width to 2c + width - 1.

    Without one, it occupies unit i while its channel is within the boundaries `slots[i]`.
    """

    cell: str
    width: int
    slots: tuple[tuple[int, ...], ...]

    def occupies_unit(self, channel: int, unit: int) -> bool:
        if self.width:
            return -self.width <= unit - 2 * channel < self.width
        return 0 <= unit < len(self.slots) and bisect_right(self.slots[unit], channel) % 2 == 1

    def find_occupied(self, channel: int, units: Sequence[int]) -> list[range]:
        """Return the indices of the sorted `units` that `cell` occupies on `channel`."""
        if self.width:
            return [range(*(bisect_left(units, 2 * channel + sign * self.width) for sign in (-1, 1)))]
        return [
            range(index, index + 1) for index, unit in enumerate(units) if self.occupies_unit(channel, unit)
        ]


class CellFacts(NamedTuple):
    """`occupant` has the channel of its `copies`, overlaps none of `excluded`, and is in `demand` slots."""

    occupant: Occupant
    copies: Sequence[str]
    excluded: Sequence[Occupant]
    demand: int


class Entry(NamedTuple):
    """A rule or constraint over `cells`, with its key in the `StepChecker`."""

    key: Hashable
    cells: Sequence[str]
    definition: JsonObject


def _unite_channels(channels: Iterable[int]) -> tuple[int, ...]:
    """Return the boundaries of the intervals of `channels`."""
    starts = set(channels)
    return tuple(sorted(starts ^ {channel + 1 for channel in starts}))


def _exclude_channels(cell: str, channels: Iterable[int]) -> Membership:
    """Return the atom "`cell` has none of `channels`"."""
    return Membership(cell, (0, *_unite_channels(channels), CHANNEL_LIMIT))


def are_claims_contradictory(claims: Sequence[CellFacts]) -> bool:
    """Return whether the cells of `claims` need more units than there are, and no two can share one.

    Their names must be aliases, each of which stands for one cell with the same slots in every claim.
    """
    cells = [({each.occupant.cell, *each.copies}, {other.cell for other in each.excluded}) for each in claims]
    unit_count = max([len(facts.occupant.slots) for facts in claims], default=0)
    return (
        len({facts.occupant[1:] for facts in claims}) == 1
        and sum(facts.demand for facts in claims) > unit_count
        and all(
            first_names & second_excluded or second_names & first_excluded
            for (first_names, first_excluded), (second_names, second_excluded) in combinations(cells, 2)
        )
    )


def _list_overlaps(occupant: Occupant, channel: int, other: Occupant) -> list[tuple[int, ...]]:
    """Return the boundaries of the channel sets on which `other` overlaps `occupant` on `channel`."""
    if occupant.width:
        reach = (occupant.width + other.width - 1) // 2
        return [(max(0, channel - reach), channel + reach + 1)]
    return [slot for unit, slot in enumerate(other.slots) if occupant.occupies_unit(channel, unit)]


def _have_same_units(occupants: Iterable[Occupant]) -> bool:
    return len({None if each.width else len(each.slots) for each in occupants}) <= 1


def _expand_equalities(cell: str, copies: Sequence[str], channels: Iterable[int]) -> list[Terms]:
    return [
        [[Membership(cell, (channel, channel + 1))], [_exclude_channels(copy, [channel]) for copy in copies]]
        for channel in (channels if copies else ())
    ]


def _count_needed_channels(cell_count: int, exempt: Collection[tuple[int, int]]) -> int:
    """Return a lower bound of the channels of cells that differ unless (lower, higher index) is `exempt`.

    Cells with one channel are in one component of `exempt`. Without a triangle, they are at most two.
    """
    partners: list[set[int]] = [set() for _ in range(cell_count)]
    for first, second in exempt:
        if 0 <= first < second < cell_count:
            partners[first].add(second)
            partners[second].add(first)
    if any(row & partners[other] for row in partners for other in row):
        return 0
    channel_count, unvisited = 0, set(range(cell_count))
    while unvisited:
        component = [unvisited.pop()]
        for index in component:
            component += partners[index] & unvisited
            unvisited -= partners[index]
        channel_count += (len(component) + 1) // 2
    return channel_count


class CountingReduction:
    """What its `add_` methods accept or return holds if `goals` follow."""

    def __init__(self, domains: Mapping[str, Sequence[int]], entries: Iterable[Entry]) -> None:
        """`domains` has the operator's own cells."""
        self.goals: list[Terms] = []
        self.usage_bounds: list[UsageBound] = []
        self.used_keys: dict[Hashable, None] = {}
        """The keys of the `entries` that were used outright."""
        self.named_cells: set[str] = set()
        """The own cells whose domains were used."""
        self._domains = domains
        self._entries: dict[str, dict[Hashable, Entry]] = {}
        for entry in entries:
            for cell in entry.cells:
                self._entries.setdefault(cell, {})[entry.key] = entry

    def add_claim(self, facts: CellFacts) -> bool:
        """Return whether `facts` are well formed and about an own cell."""
        occupant, copies, excluded, demand = facts
        domain = self._domains.get(occupant.cell)
        if domain is None or not _have_same_units([occupant, *excluded]):
            return False
        self.named_cells.add(occupant.cell)
        self.goals += _expand_equalities(occupant.cell, copies, domain)
        self._add_exclusions(occupant, copies, excluded, domain)
        units = range(len(occupant.slots))
        if short := [each for each in domain if sum(occupant.occupies_unit(each, x) for x in units) < demand]:
            self.goals.append([[Membership(occupant.cell, _unite_channels(short))]])
        return True

    def add_certificate(
        self, members: Sequence[tuple[Occupant, Sequence[int]]], weights: Sequence[tuple[int, int]]
    ) -> list[list[Membership]]:
        """Return the clauses that follow from counting the (unit, weight) pairs that `members` occupy.

        If no two overlap and each has one of its channels, the weight of the unoccupied units is at most
        the total minus each member's least weight. No unit that is heavier than this slack is unoccupied.
        """
        occupants, slack = [occupant for occupant, _ in members], sum(weight for _, weight in weights)
        if not _have_same_units(occupants) or any(weight < 0 for _, weight in weights):
            return []
        outside: list[Membership] = []
        weights = sorted(weights)
        units, totals = [unit for unit, _ in weights], [0, *accumulate(weight for _, weight in weights)]
        placements: list[tuple[str, int, range]] = []
        for index, (occupant, channels) in enumerate(members):
            demands = dict.fromkeys(channels, 0)
            for channel in demands:
                for indices in occupant.find_occupied(channel, units):
                    demands[channel] += totals[indices.stop] - totals[indices.start]
                    placements.append((occupant.cell, channel, indices))
            slack -= min(demands.values(), default=0)
            outside += self._list_outside(occupant.cell, channels)
            self._add_exclusions(occupant, (), occupants[index + 1 :], channels)
        if slack < 0:
            return [outside]
        occupying: dict[int, dict[str, list[int]]] = {
            index: defaultdict(list) for index, (_, weight) in enumerate(weights) if weight > slack
        }
        for cell, channel, indices in placements:
            for index in filter(occupying.__contains__, indices):
                occupying[index][cell].append(channel)
        return [
            outside + [Membership(cell, _unite_channels(channels)) for cell, channels in by_cell.items()]
            for by_cell in occupying.values()
        ]

    def add_usage_bound(
        self, rule: Entry, occupants: Sequence[Occupant], exempt_pairs: Collection[tuple[int, int]] = ()
    ) -> list[list[Membership]]:
        """Require that `occupants`, which are cells of `rule`, differ, except at the indices `exempt_pairs`.

        Return the empty clause if `rule` allows fewer channels. An intermodulation goes to `usage_bounds`.
        """
        cells, definition = tuple([each.cell for each in occupants]), rule.definition
        separation = min([each.width for each in occupants], default=0)
        if separation < 1 or not set(cells) <= set(rule.cells) or definition.get("receivers"):
            return []
        exempt = set(exempt_pairs if definition["type"] == "max_distinct" else ())
        self.used_keys[rule.key] = None
        self.named_cells.update(cells)
        for index, occupant in enumerate(occupants):
            later = range(index + 1, len(occupants))
            excluded = [occupants[other] for other in later if (index, other) not in exempt]
            self._add_exclusions(occupant, (), excluded, self._domains[occupant.cell])
        if definition["type"] == "intermodulation":
            fields = definition.get("distance", 1), definition.get("transmitters", 2)
            self.usage_bounds.append(UsageBound(cells, separation, *fields))
        if definition["type"] != "max_distinct":
            return []
        return [[]] if _count_needed_channels(len(cells), exempt) > definition["count"] else []

    def _list_outside(self, cell: str, channels: Sequence[int]) -> list[Membership]:
        """Return the atom "`cell` has none of `channels`", unless its domain makes it false."""
        if cell in self._domains:
            self.named_cells.add(cell)
        is_false = cell in self._domains and set(self._domains[cell]) <= set(channels)
        return [] if is_false else [_exclude_channels(cell, channels)]

    def _add_exclusions(
        self, occupant: Occupant, copies: Sequence[str], excluded: Sequence[Occupant], channels: Sequence[int]
    ) -> None:
        """Require that `occupant`, which equals `copies`, overlaps none of `excluded` on `channels`."""
        twins = [occupant._replace(cell=cell) for cell in (occupant.cell, *copies)]
        overlaps: dict[Hashable, dict[int, list[tuple[int, ...]]]] = {}
        for other in excluded:
            if other[1:] not in overlaps:
                overlaps[other[1:]] = {each: _list_overlaps(occupant, each, other) for each in channels}
            rows = overlaps[other[1:]]
            if not any(self._use_entry(twin, other, rows) for twin in twins):
                self.goals += [
                    [[Membership(occupant.cell, (each, each + 1))], [Membership(other.cell, boundaries)]]
                    for each, row in rows.items()
                    for boundaries in row
                ]

    def _use_entry(
        self, first: Occupant, second: Occupant, overlaps: Mapping[int, list[tuple[int, ...]]]
    ) -> bool:
        """Record one entry that forbids the `overlaps` of each channel of `first`, or return False."""
        for key, (_, cells, definition) in self._entries.get(second.cell, {}).items():
            if first.cell == second.cell or key not in self._entries.get(first.cell, ()):
                continue
            intervals = (
                (channel, range(start, stop))
                for channel, row in overlaps.items()
                for boundaries in row
                for start, stop in zip(boundaries[::2], boundaries[1::2], strict=True)
            )
            if definition["type"] == "separation":
                reach = definition["distance"] - 1
                is_forbidden = (first.width > 0 and (first.width + second.width - 1) // 2 <= reach) or all(
                    channel - reach <= others.start and others.stop - 1 <= channel + reach
                    for channel, others in intervals
                )
            elif "tuples" in definition and len(cells) == 2:
                listed: defaultdict[int, set[int]] = defaultdict(set)
                for row in definition["tuples"]:
                    listed[row[cells[0] != first.cell]].add(row[cells[0] == first.cell])
                is_forbidden = all(
                    all(other in listed[channel] for other in others)
                    if definition["type"] == "forbidden"
                    else not any(other in others for other in listed[channel])
                    for channel, others in intervals
                )
            else:
                continue
            if is_forbidden:
                self.used_keys[key] = None
                return True
        return False
