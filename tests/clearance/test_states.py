"""What a cell reads while it waits, fails or swaps, and whom that delays."""

import pytest

from chanmesh.errors import ConflictError, InputError
from chanmesh.model.band_plan import Band, BandPlan
from chanmesh.model.clearance import Blocker
from chanmesh.wire.clearance import ClaimReport, ClearanceMessage
from chanmesh.wire.control import Sync
from tests.support.cooperative import create_pair, create_separation
from tests.support.observation import set_mode, start_observation
from tests.support.radios import CLOSED_WINDOW, RadioCooperative, create_cell_document, create_radio_pair


def add_free_cell(cooperative, operator):
    cooperative.patch_document(operator, {"cells": {"free": {"channels": [7], "current": 7}}})
    cooperative.run_for(5)


def test_cooperative_without_clients_sends_nothing():
    cooperative = create_pair()
    cooperative.set_channels("b", [3])
    cooperative.set_channels("a", [2])
    cooperative.run_for(600)
    assert cooperative.agents["a"].agent.in_force.assignment == {"x": 2}
    assert cooperative.list_messages(ClearanceMessage) == []


def test_change_that_retunes_nothing_adds_no_message_and_no_sync():
    def measure_change(cooperative):
        syncs, store, sent_count = [], cooperative.agents["a"].store, len(cooperative.network.sent)
        sync = store.sync
        store.sync = lambda: syncs.append(sync())
        cooperative.set_channels("a", [1, 5])
        cooperative.run_for(1)
        return len(syncs), len(cooperative.network.sent) - sent_count

    assert measure_change(create_radio_pair()) == measure_change(create_radio_pair(a="absent", b="absent"))


def test_failed_radio_delays_only_the_cell_that_needs_its_channel():
    cooperative = create_radio_pair()
    add_free_cell(cooperative, "a")
    cooperative.set_client("b", "per_cell", failure_probability=1.0)
    cooperative.move_cell("a", 2)
    cooperative.move_cell("a", 8, cell="free")
    waiting, failed = cooperative.get_cell("a"), cooperative.get_cell("b")
    assert (waiting.state, waiting.on_air, waiting.may_transmit) == ("waiting", 1, False)
    assert waiting.waiting_for == (Blocker("b", "x", "b", "channel"),)
    assert (failed.state, failed.claims) == ("failed", (2, 3))
    assert cooperative.get_air("free")["a"] == 8


def test_waiting_cell_delays_no_other_cell_of_a_serial_hook():
    cooperative = create_radio_pair(a="serial", b="absent")
    add_free_cell(cooperative, "a")
    cooperative.move_cell("a", 2)
    cooperative.move_cell("a", 8, cell="free")
    assert (cooperative.get_air()["a"], cooperative.get_air("free")["a"]) == (1, 8)
    assert cooperative.list_air_violations() == []


def test_offline_neighbour_delays_only_its_own_channels():
    cooperative = create_radio_pair()
    cooperative.stop_agent("b")
    cooperative.move_cell("a", 3)
    assert cooperative.get_air()["a"] == 3


def test_report_survives_a_confirmed_cold_start_while_its_sender_is_offline():
    cooperative = create_radio_pair()
    cooperative.stop_agent("b")
    cooperative.replace_leader(has_continuity=False)
    cooperative.run_for(10)
    cooperative.confirm_registry()
    cooperative.move_cell("a", 3)
    assert cooperative.get_air()["a"] == 3


def test_skipped_target_is_no_claim():
    cooperative = create_radio_pair()
    cooperative.set_client("b", "absent")
    cooperative.move_cell("b", 3)
    cooperative.move_cell("b", 4)
    cooperative.move_cell("a", 3)
    assert cooperative.get_air() == {"a": 3, "b": 2}


@pytest.mark.parametrize("clients", [{}, {"a": "serial", "b": "serial"}, {"a": "person", "b": "person"}])
def test_swap_turns_one_cell_off(clients):
    cooperative = create_radio_pair(b_channels=(2, 1), **clients)
    cooperative.move_cell("a", 2)
    cooperative.run_for(10)
    assert (cooperative.get_air(), cooperative.count_stops()) == ({"a": 2, "b": 1}, 1)


@pytest.mark.parametrize("manual", "ab")
def test_cell_without_a_hook_is_the_one_to_go_off(manual):
    cooperative = create_radio_pair(b_channels=(2, 1), **{manual: "absent"})
    cooperative.move_cell("a", 2)
    cooperative.get_cell(manual)
    cooperative.run_for(5)
    assert cooperative.get_cell(manual).must_stop
    assert cooperative.count_stops() == 0


def test_stop_ends_when_a_confirmation_releases_the_claim_of_the_cycle():
    cooperative = create_radio_pair(b_channels=(2, 1), a="absent")
    cooperative.move_cell("a", 2)
    cooperative.get_cell("a")
    cooperative.run_for(5)
    assert cooperative.get_cell("a").must_stop
    cooperative.get_clearance("a").confirm_channels({"x": 5})
    assert not cooperative.get_cell("a").must_stop


def test_swap_waits_for_the_window_with_both_cells_on_the_air():
    cooperative = create_radio_pair(b_channels=(2, 1))
    cooperative.patch_document("b", {"cells": {"x": {"window": CLOSED_WINDOW}}})
    cooperative.move_cell("a", 2)
    cooperative.run_for(599 - cooperative.cluster.scheduler.now)
    assert (cooperative.get_cell("b").state, cooperative.get_cell("b").opens_at) == ("scheduled", 600)
    assert cooperative.get_air() == {"a": 1, "b": 2}
    cooperative.run_for(3)
    assert cooperative.get_air() == {"a": 2, "b": 1}


@pytest.mark.parametrize(
    ("patch", "expected"),
    [
        ({"cells": {"x": {"window": CLOSED_WINDOW}}}, "scheduled"),
        ({"constraints": {"k": create_separation("x", "b/x")}}, "waiting"),
    ],
)
def test_instruction_to_a_person_is_valid_only_while_the_cell_is_clear(patch, expected):
    documents = create_cell_document("a", [1]), create_cell_document("b", [2, 3], "a")
    cooperative = RadioCooperative(*documents, a="absent", b="absent")
    cooperative.move_cell("a", 2)
    clearance = cooperative.get_clearance("a")
    clearance.finish_run(clearance.issue_run(()).sequence, "delivered")
    assert cooperative.get_cell("a").may_transmit
    cooperative.patch_document("a", patch)
    cooperative.run_for(5)
    cell = cooperative.get_cell("a")
    assert (cell.state, cell.may_transmit, cell.claims) == (expected, False, (1, 2))


def test_cell_that_is_off_starts_outside_its_window():
    cooperative = RadioCooperative(create_cell_document("a", [1], current=None, window=CLOSED_WINDOW))
    assert cooperative.get_air() == {"a": 1}


def test_new_cell_starts_once_its_constraint_binds():
    documents = (
        create_cell_document("a", [2, 1], differs_from="b", current=None),
        create_cell_document("b", [2]),
    )
    cooperative = RadioCooperative(*documents)
    assert cooperative.get_cell("a").state == "needs_consent"
    cooperative.patch_document("b", {"cells": {"x": {"shared_with": ["a"]}}})
    cooperative.run_for(5)
    assert cooperative.get_air() == {"a": 1, "b": 2}
    assert cooperative.cluster.counters["radio.start_count"] == 2


def test_new_cell_waits_for_a_constraint_that_is_only_saved():
    cooperative = RadioCooperative(
        create_cell_document("a", [2], current=None), create_cell_document("b", [2], "a"), a="absent"
    )
    cooperative.patch_document("a", {"constraints": {"k": create_separation("x", "b/x")}})
    cooperative.run_for(5)
    assert (cooperative.list_refuted(), cooperative.get_cell("a").state) == ("a", "needs_consent")


def test_new_cell_waits_for_a_held_acceptance():
    documents = create_cell_document("a", [2], current=None), create_cell_document("b", [2], differs_from="a")
    cooperative = RadioCooperative(*documents, a="absent")
    ((name, constraint),) = documents[1]["constraints"].items()
    cooperative.patch_document("a", {"accepted": {f"b/{name}": constraint | {"cells": ["x", "b/x"]}}})
    cooperative.run_for(5)
    cell = cooperative.get_cell("a")
    assert (cell.may_transmit, cell.waiting_for) == (False, (Blocker("b", "x", f"b/{name}", "saved_entry"),))
    cooperative.set_client("a", "serial")
    cooperative.run_for(5)
    assert cooperative.get_air().get("a") is None
    assert cooperative.list_air_violations() == []
    cooperative.set_channels("b", [3])
    cooperative.run_for(5)
    assert cooperative.get_air() == {"a": 2, "b": 3}


def test_new_cell_waits_for_a_held_rule():
    cooperative = RadioCooperative(create_cell_document("a", [7], current=None), a="absent")
    add_free_cell(cooperative, "a")
    cooperative.patch_document("a", {"rules": {"r": create_separation("x", "free")}})
    cooperative.run_for(5)
    cell = cooperative.get_cell("a")
    assert (cell.may_transmit, cell.waiting_for) == (False, (Blocker("a", "x", "r", "saved_entry"),))
    assert cooperative.get_clearance("a").get_status().cells["free"].may_transmit
    cooperative.patch_document("a", {"rules": {"r": None}})
    cooperative.run_for(5)
    assert cooperative.get_cell("a").may_transmit


def test_cell_without_consent_releases_an_earlier_target_by_going_off():
    document = create_cell_document("a", [1], differs_from="b", current=None)
    cooperative = RadioCooperative(document, create_cell_document("b", [2]), a="absent")
    cooperative.move_cell("a", 3)
    assert cooperative.get_cell("a").must_stop
    cooperative.set_client("a", "serial")
    cooperative.run_for(5)
    assert (cooperative.get_cell("a").state, cooperative.get_cell("a").claims) == ("needs_consent", ())


def test_no_cell_is_cleared_for_a_withdrawn_target():
    cooperative = create_radio_pair(b="absent")
    cooperative.move_cell("a", 2)
    cooperative.cluster.publish_band_plan(BandPlan(1, (Band(3, 9),)))
    cooperative.run_for(5)
    cooperative.set_client("b", "per_cell")
    with pytest.raises(ConflictError, match="the band plan has withdrawn 2"):
        cooperative.get_clearance("a").force_cell("x")
    cooperative.run_for(5)
    assert cooperative.get_air() == {"a": 1, "b": 3}
    assert cooperative.get_cell("a").waiting_for == (Blocker("a", "x", "", "band_plan"),)


def test_force_applies_to_one_target():
    cooperative = create_radio_pair(b="absent")
    cooperative.move_cell("a", 2)
    cooperative.get_clearance("a").force_cell("x")
    cooperative.run_for(5)
    assert cooperative.get_air() == {"a": 2, "b": 2}
    cooperative.move_cell("b", 4)
    cooperative.move_cell("a", 3)
    assert cooperative.get_cell("a").state == "waiting"


def test_stated_channel_reaches_the_neighbour_after_a_lost_report_and_a_restart():
    cooperative = create_radio_pair(b="absent")
    hold = cooperative.hold_messages("b", "a", ClaimReport)
    cooperative.get_clearance("b").confirm_channels({"x": 5})
    cooperative.run_for(1)
    cooperative.stop_agent("b")
    hold.discard()
    cooperative.start_agent("b")
    cooperative.move_cell("a", 5)
    assert cooperative.get_cell("a").state == "waiting"


def test_cell_that_may_be_off_needs_a_confirmation_after_its_hook_has_ended():
    cooperative = create_radio_pair(b="absent")
    clearance, cells = cooperative.get_clearance("b"), cooperative.documents["b"]["cells"]
    cell = dict(cells["x"])
    clearance.issue_run(())
    cooperative.patch_document("b", {"cells": {"x": None, "y": {"channels": [7], "current": 7}}})
    cooperative.run_for(5)
    clearance.finish_run(clearance.issue_run(()).sequence, "failed")
    clearance.set_manual_mode()
    cooperative.patch_document("b", {"cells": {"x": cell}})
    cooperative.run_for(5)
    assert (cooperative.get_cell("b").state, cooperative.get_cell("b").claims) == ("retune_due", (2,))


@pytest.mark.parametrize(("is_one_change", "expected_channel"), [(True, None), (False, 2)])
def test_current_of_a_removed_cell_is_doubted_only_in_the_same_change(is_one_change, expected_channel):
    cooperative = create_radio_pair(b="absent")
    add_free_cell(cooperative, "b")
    if not is_one_change:
        cooperative.patch_document("b", {"cells": {"x": None}})
        cooperative.run_for(5)
    cooperative.patch_document("b", {"cells": {"x": None, "y": {"channels": [2], "current": 2}}})
    cooperative.run_for(5)
    assert cooperative.get_cell("b", "y").on_air == expected_channel


def test_late_confirmation_keeps_the_later_instruction_claimed():
    cooperative = create_radio_pair(b="absent")
    clearance = cooperative.get_clearance("b")
    clearance.issue_run(())
    cooperative.move_cell("b", 3)
    first = cooperative.take_run("b")
    cooperative.move_cell("b", 4)
    assert clearance.issue_run([first.sequence]) is None
    second = cooperative.take_run("b")
    clearance.finish_run(first.sequence, "done")
    assert (cooperative.get_cell("b").on_air, cooperative.get_cell("b").claims) == (3, (3, 4))
    clearance.finish_run(second.sequence, "done")
    assert cooperative.get_cell("b").state == "on_air"


def test_client_that_is_ahead_of_the_store_makes_the_cells_unknown():
    cooperative = create_radio_pair(b="absent")
    clearance = cooperative.get_clearance("b")
    assert clearance.issue_run((), last_sequence=10**15) is None
    assert (cooperative.get_cell("b").state, clearance.get_status().sequence) == ("unknown", 10**15)
    with pytest.raises(ConflictError, match="confirm it first"):
        clearance.force_cell("x")
    with pytest.raises(InputError, match="'typo' is not in the document"):
        clearance.confirm_channels({"x": 2, "typo": 1})
    assert cooperative.get_cell("b").state == "unknown"


def test_adopted_store_resumes_its_epochs_and_instructs_nothing_until_confirmed():
    cooperative = create_radio_pair()
    cooperative.set_client("b", "absent")
    backup = cooperative.take_backup("b")
    cooperative.move_cell("a", 2)
    cooperative.restore_backup("b", backup)
    cooperative.start_agent("b")
    assert cooperative.read_latest("b").assignment == {"x": 3}
    clearance = cooperative.get_clearance("b")
    assert (cooperative.get_cell("b").state, cooperative.take_run("b")) == ("unknown", None)
    clearance.confirm_channels({"x": 2})
    assert cooperative.take_run("b").changes == {"x": (2, 3)}


def test_store_without_rows_of_clearance_assumes_all_targets():
    cooperative = create_radio_pair(a="absent", b="absent")
    cooperative.move_cell("b", 3)
    for name, driver in cooperative.agents.items():
        cooperative.sync_store(name)
        cooperative.stop_agent(name)
        driver.store.write(["clearance/"], {})
    cooperative.start_agent("a")
    cooperative.move_cell("a", 2)
    assert cooperative.get_cell("a").may_transmit
    cooperative.start_agent("b")
    assert (cooperative.get_cell("b").state, cooperative.get_cell("b").on_air) == ("on_air", 3)


@pytest.mark.parametrize(("window", "overdue_s"), [(None, 316), (CLOSED_WINDOW, 900)])
def test_leader_is_told_of_overdue_shared_cells(window, overdue_s):
    def get_overdue():
        sent = (entry for entry in cooperative.network.sent if entry[0] == "b")
        cooperative.network.sent = list(sent)
        return cooperative.list_messages(Sync)[-1].overdue

    cooperative = create_radio_pair(b="absent")
    cooperative.patch_document(
        "b", {"cells": {"x": {"channels": [3], "window": window}, "private": {"channels": [8], "current": 7}}}
    )
    cooperative.run_for(overdue_s - 1 - cooperative.cluster.scheduler.now)
    assert get_overdue() == (0, 0)
    cooperative.run_for(3)
    assert get_overdue() == (1, overdue_s)
    cooperative.get_clearance("b").confirm_channels({"x": 3})
    cooperative.run_for(1)
    assert get_overdue() == (0, 0)


@pytest.mark.parametrize("closed", ["y", "z"])
def test_search_moves_the_cell_whose_window_is_open(closed):
    cells = {
        name: {
            "channels": [channel, 9],
            "current": channel,
            "window": CLOSED_WINDOW if name == closed else "00:00-00:20 UTC",
        }
        for name, channel in (("y", 1), ("z", 2))
    }
    cooperative = RadioCooperative({"operator": "a", "cells": cells})
    rule = {"type": "separation", "cells": ["new", "y", "z"], "distance": 1}
    cooperative.patch_document("a", {"cells": {"new": {"channels": [1, 2]}}, "rules": {"r": rule}})
    cooperative.run_for(5)
    assert cooperative.get_cell("a", closed).state == cooperative.get_cell("a", "new").state == "on_air"


@pytest.mark.parametrize("is_added", [True, False])
def test_cell_that_is_off_follows_a_rule_that_is_only_a_conflict(is_added):
    document = create_cell_document("a", [3])
    document["cells"]["y"] = {"channels": [3], "current": 3}
    rules = {"r": create_separation("x", "y")}
    cooperative = start_observation(document | {"rules": {} if is_added else rules}, a="absent")
    cooperative.get_clearance("a").confirm_channels({"x": None})
    cooperative.run_for(5)
    assert cooperative.get_cell("a").may_transmit is is_added
    cooperative.patch_document("a", {"rules": rules if is_added else {"r": None}})
    cooperative.run_for(5)
    assert cooperative.get_cell("a").may_transmit is not is_added


@pytest.mark.parametrize("cells", ["yzx", "xzy"])
def test_new_cell_waits_for_the_old_channel_of_each_cell_of_a_violated_rule(cells):
    document = create_cell_document("a", [1])
    document["cells"]["y"] = {"channels": [1], "current": 2}
    cooperative = RadioCooperative(document, a="absent")
    set_mode(cooperative, "observe")
    rule = {"type": "separation", "cells": list(cells), "distance": 1}
    cooperative.patch_document("a", {"cells": {"z": {"channels": [2]}}, "rules": {"r": rule}})
    cooperative.run_for(5)
    set_mode(cooperative, "enforce")
    assert (cooperative.get_cell("a", "y").on_air, cooperative.get_cell("a", "z").may_transmit) == (2, False)
