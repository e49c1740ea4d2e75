"""Cases in which a change retunes cells that could have stayed. docs/known-issues.md lists them."""

from math import inf

import pytest

from tests.support.radios import CLOSED_WINDOW, RadioCooperative, create_cell_document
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


def find_moved_neighbour(closed):
    """a needs the channel of b or that of c. The window of `closed` is closed."""
    cooperative = RadioCooperative(
        create_cell_document("a", [5], differs_from="bc"),
        *(
            create_cell_document(name, [channel, 9], "a", window=CLOSED_WINDOW if name == closed else None)
            for name, channel in (("b", 1), ("c", 2))
        ),
    )
    cooperative.patch_document("a", {"cells": {"x": {"channels": [1, 2], "current": None}}})
    cooperative.run_for(5)
    (moved,) = (name for name in "bc" if cooperative.get_cell(name).target == 9)
    return moved


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no agent knows a neighbour's window")
def test_search_moves_the_neighbour_whose_window_is_open():
    assert [find_moved_neighbour(closed) for closed in "bc"] == ["c", "b"]
