"""A store counts as old exactly if some other disk shows a save or a vote that it lacks."""

import pytest

from chanmesh.errors import UndecidedError
from tests.support.cooperative import CONTRADICTION, LEADER, Cooperative, create_document, create_pair
from tests.support.losses import (
    REGISTRY_FAULTS,
    STORE_FAULTS,
    commit_patch,
    confirm_frozen_members,
    damage_registry,
    damage_store,
    start_agents,
)

PRIVATE_CELL = {"cells": {"private": {"channels": [9]}}}
for_both_old_stores = pytest.mark.parametrize("store_fault", ["restored", "rolled back"])


def get_channels_in_force(cooperative):
    return list(cooperative.history.epochs[-1].in_force["a"].document["cells"]["x"]["channels"])


@pytest.mark.parametrize("first_fault", STORE_FAULTS)
@pytest.mark.parametrize("registry_fault", REGISTRY_FAULTS)
@pytest.mark.parametrize("sequel", ["none", "deferral", "lost disk", "readmission"])
def test_intact_member_is_not_frozen_beside_a_neighbour_that_lost_their_link(
    first_fault, registry_fault, sequel
):
    cooperative = Cooperative(create_document("a", [1]), create_document("b", [3]), create_document("c", [7]))
    cooperative.read_statuses()
    backup, registry_backup = cooperative.take_backup("b"), cooperative.take_registry_backup()
    commit_patch(cooperative, "a", {"cells": {"x": {"shared_with": ["b"]}}})
    cooperative.stop_agent("a")
    damage_store(cooperative, "b", first_fault, backup)
    damage_registry(cooperative, registry_fault, registry_backup)
    start_agents(cooperative, "b")
    confirm_frozen_members(cooperative, "b")
    if sequel == "deferral":
        cooperative.patch_document("b", {"cells": {"x": {"shared_with": ["a"]}}})
    elif sequel == "lost disk":
        cooperative.lose_disk("b")
    elif sequel == "readmission":
        cooperative.stop_agent("b")
        cooperative.cluster.revoke_member("b")
        cooperative.run_for(5)
        cooperative.cluster.enrol_member("b")
    start_agents(cooperative, "" if cooperative.agents["b"].is_running else "b")
    confirm_frozen_members(cooperative, "b")
    commit_patch(cooperative, "c", PRIVATE_CELL)
    cooperative.lose_registry()
    cooperative.run_for(20)
    start_agents(cooperative, "a")
    assert not cooperative.is_frozen("a")
    confirm_frozen_members(cooperative, "b")
    assert cooperative.read_statuses() == {"solved"}
    assert cooperative.agents["b"].agent.links["a"].peer.declaration.cells == ("x",)
    cooperative.check_promises()


@pytest.mark.parametrize(
    "patch",
    [
        {"cells": {"x": {"channels": [4]}}},
        {"cells": {"mast": {"channels": [7], "shared_with": ["b"]}}},
    ],
    ids=["move", "new cell"],
)
@pytest.mark.parametrize("registry_fault", ["lost", "restored", "rolled back"])
@pytest.mark.parametrize("sequel", ["none", "failover", "second loss", "own save"])
def test_neighbour_reveals_a_store_that_went_back_with_the_registry(patch, registry_fault, sequel):
    cooperative = Cooperative(create_document("a", [1], "b"), create_document("b", [3]))
    cooperative.read_statuses()
    old_file = cooperative.documents["a"]
    backup, registry_backup = cooperative.take_backup("a"), cooperative.take_registry_backup()
    commit_patch(cooperative, "a", patch)
    latest_file = cooperative.documents["a"]
    cooperative.stop_agent("b")
    cooperative.roll_back_store("a", backup)
    damage_registry(cooperative, registry_fault, registry_backup)
    start_agents(cooperative, "a")
    assert cooperative.read_latest("a").unverified == ("b",)
    if sequel == "failover":
        cooperative.replace_leader()
    elif sequel == "second loss":
        cooperative.lose_registry()
    elif sequel == "own save":
        cooperative.documents["a"] = old_file
        commit_patch(cooperative, "a", PRIVATE_CELL)
    cooperative.run_for(20)
    start_agents(cooperative, "b")
    assert (cooperative.is_frozen("a"), cooperative.is_frozen("b")) == (True, False)
    cooperative.confirm_document("a", latest_file)
    cooperative.run_for(30)
    assert cooperative.read_statuses() == {"solved"}
    cooperative.check_promises()


@for_both_old_stores
@pytest.mark.parametrize("state", ["in force", "refuted", "blocked"])
@pytest.mark.parametrize("leader", ["same", "failover", "restored"])
def test_registry_names_the_revision_that_a_store_lacks(store_fault, state, leader):
    cooperative = create_pair()
    backup = cooperative.take_backup("a")
    if state == "blocked":
        cooperative.stop_agent("b")
    cooperative.set_channels("a", [4] if state == "in force" else [2])
    cooperative.run_for(3)
    damage_store(cooperative, "a", store_fault, backup)
    if leader == "failover":
        cooperative.replace_leader()
    elif leader == "restored":
        cooperative.restore_registry(cooperative.take_registry_backup())
    start_agents(cooperative, "a")
    assert cooperative.is_frozen("a")
    assert cooperative.agents["a"].agent.get_status().lost_revisions == (2, 2)
    assert cooperative.confirm_document("a").revision == 3
    cooperative.check_promises()


def test_restored_store_saves_nothing_until_a_leader_has_answered():
    cooperative = create_pair()
    backup = cooperative.take_backup("a")
    commit_patch(cooperative, "a", PRIVATE_CELL)
    cooperative.restore_backup("a", backup)
    updates = cooperative.hold_messages(LEADER, "a")
    cooperative.start_agent("a")
    with pytest.raises(UndecidedError, match="nothing was saved"):
        cooperative.submit_document("a", cooperative.documents["a"], is_forced=True)
    updates.release()
    cooperative.run_for(5)
    assert cooperative.confirm_document("a").revision == 3
    assert cooperative.wait_for_commit("a", 2)
    cooperative.check_promises()


def test_save_of_a_rolled_back_store_replaces_no_revision_with_the_same_number():
    cooperative = create_pair()
    backup = cooperative.take_backup("a")
    commit_patch(cooperative, "a", {"cells": {"x": {"channels": [3]}}})
    cooperative.roll_back_store("a", backup)
    updates = cooperative.hold_messages(LEADER, "a")
    cooperative.start_agent("a")
    assert cooperative.submit_document("a", create_document("a", [4], (), "b")).revision == 2
    updates.release()
    cooperative.run_for(15)
    assert cooperative.is_frozen("a") and get_channels_in_force(cooperative) == [3]
    assert cooperative.confirm_document("a").revision == 3
    cooperative.run_for(10)
    assert cooperative.read_latest("a").assignment == {"x": 4}
    cooperative.check_promises()


@for_both_old_stores
@pytest.mark.parametrize("last_channel", [6, 2], ids=["committed", "refuted"])
def test_store_with_higher_revision_numbers_replaces_no_revision_of_a_later_disk(store_fault, last_channel):
    cooperative = create_pair()
    for channel in (3, 4, 5):
        commit_patch(cooperative, "a", {"cells": {"x": {"channels": [channel]}}})
    backup = cooperative.take_backup("a")
    cooperative.lose_disk("a")
    cooperative.lose_registry()
    start_agents(cooperative, "a")
    cooperative.confirm_document("a", create_document("a", [7], (), "b"))
    cooperative.run_for(15)
    cooperative.set_channels("a", [last_channel])
    cooperative.run_for(15)
    damage_store(cooperative, "a", store_fault, backup)
    start_agents(cooperative, "a")
    assert cooperative.is_frozen("a")
    assert get_channels_in_force(cooperative) == [6 if last_channel == 6 else 7]
    cooperative.confirm_document("a", create_document("a", [8], (), "b"))
    cooperative.run_for(15)
    assert cooperative.read_latest("a").assignment == {"x": 8}
    cooperative.check_promises()


@for_both_old_stores
def test_unreported_replacement_replaces_no_revision_of_a_later_disk(store_fault):
    cooperative = create_pair()
    cooperative.lose_disk("a")
    start_agents(cooperative, "a")
    messages = cooperative.hold_messages("a")
    cooperative.confirm_document("a", create_document("a", [3], (), "b"))
    cooperative.run_for(5)
    backup = cooperative.take_backup("a")
    cooperative.lose_disk("a")
    messages.discard()
    start_agents(cooperative, "a")
    cooperative.confirm_document("a", create_document("a", [6], (), "b"))
    cooperative.run_for(15)
    damage_store(cooperative, "a", store_fault, backup)
    start_agents(cooperative, "a")
    assert cooperative.is_frozen("a") and get_channels_in_force(cooperative) == [6]
    cooperative.check_promises()


def test_replacement_outlasts_the_return_of_a_registry_that_names_the_lost_revision():
    cooperative = create_pair()
    backup = cooperative.take_backup("a")
    cooperative.patch_document("a", CONTRADICTION)
    cooperative.run_for(10)
    registry_backup = cooperative.take_registry_backup()
    cooperative.restore_backup("a", backup)
    start_agents(cooperative, "a")
    cooperative.confirm_document("a", create_document("a", [4], (), "b"))
    cooperative.run_for(15)
    cooperative.restore_registry(registry_backup)
    cooperative.run_for(30)
    assert cooperative.read_latest("a").assignment == {"x": 4}
    cooperative.check_promises()


@pytest.mark.parametrize("offline", ["", "b"])
def test_complete_backup_beside_a_restored_registry_gives_no_result_until_it_is_confirmed(offline):
    """The neighbour b joins after the backups, so only its own store shows what they lack."""
    cooperative = Cooperative(create_document("a", [1, 2], "b"))
    backup, registry_backup = cooperative.take_backup("a"), cooperative.take_registry_backup()
    channel = cooperative.read_latest("a").assignment["x"]
    cooperative.add_member(create_document("b", [channel], differs_from="a"))
    assert cooperative.wait_for_commit("b", 10)
    cooperative.read_statuses()
    for operator in offline:
        cooperative.stop_agent(operator)
    cooperative.restore_backup("a", backup)
    cooperative.restore_registry(registry_backup)
    start_agents(cooperative, "a")
    assert cooperative.is_frozen("a") and cooperative.read_latest("a") is None
    cooperative.confirm_document("a")
    start_agents(cooperative, offline)
    assert cooperative.read_latest("a").assignment == {"x": 3 - channel}
    assert cooperative.read_statuses() == {"solved"}
    cooperative.check_promises()


def test_save_from_before_the_first_epoch_reveals_a_lost_disk_to_the_next_leader():
    cooperative = Cooperative(create_document("a", [1]), create_document("b", [2]), is_solved=False)
    assert cooperative.read_latest("a").saved_revision == 1
    cooperative.lose_disk("a")
    cooperative.replace_leader()
    cooperative.start_agent("a")
    cooperative.start_batch()
    cooperative.run_for(60)
    assert cooperative.is_frozen("a")
    cooperative.confirm_document("a")
    assert cooperative.wait_for_commit("a", 30)
    cooperative.check_promises()
