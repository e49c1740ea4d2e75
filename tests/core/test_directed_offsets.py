"""An offset's direction means the same to both parties, to the search and to the checkers."""

import pytest

from tests.support.cooperative import Cooperative, create_document


def create_offset(reference, direction):
    return {"type": "offset", "cells": ["x", reference], "distance": 2, "direction": direction}


def create_cooperative(direction, channels, accepted_direction=None):
    declarer = create_document("a", [5]) | {"constraints": {"shift": create_offset("b/x", direction)}}
    if accepted_direction is None:
        return Cooperative(declarer, create_document("b", channels, shared_with=["a"]))
    accepted = {"a/shift": create_offset("a/x", accepted_direction)}
    return Cooperative(declarer, create_document("b", channels) | {"accepted": accepted})


@pytest.mark.parametrize(
    ("direction", "accepted_direction", "expected"),
    [("above", None, 7), ("below", None, 3), ("above", "below", 7), ("below", "above", 3)],
)
def test_neighbour_takes_the_channel_on_the_declared_side(direction, accepted_direction, expected):
    cooperative = create_cooperative(direction, [3, 7], accepted_direction)
    assert cooperative.read_statuses() == {"solved"}
    assert cooperative.read_latest("b").assignment == {"x": expected}
    cooperative.check_promises()


def test_channel_on_the_other_side_is_refuted():
    cooperative = create_cooperative("above", [3, 7])
    cooperative.set_channels("b", [3])
    cooperative.run_for(5)
    assert cooperative.read_latest("b").status == "unsatisfiable"
    cooperative.check_promises()
