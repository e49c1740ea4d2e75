"""What the radios are told during a withdrawal of channels, and at its deadline."""

import pytest

from chanmesh.model.plan_schedule import AffectedCell
from tests.support.band_plans import WITHOUT_ONE, schedule_withdrawal
from tests.support.cooperative import create_separation
from tests.support.radios import CLOSED_WINDOW, RadioCooperative, create_cell_document

DAY_S = 86_400


def create_cooperative(client="per_cell", **fields):
    """a/x is on channel 1, which is withdrawn, and differs from b/x on channel 3."""
    documents = (create_cell_document("a", [1, 2], "b", **fields), create_cell_document("b", [3], (), "a"))
    return RadioCooperative(*documents, a=client)


def list_withdrawals(cooperative, operator="a"):
    return [(each.phase, each.cells) for each in cooperative.get_clearance(operator).get_status().withdrawals]


def test_cell_moves_only_after_the_start_and_never_goes_off():
    cooperative = create_cooperative()
    schedule_withdrawal(cooperative, WITHOUT_ONE, 60, 120)
    cooperative.run_for(50)
    assert cooperative.get_air()["a"] == 1
    assert list_withdrawals(cooperative) == [("announced", {"x": AffectedCell((1,))})]
    assert list_withdrawals(cooperative, "b") == [("announced", {})]
    cooperative.run_for(20)
    assert (cooperative.get_air()["a"], list_withdrawals(cooperative)) == (2, [("moving", {})])
    cooperative.run_for(100)
    assert (cooperative.count_stops(), list_withdrawals(cooperative)) == (0, [])
    assert cooperative.list_air_violations() == []


@pytest.mark.parametrize("client", ["per_cell", "serial", "person"])
def test_locked_cell_goes_off_at_the_deadline_and_returns_with_its_channel(client):
    cooperative = create_cooperative(client, locked=1)
    administrator = schedule_withdrawal(cooperative, WITHOUT_ONE, 10, 60)
    cooperative.run_for(55)
    assert cooperative.get_air()["a"] == 1
    assert list_withdrawals(cooperative) == [("moving", {"x": AffectedCell((1,), "locked")})]
    cooperative.run_for(15)
    cell = cooperative.get_cell("a")
    assert (cooperative.get_air()["a"], cell.state, cell.target, cell.must_stop) == (None, "off", 1, False)
    administrator.publish_plan(frozenset())
    cooperative.run_for(15)
    assert cooperative.get_air()["a"] == 1
    assert cooperative.list_air_violations() == []


@pytest.mark.parametrize(("deadline_s", "obstacle", "stop_count"), [(100, "window", 1), (900, None, 0)])
def test_cell_waits_for_its_window_until_the_deadline(deadline_s, obstacle, stop_count):
    cooperative = create_cooperative(window=CLOSED_WINDOW)
    schedule_withdrawal(cooperative, WITHOUT_ONE, 10, deadline_s)
    cooperative.run_for(90)
    assert (cooperative.get_air()["a"], cooperative.get_cell("a").state) == (1, "scheduled")
    assert list_withdrawals(cooperative) == [("moving", {"x": AffectedCell((1,), obstacle)})]
    cooperative.run_for(deadline_s - 80)
    assert (cooperative.get_air()["a"], cooperative.count_stops()) == (2, stop_count)
    assert cooperative.list_air_violations() == []


def test_later_plan_without_a_deadline_stops_only_the_cells_of_the_earlier_one():
    documents = (create_cell_document(name, [channel]) for name, channel in (("a", 1), ("b", 2)))
    cooperative = RadioCooperative(*documents)
    cooperative.stop_agent("a")
    administrator = schedule_withdrawal(cooperative, WITHOUT_ONE, 5, 10)
    cooperative.run_for(20)
    administrator.publish_plan(frozenset({1, 2}))
    cooperative.start_agent("a")
    cooperative.run_for(20)
    assert cooperative.get_air() == {"a": None, "b": 2}


@pytest.mark.parametrize("is_restarted", [False, True])
def test_agent_without_a_coordinator_keeps_the_deadline_by_its_own_clock(is_restarted):
    cooperative = create_cooperative()
    schedule_withdrawal(cooperative, WITHOUT_ONE, 60, 120)
    cooperative.run_for(5)
    cooperative.cluster.leader.crash()
    if is_restarted:
        cooperative.stop_agent("a")
        cooperative.start_agent("a")
    cooperative.run_for(100)
    assert cooperative.get_air()["a"] == 1
    cooperative.run_for(20)
    assert cooperative.get_air()["a"] is None
    cooperative.cluster.elect_leader()
    cooperative.run_for(20)
    assert cooperative.get_air()["a"] == 2


@pytest.mark.parametrize("error_s", [DAY_S, -DAY_S])
def test_wrong_clock_of_a_connected_agent_changes_nothing(error_s):
    cooperative = create_cooperative(locked=1)
    cooperative.agents["a"].wall_clock_error_s = error_s
    schedule_withdrawal(cooperative, WITHOUT_ONE, 10, 120)
    cooperative.run_for(30)
    cooperative.replace_leader()
    cooperative.stop_agent("a")
    cooperative.start_agent("a")
    cooperative.run_for(80)
    assert cooperative.get_air()["a"] == 1
    cooperative.run_for(20)
    assert cooperative.get_air()["a"] is None


def test_frozen_member_reads_that_its_recorded_cell_must_stop():
    cooperative = create_cooperative()
    cooperative.lose_disk("a")
    cooperative.start_agent("a")
    schedule_withdrawal(cooperative, WITHOUT_ONE, 10, 20)
    cooperative.run_for(30)
    cell = cooperative.get_cell("a")
    assert (cooperative.is_frozen("a"), cell.state, cell.must_stop) == (True, "unknown", True)


@pytest.mark.parametrize("is_first_save", [False, True])
def test_deadline_stops_a_cell_that_is_on_the_air_and_not_in_force(is_first_save):
    """a/y is on channel 1, and has no room because it must differ from b/x on that channel."""
    earlier = () if is_first_save else (create_cell_document("a", [4]),)
    cooperative = RadioCooperative(create_cell_document("b", [1], "a"), *earlier, a="absent")
    entries = {
        "cells": {"y": {"channels": [1], "current": 1}},
        "constraints": {"k": create_separation("y", "b/x")},
    }
    if is_first_save:
        cooperative.add_member({"operator": "a", **entries})
    else:
        cooperative.patch_document("a", entries)
    cooperative.run_for(30)
    clearance = cooperative.get_clearance("a")
    assert "y" not in clearance.get_status().cells
    schedule_withdrawal(cooperative, WITHOUT_ONE, 10, 60)
    cooperative.run_for(30)
    assert list_withdrawals(cooperative) == [("moving", {"y": AffectedCell((1,), "no_channel")})]
    assert clearance.issue_run(()) is None
    cooperative.run_for(40)
    assert cooperative.get_cell("a", "y").must_stop
    run = clearance.issue_run(())
    assert run.changes == {"y": (1, None)}
    clearance.finish_run(run.sequence, "done")
    cooperative.sync_store("a")
    cooperative.stop_agent("a")
    cooperative.start_agent("a")
    cooperative.run_for(10)
    assert cooperative.get_clearance("a").issue_run((), run.sequence) is None
    assert list_withdrawals(cooperative) == []


@pytest.mark.parametrize("is_withdrawn", [False, True])
def test_cell_that_stays_on_its_channel_releases_an_earlier_target(is_withdrawn):
    cooperative = create_cooperative("absent")
    cooperative.move_cell("a", 2)
    cooperative.move_cell("a", 1)
    if is_withdrawn:
        schedule_withdrawal(cooperative, WITHOUT_ONE, 1, None)
    cooperative.move_cell("b", 2)
    cooperative.set_client("a", "per_cell")
    cooperative.run_for(120)
    assert cooperative.get_air() == {"a": 1, "b": 2}
