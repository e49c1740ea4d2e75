"""After a lost registry, the stores and the records can be of different histories. Nobody loses channels."""

import pytest
from msgspec.msgpack import decode, encode
from msgspec.structs import replace

from chanmesh.core.agent.attempt.overlay import LinkOverlay
from chanmesh.core.agent.link.state import LinkState
from chanmesh.core.leader.rows import RESTORED_KEY
from chanmesh.wire.control import Presence, Vote
from chanmesh.wire.peer import AttemptId, AttemptKind, CopyReply, Frame, LinkHandshake, NonceMessage
from tests.support.cooperative import (
    CONTRADICTION,
    LEADER,
    Cooperative,
    create_document,
    create_pair,
    create_separation,
)

RESTORED = {RESTORED_KEY: b""}


def remove_link_epochs(cooperative):
    """Leave the links as a recovery on 0.5.0 does, so that no copy reveals an old disk."""
    for driver in [each for each in cooperative.agents.values() if each.is_running]:
        for peer, link in list(driver.agent.links.items()):
            driver.agent.links.put(peer, replace(link, peer_epoch=0, state=LinkState.UNVERIFIED))
        driver.request_step()
        cooperative.run_for(0.1)
        driver.store.sync()


def restore_contradicting_disk(stale, intact):
    """The old disk of `stale` holds the only channel of `intact`. c has to avoid that channel too."""
    channels = {stale: [1], intact: [2]}
    cooperative = Cooperative(
        create_document("a", channels["a"], "c", "b"),
        create_document("b", channels["b"], "ac"),
        create_document("c", [7], (), stale),
    )
    backup = dict(cooperative.agents[stale].store.rows)
    for operator, channel in ((stale, 3), (intact, 1)):
        cooperative.set_channels(operator, [channel])
        assert cooperative.wait_for_commit(operator, 1)
    cooperative.run_for(1)
    cooperative.stop_agent(stale, backup)
    remove_link_epochs(cooperative)
    cooperative.replace_registry(RESTORED)
    return cooperative


def create_contradiction(stale, intact):
    cooperative = restore_contradicting_disk(stale, intact)
    cooperative.start_agent(stale)
    cooperative.run_for(30)
    return cooperative


@pytest.mark.parametrize(("stale", "intact"), ["ab", "ba"])
def test_contradictory_states_keep_their_channels_and_list_each_other(stale, intact):
    cooperative = create_contradiction(stale, intact)
    results = [cooperative.read_latest(name) for name in (stale, intact, "c")]
    assert [(each.status, each.channels, each.unverified) for each in results] == [
        ("unsatisfiable", {"x": 1}, (intact,)),
        ("incomplete", {"x": 1}, (stale,)),
        ("solved", {"x": 7}, ()),
    ]
    cooperative.set_channels("c", [1])
    assert not cooperative.wait_for_commit("c", 10)
    cooperative.check_promises()
    first_epoch = cooperative.history.epochs[-1].history_id[0]
    for (operator, epoch), (result,) in cooperative.history.results.items():
        assert result.unverified or operator == "c" or epoch < first_epoch


@pytest.mark.parametrize("operator", "ab")
def test_suspended_link_binds_again_once_either_end_ends_the_contradiction(operator):
    cooperative = create_contradiction("a", "b")
    cooperative.set_channels(operator, [3])
    cooperative.run_for(10)
    assert cooperative.read_statuses() == {"solved"}
    cooperative.check_promises()


def test_suspension_gets_a_verdict_while_the_revision_also_defers_an_offline_name():
    cooperative = restore_contradicting_disk("a", "b")
    cooperative.stop_agent("b")
    cooperative.start_agent("a")
    cooperative.patch_document("a", {"cells": {"x": {"channels": [1], "shared_with": ["c", "unknown"]}}})
    assert cooperative.wait_for_commit("a", 10)
    cooperative.run_for(5)
    cooperative.start_agent("b")
    cooperative.run_for(30)
    assert cooperative.list_refuted() == "a"


def test_suspended_link_is_still_listed_after_another_lost_registry():
    cooperative = create_contradiction("a", "b")
    cooperative.replace_registry(RESTORED)
    cooperative.run_for(30)
    assert [cooperative.read_latest(name).unverified for name in "ab"] == [("b",), ("a",)]
    assert cooperative.list_refuted() == "a"
    cooperative.check_promises()


def test_store_applies_its_missed_commit_that_a_restored_registry_holds():
    cooperative = create_pair()
    cooperative.read_latest("a")
    updates = cooperative.hold_messages(LEADER, "a")
    cooperative.set_channels("a", [3])
    cooperative.run_for(1)
    backup = cooperative.cluster.registry | RESTORED
    cooperative.patch_document("a", CONTRADICTION)
    cooperative.replace_registry(RESTORED)
    updates.discard()
    assert cooperative.run_until(lambda: cooperative.agents["a"].agent.get_status().state == "recovering", 10)
    cooperative.replace_registry(backup)
    cooperative.run_for(15)
    assert cooperative.read_latest("a").channels == {"x": 3}
    cooperative.check_promises()


def test_restored_registry_does_not_revive_a_state_whose_revocation_the_store_applied():
    cooperative = create_pair()
    backup = cooperative.cluster.registry | RESTORED
    cooperative.patch_document("a", CONTRADICTION)
    cooperative.run_for(5)
    cooperative.stop_agent("a")
    cooperative.cluster.leader.remove_member("a")
    cooperative.run_for(1)
    cooperative.start_agent("a")
    cooperative.replace_registry(backup)
    cooperative.run_for(15)
    assert list(cooperative.history.epochs[-1].in_force) == ["b"]


def test_missed_creation_of_a_link_pins_the_own_end_although_it_was_only_assumed_before():
    cooperative = Cooperative(create_document("a", [1], "n"))
    cooperative.replace_registry(RESTORED)
    cooperative.run_for(10)
    assert cooperative.read_latest("a").unverified == ("n",)
    cooperative.cluster.add_agent("n")
    cooperative.run_for(10)
    updates = cooperative.hold_messages(LEADER, "a")
    cooperative.clients.save_document(create_document("n", [2], (), "a"))
    assert cooperative.wait_for_commit("n", 5)
    cooperative.read_latest("n")
    cooperative.stop_agent("n")
    cooperative.replace_registry(RESTORED)
    updates.discard()
    cooperative.set_channels("a", [2])
    assert not cooperative.wait_for_commit("a", 30)
    cooperative.check_promises()


def test_copy_that_arrives_between_a_vote_and_its_commit_does_not_outlive_the_commit():
    cooperative = Cooperative(create_document("a", [1, 3], "b"), create_document("b", [2], (), "a"))
    old_disk = dict(cooperative.agents["a"].store.rows)
    old = cooperative.read_latest("a").assignment["x"]
    cooperative.patch_document("a", {})
    cooperative.run_for(1)
    backup = cooperative.cluster.registry | RESTORED
    cooperative.set_channels("b", [old])
    cooperative.run_for(5)
    cooperative.stop_agent("a", old_disk)
    cooperative.replace_registry(backup)
    copies, _ = cooperative.hold_messages("b", "a", CopyReply), cooperative.hold_messages("b", "a")
    votes = cooperative.hold_messages("a", LEADER, Vote)
    cooperative.start_agent("a")
    cooperative.clients.supply_lost_document("a")
    assert cooperative.run_until(lambda: bool(votes.deliveries), 20)
    updates = cooperative.hold_messages(LEADER, "a")
    for hold in (votes, copies, updates):
        hold.release()
        cooperative.run_for(0.2)
    agent = cooperative.agents["a"].agent
    assert (agent.in_force.assignment, agent.links["b"].own.values) == ({"x": old}, (old,))


def test_wrong_presence_does_not_let_a_new_constraint_skip_a_lost_member():
    cooperative = Cooperative(create_document("a", [1], "b"), create_document("c", [7]))
    cooperative.stop_agent("a", {})
    cooperative.start_agent("a")
    cooperative.add_member(create_document("b", [1], (), "a"))
    cooperative.run_for(5)
    cooperative.misreport_presence("b", "a", Presence.UNRECORDED)
    cooperative.run_for(5)
    assert cooperative.history.epochs[-1].in_force["b"].deferred == ("a",)


def test_refuted_revision_without_a_constraint_excludes_nothing_at_a_neighbour_that_lost_the_key():
    cooperative = Cooperative(create_document("a", [1], "b"), create_document("b", [2]))
    cooperative.patch_document("b", CONTRADICTION)
    cooperative.patch_document("b", {"cells": {"x": {"shared_with": ["a"]}}})
    cooperative.run_for(5)
    cooperative.stop_agent("a", {})
    cooperative.hold_messages("a", "b", NonceMessage)
    cooperative.start_agent("a")
    cooperative.clients.supply_lost_document("a")
    assert cooperative.wait_for_commit("a", 5)
    assert cooperative.agents["a"].agent.get_result().excluded == ()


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


def test_member_whose_first_commit_was_lost_with_the_registry_blocks_nobody():
    cooperative = miss_first_commit()
    cooperative.replace_registry(RESTORED)
    cooperative.start_agent("a")
    cooperative.run_for(15)
    cooperative.set_channels("b", [1])
    assert cooperative.wait_for_commit("b", 10)
    assert cooperative.read_latest("a").channels == {"x": 2}
    cooperative.check_promises()


def test_lost_first_commit_is_regained_although_another_member_has_contradicted_it_since():
    cooperative = miss_first_commit(shared_with="c")
    cooperative.replace_registry(RESTORED)
    copies = cooperative.hold_messages("b", "a")
    cooperative.start_agent("a")
    contradicting = create_document("c", [1]) | {"constraints": {"k": create_separation("x", "a/x", 5)}}
    cooperative.add_member(contradicting)
    cooperative.run_for(20)
    copies.release()
    cooperative.run_for(60)
    assert cooperative.read_latest("a").channels == {"x": 1}
    cooperative.set_channels("b", [1])
    assert cooperative.wait_for_commit("b", 10)
    cooperative.check_promises()


def test_missed_commit_does_not_revive_the_link_to_a_revoked_member():
    cooperative = miss_first_commit(create_document("c", [7]))
    backup = cooperative.cluster.registry | RESTORED
    cooperative.cluster.remove_agent("b")
    cooperative.replace_registry(RESTORED)
    cooperative.start_agent("a")
    cooperative.replace_registry(backup)
    cooperative.run_for(15)
    result = cooperative.read_latest("a")
    assert (result.channels, result.unverified) == ({"x": 1}, ())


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
    cooperative.replace_registry(RESTORED)
    cooperative.run_for(10)
    cooperative.patch_document("a", {"cells": {"x": {"shared_with": ["b"]}}})
    assert cooperative.wait_for_commit("a", 5)
    cooperative.check_promises()
    assert cooperative.read_statuses() == {"solved"}


def test_log_from_epoch_0_does_not_continue_a_delayed_update_of_a_lost_history():
    cooperative = Cooperative(create_document("b", [2]))
    backup = cooperative.cluster.registry | RESTORED
    cooperative.cluster.add_agent("a")
    first_updates = cooperative.hold_messages(LEADER, "a")
    cooperative.set_channels("b", [3])
    cooperative.run_for(3)
    first_updates.discard()
    second_updates = cooperative.hold_messages(LEADER, "a")
    cooperative.replace_registry(backup)
    cooperative.run_for(5)
    for deliver, arguments in (first_updates.deliveries[-1], second_updates.deliveries[-1]):
        deliver(*arguments)
        cooperative.run_for(0.1)
    assert cooperative.agents["a"].agent.applied_epoch == 2
    second_updates.release()
    cooperative.read_latest("a")
    assert cooperative.agents["a"].agent.applied_epoch == cooperative.history.epochs[-1].number


def test_member_that_enrols_again_copies_no_link_from_before_its_revocation():
    cooperative = Cooperative(create_document("a", [1], "b"), create_document("b", [2], (), "a"))
    cooperative.replace_registry(RESTORED)
    cooperative.run_for(15)
    updates = cooperative.hold_messages(LEADER, "b")
    cooperative.stop_agent("a", {})
    cooperative.cluster.leader.remove_member("a")
    cooperative.start_agent("a")
    updates.release()
    cooperative.set_channels("b", [1])
    assert cooperative.wait_for_commit("b", 5)
    cooperative.stop_agent("b")
    cooperative.clients.supply_lost_document("a")
    assert cooperative.wait_for_commit("a", 10)
    assert cooperative.history.epochs[-1].in_force["a"].deferred == ("b",)


def test_constraint_on_a_member_without_a_recorded_state_is_listed_as_unbound():
    cooperative = Cooperative(create_document("b", [2]))
    cooperative.replace_registry(RESTORED)
    cooperative.cluster.add_agent("n")
    cooperative.run_for(10)
    cooperative.patch_document("b", {"constraints": {"n": create_separation("x", "n/x")}})
    cooperative.run_for(5)
    result = cooperative.read_latest("b")
    assert (result.revision, result.unbound, result.unverified) == (2, ("n",), ("n",))


def test_suspension_does_not_wait_for_the_blocked_repair_of_another_link():
    cooperative = Cooperative(
        create_document("a", [1], "d", "b"),
        create_document("b", [2], "a"),
        create_document("d", [1, 4], "e", "a"),
        create_document("e", [1], (), "d"),
    )
    backup = dict(cooperative.agents["a"].store.rows)
    for operator, channel in (("a", 3), ("b", 1), ("e", 4)):
        cooperative.set_channels(operator, [channel])
        assert cooperative.wait_for_commit(operator, 1)
    cooperative.run_for(1)
    cooperative.stop_agent("e")
    cooperative.stop_agent("a", backup)
    remove_link_epochs(cooperative)
    cooperative.replace_registry(RESTORED)
    cooperative.start_agent("a")
    cooperative.run_for(60)
    assert cooperative.history.epochs[-1].in_force["a"].deferred == ("b",)
    cooperative.check_promises()


def test_lock_that_completes_a_contradiction_after_the_last_epoch_suspends_the_link():
    cooperative = Cooperative(create_document("a", [1, 3], "b", "b"), create_document("b", [2], "a"))
    channel = cooperative.read_latest("a").assignment["x"]
    backup = dict(cooperative.agents["a"].store.rows)
    cooperative.set_channels("b", [channel])
    assert cooperative.wait_for_commit("b", 5)
    cooperative.run_for(1)
    cooperative.stop_agent("a", backup)
    cooperative.replace_registry(RESTORED)
    frames = cooperative.hold_messages(message_type=Frame)
    cooperative.start_agent("a")
    cooperative.patch_document("a", {"cells": {"x": {"locked": channel}}})
    frames.discard()
    cooperative.run_for(30)
    result = cooperative.read_latest("a")
    assert (result.status, result.channels, result.unverified) == ("unsatisfiable", {"x": channel}, ("b",))
    cooperative.check_promises()


def test_peer_that_takes_part_is_drawn_in_and_not_pinned_although_it_has_gone_offline():
    cooperative = create_pair()
    cooperative.stop_agent("b")
    cooperative.replace_registry(RESTORED)
    cooperative.run_for(10)
    context = cooperative.agents["a"].agent._context
    overlay = LinkOverlay(context, AttemptId(1, 1, AttemptKind.CHANGE, ("c",)), context.committed.index)
    overlay.receive_end("b", LinkHandshake(), None)
    overlay.open_unverified_links()
    assert overlay.links["b"].is_full


def test_link_from_before_a_revocation_that_the_registry_has_lost_blocks_no_change():
    cooperative = create_pair()
    backup = dict(cooperative.agents["a"].store.rows)
    cooperative.patch_document("b", CONTRADICTION)
    cooperative.run_for(1)
    cooperative.stop_agent("b")
    cooperative.cluster.leader.remove_member("b")
    cooperative.start_agent("b")
    cooperative.stop_agent("a", backup)
    cooperative.replace_registry(RESTORED)
    cooperative.start_agent("a")
    cooperative.set_channels("a", [2])
    assert cooperative.wait_for_commit("a", 30)
    result = cooperative.read_latest("a")
    assert (result.assignment, result.unverified) == ({"x": 2}, ("b",))


def test_later_state_replaces_a_restored_record_with_the_same_state_epoch():
    """A state that an agent took from an unrecorded vote has an epoch that a lost history may have used."""
    cooperative = create_pair()
    backup = cooperative.cluster.registry | RESTORED
    for operator, channel in (("a", 3), ("b", 4)):
        cooperative.set_channels(operator, [channel])
        assert cooperative.wait_for_commit(operator, 1)
    cooperative.read_latest("a")
    backup["member/a"] = encode([2, *decode(backup["member/a"])[1:]])
    cooperative.replace_registry(backup)
    cooperative.run_for(10)
    assert cooperative.agents["a"].agent._committed.header.state_epoch == 2
    assert cooperative.read_latest("a").assignment == {"x": 3}
