"""Cases in which a change retunes cells that could have stayed. The README lists them."""

import pytest

from tests.support.radios import CLOSED_WINDOW, RadioCooperative, create_cell_document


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
