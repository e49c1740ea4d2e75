"""In a cut-over, the declarer of a constraint moves before its acceptor."""

import pytest

from tests.support.cooperative import create_separation
from tests.support.observation import set_mode, start_observation


def create_documents(refuted):
    """water declares a separation from ski. `refuted` also has a conflict of locked cells with the clinic."""
    documents = {
        name: {"operator": name, "cells": {"x": {"channels": [1, 2, 3], "current": 1}}, "constraints": {}}
        for name in ("ski", "water")
    }
    documents["water"]["constraints"]["c"] = create_separation("x", "ski/x")
    documents["ski"]["accepted"] = {"water/c": create_separation("x", "water/x")}
    locked = {"channels": [7, 8], "current": 7, "locked": 7}
    for name in refuted:
        documents[name]["cells"]["patrol"] = locked
        documents[name]["constraints"]["d"] = create_separation("patrol", "clinic/x")
    clinic = {"operator": "clinic", "cells": {"x": locked | {"shared_with": list(refuted)}}}
    return documents | {"clinic": clinic}


def list_moved(documents):
    cooperative = start_observation(*documents.values())
    set_mode(cooperative, "enforce", 60)
    cooperative.check_promises()
    return [name for name in ("ski", "water") if cooperative.agents[name].agent.in_force.assignment["x"] != 1]


REFUTED = pytest.mark.parametrize("refuted", [(), ("ski",), ("water",), ("ski", "water")], ids=str)


@REFUTED
def test_declarer_moves_whatever_other_conflicts_are_refuted(refuted):
    assert list_moved(create_documents(refuted)) == ["water"]


@REFUTED
def test_acceptor_moves_if_the_declarer_cannot(refuted):
    documents = create_documents(refuted)
    documents["water"]["cells"]["x"]["channels"] = [1]
    assert list_moved(documents) == ["ski"]
