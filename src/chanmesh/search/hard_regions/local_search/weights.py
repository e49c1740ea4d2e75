"""The weights of the violations, and the interface of the edges that have them.

A violation costs the product of three weights. That of an edge between two members in one lane ends local
minima within seconds. Two are shared by all lanes and last for minutes: that of the edge marks the hard part
of the region, and that of the tuple of channels drives the lanes out of their common near-solutions.

Each end of an edge keeps its own copy of the shared weights, and both must count the same violations. If the
copies differ, one cell keeps causing a conflict that the other keeps escaping, and the weights diverge. So a
cell counts the violations that it finds, and at once those that its move causes.
"""

from typing import NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

from chanmesh.search.hard_regions.local_search.arrays import Costs, Flags, Indices
from chanmesh.search.options import LaneOptions

_MAX_TUPLE_WEIGHT, _MAX_EDGE_WEIGHT = 1e5, 300
"""They keep the sums of an echo within 32 bits."""


class Moves(NamedTuple):
    """A cell's choices in some lanes. A value is an index into its channels."""

    lanes: Indices
    chosen: Indices
    """For each of `lanes`."""
    moved: Indices
    """The indices into `lanes` at which the value changes."""
    moved_lanes: Indices
    moved_values: Indices
    """For each of `moved`."""


class EdgeGroup(Protocol):
    """Edges of one cell that are evaluated together."""

    def find_conflicts(self, values: Indices) -> Flags:
        """Return, by lane, whether the cell's present `values` violate an edge."""

    def count_violations(self, values: Indices) -> Costs:
        """Return, by lane, the violated edges. A frozen one counts twice, as its other end counts none."""

    def compute_costs(self, lanes: Indices) -> Costs:
        """Return the weight of the violations by channel index and lane of `lanes`, or in one column."""

    def record_moves(self, moves: Moves) -> None:
        """`moves.lanes` are those of the last `compute_costs`."""

    def raise_weights(self, moves: Moves, values: Indices, counts: Costs) -> None:
        """Count the violations of `values`: the previous one of each of `moves.lanes`, then the new ones.

        Each of `values` stands for its entry of `counts` lanes.
        """

    def count_blockers(self, moves: Moves) -> Costs:
        """Return, for each lane of the last `record_moves`, the edges that remain violated."""

    def scale_weights(self, factor: float) -> None:
        """Multiply the excess of each shared weight over 1 by `factor`."""


def grow_tuple_weights(
    weights: Costs, counts: NDArray[np.number], lane_count: int, options: LaneOptions
) -> Costs:
    """Return `weights` after `weight_interval` ticks with violations in `counts` of `lane_count` lanes."""
    return _grow_weights(
        weights, counts, options.tuple_weight_increment / lane_count, _MAX_TUPLE_WEIGHT, options
    )


def grow_edge_weights(
    weights: Costs, counts: NDArray[np.number], lane_count: int, options: LaneOptions
) -> Costs:
    """As `grow_tuple_weights`, for the shared weights of edges."""
    return _grow_weights(
        weights, counts, options.edge_weight_increment / lane_count, _MAX_EDGE_WEIGHT, options
    )


def _grow_weights(
    weights: Costs, counts: NDArray[np.number], increment: float, max_weight: float, options: LaneOptions
) -> Costs:
    grown: Costs = counts.astype(np.float32)
    grown *= increment
    np.minimum(grown, options.max_weight_rate, out=grown)
    grown *= weights**options.weight_exponent
    grown *= options.weight_interval
    grown += weights
    return np.minimum(grown, max_weight, out=grown)


def scale_excess(weights: Costs, factor: float) -> None:
    """Multiply the excess of `weights` over 1 by `factor`. A weight of 0 is no violation, and stays."""
    weights += (np.sign(weights) - weights) * (1 - factor)
