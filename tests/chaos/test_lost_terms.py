"""The history checker requires only the earlier terms that were read in force before a lost disk."""

import pytest

from chanmesh.testing.history.check import check_history
from chanmesh.testing.history.format import Fault, Healed, Initial
from tests.support.histories import DIFFERENT, assert_violation, build_read, build_write


def build_declarer(distance):
    constraint = {**DIFFERENT, "cells": ["x", "b/x"], "distance": distance}
    return {"operator": "a", "cells": {"x": {"channels": [1, 4]}}, "constraints": {"k": constraint}}


def create_history(last_read_revision):
    """b has accepted the distance 3, which only revision 2 of a declares. The replacement violates it."""
    accepted = {"a/k": {**DIFFERENT, "cells": ["x", "a/x"], "distance": 3}}
    unbound = {"status": "incomplete", "unbound": ["k"]}
    reads = {
        1: build_read("a", 0, 1, 1, {"x": 1}, **unbound),
        2: build_read("a", 2, 2, 2, {"x": 1}),
    }
    return {
        "a": Initial(build_declarer(1)),
        "b": Initial({"operator": "b", "cells": {"x": {"channels": [5]}}, "accepted": accepted}),
        "edit": build_write("a", 1, "edit", build_declarer(3), 2, "PUT"),
        "before": reads[last_read_revision],
        "loss": Fault(3, "empty-disk", lost_disks=("a",)),
        "replacement": build_write("a", 4, "replacement", build_declarer(2), 3, "PUT"),
        "healed": Healed(5, 5),
        "declarer": build_read("a", 6, 4, 3, {"x": 4}, **unbound),
        "acceptor": build_read("b", 6, 4, 1, {"x": 5}),
    }


@pytest.mark.parametrize("channel", [1, 4])
def test_terms_of_a_save_that_was_never_read_in_force_may_be_lost(channel):
    history = create_history(last_read_revision=1)
    history["declarer"].result["assignment"]["x"] = channel
    assert check_history(history.values()).violations == []


def test_terms_that_were_read_in_force_must_survive():
    assert_violation(create_history(last_read_revision=2), "P1", "constraints.k")
