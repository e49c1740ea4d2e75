"""Each rule has a script that passes, and in which the checker of the air finds that rule's removal."""

import pytest
from msgspec.structs import replace

from chanmesh.clearance import blockers, cycles, exchange, gate, groups
from chanmesh.clearance.neighbour_claims import NeighbourClaims
from chanmesh.clearance.own_cells import OwnCells
from chanmesh.clearance.rows import CellRow
from chanmesh.clearance.saved_entries import SavedEntries
from chanmesh.core.agent.committed_view import CommittedView
from chanmesh.wire.clearance import ClaimReport, CycleAnswer
from tests.support.cooperative import create_separation, replace_attribute, wrap_method
from tests.support.radios import CLOSED_WINDOW, RadioCooperative, create_cell_document, create_radio_pair


def take_channel_of_failed_radio():
    cooperative = create_radio_pair()
    cooperative.set_client("b", "per_cell", failure_probability=1.0)
    cooperative.move_cell("a", 2)
    return cooperative


def take_current_channel():
    documents = (
        create_cell_document("a", [2], differs_from="b", current=None),
        create_cell_document("b", [3], "a", current=2),
    )
    return RadioCooperative(*documents, b="absent")


def leave_b_on_unconfirmed_channel(cooperative, client):
    """b/x is on channel 3, and its agent has last heard of 2."""
    cooperative.set_client("b", client, is_confirming=False)
    cooperative.move_cell("b", 3)
    cooperative.set_client("b", "absent")
    assert cooperative.get_air()["b"] == 3


def take_unconfirmed_channel(client="per_cell", holds_reports=False):
    cooperative = create_radio_pair(b=client)
    leave_b_on_unconfirmed_channel(cooperative, client)
    hold = cooperative.hold_messages("b", "a", ClaimReport) if holds_reports else None
    cooperative.move_cell("b", 4)
    if hold is None:
        cooperative.move_cell("a", 2)  # It waits for the old channel, so it asks for a report.
    cooperative.move_cell("a", 3)
    if hold is not None:
        hold.discard()
    return cooperative


def take_channel_of_newly_shared_cell():
    cooperative = RadioCooperative(create_cell_document("a", [1]), create_cell_document("b", [2]))
    cooperative.set_client("b", "absent")
    cooperative.patch_document("b", {"cells": {"x": {"channels": [3], "shared_with": ["a"]}}})
    cooperative.run_for(5)
    cooperative.patch_document("a", {"constraints": {"k": create_separation("x", "b/x")}})
    cooperative.move_cell("a", 2)
    return cooperative


def take_channel_of_removed_cell():
    cooperative = create_radio_pair()
    cooperative.set_client("b", "absent")
    cooperative.patch_document("b", {"cells": {"x": None}})
    cooperative.run_for(5)
    cooperative.move_cell("a", 2)
    return cooperative


def take_channel_after_restore():
    cooperative = create_radio_pair()
    cooperative.set_client("b", "absent")
    cooperative.move_cell("b", 3)
    cooperative.restore_backup("b", cooperative.take_backup("b"))
    cooperative.start_agent("b")
    cooperative.move_cell("a", 2)
    return cooperative


def take_channel_after_silent_rollback(has_poll=False):
    """With `has_poll`, a client that knows no earlier run asks the old store for one, and does not retune."""
    cooperative = create_radio_pair()
    cooperative.set_client("b", "absent")
    cooperative.move_cell("b", 3)
    backup = cooperative.take_backup("b")
    cooperative.set_client("b", "per_cell")
    cooperative.run_for(5)
    cooperative.set_client("b", "absent")
    cooperative.roll_back_store("b", backup)
    cooperative.start_agent("b")
    cooperative.move_cell("b", 4)
    if has_poll:
        cooperative.get_clearance("b").issue_run(())
        cooperative.sync_store("b")
    cooperative.move_cell("a", 2)  # It waits for the restored claim, so it asks for a report.
    cooperative.move_cell("a", 3)
    return cooperative


def take_channel_of_lost_epoch():
    """b/x goes to 3 and its target returns to 2, in epochs that a never applies."""
    cooperative = create_radio_pair()
    cooperative.sync_store("a")
    cooperative.stop_agent("a")
    backup = cooperative.take_registry_backup()
    leave_b_on_unconfirmed_channel(cooperative, "per_cell")
    cooperative.move_cell("b", 2)
    cooperative.restore_registry(backup)
    cooperative.start_agent("a")
    cooperative.run_for(10)
    cooperative.move_cell("a", 3)
    return cooperative


def take_channel_on_deferred_link():
    cooperative = RadioCooperative(create_cell_document("a", [1]), create_cell_document("b", [2]))
    cooperative.stop_agent("b")
    cooperative.patch_document("a", {"constraints": {"k": create_separation("x", "b/x")}})
    cooperative.run_for(10)
    cooperative.stop_agent("a")
    cooperative.start_agent("b")
    cooperative.patch_document("b", {"cells": {"x": {"channels": [1, 9], "shared_with": ["a"]}}})
    cooperative.run_for(10)
    cooperative.start_agent("a")
    cooperative.run_for(30)
    return cooperative


def lose_report():
    cooperative = create_radio_pair()
    hold = cooperative.hold_messages("b", "a", ClaimReport)
    cooperative.move_cell("a", 2)
    hold.discard()
    return cooperative


def take_channel_of_own_waiting_cell():
    cooperative = create_radio_pair()
    cooperative.patch_document(
        "a", {"cells": {"y": {"channels": [5], "current": 5}}, "rules": {"r": create_separation("x", "y")}}
    )
    cooperative.set_client("b", "absent")
    cooperative.move_cell("a", 2)
    cooperative.move_cell("a", 1, cell="y")
    return cooperative


def swap_channels():
    cooperative = create_radio_pair(b_channels=(2, 1))
    cooperative.move_cell("a", 2)
    return cooperative


def wait_behind_swap():
    """c/x waits for the channel of a/x, which swaps with b/x. c has no hook, so its token is the highest."""
    documents = (
        create_cell_document("a", [1], "c", "b"),
        create_cell_document("b", [2, 1], "a"),
        create_cell_document("c", [3], differs_from="a"),
    )
    cooperative = RadioCooperative(*documents, c="person")
    hold = cooperative.hold_messages("b", "a", CycleAnswer)
    cooperative.move_cell("a", 2)
    cooperative.move_cell("c", 1)
    cooperative.set_client("a", "absent")  # Whichever cell is to go off, the swap lasts.
    cooperative.set_client("b", "absent")
    hold.release()
    cooperative.run_for(5)
    return cooperative


def move_outside_window():
    cooperative = create_radio_pair()
    cooperative.patch_document("b", {"cells": {"x": {"window": CLOSED_WINDOW}}})
    cooperative.move_cell("a", 2)
    return cooperative


def add_cell_without_consent():
    cooperative = create_radio_pair()
    constraints = {"new": create_separation("new", "b/private")}
    cooperative.patch_document("a", {"cells": {"new": {"channels": [2]}}, "constraints": constraints})
    cooperative.run_for(5)
    return cooperative


def remove_claims(field):
    return wrap_method(CellRow, "collect_claims", lambda collect, row: collect(replace(row, **{field: ()})))


def ignore_current(retarget, cells, cell, old, is_renamed):
    row = retarget(cells, cell, old, is_renamed)
    return row if cell in old.targets else replace(row, confirmed=None)


def ignore_logged_targets(get_claims, neighbours, peer, cell):
    claims = get_claims(neighbours, peer, cell)
    return claims and {channel: epoch for channel, epoch in claims.items() if not epoch}


def assume_targets(cells, _):
    for cell, target in cells.state.targets.items():
        cells.confirm_channel(cell, target)


def ask_once(send, exchange, now):
    send(exchange, now)
    exchange._requests = type(exchange._requests)(exchange._requests._backoff)


def assume_returned_probe(forward, breaker, wave, node, *arguments):
    visit = forward(breaker, wave, node, *arguments)
    visit.reached_cells[node.name] = breaker._gate.stale[node.name]
    return visit


def add_held_rule():
    cooperative = RadioCooperative(create_cell_document("a", [7], current=None), a="absent")
    cooperative.patch_document("a", {"cells": {"y": {"channels": [7], "current": 7}}})
    cooperative.run_for(5)
    cooperative.patch_document("a", {"rules": {"r": create_separation("x", "y")}})
    cooperative.run_for(5)
    cooperative.set_client("a", "per_cell")
    cooperative.run_for(5)
    return cooperative


RULES = {
    "claims_block": (
        take_channel_of_failed_radio,
        replace_attribute(blockers, "has_conflict", lambda *_: False),
        "conflict",
    ),
    "current_is_claimed": (
        take_current_channel,
        wrap_method(OwnCells, "_retarget_cell", ignore_current),
        "conflict",
    ),
    "instruction_is_claimed": (take_unconfirmed_channel, remove_claims("instructions"), "conflict"),
    "manual_target_is_claimed": (
        lambda: take_unconfirmed_channel("careless"),
        remove_claims("manual_targets"),
        "conflict",
    ),
    "logged_target_is_claimed": (
        lambda: take_unconfirmed_channel(holds_reports=True),
        wrap_method(NeighbourClaims, "get_claims", ignore_logged_targets),
        "conflict",
    ),
    "unreported_cell_claims_all": (
        take_channel_of_newly_shared_cell,
        wrap_method(NeighbourClaims, "get_claims", lambda get, *arguments: get(*arguments) or {}),
        "conflict",
    ),
    "removed_cell_keeps_constraints": (
        take_channel_of_removed_cell,
        replace_attribute(NeighbourClaims, "get_tombstones", lambda *_: ()),
        "conflict",
    ),
    "restored_cell_is_unknown": (
        take_channel_after_restore,
        replace_attribute(OwnCells, "mark_unknown", assume_targets),
        "conflict",
    ),
    "target_before_first_client_is_claimed": (
        take_channel_after_silent_rollback,
        replace_attribute(OwnCells, "_take_inherited", lambda *_: False),
        "conflict",
    ),
    "target_from_before_the_start_outlasts_a_poll": (
        lambda: take_channel_after_silent_rollback(has_poll=True),
        replace_attribute(OwnCells, "_take_inherited", lambda *_: False),
        "conflict",
    ),
    "cold_start_voids_reports": (
        take_channel_of_lost_epoch,
        replace_attribute(CommittedView, "certainty_epoch", 0),
        "conflict",
    ),
    "deferred_link_blocks": (
        take_channel_on_deferred_link,
        replace_attribute(CommittedView, "list_unlinked_cells", lambda *_: ()),
        "conflict",
    ),
    "request_is_repeated": (
        lose_report,
        wrap_method(exchange.ClaimExchange, "send_messages", ask_once),
        "no progress",
    ),
    "own_rules_group_cells": (
        take_channel_of_own_waiting_cell,
        replace_attribute(groups, "_is_in_way", lambda *_: False),
        "own rule",
    ),
    "cycle_is_broken": (
        swap_channels,
        replace_attribute(gate.Gate, "find_edges", lambda *_: frozenset()),
        "no progress",
    ),
    "highest_token_goes_off": (
        swap_channels,
        replace_attribute(cycles.CycleBreaker, "_get_token", lambda *_: 1),
        "off without a cycle",
    ),
    "probe_must_return": (
        wait_behind_swap,
        wrap_method(cycles.CycleBreaker, "_forward_wave", assume_returned_probe),
        "off without a cycle",
    ),
    "window_delays": (move_outside_window, replace_attribute(gate, "get_window", lambda *_: None), "window"),
    "new_cell_needs_consent": (
        add_cell_without_consent,
        replace_attribute(CommittedView, "iterate_unbound", lambda *_: ()),
        "saved entry",
    ),
    "new_cell_waits_for_a_held_rule": (
        add_held_rule,
        replace_attribute(SavedEntries, "compare_documents", lambda *_: None),
        "saved entry",
    ),
}


@pytest.mark.parametrize("rule", RULES)
def test_script_keeps_every_promise(rule):
    cooperative = RULES[rule][0]()
    assert cooperative.list_air_violations() == []
    cooperative.check_promises()


@pytest.mark.parametrize("rule", RULES)
def test_checker_finds_the_removal_of_a_rule(rule, monkeypatch):
    run_script, remove_rule, expected_kind = RULES[rule]
    remove_rule(monkeypatch)
    assert [violation.split(":")[0] for violation in run_script().list_air_violations()][:1] == [
        expected_kind
    ]


def test_checker_finds_a_first_start_without_consent_from_the_epochs_alone(monkeypatch):
    RULES["new_cell_needs_consent"][1](monkeypatch)
    assert any(each.startswith("unbound:") for each in add_cell_without_consent().list_air_violations())
