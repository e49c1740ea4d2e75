"""A cycle of any length is broken beside other saves, by the cell that the protocol names."""

import pytest

from chanmesh.wire.clearance import CycleProbe
from tests.support.cooperative import create_separation
from tests.support.observation import set_mode
from tests.support.radios import CLOSED_WINDOW, RadioCooperative, create_cell_document, create_radio_pair


def create_route(operator_count):
    """Adjacent cells alternate between the channels 1 and 2, so a move of the first swaps all."""
    names = [f"n{index:02}" for index in range(operator_count)]
    documents = [
        create_cell_document(
            name, [1 + index % 2, 2 - index % 2], names[index + 1 : index + 2], names[:index][-1:]
        )
        for index, name in enumerate(names)
    ]
    return RadioCooperative(*documents), names


def swap_route(cooperative, names, delay_s):
    """After the swap's epoch, each message of a member takes `delay_s`."""
    probes = cooperative.hold_messages(None, None, CycleProbe)
    cooperative.move_cell(names[0], 2)
    cooperative.network.delays_s |= dict.fromkeys(names, delay_s)
    probes.release()


@pytest.mark.parametrize("delay_s", [0.8, 2.5])
def test_route_whose_wave_takes_long_is_retuned(delay_s):
    cooperative, names = create_route(14)
    swap_route(cooperative, names, delay_s)
    cooperative.run_for(600)
    assert list(cooperative.get_air().values()) == [2, 1] * 7


def test_route_is_retuned_while_its_members_keep_saving():
    cooperative, names = create_route(8)
    swap_route(cooperative, names, 0.2)
    for index in range(80):
        for name in (names[1], names[-2]):
            cooperative.patch_document(name, {"cells": {f"p{index}": {"channels": [9], "current": 9}}})
        cooperative.run_for(0.5)
    assert list(cooperative.get_air().values()) == [2, 1] * 4


def list_stopped_cells(cooperative):
    statuses = {name: cooperative.get_clearance(name).get_status() for name in cooperative.agents}
    return {
        (name, cell) for name, each in statuses.items() for cell in each.cells if each.cells[cell].must_stop
    }


def test_cells_of_a_person_who_takes_runs_go_off_before_those_of_a_hook():
    names = [f"c{index}" for index in range(8)]
    a, b = (
        {
            "operator": operator,
            "cells": {name: {"channels": channels, "current": channels[0]} for name in names},
        }
        for operator, channels in (("a", [1, 2]), ("b", [2, 1]))
    )
    a["constraints"] = {name: create_separation(name, f"b/{name}") for name in names}
    b["accepted"] = {f"a/{name}": create_separation(name, f"a/{name}") for name in names}
    cooperative = RadioCooperative(a, b, b="absent")
    cooperative.take_run("b")
    cooperative.patch_document("a", {"cells": {name: {"channels": [2]} for name in names}})
    cooperative.run_for(20)
    assert (list_stopped_cells(cooperative), cooperative.count_stops()) == (
        {("b", name) for name in names},
        0,
    )


@pytest.mark.parametrize("event", ["mode", "restart"])
def test_same_cell_stays_told_to_go_off(event):
    cooperative = create_radio_pair((2, 1), a="absent", b="absent")
    list_stopped_cells(cooperative)
    cooperative.move_cell("a", 2)
    assert len(stopped := list_stopped_cells(cooperative)) == 1
    for index in range(6):
        if event == "mode":
            set_mode(cooperative, "enforce" if index % 2 else "observe")
        else:
            cooperative.sync_store(name := "ab"[index % 2])
            cooperative.stop_agent(name)
            cooperative.start_agent(name)
            cooperative.run_for(15)
        assert list_stopped_cells(cooperative) == stopped


@pytest.mark.parametrize("leaf_count", [3, 8])
def test_persons_that_swap_with_one_hooked_cell_are_told_to_go_off_together(leaf_count):
    leaves = [f"leaf{index}" for index in range(leaf_count)]
    documents = [create_cell_document(leaf, [2, 1], ["hub"]) for leaf in leaves]
    hub = create_cell_document("hub", [1], differs_from=leaves)
    cooperative = RadioCooperative(hub, *documents, **dict.fromkeys(leaves, "absent"))
    list_stopped_cells(cooperative)
    cooperative.move_cell("hub", 2)
    cooperative.run_for(120)
    assert (list_stopped_cells(cooperative), cooperative.count_stops()) == (
        {(leaf, "x") for leaf in leaves},
        0,
    )


@pytest.mark.parametrize("event", ["window", "agent", "hook"])
def test_stop_of_a_person_is_recalled_once_the_other_cell_cannot_move(event):
    cooperative = create_radio_pair((2, 1), b="absent")
    list_stopped_cells(cooperative)
    cooperative.move_cell("a", 2)
    cooperative.run_for(100)
    assert cooperative.get_cell("b").must_stop
    if event == "window":
        cooperative.patch_document("a", {"cells": {"x": {"window": CLOSED_WINDOW}}})
    elif event == "agent":
        cooperative.stop_agent("a")
    else:
        cooperative.set_client("a", "absent")
    cooperative.run_for(70)
    assert not cooperative.get_cell("b").must_stop


@pytest.mark.parametrize("is_released", [False, True])
def test_no_cell_goes_off_for_a_hook_that_has_stopped(is_released):
    cooperative = create_radio_pair((2, 1), a="person")
    cooperative.set_client("b", "absent")
    if is_released:
        cooperative.get_clearance("b").on_hook_stopped()
    else:
        cooperative.run_for(15)
    cooperative.move_cell("a", 2)
    assert cooperative.count_stops() == 0
