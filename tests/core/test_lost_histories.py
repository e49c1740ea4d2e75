"""What members are told after the registry went back, alone or with a disk."""

from dataclasses import replace

import pytest

from chanmesh.core.leader.rows import RESTORED_KEY
from chanmesh.core.options import DEFAULT_AGENT_OPTIONS
from tests.core.test_diverged_histories import create_contradiction
from tests.core.test_replaced_stores import fill_disk
from tests.core.test_silent_rollback import create_cooperative, retune_and_stop
from tests.support.cooperative import LEADER, Cooperative, create_document, create_pair

RESTORED = {RESTORED_KEY: b""}


def mark_open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def find_result(cooperative, operator, epoch):
    return cooperative.agents[operator].agent.history.find_result(epoch)


@pytest.mark.parametrize("is_incumbent_offline", [False, True])
def test_newcomer_with_a_saved_document_takes_no_channel_after_a_restore(is_incumbent_offline):
    cooperative = Cooperative(create_document("b", [2]))
    cooperative.replace_registry(cooperative.cluster.registry | RESTORED)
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


def test_restarted_member_is_not_answered_before_its_restarted_neighbour():
    cooperative = create_cooperative()
    cooperative.patch_document("m", {"cells": {"x": {"shared_with": ["other"]}}})
    cooperative.read_statuses()
    for operator in cooperative.agents:
        cooperative.stop_agent(operator)
    cooperative.replace_leader()
    drivers = [cooperative.agents[operator] for operator in "mn"]
    for driver in drivers:
        driver.start()
    assert cooperative.run_until(lambda: drivers[1].agent.is_ready, 10)
    assert cooperative.run_until(lambda: drivers[0].agent.is_ready, 0.05)


@pytest.mark.parametrize(
    "leader_count", [1, pytest.param(2, marks=mark_open_bug("an earlier leader's epochs are 404"))]
)
def test_member_that_lists_an_offline_neighbour_has_the_first_epochs_of_a_new_leader(leader_count):
    cooperative = create_cooperative()
    for operator in "mn":
        cooperative.stop_agent(operator)
    epochs = []
    for _ in range(leader_count):
        cooperative.replace_leader()
        epochs.append(cooperative.read_latest("other").epoch)
    cooperative.start_agent("n")
    result = find_result(cooperative, "n", epochs[0])
    assert result and (result.assignment, result.unverified) == ({"x": 2}, ("m",))
    cooperative.check_promises()


def test_old_disk_that_replaces_a_full_one_is_checked_for_a_rollback():
    cooperative = create_cooperative()
    snapshot, old_disk = dict(cooperative.cluster.registry), dict(cooperative.agents["n"].store.rows)
    retune_and_stop(cooperative, "m", 2)
    cooperative.replace_registry(snapshot)
    cooperative.run_for(3)
    fill_disk(cooperative, "n")
    cooperative.run_for(1)
    cooperative.stop_agent("n", old_disk)
    cooperative.agents["n"].disk_full_until = 0.0
    cooperative.start_agent("n")
    cooperative.check_promises()


@mark_open_bug("a link that 0.5.0 left unverified does not show which disk is old")
def test_two_recovered_states_do_not_keep_conflicting_channels():
    cooperative = create_contradiction("a", "b")
    assert cooperative.read_latest("a").channels != cooperative.read_latest("b").channels


@mark_open_bug("no disk holds an epoch that an agent gave from memory")
def test_epoch_that_a_full_disk_reported_outlasts_a_lost_registry():
    cooperative = create_pair()
    fill_disk(cooperative, "a")
    cooperative.set_channels("b", [3])
    cooperative.wait_for_commit("b", 5)
    result = cooperative.read_latest("a")
    cooperative.stop_agent("a")
    cooperative.agents["a"].disk_full_until = 0.0
    cooperative.replace_registry(RESTORED)
    cooperative.start_agent("a")
    cooperative.run_for(10)
    assert find_result(cooperative, "a", result.epoch) == result


@pytest.mark.parametrize("marker", [RESTORED, {}], ids=["restore", "snapshot"])
def test_running_agent_keeps_the_epoch_that_its_full_disk_reported(marker):
    cooperative = create_pair()
    snapshot = cooperative.cluster.registry | marker
    fill_disk(cooperative, "a")
    cooperative.set_channels("b", [3])
    cooperative.run_for(5)
    result = cooperative.read_latest("a")
    cooperative.replace_registry(snapshot)
    cooperative.run_for(80)
    cooperative.stop_agent("a")
    cooperative.start_agent("a")
    assert find_result(cooperative, "a", result.epoch) == result
    cooperative.check_promises()


def test_result_from_memory_expires_with_the_history():
    options = replace(DEFAULT_AGENT_OPTIONS, history_length=2)
    cooperative = Cooperative(create_document("a", [1]), create_document("b", [2]), agent_options=options)
    fill_disk(cooperative, "a")
    cooperative.set_channels("b", [3])
    cooperative.run_for(5)
    epoch = cooperative.read_latest("a").epoch
    cooperative.run_for(80)
    for channel in (4, 5):
        assert find_result(cooperative, "a", epoch)
        cooperative.set_channels("a", [channel])
        cooperative.run_for(5)
    assert find_result(cooperative, "a", epoch) is None


@mark_open_bug("only the disk and the registry held the revision's number")
def test_revision_numbers_continue_after_a_lost_disk_and_registry():
    cooperative = create_pair()
    cooperative.patch_document("a", {"cells": {"private": {"channels": [9]}}})
    last_revision = cooperative.read_latest("a").saved_revision or cooperative.read_latest("a").revision
    cooperative.stop_agent("a", {})
    cooperative.replace_registry(RESTORED)
    cooperative.start_agent("a")
    cooperative.run_for(10)
    cooperative.clients.supply_lost_document("a")
    cooperative.run_for(10)
    assert cooperative.read_latest("a").revision > last_revision


@mark_open_bug("no other process has heard of the revision")
def test_revision_that_was_saved_in_a_partition_is_named_after_its_disk_is_lost():
    cooperative = create_pair()
    backup = cooperative.agents["a"].store.rows | RESTORED
    messages = cooperative.hold_messages("a", LEADER)
    cooperative.set_channels("a", [3])
    cooperative.run_for(2)
    cooperative.stop_agent("a", backup)
    messages.discard()
    cooperative.start_agent("a")
    assert cooperative.agents["a"].agent.get_status().lost_revisions == (2, 2)


def test_revision_that_the_leader_has_heard_of_is_named_after_a_failover_and_a_lost_disk():
    cooperative = create_pair()
    backup = cooperative.agents["a"].store.rows | RESTORED
    cooperative.stop_agent("b")
    cooperative.set_channels("a", [2])
    cooperative.run_for(0.1)
    cooperative.cluster.leader.crash()
    cooperative.stop_agent("a", backup)
    cooperative.cluster.elect_leader()
    cooperative.start_agent("a")
    cooperative.run_for(5)
    assert cooperative.agents["a"].agent.get_status().lost_revisions == (2, 2)


@pytest.mark.parametrize(
    "marker",
    [RESTORED, pytest.param({}, marks=mark_open_bug("a snapshot looks like a change of leader"))],
    ids=["restore", "snapshot"],
)
def test_old_registry_commits_no_cell_onto_the_channel_of_an_offline_member(marker):
    cooperative = create_cooperative()
    snapshot, updates = dict(cooperative.cluster.registry), cooperative.hold_messages(LEADER, "n")
    retune_and_stop(cooperative, "m", 3)
    cooperative.replace_registry(snapshot | marker)
    updates.discard()
    cooperative.set_channels("n", [3])
    cooperative.run_for(10)
    assert cooperative.read_latest("n").channels == {"x": 2}


def move_newcomer_beside_a_lost_admission(is_admitted):
    """As in loss seed 14300000898. Return the result of n, which is asked to take the channel of m."""
    cooperative = Cooperative(create_document("other", [7]))
    snapshot = dict(cooperative.cluster.registry)
    if is_admitted:
        cooperative.add_member(create_document("m", [2], differs_from="n"))
        assert cooperative.wait_for_commit("m", 10)
        assert cooperative.read_latest("m").channels == {"x": 2}
        cooperative.stop_agent("m")
    cooperative.stop_agent("other")
    cooperative.replace_registry(snapshot)
    cooperative.add_member(create_document("n", [1], "m"))
    assert cooperative.wait_for_commit("n", 10)
    cooperative.set_channels("n", [2])
    cooperative.run_for(10)
    return cooperative.read_latest("n")


def test_newcomer_lists_a_name_whose_admission_a_snapshot_may_have_lost():
    for is_admitted in (False, True):
        result = move_newcomer_beside_a_lost_admission(is_admitted)
        assert result.status != "solved" and result.unverified == ("m",)


@pytest.mark.parametrize(
    ("is_admitted", "expected"),
    [(False, 2), pytest.param(True, 1, marks=mark_open_bug("only the offline disk holds the admission"))],
)
def test_old_registry_commits_no_cell_onto_the_channel_of_a_member_that_it_lacks(is_admitted, expected):
    assert move_newcomer_beside_a_lost_admission(is_admitted).channels == {"x": expected}


def test_constraint_of_a_refuted_newcomer_is_named_again_after_a_restore():
    cooperative = Cooperative(create_document("a", [1], "b"))
    cooperative.add_member(create_document("b", [1], differs_from="a"))
    cooperative.run_for(5)
    cooperative.replace_registry(cooperative.cluster.registry | RESTORED)
    cooperative.run_for(30)
    assert cooperative.read_latest("a").excluded == ("b/a",)
    cooperative.check_promises()


def test_past_epochs_list_a_name_that_has_joined_again_before_the_member_returns():
    cooperative = Cooperative(create_document("n", [1, 2], "m"), create_document("other", [7]))
    snapshot, old_disk = dict(cooperative.cluster.registry), dict(cooperative.agents["n"].store.rows)
    channel = cooperative.read_latest("n").assignment["x"]
    cooperative.add_member(create_document("m", [channel], differs_from="n"))
    assert cooperative.wait_for_commit("m", 5)
    cooperative.read_latest("m")
    cooperative.stop_agent("m", {})
    cooperative.stop_agent("n", old_disk)
    cooperative.replace_registry(snapshot)
    epoch = cooperative.read_latest("other").epoch
    cooperative.start_agent("m")
    cooperative.clients.supply_lost_document("m")
    assert cooperative.wait_for_commit("m", 10)
    cooperative.start_agent("n")
    assert find_result(cooperative, "n", epoch).unverified == ("m",)
    cooperative.check_promises()


def test_listing_changes_no_result_that_a_lost_disk_gave_under_an_earlier_leader():
    cooperative = create_cooperative()
    old_disk = dict(cooperative.agents["n"].store.rows)
    cooperative.stop_agent("m")
    cooperative.replace_leader()
    result = cooperative.read_latest("n")
    assert result.status == "solved"
    cooperative.stop_agent("n", old_disk)
    cooperative.replace_leader()
    cooperative.start_agent("n")
    assert cooperative.read_latest("n").unverified == ("m",)
    assert find_result(cooperative, "n", result.epoch) in (result, None)
