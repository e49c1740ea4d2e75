"""The events that `watch` builds from a run and its state file."""

import pytest

from chanmesh.cli.operator.watch_events import Verdict, build_group_retuning, build_retuning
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
