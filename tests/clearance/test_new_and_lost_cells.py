"""Cells that a save, a lost store or an upgrade leaves without a confirmed channel."""

import pytest

from chanmesh.clearance.rows import PREFIX
from chanmesh.model.band_plan import Band, BandPlan
from chanmesh.model.clearance import Blocker
from chanmesh.testing.simulator.store import SimulatedStore
from chanmesh.wire.control import Vote
from tests.support.cooperative import LEADER, create_separation
from tests.support.radios import RadioCooperative, create_cell_document, create_radio_pair

NEW_CELL = {"cells": {"new": {"channels": [2]}}}
REQUEST = create_separation("new", "b/x")


@pytest.mark.parametrize("removes_cell", [False, True])
@pytest.mark.parametrize(("section", "name"), [("constraints", "k"), ("accepted", "b/k")])
def test_new_cell_does_not_start_while_the_removal_of_its_deferred_entry_is_pending(
    section, name, removes_cell
):
    cooperative = RadioCooperative(create_cell_document("a", [1]), create_cell_document("b", [2]))
    cooperative.stop_agent("b")
    cooperative.patch_document("a", NEW_CELL | {section: {name: REQUEST}})
    cooperative.run_for(10)
    votes = cooperative.hold_messages("a", LEADER, Vote)
    cooperative.patch_document("a", {section: {name: None}, "cells": {"new": None} if removes_cell else {}})
    cooperative.run_for(5)
    may_start = section == "accepted" and not removes_cell  # That cell declares nothing.
    assert cooperative.get_air("new")["a"] == (2 if may_start else None)
    votes.release()
    cooperative.run_for(10)
    assert cooperative.get_air("new")["a"] == (None if removes_cell else 2)


@pytest.mark.parametrize("has_standing_consent", [False, True])
def test_new_cell_whose_constraint_has_consent_waits_for_room(has_standing_consent):
    b = create_cell_document("b", [2], "a" * has_standing_consent)
    cooperative = RadioCooperative(create_cell_document("a", [1]), b, a="absent")
    cooperative.patch_document("a", NEW_CELL)
    cooperative.run_for(5)
    cooperative.patch_document("a", {"constraints": {"k": REQUEST}})
    cooperative.run_for(5)
    if not has_standing_consent:
        assert cooperative.get_cell("a", "new").waiting_for == (Blocker("b", "x", "k", "consent"),)
        cooperative.patch_document("b", {"accepted": {"a/k": create_separation("x", "a/new")}})
        cooperative.run_for(5)
    cell = cooperative.get_cell("a", "new")
    assert (cell.state, cell.waiting_for) == ("needs_consent", (Blocker("b", "x", "k", "no_room"),))


@pytest.mark.parametrize("has_key", [False, True])
def test_cell_that_a_replacement_lacks_keeps_its_channel_until_it_is_confirmed_off(has_key):
    cooperative = create_radio_pair(a="absent")
    cooperative.lose_disk("a", has_key)
    cooperative.start_agent("a")
    cooperative.run_for(10)
    cooperative.confirm_document("a", {"operator": "a", "cells": {"y": {"channels": [9]}}})
    cooperative.run_for(10)
    assert cooperative.get_cell("a").state == "unknown"
    cooperative.get_clearance("a").confirm_channels({"y": 9})
    cooperative.move_cell("b", 1)
    cooperative.run_for(60)
    assert cooperative.get_air() == {"a": 1, "b": 2}
    cooperative.get_clearance("a").confirm_channels({"x": 1})
    assert cooperative.get_cell("a").must_stop
    cooperative.get_clearance("a").confirm_channels({"x": None})
    cooperative.run_for(5)
    assert cooperative.get_air()["b"] == 1


def test_upgrade_clears_no_cell_onto_the_channel_that_a_recent_retuning_has_yet_to_leave():
    cooperative = create_radio_pair(a="absent", b="absent")
    for driver in cooperative.agents.values():
        driver.agent._context.wall_clock = lambda: 0.0  # It dates the retunings.
    cooperative.move_cell("a", 2)
    for operator, driver in cooperative.agents.items():
        cooperative.sync_store(operator)
        cooperative.stop_agent(operator)
        driver.store = SimulatedStore(
            {key: row for key, row in driver.store.rows.items() if PREFIX not in key}
        )
    cooperative.set_client("a", "per_cell")
    cooperative.start_agent("a")
    cooperative.run_for(10)
    assert cooperative.get_cell("a").waiting_for == (Blocker("b", "x", "b", "no_report"),)
    cooperative.start_agent("b")
    cooperative.run_for(10)
    assert cooperative.get_air() == {"a": 1, "b": 2}
    cooperative.set_client("b", "per_cell")
    cooperative.run_for(10)
    assert cooperative.get_air() == {"a": 2, "b": 3}


@pytest.mark.parametrize("patch", [{"constraints": {"k": REQUEST}}, {"cells": {"new": None}}])
def test_instruction_to_a_person_is_recalled_when_its_new_cell_may_no_longer_start(patch):
    cooperative = RadioCooperative(create_cell_document("a", [1]), create_cell_document("b", [2]), a="absent")
    cooperative.patch_document("a", NEW_CELL)
    cooperative.run_for(5)
    clearance = cooperative.get_clearance("a")
    clearance.finish_run(clearance.issue_run(()).sequence, "delivered")
    assert cooperative.get_cell("a", "new").may_transmit
    cooperative.hold_messages("a", LEADER, Vote)
    cooperative.patch_document("a", patch)
    cooperative.run_for(5)
    assert not cooperative.get_cell("a", "new").may_transmit


def test_new_cell_with_a_withdrawn_target_releases_an_earlier_one_by_going_off():
    documents = create_cell_document("a", [1], "b", current=None), create_cell_document("b", [2], (), "a")
    cooperative = RadioCooperative(*documents, a="absent")
    cooperative.move_cell("a", 3)
    cooperative.move_cell("b", 1)
    cooperative.cluster.publish_band_plan(BandPlan(1, (Band(1, 2),)))
    cooperative.run_for(5)
    assert cooperative.get_air() == {"a": None, "b": 2}
    cooperative.set_client("a", "per_cell")
    cooperative.run_for(10)
    assert cooperative.get_air() == {"a": None, "b": 1}


@pytest.mark.parametrize("mover", ["deferrer", "deferred"])
def test_cell_on_a_deferred_link_is_not_retuned_until_that_link_is_in_force(mover):
    cooperative = RadioCooperative(create_cell_document("a", [1]), create_cell_document("b", [2]))
    cooperative.stop_agent("b")
    cooperative.patch_document("a", {"constraints": {"k": create_separation("x", "b/x")}})
    cooperative.run_for(10)
    operator, peer = "ab" if mover == "deferrer" else "ba"
    if mover == "deferred":
        cooperative.stop_agent("a")
        cooperative.start_agent("b")
    cell = {"channels": [3 - cooperative.get_air()[operator], 9], "shared_with": [peer]}
    cooperative.patch_document(operator, {"cells": {"x": cell}})
    cooperative.run_for(10)
    assert cooperative.get_air() == {"a": 1, "b": 2}
    assert Blocker(peer, "", "", "no_link") in cooperative.get_cell(operator).waiting_for
    cooperative.patch_document(operator, {"cells": {"x": {"channels": [9]}}})
    cooperative.start_agent(peer)
    cooperative.run_for(30)
    assert cooperative.get_air()[operator] == 9
    assert cooperative.list_air_violations() == []


def test_cell_on_a_deferred_link_does_not_return_from_an_unconfirmed_channel():
    cooperative = RadioCooperative(create_cell_document("a", [1]), create_cell_document("b", [2]))
    cooperative.set_client("a", "per_cell", is_confirming=False)
    cooperative.move_cell("a", 3)
    cooperative.set_client("a", "absent")
    cooperative.stop_agent("b")
    constraints = {"k": create_separation("x", "b/x", 2)}
    cooperative.patch_document("a", {"cells": {"x": {"channels": [1, 9]}}, "constraints": constraints})
    cooperative.run_for(10)
    cooperative.set_client("a", "per_cell")
    cooperative.run_for(10)
    assert (cooperative.get_cell("a").target, cooperative.get_air()["a"]) == (1, 3)
