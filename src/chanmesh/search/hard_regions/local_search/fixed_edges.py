"""A cell's edges that are the same in all lanes: those with one frozen cell, and its rules on itself alone.

They are summed once for all lanes, so a hub's cell with thousands of them costs no more in each lane.
"""

import numpy as np

from chanmesh.search.hard_regions.local_search.arrays import (
    Costs,
    Flags,
    Indices,
    multiply_matrices,
    unpack_mask,
)
from chanmesh.search.hard_regions.local_search.weights import (
    Moves,
    grow_edge_weights,
    grow_tuple_weights,
    scale_excess,
)
from chanmesh.search.options import LaneOptions


class FixedEdges:
    def __init__(self, edge_count: int, channel_count: int, options: LaneOptions) -> None:
        self.masks: dict[int, int] = {}
        """By edge index: the channels that violate it, if any."""
        self.lane_count = 1
        self.tuple_weights: Costs = np.zeros((edge_count, channel_count), np.float32)
        """By edge index and channel index. 0 is no violation."""
        self.blocker_counts: Costs = np.zeros(channel_count, np.float32)
        """By channel index."""
        self._is_blocked = np.zeros(channel_count, np.bool_)
        self._edge_weights: Costs = np.ones(edge_count, np.float32)
        self._costs: Costs | None = None
        self._options = options

    def set_mask(self, edge_index: int, mask: int) -> None:
        """Make the channels of `mask` violate the edge. Another mask resets its tuple weights."""
        if mask == self.masks.get(edge_index, 0):
            return
        self.masks[edge_index], row = mask, self.tuple_weights[edge_index]
        if not mask:
            del self.masks[edge_index]
        self.blocker_counts -= np.sign(row)
        row[:] = unpack_mask(mask, len(row))
        self.blocker_counts += row
        self._is_blocked, self._costs = self.blocker_counts > 0, None

    def scale_weights(self, factor: float) -> None:
        scale_excess(self.tuple_weights, factor)
        scale_excess(self._edge_weights, factor)
        self._costs = None

    def find_conflicts(self, values: Indices) -> Flags:
        return self._is_blocked.take(values)

    def count_violations(self, values: Indices) -> Costs:
        return 2 * self.blocker_counts.take(values)

    def compute_costs(self, lanes: Indices) -> Costs:
        if self._costs is None:
            self._costs = multiply_matrices(self._edge_weights, self.tuple_weights)[:, None]
        return self._costs

    def record_moves(self, moves: Moves) -> None:
        """These edges have no state for each lane."""

    def raise_weights(self, moves: Moves, values: Indices, counts: Costs) -> None:
        value_counts = np.bincount(values, counts, len(self._is_blocked)) * self._is_blocked
        if value_counts.any():
            options, counts = self._options, np.sign(self.tuple_weights) * value_counts.astype(np.float32)
            self._edge_weights = grow_edge_weights(
                self._edge_weights, np.add.reduce(counts, axis=1), self.lane_count, options
            )
            self.tuple_weights = grow_tuple_weights(self.tuple_weights, counts, self.lane_count, options)
            self._costs = None

    def count_blockers(self, moves: Moves) -> Costs:
        return self.blocker_counts.take(moves.chosen)
