"""P5: nothing that a neighbour or the coordinator receives depends on a private cell."""

import pytest
from msgspec.structs import replace

from chanmesh.clearance.exchange import ClaimExchange
from chanmesh.clearance.own_cells import OwnCells
from chanmesh.core.agent.attempt.vote_builder import VoteBuilder
from chanmesh.core.consent.declarations import DeclarationIndex
from chanmesh.model.editing import remove_entries
from chanmesh.model.parsing import parse_document
from chanmesh.search.abt import backtracking
from chanmesh.wire.clearance import ClaimReport
from tests.support.cooperative import create_separation, replace_attribute, wrap_method
from tests.support.paired_runs import find_difference
from tests.support.radios import RadioCooperative, create_cell_document


@pytest.mark.parametrize("seed", range(24))
def test_runs_with_and_without_private_cells_send_the_same_messages(seed):
    assert find_difference(seed) is None


@pytest.mark.parametrize("seed", range(4))
def test_plans_do_not_test_the_private_cells_of_a_blocked_member(seed):
    assert find_difference(seed, ["block_owner", "publish_plan", "publish_plan", "announce_plan"]) is None


def test_plan_just_before_the_observation_mode_tests_no_private_cell():
    assert not any(find_difference(seed, ["toggle_mode_before_plan_check_is_applied"]) for seed in range(4))


def date_every_row(put_row, cells, *arguments):
    put_row(cells, *arguments)
    cells.header.version = cells._read_clock_ms()


def use_one_version(monkeypatch):
    wrap_method(OwnCells, "_put_row", date_every_row)(monkeypatch)
    monkeypatch.setattr(OwnCells, "get_report_version", lambda cells, _: cells.header.version)


def report_any_unknown_cell(send_report, exchange, *arguments):
    send, is_complete = exchange._send, not any(row.is_unknown for row in exchange._cells.rows.values())
    exchange._send = lambda peer, report: send(peer, replace(report, is_complete=is_complete))
    send_report(exchange, *arguments)
    exchange._send = send


def lock_only_for_a_move(cast_vote, builder, *arguments):
    vote = cast_vote(builder, *arguments)
    is_unchanged = builder._checked_values == builder._context.committed.header.values
    return replace(vote, summary=None) if is_unchanged and not vote.can_commit else vote


def has_current_everywhere(index):
    return all(cell.current is not None for cell in index.document.cells.values())


SEEDED_LEAKS = {
    "report version": (use_one_version, ["save_private_cells", "move_neighbour"]),
    "complete report": (
        wrap_method(ClaimExchange, "_send_report", report_any_unknown_cell),
        ["toggle_client", "restore_owner", "confirm_shared_cells"],
    ),
    "vote of a what-if": (wrap_method(VoteBuilder, "cast_vote", lock_only_for_a_move), ["preview_move"]),
    "joiner on the air": (
        replace_attribute(DeclarationIndex, "has_current_channels", property(has_current_everywhere)),
        ["save_private_cells"],
    ),
    "delayed start": (
        replace_attribute(backtracking, "find_shared_cells", lambda document: set(document.cells)),
        ["save_private_cells"],
    ),
}


@pytest.mark.parametrize("name", SEEDED_LEAKS)
def test_paired_runs_find_a_seeded_leak(name, monkeypatch):
    seed_leak, kinds = SEEDED_LEAKS[name]
    assert not any(find_difference(seed, kinds) for seed in range(6))
    seed_leak(monkeypatch)
    assert any(find_difference(seed, kinds) for seed in range(6))


def test_removed_cell_is_not_reported_to_an_operator_that_joins_later():
    document = create_cell_document("a", [1], "b")
    document["cells"]["old"] = {"channels": [7], "current": 7, "shared_with": ["b"]}
    cooperative = RadioCooperative(document, create_cell_document("c", [5]), a="absent")
    cooperative.patch_document("a", {"cells": {"old": None}})
    assert cooperative.wait_for_commit("a", 10)
    cooperative.add_member(create_cell_document("b", [2], differs_from="a"))
    assert cooperative.wait_for_commit("b", 30)
    cooperative.get_cell("b")
    cooperative.run_for(5)
    assert {name for report in cooperative.list_messages(ClaimReport) for name in report.claims} == {"x"}


def test_removal_of_a_private_cell_keeps_the_refusal_of_a_guessed_name():
    declined = {f"b/{name}": create_separation(name, "b/y") for name in ("private", "absent")}
    cells = {"x": {"channels": [1]}, "private": {"channels": [2]}}
    document = parse_document({"operator": "a", "cells": cells, "declined": declined})
    assert remove_entries(document, "cells", ["private"], True).declined == document.declined
