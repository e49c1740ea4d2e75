"""Whoever declares a constraint moves before the operator that accepts it."""

from itertools import product

import pytest

from tests.support.cooperative import Cooperative, create_separation
from tests.support.declarers import create_network, give_consent


@pytest.mark.parametrize(("names", "hub"), list(product(["ab", "ba"], [None, "a", "b"])))
@pytest.mark.parametrize(("kind", "retune_cost"), [("accept", 1), ("accept", 1_000_000), ("share", 50)])
def test_declarer_moves_if_it_can(names, hub, kind, retune_cost):
    cooperative = Cooperative(*create_network(*names, [1, 9], retune_cost, hub).values())
    assert give_consent(cooperative, *names, kind) == [{"x": 9}, {"x": 1}]


@pytest.mark.parametrize("hub", "ab")
def test_declarer_moves_another_of_its_cells_to_make_room(hub):
    documents = create_network("a", "b", [1, 9], 1, hub)
    documents["a"]["cells"]["y"] = {"channels": [9, 10], "current": 9}
    documents["a"]["rules"] = {"apart": create_separation("x", "y")}
    assert give_consent(Cooperative(*documents.values()), "a", "b", "accept") == [{"x": 9, "y": 10}, {"x": 1}]


@pytest.mark.parametrize("hub", "ab")
def test_acceptor_moves_if_the_declarer_cannot(hub):
    cooperative = Cooperative(*create_network("a", "b", [1], 1, hub).values())
    assert give_consent(cooperative, "a", "b", "accept") == [{"x": 1}, {"x": 5}]


@pytest.mark.parametrize("hub", "ab")
def test_declarer_moves_under_standing_consent(hub):
    documents = create_network("a", "b", [1, 9], 1_000, hub)
    constraints = documents["a"].pop("constraints")
    documents["b"]["cells"]["x"].setdefault("shared_with", []).append("a")
    cooperative = Cooperative(*documents.values())
    cooperative.patch_document("a", {"constraints": constraints})
    assert cooperative.wait_for_commit("a", 30)
    assert [cooperative.agents[name].agent.in_force.assignment["x"] for name in "ab"] == [9, 1]


@pytest.mark.parametrize(("newcomer", "hub"), list(product("ab", "ab")))
@pytest.mark.parametrize("slow_sender", "ab")
def test_declarer_moves_when_either_end_joins(newcomer, hub, slow_sender):
    documents = create_network("a", "b", [1, 9], 1_000, hub)
    documents["b"]["cells"]["x"].setdefault("shared_with", []).append("a")
    joining = documents.pop(newcomer)
    cooperative = Cooperative(*documents.values())
    cooperative.network.delays_s[slow_sender] = 0.2
    cooperative.add_member(joining)
    cooperative.run_for(30)
    assert [cooperative.agents[name].agent.in_force.assignment["x"] for name in "ab"] == [9, 1]


@pytest.mark.parametrize("hub", "abc")
def test_no_declarer_moves_in_vain_if_another_forces_the_acceptor_to_move(hub):
    documents = create_network("a", "b", [1, 9], 1, None) | create_network("c", "b", [1], 1, None)
    documents[hub]["cells"]["x"]["shared_with"] = [f"absent{index}" for index in range(300)]
    cooperative = Cooperative(*documents.values())
    accepted = {f"{name}/k": create_separation("x", f"{name}/x") for name in "ac"}
    cooperative.patch_document("b", {"accepted": accepted})
    assert cooperative.wait_for_commit("b", 30)
    cooperative.run_for(1)
    assert [cooperative.agents[name].agent.in_force.assignment["x"] for name in "abc"] == [1, 5, 1]
