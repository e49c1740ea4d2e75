"""An epoch moves a hub's cell only for a revision that it commits, or for the band plan."""

from math import inf

import pytest

from chanmesh.model.band_plan import Band, BandPlan
from tests.support.towns import TownCooperative


@pytest.mark.parametrize(
    ("channels_by_cell", "expected_status"),
    [({"a2": [2, 3], "b1": [2, 3]}, "solved"), ({"a2": [1]}, "unsatisfiable")],
    ids=["reverted", "refuted"],
)
def test_revision_that_never_commits_retunes_no_cell(monkeypatch, channels_by_cell, expected_status):
    """The hub's revision needs the town a, which is undecidable, and the town b, which takes 10 s."""
    cooperative = TownCooperative(monkeypatch, a1=inf, a2=inf, b1=10)
    hub = cooperative.agents["h"].agent
    expected_assignment = dict(hub.in_force.assignment)
    cooperative.move_leaves("a1")
    cells = {name: {"channels": [3], "current": None} for name in ("a2", "b1")}
    cooperative.patch_document("h", {"cells": cells})
    cooperative.run_for(20)

    cells = {name: {"channels": channels} for name, channels in channels_by_cell.items()}
    cooperative.patch_document("h", {"cells": cells})
    cooperative.set_channels("a1", [1])
    cooperative.run_for(200)
    if (status := cooperative.read_latest("h").status) != expected_status:
        pytest.fail(f"the hub's status is {status!r}; expected {expected_status!r}")
    assert hub.in_force.assignment == expected_assignment


def test_hub_leaves_a_withdrawn_channel_in_each_solved_town_beside_an_undecidable_one(monkeypatch):
    cooperative = TownCooperative(
        monkeypatch, cells_on_channel_4=("a2", "b1", "c1"), a1=inf, a2=inf, b1=10, c1=20
    )
    hub = cooperative.agents["h"].agent
    cooperative.move_leaves("a1")
    cooperative.cluster.publish_band_plan(BandPlan(25_000, (Band(1, 3),)))
    cooperative.history.band_plans.append((cooperative.cluster.scheduler.now, frozenset(range(4, 11))))
    cooperative.run_for(20)
    assert (hub.in_force.revision, hub.in_force.assignment) == (1, {"a1": 2, "a2": 4, "b1": 3, "c1": 4})
    cooperative.run_for(10)
    assert (hub.in_force.revision, hub.in_force.assignment) == (1, {"a1": 2, "a2": 4, "b1": 3, "c1": 3})
    cooperative.check_promises()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a change uses the neighbour's list in force")
def test_neighbour_moves_no_cell_onto_a_channel_that_its_pending_save_withdraws(monkeypatch):
    """The hub's save takes 10 s in the town b, and leaves a1 the channels 2 and 4."""
    cooperative = TownCooperative(monkeypatch, a1=0, b1=10)
    cooperative.patch_document("h", {"cells": {"a1": {"channels": [2, 3, 4]}}})
    cooperative.run_for(5)
    cells = {"a1": {"channels": [2, 4]}, "b1": {"channels": [3], "current": None}}
    cooperative.patch_document("h", {"cells": cells})
    cooperative.run_for(1)
    cooperative.move_leaves("a1")
    if not cooperative.wait_for_commits(["a1", "h"], 120):
        pytest.fail("the saves of a1 and h have not committed after 120 s")
    channels = [epoch.committed["h"]["a1"] for epoch in cooperative.history.epochs if "h" in epoch.committed]
    assert set(channels) == {2, 4}, channels
