"""P12 after a rollback of the registry that no connected member reveals, and its cost in a real failover."""

import pytest

from chanmesh.core.agent.storage.history import Entry, History
from chanmesh.core.leader import sessions
from chanmesh.core.leader.registry_state import RegistryState
from chanmesh.core.transaction import MemoryRows, Transaction
from chanmesh.errors import EpochUnavailableError
from chanmesh.testing.simulator.recorder import decode_message
from chanmesh.wire.control import Sync, Vote
from tests.support.cooperative import LEADER, Cooperative, create_document, create_star


def create_cooperative():
    """m/x = 1 differs from n/x = 2."""
    n = create_document("n", [2, 3, 4], "m")
    n["cells"]["x"]["current"] = 2
    return Cooperative(create_document("m", [1], differs_from="n"), n, create_document("other", [7]))


def retune_and_stop(cooperative, operator, channel):
    cooperative.set_channels(operator, [channel])
    assert cooperative.wait_for_commit(operator, 5)
    assert cooperative.read_latest(operator).assignment == {"x": channel}
    cooperative.stop_agent(operator)


def assert_lists_m(cooperative, channel):
    cooperative.run_for(5)
    result = cooperative.read_latest("n")
    assert (result.status, result.assignment, result.unverified) == ("incomplete", {"x": channel}, ("m",))


@pytest.mark.parametrize(
    "channel",
    [
        4,
        pytest.param(
            3, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="m has channel 3")
        ),
    ],
)
def test_change_beside_a_member_that_moved_in_a_lost_epoch_keeps_the_promises(channel):
    retune_n_after_a_lost_move_of_m(channel).check_promises()


def test_change_beside_a_member_that_moved_in_a_lost_epoch_lists_it():
    assert_lists_m(retune_n_after_a_lost_move_of_m(3), 3)


def retune_n_after_a_lost_move_of_m(channel):
    cooperative = create_cooperative()
    snapshot, updates = dict(cooperative.cluster.registry), cooperative.hold_messages(LEADER, "n")
    retune_and_stop(cooperative, "m", 3)
    cooperative.replace_registry(snapshot)
    updates.discard()
    cooperative.set_channels("n", [channel])
    cooperative.run_for(5)
    return cooperative


@pytest.mark.parametrize("has_old_disk", [False, True], ids=["stored vote", "old disk"])
def test_member_that_gave_up_its_channel_in_a_lost_epoch_lists_the_taker(has_old_disk):
    cooperative = create_cooperative()
    snapshot, old_disk = dict(cooperative.cluster.registry), dict(cooperative.agents["n"].store.rows)
    updates = cooperative.hold_messages(LEADER, "n")
    retune_and_stop(cooperative, "m", 2)
    if has_old_disk:
        cooperative.stop_agent("n", old_disk)
    cooperative.replace_registry(snapshot)
    updates.discard()
    if has_old_disk:
        cooperative.start_agent("n")
    assert_lists_m(cooperative, 2)
    cooperative.check_promises()


def test_member_that_returns_after_the_recovery_has_no_result_for_the_epochs_before_it():
    cooperative = create_cooperative()
    snapshot, updates = dict(cooperative.cluster.registry), cooperative.hold_messages(LEADER, "n")
    retune_and_stop(cooperative, "m", 2)
    cooperative.stop_agent("n")
    cooperative.replace_registry(snapshot)
    updates.discard()
    epoch = cooperative.read_latest("other").epoch
    cooperative.start_agent("m")
    cooperative.replace_leader()
    cooperative.start_agent("n")
    cooperative.run_for(5)
    with pytest.raises(EpochUnavailableError, match="not in the history"):
        cooperative.agents["n"].agent.get_result(epoch)
    cooperative.check_promises()


def test_third_member_reveals_a_rollback_of_the_registry_and_of_both_ends():
    cooperative = create_cooperative()
    snapshot = dict(cooperative.cluster.registry)
    old_disks = {operator: dict(cooperative.agents[operator].store.rows) for operator in "mn"}
    retune_and_stop(cooperative, "m", 2)
    lost_epoch = cooperative.read_latest("other").epoch
    cooperative.stop_agent("other")
    cooperative.start_agent("m")
    for operator, rows in old_disks.items():
        cooperative.stop_agent(operator, rows)
    cooperative.replace_registry(snapshot)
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
    cooperative = create_cooperative()
    cooperative.patch_document("m", {"cells": {"x": {"shared_with": ["other"]}}})
    cooperative.read_statuses()
    cooperative.stop_agent("other")
    snapshot = dict(cooperative.cluster.registry)
    old_disks = {operator: dict(cooperative.agents[operator].store.rows) for operator in "mn"}
    retune_and_stop(cooperative, "m", 2)
    cooperative.start_agent("m")
    for operator, rows in old_disks.items():
        cooperative.stop_agent(operator, rows)
    cooperative.replace_registry(snapshot)
    for operator in old_disks:
        cooperative.agents[operator].start()
    cooperative.run_for(10)
    cooperative.check_promises()


def test_consent_to_a_name_that_joined_in_a_lost_epoch_lists_it():
    cooperative = Cooperative(create_document("n", [1]))
    snapshot, updates = dict(cooperative.cluster.registry), cooperative.hold_messages(LEADER, "n")
    cooperative.add_member(create_document("m", [1], differs_from="n"))
    assert cooperative.wait_for_commit("m", 5)
    cooperative.read_latest("m")
    cooperative.stop_agent("m")
    cooperative.stop_agent("n", dict(cooperative.agents["n"].store.rows))
    cooperative.replace_registry(snapshot)
    updates.discard()
    cooperative.start_agent("n")
    cooperative.patch_document("n", {"cells": {"x": {"shared_with": ["m"]}}})
    assert_lists_m(cooperative, 1)


def test_failover_lists_an_offline_member_only_after_a_change_beside_it_and_until_it_returns():
    cooperative = create_cooperative()
    cooperative.stop_agent("m")
    cooperative.replace_leader()
    cooperative.patch_document("n", {"cells": {"private": {"channels": [9]}}})
    assert cooperative.wait_for_commit("n", 5)
    assert cooperative.read_latest("n").status == "solved"
    cooperative.patch_document("n", {"cells": {"private": None, "x": {"channels": [3]}}})
    assert_lists_m(cooperative, 3)
    cooperative.start_agent("m")
    assert cooperative.read_statuses() == {"solved"}
    cooperative.stop_agent("m")
    cooperative.set_channels("n", [4])
    assert cooperative.wait_for_commit("n", 1)
    assert cooperative.read_latest("n").status == "solved"
    cooperative.check_promises()


def test_restart_of_everything_changes_no_result():
    cooperative = create_cooperative()
    for operator in cooperative.agents:
        cooperative.stop_agent(operator)
    cooperative.replace_leader()
    for operator in ("n", "m", "other"):
        cooperative.start_agent(operator)
    for driver in cooperative.agents.values():
        assert {driver.agent.get_result(each.number).status for each in cooperative.history.epochs} == {
            "solved"
        }


def test_disk_that_is_replaced_after_its_first_sync_with_the_leader_is_checked_again():
    cooperative = create_cooperative()
    snapshot, old_disk = dict(cooperative.cluster.registry), dict(cooperative.agents["n"].store.rows)
    retune_and_stop(cooperative, "m", 2)
    cooperative.replace_registry(snapshot)
    cooperative.run_for(3)
    cooperative.stop_agent("n", old_disk)
    cooperative.start_agent("n")
    cooperative.check_promises()


def test_delayed_sync_of_an_earlier_start_takes_back_no_reported_epoch():
    cooperative = create_cooperative()
    cooperative.stop_agent("m")
    cooperative.stop_agent("n")
    cooperative.replace_leader()
    syncs = cooperative.hold_messages("n", LEADER, Sync)
    cooperative.start_agent("n")
    cooperative.stop_agent("n")
    syncs.discard()
    cooperative.start_agent("n")
    result = cooperative.read_latest("n")
    cooperative.cluster.leader.leader.receive("n", decode_message("n", LEADER, syncs.deliveries[0][1][-1]))
    cooperative.cluster.leader.request_step()
    cooperative.run_for(1)
    assert cooperative.read_latest("n").epoch > result.epoch
    assert cooperative.agents["n"].agent.get_result(result.epoch) == result


def test_vote_beside_an_offline_member_waits_no_longer_than_other_commits_after_a_failover(monkeypatch):
    monkeypatch.setattr(sessions, "SECONDS_PER_MEMBER", 5.0)  # Two sessions count as 20,000.
    cooperative = create_cooperative()
    cooperative.stop_agent("m")
    votes = cooperative.hold_messages("n", LEADER, Vote)
    cooperative.set_channels("n", [3])
    cooperative.run_for(0.1)
    assert votes.deliveries
    votes.discard()
    cooperative.replace_leader()
    assert cooperative.wait_for_commit("n", 4.5)
    assert_lists_m(cooperative, 3)
    cooperative.check_promises()


def create_hub_that_lists_its_neighbours():
    cooperative = create_star()
    for operator in "abch":
        cooperative.stop_agent(operator)
    cooperative.replace_leader()
    cooperative.start_agent("h")
    assert cooperative.read_latest("h").unverified == ("a", "b", "c")
    return cooperative


def test_neighbours_that_return_in_one_step_rewrite_the_list_of_a_hub_once(monkeypatch):
    cooperative, listers = create_hub_that_lists_its_neighbours(), []
    update_unconfirmed = RegistryState.update_unconfirmed

    def record_lister(registry, operator, *peers):
        listers.append(operator)
        update_unconfirmed(registry, operator, *peers)

    monkeypatch.setattr(RegistryState, "update_unconfirmed", record_lister)
    for operator in "abc":
        cooperative.agents[operator].start()
    cooperative.run_for(2)
    assert cooperative.read_latest("h").status == "solved"
    assert listers == ["h"]


def test_hub_acknowledges_its_lists_so_that_the_registry_drops_them():
    cooperative = create_hub_that_lists_its_neighbours()
    for operator in "abc":
        cooperative.start_agent(operator)
    cooperative.run_for(15)
    assert not [key for key in cooperative.cluster.registry if key.startswith("log/h/")]


def test_history_holds_each_listed_name_once_also_after_a_restart():
    transaction = Transaction(MemoryRows())
    history = History("h", transaction, 10)
    history.add_verdicts([(1, 0)])
    for epoch in (1, 2):
        history.append(Entry(epoch, 1, {}, unverified=tuple(f"op{index}" for index in range(epoch))))
    restarted = History("h", Transaction(MemoryRows(transaction.take_writes())), 10)
    for each in (history, restarted):
        assert each.find_result(1).unverified[0] is each.find_result(2).unverified[0]
