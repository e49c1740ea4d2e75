"""What an agent knows of the blocked changes that its own save may release."""

import pytest

from chanmesh.model.parsing import apply_patch
from tests.support.cooperative import Cooperative, create_document


@pytest.mark.parametrize("has_restart", [False, True])
def test_blocked_change_is_known_between_its_retries(has_restart):
    cooperative = Cooperative(
        create_document("a", [1], "b"), create_document("c", [2], "b"), create_document("b", [3], (), "ac")
    )
    cooperative.stop_agent("c")
    cooperative.set_channels("b", [1, 2])
    cooperative.run_for(100)
    if cooperative.agents["b"].agent.get_status().state != "blocked":
        pytest.fail("the change of b is not blocked")
    if has_restart:
        cooperative.hold_messages("b", "a")
        cooperative.stop_agent("a")
        cooperative.start_agent("a")
    core = cooperative.agents["a"].agent
    document = apply_patch(core.document, {"cells": {"x": {"channels": [1, 9]}}})
    assert core.what_ifs.list_unblocked_neighbours(document) == {"b"}


def test_restart_does_not_renew_a_blocked_change_that_has_ended():
    cooperative = Cooperative(
        create_document("a", [1], "b"), create_document("c", [2], "b"), create_document("b", [3], (), "ac")
    )
    cooperative.stop_agent("c")
    cooperative.set_channels("b", [1, 2])
    cooperative.run_for(100)
    cooperative.set_channels("b", [3])
    cooperative.run_for(5)
    cooperative.agents["a"].agent._context.wall_clock = lambda: 400.0
    cooperative.patch_document("a", {"cells": {"private": {"channels": [7]}}})
    cooperative.run_for(5)
    cooperative.stop_agent("a")
    cooperative.start_agent("a")
    core = cooperative.agents["a"].agent
    document = apply_patch(core.document, {"cells": {"x": {"channels": [1, 9]}}})
    assert core.what_ifs.list_unblocked_neighbours(document) == set()
