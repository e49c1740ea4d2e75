"""The totals of the lanes, and the choice of the lanes that survive a wave."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from chanmesh.search.hard_regions.local_search.arrays import Indices
from chanmesh.search.options import LaneOptions

IMPROVEMENT_WAVE_COUNT = 3
"""One to perturb the copies of a solution, one to repair them, and one whose echoes find them at rest."""


class BestLane(NamedTuple):
    sources: bytes
    """The best lane's index, encoded."""
    cost: int
    retuning_count: int


def encode_integers(integers: Indices) -> bytes:
    """Return `integers` as "<u4", saturated."""
    return np.minimum(integers, 2**32 - 1).astype("<u4").tobytes()


def decode_integers(data: bytes) -> Indices:
    return np.frombuffer(data, "<u4").astype(np.intp)


def sum_integers(rows: Sequence[bytes]) -> bytes:
    """A shorter row is repeated, as the lanes of its subtree will be by the next resampling."""
    length = max(map(len, rows)) // 4
    return encode_integers(np.add.reduce([np.resize(decode_integers(row), length) for row in rows]))


def count_imported_lanes(lane_count: int) -> int:
    """Return how many of the first lanes receive a solved space."""
    return (lane_count + 7) // 8


def find_best_lane(costs: bytes, retunings: bytes) -> BestLane:
    """Return the cheapest lane. Fewer retunings break a tie."""
    lane_costs, counts = decode_integers(costs), decode_integers(retunings)
    cheapest = (lane_costs == lane_costs.min()).nonzero()[0]
    index = cheapest[counts.take(cheapest).argmin()]
    return BestLane(encode_integers(np.array([index])), int(lane_costs[index]), int(counts[index]))


def select_lanes(costs: bytes, retunings: bytes, lane_count: int, options: LaneOptions) -> bytes:
    """Return the sources of `lane_count` lanes, among which copies of the best lanes replace the worst.

    A lane that is not replaced keeps its index. The imported lanes descend only from each other, so that they
    have time to repair their boundary.
    """
    scores = decode_integers(costs) + options.retuning_selection_cost * decode_integers(retunings)

    def select_sources(candidate_count: int, count: int) -> Indices:
        order, sources = np.argsort(scores[:candidate_count], kind="stable"), np.arange(candidate_count)
        replaced_count = int(candidate_count * options.replaced_fraction)
        worst, best = order[::-1][:replaced_count], order[:replaced_count]
        sources[worst] = np.where(scores.take(best) < scores.take(worst), best, worst)
        return np.resize(sources, count)

    imported_count = count_imported_lanes(lane_count)
    sources = select_sources(len(scores), lane_count)
    sources[:imported_count] = select_sources(count_imported_lanes(len(scores)), imported_count)
    return encode_integers(sources)
