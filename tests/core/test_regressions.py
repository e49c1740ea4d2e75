"""Bugs that the simulator's seeds found, each reduced to a script."""

from dataclasses import replace

import pytest
from msgspec import msgpack, structs

from chanmesh.core.agent.attempt.overlay import LinkOverlay
from chanmesh.wire.control import Presence, Progress, Sync, Vote
from chanmesh.wire.peer import Frame, TraceReply
from tests.support.cooperative import (
    CONTRADICTION,
    LEADER,
    Cooperative,
    create_document,
    create_pair,
    create_star,
)
from tests.support.held_saves import keep_refuted_newcomers_out


def test_rejected_votes_do_not_postpone_the_stall_timeout(monkeypatch):
    monkeypatch.setattr(LinkOverlay, "is_link_postponed", lambda *_: False)
    cooperative = create_pair(create_document("c", [1]))
    cooperative.misreport_presence("a", "c", Presence.ABSENT)
    cooperative.hold_messages(message_type=Frame)
    cooperative.patch_document("a", {"cells": {"x": {"shared_with": ["c"]}}})
    assert not cooperative.wait_for_commit("a", 200)
    assert cooperative.sum_counters()["stall_count"] > 2


def test_attempt_is_retried_when_a_bypassed_neighbour_turns_out_to_be_removed():
    cooperative = create_pair()
    cooperative.misreport_presence("a", "b", Presence.OFFLINE)
    cooperative.cluster.leader.pause()
    cooperative.cluster.remove_agent("b")
    cooperative.set_channels("a", [3])
    cooperative.run_for(0.1)
    cooperative.cluster.leader.resume()
    cooperative.run_for(0.5)
    cooperative.misreport_presence("a", "b", None)
    cooperative.run_for(0.5)
    assert cooperative.history.epochs[-1].in_force["a"].number == 2
    assert cooperative.read_latest("a").unbound == ("b",)
    cooperative.check_promises()


def test_two_neighbours_rejoin_after_both_lost_their_disks():
    cooperative = create_pair()
    for operator in "ab":
        cooperative.lose_disk(operator)
    for operator in "ab":
        cooperative.start_agent(operator)
        cooperative.clients.supply_lost_document(operator)
        cooperative.run_for(5)
    cooperative.run_for(5)
    assert cooperative.read_statuses() == {"solved"}
    cooperative.check_promises()


def test_later_link_update_does_not_hide_an_epoch_with_an_unbound_constraint():
    cooperative = create_pair()
    cooperative.stop_agent("a")
    for shared_with in ([], ["a"]):
        cooperative.patch_document("b", {"cells": {"x": {"shared_with": shared_with}}})
        cooperative.run_for(2)
    cooperative.check_promises()
    results = [cooperative.agents["a"].agent.get_result(epoch) for epoch in (2, 3)]
    assert [result.status for result in results] == ["incomplete", "solved"]


def test_lost_update_with_a_link_update_leaves_no_gap_in_the_history():
    cooperative = create_pair(create_document("c", [1]))
    cooperative.misreport_presence("b", "a")
    cooperative.set_channels("b", [3])
    cooperative.run_for(2)
    updates = cooperative.hold_messages(LEADER, "a")
    for operator in "cb":
        cooperative.set_channels(operator, [4])
        cooperative.run_for(2)
    updates.discard()
    cooperative.check_promises()
    assert [cooperative.agents["a"].agent.get_result(epoch).status for epoch in (2, 3, 4)] == ["solved"] * 3


def test_old_disk_with_the_covered_revision_reports_a_partial_epoch():
    cooperative = Cooperative(
        create_document("a", [1], differs_from="b"),
        create_document("b", [2], "a"),
        create_document("c", [1], differs_from="d"),
        create_document("d", [2], "c"),
    )
    backup = cooperative.take_backup("b")
    cooperative.set_channels("a", [3])
    cooperative.run_for(5)
    cooperative.set_channels("c", [2])
    cooperative.run_for(5)
    cooperative.roll_back_store("b", backup)
    cooperative.check_promises()
    result = cooperative.read_latest("b")
    assert (result.status, result.refuted_count) == ("solved", 1)


def test_rejoining_initiator_is_not_blocked_by_a_refutation_that_it_took_part_in():
    cooperative = create_pair()
    cooperative.set_channels("a", [2])
    cooperative.run_for(5)
    cooperative.lose_disk("b")
    cooperative.start_agent("b")
    cooperative.set_channels("b", [3])
    cooperative.run_for(20)
    assert cooperative.read_statuses() == {"solved"}
    cooperative.check_promises()


def test_old_disk_of_a_rejoining_agent_reports_a_partial_epoch():
    cooperative = create_pair(create_document("c", [1], differs_from="d"), create_document("d", [2], "c"))
    first_backup = cooperative.take_backup("b")
    for operator, channel in (("a", 3), ("c", 2)):
        cooperative.set_channels(operator, [channel])
        cooperative.run_for(5)
    cooperative.roll_back_store("b", first_backup)
    cooperative.start_agent("b")
    second_backup = cooperative.take_backup("b")
    for channel in (1, 2):
        cooperative.set_channels("c", [channel])
        cooperative.run_for(10)
    cooperative.roll_back_store("b", second_backup)
    cooperative.check_promises()
    result = cooperative.read_latest("b")
    assert (result.status, result.refuted_count) == ("solved", 1)


def test_member_that_enrols_again_has_no_result_for_the_epochs_of_its_absence(monkeypatch):
    keep_refuted_newcomers_out(monkeypatch)
    cooperative = create_pair()
    cooperative.add_member({"operator": "c", **CONTRADICTION})
    cooperative.run_for(5)
    cooperative.stop_agent("c")
    cooperative.cluster.revoke_member("c")
    cooperative.run_for(5)
    cooperative.set_channels("a", [2])
    cooperative.run_for(5)
    cooperative.cluster.enrol_member("c")
    cooperative.check_promises()
    assert [list(epoch.refuted) for epoch in cooperative.history.epochs[:4]] == [[], ["c"], [], ["a"]]
    assert ("c", 4) not in cooperative.history.results


def test_rejoining_operator_and_its_neighbour_are_retried_together_when_presence_lags():
    cooperative = Cooperative(create_document("a", [1], "b"), create_document("b", [2], differs_from="a"))
    cooperative.set_channels("a", [1, 3])
    cooperative.run_for(2)
    cooperative.cluster.timing = replace(cooperative.cluster.timing, lookup_s=0.2)
    cooperative.lose_disk("a")
    cooperative.start_agent("a")
    cooperative.cluster.leader.pause()
    cooperative.set_channels("b", [1])
    cooperative.clients.supply_lost_document("a")
    cooperative.run_for(0.1)
    cooperative.cluster.leader.resume()
    cooperative.run_for(120)
    assert cooperative.read_latest("b").assignment == {"x": 1}
    cooperative.check_promises()


def test_clock_jump_in_a_cold_solve_does_not_postpone_a_vote_for_hours():
    cooperative = create_pair()
    frames = cooperative.hold_messages(sender="b", receiver="a")
    cooperative.cluster.leader.request_solve(is_cold=True)
    cooperative.run_for(1)
    cooperative.agents["a"].skew_clock(1.0, 1e5)
    frames.release()
    cooperative.run_for(25)
    assert cooperative.read_latest("a").epoch == 2


def test_clock_jump_at_the_leader_does_not_keep_a_stalled_attempt_open_for_hours():
    cooperative = create_pair()
    cooperative.hold_messages(sender="b", message_type=Vote)
    votes = cooperative.hold_messages(sender="a", message_type=Vote)
    leader = cooperative.cluster.leader
    leader.request_solve(is_cold=True)
    cooperative.run_for(2)
    leader.pause()
    votes.release()
    cooperative.run_for(1)
    leader.skew_clock(1.0, 1e5)
    leader.resume()
    cooperative.run_for(5)
    assert leader.leader.counters["stall_count"] == 0
    cooperative.run_for(700)
    assert leader.leader.counters["stall_count"] > 0


@pytest.mark.parametrize("priority", [(1,), (1, 2, 3), (1, 2, 3, 4), (-1, -1), (2**63, 2**63)])
def test_first_frame_with_a_malformed_priority_does_not_crash_its_receiver(priority):
    cooperative = create_star()
    frames = cooperative.hold_messages("a", "h", Frame)
    cooperative.set_channels("a", [2])
    cooperative.run_for(0.1)
    frames.discard()
    frame = structs.replace(msgpack.decode(frames.deliveries[0][1][-1], type=Frame), priority=priority)
    cooperative.agents["h"].deliver("a", msgpack.encode(frame))
    assert cooperative.wait_for_commit("a", 30)
    cooperative.check_promises()


def test_searching_bystander_does_not_keep_a_stalled_audit_open():
    cooperative = create_pair(create_document("c", [1]))
    replies = cooperative.hold_messages(message_type=TraceReply)
    cooperative.set_channels("a", [2])
    cooperative.run_for(0.5)
    (attempt,) = cooperative.agents["a"].agent.attempts.list_ids()
    assert replies.deliveries
    for _ in range(15):
        cooperative.cluster.leader.deliver("c", msgpack.encode(Progress(attempt)))
        cooperative.run_for(1)
    assert cooperative.sum_counters()["stall_count"] == 1
    replies.discard()
    cooperative.check_promises()
    assert cooperative.list_refuted() == "a"


def test_change_is_not_refuted_by_a_saved_revision_that_restores_a_lifted_contradiction():
    cooperative = create_pair()
    cooperative.set_channels("a", [2])
    cooperative.run_for(0.015)
    syncs = cooperative.hold_messages("a", LEADER, Sync)
    cooperative.run_for(0.5)
    cooperative.set_channels("b", [3])
    assert cooperative.wait_for_commit("b", 1)
    cooperative.patch_document(
        "b", CONTRADICTION | {"cells": {**CONTRADICTION["cells"], "x": {"channels": [2]}}}
    )
    cooperative.run_for(0.5)
    syncs.release()
    cooperative.check_promises()
    assert cooperative.list_refuted() == "b"


def test_agent_without_a_coordinator_shows_no_stopped_neighbour_as_online():
    cooperative = create_pair()
    driver = cooperative.agents["a"]
    assert driver.agent.get_status().neighbours == {"b": "online"}
    cooperative.cluster.leader.crash()
    cooperative.stop_agent("b")
    assert driver.agent.get_status().neighbours == {"b": "unknown"}
    cooperative.stop_agent("a")
    cooperative.start_agent("a")
    assert driver.agent.get_status().neighbours == {"b": "unknown"}


def test_stale_vote_is_repeated_if_its_second_copy_is_lost():
    cooperative = Cooperative(create_document("a", [1]), create_document("b", [2]))
    first_votes = cooperative.hold_messages("a", LEADER, Vote)
    cooperative.set_channels("a", [3])
    cooperative.run_for(0.1)
    cooperative.cluster.remove_agent("b")
    cooperative.run_for(0.1)
    first_votes.release()
    second_votes = cooperative.hold_messages("a", LEADER, Vote)
    assert cooperative.run_until(lambda: bool(second_votes.deliveries), 1)
    second_votes.discard()
    assert cooperative.wait_for_commit("a", 5)
    cooperative.check_promises()
