"""Without a mirror, a loss hides no radio that the leader or a neighbour knows about."""

import pytest

from tests.support.cooperative import create_separation
from tests.support.radios import RadioCooperative, create_cell_document, create_radio_pair


def test_rolled_back_store_does_not_deny_a_stated_channel():
    cooperative = create_radio_pair(a="absent")
    backup = cooperative.take_backup("a")
    cooperative.get_clearance("a").confirm_channels({"x": 3})
    cooperative.run_for(5)
    cooperative.roll_back_store("a", backup)
    cooperative.start_agent("a")
    cooperative.run_for(5)
    assert cooperative.get_cell("a").state == "unknown"
    cooperative.move_cell("b", 3)
    assert cooperative.get_air()["b"] == 2


def test_restart_keeps_a_stated_channel():
    cooperative = create_radio_pair(a="absent")
    cooperative.get_clearance("a").confirm_channels({"x": 3})
    for _ in range(2):
        cooperative.run_for(5)
        cooperative.stop_agent("a")
        cooperative.start_agent("a")
        cooperative.replace_leader(has_continuity=False)
    cooperative.run_for(5)
    assert cooperative.get_cell("a").on_air == 3


@pytest.mark.parametrize("declarer", ["a", "b"])
def test_lost_store_keeps_clear_of_a_removed_cell_of_its_neighbour(declarer):
    documents = {"a": create_cell_document("a", [1], "b"), "b": create_cell_document("b", [2], "a")}
    documents["b"]["cells"]["y"] = {"channels": [9], "current": 9, "shared_with": ["a"]}
    documents[declarer]["constraints"] = {"k": create_separation("x", "b/x" if declarer == "a" else "a/x")}
    cooperative = RadioCooperative(*documents.values(), b="absent")
    constraints = {"constraints": {"k": None}} if declarer == "b" else {}
    cooperative.patch_document("b", {"cells": {"x": None}, **constraints})
    cooperative.run_for(5)
    cooperative.lose_disk("a")
    cooperative.start_agent("a")
    cooperative.confirm_document("a")
    cooperative.run_for(10)
    cooperative.move_cell("a", 2)
    assert (cooperative.get_cell("a").state, cooperative.get_air()["a"]) == ("waiting", 1)
    cooperative.get_clearance("b").confirm_channels({"x": None})
    cooperative.run_for(5)
    assert cooperative.get_air()["a"] == 2
