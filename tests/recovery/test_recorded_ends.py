"""A member without a state still gives its neighbours the end in its shared record."""

import pytest

from chanmesh.checkers.problem import merge_patch
from chanmesh.wire.control import Vote
from tests.support.cooperative import CONTRADICTION, LEADER, Cooperative, create_document, create_separation
from tests.support.losses import find_result

OFFSET = {"type": "offset", "distance": 10, "direction": "below"}
CONTRADICTION_THROUGH_F = {
    "cells": {name: {"channels": [11, 12]} for name in "pq"},
    "rules": {"apart": create_separation("p", "q")},
    "constraints": {name: OFFSET | {"cells": [name, "f/x"]} for name in "pq"},
}
"""p and q differ, and have the same directed offset from f/x, which no channel of f/x allows."""


def create_cooperative():
    return Cooperative(create_document("f", [1, 2], "a"), create_document("a", [5], differs_from="f"))


def freeze(cooperative, operator, has_key=True):
    cooperative.lose_disk(operator, has_key)
    cooperative.start_agent(operator)
    assert cooperative.is_frozen(operator)


def get_state(cooperative, operator):
    return cooperative.agents[operator].agent.get_status().state


def refute_beside_frozen_member():
    cooperative = create_cooperative()
    freeze(cooperative, "f")
    cooperative.patch_document("a", CONTRADICTION_THROUGH_F)
    cooperative.run_for(30)
    assert get_state(cooperative, "a") == "refuted"
    assert cooperative.sum_counters()["failed_audit_count"] == 0
    return cooperative


def test_contradiction_through_a_frozen_cell_is_refuted_and_stays_so_after_the_replacement():
    cooperative = refute_beside_frozen_member()
    cooperative.stop_agent("f")
    cooperative.start_agent("f")
    cooperative.confirm_document("f")
    assert cooperative.wait_for_commit("f", 10)
    cooperative.run_for(30)
    assert cooperative.list_refuted() == "a"
    assert cooperative.sum_counters()["proof_count"] == 1
    assert len(cooperative.agents["f"].agent.get_explanation().neighbour_constraints) == 2
    cooperative.check_promises()


def test_proof_through_a_frozen_cell_passes_a_repeated_audit():
    cooperative = refute_beside_frozen_member()
    cooperative.cluster.leader.leader.request_audit()
    cooperative.run_for(10)
    assert cooperative.get_leader_status().audit.state == "verified"


def test_replacement_without_the_consent_ends_the_refutation():
    cooperative = refute_beside_frozen_member()
    cooperative.confirm_document("f", create_document("f", [1, 2]))
    assert cooperative.wait_for_commit("a", 30)
    cooperative.check_promises()


def test_contradiction_through_the_cell_of_a_member_with_a_refuted_replacement_is_refuted():
    cooperative = create_cooperative()
    freeze(cooperative, "f")
    cooperative.patch_document("f", CONTRADICTION)
    cooperative.patch_document("a", CONTRADICTION_THROUGH_F)
    cooperative.run_for(60)
    assert cooperative.list_refuted() == "af"
    cooperative.check_promises()


def test_change_that_was_blocked_by_an_offline_member_is_refuted_once_that_is_frozen():
    cooperative = create_cooperative()
    cooperative.lose_disk("f")
    cooperative.patch_document("a", CONTRADICTION_THROUGH_F)
    cooperative.run_for(60)
    assert get_state(cooperative, "a") == "blocked"
    cooperative.start_agent("f")
    assert cooperative.run_until(cooperative.list_refuted, 90)
    cooperative.check_promises()


@pytest.mark.parametrize("has_key", [False, True])
def test_change_that_a_frozen_cell_could_satisfy_is_only_blocked(has_key):
    """Without its key, f cannot confirm the constraints. With it, the change needs f/x = 3."""
    cooperative = create_cooperative()
    freeze(cooperative, "f", has_key)
    satisfiable = {"cells": {name: {"channels": [13]} for name in "pq"}, "rules": {}}
    cooperative.patch_document("a", CONTRADICTION_THROUGH_F | (satisfiable if has_key else {}))
    cooperative.run_for(120)
    assert cooperative.agents["a"].agent.get_status().waiting_for == ("f",)
    assert cooperative.sum_counters()["failed_audit_count"] == 0
    cooperative.check_promises()


@pytest.mark.parametrize("has_key", [False, True])
def test_replacement_that_fits_the_record_of_a_frozen_neighbour_commits(has_key):
    cooperative = create_cooperative()
    channel = cooperative.read_latest("f").channels["x"]
    cooperative.lose_disk("a", has_key)
    freeze(cooperative, "f")
    cooperative.start_agent("a")
    cooperative.confirm_document("a", create_document("a", [channel, 7], differs_from="f"))
    assert cooperative.wait_for_commit("a", 10)
    result = cooperative.read_latest("a")
    assert (result.channels, result.unverified) == ({"x": 7}, ())
    cooperative.confirm_document("f")
    assert cooperative.wait_for_commit("f", 10)
    cooperative.check_promises()


def test_replacement_that_needs_a_frozen_neighbour_to_move_is_blocked():
    cooperative = create_cooperative()
    channel = cooperative.read_latest("f").channels["x"]
    for operator in "af":
        freeze(cooperative, operator)
    cooperative.confirm_document("a", create_document("a", [channel], differs_from="f"))
    cooperative.run_for(30)
    assert cooperative.agents["a"].agent.get_status().waiting_for == ("f",)
    cooperative.confirm_document("f")
    assert cooperative.wait_for_commit("a", 60)
    cooperative.check_promises()


def test_two_replacements_do_not_both_rely_on_the_record_of_the_other():
    """Each fits the other's recorded channel, and both prefer channel 9."""
    cooperative = create_cooperative()
    for operator in "af":
        freeze(cooperative, operator)
    votes = cooperative.hold_messages(None, LEADER, Vote)
    cooperative.confirm_document("a", create_document("a", [9], differs_from="f"))
    cooperative.confirm_document("f", create_document("f", [9], "a"))
    cooperative.run_for(1)
    assert all(
        vote.links[peer].record_stamp for vote in cooperative.list_messages(Vote)[-2:] for peer in vote.links
    )
    votes.release()
    cooperative.run_for(60)
    assert len(cooperative.list_refuted()) == 1
    cooperative.check_promises()


def test_draft_is_not_exact_if_the_only_saved_revision_was_never_in_force():
    cooperative = create_cooperative()
    cooperative.add_member(merge_patch(create_document("n", [1], "a"), CONTRADICTION))
    cooperative.run_for(20)
    freeze(cooperative, "n")
    assert not cooperative.agents["n"].agent.build_draft().is_exact


def test_draft_is_not_exact_if_the_old_store_saved_a_revision_before_it_was_found_to_be_old():
    cooperative = create_cooperative()
    backup = cooperative.take_backup("f")
    cooperative.set_channels("f", [2])
    cooperative.run_for(10)
    cooperative.roll_back_store("f", backup)
    updates = cooperative.hold_messages(LEADER, "f")
    cooperative.start_agent("f")
    cooperative.patch_document("f", {"cells": {"x": {"shared_with": []}}})
    cooperative.run_for(1)
    updates.release()
    cooperative.run_for(10)
    assert not cooperative.agents["f"].agent.build_draft().is_exact


def test_epoch_that_verifies_a_copied_end_has_the_same_result_after_a_crash():
    cooperative = Cooperative(create_document("f", [1], "a"), create_document("a", [5], "f"))
    cooperative.stop_agent("a")
    freeze(cooperative, "f")
    cooperative.confirm_document("f", create_document("f", [1]))
    assert cooperative.wait_for_commit("f", 10)
    freeze(cooperative, "f")
    cooperative.start_agent("a")
    expected = cooperative.agents["a"].agent.get_result()
    assert expected.status == "solved"
    cooperative.stop_agent("a")
    cooperative.start_agent("a")
    assert cooperative.agents["a"].agent.get_result(expected.epoch) == expected


def test_backup_from_before_a_copied_end_gives_no_other_result_for_the_epoch_that_verified_it():
    cooperative = Cooperative(create_document("f", [1], "a"), create_document("a", [5], "f"))
    cooperative.stop_agent("a")
    freeze(cooperative, "f")
    cooperative.confirm_document("f", create_document("f", [1]))
    assert cooperative.wait_for_commit("f", 10)
    cooperative.lose_disk("f")
    cooperative.start_agent("a")
    cooperative.run_for(15)  # The log drops the epochs that a has acknowledged.
    backup = cooperative.take_backup("a")
    cooperative.start_agent("f")
    expected = cooperative.agents["a"].agent.get_result()
    cooperative.restore_backup("a", backup)
    cooperative.start_agent("a")
    assert find_result(cooperative, "a", expected.epoch) in (expected, None)
    assert cooperative.read_latest("a").status == "solved"
