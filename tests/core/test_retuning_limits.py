"""Cases in which a change retunes more cells than its outcome needs. docs/known-issues.md lists them."""

from math import inf

import pytest

from tests.support.towns import TownCooperative


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a hub moves its cells before the verdict")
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
