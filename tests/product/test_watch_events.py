"""The events that `watch` builds from a run and its state file."""

import pytest

from chanmesh.cli.operator.watch_events import Verdict, build_group_retuning, build_report, build_retuning
from chanmesh.cli.operator.watch_state import WatchState
from chanmesh.model.clearance import CellStatus, Run
from chanmesh.model.instructions import Instructions, RadioStatus


@pytest.mark.parametrize(("run_epoch", "expected_epoch"), [(5, 9), (12, 12)])
def test_stop_has_no_epoch_before_the_delivered_one(run_epoch, expected_epoch):
    state, verdict = WatchState("a", 9, {"x": 7, "y": 1}), Verdict("solved", ())
    cells = {
        "x": CellStatus("retune_due", 7, 7, False, True, claims=(7,)),
        "y": CellStatus("on_air", 1, 1, True, claims=(1,)),
    }
    run = Run(1, {"x": (7, None)}, (("x",),), run_epoch)
    instructions = Instructions(RadioStatus("per_cell", run_epoch, 1, cells, "UTC"), "1", run)
    whole = build_retuning(state, verdict, run, instructions, True)
    assert (whole.epoch, whole.assignment, whole.changes) == (expected_epoch, {"y": 1}, run.changes)
    assert build_group_retuning(state, verdict, run, ("x",), None).epoch == expected_epoch


@pytest.mark.parametrize(
    ("cell", "expected_change"),
    [
        (CellStatus("failed", 3, 2, False, claims=(2, 3)), (1, None)),
        (CellStatus("waiting", 3, 2, False, claims=(2, 3)), (1, None)),
        (CellStatus("waiting", 3, 2, False, claims=(2,)), (1, 2)),
    ],
)
def test_report_moves_no_cell_back_to_a_channel_that_an_unconfirmed_run_may_have_left(cell, expected_change):
    """A person has confirmed channel 2 since the command was given channel 1."""
    state, verdict = WatchState("a", 9, {"x": 1}), Verdict("solved", ())
    instructions = Instructions(RadioStatus("per_cell", 9, 1, {"x": cell}, "UTC"), "1", None)
    assert build_report(state, verdict, instructions, True).changes == {"x": expected_change}
