"""Locks and withdrawals of consent while the saved revision is refuted, between real agents."""

import json

import pytest

from chanmesh.cli.operator import changes
from tests.support.cooperative import CONTRADICTION
from tests.support.live import poll_until

LOCKING_CONTRADICTION = CONTRADICTION | {"cells": CONTRADICTION["cells"] | {"x": {"locked": 1}}}


@pytest.fixture
def operators(live, without_variants):
    """alder/x = 1 has accepted birch's constraint k. alder's saved revision is refuted."""
    alder = live.add_operator("alder", cells={"x": {"channels": [1, 2, 3], "current": 1}})
    birch = live.add_operator("birch", cells={"y": {"channels": [2]}})
    birch.run_command("add constraint k y alder/x --distance 1")
    birch.run_command("add constraint far y alder/x --distance 9 --wait", exit_code=5)
    alder.run_command("accept birch k --wait")
    alder.run_command("add cell p --channels 7")
    alder.run_command("add rule never p --type forbidden --tuples 7 --force --wait", exit_code=3)
    return alder, birch


def read_consent(operator, name):
    return next(
        item["consent"] for item in operator.read_json("get neighbour-constraints") if item["name"] == name
    )


@pytest.mark.parametrize("line", ["decline birch k", "unshare x birch"])
def test_withdrawal_behind_a_refuted_revision_does_not_look_effective(operators, line):
    alder, birch = operators
    sentence = "Your consent to constraint 'k' of birch on 'x' still holds"
    assert sentence in alder.run_command(line, exit_code=4)
    assert read_consent(alder, "k") == "withdrawing" and "k" not in birch.get_result().unbound
    for command in ("status", "get declined", "get cells"):
        assert sentence in alder.run_command(command)
    reply = alder.call_client(lambda client: client.write_document("PATCH", "document", {}))
    assert sentence in reply.warning
    alder.run_command("remove rule never --wait")
    assert read_consent(alder, "k") != "withdrawing" and "k" in birch.get_result().unbound
    assert "still holds" not in alder.run_command("status")


WITHDRAWAL_SENTENCE = "Your consent to constraint 'k' of birch on 'x' still holds"


@pytest.mark.parametrize(
    ("line", "repeat_exit_code"),
    [
        ("unshare x birch", 4),
        ("patch withdrawal.json --force", 4),
        ("apply document.json --force", 4),
        ("remove accepted birch/k", 2),
        ("remove cell x", 2),
    ],
)
def test_repeated_withdrawal_says_that_the_consent_still_holds(operators, tmp_path, line, repeat_exit_code):
    alder, birch = operators
    (tmp_path / "withdrawal.json").write_text(json.dumps({"accepted": None}))
    (tmp_path / "document.json").write_text(json.dumps(alder.read_json("get document") | {"accepted": {}}))
    assert WITHDRAWAL_SENTENCE in alder.run_command(line, exit_code=4)
    poll_until(lambda: alder.get_result().status == "unsatisfiable")
    assert WITHDRAWAL_SENTENCE in alder.run_command(line, exit_code=repeat_exit_code)
    assert "k" not in birch.get_result().unbound


@pytest.mark.parametrize(
    "line",
    [
        "apply cells.csv --force",
        "add cell x --channels 1-3 --share-with none --replace --force",
        "unshare x birch --keep-constraints --force",
    ],
)
def test_repeated_end_of_standing_consent_exits_with_4(operators, tmp_path, line):
    alder, birch = operators
    alder.run_command("revert --wait")
    birch.run_command("remove constraint far --force --wait")
    alder.run_command("share x birch --wait")
    alder.run_command("add rule never p --type forbidden --tuples 7 --force --wait", exit_code=3)
    (tmp_path / "cells.csv").write_text("cell,channels,shared_with\nx,1..3,\n")
    for _ in range(2):
        assert "standing consent to birch on 'x' still holds" in alder.run_command(line, exit_code=4)


def test_pending_withdrawal_fails_neither_a_lock_nor_its_correction(operators, tmp_path, monkeypatch):
    alder, birch = operators
    monkeypatch.setattr(changes, "VERDICT_TIMEOUT_S", 60)
    alder.run_command("unshare x birch", exit_code=4)
    alder.run_command("lock x")
    alder.run_command("unshare p birch", exit_code=2)
    (tmp_path / "correction.json").write_text(json.dumps({"rules": None, "accepted": None}))
    assert "still holds" not in alder.run_command("patch correction.json")
    assert "k" in birch.get_result().unbound


def test_withdrawal_returns_once_it_is_in_force(operators):
    alder, birch = operators
    alder.run_command("revert --wait")
    assert "still holds" not in alder.run_command("decline birch k")
    assert "k" in birch.get_result().unbound


@pytest.mark.parametrize("interface", ["command", "client"])
def test_revert_names_the_locks_and_decisions_that_it_drops(operators, interface):
    alder, _ = operators
    alder.run_command("lock x")
    alder.run_command("decline birch far")
    if interface == "command":
        output = alder.run_command("revert")
    else:
        output = str(alder.call_client(lambda client: client.write_document("POST", "revert", {})).changes)
    assert "drops the lock of 'x' on channel 1" in output
    assert "drops your refusal of constraint 'far' of birch" in output


def test_replacement_names_the_locks_and_shared_cells_that_it_drops(operators, tmp_path):
    alder, _ = operators
    alder.run_command("lock x")
    (tmp_path / "cells.csv").write_text("cell,channels\nx,1-3\n")
    assert "drops the lock of 'x' on channel 1" in alder.run_command("apply --replace cells.csv --wait")
    output = alder.apply_document("--force", cells={"z": {"channels": [5]}})
    assert "removes cell 'x', which is in force and shared with birch" in output


def test_lock_on_another_channel_is_shown_as_not_in_force(operators):
    alder, _ = operators
    alder.run_command("set x --locked 3 --force")
    poll_until(lambda: alder.get_result().status == "unsatisfiable")
    assert "The lock of 'x' on channel 3 is not in force: it is on 1." in alder.run_command("get cells")


def test_lock_holds_behind_a_refuted_revision_until_it_is_lifted(operators):
    alder, birch = operators
    alder.run_command("lock x")
    alder.stop_agent()
    alder.start_agent()
    birch.run_command("add cell y --channels 1 --replace --wait", exit_code=3)
    assert alder.get_result().channels["x"] == 1
    poll_until(lambda: "Locks that take part: x" in alder.run_command("explain"))
    alder.run_command("unlock x")
    poll_until(lambda: birch.get_result().assignment == {"y": 1})


def test_refuted_replacement_that_removes_a_shared_cell_says_so_each_time(operators):
    alder, _ = operators
    alder.run_command("revert --force --wait")
    rules = {"never": {"type": "forbidden", "cells": ["p"], "tuples": [[7]]}}
    for _ in range(2):
        output = alder.apply_document("--force", 4, cells={"p": {"channels": [7]}}, rules=rules, accepted={})
        assert "still holds" in output


def test_write_names_the_dropped_refusal_of_an_edit(operators):
    alder, birch = operators
    birch.run_command("add constraint k y alder/x --distance 2 --replace --wait", exit_code=5)
    alder.get_result()
    alder.run_command("decline birch k", exit_code=None)
    reply = alder.call_client(lambda client: client.write_document("PATCH", "document", {"declined": None}))
    assert [each.message for each in reply.changes] == ["drops your refusal of constraint 'k' of birch"]


def revert_lock_beside_deferred_constraint(live, alder):
    alder.stop_agent()
    birch = live.add_operator("birch")
    birch.apply_document(exit_code=5, cells={"y": {"channels": [1], "shared_with": ["alder"]}})
    birch.stop_agent()
    alder.start_agent()
    alder.run_command("add constraint k x birch/y --distance 1 --wait", exit_code=5)
    alder.run_command("patch - --force --wait", exit_code=3, stdin=json.dumps(LOCKING_CONTRADICTION))
    birch.start_agent()
    core = alder.host.runners["alder"].core
    poll_until(
        lambda: (
            core._auditor.list_dropped_cores()
            or core._auditor.list_cores_against(core._committed.header.in_force.whole)
        )
    )
    alder.run_command("revert --wait")


def test_revert_keeps_a_deferred_constraint_that_only_a_reverted_lock_contradicts(live):
    alder = live.add_operator("alder", cells={"x": {"channels": [1, 2], "current": 1}})
    revert_lock_beside_deferred_constraint(live, alder)
    assert "k" in alder.read_json("get document").get("constraints", {})
    poll_until(lambda: alder.get_result().assignment == {"x": 2})


def test_revert_drops_a_deferred_constraint_that_is_refuted_without_the_lock_too(live):
    alder = live.add_operator("alder", cells={"x": {"channels": [1], "current": 1}})
    revert_lock_beside_deferred_constraint(live, alder)
    assert "k" not in alder.read_json("get document").get("constraints", {})
