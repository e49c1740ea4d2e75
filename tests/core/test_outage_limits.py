"""Promises that an offline member, a restart or overload still breaks.

A failed precondition calls `pytest.fail`, which the marks do not accept as the expected failure.
"""

import pytest

from chanmesh.core.options import DEFAULT_LEADER_OPTIONS, AgentOptions
from chanmesh.search.options import SearchOptions
from chanmesh.wire.control import Sync
from chanmesh.wire.peer import Frame
from tests.support.cold_solves import create_ring
from tests.support.cooperative import (
    CONTRADICTION,
    Cooperative,
    create_document,
    create_pair,
    create_separation,
)
from tests.support.declarers import create_network
from tests.support.deferrals import NEEDS_HUB, defer_members


def test_acceptance_commits_beside_an_offline_declarer_with_one_retuning():
    cooperative = Cooperative(*create_network("a", "b", [1, 9], 1, None).values())
    cooperative.stop_agent("a")
    cooperative.patch_document("b", {"accepted": {"a/k": create_separation("x", "a/x")}})
    cooperative.run_for(10)
    assert cooperative.read_latest("b").assignment == {"x": 5}
    cooperative.start_agent("a")
    cooperative.run_for(60)
    assert [cooperative.read_latest(name).channels["x"] for name in "ab"] == [1, 5]


def test_withdrawn_consent_does_not_move_a_cell_behind_a_refuted_revision():
    document = create_document("b", [2, 3], "a")
    document["cells"]["x"]["current"] = 2
    cooperative = Cooperative(create_document("a", [1], differs_from="b"), document)
    for patch in (CONTRADICTION, {"cells": {"x": {"shared_with": []}}}):
        cooperative.patch_document("b", patch)
        cooperative.run_for(10)
    cooperative.set_channels("a", [2])
    cooperative.run_for(10)
    assert cooperative.read_latest("b").channels["x"] == 2


def test_save_after_a_restart_retunes_no_neighbour_if_its_what_if_fits():
    documents = create_network("b", "a", [1, 3], 1, None)
    documents["a"]["cells"]["y"] = {"channels": [7], "shared_with": ["b"]}
    cooperative = Cooperative(*documents.values())
    cooperative.stop_agent("b")
    documents["a"]["cells"]["x"]["shared_with"] = ["b"]
    answers = cooperative.clients.ask_what_if(documents["a"], 10)
    cooperative.run_for(10)
    if [each.status for each in answers] != ["fits"]:
        pytest.fail(f"the what-if's answers are {answers}; expected `fits`")
    cooperative.start_agent("b")
    cooperative.stop_agent("a")
    cooperative.start_agent("a")
    cooperative.clients.save_document(documents["a"])
    cooperative.run_for(10)
    assert cooperative.read_latest("b").channels["x"] == 1


@pytest.mark.slow
def test_restart_of_a_participant_does_not_repeat_a_refutation():
    """Six cells need five channels. Each run crashes one agent a little later in the search."""
    names, channels = "abcdef", [1, 2, 3, 4, 5]
    documents = [
        create_document(name, channels if index else [9], names[:index], names[index + 1 :])
        for index, name in enumerate(names)
    ]
    for index in range(20):
        cooperative = Cooperative(*documents, agent_options=AgentOptions(SearchOptions(has_counting=False)))
        cooperative.network.delays_s = dict.fromkeys(names, 0.05)
        cooperative.set_channels("a", channels)
        cooperative.run_for(6 + index / 10)
        driver = cooperative.agents[names[1 + index % 5]]
        driver.crash(cooperative.cluster.random)
        cooperative.run_for(1)
        driver.start()
        if not cooperative.run_until(cooperative.list_refuted, 200):
            pytest.fail("the change has no verdict after 200 s")
        assert cooperative.sum_counters()["failed_audit_count"] == 0


def test_offline_member_delays_no_unrelated_change_in_a_failover():
    cooperative = create_pair(create_document("unrelated", [1]))
    cooperative.stop_agent("unrelated")
    cooperative.replace_leader()
    cooperative.set_channels("a", [5])
    assert cooperative.wait_for_commit("a", DEFAULT_LEADER_OPTIONS.reconnect_timeout_s - 0.5)


def test_blocked_removal_of_one_deferred_constraint_does_not_keep_another_unbound():
    cooperative = defer_members({"b": [2]})
    patch = {"cells": {"v": {"channels": [9]}}, "constraints": {"second": create_separation("v", "b/x")}}
    cooperative.patch_document("a", patch)
    if not cooperative.wait_for_commit("a", 10):
        pytest.fail("the revision with the second deferred constraint did not commit")
    cooperative.patch_document("a", NEEDS_HUB | {"constraints": {"second": None}})
    cooperative.start_agent("b")
    cooperative.run_for(120)
    assert "b" not in cooperative.agents["a"].agent.get_status().unbound


def test_backlog_of_one_member_detaches_no_neighbour_from_a_cold_solve(monkeypatch):
    cooperative = create_ring(monkeypatch)
    cooperative.patch_document("m05", {"cells": {"hard": {"channels": [70]}}})
    cooperative.run_for(71)
    load = cooperative.agents["m05"].agent.load
    load.inbox_delay_s = 20
    frames = cooperative.hold_messages(None, "m05", Frame)
    cooperative.cluster.leader.request_solve(is_cold=True)
    cooperative.run_for(60)
    frames.release()
    cooperative.run_for(1)
    load.inbox_delay_s = 0
    cooperative.run_for(100)
    assert cooperative.sum_counters()["detached_count"] == 0


def count_proof_reports(leaf_count):
    """Return how many proofs all `Sync` messages list, until each leaf's claim of the hub's channel fails."""
    leaves = [f"leaf{index}" for index in range(leaf_count)]
    documents = [create_document(name, [2], differs_from="h") for name in leaves]
    cooperative = Cooperative(create_document("h", [1], leaves), *documents)
    for name in leaves:
        cooperative.set_channels(name, [1])
        cooperative.run_for(0.02)
    if not cooperative.run_until(lambda: len(cooperative.history.epochs[-1].refuted) == leaf_count, 600):
        pytest.fail(f"not all {leaf_count} changes are refuted after 600 s")
    return sum(len(sync.proofs) for sync in cooperative.list_messages(Sync))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="every Sync of the hub lists all its proofs")
def test_cost_of_simultaneous_refutations_at_a_hub_is_not_quadratic():
    """Four times the changes cost 4 times as much if the cost is linear, and 16 times if it is quadratic."""
    assert count_proof_reports(40) <= 8 * count_proof_reports(10)


def test_hub_reports_simultaneous_audits_together():
    leaves = [f"leaf{index}" for index in range(40)]
    documents = [create_document(name, [2], differs_from="h") for name in leaves]
    cooperative = Cooperative(create_document("h", [1], leaves), *documents)
    cooperative.set_channels_together({name: [1] for name in leaves})
    assert cooperative.run_until(lambda: len(cooperative.history.epochs[-1].refuted) == len(leaves), 1)
