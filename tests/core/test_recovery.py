"""What agents keep and answer after a lost disk, a restored store or a restored registry."""

import pytest

from chanmesh.core.agent.storage import rows as agent_rows
from chanmesh.core.leader import rows as registry_rows
from chanmesh.errors import UndecidedError
from chanmesh.model.parsing import parse_document
from chanmesh.wire.control import Sync, Vote
from chanmesh.wire.peer import Frame
from tests.support.cooperative import (
    LEADER,
    Cooperative,
    create_document,
    create_pair,
    create_separation,
    create_star,
)


def test_restored_registry_keeps_the_constraints_of_an_offline_operator():
    alder = create_document("alder", [5]) | {"constraints": {"k": create_separation("x", "birch/x", 2)}}
    birch = create_document("birch", [5, 8, 20], ["alder", "cedar"])
    birch["cells"]["x"] |= {"current": 8, "preferred": [5]}
    cooperative = Cooperative(alder, birch, create_document("cedar", [8]))
    cooperative.stop_agent("alder")
    cooperative.replace_registry(cooperative.cluster.registry | {registry_rows.RESTORED_KEY: b""})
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


def restore_revision_1(marker):
    """Return a cooperative in which revision 2 of a is in force, and a starts from a copy of revision 1."""
    cooperative = create_pair()
    backup = cooperative.agents["a"].store.rows | marker
    cooperative.set_channels("a", [3])
    cooperative.run_for(1)
    cooperative.stop_agent("a", backup)
    updates = cooperative.hold_messages(LEADER, "a")
    cooperative.start_agent("a")
    return cooperative, updates


def test_restored_store_saves_nothing_until_it_knows_the_next_revision_number():
    cooperative, updates = restore_revision_1({agent_rows.RESTORED_KEY: b""})
    driver, document = cooperative.agents["a"], parse_document(cooperative.documents["a"])
    with pytest.raises(UndecidedError, match="nothing was saved"):
        driver.save_document(document)
    updates.release()
    cooperative.run_for(1)
    assert driver.save_document(document) == 3
    assert cooperative.wait_for_commit("a", 2)
    cooperative.check_promises()


def test_old_disk_that_reuses_a_revision_number_saves_the_replacement_again():
    cooperative, updates = restore_revision_1({})
    assert cooperative.agents["a"].save_document(parse_document(cooperative.documents["a"])) == 2
    updates.release()
    cooperative.run_for(3)
    result = cooperative.read_latest("a")
    assert (result.status, result.revision) == ("solved", 3)
    cooperative.check_promises()


def test_store_that_missed_only_link_updates_keeps_its_channels_without_its_neighbour():
    cooperative = create_pair()
    for _ in range(14):
        cooperative.patch_document("a", {})
    cooperative.run_for(1)
    backup = dict(cooperative.agents["a"].store.rows)
    cooperative.set_channels("b", [3])
    cooperative.run_for(15)
    cooperative.stop_agent("a", backup)
    cooperative.hold_messages("b", "a")
    cooperative.start_agent("a")
    result = cooperative.read_latest("a")
    assert (result.revision, result.assignment, result.unverified) == (15, {"x": 1}, ("b",))


def test_reported_epoch_is_still_served_after_a_power_loss():
    cooperative = create_pair()
    for channel in (3, 4):
        cooperative.set_channels("b", [channel])
        cooperative.run_for(0.2)
    reported = [cooperative.agents["a"].agent.get_result(epoch) for epoch in (2, 3)]
    cooperative.stop_agent("a")
    cooperative.set_channels("b", [5])
    cooperative.start_agent("a")
    assert [cooperative.agents["a"].agent.get_result(epoch) for epoch in (2, 3)] == reported


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_hub_rejoins_while_neighbours_are_offline_and_honours_their_constraints(disk):
    leaves = [create_document(name, [channel], differs_from="h") for channel, name in enumerate("abc", 1)]
    cooperative = Cooperative(create_document("h", [2, 3, 4], "abc"), *leaves)
    backup = dict(cooperative.agents["h"].store.rows) if disk == "old" else {}
    cooperative.set_channels("a", [0])
    cooperative.run_for(15)
    for operator in "bc":
        cooperative.stop_agent(operator)
    cooperative.stop_agent("h", backup)
    cooperative.start_agent("h")
    cooperative.clients.supply_lost_document("h")
    cooperative.run_for(2)
    assert cooperative.read_latest("h").assignment == {"x": 4}
    cooperative.set_channels("a", [4])
    assert not cooperative.wait_for_commit("a", 5)
    assert set(cooperative.agents["a"].agent.get_status().waiting_for) & {"b", "c"}
    cooperative.check_promises()
    assert cooperative.list_refuted() == "a"


def test_hub_waits_for_the_only_neighbour_that_knows_one_of_its_channels():
    cooperative = create_star()
    cooperative.set_channels("c", [2])  # The document's `current` no longer tells the hub's channel.
    assert cooperative.wait_for_commit("c", 5)
    cooperative.stop_agent("c")
    cooperative.stop_agent("h", rows={})
    cooperative.start_agent("h")
    cooperative.clients.supply_lost_document("h")
    assert not cooperative.wait_for_commit("h", 5)
    assert cooperative.agents["h"].agent.get_status().waiting_for == ("c",)
    cooperative.check_promises()
    assert cooperative.read_statuses() == {"solved"}


def test_member_that_lost_its_disk_with_the_registry_waits_for_its_neighbours_to_report():
    b = create_document("b", [1, 2], "a")
    b["cells"]["x"]["preferred"] = [1]
    cooperative = Cooperative(create_document("a", [1], differs_from="b"), b)
    cooperative.stop_agent("a")
    cooperative.stop_agent("b", rows={})
    cooperative.replace_registry({registry_rows.RESTORED_KEY: b""})
    cooperative.start_agent("b")
    cooperative.clients.supply_lost_document("b")
    assert not cooperative.wait_for_commit("b", 1)
    cooperative.start_agent("a")
    assert cooperative.wait_for_commit("b", 5)
    assert not any(each.deferred for epoch in cooperative.history.epochs for each in epoch.in_force.values())
    assert cooperative.read_latest("b").assignment == {"x": 2}
    cooperative.check_promises()


def test_intact_members_recover_from_a_lost_registry_without_an_attempt():
    cooperative = create_star()
    cooperative.replace_registry({registry_rows.RESTORED_KEY: b""})
    cooperative.network.sent.clear()
    assert cooperative.read_statuses() == {"solved"}
    assert all(LEADER in (sender, receiver) for sender, receiver, _ in cooperative.network.sent)
    assert not cooperative.list_messages(Vote)


def test_name_that_never_was_a_member_is_unverified_after_a_lost_registry_and_pins_nothing():
    cooperative = Cooperative(create_document("a", [1], ["typo"]))
    cooperative.replace_registry({registry_rows.RESTORED_KEY: b""})
    cooperative.run_for(5)
    cooperative.set_channels("a", [2])
    assert cooperative.wait_for_commit("a", 1)
    assert cooperative.read_latest("a").unverified == ("typo",)
    cooperative.patch_document("a", {"cells": {"x": {"shared_with": []}}})
    cooperative.run_for(2)
    assert cooperative.read_latest("a").status == "solved"


def test_refuted_repair_of_a_lost_state_is_repeated_only_once_its_proof_ends():
    cooperative = Cooperative(create_document("a", [1, 2], "b", "b"), create_document("b", [2], "a"))
    old_disk = dict(cooperative.agents["a"].store.rows)
    cooperative.set_channels("b", [1])
    cooperative.run_for(5)
    cooperative.stop_agent("a", old_disk)
    cooperative.stop_agent("b", {})
    votes = cooperative.hold_messages("a", LEADER, Vote)
    cooperative.start_agent("a")
    cooperative.start_agent("b")
    cooperative.run_for(5)
    contradictory = create_document("b", [1], "a") | {"constraints": {"k": create_separation("x", "a/x", 5)}}
    cooperative.agents["b"].agent.save_document(parse_document(contradictory))
    cooperative.agents["b"].request_step()
    cooperative.run_for(10)
    votes.discard()
    cooperative.run_for(120)
    assert cooperative.list_refuted() == "a"
    attempts = {frame.attempt for frame in cooperative.list_messages(Frame)}
    cooperative.run_for(300)
    assert {frame.attempt for frame in cooperative.list_messages(Frame)} == attempts
    cooperative.patch_document("b", {"constraints": {"k": None}})
    cooperative.run_for(30)
    assert cooperative.read_statuses() == {"solved"}


def test_restored_commit_that_a_later_history_undid_takes_no_state_from_an_intact_disk():
    cooperative = create_pair()
    earlier = dict(cooperative.cluster.registry)
    updates = cooperative.hold_messages(LEADER, "a")
    cooperative.patch_document("a", {"cells": {"y": {"channels": [7]}}})
    cooperative.run_for(1)
    later = dict(cooperative.cluster.registry)
    assert later != earlier
    cooperative.set_channels("a", [2])
    updates.discard()
    for rows in (earlier, later):
        cooperative.replace_registry(rows | {registry_rows.RESTORED_KEY: b""})
        cooperative.run_for(15)
        result = cooperative.read_latest("a")
        assert (result.status, result.channels) == ("unsatisfiable", {"x": 1})


def test_replacement_survives_a_restart_after_a_delayed_sync_of_the_lost_disk():
    cooperative = create_pair()
    syncs = cooperative.hold_messages("a", LEADER)
    cooperative.set_channels("a", [3])
    cooperative.run_for(1)
    delayed_sync = cooperative.list_messages(Sync)[-1]
    assert delayed_sync.saved.number == 2
    cooperative.stop_agent("a", {})
    syncs.discard()
    cooperative.start_agent("a")
    later_syncs = cooperative.hold_messages("a", LEADER)
    cooperative.agents["a"].save_document(parse_document(create_document("a", [4], (), "b")), lambda: None)
    cooperative.run_for(1)
    cooperative.stop_agent("a")
    later_syncs.discard()
    cooperative.cluster.leader.leader.receive("a", delayed_sync)
    cooperative.cluster.leader.request_step()
    cooperative.run_for(2)
    cooperative.start_agent("a")
    cooperative.run_for(15)
    assert cooperative.read_latest("a").assignment == {"x": 4}


def test_pruned_revision_that_a_restored_registry_revives_is_not_lost():
    cooperative = create_pair()
    backup = dict(cooperative.cluster.registry)
    cooperative.set_channels("a", [3])
    cooperative.run_for(5)
    votes = cooperative.hold_messages("a", LEADER, Vote)
    cooperative.stop_agent("a")
    cooperative.cluster.leader.remove_member("a")
    cooperative.run_for(1)
    cooperative.start_agent("a")
    cooperative.run_for(10)
    assert cooperative.agents["a"].agent.in_force is None
    cooperative.replace_registry(backup | {registry_rows.RESTORED_KEY: b""})
    votes.discard()
    cooperative.run_for(30)
    assert cooperative.read_latest("a").assignment == {"x": 3}


@pytest.mark.parametrize("is_shared_first", [False, True])
def test_newcomer_after_a_restore_takes_no_channel_from_a_member_that_shares_it(is_shared_first):
    cooperative = Cooperative(create_document("b", [2]))
    cooperative.replace_registry(cooperative.cluster.registry | {registry_rows.RESTORED_KEY: b""})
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
    assert cooperative.read_latest("b").unverified == ("n",)
    cooperative.clients.save_document(create_document("n", [2], "b", "b"))
    cooperative.run_for(10)
    assert cooperative.list_refuted() == "n"
    assert cooperative.read_latest("b").assignment == {"x": 2}
    cooperative.clients.save_document(create_document("n", [3], "b", "b"))
    cooperative.run_for(10)
    assert cooperative.read_statuses() == {"solved"}


def test_lost_state_is_regained_beside_a_lost_member_that_it_named_but_had_no_link_to():
    cooperative = Cooperative(create_document("a", [1, 2], "bc"), create_document("c", [2], "a", "a"))
    old_disk = dict(cooperative.agents["a"].store.rows)
    cooperative.set_channels("c", [1])
    cooperative.run_for(5)
    votes = cooperative.hold_messages("a", LEADER, Vote)
    cooperative.stop_agent("a", old_disk)
    cooperative.start_agent("a")
    cooperative.stop_agent("a")
    votes.discard()
    cooperative.add_member(create_document("b", [4], "a"))
    cooperative.run_for(5)
    cooperative.stop_agent("b", {})
    cooperative.start_agent("b")
    cooperative.start_agent("a")
    cooperative.run_for(30)
    assert cooperative.read_latest("a").assignment == {"x": 2}
