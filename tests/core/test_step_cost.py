"""Steps, frames and durable writes that an agent must not spend."""

from chanmesh.core.agent.attempt import state
from chanmesh.core.io import AgentOutput
from chanmesh.wire.control import Sync, Vote
from chanmesh.wire.peer import Frame
from tests.core.cooperative import LEADER, create_pair, create_star


def test_quiet_cold_solve_takes_no_step_until_its_acknowledgements_are_due():
    cooperative = create_pair()
    cooperative.hold_messages("a", LEADER, Vote)
    cooperative.cluster.leader.request_solve(is_cold=True)
    cooperative.run_for(2)
    step_count = cooperative.agents["b"].step_count
    cooperative.network.sent.clear()
    cooperative.run_for(6)
    assert cooperative.agents["b"].step_count == step_count
    cooperative.run_for(3.5)
    frames = cooperative.list_messages(Frame)
    assert frames and all(frame.base == frame.sequence for frame in frames)
    assert not cooperative.list_messages(Sync)


def test_cold_solve_survives_a_silently_lost_frame():
    cooperative = create_pair()
    hold = cooperative.hold_messages("a", "b")
    cooperative.cluster.leader.request_solve(is_cold=True)
    cooperative.run_for(2)
    assert hold.deliveries
    hold.discard()
    cooperative.run_for(20)
    assert cooperative.agents["a"].agent.applied_epoch == 2
    assert cooperative.agents["a"].agent.counters["retransmit_count"] == 1
    cooperative.check_promises()


def test_change_that_fits_its_neighbours_sends_no_frame_and_one_vote():
    cooperative = create_pair()
    cooperative.network.sent.clear()
    cooperative.set_channels("a", [3])
    assert cooperative.wait_for_commit("a", 0.05)
    assert (len(cooperative.list_messages(Frame)), len(cooperative.list_messages(Vote))) == (0, 1)


def test_changes_beside_one_hub_commit_in_one_epoch_without_its_vote():
    cooperative = create_star()
    cooperative.network.sent.clear()
    cooperative.set_channels_together({name: [7] for name in "abc"})
    cooperative.run_for(1)
    assert [summary.initiator_count for summary in cooperative.get_leader_status().history] == [4, 3]
    assert len(cooperative.list_messages(Vote)) == 3


def test_backlog_that_never_ends_postpones_the_search_but_not_for_ever(monkeypatch):
    monkeypatch.setattr(state, "DRAIN_SECONDS_PER_SESSION", 0.5)
    cooperative = create_star()
    agent = cooperative.agents["h"].agent
    monkeypatch.setattr(agent, "step", lambda now, _: type(agent).step(agent, now, has_backlog=True))
    cooperative.set_channels("a", [2])
    assert not cooperative.wait_for_commit("a", 0.4)
    assert cooperative.wait_for_commit("a", 2)
    cooperative.check_promises()


def test_agent_in_a_dense_region_receives_its_backlog_for_as_long_as_its_tick_took(monkeypatch):
    cooperative = create_pair()
    cooperative.hold_messages("a", LEADER, Vote)
    cooperative.cluster.leader.request_solve(is_cold=True)
    cooperative.run_for(2)
    (attempt,), search_times = cooperative.agents["b"].agent._attempts.open.values(), []
    monkeypatch.setattr(
        state.AttemptState, "_advance_search", lambda _, now, *__: search_times.append(now) or now
    )
    for now, has_backlog in ((100, False), (101, True), (101.9, True), (102.1, True)):
        attempt._run.is_batching = True
        attempt.step(now, AgentOutput(), has_backlog)
    assert search_times == [100, 102.1]
