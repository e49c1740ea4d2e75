"""One cell's values in all lanes, and the move rule: noisy min-conflicts with constraint weighting.

A lane is one local search. In each lane where the cell is in conflict, it takes the channel whose cost plus
Gumbel noise is least, and raises the weights of what that channel still violates. A violation costs the
product of two weights. That of the edge in the lane ends local minima within seconds. That of the tuple of
channels is shared by all lanes and lasts for minutes, which drives them out of the near-solutions that they
have in common.
"""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from chanmesh.search.options import LaneOptions

Indices = NDArray[np.intp]
Costs = NDArray[np.float32]

FREE_ROW = 0
"""The row of an edge that no channel violates."""
_MIN_NOISE = np.float32(1e-30)
_MAX_BLOCKER_COUNT = 2
"""A channel that more cells block is no reason to invite them. A hub's cell would invite hundreds."""
_MAX_TUPLE_WEIGHT = 1e5
"""It keeps the sums of an echo within 32 bits."""


class MoveRules(NamedTuple):
    """What a cell's moves depend on besides its edges."""

    channel_costs: Costs
    initial: int | None
    """The index of a channel that the cell returns to wherever that is free."""
    allow_values: Callable[[Indices], NDArray[np.bool_] | bool]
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
        self.row_ids: dict[tuple[int, int], int] = {}
        """The row for an edge index and the mask of the channels that violate the edge."""
        self._rows: Indices = np.zeros((edge_count, 1), np.intp)
        """By edge and lane: the row for the neighbours' values."""
        self._weights: Costs = np.ones((edge_count, 1), np.float32)
        self._is_waiting = np.zeros(1, np.bool_)
        """By lane: whether the cell has just moved, and leaves its conflict to the neighbour for one tick."""
        self.costs: Costs = np.zeros(1, np.float32)
        """By lane: the decayed sum over the steps. It is positive if any step began with a conflict."""
        self.violation_rates = np.zeros(edge_count)
        """By edge: over all steps, the fraction of the lanes that had no free channel and violated it."""
        self.has_work = True
        """False if the next step would find no conflict and make no move."""

    def __len__(self) -> int:
        return len(self.values)

    def get_row(self, edge_index: int, mask: int) -> int:
        """Return the row in which the channels of `mask` violate an edge, and add it if it is new."""
        row = self.row_ids.get((edge_index, mask)) if mask else FREE_ROW
        if row is None:
            row = self.row_ids[edge_index, mask] = len(self.row_ids) + 1
            if row == len(self._table):
                self._table = np.concatenate((self._table, np.zeros_like(self._table)))
            count = self._channel_count
            bitmap = np.frombuffer(mask.to_bytes(count // 8 + 1, "little"), np.uint8)
            self._table[row] = np.unpackbits(bitmap, count=count, bitorder="little")
        return row

    def set_rows(self, edge_index: int, rows: Indices | int) -> None:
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
        self._weights = self._weights.take(sources, axis=1)
        self._is_waiting = self._is_waiting.take(sources)
        self.costs = self.costs.take(sources)
        self.has_work = True

    def find_violations(self) -> NDArray[np.bool_]:
        """Return, by edge and lane, whether the values violate the edge."""
        return self._table.take(self._rows * self._channel_count + self.values) > 0

    def step(self, rules: MoveRules, partner: Partner | None) -> None:
        """Move in the lanes with a conflict. Afterwards `has_work` says whether there were any."""
        values, tuples = self.values, self._rows * self._channel_count + self.values
        is_violated = self._table.take(tuples) > 0
        is_conflicted = np.logical_or.reduce(is_violated)
        if rules.initial is not None:
            values[~self._table[:, rules.initial].astype(np.bool_).take(self._rows).any(axis=0)] = (
                rules.initial
            )
        self._is_waiting, was_waiting = np.zeros(len(values), np.bool_), self._is_waiting
        self.has_work = bool(np.count_nonzero(is_conflicted))
        if self.has_work:
            self.costs += is_conflicted
            self._raise_tuple_weights(tuples[is_violated])
            lanes = (is_conflicted > was_waiting).nonzero()[0]
            lanes = lanes[self._random.random(len(lanes)) < self._options.move_probability]
            if len(lanes):
                self._move_lanes(lanes, rules, partner)

    def _compute_costs(self, lanes: Indices, ignored_edge_index: int | None) -> tuple[Indices, Costs]:
        """Return the rows of `lanes`, and the weight of the violations by lane and channel index."""
        rows = self._rows.take(lanes, axis=1)
        if ignored_edge_index is not None:
            rows[ignored_edge_index] = FREE_ROW
        return rows, np.einsum(
            "elc,el->lc", self._table.take(rows, axis=0), self._weights.take(lanes, axis=1)
        )

    def _move_lanes(self, lanes: Indices, rules: MoveRules, partner: Partner | None) -> None:
        rows, costs = self._compute_costs(lanes, partner.edge_index if partner else None)
        channel_costs, positions = rules.channel_costs, np.arange(len(lanes))
        if partner is not None:
            _, partner_costs = partner.lanes._compute_costs(lanes, partner.reverse_edge_index)
            choices = (partner_costs + partner.rules.channel_costs)[:, partner.supports].argmin(axis=2)
            answers = partner.supports[np.arange(self._channel_count), choices]
            costs += np.take_along_axis(partner_costs, answers, axis=1)
            channel_costs = channel_costs + partner.rules.channel_costs.take(answers)
        is_blocked = costs.min(axis=1) > 0
        chosen = (costs + channel_costs + self._draw_noise(costs, is_blocked)).argmin(axis=1)
        self._raise_weights(lanes, rows * self._channel_count + chosen, is_blocked)
        is_accepted = np.full(len(lanes), rules.allow_values(chosen))
        if partner is not None:
            is_accepted &= partner.rules.allow_values(answers[positions, chosen])
            partner.lanes._assign_values(lanes, answers[positions, chosen], is_accepted)
        self._assign_values(lanes, chosen, is_accepted)

    def _assign_values(self, lanes: Indices, values: Indices, is_accepted: NDArray[np.bool_]) -> None:
        has_moved = is_accepted & (self.values.take(lanes) != values)
        lanes = lanes[has_moved]
        self.values[lanes] = values[has_moved]
        self._is_waiting[lanes] = True

    def _draw_noise(self, costs: Costs, is_blocked: NDArray[np.bool_]) -> Costs:
        """A lane with a free channel gets little noise, or it would spread conflicts over light edges."""
        options = self._options
        noise: Costs = np.log(self._random.standard_exponential(costs.shape, np.float32) + _MIN_NOISE)
        total_costs = (np.add.reduce(costs, axis=1) * is_blocked)[:, None]
        noise *= options.temperature + options.relative_temperature / self._channel_count * total_costs
        return noise

    def _raise_weights(self, lanes: Indices, tuples: Indices, is_blocked: NDArray[np.bool_]) -> None:
        """For each of `lanes`: a flat table index for each edge, and whether no channel is free."""
        options, weights = self._options, self._weights.take(lanes, axis=1)
        violations = self._table.take(tuples)
        is_violated = violations > 0
        self.costs[lanes] += np.add.reduce(violations)
        is_near = is_blocked & (np.add.reduce(is_violated) <= _MAX_BLOCKER_COUNT)
        self.violation_rates += np.add.reduce(is_violated & is_near, axis=1) / len(self.values)
        weights += (1 - weights) * options.weight_decay + is_violated * np.float32(options.weight_increment)
        self._weights[:, lanes] = weights

    def _raise_tuple_weights(self, tuples: Indices) -> None:
        """`tuples` has a flat index into the table for each lane that violates it."""
        options, table = self._options, self._table[: len(self.row_ids) + 1].reshape(-1)
        rates = np.bincount(tuples).take(tuples) * (options.tuple_weight_increment / len(self.values))
        weights = table.take(tuples)
        table[tuples] = (
            weights
            + np.minimum(rates, options.max_tuple_weight_rate) * weights**options.tuple_weight_exponent
        )
        table += (np.sign(table) - table) * options.tuple_weight_decay
        np.minimum(table, _MAX_TUPLE_WEIGHT, out=table)
