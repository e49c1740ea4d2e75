"""Saves of other entries do not depend on the agent's own saves, or on entries that have come into force."""

import pytest

from chanmesh.checkers.problem import merge_patch
from tests.support.cooperative import CONTRADICTION, Cooperative, create_document, create_separation
from tests.support.held_saves import NEW_CELL, save_patches
from tests.support.observation import set_mode, start_observation
from tests.support.radios import create_cell_document


def create_conflict():
    """a/x and b/x are observed on channel 1, and only b/x can move."""
    first, second = create_cell_document("a", [1], "b", "b"), create_cell_document("b", [1, 2], "a")
    first["cells"]["w"] = {"channels": [5, 6], "current": 5}
    return start_observation(first, second, a="absent", b="absent")


def test_cut_over_does_not_tie_a_later_save_to_a_held_one():
    cooperative = create_conflict()
    save_patches(cooperative, "a", merge_patch(CONTRADICTION, {"cells": {"x": {"retune_cost": 3}}}))
    cooperative.stop_agent("b")
    set_mode(cooperative, "enforce", 5)
    save_patches(cooperative, "a", {"cells": {"w": {"channels": [6], "current": None}}})
    cooperative.start_agent("b")
    cooperative.run_for(90)
    assert cooperative.read_latest("a").channels == {"x": 1, "w": 6}
    cooperative.check_promises()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a proof keeps a held cell observed")
def test_save_commits_beside_a_blocked_cut_over():
    cooperative = create_conflict()
    cooperative.stop_agent("b")
    set_mode(cooperative, "enforce", 60)
    save_patches(cooperative, "a", NEW_CELL)
    cooperative.run_for(90)
    assert "y" in cooperative.read_latest("a").channels


@pytest.mark.parametrize("delay_s", [0, 0.06])
def test_entry_that_has_come_into_force_ties_no_later_save_to_a_held_one(delay_s):
    cooperative = Cooperative(create_document("a", [1, 2]))
    save_patches(cooperative, "a", merge_patch(CONTRADICTION, {"cells": {"x": {"retune_cost": 3}}}))
    cooperative.patch_document("a", {"cells": {"q": {"channels": [20]}}})
    cooperative.run_for(delay_s)
    cooperative.patch_document("a", {"cells": {"q": CONTRADICTION["cells"]["q"]}})
    cooperative.run_for(10)
    assert "cells.x" not in cooperative.read_latest("a").held
    assert save_patches(cooperative, "a", {"cells": {"x": {"channels": [2]}}}).channels["x"] == 2


def test_cooperative_is_solved_once_a_variant_only_defers_a_member():
    cooperative = Cooperative(
        create_document("a", [1], differs_from="b"),
        create_document("b", [2, 3], "a"),
        create_document("c", [9]),
    )
    cooperative.stop_agent("b")
    cooperative.stop_agent("c")
    deferred = NEW_CELL | {"constraints": {"c": create_separation("y", "c/x")}}
    save_patches(cooperative, "a", {"cells": {"x": {"channels": [2]}}}, deferred)
    cooperative.run_for(20)
    assert cooperative.get_leader_status().verdict == "partial"
    cooperative.start_agent("b")
    cooperative.run_for(30)
    assert cooperative.read_latest("a").channels == {"x": 2, "y": 7}
    assert cooperative.get_leader_status().verdict == "solved"
    cooperative.check_promises()
