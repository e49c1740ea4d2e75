"""How the conflicts of each open attempt have developed, from the counts that the leader has anyway."""

from collections.abc import Iterable
from dataclasses import dataclass, field

from chanmesh.coordinator.admin import SearchTrend
from chanmesh.core.leader.status import AttemptStatus

MAX_SAMPLE_COUNT = 32
STALL_TIMEOUT_S = 60.0
REGION_STALL_TIMEOUT_S = 600.0
"""Replaces `STALL_TIMEOUT_S` while a region runs, whose members report their conflicts until it is solved."""


@dataclass(slots=True)
class _Series:
    samples: list[int] = field(default_factory=list)
    interval_s: float = 1.0
    sampled_s: float = 0.0
    spread_count: int = 0
    """The count when it last doubled. Until then, the search was still spreading."""
    lowest_count: int = 0
    """The fewest conflicts since then."""
    improved_s: float = 0.0
    peak_count: int = 0
    region_s: float = 0.0
    """The attempt's last age with a running region."""

    def compute_stalled_s(self, age_s: float) -> float:
        """Return `SearchTrend.stalled_s`."""
        stalled_s = age_s - self.improved_s
        has_region = age_s - self.region_s < STALL_TIMEOUT_S
        return stalled_s if stalled_s >= (REGION_STALL_TIMEOUT_S if has_region else STALL_TIMEOUT_S) else 0.0

    def add_sample(self, age_s: float, count: int) -> None:
        self.peak_count = max(self.peak_count, count)
        if count > 2 * self.spread_count:
            self.spread_count, self.lowest_count, self.improved_s = count, count, age_s
        elif count < self.lowest_count:
            self.lowest_count, self.improved_s = count, age_s
        # Before the first report of a conflict, the count is unknown.
        if self.spread_count and age_s >= self.sampled_s + self.interval_s:
            self.samples.append(count)
            self.sampled_s = age_s
        if len(self.samples) > MAX_SAMPLE_COUNT:
            self.samples, self.interval_s = self.samples[::2], 2 * self.interval_s


class TrendTable:
    def __init__(self) -> None:
        self._series: dict[str, _Series] = {}

    def add_samples(self, attempts: Iterable[AttemptStatus]) -> None:
        """Call it about every second, with all open attempts."""
        previous, self._series = self._series, {}
        for attempt in attempts:
            series = self._series[attempt.id] = previous.get(attempt.id) or _Series()
            series.add_sample(attempt.age_s, attempt.conflict_count)
            if attempt.has_region:
                series.region_s = attempt.age_s

    def list_trends(self, attempts: Iterable[AttemptStatus]) -> dict[str, SearchTrend]:
        trends = {}
        for attempt in attempts:
            if (series := self._series.get(attempt.id)) is not None:
                series.peak_count = max(series.peak_count, attempt.conflict_count)
                trends[attempt.id] = SearchTrend(
                    tuple(series.samples),
                    series.compute_stalled_s(attempt.age_s),
                    series.peak_count,
                )
        return trends
