"""A save does what the local what-if has answered."""

import pytest

from chanmesh.agent.what_if import answer_locally
from chanmesh.checkers.problem import merge_patch
from chanmesh.model.parsing import parse_document
from tests.support.cooperative import Cooperative, create_document, create_separation


@pytest.mark.parametrize(("neighbour_count", "retune_cost"), [(4, 1), (4, 3), (30, 1)])
def test_change_that_fits_retunes_no_neighbour_even_if_that_is_cheaper(neighbour_count, retune_cost):
    names = [f"leaf{index}" for index in range(neighbour_count)]
    hub = create_document("h", [5, 9], names)
    hub["cells"]["x"] |= {"current": 5, "retune_cost": retune_cost}
    current = {"cells": {"x": {"current": 4}}}
    cooperative = Cooperative(
        hub, *(merge_patch(create_document(name, [1, 4], "h", "h"), current) for name in names)
    )
    agent, patch = cooperative.agents["h"].agent, {"constraints": {"k": create_separation("x", "leaf0/x", 3)}}
    result = answer_locally(parse_document(merge_patch(hub, patch)), agent.links, {"x": 5}, 1, 2)
    cooperative.patch_document("h", patch)
    assert cooperative.wait_for_commit("h", 1)
    assert (result.status, result.assignment) == ("fits", agent.in_force.assignment)
    assert cooperative.read_latest("leaf0").assignment == {"x": 4}
