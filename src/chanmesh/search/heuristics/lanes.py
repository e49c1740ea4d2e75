"""One cell's values in all lanes, and the move rule: noisy min-conflicts with constraint weighting.

A lane is one local search. In each lane where the cell is in conflict, it takes the channel whose cost plus
Gumbel noise is least, and raises the weights of what that channel still violates. A violation costs the
product of two weights. That of the edge in the lane ends local minima within seconds. That of the tuple of
channels is shared by all lanes and lasts for minutes, which drives them out of the near-solutions that they
have in common.
"""

from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from chanmesh.search.options import LocalSearchOptions

Indices = NDArray[np.intp]
Costs = NDArray[np.float32]

FREE_ROW = 0
"""The row of an edge that no channel violates."""
_MAX_TUPLE_WEIGHT = 1e5
_MIN_NOISE = np.float32(1e-30)


class Lanes:
    def __init__(
        self,
        channel_count: int,
        edge_count: int,
        value: int,
        options: LocalSearchOptions,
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
        """By lane: the sum over the steps. It is positive if any step began with a conflict."""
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

    def keep_first_lane(self) -> None:
        """Drop the other lanes, and all weights."""
        self.resample(np.zeros(1, np.intp))
        self._table = np.sign(self._table)
        self._weights[:] = 1

    def raise_weight(self, edge_index: int, weight: float) -> None:
        self._weights[edge_index] = np.maximum(self._weights[edge_index], weight)

    def step(
        self,
        channel_costs: Costs,
        initial: int | None,
        is_protected: bool,
        filter_moves: Callable[[Indices, Indices], Indices],
    ) -> bool:
        """Return whether any value changed. Afterwards `has_work` says whether any lane had a conflict.

        The cell returns to the channel at index `initial` wherever that is free. If it `is_protected`, it
        moves only to free channels. `filter_moves(old, new)` returns the values that the cell may take.
        """
        values, previous = self.values, self.values.tobytes()
        is_conflicted = self._find_conflicts(self._rows, values)
        if initial is not None:
            values[~self._find_conflicts(self._rows, initial)] = initial
        self._is_waiting, was_waiting = np.zeros(len(values), np.bool_), self._is_waiting
        self.has_work = bool(np.count_nonzero(is_conflicted))
        if self.has_work:
            self.costs += is_conflicted
            lanes = (is_conflicted > was_waiting).nonzero()[0]
            lanes = lanes[self._random.random(len(lanes)) < self._options.move_probability]
            if len(lanes):
                old, rows = values.take(lanes), self._rows.take(lanes, axis=1)
                new = self._choose_values(lanes, rows, channel_costs)
                if is_protected:
                    new = np.where(self._find_conflicts(rows, new), old, new)
                values[lanes] = new = filter_moves(old, new)
                self._is_waiting[lanes] = old != new
        return values.tobytes() != previous

    def _find_conflicts(self, rows: Indices, values: Indices | int) -> NDArray[np.bool_]:
        weights: Costs = np.add.reduce(self._table.take(rows * self._channel_count + values))
        return weights > 0

    def _choose_values(self, lanes: Indices, rows: Indices, channel_costs: Costs) -> Indices:
        """Return a channel index for each of `lanes`, and update the weights for that choice."""
        options, table, lane_count = self._options, self._table, len(self.values)
        weights = self._weights.take(lanes, axis=1)
        costs = np.einsum("elc,el->lc", table.take(rows, axis=0), weights)
        noise = np.log(self._random.standard_exponential(costs.shape, np.float32) + _MIN_NOISE)
        if lane_count == 1:
            noise *= options.single_lane_temperature
        else:
            total_costs = np.add.reduce(costs, axis=1, keepdims=True)
            noise *= options.temperature + options.relative_temperature / self._channel_count * total_costs
        chosen: Indices = (costs + channel_costs + noise).argmin(axis=1)
        tuples = rows * self._channel_count + chosen
        violations = table.take(tuples)
        is_violated = violations > 0
        if lane_count > 1:
            self.costs[lanes] += np.add.reduce(violations * weights)
            self._raise_tuple_weights(tuples[is_violated])
        weights += (1 - weights) * options.weight_decay + is_violated * np.float32(options.weight_increment)
        self._weights[:, lanes] = weights
        return chosen

    def _raise_tuple_weights(self, tuples: Indices) -> None:
        """`tuples` has a flat index into the table for each lane that violates it."""
        options, table = self._options, self._table[: len(self.row_ids) + 1].reshape(-1)
        increments = table.take(tuples) ** options.tuple_weight_exponent
        np.add.at(table, tuples, increments * (options.tuple_weight_increment / len(self.values)))
        table += (np.sign(table) - table) * options.tuple_weight_decay
        np.minimum(table, _MAX_TUPLE_WEIGHT, out=table)
