"""When a search counts as stalled."""

import pytest

from chanmesh.coordinator.leadership.trends import MAX_SAMPLE_COUNT, TrendTable
from chanmesh.core.leader.status import AttemptStatus


@pytest.mark.parametrize(
    ("get_count", "stalled_s"),
    [
        (lambda age_s: 0 if age_s < 5 else 1000 - age_s, 0),
        (lambda age_s: 2 ** (age_s // 40), 0),
        (lambda age_s: 100 + age_s // 10 + age_s % 7, 292),
        (lambda age_s: max(200 - age_s, 50), 149),
        (lambda age_s: 0, 299),
    ],
    ids=["falling", "spreading", "noisy", "plateau", "silent"],
)
def test_search_is_stalled_if_its_conflicts_neither_fall_nor_double(get_count, stalled_s):
    table = TrendTable()
    for age_s in range(1, 300):
        attempts = [AttemptStatus("a", "cold", (), age_s, 0, 0, (), 0, (), 0, get_count(age_s))]
        table.add_samples(attempts)
    trend = table.list_trends(attempts)["a"]
    assert trend.stalled_s == stalled_s
    assert len(trend.conflict_counts) <= MAX_SAMPLE_COUNT and 0 not in trend.conflict_counts
    table.add_samples([])
    assert table.list_trends(attempts) == {}


def test_peak_never_falls_when_samples_are_thinned_or_missed():
    def list_attempts(age_s, count):
        return [AttemptStatus("a", "cold", (), age_s, 0, 0, (), 0, (), 0, count)]

    table = TrendTable()
    for age_s in range(1, 100):
        table.add_samples(list_attempts(age_s, 8 if age_s == 2 else 7))
    assert [table.list_trends(list_attempts(100, count))["a"].peak_count for count in (7, 9, 7)] == [8, 9, 9]
