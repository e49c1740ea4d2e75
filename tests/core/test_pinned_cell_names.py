"""An unverified link pins the own cells, whatever the neighbour's cells are named."""

import pytest

from tests.support.cooperative import Cooperative, create_document, create_separation


@pytest.mark.parametrize("cell", ["y", "(unknown)"])
def test_private_change_commits_beside_an_unverified_link(cell):
    cooperative = Cooperative(
        create_document("a", [1]) | {"constraints": {"b": create_separation("x", f"b/{cell}")}},
        {"operator": "b", "cells": {cell: {"channels": [2], "shared_with": ["a"]}}},
    )
    cooperative.stop_agent("b")
    cooperative.lose_registry()
    cooperative.run_for(60)
    assert cooperative.agents["a"].agent.links["b"].state
    cooperative.patch_document("a", {"cells": {"private": {"channels": [9]}}})
    assert cooperative.wait_for_commit("a", 30)
    cooperative.check_promises()
