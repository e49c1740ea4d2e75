"""The checkpoint of a batch waits for a search that has diverged, but not for ever."""

import pytest

from chanmesh.search.engine import SearchEngine
from chanmesh.wire.control import ChangeState, Progress, Revision
from tests.support.clique_lanes import start_lanes
from tests.support.scripted_leader import ScriptedLeader


@pytest.mark.parametrize(("has_diverged", "expected_count"), [(False, 1), (True, 0)])
def test_checkpoint_waits_for_a_diverged_search(monkeypatch, has_diverged, expected_count):
    monkeypatch.setattr("chanmesh.core.leader.batch.timing.DIVERGED_DELAY_S", 12.0)
    script = ScriptedLeader()
    for name in (f"op{index}" for index in range(12)):
        script.saved[name] = Revision(1, b"save")
        script.send_sync(name, state=ChangeState.QUEUED, accepts_batch=True)
    for _ in range(3):
        script.run_for(1)
    (search,) = script.updates["op0"].attempts
    counts = []
    for _ in range(14):
        if not script.leader.counters["checkpoint_count"]:
            script.leader.receive("op0", Progress(search, has_diverged=has_diverged))
            script.run_for(1)
        counts.append(script.leader.counters["checkpoint_count"])
    assert (counts[6], counts[-1]) == (expected_count, 1)


@pytest.mark.parametrize("has_diverged", [False, True])
def test_agent_reports_the_divergence_of_its_search(monkeypatch, has_diverged):
    monkeypatch.setattr(SearchEngine, "has_diverged", has_diverged)
    (state,) = start_lanes().agents["op0"].agent.attempts.open.values()
    assert state._build_progress(is_auditing=False, waiting_for=()).has_diverged is has_diverged
