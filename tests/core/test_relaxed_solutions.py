"""A relaxed search that has found a solution is repeated only if that solution may no longer hold."""

import pytest

from chanmesh.wire.control import Vote
from tests.support.cooperative import CONTRADICTION, Cooperative, create_document, create_separation
from tests.support.fixed_members import FAULTS, fix_member


def count_relaxed_solutions(cooperative, initiators):
    attempts = {vote.attempt for vote in cooperative.list_messages(Vote) if vote.waiting_for}
    return sum(attempt.initiators == tuple(initiators) for attempt in attempts)


def block_change(fault="offline"):
    """a takes the channel of b, whose only other one is that of the fixed member f."""
    cooperative = fix_member(fault)
    cooperative.set_channels("a", [3])
    cooperative.run_for(200)
    assert count_relaxed_solutions(cooperative, "a") == 1
    return cooperative


@pytest.mark.parametrize("fault", FAULTS)
def test_restart_nightly_run_and_unrelated_epoch_repeat_no_relaxed_search(fault):
    cooperative = block_change(fault)
    cooperative.stop_agent("a")
    cooperative.start_agent("a")
    cooperative.add_member(create_document("n", [9]))
    cooperative.cluster.leader.request_solve(is_cold=False)
    cooperative.run_for(300)
    assert cooperative.agents["a"].agent.get_status().state == "blocked"
    assert count_relaxed_solutions(cooperative, "a") == 1


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("has_failover", [False, True])
def test_change_is_refuted_once_a_commit_ends_its_relaxed_solution(fault, has_failover):
    cooperative = block_change(fault)
    if has_failover:
        cooperative.replace_leader()
        cooperative.run_for(100)
    cooperative.set_channels("b", [3])
    assert cooperative.run_until(lambda: "a" in cooperative.list_refuted(), 130)
    cooperative.check_promises()


def test_change_is_refuted_once_one_of_two_omitted_members_returns():
    cooperative = Cooperative(
        create_document("a", [2], differs_from="fg"),
        create_document("f", [1], "a"),
        create_document("g", [1], "a"),
    )
    for name in "fg":
        cooperative.stop_agent(name)
    cooperative.set_channels("a", [1])
    cooperative.run_for(200)
    assert count_relaxed_solutions(cooperative, "a") == 1
    (other,) = {"f", "g"} - set(cooperative.agents["a"].agent.get_status().waiting_for)
    cooperative.start_agent(other)
    assert cooperative.run_until(lambda: cooperative.list_refuted() == "a", 130)


def test_joint_relaxed_search_is_repeated_only_for_a_new_revision():
    cooperative = fix_member("offline")
    cooperative.set_channels("b", [3])
    assert cooperative.wait_for_commit("b", 5)
    cooperative.set_channels("b", [1])

    def add_cell(name, channel):
        """Both saves change the cell x, so that neither commits without the other."""
        patch = {
            "cells": {name: {"channels": [channel]}, "x": {"retune_cost": channel + 1}},
            "constraints": {name: create_separation(name, "b/x")},
        }
        cooperative.patch_document("a", patch)

    add_cell("p", 3)
    cooperative.run_for(600)
    assert count_relaxed_solutions(cooperative, "ab") == 1
    add_cell("q", 1)
    assert cooperative.run_until(lambda: cooperative.list_refuted() == "a", 20)


def test_lock_behind_a_refuted_revision_ends_a_relaxed_solution():
    cooperative = Cooperative(
        create_document("a", [1], differs_from="mz"), *(create_document(name, [2], "a") for name in "mz")
    )
    for name in "mz":
        cooperative.set_channels(name, [2, 3])
    cooperative.run_for(5)
    cooperative.patch_document("m", CONTRADICTION)
    cooperative.stop_agent("z")
    cooperative.run_for(5)
    cooperative.set_channels("a", [2])
    cooperative.run_for(100)
    cooperative.patch_document("m", {"cells": {"x": {"locked": 2}}})
    assert cooperative.run_until(lambda: "a" in cooperative.list_refuted(), 130)
