"""A deadline holds beside a leader that keeps its connections, and answers nothing."""

import pytest

from tests.support.band_plans import WITHOUT_ONE, schedule_withdrawal
from tests.support.radios import RadioCooperative, create_cell_document


@pytest.mark.parametrize("start_s", [10, 55])
def test_own_clock_stops_the_cell_within_35_s_of_the_deadline(monkeypatch, start_s):
    cooperative = RadioCooperative(create_cell_document("a", [1]))
    administrator = schedule_withdrawal(cooperative, WITHOUT_ONE, start_s, 60)
    cooperative.run_for(5)
    monkeypatch.setattr(administrator, "_advance_schedule", lambda: None)
    cooperative.hold_messages(receiver="a")
    cooperative.run_for(53)
    assert cooperative.get_air() == {"a": 1}
    cooperative.run_for(37)
    assert cooperative.get_air() == {"a": None}


def test_restarts_of_the_core_on_a_full_disk_do_not_postpone_the_own_clock():
    cooperative = RadioCooperative(create_cell_document("a", [1]))
    schedule_withdrawal(cooperative, WITHOUT_ONE, 10, 60)
    cooperative.run_for(5)
    cooperative.cluster.leader.crash()
    driver = cooperative.agents["a"]
    driver.disk_full_until = float("inf")
    for _ in range(14):
        driver.clearance.confirm_channels({"x": 1})  # Its write fails, which restarts the core.
        cooperative.run_for(5)
    assert cooperative.cluster.counters["full_disk_restart_count"] > 10
    assert cooperative.get_cell("a").must_stop
