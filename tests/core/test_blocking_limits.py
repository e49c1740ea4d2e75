"""Changes that wait although they could have a verdict. The README lists them."""

from math import inf

import pytest

from chanmesh.model.band_plan import Band, BandPlan
from tests.support.cooperative import (
    CONTRADICTION,
    Cooperative,
    create_document,
    create_pair,
    create_separation,
)
from tests.support.held_saves import NEW_CELL, save_patches
from tests.support.observation import set_mode, start_observation
from tests.support.radios import create_cell_document
from tests.support.towns import TownCooperative


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def freeze_members(cooperative, operators):
    for operator in operators:
        cooperative.lose_disk(operator)
    for operator in operators:
        cooperative.start_agent(operator)
    if not all(map(cooperative.is_frozen, operators)):
        pytest.fail(f"not all of {operators!r} are frozen")


def run_and_check(cooperative, duration_s):
    """A violated promise fails the test, whereas an `AssertionError` would count as the expected failure."""
    cooperative.run_for(duration_s)
    if violations := cooperative.list_violations():
        pytest.fail(str(violations))


@expect_failure("each neighbour relaxes its own copy of the frozen cell")
def test_contradiction_of_two_operators_on_one_frozen_cell_is_refuted():
    """a/x and b/x differ, and the save gives them the same directed offset from f/x."""
    offset = {"type": "offset", "cells": ["x", "f/x"], "distance": 10, "direction": "below"}
    cooperative = Cooperative(
        create_document("f", [1, 2], "ab"),
        create_document("a", [11, 12], differs_from="b"),
        create_document("b", [11, 12], "a") | {"constraints": {"f": offset}},
    )
    freeze_members(cooperative, "f")
    cooperative.patch_document("a", {"constraints": {"f": offset}})
    run_and_check(cooperative, 120)
    assert cooperative.list_refuted() == "a"


@expect_failure("neither member can take part in a proof")
def test_two_frozen_members_with_contradictory_replacements_get_a_verdict():
    """Each replacement takes the other's channel, and that of a also requires the distance 2."""
    cooperative = create_pair()
    freeze_members(cooperative, "ab")
    constraints = {"b": create_separation("x", "b/x", 2)}
    cooperative.confirm_document("a", create_document("a", [2]) | {"constraints": constraints})
    cooperative.confirm_document("b", create_document("b", [1], "a"))
    run_and_check(cooperative, 120)
    assert cooperative.list_refuted()


@expect_failure("no copy of the neighbour's channel is left")
def test_cut_over_that_fits_a_frozen_neighbour_of_unknown_channels_commits():
    cooperative = start_observation(
        create_cell_document("a", [1]) | {"constraints": {"b": create_separation("x", "b/x")}},
        create_cell_document("b", [2], "a"),
    )
    cooperative.lose_disk("a")
    cooperative.lose_disk("b", has_key=False)
    cooperative.replace_leader(has_continuity=False)
    for operator in "ab":
        cooperative.start_agent(operator)
    cooperative.run_for(15)
    cooperative.confirm_document("a")
    cooperative.confirm_registry()
    if not cooperative.wait_for_commit("a", 60):
        pytest.fail("the replacement of a is not in force before the cut-over")
    set_mode(cooperative, "enforce")
    run_and_check(cooperative, 120)
    assert cooperative.read_latest("a").status != "pending"


def test_save_commits_beside_a_held_save_and_a_blocked_one():
    cooperative = Cooperative(create_document("a", [1], differs_from="b"), create_document("b", [1, 2], "a"))
    cooperative.stop_agent("b")
    save_patches(cooperative, "a", CONTRADICTION, {"cells": {"x": {"channels": [2]}}}, NEW_CELL)
    cooperative.run_for(120)
    assert cooperative.read_latest("a").channels == {"x": 1, "y": 7}


def test_deferred_link_without_a_channel_in_the_plan_is_refuted_beside_a_blocked_save():
    cooperative = Cooperative(create_document("b", [2], "ac"), create_document("c", [3, 4], differs_from="b"))
    cooperative.stop_agent("b")
    cooperative.add_member(
        create_document("a", [1]) | {"constraints": {"b": create_separation("x", "b/x", 2)}}
    )
    cooperative.run_for(30)
    cooperative.cluster.publish_band_plan(BandPlan(12_500, (Band(2, 99),)))
    cooperative.run_for(30)
    channel = cooperative.read_latest("c").channels["x"]
    cooperative.stop_agent("c")
    cooperative.start_agent("b")
    cooperative.set_channels("b", [channel])
    cooperative.run_for(120)
    assert cooperative.read_latest("a").status == "unsatisfiable"


def test_swap_commits_beside_a_held_save():
    cooperative = create_pair()
    save_patches(cooperative, "a", CONTRADICTION, {"cells": {"x": {"channels": [2]}}})
    cooperative.set_channels("b", [1])
    run_and_check(cooperative, 120)
    assert cooperative.read_latest("b").channels == {"x": 1}


def measure_delay_behind_refuted_saves(save_count):
    """Return the seconds until a save is in force that follows `save_count` impossible constraints."""
    peers = [f"n{index}" for index in range(save_count)]
    cooperative = Cooperative(create_document("a", [1]), *(create_document(peer, [1], "a") for peer in peers))
    cooperative.network.delays_s = dict.fromkeys(peers, 0.5)
    for peer in peers:
        cooperative.patch_document("a", {"constraints": {peer: create_separation("x", f"{peer}/x")}})
    cooperative.patch_document("a", NEW_CELL)
    agent, started_at = cooperative.agents["a"].agent, cooperative.cluster.scheduler.now
    if not cooperative.run_until(lambda: "y" in agent.in_force.assignment, 600):
        pytest.fail(f"the save behind {save_count} refuted ones is not in force after 600 s")
    return cooperative.cluster.scheduler.now - started_at


def test_delay_of_a_save_does_not_grow_with_the_refuted_saves_before_it():
    assert measure_delay_behind_refuted_saves(8) <= 2 * measure_delay_behind_refuted_saves(1)


@expect_failure("the change's own attempt waits for its turn")
def test_long_change_does_not_wait_for_undecidable_ones_in_its_town(monkeypatch):
    """The search of a2 takes 60 s alone."""
    cooperative = TownCooperative(monkeypatch, a1=inf, a2=60, a3=inf)
    cooperative.move_leaves("a1", "a2", "a3")
    assert cooperative.wait_for_commit("a2", 120)
