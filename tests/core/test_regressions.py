"""Bugs that the simulator's seeds found, each reduced to a script."""

from dataclasses import replace
from functools import partial

from chanmesh.core.leader.scheduler import Scheduler

from chanmesh.core.agent import state_machine
from chanmesh.core.options import LeaderOptions
from chanmesh.protocol.control import Audited, Presence, Refuted, Request, Revision, Vote
from chanmesh.protocol.peer import TraceReply
from chanmesh.testing.simulator.store import SimulatedStore
from tests.core.cooperative import LEADER, Cooperative, ScriptedSearch, create_document, create_pair


def test_rejected_votes_do_not_postpone_the_stall_timeout():
    cooperative = create_pair(create_document("c", [1]))
    cooperative.misreport_presence("a", "b", Presence.ABSENT)
    cooperative.set_channels("a", [3])
    cooperative.run_for(200)
    assert cooperative.cluster.leader.leader.counters["invalid_vote_count"] > 0
    assert cooperative.cluster.leader.leader.counters["stall_abandon_count"] > 2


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
    assert cooperative.history.epochs[-1].covered["a"].number == 2
    assert cooperative.read_latest("a").unbound == ("b",)
    cooperative.check_promises()


def test_two_neighbours_rejoin_after_both_lost_their_disks():
    cooperative = create_pair()
    for operator in "ab":
        cooperative.stop_agent(operator, rows={})
    for operator in "ab":
        cooperative.start_agent(operator)
        cooperative.clients.supply_lost_document(operator)
        cooperative.run_for(5)
    cooperative.run_for(5)
    assert cooperative.read_statuses() == {"solved"}
    cooperative.check_promises()


def test_replaced_mail_does_not_hide_an_epoch_with_an_unbound_constraint():
    cooperative = create_pair()
    cooperative.stop_agent("a")
    for shared_with in ([], ["a"]):
        cooperative.patch_document("b", {"cells": {"x": {"shared_with": shared_with}}})
        cooperative.run_for(2)
    cooperative.check_promises()
    assert cooperative.agents["a"].agent.get_result(3).status == "solved"


def test_mail_that_was_read_leaves_no_gap_in_the_history():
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


def test_old_disk_with_the_covered_revision_reports_an_unsatisfiable_epoch():
    cooperative = Cooperative(
        create_document("a", [1], differs_from="b"),
        create_document("b", [2], "a"),
        create_document("c", [1], differs_from="d"),
        create_document("d", [2], "c"),
    )
    backup = dict(cooperative.agents["b"].store.rows)
    cooperative.set_channels("a", [3])
    cooperative.run_for(5)
    cooperative.set_channels("c", [2])
    cooperative.run_for(5)
    cooperative.stop_agent("b", backup)
    cooperative.check_promises()
    assert cooperative.read_statuses() == {"unsatisfiable"}


def test_audit_does_not_crash_an_agent_whose_store_has_the_log_but_not_the_refuted_revision():
    cooperative = create_pair()
    replies = cooperative.hold_messages(message_type=TraceReply)
    cooperative.set_channels_together({"a": [2], "b": [2]})
    cooperative.run_for(5)
    _, (replier, _) = replies.deliveries[0]
    refuter = "b" if replier == "a" else "a"
    rows = cooperative.agents[refuter].store.rows
    newest = [max(key for key in rows if key.startswith(table)) for table in ("revision/", "document/")]
    cooperative.stop_agent(refuter, {key: row for key, row in rows.items() if key not in newest})
    replies.discard()
    cooperative.start_agent(refuter)
    cooperative.run_for(30)
    leader = cooperative.cluster.leader
    assert leader.leader.get_status(leader.read_clock()).audit.failed_at == refuter


def test_new_agent_waits_for_its_admission_when_a_frame_arrives_with_its_first_update():
    cooperative = create_pair()
    earlier_votes = cooperative.hold_messages("b", LEADER, Vote)
    cooperative.set_channels("b", [3])
    cooperative.run_for(0.1)
    first_update, frames = cooperative.hold_messages(LEADER, "c"), cooperative.hold_messages("a", "c")
    cooperative.cluster.add_agent("c")
    cooperative.clients.save_document(create_document("c", [1]))
    cooperative.patch_document("a", {"cells": {"x": {"shared_with": ["c"]}}})
    cooperative.run_for(0.2)
    first_update.discard()
    later_updates = cooperative.hold_messages(LEADER, "c")
    earlier_votes.release()
    cooperative.run_for(0.2)
    for hold in (first_update, frames):
        for deliver, arguments in hold.deliveries:
            deliver(*arguments)
    frames.discard()
    later_updates.release()
    cooperative.run_for(1)
    assert "c" in cooperative.history.epochs[-1].covered


def test_rejoining_initiator_is_not_blocked_by_presence_that_lags_behind_its_admission():
    cooperative = create_pair()
    cooperative.set_channels("a", [2])
    cooperative.run_for(5)
    cooperative.stop_agent("b", rows={})
    cooperative.start_agent("b")
    cooperative.set_channels("b", [3])
    cooperative.run_for(20)
    assert cooperative.read_statuses() == {"solved"}
    cooperative.check_promises()


def test_old_disk_of_a_rejoining_agent_reports_an_unsatisfiable_epoch():
    cooperative = create_pair(create_document("c", [1], differs_from="d"), create_document("d", [2], "c"))
    first_backup = dict(cooperative.agents["b"].store.rows)
    for operator, channel in (("a", 3), ("c", 2)):
        cooperative.set_channels(operator, [channel])
        cooperative.run_for(5)
    cooperative.stop_agent("b", first_backup)
    cooperative.start_agent("b")
    second_backup = dict(cooperative.agents["b"].store.rows)
    for channel in (1, 2):
        cooperative.set_channels("c", [channel])
        cooperative.run_for(10)
    cooperative.stop_agent("b", second_backup)
    cooperative.check_promises()
    assert cooperative.read_statuses() == {"unsatisfiable"}


def test_member_that_enrols_again_has_no_result_for_the_epochs_of_its_absence():
    cooperative = create_pair()
    cooperative.cluster.add_agent("c")
    document = create_document("c", [1])
    document["cells"]["y"] = document["cells"]["x"]
    document["rules"] = {"r": {"type": "separation", "cells": ["x", "y"], "distance": 1}}
    cooperative.clients.save_document(document)
    cooperative.run_for(5)
    cooperative.stop_agent("c")
    cooperative.cluster.revoke_member("c")
    cooperative.run_for(5)
    cooperative.set_channels("a", [2])
    cooperative.run_for(5)
    cooperative.cluster.removed_operators.remove("c")
    cooperative.check_promises()
    assert [epoch.is_solved for epoch in cooperative.history.epochs[:4]] == [True, False, True, False]
    assert ("c", 4) not in cooperative.history.results


def test_request_without_a_change_does_not_end_the_slice_of_a_slow_attempt():
    cooperative = create_pair(create_document("c", [1], shared_with="z"))
    frames = cooperative.hold_messages("a", "b")
    cooperative.set_channels("a", [3])
    cooperative.run_for(0.1)
    cooperative.misreport_presence("c", "z", Presence.ONLINE)
    cooperative.run_for(2.5)
    frames.release()
    cooperative.run_for(0.1)
    assert cooperative.history.epochs[-1].covered["a"].number == 2
    assert cooperative.cluster.leader.leader.counters["slice_abandon_count"] == 0


def test_deferred_rejoining_operator_is_not_separated_from_the_others():
    scheduler = Scheduler(LeaderOptions())
    for operator in "ab":
        scheduler.add_request(operator, Request(Revision(1), is_rejoining=True), is_fresh=True)
    assert scheduler.select_initiators(0.0) == ["a", "b"]
    scheduler.defer("a", 1.0, elapsed_s=1.0)
    scheduler.requeue("ab")
    assert (sorted(scheduler.select_initiators(1.0)), scheduler.fresh) == (["a", "b"], {})


def test_request_that_alternates_between_blocked_and_deferred_does_not_starve_a_fresh_one():
    scheduler = Scheduler(LeaderOptions())
    scheduler.add_request("a", Request(Revision(1)), is_fresh=False)
    scheduler.add_request("b", Request(Revision(1)), is_fresh=True)
    scheduler.block("a", ("c",), retry_at=0.0)
    assert scheduler.select_initiators(0.0) == ["a"]
    scheduler.defer("a", 1.0, elapsed_s=1.0)
    assert scheduler.select_initiators(1.0) == ["b"]


def test_search_that_works_silently_on_a_conflict_is_not_taken_for_stalled(monkeypatch):
    monkeypatch.setattr(state_machine, "SearchEngine", partial(ScriptedSearch, {"a": 1, "b": 2}))
    cooperative = create_pair()
    monkeypatch.setattr(ScriptedSearch, "is_consistent", False)
    cooperative.patch_document("a", {})
    cooperative.run_for(30)
    assert cooperative.cluster.leader.leader.counters["stall_abandon_count"] == 0
    assert cooperative.agents["a"].agent.get_status().state == "searching"


def test_restored_store_cannot_request_a_revision_before_the_admitted_one():
    cooperative = create_pair()
    driver = cooperative.agents["b"]
    cooperative.set_channels("b", [1])
    cooperative.run_for(5)
    backup = dict(driver.store.rows)
    refutations = cooperative.hold_messages(None, LEADER, (Audited, Refuted))
    cooperative.patch_document("b", {"cells": {"y": {"channels": [1]}}})
    cooperative.run_for(1)
    updates = cooperative.hold_messages(LEADER, "b")
    driver.crash(cooperative.cluster.random)
    driver.store = SimulatedStore(backup)
    cooperative.clients.forget_saves("b")
    driver.start()
    cooperative.run_for(0.2)
    refutations.release()
    cooperative.run_for(0.2)
    assert cooperative.history.epochs[-1].covered["b"].number == 3
    rule = {"type": "forbidden", "cells": ["x"], "tuples": [[1]]}
    cooperative.patch_document("a", {"rules": {"none": rule}})
    cooperative.run_for(1)
    assert cooperative.history.epochs[-1].covered["b"].number == 3
    updates.release()
    cooperative.run_for(1)
    cooperative.clients.supply_lost_document("b")
    cooperative.run_for(10)
    cooperative.check_promises()


def test_offer_of_an_unconfirmed_agent_justifies_no_nogood():
    """A dead process's delayed sync admits a revision without the constraint that a's restored disk has."""
    a = create_document("a", [1], "cdefghij", differs_from="b")
    cooperative = Cooperative(a, create_document("b", [2], "a"))
    cooperative.run_for(10)
    old_rows = dict(cooperative.agents["a"].store.rows)
    syncs = cooperative.hold_messages("a", LEADER)
    cooperative.patch_document("a", {"constraints": {"b": None}})
    cooperative.run_for(0.1)
    syncs.discard()
    cooperative.stop_agent("a", old_rows)
    cooperative.start_agent("a")
    updates = cooperative.hold_messages(LEADER, "a")
    cooperative.cluster.leader.pause()
    cooperative.cluster.leader.deliver("a", syncs.deliveries[0][1][-1])
    cooperative.set_channels("b", [1])
    cooperative.run_for(0.1)
    cooperative.cluster.leader.resume()
    cooperative.run_for(1)
    attempt = cooperative.history.attempts[-1]
    assert attempt.revisions["a"].number == 2
    assert not attempt.derivations
    assert cooperative.agents["b"].get_counters()["stale_link_count"] == 1
    updates.release()
    cooperative.run_for(10)
    cooperative.clients.supply_lost_document("a")
    cooperative.run_for(30)
    assert cooperative.read_statuses() == {"solved"}
    cooperative.check_promises()


def test_rejoining_operator_and_its_neighbour_are_retried_together_when_presence_lags():
    cooperative = Cooperative(create_document("a", [1], "b"), create_document("b", [2], differs_from="a"))
    cooperative.set_channels("a", [1, 3])
    cooperative.run_for(2)
    cooperative.cluster.timing = replace(cooperative.cluster.timing, lookup_s=0.2)
    cooperative.stop_agent("a", rows={})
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
    assert leader.leader.counters["stall_abandon_count"] == 0
    cooperative.run_for(700)
    assert leader.leader.counters["stall_abandon_count"] > 0
