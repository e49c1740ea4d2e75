"""Only a statement changes where the agent takes a radio to be. Copies and changes of mode state nothing."""

import pytest
from msgspec import msgpack

from chanmesh.clearance.rows import CELL_PREFIX, HEADER_KEY
from chanmesh.errors import ConflictError
from chanmesh.testing.air.log import Order
from chanmesh.testing.simulator.store import SimulatedStore
from chanmesh.wire.control import Vote
from tests.support.cooperative import LEADER, create_document, create_separation
from tests.support.observation import read_conflicts, set_mode, start_observation
from tests.support.radios import CLOSED_WINDOW, RadioCooperative, create_cell_document

NO_ROOM = {"cells": {"full": {"channels": [2]}}, "constraints": {"k": create_separation("full", "b/x")}}


def create_documents():
    """a/x is on channel 1 and b/x on channel 2, under the constraint `b` of a."""
    return create_cell_document("a", [1, 2, 3], "b", "b"), create_cell_document("b", [2], "a")


def confirm_channel(cooperative, channel, operator="a", cell="x"):
    cooperative.get_clearance(operator).confirm_channels({cell: channel})
    cooperative.run_for(5)


def patch_cell(cooperative, operator="a", **fields):
    cooperative.patch_document(operator, {"cells": {"x": fields}})
    cooperative.run_for(5)


def apply_export(cooperative):
    cooperative.clients.apply_export("a")
    cooperative.run_for(5)


@pytest.mark.parametrize("undo", ["revert", "own file"])
def test_conflict_of_a_confirmed_channel_outlasts_an_export_and_its_undoing(undo):
    cooperative = start_observation(*create_documents(), a="absent")
    confirm_channel(cooperative, 2)
    if undo == "revert":
        exported = {"x": {"current": 2}}
        cooperative.patch_document("a", NO_ROOM | {"cells": NO_ROOM["cells"] | exported})
        cooperative.run_for(10)
        assert cooperative.read_latest("a").status == "unsatisfiable"
        cooperative.clients.revert_document("a")
    else:
        apply_export(cooperative)
        cooperative.clients.submit_document(cooperative.documents["a"])
    cooperative.run_for(10)
    assert cooperative.agents["a"].agent.document.cells["x"].current == 1
    assert read_conflicts(cooperative) == {"a": ("b",), "b": ("a/b",)}
    assert cooperative.get_cell("a").on_air == 2


def test_old_export_undoes_no_later_confirmation():
    cooperative = start_observation(*create_documents(), a="absent")
    confirm_channel(cooperative, 2)
    patch_cell(cooperative, current=3, observed=3)
    assert (cooperative.get_cell("a").on_air, cooperative.read_latest("a").channels) == (2, {"x": 2})


def hold_correction():
    """The new cell of b has no other channel than 2, so the correction of a to that channel is held."""
    documents = (create_cell_document("a", [1, 2], "b"), create_document("b", [2], differs_from="a"))
    cooperative = start_observation(*documents, a="absent")
    patch_cell(cooperative, current=2)
    assert list(cooperative.read_latest("a").held) == ["cells.x"]
    return cooperative


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_held_correction_keeps_its_channel_at_the_cut_over(is_upgraded):
    cooperative = hold_correction()
    if is_upgraded:  # Release 0.7.0 had neither the flag nor a row.
        cooperative.sync_store("a")
        cooperative.stop_agent("a")
        driver = cooperative.agents["a"]
        rows = {key: row for key, row in driver.store.scan("") if not key.startswith(CELL_PREFIX)}
        rows[HEADER_KEY] = msgpack.encode({"has_had_state": True})
        driver.store = SimulatedStore(rows)
        cooperative.start_agent("a")
    set_mode(cooperative, "enforce", 60)
    assert (cooperative.get_cell("a").on_air, cooperative.get_air()["b"]) == (2, None)


def test_correction_is_no_retuning():
    cooperative = start_observation(*create_documents())
    patch_cell(cooperative, current=3)
    assert cooperative.read_latest("a").channels == {"x": 3}
    assert cooperative.agents["a"].agent.history.list_retunings() == []


def test_correction_off_a_lock_is_refused():
    cooperative = start_observation(create_cell_document("a", [1, 2], locked=1))
    with pytest.raises(ConflictError, match="current is 2, but the cell is locked on 1"):
        cooperative.clients.submit_document(create_cell_document("a", [1, 2], locked=1, current=2))


def test_edited_current_counts_outside_the_mode_and_releases_no_channel():
    cooperative = RadioCooperative(*create_documents(), a="absent")
    patch_cell(cooperative, current=3)
    cell = cooperative.get_cell("a")
    assert (cell.on_air, cell.claims) == (3, (1, 3))
    cooperative.move_cell("b", 3)
    assert cooperative.get_air()["b"] == 2


@pytest.mark.parametrize("current", [3, 4])
def test_current_with_an_earlier_or_the_present_target_states_nothing(current):
    cooperative = RadioCooperative(create_cell_document("a", [1]), a="absent")
    cooperative.move_cell("a", 3)
    cooperative.move_cell("a", 4)
    patch_cell(cooperative, current=current)
    assert cooperative.get_cell("a").on_air == 1


@pytest.mark.parametrize("client", ["absent", "per_cell"])
def test_cell_that_is_confirmed_with_the_save_of_its_lock_stays_there(client):
    cooperative = RadioCooperative(create_cell_document("a", [1, 2]), a=client)
    cooperative.cluster.leader.crash()
    cooperative.patch_document("a", {"cells": {"x": {"current": 2, "locked": 2}}})
    confirm_channel(cooperative, 2)
    assert cooperative.get_clearance("a").get_status().sequence == 0
    cooperative.cluster.elect_leader(has_continuity=True)
    cooperative.run_for(15)
    assert (cooperative.get_cell("a").state, cooperative.get_cell("a").claims) == ("on_air", (2,))


def test_table_that_moves_a_cell_with_its_current_sends_no_hook_back():
    cooperative = RadioCooperative(create_cell_document("a", [1]))
    orders = len(cooperative.fleet.log.events)
    patch_cell(cooperative, channels=[2], current=2)
    told = [each.channels for each in cooperative.fleet.log.events[orders:] if isinstance(each, Order)]
    assert told == [{"x": 2}]


def create_waiting_cell(client):
    """a/x is on channel 1, and waits with the target 2 for b/x, whose window is closed."""
    b = create_cell_document("b", [2, 4], "a", window=CLOSED_WINDOW)
    cooperative = RadioCooperative(create_cell_document("a", [1], differs_from="b"), b, a=client)
    cooperative.move_cell("a", 2)
    assert not cooperative.get_cell("a").may_transmit
    return cooperative


def test_cell_that_is_renamed_in_an_export_is_not_on_its_target():
    cooperative = create_waiting_cell("absent")
    cells = {"x": None, "y": {"channels": [2], "current": 2}}
    cooperative.patch_document("a", {"cells": cells, "constraints": {"b": create_separation("y", "b/x")}})
    cooperative.run_for(10)
    cell = cooperative.get_cell("a", "y")
    assert (cell.target, cell.on_air, cell.may_transmit) == (2, None, False)


def test_earlier_target_counts_as_cleared_only_if_the_cell_could_use_it():
    cooperative = create_waiting_cell("absent")
    cooperative.move_cell("a", 3)
    assert cooperative.get_cell("a").may_transmit
    cooperative.move_cell("a", 2)
    cell = cooperative.get_cell("a")
    assert (cell.claims, cell.cleared) == ((1, 2, 3), (3,))


@pytest.mark.parametrize("has_hook_run", [False, True])
def test_cell_that_is_added_again_before_its_stop_stays_off_in_the_mode(has_hook_run):
    document = create_cell_document("a", [1])
    document["cells"]["y"] = {"channels": [5], "current": 5}
    cooperative = start_observation(document, a="absent")
    cooperative.patch_document("a", {"cells": {"x": None}})
    cooperative.run_for(5)
    stop = cooperative.take_run("a") if has_hook_run else None
    patch_cell(cooperative, channels=[3])
    if has_hook_run:
        cooperative.get_clearance("a").finish_run(stop.sequence, "done")
        assert cooperative.take_run("a") is None
    else:
        confirm_channel(cooperative, None)
        cooperative.set_client("a", "per_cell")
        cooperative.run_for(10)
    assert [each.cause for each in cooperative.get_cell("a").waiting_for] == ["observation"]


def test_withdrawn_statement_is_forgotten_once_the_cell_is_off():
    cooperative = start_observation(create_cell_document("a", [1, 2], locked=1), a="absent")
    confirm_channel(cooperative, 2)
    confirm_channel(cooperative, None)
    patch_cell(cooperative, locked=None)
    assert cooperative.read_latest("a").channels == {"x": 1}


@pytest.mark.parametrize("client", ["person", "per_cell"])
def test_cell_whose_retuning_an_own_conflict_halts_is_observed_on_its_old_channel(client):
    cooperative = create_waiting_cell(client)
    set_mode(cooperative, "observe")
    cooperative.patch_document("b", {"cells": {"y": {"channels": [1], "current": 1, "shared_with": ["a"]}}})
    patch = {"cells": {"p": {"channels": [2], "current": 2}}, "rules": {"r": create_separation("x", "p")}}
    cooperative.patch_document("a", patch | {"constraints": {"k": create_separation("x", "b/y")}})
    cooperative.run_for(15)
    assert (cooperative.read_latest("a").channels["x"], cooperative.get_air()["a"]) == (1, 1)
    assert "k" in read_conflicts(cooperative)["a"]


def test_revert_of_a_refuted_cut_over_is_refused():
    documents = (create_cell_document("a", [1], "b", "b"), create_cell_document("b", [1], "a"))
    cooperative = start_observation(*documents)
    set_mode(cooperative, "enforce", 120)
    with pytest.raises(ConflictError, match="a revert does not change that"):
        cooperative.clients.revert_document("a")


def test_export_beside_a_held_save_holds_no_other_edit():
    cooperative = RadioCooperative(
        create_cell_document("a", [1], "b", "b"), create_cell_document("b", [2], "a")
    )
    cooperative.move_cell("a", 3)
    cooperative.move_cell("a", 2)
    cooperative.patch_document("a", {"cells": {"x": {"current": 3}, "mast": {"channels": [9]}}})
    cooperative.run_for(15)
    result = cooperative.read_latest("a")
    assert (list(result.held), result.channels) == (["cells.x"], {"x": 3, "mast": 9})


def test_current_of_a_later_save_counts_for_an_added_cell():
    cooperative = RadioCooperative(create_cell_document("a", [5]), a="absent")
    updates = cooperative.hold_messages(LEADER, "a")
    cooperative.patch_document("a", {"cells": {"new": {"channels": [1, 2]}}})
    cooperative.run_for(1)
    cooperative.patch_document("a", {"cells": {"new": {"current": 2}}})
    cooperative.run_for(0.1)
    updates.release()
    cooperative.run_for(10)
    assert cooperative.get_cell("a", "new").on_air == 2


def test_store_from_before_the_first_epoch_knows_no_channel_after_a_readmission():
    cooperative = RadioCooperative(create_cell_document("b", [5]), a="absent")
    votes = cooperative.hold_messages("a", LEADER, Vote)
    cooperative.add_member(create_cell_document("a", [1, 2]))
    cooperative.sync_store("a")
    backup = cooperative.take_backup("a")
    votes.release()
    cooperative.run_for(10)
    cooperative.restore_backup("a", backup)
    cooperative.cluster.revoke_member("a")
    cooperative.run_for(5)
    cooperative.cluster.enrol_member("a")
    cooperative.start_agent("a")
    cooperative.run_for(30)
    assert (cooperative.get_cell("a").target, cooperative.get_cell("a").state) == (1, "unknown")


def test_old_table_does_not_put_a_cell_that_was_added_again_on_the_air():
    document = create_cell_document("a", [2])
    document["cells"]["y"] = {"channels": [5], "current": 5}
    cooperative = RadioCooperative(document, create_cell_document("b", [3]))
    cooperative.patch_document("a", {"cells": {"x": None}})
    cooperative.run_for(5)
    patch = {"cells": {"x": {"channels": [3]}}, "constraints": {"k": create_separation("x", "b/x")}}
    cooperative.patch_document("a", patch)
    cooperative.run_for(5)
    patch_cell(cooperative, channels=[2, 3], current=2)
    assert (cooperative.get_cell("a").state, cooperative.get_air()["a"]) == ("needs_consent", None)


def test_forced_cell_may_use_no_target_that_is_not_claimed():
    cooperative = create_waiting_cell("absent")
    cooperative.get_clearance("a").force_cell("x")
    votes = cooperative.hold_messages("a", LEADER, Vote)
    cooperative.move_cell("a", 3)
    confirm_channel(cooperative, None)
    may_transmit = cooperative.get_cell("a").may_transmit
    votes.release()
    cooperative.run_for(10)
    assert (cooperative.get_cell("a").target, 2 in cooperative.get_cell("a").claims) == (3, may_transmit)
