"""The registry is lost or restored beside intact stores. Nobody loses channels, and nobody is frozen."""

import pytest

from chanmesh.wire.control import Update, Vote
from tests.support.cooperative import (
    CONTRADICTION,
    LEADER,
    Cooperative,
    create_document,
    create_pair,
    create_separation,
    create_star,
)
from tests.support.held_saves import keep_refuted_newcomers_out
from tests.support.losses import GRANTS, create_unsolved_pair, run_first_solve, start_agents

NEW_CELL = {"cells": {"mast": {"channels": [7], "shared_with": ["b"]}}}


def test_restored_registry_keeps_the_constraints_of_an_offline_operator():
    alder = create_document("alder", [5]) | {"constraints": {"k": create_separation("x", "birch/x", 2)}}
    birch = create_document("birch", [5, 8, 20], ["alder", "cedar"])
    birch["cells"]["x"] |= {"current": 8, "preferred": [5]}
    cooperative = Cooperative(alder, birch, create_document("cedar", [8]))
    cooperative.stop_agent("alder")
    cooperative.restore_registry(cooperative.take_registry_backup())
    cooperative.run_for(15)
    cooperative.patch_document("cedar", {"constraints": {"k": create_separation("x", "birch/x")}})
    assert not cooperative.wait_for_commit("cedar", 5)
    assert cooperative.agents["cedar"].agent.get_status().waiting_for == ("alder",)
    result = cooperative.read_latest("birch")
    assert (result.status, result.assignment, result.unverified) == ("incomplete", {"x": 8}, ("alder",))
    assert cooperative.get_leader_status().offline == ("alder",)
    cooperative.check_promises()
    assert cooperative.read_latest("birch").assignment == {"x": 20}
    assert cooperative.read_statuses() == {"solved"}


def test_intact_members_recover_from_a_lost_registry_without_an_attempt():
    cooperative = create_star()
    cooperative.lose_registry()
    cooperative.network.sent.clear()
    assert cooperative.read_statuses() == {"solved"}
    assert all(LEADER in (sender, receiver) for sender, receiver, _ in cooperative.network.sent)
    assert not cooperative.list_messages(Vote)


def test_name_that_never_was_a_member_is_unverified_after_a_lost_registry_and_pins_nothing():
    cooperative = Cooperative(create_document("a", [1], ["typo"]))
    cooperative.lose_registry()
    cooperative.run_for(5)
    cooperative.set_channels("a", [2])
    assert cooperative.wait_for_commit("a", 1)
    assert cooperative.read_latest("a").unverified == ("typo",)
    cooperative.patch_document("a", {"cells": {"x": {"shared_with": []}}})
    cooperative.run_for(2)
    assert cooperative.read_latest("a").status == "solved"


def test_restored_commit_that_a_later_history_undid_takes_no_state_from_an_intact_disk():
    cooperative = create_pair()
    earlier = cooperative.take_registry_backup()
    updates = cooperative.hold_messages(LEADER, "a")
    cooperative.patch_document("a", {"cells": {"y": {"channels": [7]}}})
    cooperative.run_for(1)
    later = cooperative.take_registry_backup()
    assert later != earlier
    cooperative.set_channels("a", [2])
    updates.discard()
    for rows in (earlier, later):
        cooperative.restore_registry(rows)
        cooperative.run_for(15)
        result = cooperative.read_latest("a")
        assert (result.status, result.channels["x"]) == ("unsatisfiable", 1)
    cooperative.check_promises()


def test_pruned_revision_that_a_restored_registry_revives_is_not_lost():
    cooperative = create_pair()
    backup = cooperative.take_registry_backup()
    cooperative.set_channels("a", [3])
    cooperative.run_for(5)
    votes = cooperative.hold_messages("a", LEADER, Vote)
    cooperative.stop_agent("a")
    cooperative.cluster.leader.remove_member("a")
    cooperative.run_for(1)
    cooperative.start_agent("a")
    cooperative.run_for(10)
    assert cooperative.agents["a"].agent.in_force is None
    cooperative.restore_registry(backup)
    votes.discard()
    cooperative.run_for(30)
    assert cooperative.read_latest("a").assignment == {"x": 3}


@pytest.mark.parametrize("is_shared_first", [False, True])
def test_newcomer_after_a_restore_takes_no_channel_from_a_member_that_shares_it(is_shared_first):
    cooperative = Cooperative(create_document("b", [2]))
    cooperative.restore_registry(cooperative.take_registry_backup())
    cooperative.run_for(10)
    share = {"cells": {"x": {"shared_with": ["n"]}}}
    if is_shared_first:
        cooperative.patch_document("b", share)
        cooperative.run_for(5)
    cooperative.cluster.add_agent("n")
    cooperative.run_for(10)
    if not is_shared_first:
        cooperative.patch_document("b", share)
        cooperative.run_for(5)
    cooperative.clients.save_document(create_document("n", [2], "b", "b"))
    cooperative.run_for(10)
    assert cooperative.list_refuted() == "n"
    assert cooperative.read_latest("b").assignment == {"x": 2}
    cooperative.clients.save_document(create_document("n", [3], "b", "b"))
    cooperative.run_for(10)
    assert cooperative.read_statuses() == {"solved"}


def test_restored_registry_takes_no_channel_from_an_intact_disk():
    cooperative = create_pair()
    backup = cooperative.take_registry_backup()
    cooperative.stop_agent("a")
    cooperative.set_channels("b", [3])
    assert cooperative.wait_for_commit("b", 1)
    assert cooperative.read_latest("b").assignment == {"x": 3}
    cooperative.stop_agent("b")
    cooperative.restore_registry(backup)
    cooperative.start_agent("a")
    cooperative.set_channels("a", [3])
    cooperative.run_for(60)
    assert cooperative.read_latest("a").channels == {"x": 1}
    cooperative.start_agent("b")
    cooperative.cluster.leader.request_solve(is_cold=False)
    cooperative.run_for(30)
    assert cooperative.read_latest("b").assignment == {"x": 3}
    assert cooperative.list_refuted() == "a"
    cooperative.check_promises()


def test_store_applies_its_missed_commit_that_a_restored_registry_holds():
    cooperative = create_pair()
    cooperative.read_latest("a")
    updates = cooperative.hold_messages(LEADER, "a")
    cooperative.set_channels("a", [3])
    cooperative.run_for(1)
    backup = cooperative.take_registry_backup()
    cooperative.patch_document("a", CONTRADICTION)
    cooperative.lose_registry()
    updates.discard()
    assert cooperative.run_until(lambda: cooperative.agents["a"].agent.get_status().state == "recovering", 10)
    cooperative.restore_registry(backup)
    cooperative.run_for(15)
    assert cooperative.read_latest("a").channels == {"x": 3}
    cooperative.check_promises()


def test_restored_registry_does_not_revive_a_state_whose_revocation_the_store_applied():
    cooperative = create_pair()
    backup = cooperative.take_registry_backup()
    cooperative.patch_document("a", CONTRADICTION)
    cooperative.run_for(5)
    cooperative.stop_agent("a")
    cooperative.cluster.leader.remove_member("a")
    cooperative.run_for(1)
    cooperative.start_agent("a")
    cooperative.restore_registry(backup)
    cooperative.run_for(15)
    assert list(cooperative.history.epochs[-1].in_force) == ["b"]


def test_missed_creation_of_a_link_pins_the_own_end_although_it_was_only_assumed_before():
    cooperative = Cooperative(create_document("a", [1], "n"))
    cooperative.lose_registry()
    cooperative.run_for(10)
    assert cooperative.read_latest("a").unverified == ("n",)
    cooperative.cluster.add_agent("n")
    cooperative.run_for(10)
    updates = cooperative.hold_messages(LEADER, "a")
    cooperative.clients.save_document(create_document("n", [2], (), "a"))
    assert cooperative.wait_for_commit("n", 5)
    cooperative.read_latest("n")
    cooperative.stop_agent("n")
    cooperative.lose_registry()
    updates.discard()
    cooperative.set_channels("a", [2])
    assert not cooperative.wait_for_commit("a", 30)
    cooperative.check_promises()


def miss_first_commit(*others, shared_with=()):
    """b has applied the epoch that put a in force on channel 1. a has not, and has saved a typo since."""
    cooperative = Cooperative(create_document("b", [2], "a"), *others)
    cooperative.cluster.add_agent("a")
    cooperative.run_for(2)
    updates = cooperative.hold_messages(LEADER, "a")
    cooperative.documents["a"] = create_document("a", [1, 2], shared_with, "b")
    cooperative.patch_document("a", {})
    cooperative.read_latest("b")
    assert "a" in cooperative.history.epochs[-1].in_force
    cooperative.patch_document("a", CONTRADICTION)
    cooperative.run_for(1)
    cooperative.stop_agent("a")
    updates.discard()
    return cooperative


def test_member_whose_first_commit_was_lost_with_the_registry_blocks_nobody(monkeypatch):
    keep_refuted_newcomers_out(monkeypatch)
    cooperative = miss_first_commit()
    cooperative.lose_registry()
    cooperative.start_agent("a")
    cooperative.run_for(15)
    cooperative.set_channels("b", [1])
    assert cooperative.wait_for_commit("b", 10)
    assert cooperative.read_latest("a").channels is None
    cooperative.check_promises()


def test_lost_first_commit_blocks_no_member_that_contradicts_it():
    cooperative = miss_first_commit(shared_with="c")
    cooperative.lose_registry()
    copies = cooperative.hold_messages("b", "a")
    cooperative.start_agent("a")
    contradicting = create_document("c", [1]) | {"constraints": {"k": create_separation("x", "a/x", 5)}}
    cooperative.add_member(contradicting)
    cooperative.run_for(20)
    copies.release()
    cooperative.run_for(60)
    assert cooperative.read_latest("c").channels == {"x": 1}
    cooperative.set_channels("b", [1])
    assert cooperative.wait_for_commit("b", 10)
    cooperative.check_promises()


def test_missed_commit_does_not_revive_the_link_to_a_revoked_member():
    cooperative = miss_first_commit(create_document("c", [7]))
    backup = cooperative.take_registry_backup()
    cooperative.cluster.remove_agent("b")
    cooperative.lose_registry()
    cooperative.start_agent("a")
    cooperative.restore_registry(backup)
    cooperative.run_for(15)
    result = cooperative.read_latest("a")
    assert (result.status, result.unverified) == ("unsatisfiable", ())
    assert not cooperative.agents["a"].agent.links


def test_pruned_revision_in_the_stored_change_of_a_new_leader_is_not_lost():
    cooperative = Cooperative(create_document("a", [1]), create_document("b", [2]))
    cooperative.stop_agent("a")
    cooperative.stop_agent("b")
    cooperative.start_agent("a")
    cooperative.patch_document("a", {"cells": {"x": {"shared_with": ["b"]}}})
    cooperative.run_for(5)
    cooperative.set_channels("a", [3])
    assert cooperative.wait_for_commit("a", 1)
    cooperative.cluster.leader.crash()
    cooperative.run_for(1)
    cooperative.stop_agent("a")
    cooperative.cluster.elect_leader()
    cooperative.start_agent("a")
    cooperative.run_for(15)
    assert cooperative.read_latest("a").channels == {"x": 3}


def test_offline_member_that_names_the_owner_one_sidedly_is_deferred_after_a_lost_registry():
    cooperative = Cooperative(create_document("a", [1]))
    cooperative.add_member(create_document("b", [2], "a"))
    assert cooperative.wait_for_commit("b", 5)
    cooperative.stop_agent("b")
    cooperative.lose_registry()
    cooperative.run_for(10)
    cooperative.patch_document("a", {"cells": {"x": {"shared_with": ["b"]}}})
    assert cooperative.wait_for_commit("a", 5)
    cooperative.check_promises()
    assert cooperative.read_statuses() == {"solved"}


def test_log_from_epoch_0_does_not_continue_a_delayed_update_of_a_lost_history():
    cooperative = Cooperative(create_document("b", [2]))
    backup = cooperative.take_registry_backup()
    cooperative.cluster.add_agent("a")
    first_updates = cooperative.hold_messages(LEADER, "a")
    cooperative.set_channels("b", [3])
    cooperative.run_for(3)
    first_updates.discard()
    second_updates = cooperative.hold_messages(LEADER, "a")
    cooperative.restore_registry(backup)
    cooperative.run_for(5)
    for deliver, arguments in (first_updates.deliveries[-1], second_updates.deliveries[-1]):
        deliver(*arguments)
        cooperative.run_for(0.1)
    assert cooperative.agents["a"].agent.applied_epoch == 2
    second_updates.release()
    cooperative.read_latest("a")
    assert cooperative.agents["a"].agent.applied_epoch == cooperative.history.epochs[-1].number


def test_constraint_on_a_member_without_a_recorded_state_is_listed_as_unbound():
    cooperative = Cooperative(create_document("b", [2]))
    cooperative.lose_registry()
    cooperative.cluster.add_agent("n")
    cooperative.run_for(10)
    cooperative.patch_document("b", {"constraints": {"n": create_separation("x", "n/x")}})
    cooperative.run_for(5)
    result = cooperative.read_latest("b")
    assert (result.status, result.revision, result.unbound) == ("incomplete", 2, ("n",))


@pytest.mark.parametrize("is_incumbent_offline", [False, True])
def test_newcomer_with_a_saved_document_takes_no_channel_after_a_restore(is_incumbent_offline):
    cooperative = Cooperative(create_document("b", [2]))
    cooperative.restore_registry(cooperative.take_registry_backup())
    cooperative.run_for(10)
    cooperative.patch_document("b", {"cells": {"x": {"shared_with": ["n"]}}})
    cooperative.run_for(5)
    cooperative.misreport_presence("b", "n")  # b is the last to hear that both are online.
    if is_incumbent_offline:
        cooperative.stop_agent("b")
    cooperative.add_member(create_document("n", [2], "b", "b"))
    cooperative.run_for(3)
    if is_incumbent_offline:
        cooperative.start_agent("b")
    cooperative.misreport_presence("b", "n", None)
    cooperative.run_for(10)
    assert cooperative.list_refuted() == "n"
    cooperative.check_promises()


def test_constraint_of_a_refuted_newcomer_is_named_again_after_a_restore():
    cooperative = Cooperative(create_document("a", [1], "b"))
    cooperative.add_member(create_document("b", [1], differs_from="a"))
    cooperative.run_for(5)
    cooperative.restore_registry(cooperative.take_registry_backup())
    cooperative.run_for(30)
    assert cooperative.read_latest("a").excluded == ("b/a",)
    cooperative.check_promises()


@pytest.mark.parametrize("uninformed", "ab")
@pytest.mark.parametrize("recovery_count", [1, 2])
def test_intact_disk_is_not_old_although_one_end_missed_a_commit(uninformed, recovery_count):
    cooperative = create_pair()
    cooperative.read_statuses()
    updates = cooperative.hold_messages(LEADER, uninformed)
    cooperative.patch_document("a", NEW_CELL)
    cooperative.read_statuses()
    cooperative.stop_agent("b")
    cooperative.patch_document("a", {"cells": {"mast": {"channels": [8]}}})
    for index in range(recovery_count):
        cooperative.lose_registry()
        if not index:
            updates.discard()
        cooperative.run_for(20)
    cooperative.start_agent("b")
    cooperative.run_for(20)
    assert cooperative.read_statuses() == {"solved"}
    cooperative.check_promises()


@pytest.mark.parametrize("is_shared_again", [False, True])
def test_intact_disk_is_not_old_although_it_missed_the_removal_of_a_link(is_shared_again):
    cooperative = Cooperative(create_document("a", [1, 2], "b"), create_document("b", [1]))
    cooperative.read_statuses()
    updates = cooperative.hold_messages(LEADER, "a")
    cooperative.patch_document("a", {"cells": {"x": {"shared_with": None}}})
    cooperative.run_for(2)
    cooperative.read_latest("b")
    assert "a" not in cooperative.agents["b"].agent.links
    cooperative.stop_agent("b")
    if is_shared_again:
        cooperative.patch_document("a", GRANTS["standing"])
    cooperative.lose_registry()
    updates.discard()
    cooperative.start_agent("b")
    cooperative.run_for(20)
    assert cooperative.read_statuses() == {"solved"}
    cooperative.check_promises()


@pytest.mark.parametrize("patch", [NEW_CELL, {"cells": {"x": {"shared_with": None}}}])
@pytest.mark.parametrize("is_restarted", [False, True])
def test_intact_disk_is_not_old_although_a_silent_rollback_hid_its_commit(patch, is_restarted):
    """Only b applies the epoch that commits `patch`. a then replaces that revision twice."""
    cooperative = Cooperative(create_document("a", [1, 2], "b"), create_document("b", [1]))
    cooperative.read_statuses()
    snapshot, updates = cooperative.take_registry_backup(), cooperative.hold_messages(LEADER, "a", Update)
    cooperative.patch_document("a", patch)
    cooperative.run_for(2)
    cooperative.read_latest("b")
    cooperative.stop_agent("b")
    cooperative.clients.save_document(create_document("a", [3], "b"))
    cooperative.run_for(1)
    if is_restarted:
        cooperative.stop_agent("a")
    cooperative.roll_back_registry(snapshot)
    updates.discard()
    if is_restarted:
        cooperative.start_agent("a")
    cooperative.run_for(20)
    cooperative.clients.save_document(create_document("a", [4], "b"))
    cooperative.run_for(20)
    cooperative.start_agent("b")
    cooperative.run_for(20)
    assert cooperative.sum_counters()["new_history_count"]
    assert cooperative.read_statuses() == {"solved"}


def test_registry_from_before_the_first_solve_answers_with_no_earlier_epoch():
    cooperative = create_unsolved_pair()
    unsolved = cooperative.take_registry_backup()
    run_first_solve(cooperative)
    epoch = cooperative.read_latest("a").epoch
    for operator in "ab":
        cooperative.stop_agent(operator)
    cooperative.roll_back_registry(unsolved)
    cooperative.add_member(create_document("c", [1]))
    assert cooperative.read_latest("c").epoch > epoch


def test_pruned_revision_that_an_old_registry_names_after_a_readmission_is_not_lost():
    cooperative = create_pair()
    backup = cooperative.take_registry_backup()
    cooperative.set_channels("a", [1, 3])
    assert cooperative.read_statuses() and cooperative.wait_for_commit("a", 5)
    cooperative.stop_agent("a")
    cooperative.restore_registry(backup)
    cooperative.run_for(5)
    cooperative.cluster.revoke_member("a")
    cooperative.run_for(5)
    cooperative.start_agent("a")
    cooperative.run_for(10)
    assert not cooperative.agents["a"].agent.get_status().lost_revisions
    assert cooperative.read_statuses() == {"solved"}


def test_frozen_member_without_a_record_drops_its_link_to_a_removed_member():
    cooperative = create_pair()
    cooperative.lose_disk("a", has_key=False)
    start_agents(cooperative, "a")
    cooperative.stop_agent("a")
    cooperative.stop_agent("b")
    cooperative.cluster.revoke_member("b")
    cooperative.run_for(1)
    cooperative.lose_registry()
    start_agents(cooperative, "a")
    assert "b" not in cooperative.agents["a"].agent.links
    cooperative.confirm_document("a", cooperative.documents["a"] | {"cells": {"x": {"channels": [2]}}})
    assert cooperative.wait_for_commit("a", 30)
