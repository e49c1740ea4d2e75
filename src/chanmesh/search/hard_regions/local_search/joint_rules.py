"""An agent's rules over three or more cells, in all lanes.

Such a rule is expensive, so a cell evaluates it only in the lanes in which it moves, and in those in which
the last move of another cell has violated it.
"""

from collections.abc import Sequence

import numpy as np

from chanmesh.model.rules import BaseRule
from chanmesh.search.hard_regions.local_search.arrays import Costs, Flags, Indices
from chanmesh.search.hard_regions.local_search.edges import LaneEdge
from chanmesh.search.hard_regions.local_search.penalties import build_penalty_function
from chanmesh.search.hard_regions.local_search.weights import (
    Moves,
    grow_edge_weights,
    grow_tuple_weights,
    scale_excess,
)
from chanmesh.search.options import LaneOptions


class JointRule:
    """The state that the members of one rule share."""

    def __init__(self, rule: BaseRule, lane_count: int) -> None:
        self.rule = rule
        self.channels = np.zeros((len(rule.cells), lane_count), np.int64)
        """By position in the rule and lane."""
        self.is_suspect = np.ones((len(rule.cells), lane_count), np.bool_)
        """By position and lane. If it is false, that cell takes part in no violation there."""

    def set_channels(self, position: int, channels: Indices | int) -> None:
        self.is_suspect |= self.channels[position] != channels
        self.channels[position] = channels

    def resample(self, sources: Indices) -> None:
        self.channels = self.channels.take(sources, axis=1)
        self.is_suspect = self.is_suspect.take(sources, axis=1)


class JointEdge:
    """A `JointRule`, seen from one member."""

    def __init__(
        self, edge: LaneEdge, shared: JointRule, channels: Sequence[int], options: LaneOptions
    ) -> None:
        self.shared = shared
        self.is_frozen = False
        self.is_ignored = False
        self.has_partner = False
        """Whether another cell of the rule moves at the same time, which the penalties do not foresee."""
        self.tuple_weights: Costs = np.ones(len(channels), np.float32)
        """By channel index."""
        self._edge_weight: Costs = np.ones(1, np.float32)
        self._position = edge.position
        self._others = np.delete(np.arange(len(edge.rule.cells)), edge.position)
        self._channels = np.array(channels, np.int64)
        self._compute_penalties = build_penalty_function(edge.rule, edge.position, self._channels)
        self._options = options
        self._penalties: Costs | Flags = np.zeros((0, 0), np.bool_)
        """Of the lanes of the last `compute_costs`."""
        self._is_violated = np.zeros(0, np.bool_)

    def set_values(self, values: Indices, lanes: Indices | None = None) -> None:
        """The cell has `values` in `lanes`, or in all, other than by `record_moves`."""
        if lanes is None:
            self.shared.set_channels(self._position, self._channels.take(values))
        else:
            self.shared.channels[self._position, lanes] = self._channels.take(values)
            self.shared.is_suspect[:, lanes] = True

    def scale_weights(self, factor: float) -> None:
        scale_excess(self.tuple_weights, factor)
        scale_excess(self._edge_weight, factor)

    def _evaluate_lanes(self, lanes: Indices) -> Costs | Flags:
        return self._compute_penalties(self.shared.channels.take(lanes, axis=1).take(self._others, axis=0))

    def find_conflicts(self, values: Indices) -> Flags:
        is_suspect: Flags = self.shared.is_suspect[self._position]
        if len(lanes := is_suspect.nonzero()[0]):
            is_suspect[lanes] = self._evaluate_lanes(lanes)[np.arange(len(lanes)), values.take(lanes)] > 0
        return is_suspect.copy()

    def find_blocked_channels(self) -> Flags:
        """Return, by channel index and lane, whether the rule would be violated."""
        return self._compute_penalties(self.shared.channels.take(self._others, axis=0)).T > 0

    def count_violations(self, values: Indices) -> Costs:
        return self.find_conflicts(values) * np.float32(1 + self.is_frozen)

    def compute_costs(self, lanes: Indices) -> Costs:
        self._penalties = self._evaluate_lanes(lanes)
        costs: Costs = self._penalties.T.astype(np.float32, order="C")
        costs *= (self.tuple_weights * self._edge_weight)[:, None]
        return costs

    def record_moves(self, moves: Moves) -> None:
        shared, lanes = self.shared, moves.lanes
        self._is_violated = self._penalties[np.arange(len(lanes)), moves.chosen] > 0
        shared.channels[self._position][moves.moved_lanes] = self._channels.take(moves.moved_values)
        shared.is_suspect[:, lanes if self.has_partner else lanes[self._is_violated]] = True

    def raise_weights(self, moves: Moves, values: Indices, counts: Costs) -> None:
        is_violated = self._penalties[np.concatenate((np.arange(len(moves.lanes)), moves.moved)), values] > 0
        if np.count_nonzero(is_violated):
            options, lane_count = self._options, self.shared.channels.shape[1]
            totals = np.bincount(values, counts * is_violated, len(self._channels))
            self.tuple_weights = grow_tuple_weights(self.tuple_weights, totals, lane_count, options)
            self._edge_weight = grow_edge_weights(
                self._edge_weight, totals.sum(keepdims=True), lane_count, options
            )

    def count_blockers(self, moves: Moves) -> Costs:
        return self._is_violated.astype(np.float32)
