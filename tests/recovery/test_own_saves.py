"""The saves that an agent makes by itself outdate no copy of its store."""

import pytest

from tests.support.observation import create_observed_pair, read_conflicts, set_mode
from tests.support.radios import RadioCooperative, create_cell_document


def create_enforced_pair():
    documents = (create_cell_document("a", [1, 2], "b", "b"), create_cell_document("b", [2, 3], "a"))
    documents[0]["cells"]["p"] = {"channels": [7, 8], "current": 7}
    return RadioCooperative(*documents)


def replace_store(cooperative, backup, loss):
    (cooperative.restore_backup if loss == "restore" else cooperative.roll_back_store)("a", backup)
    cooperative.start_agent("a")
    cooperative.run_for(30)


@pytest.mark.parametrize("loss", ["restore", "rollback"])
@pytest.mark.parametrize("modes", [["observe"], ["observe", "enforce"], ["observe", "enforce", "observe"]])
def test_store_from_before_a_change_of_mode_resumes(modes, loss):
    cooperative = create_enforced_pair()
    backup, expected = cooperative.take_backup("a"), cooperative.read_latest("a").assignment
    for mode in modes:
        set_mode(cooperative, mode)
    lost_number = cooperative.agents["a"].agent.saved_revision
    replace_store(cooperative, backup, loss)
    result, cells = cooperative.read_latest("a"), cooperative.agents["a"].agent.document.cells
    assert not cooperative.is_frozen("a")
    assert (result.status, result.assignment) == ("solved", expected) and result.revision > lost_number
    assert (cells["x"].observed is not None) == (modes[-1] == "observe")
    cooperative.check_promises()


@pytest.mark.parametrize("loss", ["restore", "rollback"])
def test_store_from_before_a_confirmation_keeps_the_confirmed_channel(loss):
    cooperative = create_observed_pair(a="manual")
    backup = cooperative.take_backup("a")
    cooperative.fleet.stations["a"].retune_by_hand("x", 3, cooperative.agents["a"].agent.applied_epoch)
    cooperative.get_clearance("a").confirm_channels({"x": 3})
    cooperative.run_for(5)
    replace_store(cooperative, backup, loss)
    assert not cooperative.is_frozen("a")
    assert (cooperative.read_latest("a").assignment, cooperative.get_air()["a"]) == ({"x": 3}, 3)
    assert all(each.channel == 3 for each in cooperative.agents["a"].agent.history.list_retunings())
    assert read_conflicts(cooperative) == {"a": (), "b": ()}


def test_store_from_before_the_cut_over_keeps_its_outcome():
    cooperative = create_observed_pair()
    backup = cooperative.take_backup("a")
    set_mode(cooperative, "enforce")
    expected = {name: cooperative.read_latest(name).assignment for name in "ab"}
    replace_store(cooperative, backup, "restore")
    assert {name: cooperative.read_latest(name).assignment for name in "ab"} == expected
    assert cooperative.read_statuses() == {"solved"}
    cooperative.check_promises()


@pytest.mark.parametrize("loss", ["restore", "rollback"])
def test_store_that_lacks_a_save_of_its_operator_is_frozen(loss):
    cooperative = create_enforced_pair()
    backup = cooperative.take_backup("a")
    cooperative.patch_document("a", {"cells": {"p": {"channels": [7]}}})
    set_mode(cooperative, "observe")
    replace_store(cooperative, backup, loss)
    assert cooperative.is_frozen("a")
