"""The root's decisions about the lanes: their count, their restarts, and the search for fewer retunings."""

from typing import NamedTuple

from chanmesh.search.hard_regions.local_search.selection import (
    IMPROVEMENT_WAVE_COUNT,
    find_best_lane,
    select_lanes,
)
from chanmesh.search.options import LaneOptions
from chanmesh.wire.search.regions import Echo

_RESTORING_WAVE_COUNT = 8
"""The unsolved waves in which a dense region always restores. Most changes are solved by then."""
_RESTORING_PERIOD = 4
"""After those waves, a region restores in one of this many, which solves a hard town 25% sooner."""
_MAX_DOUBLING_DELAY_S = 0.2
"""With a longer delay, the CPU or the links limit the ticks, and more lanes would lengthen them."""
_MAX_TOWN_CELL_COUNT = 200
"""The agents of a smaller region have few members each, so frames and calls cost more than the arrays."""
_TOWN_DOUBLING_FACTOR = 3
"""Such a region doubles its lanes this many times as fast."""
_MAX_LATE_DOUBLING_COUNT = 2
"""It also doubles them this often with a longer delay, which halves its ticks and makes each a fifth dearer
(journal/decisions/mobile-conflicts.md)."""
_MAX_RESTART_CELL_COUNT = 320
"""The lanes of a larger region need longer than `restart_wave_count` to converge."""
_MIN_IMPROVED_RETUNING_COUNT = 4
"""A solution that retunes fewer cells is not worth the waves of an improvement."""
_MIN_IMPROVEMENT = 0.05
"""An improvement is repeated if it has undone this fraction of the retunings."""
_RETURNS_PER_LANE = 2.0
_CELLS_PER_RETURN = 20
"""In each lane, `_RETURNS_PER_LANE` of the retuned cells return, or one of this many if that is more."""


class LanePlan(NamedTuple):
    """The fields of the same names in `Plan`."""

    sources: bytes
    restart_count: int
    is_restoring: bool
    return_probability: float


class LanePlanner:
    """The first solution is that of the fastest lane. So its copies then *improve* it: in each, a few retuned
    cells return to their initial channel whatever conflicts that causes, and the search repairs those.
    """

    def __init__(self, options: LaneOptions) -> None:
        self._options = options
        self._restart_count = 0
        self._dense_wave_count = self._timely_wave_count = 0
        """The unsolved waves of the dense region, and those with a delay up to `_MAX_DOUBLING_DELAY_S`."""
        self._unsolved_wave_count = 0
        """The unsolved waves of the dense region, since its last solution or restart."""
        self._is_restarted = False
        """Whether the lanes have restarted since their last solution."""
        self._is_restoring = True
        self._improvement_wave = 0
        """From 1 to `IMPROVEMENT_WAVE_COUNT` during an improvement, and otherwise 0."""
        self._improved_count: int | None = None
        """The retunings of the solution from which the last improvement started."""
        self._retuning_count = 0

    @property
    def is_improving(self) -> bool:
        """Whether a solution has to wait. Its lane is the first, and has no conflict."""
        return self._improvement_wave > 0

    def record_wave(self, total: Echo, is_solved: bool, may_improve: bool, is_dense: bool) -> None:
        """`is_solved` is true if the region would otherwise end with the best lane of `total`."""
        if 0 < self._improvement_wave < IMPROVEMENT_WAVE_COUNT:
            self._improvement_wave += 1
        elif is_solved:
            self._retuning_count = find_best_lane(total.costs, total.retunings).retuning_count
            self._improvement_wave = int(may_improve and self._should_improve())
            if self._improvement_wave:
                self._improved_count = self._retuning_count
            self._unsolved_wave_count, self._is_restarted, self._is_restoring = 0, False, True
        else:
            self._improvement_wave = 0
            if is_dense:
                self._record_unsolved_wave(total)

    def _should_improve(self) -> bool:
        count, previous = self._retuning_count, self._improved_count
        if self._is_restarted or self._unsolved_wave_count >= _RESTORING_WAVE_COUNT:
            return count > 0
        if previous is None:
            return count >= _MIN_IMPROVED_RETUNING_COUNT
        if self._improvement_wave:
            return _MIN_IMPROVED_RETUNING_COUNT <= count <= (1 - _MIN_IMPROVEMENT) * previous
        return count >= previous + _MIN_IMPROVED_RETUNING_COUNT  # A coupled region has made this one move.

    def _record_unsolved_wave(self, total: Echo) -> None:
        options, count = self._options, self._unsolved_wave_count + 1
        self._dense_wave_count += 1
        if total.delay_s <= _MAX_DOUBLING_DELAY_S:
            self._timely_wave_count += 1
        if count >= options.restart_wave_count and total.cell_count < _MAX_RESTART_CELL_COUNT:
            self._restart_count += 1
            self._is_restarted, count = True, 0
        self._unsolved_wave_count = count
        is_due = count < _RESTORING_WAVE_COUNT or count % _RESTORING_PERIOD == 0
        self._is_restoring = is_due and not self._is_restarted

    def _count_doublings(self, cell_count: int) -> int:
        period = self._options.doubling_wave_count
        if cell_count >= _MAX_TOWN_CELL_COUNT:
            return self._timely_wave_count // period
        late_count = min(self._dense_wave_count // period, _MAX_LATE_DOUBLING_COUNT)
        return max(_TOWN_DOUBLING_FACTOR * self._timely_wave_count // period, late_count)

    def plan_lanes(self, total: Echo, is_narrow: bool = False) -> LanePlan:
        """Return the plan after `record_wave`. If `is_narrow`, the lanes leave the CPU to the spaces."""
        options = self._options
        doubling_count = 0 if is_narrow else min(self._count_doublings(total.cell_count), 16)
        lane_count = min(options.count << doubling_count, total.max_lane_count)
        if self._improvement_wave == 1:
            sources = find_best_lane(total.costs, total.retunings).sources * lane_count
        else:
            # A preference for few retunings would lead restarted lanes back to the same near-solutions.
            retunings = bytes(len(total.retunings)) if self._is_restarted else total.retunings
            sources = select_lanes(total.costs, retunings, lane_count, options)
        probability = 0.0
        if self._improvement_wave == 1:
            probability = min(0.5, max(_RETURNS_PER_LANE / self._retuning_count, 1 / _CELLS_PER_RETURN))
        return LanePlan(sources, self._restart_count, self._is_restoring, probability)
