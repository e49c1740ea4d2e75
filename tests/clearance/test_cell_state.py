"""A cell's state takes account of its whole group, of removed cells, and of what a person may have done."""

import pytest

from chanmesh.agent.protections import describe_violations
from chanmesh.cli.operator.radio_output import build_state_fields
from chanmesh.errors import ConflictError
from chanmesh.model.clearance import Blocker, CellStatus
from chanmesh.model.consent import ConsentChangeError
from chanmesh.model.instructions import RadioStatus
from chanmesh.model.tables.export import format_export
from tests.support.band_plans import WITHOUT_ONE, schedule_withdrawal
from tests.support.cooperative import create_document, create_separation
from tests.support.radios import CLOSED_WINDOW, RadioCooperative, create_cell_document, create_radio_pair


def patch_cells(cooperative, operator="a", rules=None, **cells):
    cooperative.patch_document(operator, {"cells": cells, "rules": rules or {}})
    cooperative.run_for(5)


def create_own_pair():
    """A rule keeps x, on channel 1, apart from y, on channel 2."""
    document = create_cell_document("a", [1])
    document["cells"]["y"] = {"channels": [2, 3], "current": 2}
    document["rules"] = {"r": create_separation("x", "y")}
    return RadioCooperative(document, a="absent")


@pytest.mark.parametrize("outcome", ["delivered", None])
@pytest.mark.parametrize("fields", [{"window": CLOSED_WINDOW}, {"channels": [4]}], ids=str)
def test_instruction_is_recalled_with_that_of_a_cell_that_it_needs(fields, outcome):
    cooperative = create_own_pair()
    cooperative.move_cell("a", 2)
    run = cooperative.take_run("a")
    if outcome is not None:
        cooperative.get_clearance("a").finish_run(run.sequence, outcome)
    assert (set(run.changes), cooperative.get_cell("a").may_transmit) == ({"x", "y"}, True)
    patch_cells(cooperative, y=fields)
    cell = cooperative.get_cell("a")
    assert (cell.may_transmit, cell.waiting_for) == (False, (Blocker("a", "y", "", "own_cell"),))


def test_export_lists_a_removed_cell_until_it_is_off():
    cooperative = create_own_pair()
    patch_cells(cooperative, rules={"r": None}, x={"channels": [2]}, y=None)
    status = cooperative.get_clearance("a").get_status()
    radios = RadioStatus(status.mode, status.epoch, status.sequence, status.cells, "UTC")
    last_row = format_export(cooperative.read_latest("a"), radios, None, None).splitlines()[-1]
    assert last_row.replace('"', "") == f"y,,{status.epoch},solved,2,retune_due,no,switch it off now"


def pass_deadline(cooperative):
    schedule_withdrawal(cooperative, WITHOUT_ONE, None, 10)
    cooperative.run_for(20)


@pytest.mark.parametrize("current", [None, 2])
def test_deadline_stops_a_cell_that_a_person_may_have_tuned_to_its_target(current):
    cooperative = RadioCooperative(create_cell_document("a", [1], current=current), a="absent")
    assert cooperative.get_cell("a").may_transmit
    pass_deadline(cooperative)
    assert cooperative.get_cell("a").must_stop
    cooperative.get_clearance("a").confirm_channels({"x": current})
    assert not cooperative.get_cell("a").must_stop


def stop_locked_cell():
    cooperative = RadioCooperative(create_cell_document("a", [1, 2], locked=1), a="absent")
    pass_deadline(cooperative)
    cooperative.get_clearance("a").confirm_channels({"x": None})
    return cooperative


def test_cell_that_is_off_after_a_deadline_is_cleared_for_its_next_target():
    cooperative = stop_locked_cell()
    patch_cells(cooperative, x={"locked": None})
    cell = cooperative.get_cell("a")
    assert (cell.target, cell.may_transmit, cell.claims) == (2, True, ())


def test_target_that_the_band_plan_has_restored_is_claimed_again():
    cooperative = stop_locked_cell()
    schedule_withdrawal(cooperative, frozenset(), None, None)
    cooperative.run_for(10)
    assert cooperative.get_cell("a").may_transmit
    patch_cells(cooperative, x={"locked": 2})
    assert cooperative.get_cell("a").claims == (1,)


def test_status_does_not_say_that_a_stopped_cell_transmits():
    driver = stop_locked_cell().agents["a"]
    message = next(describe_violations(driver.band_plan[0], driver.agent))
    assert "transmits" not in message and "Unlock" in message


@pytest.mark.parametrize(
    ("cell", "expected"),
    [
        (CellStatus("on_air", 1, 1, False), "only on 1"),
        (CellStatus("unknown", 1, None, False), "only where it is"),
    ],
)
def test_cell_that_may_stay_on_does_not_read_no(cell, expected):
    assert build_state_fields(cell, None)[2] == expected


@pytest.mark.parametrize(
    ("fields", "expected"), [({"window": CLOSED_WINDOW}, "window"), ({"locked": 4}, "locked")]
)
def test_withdrawal_lists_the_obstacle_of_a_cell_that_a_rule_ties(fields, expected):
    document = create_cell_document("a", [1, 2])
    document["cells"]["y"] = {"channels": [4, 5], "current": 4, **fields}
    document["rules"] = {"r": {"type": "offset", "cells": ["x", "y"], "distance": 3}}
    cooperative = RadioCooperative(document)
    schedule_withdrawal(cooperative, WITHOUT_ONE, 30, 120)
    for _ in ("announced", "moving"):
        cooperative.run_for(25)
        (withdrawal,) = cooperative.get_clearance("a").get_status().withdrawals
        assert withdrawal.cells["x"].obstacle == expected


def test_deadline_stops_an_unknown_cell_that_may_not_have_left_its_channel():
    cooperative = RadioCooperative(create_cell_document("a", [1, 2], window=CLOSED_WINDOW), a="absent")
    schedule_withdrawal(cooperative, WITHOUT_ONE, None, 120)
    cooperative.run_for(10)
    cooperative.sync_store("a")
    cooperative.restore_backup("a", cooperative.take_backup("a"))
    cooperative.start_agent("a")
    cooperative.run_for(20)
    assert (cooperative.get_cell("a").target, cooperative.get_cell("a").must_stop) == (2, False)
    cooperative.run_for(120)
    assert (cooperative.get_cell("a").state, cooperative.get_cell("a").must_stop) == ("unknown", True)


def test_forced_clearance_covers_no_later_target():
    cooperative = create_radio_pair(a="absent", b="absent")
    clearance = cooperative.get_clearance("a")
    cooperative.move_cell("a", 2)
    clearance.force_cell("x", 2, "key")
    patch_cells(cooperative, x={"channels": [5], "window": CLOSED_WINDOW})
    clearance.force_cell("x", None, "key")
    with pytest.raises(ConflictError, match="is now 5, not 2"):
        clearance.force_cell("x", 2)
    assert not cooperative.get_cell("a").may_transmit


def test_revert_asks_before_it_starts_a_cell_whose_deferred_link_is_refuted():
    cooperative = RadioCooperative(create_cell_document("b", [1], "a"))
    cooperative.stop_agent("b")
    cooperative.add_member(create_document("a", [1], differs_from="b"))
    cooperative.run_for(15)
    cooperative.start_agent("b")
    cooperative.run_for(30)
    assert cooperative.read_latest("a").status == "unsatisfiable"
    with pytest.raises(ConsentChangeError, match="lets 'x' start"):
        cooperative.clients.revert_document("a")


def test_new_cell_waits_beside_a_cell_whose_removal_is_held():
    cooperative = create_own_pair()
    contradiction = {"z": {"channels": [1]}, "y": None}
    patch_cells(cooperative, rules={"r": None, "s": create_separation("x", "z")}, **contradiction)
    patch_cells(cooperative, new={"channels": [2]})
    cooperative.run_for(10)
    assert cooperative.get_cell("a", "new").waiting_for == (Blocker("a", "y", "", "held_removal"),)


def test_removed_cell_stays_protected_if_its_name_is_added_again():
    cooperative = create_radio_pair(b_channels=(2,), b="absent")
    patch_cells(cooperative, "b", x=None, y={"channels": [9]})
    cooperative.move_cell("a", 2)
    patch_cells(cooperative, "b", x={"channels": [3]})
    cooperative.run_for(70)
    assert cooperative.get_air()["a"] == 1
    cooperative.get_clearance("b").confirm_channels({"x": 3})
    cooperative.run_for(1)
    assert [each.cause for each in cooperative.get_cell("a").waiting_for] == []


@pytest.mark.parametrize("outcome", ["failed", "split"])
def test_cell_that_a_failed_one_needs_gets_a_run_of_its_own(outcome):
    cooperative = create_own_pair()
    cooperative.move_cell("a", 2)
    clearance = cooperative.get_clearance("a")
    clearance.finish_run(cooperative.take_run("a").sequence, outcome)
    cooperative.run_for(5)
    run = cooperative.take_run("a")
    clearance.finish_run(run.sequence, "done")
    assert (run.changes, cooperative.take_run("a").changes) == ({"y": (2, 3)}, {"x": (1, 2)})
