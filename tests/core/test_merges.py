"""Lasting attempts in one area get a joint attempt, and no change depends on its outcome."""

from functools import partial
from math import inf

import pytest

from chanmesh.core.agent.attempt import search_pool
from chanmesh.core.agent.attempt.table import AttemptTable
from chanmesh.core.leader import merges
from chanmesh.core.leader.merges import iterate_merges
from chanmesh.core.leader.open_attempt import OpenAttempt
from chanmesh.core.options import DEFAULT_LEADER_OPTIONS, LeaderOptions
from chanmesh.wire.peer import AttemptId, AttemptKind
from tests.support.cooperative import (
    CONTRADICTION,
    Cooperative,
    create_document,
    create_separation,
    wrap_method,
)
from tests.support.slow_searches import SlowHubSearch


@pytest.fixture
def create_cooperative(monkeypatch):
    """A leaf that takes channel 2 needs the hub to move."""

    def create(**durations_s):
        monkeypatch.setattr(search_pool, "SearchEngine", partial(SlowHubSearch, durations_s))
        options = partial(LeaderOptions, min_merge_overlap=1)
        monkeypatch.setattr("tests.support.cooperative.LeaderOptions", options)
        cells = {name: {"channels": [2, 3], "shared_with": [name], "current": 2} for name in durations_s}
        leaves = [
            create_document(name, [1]) | {"constraints": {"h": create_separation("x", f"h/{name}")}}
            for name in durations_s
        ]
        return Cooperative({"operator": "h", "cells": cells}, *leaves)

    return create


def list_initiators(cooperative):
    return sorted("".join(attempt.initiators) for attempt in cooperative.get_leader_status().attempts)


def list_states(cooperative):
    return {change.operator: change.state for change in cooperative.get_leader_status().changes}


def cancel_attempt(cooperative, initiators):
    (attempt,) = [each for each in cooperative.get_leader_status().attempts if each.initiators == initiators]
    cooperative.cluster.leader.leader.cancel_attempt(attempt.id)
    cooperative.cluster.leader.request_step()


def save_until_merged(cooperative, operators):
    cooperative.set_channels_together({operator: [2] for operator in operators})
    cooperative.run_for(12)
    assert list_initiators(cooperative) == sorted([operators, *operators])
    return cooperative


def save_until_yielded(cooperative, operators):
    """The hub's inbox stays late, so only the joint attempt remains after 15 s."""
    save_until_merged(cooperative, operators).agents["h"].agent.load.inbox_delay_s = 0.5
    cooperative.run_for(3)
    assert list_initiators(cooperative) == [operators]
    assert {list_states(cooperative)[operator] for operator in operators} == {"searching"}
    return cooperative


@pytest.mark.parametrize("others", ["", "efgijklm"])
def test_change_commits_in_its_own_time_beside_undecidable_ones(create_cooperative, others):
    cooperative = create_cooperative(a=inf, b=20, c=40, d=inf, **dict.fromkeys(others, inf))
    save_until_merged(cooperative, f"abcd{others}")
    assert cooperative.wait_for_commit("b", 9)
    assert cooperative.wait_for_commit("c", 21)
    cooperative.set_channels_together({operator: [1] for operator in f"ad{others}"})
    cooperative.run_for(3)
    assert list_initiators(cooperative) == []
    cooperative.check_promises()


@pytest.mark.parametrize("durations_s", [dict.fromkeys("abcd", 2), dict.fromkeys("abc", 30)])
def test_quick_or_few_changes_get_no_joint_attempt(create_cooperative, durations_s):
    cooperative = create_cooperative(**durations_s)
    cooperative.set_channels_together({operator: [2] for operator in durations_s})
    assert all(cooperative.wait_for_commit(name, 1 + durations_s[name]) for name in durations_s)
    assert not cooperative.sum_counters()["merge_count"]


def test_joint_attempt_ends_when_few_changes_remain(create_cooperative):
    cooperative = save_until_merged(create_cooperative(a=inf, b=20, c=inf, d=inf), "abcd")
    cooperative.run_for(11)
    assert list_initiators(cooperative) == ["a", "c", "d"]


def test_changes_at_an_overloaded_agent_are_searched_once_and_commit_in_one_epoch(create_cooperative):
    cooperative = save_until_yielded(create_cooperative(a=30, b=30, c=30, d=30), "abcd")
    assert all(cooperative.wait_for_commit(operator, 20) for operator in "abcd")
    assert len(cooperative.history.epochs) == 2
    cooperative.check_promises()


@pytest.mark.parametrize(
    "timeouts_s",
    [
        pytest.param((70, 140, 200), id="after the joint attempt"),
        pytest.param((40, 110, 62), id="without delay"),
    ],
)
def test_changes_at_an_overloaded_agent_take_turns_beside_an_undecidable_one(create_cooperative, timeouts_s):
    cooperative = save_until_yielded(create_cooperative(a=inf, b=15, c=30, d=60, e=inf), "abcde")
    for operator, timeout_s in zip("bcd", timeouts_s, strict=True):
        assert cooperative.wait_for_commit(operator, timeout_s)
    cooperative.check_promises()


def test_operator_that_keeps_saving_gets_a_long_turn_beside_undecidable_changes(create_cooperative):
    cooperative = save_until_yielded(create_cooperative(a=inf, b=20, c=inf, d=inf), "abcd")
    for index in range(100):
        cooperative.patch_document("b", {"cells": {"y": {"channels": [index]}}})
        cooperative.run_for(1)
    assert cooperative.agents["b"].agent.in_force.revision > 1


def test_no_attempt_yields_in_a_short_overload(create_cooperative):
    cooperative = save_until_merged(create_cooperative(**dict.fromkeys("abcd", inf)), "abcd")
    for delay_s in (0.5, 0) * 3:
        cooperative.agents["h"].agent.load.inbox_delay_s = delay_s
        cooperative.run_for(1)
    assert list_initiators(cooperative) == ["a", "abcd", "b", "c", "d"]
    assert min(attempt.age_s for attempt in cooperative.get_leader_status().attempts) > 6


def test_reverted_change_commits_at_once_and_does_not_restart_the_others(create_cooperative):
    cooperative = save_until_yielded(create_cooperative(a=inf, b=20, c=20, d=20, e=20), "abcde")
    cooperative.set_channels("a", [1])
    assert cooperative.wait_for_commit("a", 0.2)
    assert all(cooperative.wait_for_commit(operator, 10) for operator in "bcde")
    cooperative.check_promises()


def test_only_the_unsatisfiable_change_is_refuted(create_cooperative):
    cooperative = create_cooperative(a=20, b=20, c=20, d=20, e=20)
    cooperative.patch_document("h", {"cells": {"a": {"channels": [2]}}})
    cooperative.run_for(1)
    save_until_yielded(cooperative, "abcde")
    assert cooperative.run_until(lambda: "bcde" in list_initiators(cooperative), 20)
    assert "e" not in list_initiators(cooperative)
    assert all(cooperative.wait_for_commit(operator, 25) for operator in "bcde")
    assert {name for epoch in cooperative.history.epochs for name in epoch.refuted} == {"a"}
    cooperative.check_promises()


@pytest.mark.parametrize("has_lost_disk", [False, True])
def test_blocked_joint_attempt_is_bisected(create_cooperative, has_lost_disk):
    """The change of a needs the unavailable z to move, and every own attempt yields before its verdict."""
    cooperative = create_cooperative(**dict.fromkeys("abcdefgi", 20))
    cooperative.patch_document("h", {"cells": {"a": {"shared_with": ["a", "z"]}}})
    cooperative.add_member(create_document("z", [3]) | {"constraints": {"h": create_separation("x", "h/a")}})
    assert cooperative.wait_for_commit("z", 5)
    cooperative.set_channels("z", [3, 4])
    assert cooperative.wait_for_commit("z", 5)
    (cooperative.lose_disk if has_lost_disk else cooperative.stop_agent)("z")
    if has_lost_disk:
        cooperative.start_agent("z")
        cooperative.patch_document("z", CONTRADICTION)
        cooperative.run_for(5)
    save_until_yielded(cooperative, "abcdefgi")
    assert cooperative.run_until(lambda: {"abcd", "efgi"} <= set(list_initiators(cooperative)), 15)
    assert all(cooperative.wait_for_commit(operator, 21) for operator in "efgi")
    assert cooperative.run_until(lambda: list_states(cooperative)["a"] == "blocked", 30)
    assert all(cooperative.wait_for_commit(operator, 30) for operator in "bcd")


def test_bisected_attempts_merge_with_the_change_of_their_blocker(create_cooperative, monkeypatch):
    """The change of a needs z to move, which has lost its disk. The document that z then saves moves it."""
    monkeypatch.setattr(merges, "MIN_OVERLAP_FRACTION", 0)  # The areas overlap only in the hub.
    cooperative = create_cooperative(**dict.fromkeys("abcdefgiz", 40))
    cooperative.patch_document("h", {"cells": {"a": {"shared_with": ["a", "z"]}}})
    assert cooperative.wait_for_commit("h", 5)
    cooperative.patch_document("z", {"cells": {"x": {"channels": [3]}}})
    assert cooperative.wait_for_commit("z", 45)
    cooperative.patch_document("z", {"constraints": {"a": create_separation("x", "h/a")}})
    assert cooperative.wait_for_commit("z", 5)
    cooperative.lose_disk("z")
    cooperative.start_agent("z")
    save_until_yielded(cooperative, "abcdefgi")
    assert cooperative.run_until(lambda: {"abcd", "efgi"} <= set(list_initiators(cooperative)), 60)
    cooperative.set_channels("z", [2])
    assert cooperative.run_until(lambda: "abcdefgiz" in list_initiators(cooperative), 15)
    assert cooperative.wait_for_commit("a", 45)
    assert list_states(cooperative) == {}
    cooperative.check_promises()


def test_initiator_that_goes_offline_does_not_delay_the_others(create_cooperative):
    cooperative = save_until_merged(create_cooperative(a=20, b=20, c=20, d=20), "abcd")
    cooperative.stop_agent("a")
    assert cooperative.wait_for_commit("b", 5)
    cooperative.check_promises()


def test_joint_attempt_survives_a_change_of_leader(create_cooperative):
    cooperative = save_until_yielded(create_cooperative(a=25, b=25, c=25, d=25), "abcd")
    cooperative.replace_leader()
    assert all(cooperative.wait_for_commit(operator, 15) for operator in "abcd")
    cooperative.check_promises()


def test_cancellation_stops_only_its_change(create_cooperative):
    cooperative = save_until_merged(create_cooperative(a=1000, b=30, c=30, d=30, e=30), "abcde")
    cancel_attempt(cooperative, ("a",))
    cooperative.run_for(3)
    assert list_initiators(cooperative) == ["b", "bcde", "c", "d", "e"]
    assert all(cooperative.wait_for_commit(operator, 16) for operator in "bcde")
    assert list_states(cooperative) == {"a": "cancelled"}


def test_cancelling_a_joint_attempt_cancels_no_change(create_cooperative):
    cooperative = save_until_yielded(create_cooperative(a=10_000, b=15, c=15, d=15), "abcd")
    cancel_attempt(cooperative, tuple("abcd"))
    cooperative.run_for(12)
    assert list_initiators(cooperative) == list("abcd")
    assert all(cooperative.wait_for_commit(operator, 4) for operator in "bcd")


def create_area(initiators, towns, opened_at=0):
    attempt = OpenAttempt(AttemptId(0, 0, AttemptKind.CHANGE, tuple(initiators.split())), opened_at, 0, 0, {})
    return {attempt: ["hub0", "hub1", *(f"{town}{index}" for town in towns for index in range(20))]}


def list_merges(areas, now):
    groups = iterate_merges(areas, lambda initiators: "d1" not in initiators, DEFAULT_LEADER_OPTIONS, now)
    return [" ".join(sorted(name for each in group for name in each.id.initiators)) for group in groups]


def create_town_areas():
    areas = (create_area(f"{town}{index}", town) for town in "abcd" for index in range(2))
    return {attempt: area for each in areas for attempt, area in each.items()}


def test_towns_that_only_share_hubs_stay_apart():
    assert list_merges(create_town_areas(), 10) == ["a0 a1", "b0 b1", "c0 c1"]


def test_attempt_of_a_hub_merges_with_those_of_the_towns_that_it_searches():
    areas = create_town_areas() | create_area("hub0", "abxyzw")
    assert list_merges(areas, 10) == ["a0 a1 b0 b1 hub0", "c0 c1"]


def test_attempts_of_hubs_that_search_the_same_towns_merge():
    areas = create_town_areas() | create_area("hub0", "uvwxyz") | create_area("hub1", "uvwxyz")
    assert list_merges(areas, 10) == ["a0 a1", "b0 b1", "c0 c1", "hub0 hub1"]


def test_recent_joint_attempt_is_not_replaced():
    areas = create_area("a0", "a") | create_area("a1", "a") | create_area("a2 a3", "a", opened_at=10)
    assert list_merges(areas, 17) == []
    assert list_merges(areas, 19) == ["a0 a1 a2 a3"]


def test_frames_omit_the_initiators_once_their_receiver_has_answered(create_cooperative, monkeypatch):
    initiators = []

    def record_frame(deliver_frame, table, sender, frame, now):
        if sender == "h" and frame.attempt.kind is AttemptKind.CHANGE and len(frame.attempt.initiators) != 1:
            initiators.append(frame.attempt.initiators)
        deliver_frame(table, sender, frame, now)

    wrap_method(AttemptTable, "deliver_frame", record_frame)(monkeypatch)
    save_until_merged(create_cooperative(**dict.fromkeys("abcd", inf)), "abcd")
    assert set(initiators) == {()}


def test_joint_attempt_commits_after_a_participant_restarts(create_cooperative):
    cooperative = save_until_yielded(create_cooperative(a=25, b=25, c=25, d=25), "abcd")
    cooperative.stop_agent("h")
    cooperative.start_agent("h")
    assert all(cooperative.wait_for_commit(operator, 30) for operator in "abcd")
    cooperative.check_promises()
