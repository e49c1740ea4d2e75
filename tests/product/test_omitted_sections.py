"""What `apply` does with the consent that a file states, omits or lacks."""

import json

import pytest

from tests.support.cooperative import create_separation
from tests.support.live import poll_until

CELLS = {"y": {"channels": [2, 3]}}


@pytest.fixture
def operators(live):
    b = live.add_operator("b", cells=CELLS)
    a = live.add_operator("a")
    a.apply_document(
        exit_code=5, cells={"x": {"channels": [1]}}, constraints={"k": create_separation("x", "b/y")}
    )
    return a, b


@pytest.mark.parametrize(("command", "section"), [("accept", "accepted"), ("decline", "declined")])
def test_empty_section_replaces_the_saved_entries_and_an_absent_one_keeps_them(operators, command, section):
    _, b = operators
    b.run_command(f"{command} a k --wait")
    b.apply_document(cells=CELLS)
    assert list(b.read_json(f"get {section}")) == ["a/k"]
    b.apply_document("--wait --force", cells=CELLS, **{section: {}})
    assert b.read_json(f"get {section}") == {}


def test_refusal_of_a_backup_does_not_unbind_a_later_acceptance(operators):
    a, b = operators
    b.run_command("decline a k --wait")
    b.run_command("backup b.backup")
    b.run_command("accept a k --wait")
    b.stop_agent()
    b.run_command("restore b.backup --force")
    b.start_agent()
    b.apply_document(cells=CELLS)
    assert a.get_result().status == "solved"


def test_latest_export_replaces_a_backup_that_has_withdrawn_consent(operators):
    a, b = operators
    b.run_command("accept a k --wait")
    b.run_command("backup b.backup")
    b.run_command("unshare y a --wait")
    a.run_command("remove constraint k --wait")
    export = b.read_json("get document")
    b.stop_agent()
    b.run_command("restore b.backup --force")
    b.start_agent()
    b.run_command("apply - --wait", stdin=json.dumps(export))
    assert b.read_json("get accepted") == {}


def test_export_after_a_withdrawal_takes_no_consent_from_an_outdated_neighbour(live, operators):
    a, b = operators
    b.run_command("accept a k --wait")
    a.get_result()
    a.stop_agent()
    b.run_command("remove accepted a/k --wait")
    export = b.read_json("get document")
    b.delete_store()
    live.lose_registry()
    a.start_agent()
    b.start_agent()
    b.run_command("apply - --wait --force", stdin=json.dumps(export))
    assert b.read_json("get accepted") == {}


def test_unshare_with_tables_needs_replace(operators, tmp_path):
    (tmp_path / "cells.csv").write_text("cell,channels\ny,2..3\n")
    assert "--replace" in operators[1].run_command(f"apply {tmp_path}/cells.csv --unshare", 2)


def test_empty_store_takes_no_replacement_before_its_first_session(live, operators, monkeypatch):
    _, b = operators
    b.apply_document(cells=CELLS | {"mast": {"channels": [7], "shared_with": ["a"]}})
    b.delete_store()
    live.stop_coordinator()
    b.start_agent(is_connected=False)
    with monkeypatch.context() as patch:
        patch.setattr("chanmesh.agent.reads.READ_TIMEOUT_S", 0.1)
        assert "nothing was saved" in b.apply_document("--force", 1, cells=CELLS)
    live.start_coordinator()
    poll_until(lambda: b.read_json("status")["needs_replacement"])
    assert "removes cell 'mast'" in b.apply_document(exit_code=2, cells=CELLS)
    b.apply_document("--wait --force", cells=CELLS)


def test_waiting_replacement_lists_and_keeps_the_constraint_of_an_online_neighbour(live, operators):
    a, b = operators
    c = live.add_operator("c")
    c.apply_document(
        exit_code=5, cells={"z": {"channels": [1]}}, constraints={"k": create_separation("z", "b/y")}
    )
    b.run_command("accept c k --wait")
    b.run_command("share y a --wait")
    for neighbour in (a, c):
        neighbour.get_result()
    c.stop_agent()
    b.delete_store()
    b.start_agent()
    assert "removes a from shared_with of 'y'" in b.apply_document("", 2, cells=CELLS)
    b.apply_document("", cells={"y": CELLS["y"] | {"shared_with": ["a"]}})
    assert list(b.read_json("get accepted")) == ["c/k"]
    (item,) = poll_until(lambda: b.read_json("get neighbour-constraints"))
    assert (item["operator"], item["bound"]) == ("a", create_separation("x", "b/y"))
    assert "c may be missing" in b.run_command("get neighbour-constraints")


@pytest.mark.parametrize(("command", "expected"), [("unshare y a", []), ("remove accepted a/k", ["a/later"])])
def test_only_unshare_withdraws_an_acceptance_that_the_backup_lacks(operators, command, expected):
    a, b = operators
    b.run_command("accept a k --wait")
    b.run_command("backup b.backup")
    constraints = {"k": create_separation("x", "b/y"), "later": create_separation("x", "b/y", 2)}
    a.apply_document(exit_code=5, cells={"x": {"channels": [1]}}, constraints=constraints)
    b.run_command("accept a later --wait")
    a.get_result()
    for operator in operators:
        operator.stop_agent()
    b.run_command("restore b.backup --force")
    b.start_agent()
    b.apply_document("--force", cells=CELLS)
    assert b.read_json("get accepted").keys() == {"a/k", "a/later"}
    b.run_command(f"{command} --force", exit_code=None)
    a.start_agent()
    poll_until(lambda: "k" in a.get_result().unbound)
    assert list(b.read_json("get accepted")) == expected
