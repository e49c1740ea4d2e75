"""A member is revoked and admitted again, with its own store or with another."""

import pytest

from chanmesh.wire.control import Sync, Vote
from tests.support.cooperative import (
    CONTRADICTION,
    LEADER,
    Cooperative,
    create_document,
    create_pair,
)
from tests.support.losses import damage_store

LATER_CHANNELS = {"in force": [4], "refuted": [2], "pending": [5]}


def save_revision_2(cooperative, state):
    """Return the hold that keeps a pending revision out of force."""
    votes = cooperative.hold_messages("a" if state == "pending" else "b", LEADER, Vote)
    cooperative.set_channels("a", LATER_CHANNELS[state])
    cooperative.run_for(3)
    return votes


def revoke_and_enrol(cooperative, operator, store_fault, backup=None):
    damage_store(cooperative, operator, store_fault, backup)
    cooperative.cluster.revoke_member(operator)
    cooperative.run_for(1)
    cooperative.replace_leader()
    cooperative.run_for(5)
    cooperative.cluster.enrol_member(operator)
    cooperative.start_agent(operator)
    cooperative.run_for(5)


@pytest.mark.parametrize("state", LATER_CHANNELS)
@pytest.mark.parametrize("has_backup", [True, False])
def test_readmitted_member_is_told_the_revisions_that_its_store_lacks(state, has_backup):
    cooperative = create_pair()
    backup = cooperative.take_backup("a")
    votes = save_revision_2(cooperative, state)
    revoke_and_enrol(cooperative, "a", "restored" if has_backup else "lost", backup)
    votes.discard()
    agent = cooperative.agents["a"].agent
    assert (agent.get_status().lost_revisions, agent.in_force) == ((1 + has_backup, 2), None)
    cooperative.set_channels("a", [7])
    cooperative.run_for(5)
    result = cooperative.read_latest("a")
    assert (result.status, result.revision, result.assignment) == ("solved", 3, {"x": 7})
    assert not [key for key in cooperative.cluster.registry if key.startswith("dropped/")]


def test_readmitted_member_with_an_intact_store_has_lost_no_revision():
    cooperative = create_pair()
    save_revision_2(cooperative, "in force").discard()
    revoke_and_enrol(cooperative, "a", "intact")
    result = cooperative.read_latest("a")
    assert (result.status, result.revision) == ("solved", 2)


def test_delayed_sync_of_a_revoked_store_names_no_revision():
    cooperative = create_pair()
    delayed = cooperative.hold_messages("b", LEADER, Sync)
    cooperative.set_channels("b", [2, 3])
    cooperative.run_for(0.1)
    cooperative.lose_disk("b")
    delayed.discard()
    cooperative.cluster.revoke_member("b")
    cooperative.cluster.enrol_member("b")
    cooperative.start_agent("b")
    cooperative.confirm_document("b")
    assert cooperative.wait_for_commit("b", 5)
    cooperative.run_for(1)
    cooperative.stop_agent("b")
    cooperative.start_agent("b")
    for deliver, arguments in delayed.deliveries:
        deliver(*arguments)
    assert cooperative.read_statuses() == {"solved"}
    cooperative.check_promises()


def test_revocation_outlasts_an_enrolment_before_the_registry_is_known_to_be_lost():
    cooperative = create_pair()
    cooperative.stop_agent("a")
    cooperative.lose_disk("b")
    cooperative.lose_registry()
    cooperative.cluster.revoke_member("b")
    cooperative.cluster.enrol_member("b")
    cooperative.start_agent("b")
    cooperative.patch_document("b", CONTRADICTION)
    cooperative.start_agent("a")
    cooperative.set_channels("a", [2])
    assert cooperative.wait_for_commit("a", 60)
    cooperative.check_promises()


def test_member_that_enrols_again_copies_no_link_from_before_its_revocation():
    cooperative = Cooperative(create_document("a", [1], "b"), create_document("b", [2], (), "a"))
    cooperative.lose_registry()
    cooperative.run_for(15)
    updates = cooperative.hold_messages(LEADER, "b")
    cooperative.lose_disk("a")
    cooperative.cluster.leader.remove_member("a")
    cooperative.start_agent("a")
    updates.release()
    cooperative.set_channels("b", [1])
    assert cooperative.wait_for_commit("b", 5)
    cooperative.stop_agent("b")
    cooperative.confirm_document("a")
    assert cooperative.wait_for_commit("a", 10)
    assert cooperative.history.epochs[-1].in_force["a"].deferred == ("b",)


def test_link_from_before_a_revocation_that_the_registry_has_lost_blocks_no_change():
    cooperative = create_pair()
    backup = cooperative.take_backup("a")
    cooperative.patch_document("b", CONTRADICTION)
    cooperative.run_for(1)
    cooperative.stop_agent("b")
    cooperative.cluster.revoke_member("b")
    cooperative.cluster.enrol_member("b")
    cooperative.start_agent("b")
    cooperative.roll_back_store("a", backup)
    cooperative.lose_registry()
    cooperative.start_agent("a")
    cooperative.set_channels("a", [2])
    assert cooperative.wait_for_commit("a", 30)
    result = cooperative.read_latest("a")
    assert (result.assignment, result.unbound) == ({"x": 2}, ("b",))
    cooperative.check_promises()


def test_removal_that_a_restored_registry_learns_from_a_copy_leaves_no_result_for_the_dropped_log():
    cooperative = create_pair()
    cooperative.agents["a"].call_when_durable(lambda: None)
    cooperative.run_for(1)
    cooperative.stop_agent("a")
    cooperative.patch_document("b", {"cells": {"x": {"shared_with": []}}})
    cooperative.run_for(5)
    unbinding_epoch, backup = cooperative.history.epochs[-1].number, cooperative.take_registry_backup()
    cooperative.cluster.revoke_member("a")
    cooperative.run_for(1)
    cooperative.restore_registry(backup, keeps_replica_files=True)
    cooperative.run_for(10)
    cooperative.cluster.enrol_member("a")
    cooperative.start_agent("a")
    cooperative.run_for(10)
    assert cooperative.read_latest("a").unbound
    assert all(each.unbound for each in cooperative.history.results.get(("a", unbinding_epoch), ()))
    cooperative.check_promises()
