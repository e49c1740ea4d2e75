"""The revision in force binds a deferred member that returns, whatever the state of the saved revision."""

import pytest

from chanmesh.wire.control import Vote
from tests.support.cooperative import CONTRADICTION, LEADER
from tests.support.deferrals import NEEDS_HUB, defer_members


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("patch", [NEEDS_HUB, CONTRADICTION], ids=["blocked", "refuted"])
def test_deferred_constraint_binds_behind_a_later_revision(patch, is_restarted):
    cooperative = defer_members({"b": [2]})
    cooperative.patch_document("a", patch)
    cooperative.run_for(10)
    if is_restarted:
        cooperative.stop_agent("a")
    for operator in "ba" if is_restarted else "b":
        cooperative.start_agent(operator)
    assert cooperative.agents["a"].agent.get_status().unbound == ()
    cooperative.set_channels("b", [1])
    assert not cooperative.wait_for_commit("b", 10)
    cooperative.check_promises()


@pytest.mark.parametrize("patch", [None, NEEDS_HUB])
def test_contradiction_with_one_deferred_member_does_not_keep_another_unbound(patch):
    cooperative = defer_members({"b": [1], "c": [2]})
    cooperative.start_agent("b")
    if patch:
        cooperative.patch_document("a", patch)
    cooperative.start_agent("c")
    cooperative.run_for(120)
    assert cooperative.agents["a"].agent.get_status().unbound == ("b",)
    assert cooperative.sum_counters()["proof_count"] == 1
    cooperative.check_promises()


def test_deferred_cell_is_not_shared_after_its_withdrawal():
    cooperative = defer_members({"b": [2]})
    cooperative.patch_document("a", NEEDS_HUB | {"constraints": {"b": None}})
    cooperative.start_agent("b")
    cooperative.run_for(30)
    assert not cooperative.agents["b"].agent.links["a"].peer.values
    cooperative.check_promises()


@pytest.mark.parametrize(
    "patch",
    [{"cells": {"v": {"channels": [9]}}}, {"cells": {"x": {"channels": [3]}, "u": {"channels": [6]}}}],
    ids=["keeps the contradiction", "ends it and is blocked"],
)
def test_document_in_force_lacks_only_the_refuted_deferred_constraint(patch):
    cooperative = defer_members({"b": [1], "c": [2]})
    cooperative.patch_document("a", patch)
    cooperative.run_for(1)
    cooperative.start_agent("b")
    cooperative.patch_document("a", {"cells": {"w": {"channels": [9]}}})
    cooperative.run_for(10)
    assert set(cooperative.agents["a"].agent.document_in_force.constraints) == {"c", "h"}


@pytest.mark.parametrize("is_immediate", [False, True])
def test_refuted_completion_is_retried_after_the_neighbour_extends_its_list(is_immediate):
    cooperative = defer_members({"b": [1]})
    cooperative.patch_document("a", {"cells": {"x": {"channels": [3]}, "u": {"channels": [6]}}})
    cooperative.run_for(1)
    cooperative.agents["b"].start()
    assert cooperative.run_until(lambda: cooperative.sum_counters()["outdated_proof_count"], 10)
    if not is_immediate:
        cooperative.run_for(120)
        assert cooperative.sum_counters()["outdated_proof_count"] == 1
    cooperative.set_channels("b", [1, 2])
    assert cooperative.run_until(lambda: not cooperative.agents["a"].agent.get_status().unbound, 120)
    cooperative.check_promises()


def test_read_does_not_end_the_repair_that_unlists_a_revoked_member_behind_a_refuted_withdrawal():
    cooperative = defer_members({"c": [3]})
    constraints = cooperative.documents["a"]["constraints"]
    removed = {name: None for name, each in constraints.items() if "c/x" in each["cells"]}
    cooperative.patch_document("a", CONTRADICTION | {"constraints": removed})
    cooperative.run_for(10)
    votes = cooperative.hold_messages("a", LEADER, Vote)
    cooperative.cluster.remove_agent("c")
    assert cooperative.run_until(lambda: bool(votes.deliveries), 10)
    cooperative.clients.read_latest("a")
    cooperative.run_for(0.1)
    votes.release()
    assert cooperative.run_until(lambda: not cooperative.agents["a"].agent.get_status().unverified, 0.2)
    cooperative.check_promises()
