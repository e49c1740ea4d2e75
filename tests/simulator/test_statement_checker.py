"""The checker of the observation mode accepts a move only onto the channel that was stated last."""

from chanmesh.testing.simulator.checkers.observation import check_observation
from tests.support.observation import set_mode
from tests.support.radios import RadioCooperative, create_cell_document


def save_cell(cooperative, **fields):
    cooperative.patch_document("a", {"cells": {"x": fields}})
    cooperative.run_for(5)


def test_overwritten_statement_from_before_the_mode_excuses_no_move():
    cooperative = RadioCooperative(create_cell_document("a", [1, 2, 3]), a="absent")
    save_cell(cooperative, current=2)
    save_cell(cooperative, current=3)
    set_mode(cooperative, "observe")
    assert cooperative.list_violations() == []
    channels = cooperative.history.epochs[-1].committed["a"]
    assert channels == {"x": 3}
    channels["x"] = 2
    assert any("retunes a/x" in each for each in check_observation(cooperative.history))
