"""A lost message, outdated presence or a clock jump delays an attempt only until a timeout."""

from msgspec import msgpack

from chanmesh.core.agent.attempt.overlay import LinkOverlay
from chanmesh.wire.control import Presence, Progress, Vote
from chanmesh.wire.peer import Frame, TraceReply
from tests.support.cooperative import (
    LEADER,
    Cooperative,
    create_document,
    create_pair,
)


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
