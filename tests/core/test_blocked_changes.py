"""P6: a change is blocked only if a fixed member could give it a solution by moving."""

import pytest
from msgspec.structs import replace

from chanmesh.core.agent.attempt.vote_builder import VoteBuilder
from chanmesh.core.leader.combinations import CombinationFinder
from chanmesh.core.leader.rows import ProofRecord, ProofRole
from chanmesh.search.engine import SearchEngine
from chanmesh.search.interface import SearchOutput
from chanmesh.wire.control import NO_REVISION, Vote
from chanmesh.wire.peer import AttemptId, AttemptKind
from tests.support.cooperative import (
    Cooperative,
    create_document,
    create_separation,
    wrap_method,
)
from tests.support.fixed_members import FAULTS, fix_member
from tests.support.losses import remove_link_stamps


def add_cells(cooperative, operator, names, neighbours):
    """The new cells have the channels 1 and 3, and differ from each other and from each neighbour's cell."""
    rule = {"type": "separation", "cells": list(names), "distance": 1}
    constraints = {name + peer: create_separation(name, f"{peer}/x") for name in names for peer in neighbours}
    cells = {name: {"channels": [1, 3]} for name in names}
    cooperative.patch_document(operator, {"cells": cells, "rules": {"all": rule}, "constraints": constraints})


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize(("names", "neighbours"), [("pqr", "f"), ("pq", "bf")], ids=["alone", "with b"])
def test_change_without_a_solution_wherever_the_fixed_member_moves_is_refuted(fault, names, neighbours):
    cooperative = fix_member(fault)
    add_cells(cooperative, "a", names, neighbours)
    cooperative.set_channels("a", [1] if neighbours == "f" else [2])  # The first dead end has to name f.
    assert cooperative.run_until(lambda: "a" in cooperative.list_refuted(), 5)
    assert cooperative.sum_counters()["blocked_count"]
    assert cooperative.read_latest("a").status == "unsatisfiable"
    assert cooperative.agents["a"].agent.get_explanation().neighbours == tuple(neighbours[:-1])
    cooperative.check_promises()


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("channel", [1, 3], ids=["directly", "through b"])
def test_change_that_needs_the_fixed_member_to_move_stays_blocked(fault, channel):
    cooperative = fix_member(fault)
    cooperative.set_channels("a", [channel])
    assert not cooperative.wait_for_commit("a", 200)
    status = cooperative.agents["a"].agent.get_status()
    assert (status.state, status.waiting_for) == ("blocked", ("f",))
    relaxed = {vote.attempt for vote in cooperative.list_messages(Vote) if vote.waiting_for}
    assert 1 <= len(relaxed) <= cooperative.cluster.leader.leader.counters["blocked_count"]
    assert not cooperative.get_leader_status().attempts
    assert cooperative.read_latest("b").assignment == {"x": 3}
    is_pinned = fault == "lost disk and registry"  # Nobody knows the channel of f.
    channel = 2 if is_pinned else 4
    cooperative.set_channels("a", [1, channel])  # The reused engine has its link to f again.
    assert cooperative.wait_for_commit("a", 1)
    assert cooperative.read_latest("a").assignment == {"x": channel}
    cooperative.check_promises()


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize(("names", "state"), [("pq", "refuted"), ("p", "blocked")])
def test_change_that_waits_for_a_blocked_change_is_refuted_if_that_cannot_help(fault, names, state):
    cooperative = fix_member(fault)
    cooperative.set_channels("b", [3])
    assert cooperative.wait_for_commit("b", 5)
    cooperative.set_channels("b", [1])
    cells = {name: {"channels": [channel]} for name, channel in zip(names, (3, 1), strict=False)}
    constraints = {name: create_separation(name, "b/x") for name in names}
    cooperative.patch_document("a", {"cells": cells, "constraints": constraints})
    cooperative.run_for(20)
    assert [cooperative.agents[name].agent.get_status().state for name in "ab"] == [state, "blocked"]
    cooperative.check_promises()


def test_contradictory_states_are_suspended_although_their_repair_meets_an_offline_member():
    cooperative = Cooperative(
        create_document("a", [1, 3], "b", "f"),
        create_document("b", [7], (), "a"),
        create_document("f", [3], "a"),
    )
    old_disk = cooperative.take_backup("a")
    cooperative.set_channels("a", [5])
    add_cells(cooperative, "b", "pq", "a")
    assert cooperative.wait_for_commit("b", 5)
    cooperative.stop_agent("f")
    cooperative.roll_back_store("a", old_disk)
    remove_link_stamps(cooperative)
    cooperative.lose_registry()
    cooperative.start_agent("a")
    assert cooperative.run_until(lambda: cooperative.list_refuted() == "a", 30)
    cooperative.check_promises()


def test_blocked_repair_is_retried_when_a_blocker_returns_that_is_no_neighbour():
    cooperative = Cooperative(
        create_document("a", [1], (), "b"),
        create_document("b", [2], "a", "c"),
        create_document("c", [3], "b", "d"),
        create_document("d", [4], "c", "f"),
        create_document("f", [5], "d"),
    )
    old_disk = cooperative.take_backup("a")
    for operator, channel in zip("abcdf", (9, 1, 2, 3, 4), strict=True):
        for channels in ([channel], [channel, channel + 1]):
            cooperative.set_channels(operator, channels)
            assert cooperative.wait_for_commit(operator, 5)
    cooperative.read_statuses()
    cooperative.stop_agent("f")
    cooperative.roll_back_store("a", old_disk)
    remove_link_stamps(cooperative)
    cooperative.lose_registry()
    cooperative.start_agent("a")
    cooperative.run_for(130)
    assert cooperative.read_latest("a").unverified == ("b",)
    cooperative.start_agent("f")
    assert cooperative.run_until(lambda: not cooperative.agents["a"].agent.get_status().unverified, 1)
    cooperative.check_promises()


def test_retry_does_not_wait_for_a_long_relaxed_search(monkeypatch):
    cooperative = Cooperative(create_document("a", [2], differs_from="f"), create_document("f", [1, 2], "a"))
    attempts = cooperative.agents["a"].agent.attempts

    def list_relaxed_tags():
        return [each.tag for each in attempts.list_ids() if each.kind is AttemptKind.RELAXED]

    def step_unless_relaxed(step, engine, now):
        is_relaxed = engine._attempt.scope.context.tag in list_relaxed_tags()
        return SearchOutput(wake_at=now + 0.1) if is_relaxed else step(engine, now)

    wrap_method(SearchEngine, "step", step_unless_relaxed)(monkeypatch)
    cooperative.stop_agent("f")
    cooperative.set_channels("a", [1])
    cooperative.run_for(3)
    assert list_relaxed_tags()
    assert cooperative.agents["a"].agent.get_status().waiting_for == ("f",)
    cooperative.agents["f"].start()
    assert cooperative.wait_for_commit("a", 1)
    assert not list_relaxed_tags()


def test_vote_that_cannot_commit_is_not_stored():
    cooperative = fix_member("offline")
    cooperative.hold_messages("a", message_type=Vote)
    cooperative.set_channels("a", [1])
    cooperative.run_for(1)
    vote_ids = {vote.vote_id for vote in cooperative.list_messages(Vote) if vote.waiting_for}
    assert vote_ids and vote_ids.isdisjoint(cooperative.agents["a"].agent._committed.candidates)


def test_an_hour_of_relaxed_attempts_shows_no_more_channels_than_the_first():
    names = "abcde"
    documents = [
        create_document(name, list(range(1, 31)), names[:index], names[index + 1 :] + "f")
        for index, name in enumerate(names)
    ]
    cooperative = Cooperative(create_document("f", [0], names), *documents)
    cooperative.stop_agent("f")

    def list_shown_counts():
        rows = [row for name in names for row in cooperative.agents[name].agent.get_disclosure().values()]
        return [count for row in rows for count in row.values()]

    channel = cooperative.read_latest("b").assignment["x"]
    constraints = {f"z{name}": create_separation("z", f"{name}/x", 2) for name in names[1:]}
    constraints["y"] = create_separation("y", "f/x")
    cells = {"y": {"channels": [0]}, "z": {"channels": [channel]}}
    cooperative.patch_document("a", {"cells": cells, "constraints": constraints})
    cooperative.run_for(1)
    first_counts = list_shown_counts()
    cooperative.run_for(3600)
    assert 1 < max(first_counts) <= 4
    assert list_shown_counts() == first_counts
    assert len({vote.attempt for vote in cooperative.list_messages(Vote) if vote.waiting_for}) == 1


def test_only_a_relaxed_attempt_is_aborted_by_a_vote_that_waits(monkeypatch):
    cooperative = Cooperative(create_document("a", [1], differs_from="b"), create_document("b", [2], "a"))

    def add_waiting_for(cast_vote, *arguments):
        return replace(cast_vote(*arguments), waiting_for=("f",))

    wrap_method(VoteBuilder, "cast_vote", add_waiting_for)(monkeypatch)
    cooperative.cluster.leader.request_solve(is_cold=True)
    cooperative.run_for(5)
    assert [each.kind for each in cooperative.get_leader_status().history] == ["change", "cold"]


def test_clock_jump_during_a_relaxed_attempt_delays_the_next_by_at_most_five_minutes():
    cooperative = fix_member("lost disk")
    driver = cooperative.agents["a"]
    add_cells(cooperative, "a", "pq", "bf")
    list_ids = driver.agent.attempts.list_ids
    assert cooperative.run_until(lambda: any(each.kind is AttemptKind.RELAXED for each in list_ids()), 5)
    frames = cooperative.hold_messages("b", "a")
    driver.skew_clock(1.0, 1e5)
    cooperative.run_for(5)
    frames.discard()
    assert cooperative.list_refuted() == "f"
    assert cooperative.run_until(lambda: cooperative.list_refuted() == "af", 360)


def test_joint_attempt_that_a_frozen_member_outside_it_blocks_is_relaxed():
    """a needs b, their joint attempt needs f, and the pending replacement of f waits for a."""
    cooperative = fix_member("lost disk")
    roles = {"a": (ProofRole.OWNER, NO_REVISION), "b": (ProofRole.PENDING_RELAXATION, NO_REVISION)}
    finder = CombinationFinder([ProofRecord(AttemptId(0, 1, AttemptKind.CHANGE, ("a",)), 0, roles, {})])
    scheduler = cooperative.cluster.leader.leader._joint
    scheduler._blockers["a", "b"] = ("f",)
    groups = scheduler._iterate_awaited(["a"], {"a": ["b", "f"], "b": ["a", "f"], "f": ["a"]}, finder)
    assert list(groups) == [(AttemptKind.RELAXED, ("a", "b"))]
