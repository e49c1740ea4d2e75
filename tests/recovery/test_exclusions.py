"""What the product does where the fault model leaves no copy of the truth. See docs/recovery.md."""

import pytest

from tests.support.cooperative import Cooperative, create_document, create_pair, create_separation
from tests.support.losses import (
    GRANTS,
    commit_patch,
    confirm_frozen_members,
    create_request,
    damage_store,
    fill_disk,
    find_result,
    start_agents,
)


def test_e1_store_that_loses_a_save_from_a_partition_resumes_with_the_revision_in_force():
    cooperative = create_pair()
    backup = cooperative.take_backup("a")
    messages = cooperative.hold_messages("a")
    cooperative.set_channels("a", [3])
    cooperative.run_for(2)
    cooperative.restore_backup("a", backup)
    messages.discard()
    start_agents(cooperative, "a")
    result = cooperative.read_latest("a")
    assert (result.status, result.revision, result.assignment) == ("solved", 1, {"x": 1})
    cooperative.check_promises()


def test_e2_stores_that_silently_go_back_with_the_registry_continue_from_their_old_state():
    cooperative = create_request()
    cooperative.read_statuses()
    backups = {operator: cooperative.take_backup(operator) for operator in "ab"}
    registry_backup = cooperative.take_registry_backup()
    commit_patch(cooperative, "a", GRANTS["accepted"])
    epoch = cooperative.read_latest("a").epoch
    for operator, backup in backups.items():
        cooperative.roll_back_store(operator, backup)
    cooperative.roll_back_registry(registry_backup)
    start_agents(cooperative, "ab")
    first, second = (cooperative.read_latest(operator) for operator in "ab")
    assert (first.revision, first.assignment, second.unbound) == (1, {"x": 1}, ("a",))
    assert first.epoch > epoch


@pytest.mark.parametrize("neighbour_fault", ["intact", "lost"])
def test_e2_store_shares_a_cell_again_if_no_link_remains_to_show_the_withdrawal(neighbour_fault):
    cooperative = Cooperative(create_document("a", [1], "b"), create_document("b", [3]))
    backup = cooperative.take_backup("a")
    commit_patch(cooperative, "a", {"cells": {"x": {"shared_with": None}}})
    cooperative.roll_back_store("a", backup)
    damage_store(cooperative, "b", neighbour_fault, None)
    cooperative.lose_registry()
    start_agents(cooperative, "ab")
    confirm_frozen_members(cooperative, "b")
    assert cooperative.read_latest("a").revision == 1
    assert cooperative.agents["b"].agent.links["a"].peer.declaration.cells == ("x",)


def test_x3_epoch_that_only_memory_held_is_unavailable_after_a_lost_registry():
    cooperative = create_pair()
    fill_disk(cooperative, "a")
    cooperative.set_channels("b", [3])
    assert cooperative.wait_for_commit("b", 5)
    result = cooperative.read_latest("a")
    cooperative.stop_agent("a")
    cooperative.agents["a"].disk_full_until = 0.0
    cooperative.lose_registry()
    start_agents(cooperative, "a")
    assert find_result(cooperative, "a", result.epoch) is None
    assert cooperative.read_latest("a").epoch > result.epoch


@pytest.mark.parametrize(("keeps_replica_files", "expected_revision"), [(False, 1), (True, 3)])
def test_x3_revision_numbers_restart_if_no_copy_has_them(keeps_replica_files, expected_revision):
    cooperative = create_pair()
    commit_patch(cooperative, "a", {"cells": {"private": {"channels": [9]}}})
    cooperative.lose_disk("a")
    cooperative.lose_registry(keeps_replica_files)
    start_agents(cooperative, "a")
    assert cooperative.confirm_document("a").revision == expected_revision
    cooperative.check_promises()


def test_x3_edited_constraint_is_unbound_if_both_disks_and_the_registry_are_lost():
    a = create_document("a", [1]) | {"constraints": {"k": create_separation("x", "b/x", 3)}}
    cooperative = Cooperative(
        a, create_document("b", [5]) | {"accepted": {"a/k": create_separation("x", "a/x", 3)}}
    )
    commit_patch(cooperative, "a", {"constraints": {"k": {"distance": 2}}})
    for operator in "ab":
        cooperative.lose_disk(operator)
    cooperative.lose_registry()
    start_agents(cooperative, "ab")
    confirm_frozen_members(cooperative, "ab")
    result = cooperative.read_latest("a")
    assert (result.status, result.unbound) == ("incomplete", ("k",))
    assert cooperative.agents["a"].agent.get_status().earlier_terms == {}


@pytest.mark.parametrize("was_admitted", [False, True])
def test_x4_newcomer_moves_beside_a_name_that_the_registry_lacks_and_lists_it(was_admitted):
    cooperative = Cooperative(create_document("other", [7]))
    snapshot = cooperative.take_registry_backup()
    if was_admitted:
        cooperative.add_member(create_document("m", [2], differs_from="n"))
        assert cooperative.wait_for_commit("m", 10)
        cooperative.stop_agent("m")
    cooperative.stop_agent("other")
    cooperative.roll_back_registry(snapshot)
    cooperative.add_member(create_document("n", [1], "m"))
    assert cooperative.wait_for_commit("n", 10)
    cooperative.set_channels("n", [2])
    cooperative.run_for(10)
    result = cooperative.read_latest("n")
    assert (result.status, result.channels, result.unverified) == ("incomplete", {"x": 2}, ("m",))
