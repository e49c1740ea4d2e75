"""Own rules beside a held save. Each expected failure has a control that passes."""

import pytest

from tests.support.cooperative import Cooperative, create_document, create_separation
from tests.support.held_saves import save_patches

MOVE_BESIDE_X = {"cells": {"w": {"channels": [1, 7], "current": 1}}}


def expect_failure(reason):
    marker = pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
    return pytest.mark.parametrize("is_held", [False, pytest.param(True, marks=marker)])


def create_cooperative(rules, is_neighbour_offline):
    """a/x is on channel 1, a/w on channel 8, and b/x on channel 2."""
    document = create_document("a", [1], differs_from="b")
    document["cells"]["w"] = {"channels": [8]}
    document["rules"] = rules
    cooperative = Cooperative(document, create_document("b", [2, 3], "a"))
    if is_neighbour_offline:
        cooperative.stop_agent("b")
    return cooperative


def create_blocked_patch(rules):
    """The new cell `s` needs b to leave channel 2."""
    return {
        "cells": {"s": {"channels": [2]}},
        "constraints": {"s": create_separation("s", "b/x")},
        "rules": rules,
    }


@expect_failure("a held rule does not hold the edit of a cell that it names")
def test_list_edit_does_not_overtake_a_blocked_rule(is_held):
    cooperative = create_cooperative({}, is_held)
    result = save_patches(
        cooperative, "a", create_blocked_patch({"new": create_separation("x", "w")}), MOVE_BESIDE_X
    )
    assert result.channels["x"] != result.channels["w"]


@expect_failure("a held list edit does not hold the removal of the rule that it makes redundant")
def test_rule_stays_in_force_beside_a_blocked_list_edit(is_held):
    cooperative = create_cooperative({"old": create_separation("x", "w")}, is_held)
    result = save_patches(
        cooperative, "a", {"cells": {"x": {"channels": [2]}}}, {"rules": {"old": None}}, MOVE_BESIDE_X
    )
    assert result.channels["x"] != result.channels["w"]


@expect_failure("a later refuted rule counts as the replacement of an earlier edit")
def test_later_refuted_rule_holds_no_earlier_save(is_held):
    cooperative = create_cooperative({"old": create_separation("x", "w")}, True)
    later = {"rules": {"far": create_separation("x", "w", 20 if is_held else 3)}}
    save_patches(cooperative, "a", create_blocked_patch({"old": create_separation("x", "w", 2)}), later)
    cooperative.start_agent("b")
    cooperative.run_for(30)
    assert "s" in cooperative.read_latest("a").channels


@expect_failure("an edit that implies the rule in force is held like a removal")
def test_tightened_rule_comes_into_force_beside_a_refuted_rule(is_held):
    cooperative = create_cooperative({"old": create_separation("x", "w")}, False)
    first = {"rules": {"far": create_separation("x", "w", 20 if is_held else 3)}}
    result = save_patches(cooperative, "a", first, {"rules": {"old": create_separation("x", "w", 2)}})
    assert "rules.old" not in result.held
