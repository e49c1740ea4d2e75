"""Evaluates the rules over three or more cells for many lanes at once.

A *penalty* is positive for exactly the channels in `BaseRule.get_conflicts`. Where one move cannot satisfy a
rule, it is lower for the channels that leave fewer moves to make.
"""

from collections.abc import Callable
from functools import lru_cache
from itertools import combinations
from math import comb

import numpy as np

from chanmesh.model.rules import (
    Allowed,
    BaseRule,
    Forbidden,
    Intermodulation,
    MaxDistinct,
    MaxSeparation,
    Separation,
)
from chanmesh.search.hard_regions.local_search.arrays import Channels, Codes, Costs, Flags, Indices
from chanmesh.search.options import MAX_STEP_WORK

PenaltyFunction = Callable[[Channels], Costs | Flags]
"""From the channels of the rule's other cells, by cell and lane, to the penalties by lane and channel."""

_MAX_LOOKUP_SPAN = 2**14
"""Up to this range of channels, a table replaces a binary search, which takes ten times as long."""
_MAX_CHANNEL_COUNT = 4_096
"""The tables of `_build_proximity` are quadratic in the channels, so a cell with more gets no lanes."""
_MAX_COMPARED_SIZE = 2_048
"""The channels of an `allowed` table up to which each lane is compared with all its rows."""
_MAX_SMALL_PRODUCT_COUNT, _MAX_SMALL_CHANNEL_COUNT = 256, 64
"""An intermodulation rule within both limits is charged its typical cost in a tick, and a larger one its
worst case, which must also fit a step with the fewest lanes (journal/decisions/port-ties.md)."""


def estimate_penalty_work(rule: BaseRule, channel_count: int) -> int:
    """Return the array elements that a penalty function handles for each lane."""
    count = len(rule.cells)
    if channel_count > _MAX_CHANNEL_COUNT:
        return MAX_STEP_WORK
    if isinstance(rule, Forbidden) and rule.ranges:
        return count * (8 + channel_count) + len(rule.ranges) * (count + channel_count // 8)
    if isinstance(rule, Intermodulation):
        product_count = 3 * (comb(count - 1, 2) + comb(count - 1, 3) * (rule.transmitters == 3))
        is_small = product_count <= _MAX_SMALL_PRODUCT_COUNT and channel_count <= _MAX_SMALL_CHANNEL_COUNT
        return product_count * (2 if is_small else 16 + channel_count // 8) + channel_count
    return count * (8 + channel_count) + (count * len(rule.tuples) if _is_compared(rule) else 0)  # type: ignore[attr-defined]


def _is_compared(rule: BaseRule) -> bool:
    return isinstance(rule, Allowed) and 0 < len(rule.cells) * len(rule.tuples) <= _MAX_COMPARED_SIZE


def build_penalty_function(rule: BaseRule, position: int, channels: Channels) -> PenaltyFunction:
    """Return the function for the cell at `position` of `rule`, whose sorted domain is `channels`."""
    if isinstance(rule, Intermodulation) and rule.receivers:
        return _build_receiver_products(rule, position, channels)
    if isinstance(rule, Intermodulation):
        return _build_intermodulation(rule, channels)
    if isinstance(rule, MaxSeparation):
        return lambda others: (
            (channels < others.max(axis=0)[:, None] - rule.distance)
            | (channels > others.min(axis=0)[:, None] + rule.distance)
        )
    if isinstance(rule, MaxDistinct):
        return _build_max_distinct(rule.count, channels)
    if isinstance(rule, Separation):
        return _build_proximity(channels, rule.distance - 1)
    assert isinstance(rule, Allowed | Forbidden)
    rows = np.array(rule.tuples, np.int64).reshape(-1, len(rule.cells))
    rows = rows[np.isin(rows[:, position], channels)]
    values, others = channels.searchsorted(rows[:, position]), np.delete(rows, position, axis=1)
    if _is_compared(rule):
        return _build_row_distance(values, others, len(channels))
    match_rows = _build_row_lookup(values, others, len(channels))
    if isinstance(rule, Forbidden) and rule.ranges:
        match_ranges = _build_range_lookup(np.array(rule.ranges, np.int64), position, channels)
        return lambda others: match_rows(others) | match_ranges(others)
    return match_rows if isinstance(rule, Forbidden) else lambda others: ~match_rows(others)


def _pack_flags(flags: Flags) -> Codes:
    """Return each row of `flags` as bits, in a multiple of four bytes, which NumPy copies fastest."""
    packed = np.packbits(flags, axis=1)
    return np.pad(packed, ((0, 0), (0, -packed.shape[1] % 4)))


def _unpack_flags(packed: Codes, count: int) -> Flags:
    return np.unpackbits(packed).view(np.bool_).reshape(len(packed), -1)[:, :count]


def _build_proximity(centres: Channels, reach: int) -> Callable[[Channels], Flags]:
    """Return a function that says, by lane and centre, whether any point is within `reach` of it."""
    boundaries = np.unique(np.concatenate((centres - reach, centres + reach + 1)))
    starts = np.concatenate((boundaries[:1] - 1, boundaries))
    masks = _pack_flags(np.abs(starts[:, None] - centres) <= reach)
    if has_lookup := starts[-1] - starts[0] <= _MAX_LOOKUP_SPAN:
        masks = masks.take(boundaries.searchsorted(np.arange(starts[0], starts[-1] + 1), "right"), axis=0)

    def find_near_centres(points: Channels) -> Flags:
        rows = points - starts[0] if has_lookup else boundaries.searchsorted(points, "right")
        return _unpack_flags(np.bitwise_or.reduce(masks.take(rows, axis=0, mode="clip")), len(centres))

    return find_near_centres


@lru_cache(maxsize=128)
def _list_combinations(count: int, size: int) -> Indices:
    return np.array(list(combinations(range(count), size)), np.intp).reshape(-1, size).T.copy()


def _build_intermodulation(rule: Intermodulation, channels: Channels) -> PenaltyFunction:
    find_hit = _build_proximity(channels, rule.distance - 1)
    find_doubled = _build_proximity(2 * channels, rule.distance - 1)

    def compute_penalties(others: Channels) -> Flags:
        first, second = others.take(_list_combinations(len(others), 2), axis=0)
        difference = first - second
        products = [first + difference, second - difference]
        if rule.transmitters == 3:
            a, b, c = others.take(_list_combinations(len(others), 3), axis=0)
            products += [a + b - c, a + c - b, b + c - a]
        return find_hit(np.concatenate(products)) | find_doubled(first + second)

    return compute_penalties


def _build_receiver_products(rule: Intermodulation, position: int, channels: Channels) -> PenaltyFunction:
    find_hit = _build_proximity(channels, rule.distance - 1)
    find_doubled = _build_proximity(2 * channels, rule.distance - 1)
    is_receiver = np.delete(np.isin(rule.cells, rule.receivers), position)

    def compute_penalties(others: Channels) -> Flags:
        transmitters, receivers = others[~is_receiver], others[is_receiver, None]
        first, second = transmitters.take(_list_combinations(len(transmitters), 2), axis=0)
        if rule.cells[position] in rule.receivers:
            products = [2 * first - second, 2 * second - first]
            if rule.transmitters == 3:
                a, b, c = transmitters.take(_list_combinations(len(transmitters), 3), axis=0)
                products += [a + b - c, a + c - b, b + c - a]
            return find_hit(np.concatenate(products))
        points = [2 * transmitters - receivers]
        if rule.transmitters == 3:
            points += [first + second - receivers, receivers + first - second, receivers + second - first]
        hit = find_hit(np.concatenate(points, axis=1).reshape(-1, others.shape[1]))
        return hit | find_doubled((transmitters + receivers).reshape(-1, others.shape[1]))

    return compute_penalties


def _build_range_lookup(ranges: Channels, position: int, channels: Channels) -> Callable[[Channels], Flags]:
    """`ranges` has the first and the last channel, by row and cell."""
    own = ranges[:, position, None]
    is_covered = ((own[..., 0] <= channels) & (channels <= own[..., 1])).astype(np.float32)
    firsts, lasts = np.delete(ranges, position, axis=1).T[:, :, None]

    def match_ranges(others: Channels) -> Flags:
        is_inside = (firsts <= others[:, :, None]) & (others[:, :, None] <= lasts)
        is_matched: Flags = is_inside.all(axis=0).astype(np.float32) @ is_covered > 0
        return is_matched

    return match_ranges


def _build_max_distinct(max_count: int, channels: Channels) -> PenaltyFunction:
    def compute_penalties(others: Channels) -> Costs:
        ordered = np.sort(others, axis=0)
        distinct_counts = 1 + np.add.reduce(ordered[1:] != ordered[:-1])
        user_counts = np.add.reduce(others[:, :, None] == channels, dtype=np.float32)
        penalties: Costs = (distinct_counts[:, None] + (user_counts == 0) > max_count) / (1 + user_counts)
        return penalties

    return compute_penalties


def _build_row_distance(values: Indices, rows: Channels, channel_count: int) -> PenaltyFunction:
    """A channel's penalty is the fewest other cells that differ from one of `rows` with that value."""
    order = values.argsort()
    held_values, starts = np.unique(values.take(order), return_index=True)
    columns = rows.take(order, axis=0).T[:, None]

    def compute_penalties(others: Channels) -> Costs:
        penalties = np.full((others.shape[1], channel_count), len(others) + 1, np.float32)
        distances = np.add.reduce(others[:, :, None] != columns, dtype=np.uint16)
        penalties[:, held_values] = np.minimum.reduceat(distances, starts, axis=1)
        return penalties

    return compute_penalties


def _build_row_lookup(values: Indices, rows: Channels, channel_count: int) -> Callable[[Channels], Flags]:
    """Return a function that says, by lane and value, whether one of `rows` matches.

    Rows are compared by a hash of 64 bits. A collision could only cause a suggestion that is then rejected.
    """
    factors = np.random.default_rng(0).integers(-(2**63), 2**63, rows.shape[1])
    keys, key_indices = np.unique(rows @ factors, return_inverse=True)
    keys = np.append(keys, np.iinfo(np.int64).max)
    is_matched = np.zeros((len(keys), channel_count), np.bool_)
    is_matched[key_indices, values] = True
    masks = _pack_flags(is_matched)

    def match_rows(others: Channels) -> Flags:
        hashes = factors @ others
        indices = keys.searchsorted(hashes)
        return _unpack_flags(
            masks.take(np.where(keys.take(indices) == hashes, indices, -1), axis=0), channel_count
        )

    return match_rows
