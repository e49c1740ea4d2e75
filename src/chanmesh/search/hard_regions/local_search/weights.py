"""The weights of the violations of a batch.

A violation costs the product of two weights, which all lanes share and which last for minutes. That of the
edge marks the hard part of the region, and that of the tuple of channels drives the lanes out of their common
near-solutions.

Each end of an edge keeps its own copy of the shared weights, and both must count the same violations. If the
copies differ, one cell keeps causing a conflict that the other keeps escaping, and the weights diverge. So a
cell counts the violations that it finds, and at once those that its move causes.
"""

from collections.abc import Sequence
from itertools import accumulate

import numpy as np

from chanmesh.search.hard_regions.local_search.arrays import Costs, Flags, Indices
from chanmesh.search.hard_regions.local_search.groups import Group
from chanmesh.search.options import LaneOptions

_MAX_TUPLE_WEIGHT, _MAX_EDGE_WEIGHT = 1e5, 300
"""These limits on the weights keep the sums of an echo within 32 bits."""


class Weights:
    """The arrays of the groups and their edges become views of these. Each edge has an *edge row*."""

    def __init__(self, groups: Sequence[Group], state_count: int, options: LaneOptions) -> None:
        """Each array by state has `state_count` columns."""
        self._options = options
        edge_counts = [len(group.edge_weights) for group in groups]
        self.first_rows = list(accumulate(edge_counts[:-1], initial=0))
        """By group: the row of its edge with number 0."""
        self.row_groups: Indices = np.arange(len(groups)).repeat(edge_counts)
        self.edge_weights: Costs = np.concatenate([group.edge_weights for group in groups])
        self.violation_rates: Costs = np.concatenate([group.violation_rates for group in groups])
        row_count = len(self.row_groups)
        code_count = sum([len(each.weights) for group in groups for each in group.member_edges.values()])
        self.tuple_weights: Costs = np.zeros((row_count + code_count, state_count), np.float32)
        """The weights by row and state.

        After the edge rows, a member edge has one row for each code of its neighbour.
        """
        self._state_weights = self.tuple_weights[:row_count]
        self._is_blocked: Flags = np.zeros((row_count, state_count), np.bool_)
        blocks, first_row = [], row_count
        for group, first, count in zip(groups, self.first_rows, edge_counts, strict=True):
            rows = slice(first, first + count)
            block = rows, slice(group.state_count)
            self._state_weights[block], self._is_blocked[block] = group.state_weights, group.is_blocked
            group.state_weights, group.is_blocked = self._state_weights[block], self._is_blocked[block]
            group.edge_weights, group.violation_rates = self.edge_weights[rows], self.violation_rates[rows]
            for number, entry in group.member_edges.items():
                weights = self.tuple_weights[first_row : first_row + len(entry.weights), : group.state_count]
                weights[:], entry.weights = entry.weights, weights
                blocks.append((len(weights), first_row, first + number))
                first_row += len(weights)
        self._code_counts, self._first_code_rows, self._edge_rows = np.array(blocks, np.intp).reshape(-1, 3).T
        """By member edge, in the order of the groups."""
        self.blocker_counts: Indices = np.zeros((len(groups), state_count), np.intp)
        """By group and state: the fixed edges that it violates."""
        self.has_fixed_edges = False

    def list_tuples(self, first_planes: Sequence[int]) -> tuple[Indices, Indices, Indices, Indices]:
        """Return for each violated tuple of a member edge the first four fields of `TermList`.

        `first_planes` has, by member edge, the plane of its neighbour's code 0, or 0 to omit the edge.
        """
        self.blocker_counts = np.add.reduceat(self._is_blocked, self.first_rows, dtype=np.intp)
        self.has_fixed_edges = bool(np.count_nonzero(self.blocker_counts))
        row_count, state_count = self._state_weights.shape
        planes = np.array(first_planes, np.intp)
        row_edges = np.arange(len(planes)).repeat(self._code_counts)
        is_violated = self.tuple_weights[row_count:] > 0
        if not all(first_planes):
            is_violated[planes.take(row_edges) == 0] = False
        indices = is_violated.ravel().nonzero()[0]
        rows = indices // state_count
        edges = row_edges.take(rows)
        edge_rows = self._edge_rows.take(edges)
        states = indices + (self.row_groups.take(edge_rows) - rows) * state_count
        planes = rows + (planes + row_count - self._first_code_rows).take(edges)
        return states, planes, indices + self._state_weights.size, edge_rows

    def compute_fixed_costs(self) -> Costs:
        """Return the sum of the fixed edges by group and state. A hub's cell has thousands."""
        weights = self._state_weights * self._is_blocked
        weights *= self.edge_weights[:, None]
        return np.add.reduceat(weights, self.first_rows)

    def spread_fixed_rates(self, rates: Costs) -> Costs:
        """Return, by edge row and state, the `rates` of its group where a fixed edge is violated."""
        spread: Costs = rates.take(self.row_groups, axis=0) * self._is_blocked
        return spread

    def raise_tuple_weights(self, indices: Indices, rates: Costs) -> None:
        """The tuples at `indices` were violated in `rates` of the lanes for `weight_interval` ticks."""
        weights, increment = self.tuple_weights.ravel(), self._options.tuple_weight_increment
        weights[indices] = self._grow_weights(weights.take(indices), rates * increment, _MAX_TUPLE_WEIGHT)

    def raise_edge_weights(self, rates: Costs, fixed_rates: Costs | None) -> None:
        """`rates` are by edge row, and `fixed_rates` are the result of `spread_fixed_rates`."""
        options = self._options
        if fixed_rates is not None:
            rates = rates + np.add.reduce(fixed_rates, axis=1)
            increments = fixed_rates * options.tuple_weight_increment
            self._state_weights[:] = self._grow_weights(self._state_weights, increments, _MAX_TUPLE_WEIGHT)
        increments = rates * options.edge_weight_increment
        self.edge_weights[:] = self._grow_weights(self.edge_weights, increments, _MAX_EDGE_WEIGHT)

    def _grow_weights(self, weights: Costs, increments: Costs, max_weight: float) -> Costs:
        options = self._options
        grown: Costs = np.minimum(increments, options.max_weight_rate, dtype=np.float32)
        grown *= weights**options.weight_exponent
        grown *= options.weight_interval
        grown += weights
        return np.minimum(grown, max_weight, out=grown)

    def scale_excess(self, factor: float) -> None:
        """Multiply the excess of each weight over 1 by `factor`. A weight of 0 is no violation, and stays."""
        for weights in (self.tuple_weights, self.edge_weights):
            weights += (np.sign(weights) - weights) * (1 - factor)
