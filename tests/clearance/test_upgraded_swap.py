"""Release 0.6.0 had no confirmations, so after a recent swap each cell also claims the other's channel."""

import pytest

from chanmesh.clearance.rows import PREFIX
from chanmesh.testing.simulator.store import SimulatedStore
from tests.support.radios import RadioCooperative, create_cell_document


def upgrade_after_swap():
    a = create_cell_document("a", [1, 2], "b", current=1)
    cooperative = RadioCooperative(
        a, create_cell_document("b", [2], differs_from="a", current=2), a="absent", b="absent"
    )
    for driver in cooperative.agents.values():
        driver.agent._context.wall_clock = lambda: 0.0  # It dates the retunings.
    cooperative.move_cell("b", 1)
    for operator, driver in cooperative.agents.items():
        cooperative.sync_store(operator)
        cooperative.stop_agent(operator)
        driver.store = SimulatedStore(
            {key: row for key, row in driver.store.rows.items() if PREFIX not in key}
        )
    for operator in "ab":
        cooperative.start_agent(operator)
    return cooperative


@pytest.mark.parametrize("has_hook", [False, True])
def test_upgrade_after_a_swap_switches_no_cell_off(has_hook):
    cooperative, told = upgrade_after_swap(), set()
    for _ in range(60):
        cooperative.run_for(0.5)
        for operator in "ab":
            clearance = cooperative.get_clearance(operator)
            assert not clearance.get_status().cells["x"].must_stop
            if has_hook and (run := clearance.issue_run((), is_confirming=True)):
                told.add((operator, run.changes["x"]))
                clearance.finish_run(run.sequence, "done")
    assert (told, cooperative.get_cell("a").claims) == (set(), (1, 2))


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="converted claims form no cycle, so no hook runs"
)
def test_hooks_release_the_claims_of_an_upgraded_swap():
    cooperative = upgrade_after_swap()
    for _ in range(60):
        cooperative.run_for(0.5)
        for operator in "ab":
            clearance = cooperative.get_clearance(operator)
            if run := clearance.issue_run((), is_confirming=True):
                clearance.finish_run(run.sequence, "done")
    assert cooperative.get_cell("a").claims == (2,)
