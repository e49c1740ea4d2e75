"""A search whose region runs is not stalled, although its candidate keeps its conflicts."""

import pytest
from msgspec import to_builtins

from chanmesh.coordinator.leadership.trends import REGION_STALL_TIMEOUT_S, STALL_TIMEOUT_S, TrendTable
from chanmesh.core.leader.status import AttemptStatus
from chanmesh.core.options import AgentOptions
from chanmesh.search.options import LaneOptions, SearchOptions, SpaceOptions
from tests.support.cooperative import Cooperative
from tests.support.random_instances import build_clique


def test_search_with_a_running_region_is_not_stalled(monkeypatch):
    monkeypatch.setattr("chanmesh.coordinator.leadership.trends.STALL_TIMEOUT_S", 15)
    options = SearchOptions(
        has_counting=False, spaces=SpaceOptions(count=0), lanes=LaneOptions(count=8, max_count=8)
    )
    documents = build_clique([f"op{index}" for index in range(12)], 11)
    cooperative = Cooperative(
        *map(to_builtins, documents), agent_options=AgentOptions(search=options), is_solved=False
    )
    cooperative.start_batch()
    table, trends = TrendTable(), []
    for _ in range(35):
        cooperative.run_for(1)
        attempts = cooperative.get_leader_status().attempts
        table.add_samples(attempts)
        trends += table.list_trends(attempts).values()
    assert max(attempt.age_s for attempt in attempts if attempt.conflict_count) > 30
    assert not any(trend.stalled_s for trend in trends)


@pytest.mark.parametrize(
    ("region_end_s", "stalled_from_s"),
    [(0, 1 + STALL_TIMEOUT_S), (100, 100 + STALL_TIMEOUT_S), (1_000, 1 + REGION_STALL_TIMEOUT_S)],
)
def test_region_postpones_the_stall_for_a_bounded_time(region_end_s, stalled_from_s):
    table, stalled_ages = TrendTable(), []
    for age_s in range(1, 700):
        attempts = [AttemptStatus("a", "cold", (), age_s, 0, 0, (), 0, (), 0, 30, age_s <= region_end_s)]
        table.add_samples(attempts)
        if table.list_trends(attempts)["a"].stalled_s:
            stalled_ages.append(age_s)
    assert stalled_ages == list(range(round(stalled_from_s), 700))
