"""Steps, frames and durable writes that an agent must not spend."""

from unittest.mock import Mock

from chanmesh.wire.control import Sync, Vote
from chanmesh.wire.peer import Frame
from tests.support.cooperative import LEADER, create_pair, create_star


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


def test_backlog_does_not_postpone_a_young_search(monkeypatch):
    cooperative = create_star()
    agent = cooperative.agents["h"].agent
    monkeypatch.setattr(agent, "step", lambda now, _: type(agent).step(agent, now, has_backlog=True))
    cooperative.set_channels("a", [2])
    assert cooperative.wait_for_commit("a", 0.4)
    cooperative.check_promises()


def test_backlog_postpones_an_old_search_until_it_ends(monkeypatch):
    cooperative = create_pair()
    cooperative.hold_messages("a", LEADER, Vote)
    cooperative.cluster.leader.request_solve(is_cold=True)
    cooperative.run_for(2)
    agent, now, search_times = cooperative.agents["b"].agent, cooperative.agents["b"].read_clock(), []
    (attempt,) = agent.attempts.open.values()
    monkeypatch.setattr(attempt, "step", search_times.append)
    attempt.wake_at = now
    assert agent.step(now, has_backlog=True).wake_at == now
    agent.step(now + 1)
    assert search_times == [now + 1]


def test_frames_and_timers_of_an_open_attempt_run_no_other_part(monkeypatch):
    cooperative = create_pair()
    cooperative.hold_messages("a", LEADER, Vote)
    cooperative.cluster.leader.request_solve(is_cold=True)
    cooperative.run_for(2)
    driver = cooperative.agents["b"]
    step_count, send_reports = driver.step_count, Mock(wraps=driver.agent.session.send_reports)
    monkeypatch.setattr(driver.agent.session, "send_reports", send_reports)
    cooperative.run_for(9.5)
    assert driver.step_count > step_count and not send_reports.called
    driver.agent.request_read()
    assert [type(each) for each in driver.agent.step(driver.read_clock()).control_messages] == [Sync]
