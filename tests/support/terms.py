"""A constraint whose earlier terms a neighbour has accepted, and the steps that edit it."""

from chanmesh.model.rules import Separation
from tests.support.cooperative import Cooperative, create_document, create_separation

CORRECTION = {"cells": {"p": None, "q": None}, "rules": None}
"""The patch that undoes `CONTRADICTION`."""


def create_accepted_constraint():
    """b has accepted the constraint k of a, with distance 3."""
    a = create_document("a", [1]) | {"constraints": {"k": create_separation("x", "b/x", 3)}}
    b = create_document("b", [5]) | {"accepted": {"a/k": create_separation("x", "a/x", 3)}}
    return Cooperative(a, b)


def declare_distance(cooperative, distance):
    cooperative.patch_document(
        "a", {"constraints": {"k": distance and create_separation("x", "b/x", distance)}}
    )
    assert cooperative.wait_for_commit("a", 10)


def save_refuted_revision(cooperative, terms):
    cells, rules = {name: {"channels": [7]} for name in "pq"}, {"bad": create_separation("p", "q")}
    cooperative.patch_document("a", {"cells": cells, "rules": rules, "constraints": {"k": terms}})
    cooperative.run_for(5)
    assert cooperative.list_refuted() == "a"


def assert_earlier_distance(cooperative, distance):
    """Check the listing of a, and whether it can take the channel of b."""
    cooperative.run_for(10)
    expected = {"k": Separation(("x", "b/x"), distance)} if distance else {}
    assert cooperative.agents["a"].agent.get_status().earlier_terms == expected
    cooperative.set_channels("a", [5])
    assert cooperative.wait_for_commit("a", 10) == (not distance)
    assert cooperative.list_refuted() == ("a" if distance else "")
