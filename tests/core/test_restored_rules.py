"""P6 excepts only rules that were lost. A backup that has the revision in force has lost none."""

import pytest

from chanmesh.model.band_plan import Band, BandPlan
from tests.core.cooperative import Cooperative, create_document
from tests.core.test_lost_entries import commit_patch, create_backups, restore_backups

STAYS_LOST = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a stays LOST, with fixed channels")


@pytest.mark.parametrize("is_restored", [False, pytest.param(True, marks=STAYS_LOST)])
def test_member_that_the_band_plan_refutes_moves_for_a_neighbour(is_restored):
    document = create_document("a", [1, 3], "b")
    document["cells"]["y"] = {"channels": [2]}
    cooperative = Cooperative(document, create_document("b", [3], differs_from="a"))
    store, _ = create_backups(cooperative)
    commit_patch(cooperative, "b", {"cells": {"x": {"channels": [1]}}})
    cooperative.cluster.publish_band_plan(BandPlan(25_000, (Band(1, 1), Band(3, 3))))
    cooperative.run_for(10)
    assert cooperative.list_refuted() == "a"
    if is_restored:
        restore_backups(cooperative, store)
    cooperative.set_channels("b", [3])
    assert cooperative.wait_for_commit("b", 600), cooperative.agents["b"].agent.get_status()
