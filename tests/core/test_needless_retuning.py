"""A cell stays on its channel if the operator that has to move first can end the conflict."""

from random import Random

import pytest

from tests.support.cooperative import Cooperative, create_document, create_separation
from tests.support.declarers import create_network, give_consent

MOVED = {"x": 9, "y": 9, "z": 9}


def create_simulcast_network(hub):
    """No ejection chain passes through the rule of a, which is over three cells."""
    documents = create_network("a", "b", [1, 9], 1, hub)
    documents["a"]["cells"] |= {name: {"channels": [1, 9], "current": 1} for name in "yz"}
    documents["a"]["rules"] = {"simulcast": {"type": "max_distinct", "cells": list("xyz"), "count": 1}}
    return documents


@pytest.mark.parametrize("hub", "ab")
def test_declarer_moves_all_cells_of_a_rule_before_the_acceptor(hub):
    cooperative = Cooperative(*create_simulcast_network(hub).values())
    assert give_consent(cooperative, "a", "b", "accept") == [MOVED, {"x": 1}]


@pytest.mark.parametrize("hub", "ab")
def test_initiator_moves_all_cells_of_a_rule_before_its_neighbour(hub):
    documents = create_simulcast_network(hub)
    constraints = documents["a"].pop("constraints")
    documents["b"]["cells"]["x"].setdefault("shared_with", []).append("a")
    cooperative = Cooperative(*documents.values())
    cooperative.patch_document("a", {"constraints": constraints})
    assert cooperative.wait_for_commit("a", 30)
    assert [cooperative.read_latest(name).assignment for name in "ab"] == [MOVED, {"x": 1}]


@pytest.mark.parametrize("has_outdated_current", [False, True])
@pytest.mark.parametrize("seed", range(4))
def test_shared_cell_regains_its_channel_after_a_lost_disk(seed, has_outdated_current):
    """The rules form a tree on two channels, so the channel of x determines all others."""
    random, names = Random(seed), ["x", *(f"p{index}" for index in range(8))]
    document = create_document("a", [2, 3], differs_from="b")
    document["cells"] |= {name: {"channels": [2, 3]} for name in names[1:]}
    document["rules"] = {
        name: create_separation(name, random.choice(names[:index]))
        for index, name in enumerate(names)
        if index
    }
    cooperative = Cooperative(document, create_document("b", [2 + seed % 2], "a"))
    cooperative.set_channels("b", [5])
    expected = cooperative.read_latest("a").assignment
    cooperative.lose_disk("a")
    cooperative.start_agent("a")
    outdated = {name: {"current": 5 - expected[name]} for name in names[1:] if has_outdated_current}
    cooperative.patch_document("a", {"cells": outdated})
    cooperative.run_for(10)
    assert cooperative.read_latest("a").assignment == expected


def test_readmitted_member_starts_from_current_or_else_from_its_last_channels():
    document = {
        "operator": "a",
        "cells": {"x": {"channels": [1, 2, 3], "current": 1}, "y": {"channels": [2]}},
    }
    cooperative = Cooperative(document)
    cooperative.patch_document("a", {"cells": {"x": {"current": 3}, "y": {"channels": [1, 2]}}})
    cooperative.stop_agent("a")
    cooperative.cluster.revoke_member("a")
    cooperative.run_for(1)
    cooperative.replace_leader()
    cooperative.run_for(5)
    cooperative.cluster.enrol_member("a")
    cooperative.start_agent("a")
    assert cooperative.wait_for_commit("a", 30)
    assert cooperative.read_latest("a").assignment == {"x": 3, "y": 2}


@pytest.mark.parametrize("hub", "ab")
def test_declarer_moves_first_if_its_solver_needs_several_steps(hub):
    documents = create_simulcast_network(hub)
    cells = documents["a"]["cells"]
    cells |= {f"p{index}": {"channels": list(range(512)), "current": 1} for index in range(200)}
    documents["a"]["rules"]["simulcast"]["cells"] = list(cells)
    assert give_consent(Cooperative(*documents.values()), "a", "b", "accept")[1] == {"x": 1}
