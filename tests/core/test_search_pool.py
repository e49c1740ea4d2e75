"""Attempts that each need an engine at two agents do not wait for each other."""

import pytest

from chanmesh.core.options import AgentOptions
from chanmesh.wire.peer import Frame
from tests.support.cooperative import Cooperative
from tests.support.slow_searches import create_hub_and_leaves


@pytest.mark.slow
def test_changes_commit_although_each_hub_has_given_all_engines_to_its_own_leaves():
    first, second = ([f"{hub}{index}" for index in range(24)] for hub in "ab")
    documents = create_hub_and_leaves("a", "b", first) + create_hub_and_leaves("b", "a", second)
    cooperative = Cooperative(*documents, agent_options=AgentOptions(max_search_count=6))
    holds = [cooperative.hold_messages(*pair, Frame) for pair in ("ab", "ba")]
    cooperative.set_channels_together({leaf: [2] for leaf in first + second})
    cooperative.run_for(0.2)
    assert 6 <= sum(each.is_searching for each in cooperative.agents["a"].agent.attempts.open.values()) < 12
    for hold in holds:
        hold.release()
    cooperative.run_for(5)
    assert [leaf for leaf in first + second if cooperative.agents[leaf].agent.in_force.revision < 2] == []
    assert not cooperative.sum_counters()["retry_count"]
    cooperative.check_promises()
