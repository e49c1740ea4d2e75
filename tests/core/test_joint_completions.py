"""A change commits from the candidate of a joint attempt whose other areas are unsolved."""

from functools import partial
from math import inf

import pytest

from chanmesh.core.options import LeaderOptions
from tests.support.cooperative import create_separation
from tests.support.slow_searches import SlowHubSearch, create_slow_star

LEAVES = "abcde"


class PartlySolvedSearch(SlowHubSearch):
    """The hub solves no change alone. In a joint attempt, it solves all cells but `unsolved_cells`."""

    def __init__(self, unsolved_cells, *arguments):
        super().__init__(*arguments)
        self._unsolved_cells = unsolved_cells if self._durations_s else set()
        self._is_joint = False

    def begin_attempt(self, context, now):
        super().begin_attempt(context, now)
        self._is_joint = False

    def step(self, now):
        self._is_joint |= sum(view == {"x": 2} for view in self._views.values()) == len(LEAVES)
        if not self._is_joint:
            return super().step(now)
        output = self._engine.step(now)
        self._is_busy, self._step_count = bool(self._unsolved_cells), self._step_count + 1
        output.wake_at = now + self._step_count % 2 / 10
        return output

    def list_unsettled_cells(self):
        return self._engine.list_unsettled_cells() | self._unsolved_cells


@pytest.fixture
def unsolved_cells():
    return {"a"}


@pytest.fixture
def cooperative(monkeypatch, unsolved_cells):
    search = partial(PartlySolvedSearch, unsolved_cells)
    monkeypatch.setattr("tests.support.slow_searches.SlowHubSearch", search)
    monkeypatch.setattr(
        "tests.support.cooperative.LeaderOptions", partial(LeaderOptions, min_merge_overlap=1)
    )
    return create_slow_star(monkeypatch, dict.fromkeys(LEAVES, inf))


def save_changes(cooperative):
    cooperative.set_channels_together({name: [2] for name in LEAVES})


def list_joint_attempts(cooperative):
    return [each.id for each in cooperative.get_leader_status().attempts if len(each.initiators) > 1]


def test_changes_of_solved_areas_commit_beside_an_unsolved_one(cooperative):
    save_changes(cooperative)
    assert all(cooperative.wait_for_commit(name, 20) for name in "bcde")
    assert not cooperative.wait_for_commit("a", 30)
    assert cooperative.agents["h"].agent.in_force.assignment == {"a": 2} | dict.fromkeys("bcde", 3)
    cooperative.check_promises()


def test_changes_of_solved_areas_commit_beside_an_unsolved_change_of_the_hub(cooperative):
    cooperative.patch_document("h", {"cells": {name: {"channels": [2, 3, 4]} for name in LEAVES}})
    save_changes(cooperative)
    assert all(cooperative.wait_for_commit(name, 20) for name in "bcde")
    cooperative.check_promises()


def test_joint_attempt_goes_on_for_the_last_change(cooperative, unsolved_cells):
    save_changes(cooperative)
    cooperative.run_for(6)
    assert len(joint_attempts := list_joint_attempts(cooperative)) == 1
    cooperative.run_for(30)
    assert list_joint_attempts(cooperative) == joint_attempts
    unsolved_cells.clear()
    assert cooperative.wait_for_commit("a", 3)
    cooperative.check_promises()


def test_completion_adds_the_new_cells_and_rules_of_its_revision(cooperative):
    cells = {"x": {"channels": [2]}, "y": {"channels": [2, 7]}}
    cooperative.patch_document("b", {"cells": cells, "rules": {"r": create_separation("x", "y")}})
    cooperative.set_channels_together({name: [2] for name in "acde"})
    assert cooperative.wait_for_commit("b", 20)
    assert cooperative.agents["b"].agent.in_force.assignment == {"x": 2, "y": 7}
    cooperative.check_promises()


def test_cancelled_change_gets_no_completion(cooperative):
    save_changes(cooperative)
    cooperative.run_for(6)
    (attempt,) = [each for each in cooperative.get_leader_status().attempts if each.initiators == ("b",)]
    cooperative.cluster.leader.leader.cancel_attempt(attempt.id)
    cooperative.cluster.leader.request_step()
    assert not cooperative.wait_for_commit("b", 40)
