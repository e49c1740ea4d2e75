"""P6 excepts only rules that were lost. A backup that has the revision in force has lost none."""

import pytest

from chanmesh.model.band_plan import Band, BandPlan
from tests.core.test_lost_entries import commit_patch, create_backups, restore_backups
from tests.support.cooperative import Cooperative, create_document, create_separation

IS_UNKNOWN = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="nobody knows which withdrawn channel a private cell holds"
)


def withdraw_even_channels(cooperative):
    cooperative.cluster.publish_band_plan(BandPlan(25_000, (Band(1, 9, 2),)))
    cooperative.history.band_plans.append((cooperative.cluster.scheduler.now, frozenset({2, 4})))
    cooperative.run_for(10)


@pytest.mark.parametrize(
    ("cell", "fault"),
    [
        ({"channels": [2]}, None),
        ({"channels": [2]}, "restore"),
        ({"channels": [2, 4, 5], "locked": 4}, "restore"),
        ({"channels": [2, 4], "current": 4, "shared_with": ["b"]}, "restore"),
        ({"channels": [2, 4], "current": 4, "shared_with": ["b"]}, "restore beside an offline neighbour"),
        pytest.param({"channels": [2, 4]}, "restore", marks=IS_UNKNOWN, id="private_list"),
    ],
)
def test_member_that_the_band_plan_refutes_moves_for_a_neighbour(cell, fault):
    document = create_document("a", [1, 3], "b")
    document["cells"]["y"] = cell
    cooperative = Cooperative(document, create_document("b", [3], differs_from="a"))
    channel = cooperative.read_latest("a").channels["y"]
    store, _ = create_backups(cooperative)
    commit_patch(cooperative, "b", {"cells": {"x": {"channels": [1]}}})
    withdraw_even_channels(cooperative)
    assert cooperative.list_refuted() == "a"
    if fault == "restore":
        restore_backups(cooperative, store)
    elif fault:
        cooperative.stop_agent("b")
        restore_backups(cooperative, store)
        cooperative.start_agent("b")
    cooperative.set_channels("b", [3])
    assert cooperative.wait_for_commit("b", 600), cooperative.agents["b"].agent.get_status()
    result = cooperative.read_latest("a")
    assert (result.status, result.channels) == ("unsatisfiable", {"x": 1, "y": channel})
    cooperative.check_promises()


@pytest.mark.parametrize("shared_with", [[], ["b"]])
def test_restored_cell_does_not_return_to_a_withdrawn_channel(shared_with):
    """y leaves channel 2 after the backup, and would be free to return."""
    document = create_document("a", [1, 7], "b")
    document["cells"]["y"] = {"channels": [2, 4], "current": 2, "shared_with": shared_with}
    document["rules"] = {"apart": create_separation("x", "y", 2)}
    cooperative = Cooperative(document, create_document("b", [1], differs_from="a"))
    store, _ = create_backups(cooperative)
    for channel in (7, 1):
        commit_patch(cooperative, "b", {"cells": {"x": {"channels": [channel]}}})
    withdraw_even_channels(cooperative)
    assert cooperative.read_latest("a").channels == {"x": 7, "y": 4}
    restore_backups(cooperative, store)
    cooperative.clients.save_document(document)
    cooperative.run_for(60)
    assert (cooperative.read_latest("a").channels or {}).get("y") == (4 if shared_with else None)
    cooperative.check_promises()
