"""Harmless saves beside a blocked save. The README lists those that are held."""

from itertools import pairwise

import pytest

from chanmesh.checkers.problem import merge_patch
from tests.support.cooperative import Cooperative, create_document, create_separation
from tests.support.held_saves import NEW_CELL, save_patches

BLOCKED_LIST_EDIT = {"cells": {"x": {"channels": [2], "current": None}}}
HARMLESS_LIST_EDIT = {"cells": {"w": {"channels": [7], "current": None}}}


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def create_blocked_cooperative(cells, rules, blocked_patch):
    """a/x is on channel 1, and `blocked_patch` needs the offline b/x to leave channel 2."""
    document = create_document("a", [1, 2, 7], differs_from="b") | {"rules": rules}
    document["cells"]["x"]["current"] = 1
    document["cells"] |= cells
    neighbour = create_document("b", [2, 3], "a")
    neighbour["cells"]["x"]["current"] = 2
    cooperative = Cooperative(document, neighbour)
    cooperative.stop_agent("b")
    save_patches(cooperative, "a", blocked_patch)
    return cooperative


def save_harmless_list_edit(removes_rule):
    """While `old` is in force, it keeps a/x off the new channel of a/w."""
    cells, rules = {"w": {"channels": [1, 5], "current": 5}}, {"old": create_separation("x", "w")}
    cooperative = create_blocked_cooperative(cells, rules, BLOCKED_LIST_EDIT)
    if removes_rule:
        save_patches(cooperative, "a", {"rules": {"old": None}})
    save_patches(cooperative, "a", HARMLESS_LIST_EDIT)
    cooperative.run_for(120)
    return cooperative


@pytest.mark.parametrize(
    "removes_rule", [False, pytest.param(True, marks=expect_failure("the newest cause is held first"))]
)
def test_list_edit_commits_beside_the_held_removal_of_its_rule(removes_rule):
    assert save_harmless_list_edit(removes_rule).read_latest("a").channels == {"x": 1, "w": 7}


@pytest.mark.parametrize(
    "removes_rule", [False, pytest.param(True, marks=expect_failure("only the what-if releases the edit"))]
)
def test_what_if_matches_the_save_beside_the_held_removal_of_a_rule(removes_rule):
    cooperative = save_harmless_list_edit(removes_rule)
    answers = cooperative.clients.ask_what_if(merge_patch(cooperative.documents["a"], NEW_CELL), 30)
    if not cooperative.run_until(lambda: answers, 35):
        pytest.fail("the what-if has no answer after 35 s")
    channels = save_patches(cooperative, "a", NEW_CELL).channels
    assert answers[0].assignment == channels


@pytest.mark.parametrize("cell_count", [6, 40])
def test_removal_of_a_rule_commits_beside_a_blocked_widening_of_all_lists(cell_count):
    names, channels = [f"cell{index}" for index in range(cell_count)], list(range(1, 31))
    cells = {name: {"channels": channels, "current": 3 + 3 * (index % 9)} for index, name in enumerate(names)}
    rules = {f"rule{index}": create_separation(*pair, 2) for index, pair in enumerate(pairwise(names))}
    widened = {name: {"channels": [*channels, 31]} for name in names}
    cooperative = create_blocked_cooperative(cells, rules, {"cells": widened | BLOCKED_LIST_EDIT["cells"]})
    held = save_patches(cooperative, "a", {"rules": {"rule2": None}}).held
    assert "cells.x" in held
    assert "rules.rule2" not in held
    cooperative.check_promises()
