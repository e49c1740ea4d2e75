"""Own rules beside a held save."""

import pytest

from chanmesh.checkers.problem import merge_patch
from chanmesh.core.agent.held import rule_guard, rule_history
from tests.support.cooperative import CONTRADICTION, create_separation
from tests.support.held_rules import MOVE_BESIDE_X, create_blocked_patch, create_cooperative
from tests.support.held_saves import NEW_CELL, save_patches

WITH_CONTROL = pytest.mark.parametrize("is_held", [False, True])


@WITH_CONTROL
def test_list_edit_does_not_overtake_a_blocked_rule(is_held):
    cooperative = create_cooperative({}, is_held)
    result = save_patches(
        cooperative, "a", create_blocked_patch({"new": create_separation("x", "w")}), MOVE_BESIDE_X
    )
    assert result.channels["x"] != result.channels["w"]


@WITH_CONTROL
def test_rule_stays_in_force_beside_a_blocked_list_edit(is_held):
    cooperative = create_cooperative({"old": create_separation("x", "w")}, is_held)
    result = save_patches(
        cooperative, "a", {"cells": {"x": {"channels": [2]}}}, {"rules": {"old": None}}, MOVE_BESIDE_X
    )
    assert result.channels["x"] != result.channels["w"]


@WITH_CONTROL
def test_later_refuted_rule_holds_no_earlier_save(is_held):
    cooperative = create_cooperative({"old": create_separation("x", "w")}, True)
    later = {"rules": {"far": create_separation("x", "w", 20 if is_held else 3)}}
    save_patches(cooperative, "a", create_blocked_patch({"old": create_separation("x", "w", 2)}), later)
    cooperative.start_agent("b")
    cooperative.run_for(30)
    assert "s" in cooperative.read_latest("a").channels


@WITH_CONTROL
def test_tightened_rule_comes_into_force_beside_a_refuted_rule(is_held):
    cooperative = create_cooperative({"old": create_separation("x", "w")}, False)
    first = {"rules": {"far": create_separation("x", "w", 20 if is_held else 3)}}
    result = save_patches(cooperative, "a", first, {"rules": {"old": create_separation("x", "w", 2)}})
    assert "rules.old" not in result.held


@pytest.mark.parametrize("distance", [1, 20])
def test_list_edit_does_not_overtake_a_refuted_rule(distance):
    cooperative = create_cooperative({}, False)
    refuted = CONTRADICTION | {
        "rules": CONTRADICTION["rules"] | {"new": create_separation("x", "w", distance)}
    }
    result = save_patches(cooperative, "a", refuted, MOVE_BESIDE_X, NEW_CELL)
    assert result.channels == {"x": 1, "w": 8, "y": 7}
    cooperative.check_promises()


def test_list_edit_that_keeps_its_distance_overtakes_a_refuted_separation():
    cooperative = create_cooperative({}, False)
    far = {"rules": {"far": create_separation("x", "w", 20)}}
    assert save_patches(cooperative, "a", far, {"cells": {"w": {"channels": [9]}}}).held == {"rules.far": 1}
    cooperative.check_promises()


def test_rule_that_a_blocked_chain_of_rules_replaces_still_protects():
    cooperative = create_cooperative({"old": create_separation("x", "w")}, True)
    chain = {
        "tie": {"type": "offset", "cells": ["x", "t"], "distance": 0},
        "new": create_separation("t", "w"),
    }
    blocked = merge_patch(create_blocked_patch(chain), {"cells": {"t": {"channels": [1, 7, 8]}}})
    result = save_patches(cooperative, "a", blocked, {"rules": {"old": None}}, MOVE_BESIDE_X, NEW_CELL)
    assert result.channels == {"x": 1, "w": 8, "y": 7}


@pytest.mark.parametrize("row_count", [2, rule_history.MAX_ROW_COUNT])
def test_removed_rule_still_protects_after_further_saves_and_a_restart(row_count, monkeypatch):
    monkeypatch.setattr(rule_history, "MAX_ROW_COUNT", row_count)
    cooperative = create_cooperative({"old": create_separation("x", "w")}, True)
    edits = ({"cells": {"y": {"channels": [each]}}} for each in range(4, 8))
    result = save_patches(
        cooperative, "a", {"cells": {"x": {"channels": [2]}}}, {"rules": {"old": None}}, *edits
    )
    assert result.held == {"cells.x": 1}
    cooperative.stop_agent("a")
    cooperative.start_agent("a")
    save_patches(cooperative, "a", MOVE_BESIDE_X, {"cells": {"z": {"channels": [9]}}})
    cooperative.run_for(20)
    assert cooperative.read_latest("a").channels == {"x": 1, "w": 8, "y": 7, "z": 9}


def test_blocked_save_that_loosens_a_rule_commits_before_a_later_refuted_one():
    cooperative = create_cooperative({"old": create_separation("x", "w", 3)}, True)
    loosened = merge_patch(
        create_blocked_patch({"old": create_separation("x", "w")}), {"cells": {"w": {"channels": [3]}}}
    )
    save_patches(cooperative, "a", loosened, {"rules": {"far": create_separation("x", "w", 20)}}, NEW_CELL)
    cooperative.start_agent("b")
    cooperative.run_for(30)
    assert list(cooperative.read_latest("a").held) == ["rules.far"]
    cooperative.check_promises()


def test_rule_that_is_too_large_to_check_counts_as_lost(monkeypatch):
    monkeypatch.setattr(rule_guard, "MAX_WORK", 0)
    cooperative = create_cooperative({}, True)
    blocked = create_blocked_patch({"new": create_separation("x", "w")})
    result = save_patches(cooperative, "a", blocked, {"cells": {"w": {"channels": [9]}}}, NEW_CELL)
    assert result.channels == {"x": 1, "w": 8, "y": 7}


def test_checker_reports_a_list_edit_that_overtakes_a_blocked_rule(monkeypatch):
    monkeypatch.setattr(rule_guard.RuleGuard, "list_losses", lambda *_: [])
    cooperative = create_cooperative({}, True)
    save_patches(cooperative, "a", create_blocked_patch({"new": create_separation("x", "w")}), MOVE_BESIDE_X)
    assert any("no saved revision allows" in each for each in cooperative.list_violations())


def test_rule_still_protects_if_an_earlier_release_saved_its_removal(monkeypatch):
    cooperative = create_cooperative({"old": create_separation("x", "w")}, True)
    with monkeypatch.context() as patcher:
        patcher.setattr(rule_history.RuleHistory, "record_save", lambda *_: None)
        result = save_patches(cooperative, "a", {"cells": {"x": {"channels": [2]}}}, {"rules": {"old": None}})
    assert list(result.held) == ["cells.x"]
    assert save_patches(cooperative, "a", MOVE_BESIDE_X, NEW_CELL).channels == {"x": 1, "w": 8, "y": 7}
