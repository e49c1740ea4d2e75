"""The costs of all states of a batch in all lanes, as planes.

A *term* says that a state violates an edge in the lanes of one plane, and has a weight. A sum of weights
would need arithmetic in each lane. So a state costs its heaviest violated term, or its second heaviest times
`LaneOptions.second_violation_factor` if that is more. Both are unions of planes in the order of their
weights. A cost is rounded to a *level* on a logarithmic scale, and is stored as one plane for each level: the
lanes in which it is at least that. A town needs about as many ticks as with sums
(journal/decisions/bit-sliced-lanes.md).

In a dense graph with few channels, even the best state has many violations. So the *depth*, the number of
violations that count, rises while most choices reach it. Each one after the second adds a level.
"""

from math import log
from random import Random
from typing import NamedTuple

import numpy as np

from chanmesh.search.hard_regions.local_search.arrays import (
    ALL_LANES_ROW,
    NO_LANE_ROW,
    Costs,
    Flags,
    Indices,
    Planes,
    accumulate_planes,
    count_lanes,
    index_rows,
)
from chanmesh.search.options import LaneOptions

MIN_DEPTH, _MAX_DEPTH = 2, 12
_DEEPENING_FRACTION = 0.4
"""The depth rises while this fraction of the choices reach it, and falls unless half as many reach 1 less."""


class TermList(NamedTuple):
    """Each array has one entry for each term."""

    states: Indices
    """Numbered through all groups."""
    planes: Indices
    weight_indices: Indices
    """For each term, an index into the flattened `Weights.tuple_weights`."""
    edge_rows: Indices
    factors: Costs
    """For each term, the factor on the product of its tuple weight and its edge weight."""


class Terms:
    def __init__(
        self, states: Indices, planes: Indices, shape: tuple[int, int], options: LaneOptions, random: Random
    ) -> None:
        """Each term has an entry in `states` and `planes`. `shape` has the counts of groups and states."""
        self._options = options
        self._random = random
        self._shape = shape
        self._planes = planes
        self._groups = states // shape[1]
        self._state_count = shape[0] * shape[1]
        key_count = self._state_count * (options.level_count + 1)
        self._keys = (states * (options.level_count + 1)).astype(np.min_scalar_type(key_count))
        self._order = self._keys.argsort(kind="stable")
        sorted_states = states.take(self._order)
        ranks, self._row_count = index_rows(sorted_states, self._state_count)
        self._positions = (ranks + 1) * self._state_count + sorted_states
        self._index: Indices = np.full((self._row_count + 2, self._state_count), NO_LANE_ROW)
        """By rank and state: the planes of its terms, the heaviest first, between no lane and all lanes."""
        self._index[-1] = ALL_LANES_ROW
        self._index.put(self._positions, planes.take(self._order))
        self._cuts = self._index
        """By violation, level, position in the order of the states, and group: the last heavy term."""
        self._deep_planes: list[Planes] = []
        """By violation and state: the lanes of the last evaluation that have at least that many."""
        self._level_costs: Costs = np.zeros((0, 0), np.float32)
        """By group, and by the count of the planes in `sum_costs` that have a lane."""

    def get_index(self) -> Indices:
        """Return, by rank and state, the planes of all terms."""
        return self._index[:-1]

    def index_subset(self, is_included: Flags) -> Indices:
        """Return, by rank and state, the planes of the terms that `is_included`."""
        index = np.full((self._row_count + 2, self._state_count), NO_LANE_ROW)
        index.put(self._positions, np.where(is_included, self._planes, NO_LANE_ROW).take(self._order))
        return index[:-1]

    def set_weights(
        self, weights: Costs, min_costs: Costs | None, ordered_states: Indices, depth: int = MIN_DEPTH
    ) -> None:
        """Round the terms' `weights` to levels, with new random thresholds.

        `min_costs` are by group and state, and hold in all lanes. An infinite one excludes the state.
        `ordered_states` are by position and group.
        """
        options, count = self._options, self._options.level_count
        scale, dither = 1 / log(options.level_base), self._random.random()
        tops = np.ones(self._shape[0], np.float32)
        np.maximum.at(tops, self._groups, weights)
        if min_costs is not None:
            np.maximum(tops, min_costs.max(axis=1, where=min_costs < np.inf, initial=0), out=tops)
        drops = np.log(tops.take(self._groups) / weights)
        drops *= scale
        drops += dither
        keys = self._keys + np.minimum(drops, count - 1).astype(self._keys.dtype)
        self._index.put(self._positions, self._planes.take(keys.argsort(kind="stable")))
        counts = np.bincount(keys, minlength=self._state_count * (count + 1)).reshape(-1, count + 1)
        # Row i has the terms that reach level i + 1, and the last row has none.
        cuts = np.zeros((count + 1, *ordered_states.shape), np.intp)
        cuts[:-1] = counts.cumsum(axis=1).T[count - 1 :: -1].take(ordered_states, axis=1)
        cuts *= self._state_count
        cuts += ordered_states
        shift = int(log(options.second_violation_factor) * scale + self._random.random())
        shifts = [0, *range(shift, shift + depth - 1)]
        levels = np.arange(count + shifts[-1] + 1)
        self._cuts = cuts.take(levels - np.array(shifts)[:, None], axis=0, mode="clip")
        if min_costs is not None:
            with np.errstate(divide="ignore"):
                min_drops = np.floor(np.log(tops[:, None] / min_costs) * scale + dither)
            min_levels = np.where(min_costs > 0, np.maximum(count - min_drops, 1), 0).take(ordered_states)
            all_lanes = ordered_states + (self._row_count + 1) * self._state_count
            np.copyto(self._cuts[0], all_lanes, where=levels[:, None, None] < min_levels)
        costs = np.power(options.level_base, levels + (dither - 0.5 - count), dtype=np.float32)
        self._level_costs = np.zeros((len(tops), len(levels) + 1), np.float32)
        self._level_costs[:, 1:] = 1
        self._level_costs[:, 2:] += tops[:, None] * costs[1:]

    def sum_costs(self, levels: Planes, is_active: Planes) -> Costs:
        """Return, by lane, the cost of `levels`, by level and group, plus 1 where a group `is_active`."""
        levels[-1] = is_active  # No choice has the last level.
        counts = np.add.reduce(np.unpackbits(levels, axis=2).view(np.uint64)).view(np.uint8)
        offsets = np.arange(0, self._level_costs.size, self._level_costs.shape[1])[:, None]
        costs: Costs = self._level_costs.take(counts if len(counts) == 1 else counts + offsets)
        totals: Costs = costs[0] if len(counts) == 1 else np.add.reduce(costs)
        return totals

    def evaluate_planes(self, planes: Planes) -> tuple[Planes, Planes]:
        """Return the violating lanes by state; and by level, position and group those that reach it."""
        terms = planes.take(self._index, axis=0)
        unions, size = accumulate_planes(terms), planes.shape[1]
        levels, self._deep_planes = unions.reshape(-1, size).take(self._cuts[0], axis=0), [unions[-2]]
        terms = terms[:-1]
        for cuts in self._cuts[1:]:
            terms[1:] &= unions[: len(terms) - 1]
            unions = accumulate_planes(terms)
            levels |= unions.reshape(-1, size).take(cuts, axis=0)
            self._deep_planes.append(unions[-1])
        return self._deep_planes[0], levels

    def adapt_depth(self, chosen: Planes) -> int:
        """Return the depth for the next weights. `chosen` has, by state, the lanes that chose it."""
        depth = len(self._deep_planes)
        planes = np.array([chosen, *self._deep_planes[-2:]]) & chosen
        total, below, deepest = count_lanes(planes.reshape(3, -1)).tolist()
        if deepest > _DEEPENING_FRACTION * total:
            return min(depth + 2, _MAX_DEPTH)
        return max(depth - (2 * below < _DEEPENING_FRACTION * total), MIN_DEPTH)
