"""A cold solve carries on when members restart, return, go offline or abort."""

from functools import partial

import pytest

from chanmesh.core.agent.attempt.state import AttemptState
from chanmesh.wire.control import Vote
from chanmesh.wire.peer import Frame
from tests.support.cold_solves import NAMES, crash_agent, create_ring, run_cold_solve
from tests.support.cooperative import LEADER, Cooperative, create_document


def list_restarts(cooperative, downtime_s):
    return [
        (index + 0.1, partial(crash_agent, cooperative, NAMES[7 * index % len(NAMES)], downtime_s))
        for index in range(len(NAMES))
    ]


@pytest.mark.parametrize("downtime_s", [0.5, 3, 10])
@pytest.mark.parametrize("duration_s", [5, 20])
@pytest.mark.slow
def test_different_member_restarts_every_second(monkeypatch, duration_s, downtime_s):
    cooperative = create_ring(monkeypatch, duration_s)
    run_cold_solve(cooperative, 2 * duration_s, list_restarts(cooperative, downtime_s))
    assert cooperative.read_statuses() == {"solved"}


@pytest.mark.parametrize("downtime_s", [0.5, 3, 10])
@pytest.mark.parametrize("duration_s", [5, 20])
@pytest.mark.slow
def test_different_joiner_restarts_every_second(monkeypatch, duration_s, downtime_s):
    cooperative = create_ring(monkeypatch, duration_s, is_solved=False)
    cooperative.start_batch()
    for delay_s, apply_fault in list_restarts(cooperative, downtime_s):
        cooperative.cluster.scheduler.call_later(delay_s, apply_fault)
    assert cooperative.run_until(lambda: cooperative.history.epochs, 2 * duration_s)
    cooperative.run_for(len(NAMES) + 30)
    assert cooperative.read_statuses() == {"solved"}
    assert not cooperative.sum_counters()["rejoin_count"]
    cooperative.check_promises()


def test_members_that_were_offline_at_the_start_return(monkeypatch):
    cooperative = create_ring(monkeypatch, 10)
    for name in NAMES[:9:3]:
        cooperative.stop_agent(name)
    faults = [(3 * index, cooperative.agents[name].start) for index, name in enumerate(NAMES[:9:3], 1)]
    assert run_cold_solve(cooperative, 11, faults).unanswered == tuple(NAMES[:9:3])


def test_vote_of_a_member_that_stays_offline_commits(monkeypatch):
    cooperative = create_ring(monkeypatch, 150)
    assert not run_cold_solve(cooperative, 160, [(60, partial(crash_agent, cooperative, "m05"))]).unanswered


def test_member_that_goes_offline_before_its_vote_keeps_its_channel(monkeypatch):
    cooperative = create_ring(monkeypatch)
    assignment, votes = (
        cooperative.read_latest("m05").assignment,
        cooperative.hold_messages("m05", LEADER, Vote),
    )
    faults = [(1, partial(crash_agent, cooperative, "m05")), (1, votes.discard)]
    assert run_cold_solve(cooperative, 10, faults).unanswered == ("m05",)
    assert cooperative.read_latest("m05").assignment == assignment


def test_outdated_vote_of_an_offline_member_does_not_block(monkeypatch):
    cooperative = create_ring(monkeypatch, 10)
    faults = [
        (3, partial(crash_agent, cooperative, "m05")),
        (4, partial(crash_agent, cooperative, "m06", 3)),
    ]
    assert run_cold_solve(cooperative, 20, faults).unanswered == ("m05",)


def test_long_search_outlasts_a_member_whose_frames_are_lost(monkeypatch):
    cooperative = create_ring(monkeypatch, 200)
    frames = cooperative.hold_messages(None, "m05", Frame)
    summary = run_cold_solve(cooperative, 210, [(205, frames.discard)])
    assert "m05" in summary.unanswered and set(summary.unanswered) <= {"m04", "m05", "m06"}


def test_member_whose_search_does_not_end_keeps_its_channel_after_eight_minutes(monkeypatch):
    cooperative = create_ring(monkeypatch, 10_000)
    summary = run_cold_solve(cooperative, 485)
    assert (summary.unanswered, summary.duration_s >= 480) == (("slow",), True)


def test_member_aborts(monkeypatch):
    cooperative = create_ring(monkeypatch, 10)
    agent = cooperative.agents["m05"].agent

    def abort_attempts():
        for state in agent.attempts.open.values():
            AttemptState._request_abort(state)
        cooperative.clients.read_latest("m05")

    assert run_cold_solve(cooperative, 11, [(3, abort_attempts)]).unanswered == ("m05",)


def test_member_is_revoked(monkeypatch):
    cooperative = create_ring(monkeypatch, 10)
    run_cold_solve(cooperative, 12, [(3, partial(cooperative.cluster.remove_agent, "m05"))])


def test_leader_fails_after_a_member_was_detached(monkeypatch):
    cooperative = create_ring(monkeypatch, 20)
    cooperative.stop_agent("m05")
    faults = [(2, cooperative.agents["m05"].start), (10, cooperative.replace_leader)]
    assert run_cold_solve(cooperative, 22, faults).unanswered == ("m05",)


def test_lock_withdraws_the_vote_from_before_a_restart():
    cooperative = Cooperative(create_document("a", [1]), create_document("b", [2]))
    cooperative.patch_document("a", {"cells": {"x": {"channels": [1, 3], "preferred": [3]}}})
    cooperative.run_for(1)
    votes = cooperative.hold_messages("b", LEADER, Vote)
    cooperative.cluster.leader.request_solve(is_cold=True)
    cooperative.run_for(1)
    cooperative.stop_agent("a")
    later_votes = cooperative.hold_messages("a", LEADER, Vote)
    cooperative.start_agent("a")
    cooperative.patch_document("a", {"cells": {"x": {"locked": 1}}})
    cooperative.run_for(1)
    for hold in (votes, later_votes):
        hold.release()
        cooperative.run_for(1)
    cooperative.check_promises()
    assert {each.committed["a"]["x"] for each in cooperative.history.epochs if "a" in each.committed} == {1}


def test_joiner_is_revoked_just_before_the_leader_fails(monkeypatch):
    cooperative = create_ring(monkeypatch, is_solved=False)
    cooperative.hold_messages("m05", "m06", Frame)
    cooperative.start_batch()
    cooperative.run_for(1)
    cooperative.cluster.remove_agent("m05")
    cooperative.run_for(0.01)
    cooperative.replace_leader()
    assert cooperative.wait_for_commit("m06", 45)
    assert cooperative.history.epochs[-1].in_force.keys() == cooperative.agents.keys()
    cooperative.check_promises()


def test_member_is_revoked_just_before_the_leader_fails(monkeypatch):
    cooperative = create_ring(monkeypatch)
    cooperative.hold_messages("m05", "m06", Frame)
    faults = [(1, partial(cooperative.cluster.remove_agent, "m05")), (1.01, cooperative.replace_leader)]
    run_cold_solve(cooperative, 45, faults)


def test_epoch_that_changes_the_link_to_a_fixed_peer_does_not_make_the_search_wait_for_it(monkeypatch):
    cooperative = create_ring(monkeypatch, duration_s=10)
    cooperative.misreport_presence("m01", "m02")
    cooperative.network.delays_s["m02"] = 2
    faults = [
        (0.5, partial(cooperative.misreport_presence, "m01", "m02", None)),
        (0.6, partial(cooperative.patch_document, "m01", {"constraints": {"m02": None}})),
    ]
    assert run_cold_solve(cooperative, 30, faults).unanswered == ("m02",)


@pytest.mark.parametrize("inbox_delay_s", [0, 40])
def test_silent_member_is_detached_unless_it_reports_a_backlog(monkeypatch, inbox_delay_s):
    cooperative = create_ring(monkeypatch)
    cooperative.patch_document("m05", {"cells": {"hard": {"channels": [70]}}})
    assert cooperative.wait_for_commit("m05", 71)
    cooperative.agents["m05"].agent.load.inbox_delay_s = inbox_delay_s
    hold = cooperative.hold_messages(None, "m05", Frame)
    cooperative.cluster.leader.request_solve(is_cold=True)
    cooperative.run_for(60)
    hold.release()
    cooperative.run_for(1)
    cooperative.agents["m05"].agent.load.inbox_delay_s = 0
    assert cooperative.run_until(lambda: not cooperative.get_leader_status().attempts, 60)
    assert ("m05" in cooperative.get_leader_status().history[-1].unanswered) == (not inbox_delay_s)
    cooperative.check_promises()


@pytest.mark.parametrize(
    "downtime_s",
    [
        2,
        pytest.param(
            10, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="detachment is permanent")
        ),
    ],
)
def test_member_that_returns_long_before_the_verdict_takes_part(monkeypatch, downtime_s):
    """The member m05 goes offline before its vote, and the solve takes 60 s."""
    cooperative = create_ring(monkeypatch, 60)
    votes = cooperative.hold_messages("m05", LEADER, Vote)
    faults = [(1, partial(crash_agent, cooperative, "m05", downtime_s)), (1, votes.discard)]
    assert run_cold_solve(cooperative, 90, faults).unanswered == ()
