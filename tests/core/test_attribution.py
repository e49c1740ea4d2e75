"""A retuning names the neighbour whose move or change forced it."""

from tests.support.cooperative import Cooperative, create_document, create_separation
from tests.support.observation import create_observed_pair, set_mode
from tests.support.radios import create_cell_document


def read_neighbours(cooperative, operator):
    cooperative.run_for(10)
    return {
        each.cell: each.neighbours for each in cooperative.agents[operator].agent.history.list_retunings()
    }


def create_unconstrained_pair():
    return Cooperative(create_cell_document("a", [1], "b"), create_cell_document("b", [1, 2], "a"))


def test_neighbours_new_constraint_is_its_change():
    cooperative = create_unconstrained_pair()
    cooperative.patch_document("a", {"constraints": {"k": create_separation("x", "b/x")}})
    assert read_neighbours(cooperative, "b") == {"x": {"a": "change"}}


def test_own_new_constraint_does_not_blame_the_neighbour():
    cooperative = create_unconstrained_pair()
    cooperative.patch_document("b", {"constraints": {"k": create_separation("x", "a/x")}})
    assert read_neighbours(cooperative, "b") == {"x": {"a": "own_change"}}


def test_join_is_the_change_of_the_joiner():
    cooperative = Cooperative(create_cell_document("b", [1, 2], "a"))
    cooperative.add_member(create_document("a", [1], differs_from="b"))
    assert read_neighbours(cooperative, "b") == {"x": {"a": "change"}}


def test_cut_over_blames_neither_end():
    cooperative = create_observed_pair()
    set_mode(cooperative, "enforce")
    moves = read_neighbours(cooperative, "a") | read_neighbours(cooperative, "b")
    assert list(moves["x"].values()) == ["conflict"]


def test_cell_that_follows_a_rule_inherits_only_the_neighbour_of_the_cell_that_displaced_it():
    hub = create_cell_document("hub", [1, 2], "ab", "ab")
    hub["cells"] |= {"y": {"channels": [2, 3], "current": 2}, "z": {"channels": [5, 6], "current": 5}}
    hub["constraints"]["b"]["cells"][0] = "z"
    hub["rules"] = {"apart": {"type": "separation", "cells": ["x", "y", "z"], "distance": 1}}
    leaves = (create_cell_document(name, [9], ["hub"]) for name in "ab")
    cooperative = Cooperative(hub, *leaves)
    cooperative.set_channels_together({"a": [1], "b": [5]})
    assert read_neighbours(cooperative, "hub") == {"x": {"a": "move"}, "y": {"a": "move"}, "z": {"b": "move"}}
    cooperative.check_promises()
