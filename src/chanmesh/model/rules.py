"""Rule types. Each class holds everything that the system knows about one type."""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from functools import cached_property, lru_cache
from itertools import chain, combinations, pairwise, permutations
from math import gcd, inf
from typing import Literal

from msgspec import Struct

from chanmesh import limits
from chanmesh.errors import InputError
from chanmesh.model.channel_sets import (
    ALL_CHANNELS,
    NO_CHANNELS,
    ChannelSet,
    build_interval,
    build_set,
    build_union,
    complement_set,
    has_channel,
    unite_sets,
)
from chanmesh.model.diagnostics import format_value
from chanmesh.model.formula import Formula as Formula
from chanmesh.model.formula import add_usage_variables, group_variables
from chanmesh.model.receiver_products import ReceiverProducts
from chanmesh.model.row_index import MAX_SCANNED_ROW_COUNT, RowIndex, match_rows

Direction = Literal["either", "above", "below"]
Domains = Sequence[Sequence[int]]
RangeRow = tuple[tuple[int, int], ...]
"""The first and the last channel of one range for each cell."""

_CLAUSE_COST = 4
"""In `estimate_encoding_cost`, whose unit is one literal or one examined pair of channels."""


def _list_other_channels(index: int, channels: Sequence[int | None]) -> list[int]:
    return [channel for other, channel in enumerate(channels) if other != index and channel is not None]


def _map_other_channels(index: int, channels: Sequence[int | None]) -> dict[int, int]:
    return {
        other: channel for other, channel in enumerate(channels) if other != index and channel is not None
    }


@lru_cache(maxsize=1_024)
def _exclude_pair(first: int, second: int) -> ChannelSet:
    return complement_set(build_set((first, second)))


def _list_row_variables(
    tuples: Iterable[Sequence[int]], columns: Sequence[Mapping[int, int]]
) -> Iterable[list[int]]:
    """Yield the variables of each row whose channels are all in the domains."""
    for row in tuples:
        if all(channel in column for channel, column in zip(row, columns, strict=True)):
            yield [column[channel] for channel, column in zip(row, columns, strict=True)]


def _select_range(ascending: Sequence[int], start: int, stop: int) -> Sequence[int]:
    return ascending[bisect_left(ascending, start) : bisect_left(ascending, stop)]


def _encode_distinct_differences(formula: Formula, usage: Mapping[int, int], distance: int) -> None:
    """Forbid two pairs of used channels whose differences are closer than `distance`.

    a + b - c - d is (a - c) - (d - b), and 2a - b - c is (a - b) - (c - a). Two pairs with the same lower or
    the same upper channel give no product. So, in each window of `distance` differences, the used pairs
    must all have one lower channel, or all have one upper channel.
    """
    pairs: dict[int, list[tuple[int, int]]] = {}
    for low, high in combinations(sorted(usage), 2):
        pairs.setdefault(high - low, []).append((low, high))
    differences, covered = sorted(pairs), 0
    for difference in differences:
        window = _select_range(differences, difference, difference + distance)
        if window[-1] == covered:
            continue
        covered = window[-1]
        is_lower_shared = formula.add_variable()
        # Pairs with one difference share both channels or neither, so one side suffices.
        for side, condition in enumerate(
            [()] if len(window) == 1 else [(-is_lower_shared,), (is_lower_shared,)]
        ):
            ends: defaultdict[int, int] = defaultdict(formula.add_variable)
            for pair in chain.from_iterable(pairs[member] for member in window):
                formula.add_clause((*condition, -usage[pair[0]], -usage[pair[1]], ends[pair[side]]))
            formula.add_at_most(list(ends.values()), 1)


def _check_range(field: str, value: int, minimum: int) -> None:
    if not minimum <= value <= limits.MAX_CHANNEL:
        raise InputError(f"{field} is {format_value(value)}; expected {minimum} to {limits.MAX_CHANNEL}")


def _check_cells(cells: Sequence[str], minimum: int, maximum: int = limits.MAX_CELL_COUNT) -> None:
    if not minimum <= len(cells) <= maximum:
        expected = minimum if minimum == maximum else f"{minimum} to {maximum}"
        raise InputError(f"cells is {format_value(cells)}; expected {expected} cells, got {len(cells)}")
    if len(set(cells)) != len(cells):
        raise InputError(f"cells lists {format_value(max(cells, key=cells.count))} more than once")


def _check_table(cells: Sequence[str], tuples: Sequence[Sequence[int]]) -> None:
    _check_cells(cells, 1)
    if len(tuples) > limits.MAX_TUPLE_COUNT:
        raise InputError(f"tuples has {len(tuples)} rows; the limit is {limits.MAX_TUPLE_COUNT}")
    for index, row in enumerate(tuples):
        if len(row) != len(cells) or min(row) < 0 or max(row) > limits.MAX_CHANNEL:
            raise InputError(
                f"tuples[{index}] is {format_value(row)}; expected {len(cells)} channels "
                f"from 0 to {limits.MAX_CHANNEL}, one for each cell"
            )


class BaseRule(Struct, frozen=True, tag_field="type", forbid_unknown_fields=True):
    """A relation over `cells`. In a shared constraint, `cells` is (own cell, "operator/cell")."""

    cells: tuple[str, ...]

    def validate(self) -> None:
        """Raise `InputError` if a field is out of range. The parser checks types and cell names."""
        raise NotImplementedError

    def holds(self, channels: Sequence[int]) -> bool:
        """Evaluate the definition on the channels of `cells`. It guards votes: the solver never calls it."""
        raise NotImplementedError

    def split(self) -> Iterable["BaseRule"]:
        """Return rules over fewer cells whose conjunction is this rule."""
        return (self,)

    def get_conflicts(self, index: int, channels: Sequence[int | None]) -> ChannelSet:
        """Return the channels of `cells[index]` that take part in a violation, given the other `channels`.

        `channels[index]` is ignored. None is an unassigned cell, with which the result may be a subset.
        """
        raise NotImplementedError

    @property
    def conflict_cost(self) -> int:
        """The work of one call of `get_conflicts`. The unit takes about a microsecond."""
        return len(self.cells)

    def explain_conflict(self, index: int, channels: Sequence[int | None]) -> dict[int, ChannelSet]:
        """Return sets, by cell index, that contain `channels` and of which every combination is a violation.

        `channels[index]` is in `get_conflicts`, and the other assigned channels have no violation.
        """
        culprits = set(self._list_culprits(index, channels))
        kept = [channel if other in culprits else None for other, channel in enumerate(channels)]
        sets = {other: build_set([channel]) for other, channel in enumerate(kept) if channel is not None}
        return sets | {index: self.get_conflicts(index, kept)}

    def _list_culprits(self, index: int, channels: Sequence[int | None]) -> Iterable[int]:
        """Return the indices of other cells whose `channels` suffice to exclude `channels[index]`."""
        return _map_other_channels(index, channels)

    def estimate_encoding_cost(self, domains: Domains) -> float:
        """Return about how much `encode` does with the sorted `domains` of `cells`."""
        first, second = map(len, domains)
        return (2 + _CLAUSE_COST // 2) * first * second + 2 * _CLAUSE_COST * (first + second)

    def encode(self, formula: Formula) -> None:
        """Add the clauses of one result of `split`. This default serves any rule over two cells."""
        for index in (0, 1):
            other_cell = self.cells[1 - index]
            others = formula.get_variables(other_cell).items()
            has_support_clauses = False
            for channel, variable in formula.get_variables(self.cells[index]).items():
                conflicts = self.get_conflicts(1 - index, (channel, channel))
                supports: list[int] = []
                excluded: list[int] = []
                for candidate, other in others:
                    (excluded if has_channel(conflicts, candidate) else supports).append(other)
                if len(supports) < len(excluded):
                    has_support_clauses = True
                    formula.get_exclusive_variables(other_cell)
                    formula.add_clause((-variable, *supports))
                else:
                    for other in excluded:
                        formula.add_clause((-variable, -other))
            if not has_support_clauses:
                return  # One direction is complete. The second only strengthens support clauses.


class Separation(BaseRule, frozen=True, tag="separation"):
    distance: int

    def validate(self) -> None:
        _check_cells(self.cells, 2)
        _check_range("distance", self.distance, 0)

    def holds(self, channels: Sequence[int]) -> bool:
        return all(b - a >= self.distance for a, b in pairwise(sorted(channels)))

    def split(self) -> Iterable[BaseRule]:
        if len(self.cells) == 2:
            return (self,)
        return (Separation(pair, self.distance) for pair in combinations(self.cells, 2))

    def get_conflicts(self, index: int, channels: Sequence[int | None]) -> ChannelSet:
        distance = self.distance
        if len(channels) == 2 and (other := channels[1 - index]) is not None:
            return build_interval(other - distance + 1, other + distance)
        others = _list_other_channels(index, channels)
        return build_union([(other - distance + 1, other + distance) for other in others])

    def explain_conflict(self, index: int, channels: Sequence[int | None]) -> dict[int, ChannelSet]:
        own = channels[index]
        assert own is not None
        other, channel = min(
            _map_other_channels(index, channels).items(), key=lambda item: abs(item[1] - own)
        )
        start = min(own, channel)
        return dict.fromkeys((other, index), build_interval(start, start + self.distance))

    def estimate_encoding_cost(self, domains: Domains) -> float:
        if len(domains) > 2:
            return inf
        first, second = map(len, domains)
        clause_count = first * min(2 * self.distance, second // 2)
        return first * second + _CLAUSE_COST * (clause_count // 2 + first + second)


class MaxSeparation(BaseRule, frozen=True, tag="max_separation"):
    """No two of `cells` are more than `distance` apart."""

    distance: int

    def validate(self) -> None:
        _check_cells(self.cells, 2)
        _check_range("distance", self.distance, 0)

    def holds(self, channels: Sequence[int]) -> bool:
        return max(channels) - min(channels) <= self.distance

    def split(self) -> Iterable[BaseRule]:
        if len(self.cells) == 2:
            return (self,)
        return (MaxSeparation(pair, self.distance) for pair in combinations(self.cells, 2))

    def get_conflicts(self, index: int, channels: Sequence[int | None]) -> ChannelSet:
        if not (others := _list_other_channels(index, channels)):
            return NO_CHANNELS
        return complement_set(build_interval(max(others) - self.distance, min(others) + self.distance + 1))

    def explain_conflict(self, index: int, channels: Sequence[int | None]) -> dict[int, ChannelSet]:
        own = channels[index]
        assert own is not None
        other, channel = max(
            _map_other_channels(index, channels).items(), key=lambda item: abs(item[1] - own)
        )
        (low, low_index), (_, high_index) = sorted([(own, index), (channel, other)])
        return {
            low_index: build_interval(0, low + 1),
            high_index: build_interval(low + self.distance + 1, limits.MAX_CHANNEL + 1),
        }

    def estimate_encoding_cost(self, domains: Domains) -> float:
        return 3 * _CLAUSE_COST * sum(map(len, domains))

    def encode(self, formula: Formula) -> None:
        groups = group_variables(formula, self.cells)
        channels = sorted(groups)
        reaches = [formula.add_variable() for _ in channels]  # Some cell has this channel or a higher one.
        for lower, higher in pairwise(reaches):
            formula.add_clause((-higher, lower))
        for channel, is_reached in zip(channels, reaches, strict=True):
            far_index = bisect_right(channels, channel + self.distance)
            for variable in groups[channel]:
                formula.add_clause((-variable, is_reached))
                if far_index < len(channels):
                    formula.add_clause((-variable, -reaches[far_index]))


class Offset(BaseRule, frozen=True, tag="offset", omit_defaults=True):
    distance: int
    direction: Direction = "either"
    """Where the second cell's channel is, relative to the first's."""

    def validate(self) -> None:
        _check_cells(self.cells, 2, 2)
        _check_range("distance", self.distance, 0)

    def holds(self, channels: Sequence[int]) -> bool:
        shift = channels[1] - channels[0]
        return {"either": abs(shift), "above": shift, "below": -shift}[self.direction] == self.distance

    def get_conflicts(self, index: int, channels: Sequence[int | None]) -> ChannelSet:
        other = channels[1 - index]
        if other is None:
            return NO_CHANNELS
        if self.direction == "either":
            return _exclude_pair(other - self.distance, other + self.distance)
        channel = (
            other + self.distance if (self.direction == "above") == (index == 1) else other - self.distance
        )
        return _exclude_pair(channel, channel)

    def estimate_encoding_cost(self, domains: Domains) -> float:
        first, second = map(len, domains)
        return 2 * first * second + 2 * _CLAUSE_COST * (first + second)


class _Table(BaseRule, frozen=True, dict=True):
    tuples: tuple[tuple[int, ...], ...]

    def validate(self) -> None:
        _check_table(self.cells, self.tuples)

    @cached_property
    def _row_index(self) -> RowIndex:
        return RowIndex(self.tuples)

    @cached_property
    def _scanned_row_count(self) -> int:
        return self._row_index.count_scanned_rows()

    def _match_rows(self, index: int, channels: Sequence[int | None]) -> ChannelSet:
        if len(self.tuples) <= MAX_SCANNED_ROW_COUNT:
            return match_rows(self.tuples, index, channels)
        return self._row_index.match_rows(index, channels)

    @property
    def conflict_cost(self) -> int:
        if len(self.tuples) <= MAX_SCANNED_ROW_COUNT:
            return len(self.cells) * (1 + len(self.tuples) // 64)
        return len(self.cells) * (1 + self._scanned_row_count // 8)

    def estimate_encoding_cost(self, domains: Domains) -> float:
        return _CLAUSE_COST * (len(self.tuples) * (len(self.cells) + 1) + sum(map(len, domains)))


class Forbidden(_Table, frozen=True, tag="forbidden", omit_defaults=True):
    ranges: tuple[RangeRow, ...] = ()
    """Further rows. Each forbids every combination of channels from its ranges."""

    def validate(self) -> None:
        _check_table(self.cells, self.tuples)
        if (size := len(self.ranges) * len(self.cells)) > limits.MAX_RANGE_COUNT:
            raise InputError(f"ranges has {size} ranges in all; the limit is {limits.MAX_RANGE_COUNT}")
        for index, row in enumerate(self.ranges):
            if len(row) != len(self.cells) or not all(0 <= a <= b <= limits.MAX_CHANNEL for a, b in row):
                raise InputError(
                    f"ranges[{index}] is {format_value(list(map(list, row)))}; expected {len(self.cells)} "
                    f"ascending pairs [first, last] from 0 to {limits.MAX_CHANNEL}, one for each cell"
                )

    def holds(self, channels: Sequence[int]) -> bool:
        return tuple(channels) not in self.tuples and not any(
            all(first <= channel <= last for channel, (first, last) in zip(channels, row, strict=True))
            for row in self.ranges
        )

    def _match_ranges(self, channels: Mapping[int, int]) -> Sequence[RangeRow]:
        """Return the rows of `ranges` that contain `channels`, which are by cell index."""
        rows: Sequence[RangeRow] = self.ranges
        for index, channel in channels.items():
            rows = [row for row in rows if row[index][0] <= channel <= row[index][1]]
        return rows

    def get_conflicts(self, index: int, channels: Sequence[int | None]) -> ChannelSet:
        if len(_list_other_channels(index, channels)) < len(channels) - 1:
            return NO_CHANNELS
        if not self.ranges:
            return self._match_rows(index, channels)
        rows = self._match_ranges(_map_other_channels(index, channels))
        matched = build_union([(row[index][0], row[index][1] + 1) for row in rows])
        return unite_sets([matched, self._match_rows(index, channels)]) if self.tuples else matched

    @property
    def conflict_cost(self) -> int:
        return super().conflict_cost + len(self.ranges) // 8

    def explain_conflict(self, index: int, channels: Sequence[int | None]) -> dict[int, ChannelSet]:
        for row in self._match_ranges(_map_other_channels(-1, channels))[:1]:
            return {other: (first, last + 1) for other, (first, last) in enumerate(row)}
        return super().explain_conflict(index, channels)

    def estimate_encoding_cost(self, domains: Domains) -> float:
        channel_count = sum(
            bisect_right(domain, last) - bisect_left(domain, first) + 1
            for row in self.ranges
            for domain, (first, last) in zip(domains, row, strict=True)
        )
        return super().estimate_encoding_cost(domains) + _CLAUSE_COST * channel_count

    def encode(self, formula: Formula) -> None:
        columns = [formula.get_variables(cell) for cell in self.cells]
        for variables in _list_row_variables(self.tuples, columns):
            formula.add_clause([-variable for variable in variables])
        domains = list(map(sorted, columns)) if self.ranges else []
        for row in self.ranges:
            groups = {
                index: [columns[index][each] for each in _select_range(domains[index], first, last + 1)]
                for index, (first, last) in enumerate(row)
            }
            formula.add_clause([-variable for variable in add_usage_variables(formula, groups).values()])


class Allowed(_Table, frozen=True, tag="allowed"):
    def holds(self, channels: Sequence[int]) -> bool:
        return tuple(channels) in self.tuples

    def get_conflicts(self, index: int, channels: Sequence[int | None]) -> ChannelSet:
        return complement_set(self._match_rows(index, channels))

    def encode(self, formula: Formula) -> None:
        columns = [formula.get_exclusive_variables(cell) for cell in self.cells]
        supports: dict[int, list[int]] = {variable: [] for column in columns for variable in column.values()}
        for variables in _list_row_variables(self.tuples, columns):
            row_variable = formula.add_variable()
            for variable in variables:
                formula.add_clause((-row_variable, variable))
                supports[variable].append(row_variable)
        for variable, row_variables in supports.items():
            formula.add_clause((-variable, *row_variables))


class MaxDistinct(BaseRule, frozen=True, tag="max_distinct"):
    count: int

    def validate(self) -> None:
        _check_cells(self.cells, 1)
        _check_range("count", self.count, 1)

    def holds(self, channels: Sequence[int]) -> bool:
        return len(set(channels)) <= self.count

    def get_conflicts(self, index: int, channels: Sequence[int | None]) -> ChannelSet:
        used = set(_list_other_channels(index, channels))
        if len(used) < self.count:
            return NO_CHANNELS
        return complement_set(build_set(used)) if len(used) == self.count else ALL_CHANNELS

    def _list_culprits(self, index: int, channels: Sequence[int | None]) -> Iterable[int]:
        return {channel: other for other, channel in _map_other_channels(index, channels).items()}.values()

    def estimate_encoding_cost(self, domains: Domains) -> float:
        counter_size = self.count * max(0, len(set().union(*domains)) - self.count)
        return _CLAUSE_COST * (sum(map(len, domains)) + 3 * counter_size)

    def encode(self, formula: Formula) -> None:
        usage = add_usage_variables(formula, group_variables(formula, self.cells))
        formula.add_at_most(list(usage.values()), self.count)


class Intermodulation(BaseRule, frozen=True, tag="intermodulation", omit_defaults=True, dict=True):
    """Each third-order product of some of `cells` is at least `distance` from each of the others.

    With `receivers`, only the other cells make products, which are compared only with the receivers.
    """

    distance: int = 1
    transmitters: int = 2
    """2 checks the products 2a - b. 3 also checks a + b - c."""
    receivers: tuple[str, ...] = ()
    """The members of `cells` that do not transmit."""

    @cached_property
    def receiver_products(self) -> ReceiverProducts:
        indices = frozenset(map(self.cells.index, self.receivers))
        return ReceiverProducts(indices, self.distance - 1, self.transmitters == 3)

    def validate(self) -> None:
        if self.transmitters not in (2, 3):
            raise InputError(f"transmitters is {format_value(self.transmitters)}; expected 2 or 3")
        is_extended = self.transmitters == 3
        maximum = (
            limits.MAX_THREE_TRANSMITTER_CELL_COUNT if is_extended else limits.MAX_INTERMODULATION_CELL_COUNT
        )
        _check_cells(self.cells, 2, maximum)
        _check_range("distance", self.distance, 1)
        if unknown := set(self.receivers).difference(self.cells):
            raise InputError(f"receivers lists {format_value(min(unknown))}, which cells does not list")
        if len(set(self.receivers)) < len(self.receivers):
            raise InputError(f"receivers is {format_value(self.receivers)}; expected each cell once")
        if (count := len(self.cells) - len(self.receivers)) < 2:
            raise InputError(f"receivers leaves {count} of cells to transmit; a product needs at least 2")

    def holds(self, channels: Sequence[int]) -> bool:
        if self.receivers:
            return self.receiver_products.holds(channels)
        distance = self.distance
        return all(abs(2 * a - b - c) >= distance for a, b, c in permutations(channels, 3)) and (
            self.transmitters == 2
            or all(abs(a + b - c - d) >= distance for a, b, c, d in permutations(channels, 4))
        )

    def get_conflicts(self, index: int, channels: Sequence[int | None]) -> ChannelSet:
        if self.receivers:
            return self.receiver_products.get_conflicts(index, channels)
        others, reach = _list_other_channels(index, channels), self.distance - 1
        products = {2 * a - b for a, b in permutations(others, 2)}
        if self.transmitters == 3:
            for a, b, c in combinations(others, 3):
                products.update((a + b - c, a + c - b, b + c - a))
        intervals = [(product - reach, product + reach + 1) for product in products]
        # This cell as the doubled transmitter: twice its channel is within `reach` of a + b.
        totals = {a + b for a, b in combinations(others, 2)}
        intervals += [((total - reach + 1) // 2, (total + reach) // 2 + 1) for total in totals]
        return build_union(intervals)

    @property
    def conflict_cost(self) -> int:
        count = len(self.cells)
        return count * count * (2 if self.transmitters == 2 else 2 + count // 2)

    def _list_culprits(self, index: int, channels: Sequence[int | None]) -> Iterable[int]:
        if self.receivers:
            return self.receiver_products.list_culprits(index, channels)
        own, others = channels[index], _map_other_channels(index, channels)
        assert own is not None
        for (i, a), (j, b) in permutations(others.items(), 2):
            if min(abs(2 * a - b - own), abs(2 * own - a - b)) < self.distance:
                return i, j
        return next(
            (i, j, k)
            for (i, a), (j, b), (k, c) in permutations(others.items(), 3)
            if abs(a + b - c - own) < self.distance
        )

    def estimate_encoding_cost(self, domains: Domains) -> float:
        if self.receivers:
            return _CLAUSE_COST * self.receiver_products.estimate_clause_count(domains)
        channels = sorted(set().union(*domains))
        if not channels:
            return 0
        step = gcd(*(channel - channels[0] for channel in channels)) or 1
        pair_count, span = len(channels) ** 2 // 2, channels[-1] - channels[0]
        # An upper bound of the channels, or of their differences, in one window of `distance`.
        window_size = min(-(-min(self.distance, span) // step), pair_count)
        if self.transmitters == 2:
            window_size = min(window_size, len(channels))
        clause_count = pair_count * window_size * (1 if self.transmitters == 2 else 8)
        return _CLAUSE_COST * (clause_count + 6 * sum(map(len, domains)))

    def encode(self, formula: Formula) -> None:
        if self.receivers:
            return self.receiver_products.encode(formula, self.cells)
        # The clauses are over channels, not cells, and quadratic in their number.
        if len(self.cells) < 3:
            return
        groups = group_variables(formula, self.cells)
        usage = add_usage_variables(formula, groups)
        self._encode_repeated_channels(formula, groups, usage)
        self.encode_distinct_channels(formula, usage)

    def encode_distinct_channels(self, formula: Formula, usage: Mapping[int, int]) -> None:
        """Forbid the products among different channels whose variables in `usage` are true."""
        channels = sorted(usage)
        if self.transmitters == 3:
            _encode_distinct_differences(formula, usage, self.distance)
            return
        for low, high in combinations(channels, 2):
            start, stop = (low + high - self.distance) // 2 + 1, (low + high + self.distance + 1) // 2
            # A doubled channel outside (low, high) is covered by the clause with the same three channels.
            for middle in _select_range(channels, max(start, low + 1), min(stop, high)):
                formula.add_clause((-usage[low], -usage[middle], -usage[high]))

    def _encode_repeated_channels(
        self, formula: Formula, groups: Mapping[int, Sequence[int]], usage: Mapping[int, int]
    ) -> None:
        """Two cells on channel a have a product on a and, as a + b - a, on every other used channel b.

        So they exclude a pair of cells closer than `distance`: one that includes a or, with three
        transmitters, any.
        """
        channels = sorted(usage)
        is_single = {channel: formula.add_variable() for channel in channels}
        has_close_pair = formula.add_variable()
        for low in channels:
            formula.add_at_most([*groups[low], is_single[low]], 2)
            for high in _select_range(channels, low + 1, low + self.distance):
                for variable in (
                    (has_close_pair,) if self.transmitters == 3 else (is_single[low], is_single[high])
                ):
                    formula.add_clause((-usage[low], -usage[high], variable))
        if self.transmitters == 3:
            is_repeated = {channel: formula.add_variable() for channel in channels}
            for channel in channels:
                formula.add_clause((is_single[channel], is_repeated[channel]))
            formula.add_at_most([*is_repeated.values(), has_close_pair], 1)


Constraint = Separation | MaxSeparation | Offset | Forbidden | Allowed
Rule = Constraint | MaxDistinct | Intermodulation
