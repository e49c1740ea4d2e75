"""An agent's engines share what they learn, and attempts that need several do not wait for each other."""

from collections import Counter

import pytest

from chanmesh.core.agent.attempt.pacing import LoadMeter
from chanmesh.core.agent.attempt.search_pool import SearchPool
from chanmesh.core.options import AgentOptions
from chanmesh.model.document import Cell, Document
from chanmesh.model.rules import Separation
from chanmesh.search.interface import BoundConstraint
from chanmesh.wire.peer import AttemptId, AttemptKind, Frame
from tests.support.cooperative import Cooperative
from tests.support.search_network import create_context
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


@pytest.mark.parametrize(("large_channel", "small_channel"), [(2, 3), (3, 2)])
def test_new_engine_avoids_the_large_neighbour_that_another_engine_has_met(large_channel, small_channel):
    pool = SearchPool("hub", AgentOptions(), Counter(), bytes, LoadMeter(1))
    first, second = (
        pool.acquire_adapter(AttemptId(b"", number, AttemptKind.CHANGE, ("hub",)), (), 0.0, 0.0).search
        for number in (1, 2)
    )
    for engine in (first, second):
        engine.set_document(Document("hub", {"x": Cell((2, 3))}))
        for peer, channel in (("large", large_channel), ("small", small_channel)):
            constraint = BoundConstraint("x", "x", Separation(("x", f"{peer}/x"), 1), peer, False)
            engine.set_link(peer, [constraint], bytes(32))
            engine.set_view(peer, {"x": channel})
        engine.begin_attempt(create_context(preferred={"x": 1}), 0.0)
    first.receive("large", (10, 1000), [])
    second.step(0.0)
    assert second.values == {"x": small_channel}
