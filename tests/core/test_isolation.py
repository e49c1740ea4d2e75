"""P8: one member's problem delays only the changes that need that member."""

import pytest

from chanmesh.core.agent.attempt import search_pool
from chanmesh.errors import ConflictError
from chanmesh.wire.peer import Frame
from tests.support.cooperative import (
    CONTRADICTION,
    Cooperative,
    SlowSearch,
    create_document,
    create_pair,
    create_star,
)

UNDISTURBED_S = 0.2
"""Exceeds the latency of every change here in a healthy cooperative."""
RETRACTION = {"cells": {"p": None, "q": None, "hard": None}, "rules": None}


@pytest.fixture(autouse=True)
def install_slow_search(monkeypatch):
    monkeypatch.setattr(search_pool, "SearchEngine", SlowSearch)


def save_hard_change(cooperative, operator, duration_s):
    cooperative.patch_document(operator, {"cells": {"hard": {"channels": [duration_s]}}})


def check_unrelated_change(cooperative, operator="a"):
    cooperative.set_channels(operator, [10 + cooperative.agents[operator].agent.saved_revision])
    assert cooperative.wait_for_commit(operator, UNDISTURBED_S)
    assert cooperative.agents[operator].agent.get_result().status == "solved"


def test_private_contradiction_takes_nobodys_channels():
    cooperative = create_pair(create_document("c", [1]))
    cooperative.patch_document("c", CONTRADICTION)
    cooperative.run_for(1)
    check_unrelated_change(cooperative)
    owner, other = cooperative.read_latest("c"), cooperative.read_latest("b")
    assert (owner.status, owner.assignment, owner.in_force.assignment) == ("unsatisfiable", None, {"x": 1})
    assert (other.status, other.assignment, other.refuted_count) == ("solved", {"x": 2}, 1)
    status = cooperative.get_leader_status()
    assert (status.verdict, status.refuted) == ("partial", ("c",))
    cooperative.check_promises()


def test_retraction_does_not_need_an_operator_that_saved_during_the_contradiction():
    cooperative = create_pair(create_document("c", [1]))
    cooperative.patch_document("c", CONTRADICTION)
    cooperative.run_for(1)
    check_unrelated_change(cooperative)
    cooperative.stop_agent("a")
    cooperative.patch_document("c", RETRACTION)
    assert cooperative.wait_for_commit("c", UNDISTURBED_S)
    assert {name for epoch in cooperative.history.epochs for name in epoch.refuted} == {"c"}
    assert cooperative.get_leader_status().verdict == "solved"
    cooperative.check_promises()


def test_other_changes_of_a_participant_do_not_disturb_a_refutation():
    cooperative = create_pair()
    cooperative.set_channels("a", [2])
    cooperative.run_for(1)
    for channel in range(5):
        cooperative.patch_document("b", {"cells": {"y": {"channels": [channel], "shared_with": ["a"]}}})
        assert cooperative.wait_for_commit("b", UNDISTURBED_S)
    for operator in "ab":
        cooperative.stop_agent(operator)
    cooperative.replace_leader()
    cooperative.check_promises()
    assert all(list(epoch.refuted) == ["a"] for epoch in cooperative.history.epochs[1:])
    assert cooperative.sum_counters()["proof_count"] == 1


def test_nightly_run_ends_without_a_stuck_member_and_names_it():
    cooperative = create_star()
    cooperative.agents["h"].pause()
    cooperative.cluster.leader.request_solve(is_cold=False)
    cooperative.run_for(1)
    assert cooperative.get_leader_status().nightly_waiting_for == ("h",)
    check_unrelated_change(cooperative)
    cooperative.run_for(4)
    night = cooperative.get_leader_status().history[-1]
    assert (night.kind, night.unanswered) == ("nightly", ("h",))


def test_cold_solve_that_waits_for_a_stuck_member_delays_no_change():
    cooperative = create_star()
    cooperative.agents["h"].pause()
    cooperative.cluster.leader.request_solve(is_cold=True)
    for _ in range(10):
        cooperative.run_for(2)
        check_unrelated_change(cooperative)


@pytest.mark.parametrize("is_retracted", [False, True])
def test_cold_solve_does_not_search_a_hard_change(is_retracted):
    cooperative = create_pair()
    save_hard_change(cooperative, "a", 10_000)
    cooperative.run_for(1)
    cooperative.cluster.leader.request_solve(is_cold=True)
    if is_retracted:
        cooperative.patch_document("a", RETRACTION)
    cooperative.run_for(5)
    status = cooperative.get_leader_status()
    assert [summary.kind for summary in status.history].count("cold") == 1
    assert len(status.attempts) == cooperative.agents["a"].agent.is_in_attempt == (not is_retracted)
    cooperative.check_promises()


def test_hard_change_that_is_saved_during_a_contradiction_does_not_delay_the_retraction():
    cooperative = create_star()
    cooperative.patch_document("c", CONTRADICTION)
    cooperative.run_for(1)
    save_hard_change(cooperative, "b", 10_000)
    cooperative.run_for(2)
    cooperative.patch_document("c", RETRACTION)
    assert cooperative.wait_for_commit("c", UNDISTURBED_S)
    check_unrelated_change(cooperative)
    assert cooperative.get_leader_status().verdict == "solved"


def test_hub_with_a_full_disk_is_bypassed_and_named_until_it_can_write():
    cooperative = create_star()
    cooperative.agents["h"].disk_full_until = cooperative.cluster.scheduler.now + 60
    cooperative.set_channels("b", [2])
    for _ in range(50):
        cooperative.run_for(1)
        check_unrelated_change(cooperative)
    assert cooperative.get_leader_status().unavailable == ("h",)
    assert cooperative.agents["b"].agent.get_status().waiting_for == ("h",)
    assert cooperative.wait_for_commit("b", 20)
    cooperative.check_promises()


@pytest.mark.parametrize("busy_operator", "ah")
def test_long_search_finishes_while_a_neighbour_or_its_owner_saves_twice_a_second(busy_operator):
    cooperative = create_star()
    save_hard_change(cooperative, "h", 30)
    for channel in range(10, 72):
        cooperative.run_for(0.5)
        cooperative.set_channels(busy_operator, [channel])
    assert "hard" in cooperative.agents["h"].agent.in_force.assignment
    assert cooperative.wait_for_commit(busy_operator, 2)
    cooperative.check_promises()


def test_hub_that_saves_twice_a_second_blocks_no_change_that_needs_it():
    cooperative = create_star()
    for index in range(20):
        cooperative.set_channels("a", [2 + index % 2])
        cooperative.set_channels("h", [index])
        cooperative.run_for(0.5)
        assert cooperative.wait_for_commit("a", 0) and cooperative.wait_for_commit("h", 0)
    cooperative.check_promises()


@pytest.mark.parametrize("trigger", ["save", "nightly"])
def test_cancelled_change_is_retried_only_after_a_save_or_in_the_nightly_run(trigger):
    cooperative = create_pair()
    save_hard_change(cooperative, "a", 5)
    cooperative.run_for(1)
    leader, (attempt,) = cooperative.cluster.leader, cooperative.get_leader_status().attempts
    leader.leader.cancel_attempt(attempt.id)
    leader.request_step()
    assert not cooperative.wait_for_commit("a", 120)
    with pytest.raises(ConflictError, match="is open"):
        leader.leader.cancel_attempt(attempt.id)
    assert [(each.operator, each.state) for each in cooperative.get_leader_status().changes] == [
        ("a", "cancelled")
    ]
    if trigger == "save":
        cooperative.patch_document("a", {})
    else:
        leader.request_solve(is_cold=False)
    assert cooperative.wait_for_commit("a", 6)


def test_late_participant_of_a_closed_attempt_takes_no_peer_for_unresponsive():
    """h has a refuted revision, so its polls are 30 s apart. Its next searches would fix the peer."""
    cooperative = create_star()
    cooperative.patch_document("h", CONTRADICTION)
    cooperative.run_for(100)
    hold = cooperative.hold_messages("a", "h", Frame)
    cooperative.set_channels("a", [2])
    cooperative.run_for(0.2)
    cooperative.set_channels("a", [1])
    assert cooperative.wait_for_commit("a", 2)
    hold.release()
    cooperative.run_for(6)
    assert not cooperative.sum_counters()["peer_timeout_count"]


def test_long_search_that_needs_an_offline_member_stays_blocked_until_that_returns():
    cooperative = Cooperative(create_document("a", [1], differs_from="b"), create_document("b", [2, 3], "a"))
    taken = cooperative.agents["b"].agent.in_force.assignment["x"]
    cooperative.stop_agent("b")
    cooperative.patch_document("a", {"cells": {"x": {"channels": [taken]}, "hard": {"channels": [100]}}})
    agent = cooperative.agents["a"].agent
    assert cooperative.run_until(lambda: agent.get_status().state == "blocked", 110)
    assert not cooperative.run_until(lambda: agent.get_status().state != "blocked", 150)
    cooperative.start_agent("b")
    assert agent.get_status().state == "searching"
