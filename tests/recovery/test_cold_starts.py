"""A leader without continuity cannot tell a restart from a rollback. One with continuity lists nobody."""

import pytest

from chanmesh.errors import EpochUnavailableError
from chanmesh.testing.simulator.recorder import decode_message
from chanmesh.wire.control import Sync
from tests.support.cooperative import LEADER, Cooperative, create_document, create_pair, create_star
from tests.support.losses import (
    create_neighbours,
    damage_registry,
    find_result,
    retune_and_stop,
)


def retune_n_after_a_lost_move_of_m(channel):
    cooperative = create_neighbours()
    snapshot, updates = cooperative.take_registry_backup(), cooperative.hold_messages(LEADER, "n")
    retune_and_stop(cooperative, "m", 3)
    cooperative.roll_back_registry(snapshot)
    updates.discard()
    cooperative.set_channels("n", [channel])
    cooperative.run_for(5)
    return cooperative


@pytest.mark.parametrize(
    "channel",
    [
        4,
        3,
    ],
)
def test_change_beside_a_member_that_moved_in_a_lost_epoch_keeps_the_promises(channel):
    retune_n_after_a_lost_move_of_m(channel).check_promises()


def assert_lists_m(cooperative, channel):
    cooperative.run_for(5)
    result = cooperative.read_latest("n")
    assert (result.status, result.assignment, result.unverified) == ("incomplete", {"x": channel}, ("m",))


@pytest.mark.parametrize("has_old_disk", [False, True], ids=["stored vote", "old disk"])
def test_member_that_gave_up_its_channel_in_a_lost_epoch_lists_the_taker(has_old_disk):
    cooperative = create_neighbours()
    snapshot, old_disk = cooperative.take_registry_backup(), cooperative.take_backup("n")
    updates = cooperative.hold_messages(LEADER, "n")
    retune_and_stop(cooperative, "m", 2)
    if has_old_disk:
        cooperative.roll_back_store("n", old_disk)
    cooperative.roll_back_registry(snapshot)
    updates.discard()
    if has_old_disk:
        cooperative.start_agent("n")
    assert_lists_m(cooperative, 2)
    cooperative.check_promises()


def test_member_that_returns_after_the_recovery_has_no_result_for_the_epochs_before_it():
    cooperative = create_neighbours()
    snapshot, updates = cooperative.take_registry_backup(), cooperative.hold_messages(LEADER, "n")
    retune_and_stop(cooperative, "m", 2)
    cooperative.stop_agent("n")
    cooperative.roll_back_registry(snapshot)
    updates.discard()
    epoch = cooperative.read_latest("other").epoch
    cooperative.start_agent("m")
    cooperative.replace_leader(has_continuity=False)
    cooperative.start_agent("n")
    cooperative.run_for(5)
    with pytest.raises(EpochUnavailableError, match="not in the history"):
        cooperative.agents["n"].agent.get_result(epoch)
    cooperative.check_promises()


def test_third_member_reveals_a_rollback_of_the_registry_and_of_both_ends():
    cooperative = create_neighbours()
    snapshot = cooperative.take_registry_backup()
    old_disks = {operator: cooperative.take_backup(operator) for operator in "mn"}
    retune_and_stop(cooperative, "m", 2)
    lost_epoch = cooperative.read_latest("other").epoch
    cooperative.stop_agent("other")
    cooperative.start_agent("m")
    for operator, rows in old_disks.items():
        cooperative.roll_back_store(operator, rows)
    cooperative.roll_back_registry(snapshot)
    for operator in old_disks:
        cooperative.start_agent(operator)
    result, counters = cooperative.read_latest("m"), cooperative.cluster.leader.leader.counters
    assert result.epoch > lost_epoch
    assert (result.assignment, counters["new_history_count"]) == ({"x": 1}, 0)
    cooperative.start_agent("other")
    assert counters["new_history_count"] == 1
    assert cooperative.read_statuses() == {"solved"}
    cooperative.check_promises()


def test_member_beside_an_offline_neighbour_stays_protected_until_it_answers_again():
    """The registry and the disks of m and n lose the epoch in which m took the channel of n."""
    cooperative = create_neighbours()
    cooperative.patch_document("m", {"cells": {"x": {"shared_with": ["other"]}}})
    cooperative.read_statuses()
    cooperative.stop_agent("other")
    snapshot = cooperative.take_registry_backup()
    old_disks = {operator: cooperative.take_backup(operator) for operator in "mn"}
    retune_and_stop(cooperative, "m", 2)
    cooperative.start_agent("m")
    for operator, rows in old_disks.items():
        cooperative.roll_back_store(operator, rows)
    cooperative.roll_back_registry(snapshot)
    for operator in old_disks:
        cooperative.agents[operator].start()
    cooperative.run_for(10)
    cooperative.check_promises()


def test_consent_to_a_name_that_joined_in_a_lost_epoch_lists_it():
    cooperative = Cooperative(create_document("n", [1]))
    snapshot, updates = cooperative.take_registry_backup(), cooperative.hold_messages(LEADER, "n")
    cooperative.add_member(create_document("m", [1], differs_from="n"))
    assert cooperative.wait_for_commit("m", 5)
    cooperative.read_latest("m")
    cooperative.stop_agent("m")
    cooperative.stop_agent("n")
    cooperative.roll_back_registry(snapshot)
    updates.discard()
    cooperative.start_agent("n")
    cooperative.patch_document("n", {"cells": {"x": {"shared_with": ["m"]}}})
    assert_lists_m(cooperative, 1)


def test_failover_lists_no_offline_member():
    cooperative = create_neighbours()
    cooperative.stop_agent("m")
    cooperative.replace_leader()
    cooperative.set_channels("n", [3])
    assert cooperative.wait_for_commit("n", 5)
    assert cooperative.read_latest("n").status == "solved"
    cooperative.check_promises()


@pytest.mark.parametrize("ending", ["return", "confirmation"])
def test_cold_start_lists_and_protects_an_offline_member_until_its_record_is_certain(ending):
    cooperative = create_neighbours()
    cooperative.stop_agent("m")
    cooperative.replace_leader(has_continuity=False)
    cooperative.patch_document("n", {"cells": {"private": {"channels": [9]}}})
    assert cooperative.wait_for_commit("n", 10)
    cooperative.patch_document("n", {"cells": {"private": None}})
    assert_lists_m(cooperative, 2)
    cooperative.set_channels("n", [3])
    assert not cooperative.wait_for_commit("n", 10)
    if ending == "return":
        cooperative.start_agent("m")
    else:
        cooperative.confirm_registry()
    assert cooperative.wait_for_commit("n", 5)
    assert cooperative.read_latest("n").status == "solved"
    cooperative.check_promises()


def test_restart_of_everything_changes_no_result():
    cooperative = create_neighbours()
    for operator in cooperative.agents:
        cooperative.stop_agent(operator)
    cooperative.replace_leader(has_continuity=False)
    for operator in ("n", "m", "other"):
        cooperative.start_agent(operator)
    cooperative.read_statuses()
    for driver in cooperative.agents.values():
        assert {driver.agent.get_result(each.number).status for each in cooperative.history.epochs} == {
            "solved"
        }


def test_disk_that_is_replaced_after_its_first_sync_with_the_leader_is_checked_again():
    cooperative = create_neighbours()
    snapshot, old_disk = cooperative.take_registry_backup(), cooperative.take_backup("n")
    retune_and_stop(cooperative, "m", 2)
    cooperative.roll_back_registry(snapshot)
    cooperative.run_for(3)
    cooperative.roll_back_store("n", old_disk)
    cooperative.start_agent("n")
    cooperative.check_promises()


def test_delayed_sync_of_an_earlier_start_takes_back_no_reported_epoch():
    cooperative = create_neighbours()
    cooperative.stop_agent("m")
    cooperative.stop_agent("n")
    cooperative.replace_leader(has_continuity=False)
    syncs = cooperative.hold_messages("n", LEADER, Sync)
    cooperative.start_agent("n")
    cooperative.stop_agent("n")
    syncs.discard()
    cooperative.start_agent("n")
    result = cooperative.read_latest("n")
    cooperative.cluster.leader.leader.receive("n", decode_message("n", LEADER, syncs.deliveries[0][1][-1]))
    cooperative.cluster.leader.request_step()
    cooperative.run_for(1)
    assert cooperative.read_latest("n").epoch >= result.epoch
    assert cooperative.agents["n"].agent.get_result(result.epoch) == result


def create_hub_that_lists_its_neighbours():
    cooperative = create_star()
    for operator in "abch":
        cooperative.stop_agent(operator)
    cooperative.replace_leader(has_continuity=False)
    cooperative.start_agent("h")
    assert cooperative.read_latest("h").unverified == ("a", "b", "c")
    return cooperative


def test_hub_acknowledges_its_lists_so_that_the_registry_drops_them():
    cooperative = create_hub_that_lists_its_neighbours()
    for operator in "abc":
        cooperative.start_agent(operator)
    cooperative.run_for(15)
    assert not [key for key in cooperative.cluster.registry if key.startswith("log/h/")]


@pytest.mark.parametrize("has_failover", [False, True])
def test_restarted_member_is_solved_beside_an_offline_neighbour(has_failover):
    cooperative = create_pair()
    cooperative.stop_agent("b")
    cooperative.stop_agent("a")
    if has_failover:
        cooperative.replace_leader()
    cooperative.start_agent("a")
    cooperative.cluster.leader.request_solve(is_cold=False)
    cooperative.run_for(600)
    result = cooperative.read_latest("a")
    assert (result.status, result.unverified) == ("solved", ())


def test_epochs_before_the_answer_list_the_neighbours_that_the_answer_lists():
    cooperative = Cooperative(create_document("a", [1], "bh"), create_document("h", [3]))
    for operator in "ah":
        cooperative.stop_agent(operator)
    cooperative.add_member(create_document("b", [2]))
    assert cooperative.wait_for_commit("b", 10)
    cooperative.replace_leader(has_continuity=False)
    epoch = cooperative.read_latest("b").epoch
    cooperative.patch_document("b", {"cells": {"x": {"shared_with": ["a"]}}})
    assert cooperative.wait_for_commit("b", 10)
    cooperative.start_agent("a")
    assert cooperative.agents["a"].agent.get_result(epoch).unverified == ("b", "h")
    cooperative.check_promises()


@pytest.mark.parametrize("is_registry_old", [False, True])
def test_listed_epoch_is_not_solved_after_a_disk_goes_back(is_registry_old):
    """As in loss seed 15111000263."""
    cooperative = create_neighbours()
    for operator in "mn":
        cooperative.stop_agent(operator)
    old_disk = cooperative.take_backup("n")
    cooperative.replace_leader(has_continuity=False)
    epoch, snapshot = cooperative.read_latest("other").epoch, cooperative.take_registry_backup()
    cooperative.stop_agent("other")
    cooperative.start_agent("n")
    cooperative.run_for(10)
    reported = find_result(cooperative, "n", epoch)
    if reported.unverified != ("m",):
        pytest.fail(f"{reported} does not list m")
    cooperative.roll_back_store("n", old_disk)
    if is_registry_old:
        cooperative.roll_back_registry(snapshot)
    for operator in "mn":
        cooperative.start_agent(operator)
    cooperative.run_for(10)
    assert find_result(cooperative, "n", epoch) in (reported, None)


def test_member_has_no_result_for_the_epochs_between_two_cold_starts_that_it_missed():
    """The registry may have lost an answer, by which another disk of n gave a result for them."""
    cooperative = create_neighbours()
    for operator in "mn":
        cooperative.stop_agent(operator)
    cooperative.replace_leader(has_continuity=False)
    epoch = cooperative.read_latest("other").epoch
    cooperative.replace_leader(has_continuity=False)
    for operator in "mn":
        cooperative.start_agent(operator)
    cooperative.run_for(10)
    assert find_result(cooperative, "n", epoch) is None


def test_restarted_member_is_not_answered_before_its_restarted_neighbour():
    cooperative = create_neighbours()
    cooperative.patch_document("m", {"cells": {"x": {"shared_with": ["other"]}}})
    cooperative.read_statuses()
    for operator in cooperative.agents:
        cooperative.stop_agent(operator)
    cooperative.replace_leader(has_continuity=False)
    drivers = [cooperative.agents[operator] for operator in "mn"]
    for driver in drivers:
        driver.start()
    assert cooperative.run_until(lambda: drivers[1].agent.is_ready, 10)
    assert cooperative.run_until(lambda: drivers[0].agent.is_ready, 0.05)


@pytest.mark.parametrize("leader_count", [1, 2])
def test_member_that_lists_an_offline_neighbour_has_the_first_epochs_of_the_last_leader(leader_count):
    cooperative = create_neighbours()
    for operator in "mn":
        cooperative.stop_agent(operator)
    epochs = []
    for _ in range(leader_count):
        cooperative.replace_leader(has_continuity=False)
        epochs.append(cooperative.read_latest("other").epoch)
    cooperative.start_agent("n")
    result = find_result(cooperative, "n", epochs[-1])
    assert result and (result.assignment, result.unverified) == ({"x": 2}, ("m",))
    cooperative.check_promises()


@pytest.mark.parametrize("registry_fault", ["restored", "rolled back"])
def test_old_registry_commits_no_cell_onto_the_channel_of_an_offline_member(registry_fault):
    cooperative = create_neighbours()
    snapshot, updates = cooperative.take_registry_backup(), cooperative.hold_messages(LEADER, "n")
    retune_and_stop(cooperative, "m", 3)
    damage_registry(cooperative, registry_fault, snapshot)
    updates.discard()
    cooperative.set_channels("n", [3])
    cooperative.run_for(10)
    assert cooperative.read_latest("n").channels == {"x": 2}


def move_newcomer_beside_a_lost_admission(is_admitted):
    """As in loss seed 14300000898. Return the result of n, which is asked to take the channel of m."""
    cooperative = Cooperative(create_document("other", [7]))
    snapshot = cooperative.take_registry_backup()
    if is_admitted:
        cooperative.add_member(create_document("m", [2], differs_from="n"))
        assert cooperative.wait_for_commit("m", 10)
        assert cooperative.read_latest("m").channels == {"x": 2}
        cooperative.stop_agent("m")
    cooperative.stop_agent("other")
    cooperative.roll_back_registry(snapshot)
    cooperative.add_member(create_document("n", [1], "m"))
    assert cooperative.wait_for_commit("n", 10)
    cooperative.set_channels("n", [2])
    cooperative.run_for(10)
    return cooperative.read_latest("n")


def test_newcomer_lists_a_name_whose_admission_a_snapshot_may_have_lost():
    for is_admitted in (False, True):
        result = move_newcomer_beside_a_lost_admission(is_admitted)
        assert result.status != "solved" and result.unverified == ("m",)


def test_past_epochs_list_a_name_that_has_joined_again_before_the_member_returns():
    cooperative = Cooperative(create_document("n", [1, 2], "m"), create_document("other", [7]))
    snapshot, old_disk = cooperative.take_registry_backup(), cooperative.take_backup("n")
    channel = cooperative.read_latest("n").assignment["x"]
    cooperative.add_member(create_document("m", [channel], differs_from="n"))
    assert cooperative.wait_for_commit("m", 5)
    cooperative.read_latest("m")
    cooperative.lose_disk("m")
    cooperative.roll_back_store("n", old_disk)
    cooperative.roll_back_registry(snapshot)
    epoch = cooperative.read_latest("other").epoch
    cooperative.start_agent("m")
    cooperative.confirm_document("m", defers_offline=True)
    assert cooperative.wait_for_commit("m", 10)
    cooperative.start_agent("n")
    assert find_result(cooperative, "n", epoch).unverified == ("m",)
    cooperative.check_promises()


def test_listing_changes_no_result_that_a_lost_disk_gave_under_an_earlier_leader():
    cooperative = create_neighbours()
    old_disk = cooperative.take_backup("n")
    cooperative.stop_agent("m")
    cooperative.replace_leader()
    result = cooperative.read_latest("n")
    assert result.status == "solved"
    cooperative.roll_back_store("n", old_disk)
    cooperative.replace_leader(has_continuity=False)
    cooperative.start_agent("n")
    assert cooperative.read_latest("n").unverified == ("m",)
    assert find_result(cooperative, "n", result.epoch) in (result, None)


def test_result_of_a_cold_start_is_the_same_after_a_crash_and_a_revocation():
    """The answer that completed it is no longer in the log, so the store must not lose that result."""
    cooperative = create_pair()
    cooperative.replace_leader(has_continuity=False)
    cooperative.run_for(5)
    epoch = cooperative.agents["a"].agent.session.certainty_epoch
    expected = find_result(cooperative, "a", epoch)
    cooperative.stop_agent("a")
    cooperative.cluster.revoke_member("a")
    cooperative.cluster.enrol_member("a")
    cooperative.start_agent("a")
    assert find_result(cooperative, "a", epoch) == expected is not None


def test_confirmation_ends_the_listing_of_a_name_that_never_joined():
    cooperative = Cooperative(create_document("a", [1], ["future"]))
    cooperative.stop_agent("a")
    cooperative.replace_leader(has_continuity=False)
    cooperative.start_agent("a")
    cooperative.run_for(15)
    assert cooperative.read_latest("a").unverified == ("future",)
    cooperative.confirm_registry()
    cooperative.run_for(5)
    assert cooperative.read_latest("a").status == "solved"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="another disk may have given a result")
def test_intact_member_reports_an_epoch_between_two_missed_cold_starts():
    cooperative = create_neighbours()
    cooperative.stop_agent("n")
    cooperative.replace_leader(has_continuity=False)
    cooperative.set_channels("other", [7])
    epoch = cooperative.read_latest("other").epoch
    cooperative.replace_leader(has_continuity=False)
    cooperative.start_agent("n")
    cooperative.run_for(10)
    if cooperative.read_latest("n").epoch < epoch:
        pytest.fail(f"n has not applied epoch {epoch}")
    assert find_result(cooperative, "n", epoch) is not None
