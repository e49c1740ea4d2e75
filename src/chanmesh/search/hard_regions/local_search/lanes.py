"""One cell's values in all lanes, and the move rule: noisy min-conflicts with constraint weighting.

A lane is one local search. In each lane where the cell is in conflict, it takes the channel whose cost plus
Gumbel noise is least, and raises the weights of what that channel still violates. A violation costs the
product of three weights. That of the edge in the lane ends local minima within seconds. Two are shared by all
lanes and last for minutes: that of the edge marks the hard part of the region, and that of the tuple of
channels drives the lanes out of the near-solutions that they have in common.

Each end of an edge keeps its own copy of the shared weights, and both must count the same violations. If the
copies differ, one cell keeps causing a conflict that the other keeps escaping, and the weights diverge.
"""

from collections.abc import Callable, Hashable
from itertools import compress
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from chanmesh.search.options import LaneOptions

Indices = NDArray[np.intp]
Rows = NDArray[np.int32]
Costs = NDArray[np.float32]
Flags = NDArray[np.bool_]

FREE_ROW = 0
"""The row of an edge that no channel violates."""
_MIN_NOISE = np.float32(1e-30)
_MAX_BLOCKER_COUNT = 2
"""A channel that more cells block is no reason to invite them. A hub's cell would invite hundreds."""
_MAX_TUPLE_WEIGHT, _MAX_EDGE_WEIGHT = 1e5, 300
"""They keep the sums of an echo within 32 bits."""


@np.errstate(invalid="ignore")
def multiply_matrices(left: Costs | Flags, right: Costs) -> Costs:
    """OpenBLAS can set the `invalid` flag from uninitialized vector elements that are not in the result."""
    product: Costs = left @ right
    return product


class MoveRules(NamedTuple):
    """What a cell's moves depend on besides its edges."""

    channel_costs: Costs
    initial: int | None
    """The index of a channel that the cell returns to wherever that is free."""
    allow_values: Callable[[Indices], Flags | bool]
    """Returns which of the given values it may take."""


class Partner(NamedTuple):
    """An own cell that follows each move of a cell, in the same lanes."""

    lanes: "Lanes"
    rules: MoveRules
    supports: Indices
    """By channel index of the leading cell: the partner's channel indices that fit it."""
    edge_index: int
    """Of the rule between the two, at the leading cell."""
    reverse_edge_index: int


class Lanes:
    def __init__(
        self,
        channel_count: int,
        edge_count: int,
        value: int,
        options: LaneOptions,
        random: np.random.Generator,
    ) -> None:
        """Start with one lane, in which the cell has the channel at index `value`."""
        self._options = options
        self._random = random
        self._channel_count = channel_count
        self.values: Indices = np.full(1, value, np.intp)
        self._table: Costs = np.zeros((2 * edge_count + 1, channel_count), np.float32)
        """The tuple weights, by row and channel index. 0 is no violation."""
        self._masks = np.zeros((len(self._table), (channel_count + 7) // 8), np.uint8)
        """By row: the channels that violate it, as bits. Only these are read in a lane without a conflict."""
        self.row_ids: dict[Hashable, int] = {}
        self._rows = np.zeros((edge_count, 1), np.int32)
        """By edge and lane: the row for the neighbours' values."""
        self._weights: Costs = np.ones((1, edge_count), np.float32)
        """By lane and edge."""
        self._edge_weights: Costs = np.ones(edge_count, np.float32)
        self._is_waiting = np.zeros(1, np.bool_)
        """By lane: whether the cell has just moved, and leaves its conflict to the neighbour for one tick."""
        self.costs: Costs = np.zeros(1, np.float32)
        """By lane: the sum over the steps. It is positive if any had a conflict or a channel to restore."""
        self.violation_rates = np.zeros(edge_count)
        """By edge: over all steps, the fraction of the lanes that had no free channel and violated it."""
        self.has_blocker_limit = True
        """Whether `violation_rates` omits the lanes that violate over `_MAX_BLOCKER_COUNT` edges."""
        self.has_work = True
        """False if the next step would find no conflict and make no move."""

    def __len__(self) -> int:
        return len(self.values)

    def get_row(self, key: Hashable, mask: int) -> int:
        """Return the row of `key`. If it is new, add one that the channels of `mask` violate."""
        row = self.row_ids.get(key) if mask else FREE_ROW
        if row is None:
            row = self.row_ids[key] = len(self.row_ids) + 1
            if row == len(self._table):
                self._table = np.concatenate((self._table, np.zeros_like(self._table)))
                self._masks = np.concatenate((self._masks, np.zeros_like(self._masks)))
            self._masks[row] = np.frombuffer(mask.to_bytes(self._masks.shape[1], "little"), np.uint8)
            self._table[row] = np.unpackbits(self._masks[row], count=self._channel_count, bitorder="little")
        return row

    def set_rows(self, edge_index: int, rows: Rows | int) -> None:
        """Set an edge's row in each lane. Too few `rows` are repeated."""
        if not isinstance(rows, int) and len(rows) != len(self.values):
            rows = np.resize(rows, len(self.values))
        self._rows[edge_index] = rows
        self.has_work = True

    def resample(self, sources: Indices) -> None:
        """Replace the lanes by copies of the lanes at `sources`, modulo the lane count."""
        sources = sources % len(self.values)
        self.values = self.values.take(sources)
        self._rows = self._rows.take(sources, axis=1)
        self._weights = self._weights.take(sources, axis=0)
        self._is_waiting = self._is_waiting.take(sources)
        self.costs = self.costs.take(sources)
        self.has_work = True

    def restart(self, indices: Indices) -> None:
        """Give each lane a random one of the channel `indices`. Reset all weights."""
        self.values = self._random.choice(indices, len(self.values))
        np.sign(self._table, out=self._table)
        self._weights[:] = self._edge_weights[:] = 1

    def decay_shared_weights(self) -> None:
        for weights in (self._table, self._edge_weights):
            weights += (np.sign(weights) - weights) * self._options.shared_weight_decay

    def list_heavy_edges(self, edge_indices: list[int], min_weight: float) -> list[int]:
        """Return those of `edge_indices` that have a tuple of over `min_weight` in the row of any lane."""
        is_heavy = (self._table.max(axis=1) > min_weight).take(self._rows[edge_indices]).any(axis=1)
        return list(compress(edge_indices, is_heavy.tolist()))

    def count_violations(self, factors: Costs) -> Costs:
        """Return, by lane, the sum of the `factors` of the edges that the values violate."""
        lanes = self._find_conflicts(self._find_blocked_channels()).nonzero()[0]
        counts = np.zeros(len(self.values), np.float32)
        counts[lanes] = multiply_matrices(self._table.take(self._get_tuples(lanes)) > 0, factors)
        return counts

    def _find_blocked_channels(self) -> Flags:
        """Return, by lane and channel index, whether the channel violates an edge."""
        masks = np.bitwise_or.reduce(self._masks.take(self._rows, axis=0))
        return np.unpackbits(masks, bitorder="little").view(np.bool_).reshape(len(self.values), -1)

    def _find_conflicts(self, is_blocked: Flags) -> Flags:
        return is_blocked.take(np.arange(0, is_blocked.size, is_blocked.shape[1]) + self.values)

    def _get_rows(self, lanes: Indices) -> Indices:
        return self._rows.take(lanes, axis=1).T.astype(np.intp, order="C")

    def _get_tuples(self, lanes: Indices) -> Indices:
        """Return, for each of `lanes` and each edge, the flat table index of the present channels."""
        return self._get_rows(lanes) * self._channel_count + self.values.take(lanes)[:, None]

    def step(self, rules: MoveRules, partner: Partner | None) -> None:
        """Move in the lanes with a conflict. Afterwards `has_work` says whether there were any."""
        is_blocked = self._find_blocked_channels()
        is_conflicted = self._find_conflicts(is_blocked)
        self.has_work = bool(is_conflicted.any())
        self.costs += is_conflicted
        lanes = (is_conflicted > self._is_waiting).nonzero()[0]
        self._is_waiting[:] = False
        violated_tuples = self._get_tuples(lanes)
        if rules.initial is not None:
            self._restore_value(rules.initial, is_blocked)
        if len(lanes := self._draw_moving_lanes(lanes)):
            violated_tuples = np.concatenate((violated_tuples, self._move_lanes(lanes, rules, partner)))
        self._raise_shared_weights(violated_tuples)

    def _restore_value(self, initial: int, is_blocked: Flags) -> None:
        """Move to the channel at index `initial` where it is free. A neighbour's move may collide with it."""
        lanes = ((self.values != initial) > is_blocked[:, initial]).nonzero()[0]
        self.has_work |= len(lanes) > 0
        self.costs[lanes] += 1
        lanes = self._draw_moving_lanes(lanes)
        self.values[lanes] = initial
        self._is_waiting[lanes] = True

    def _draw_moving_lanes(self, lanes: Indices) -> Indices:
        return lanes[self._random.random(len(lanes)) < self._options.move_probability]

    def _compute_costs(self, lanes: Indices, ignored_edge_index: int | None) -> tuple[Indices, Costs]:
        """Return the rows of `lanes`, and the weight of the violations by lane and channel index."""
        rows = self._get_rows(lanes)
        if ignored_edge_index is not None:
            rows[:, ignored_edge_index] = FREE_ROW
        weights = (self._weights.take(lanes, axis=0) * self._edge_weights)[:, None]
        return rows, multiply_matrices(weights, self._table.take(rows, axis=0))[:, 0]

    def _move_lanes(self, lanes: Indices, rules: MoveRules, partner: Partner | None) -> Indices:
        """Choose a channel in each of `lanes`. Return the tuples of those in which the cell moved."""
        rows, costs = self._compute_costs(lanes, partner.edge_index if partner else None)
        channel_costs, positions = rules.channel_costs, np.arange(len(lanes))
        if partner is not None:
            partner_rows, partner_costs = partner.lanes._compute_costs(lanes, partner.reverse_edge_index)
            choices = (partner_costs + partner.rules.channel_costs)[:, partner.supports].argmin(axis=2)
            answers = partner.supports[np.arange(self._channel_count), choices]
            costs += np.take_along_axis(partner_costs, answers, axis=1)
            channel_costs = channel_costs + partner.rules.channel_costs.take(answers)
        is_blocked = costs[positions, costs.argmin(axis=1)] > 0
        chosen = (costs + channel_costs + self._draw_noise(costs, is_blocked)).argmin(axis=1)
        self._raise_lane_weights(lanes, rows * self._channel_count + chosen[:, None], is_blocked)
        is_accepted = np.full(len(lanes), rules.allow_values(chosen))
        if partner is not None:
            answers = answers[positions, chosen]
            is_accepted &= partner.rules.allow_values(answers)
            tuples = partner.lanes._assign_values(lanes, partner_rows, answers, is_accepted)
            partner.lanes._raise_shared_weights(tuples)
        return self._assign_values(lanes, rows, chosen, is_accepted)

    def _assign_values(self, lanes: Indices, rows: Indices, values: Indices, is_accepted: Flags) -> Indices:
        """Return the new tuples of the lanes that moved. They count now: a neighbour may end them unseen."""
        has_moved = is_accepted & (self.values.take(lanes) != values)
        lanes, values = lanes[has_moved], values[has_moved]
        self.values[lanes] = values
        self._is_waiting[lanes] = True
        tuples: Indices = rows[has_moved] * self._channel_count + values[:, None]
        return tuples

    def _draw_noise(self, costs: Costs, is_blocked: Flags) -> Costs:
        """A lane with a free channel gets little noise, or it would spread conflicts over light edges."""
        options = self._options
        noise: Costs = np.log(self._random.standard_exponential(costs.shape, np.float32) + _MIN_NOISE)
        total_costs = (np.add.reduce(costs, axis=1) * is_blocked)[:, None]
        noise *= options.temperature + options.relative_temperature / self._channel_count * total_costs
        return noise

    def _raise_lane_weights(self, lanes: Indices, tuples: Indices, is_blocked: Flags) -> None:
        """For each of `lanes`: a flat table index for each edge, and whether no channel is free."""
        options, weights = self._options, self._weights.take(lanes, axis=0)
        violations = self._table.take(tuples)
        is_violated, ones = np.sign(violations), np.ones(tuples.shape[1], np.float32)
        self.costs[lanes] += multiply_matrices(violations, self._edge_weights)
        is_near = is_blocked
        if self.has_blocker_limit:
            is_near = is_blocked & (multiply_matrices(is_violated, ones) <= _MAX_BLOCKER_COUNT)
        self.violation_rates += multiply_matrices(is_near, is_violated) / len(self.values)
        weights += (1 - weights) * options.weight_decay + is_violated * options.weight_increment
        self._weights[lanes] = weights

    def _raise_shared_weights(self, tuples: Indices) -> None:
        """`tuples` has a flat index into the table for each edge of the lanes that count."""
        options, table, lane_count = self._options, self._table.reshape(-1), len(self.values)
        is_violated = table.take(tuples) > 0
        rates = np.add.reduce(is_violated, dtype=np.float32) * (options.edge_weight_increment / lane_count)
        self._edge_weights = self._grow_weights(self._edge_weights, rates, _MAX_EDGE_WEIGHT)
        tuples = tuples[is_violated]
        rates = np.bincount(tuples).take(tuples) * (options.tuple_weight_increment / lane_count)
        table[tuples] = self._grow_weights(table.take(tuples), rates, _MAX_TUPLE_WEIGHT)

    def _grow_weights(self, weights: Costs, rates: Costs, max_weight: float) -> Costs:
        increments = np.minimum(rates, self._options.max_weight_rate) * weights**self._options.weight_exponent
        grown: Costs = np.minimum(weights + increments, max_weight)
        return grown
