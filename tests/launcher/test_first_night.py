"""An operator counts only once its neighbours' constraints bind."""

from math import inf

from chanmesh.model.parsing import parse_document
from chanmesh.model.result import Result
from chanmesh.testing.first_night import FirstNight
from tests.support.cooperative import create_document


def create_night():
    """a and c each declare a constraint on b, whose cell is on the air."""
    documents = [create_document(name, [1, 2], differs_from="b") for name in "ac"]
    hub = {"operator": "b", "cells": {"x": {"channels": [1, 2], "shared_with": ["a", "c"], "current": 2}}}
    return FirstNight(map(parse_document, [*documents, hub]))


def answer(night, operator, epoch, time, status="solved", unverified=()):
    night.add_answer(Result(operator, epoch, 1, status, {"x": 1}, unverified=tuple(unverified)), time)


def test_solved_answer_counts_only_once_a_later_neighbour_has_joined():
    night = create_night()
    answer(night, "b", 1, 2.0)
    answer(night, "a", 1, 1.0)
    assert (night.is_complete, night.compute_latencies()) == (False, {"a": 1.0, "b": inf, "c": inf})
    assert (night.build_figures()["undecided_count"], night.build_figures()["solve_s"]) == (2, None)
    answer(night, "c", 2, 5.0)
    assert (night.is_complete, night.compute_latencies()) == (True, {"a": 1.0, "b": 5.0, "c": 5.0})
    assert night.build_figures()["first_retuned_cells"] == 1


def test_deferred_link_delays_only_its_two_ends():
    night = create_night()
    answer(night, "a", 1, 1.0)
    answer(night, "b", 1, 1.0, "incomplete", "c")
    answer(night, "c", 1, 1.0, "incomplete", "b")
    answer(night, "c", 2, 7.0)
    assert not night.is_complete
    answer(night, "b", 2, 7.5)
    assert night.compute_latencies() == {"a": 1.0, "b": 7.5, "c": 7.0}


def test_refutation_ends_the_wait_for_a_deferred_link():
    night = create_night()
    answer(night, "a", 1, 1.0)
    answer(night, "b", 1, 1.0, "incomplete", "c")
    answer(night, "c", 2, 4.0, "unsatisfiable")
    assert (night.is_complete, night.compute_latencies()) == (True, {"a": 1.0, "b": 4.0, "c": 4.0})
    assert night.build_figures()["refutation_s"] == 4.0
