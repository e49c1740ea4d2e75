"""Lasting attempts that search the same operators become one, and no change shares the others' verdict."""

from functools import partial
from math import inf

import pytest

from chanmesh.core.agent.attempt import search_pool
from chanmesh.core.leader.attempts import OpenAttempt
from chanmesh.core.leader.merges import iterate_merges
from chanmesh.core.options import DEFAULT_LEADER_OPTIONS, MERGE_TIMEOUT_S
from chanmesh.testing.simulator.cluster import SimulatedLeaderOptions
from chanmesh.wire.peer import AttemptId, AttemptKind
from tests.core.cooperative import SlowSearch, create_star


class SlowHubSearch(SlowSearch):
    """An attempt takes the hub h the longest of the `durations_s` of the leaves that have moved in it."""

    def __init__(self, durations_s, operator, *arguments):
        super().__init__(operator, *arguments)
        self._durations_s = durations_s if operator == "h" else {}
        self._views = {}

    def set_view(self, peer, values):
        self._views[peer] = values
        self._engine.set_view(peer, values)

    def begin_attempt(self, context, now):
        super().begin_attempt(context, now)
        self._started_at, self._has_peer_moved = now, context.has_peer_moved

    def step(self, now):
        moved = [
            peer
            for peer, view in self._views.items()
            if view and self._has_peer_moved(peer, "x", view.get("x"))
        ]
        self._deadline = self._started_at + max((self._durations_s.get(peer, 0) for peer in moved), default=0)
        return super().step(now)


@pytest.fixture
def create_cooperative(monkeypatch):
    """A leaf that takes channel 2 needs the hub to move."""

    def create(**durations_s):
        monkeypatch.setattr(search_pool, "SearchEngine", partial(SlowHubSearch, durations_s))
        options = partial(SimulatedLeaderOptions, min_merge_overlap=1)
        monkeypatch.setattr("tests.core.cooperative.SimulatedLeaderOptions", options)
        return create_star()

    return create


def list_initiators(cooperative):
    return sorted("".join(attempt.initiators) for attempt in cooperative.get_leader_status().attempts)


def save_until_merged(cooperative, operators):
    cooperative.set_channels_together({operator: [2] for operator in operators})
    cooperative.run_for(12)
    assert list_initiators(cooperative) == [operators]
    return cooperative


def test_overlapping_changes_are_searched_once_and_commit_in_one_epoch(create_cooperative):
    cooperative = save_until_merged(create_cooperative(a=30, b=30, c=30), "abc")
    assert {each.state for each in cooperative.get_leader_status().changes} == {"searching"}
    assert all(cooperative.wait_for_commit(operator, 30) for operator in "abc")
    assert len(cooperative.history.epochs) == 2
    cooperative.check_promises()


def test_change_that_takes_seconds_is_not_merged(create_cooperative):
    cooperative = create_cooperative(a=inf, b=6)
    cooperative.set_channels_together({"a": [2], "b": [2]})
    assert cooperative.wait_for_commit("b", 7)


def test_late_change_does_not_restart_a_nearly_finished_search(create_cooperative):
    cooperative = create_cooperative(a=100, b=100)
    cooperative.set_channels("a", [2])
    cooperative.run_for(60)
    cooperative.set_channels("b", [2])
    assert cooperative.wait_for_commit("a", 42)


def test_undecidable_change_delays_a_merged_one_only_until_the_timeout(create_cooperative):
    cooperative = save_until_merged(create_cooperative(a=inf, b=20, c=40), "abc")
    assert cooperative.wait_for_commit("b", MERGE_TIMEOUT_S + 20)
    assert cooperative.wait_for_commit("c", 25)
    cooperative.set_channels("a", [1])
    cooperative.run_for(3)
    assert list_initiators(cooperative) == []
    cooperative.check_promises()


def test_merged_search_continues_after_the_timeout(create_cooperative):
    duration_s = MERGE_TIMEOUT_S + 20
    cooperative = save_until_merged(create_cooperative(a=duration_s, b=duration_s), "ab")
    assert cooperative.wait_for_commit("a", duration_s)


def test_reverted_change_commits_at_once_and_does_not_restart_the_others(create_cooperative):
    cooperative = save_until_merged(create_cooperative(a=inf, b=30), "ab")
    cooperative.run_for(20)
    cooperative.set_channels("a", [1])
    assert cooperative.wait_for_commit("a", 0.2)
    assert cooperative.wait_for_commit("b", 10)
    cooperative.check_promises()


def test_only_the_unsatisfiable_change_is_refuted(create_cooperative):
    cooperative = create_cooperative(a=20, b=20, c=20)
    cooperative.patch_document("h", {"cells": {"a": {"channels": [2]}}})
    cooperative.run_for(1)
    save_until_merged(cooperative, "abc")
    assert all(cooperative.wait_for_commit(operator, 60) for operator in "bc")
    assert {name for epoch in cooperative.history.epochs for name in epoch.refuted} == {"a"}
    cooperative.check_promises()


def test_initiator_that_goes_offline_does_not_block_the_others(create_cooperative):
    cooperative = save_until_merged(create_cooperative(a=20, b=20), "ab")
    cooperative.stop_agent("a")
    assert cooperative.wait_for_commit("b", 60)
    cooperative.check_promises()


def test_merged_attempt_survives_a_change_of_leader(create_cooperative):
    cooperative = save_until_merged(create_cooperative(a=30, b=30), "ab")
    cooperative.replace_leader()
    assert cooperative.wait_for_commit("a", 29)
    cooperative.check_promises()


def test_cancelling_a_merged_attempt_cancels_its_changes(create_cooperative):
    cooperative = save_until_merged(create_cooperative(a=30, b=30), "ab")
    cooperative.cluster.leader.leader.cancel_attempt(cooperative.get_leader_status().attempts[0].id)
    cooperative.cluster.leader.request_step()
    cooperative.run_for(5)
    assert [each.state for each in cooperative.get_leader_status().changes] == ["cancelled"] * 2


def test_hubs_do_not_merge_their_towns():
    def create_attempt(initiator, towns):
        operators = ["hub0", "hub1", *(f"{town}{index}" for town in towns for index in range(20))]
        attempt = OpenAttempt(AttemptId(0, 0, AttemptKind.CHANGE, (initiator,)), 0, 0, 0, 0, {})
        attempt.listeners, attempt.progress = dict.fromkeys(operators), dict.fromkeys(operators, 0)
        return attempt

    attempts = [create_attempt(hub, "abcd") for hub in ("hub0", "hub1")]
    attempts += [create_attempt(f"{town}{index}", town) for town in "abcd" for index in range(2)]
    groups = iterate_merges(attempts, lambda initiators: "d1" in initiators, DEFAULT_LEADER_OPTIONS, 10)
    assert [[each.id.initiators[0] for each in group] for group in groups] == [
        [f"{prefix}0", f"{prefix}1"] for prefix in ("hub", *"abc")
    ]
