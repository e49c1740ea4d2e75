"""Exit codes and timeouts of requests that fail."""

import threading
import time

import pytest

from chanmesh.agent import what_if
from chanmesh.agent.store import StorageError, Store
from chanmesh.clearance.own_cells import OwnCells
from chanmesh.client import AgentClient
from chanmesh.core.agent.storage.revisions import RevisionLog
from chanmesh.errors import UndecidedError


@pytest.fixture
def alder(live):
    return live.add_operator("alder", cells={"x": {"channels": [1, 2], "current": 1}})


@pytest.fixture
def disconnected(live, alder, monkeypatch):
    live.stop_coordinator()
    monkeypatch.setattr("chanmesh.agent.reads.READ_TIMEOUT_S", 0.05)
    return alder


def test_change_that_the_store_refuses_exits_with_1(alder, monkeypatch):
    def refuse_commit(store):
        raise StorageError("database or disk is full")

    with monkeypatch.context() as patch:
        patch.setattr(Store, "commit", refuse_commit)
        assert "disk is full" in alder.run_command("add cell n --channels 5 --wait", exit_code=1)


def test_only_a_saved_change_exits_with_4(disconnected):
    disconnected.run_command("add cell n --channels 5 --wait --timeout 0.1", exit_code=4)
    assert "nothing was saved" in disconnected.run_command("revert", exit_code=1)


def test_lock_is_saved_without_a_coordinator(disconnected):
    disconnected.run_command("lock x")
    assert disconnected.read_json("get cells")["x"]["locked"] == 1


def test_unchanged_table_does_not_succeed_while_revisions_are_lost(alder, tmp_path):
    (tmp_path / "cells.csv").write_text("cell,channels\nx,1-2\n")
    alder.run_command("backup old.backup")
    alder.run_command("add cell n --channels 5 --wait")
    alder.delete_store()
    alder.run_command("restore old.backup")
    alder.start_agent(is_connected=False)
    assert "--replace" in alder.run_command("apply cells.csv", exit_code=1)
    alder.run_command("apply cells.csv --replace --wait")


def test_long_poll_without_a_coordinator_ends_at_its_timeout(live, alder):
    live.stop_coordinator()
    for query in ({"after": 1}, {"revision": 2}):
        with pytest.raises(UndecidedError, match=r"within 0\.5 s"):
            alder.get_result(**query, timeout_s=0.5)


def test_local_what_if_ends_at_its_timeout_and_starts_no_second_thread(alder, monkeypatch):
    answer_locally, is_released, calls = what_if.answer_locally, threading.Event(), []

    def answer_slowly(*arguments, **options):
        calls.append(time.monotonic())
        is_released.wait(10)
        return answer_locally(*arguments, **options)

    monkeypatch.setattr(what_if, "answer_locally", answer_slowly)
    for _ in range(2):
        alder.run_command("add cell n --channels 5 --dry-run --timeout 0.3", exit_code=4)
    assert len(calls) <= 1
    is_released.set()
    alder.run_command("add cell n --channels 5 --dry-run")


def test_command_verifies_the_server_between_a_prompt_and_a_body(alder, monkeypatch):
    steps, send_request = [], AgentClient._send_request

    async def record_request(client, method, *arguments, **options):
        steps.append(method)
        return await send_request(client, method, *arguments, **options)

    monkeypatch.setattr(AgentClient, "_send_request", record_request)
    monkeypatch.setattr("chanmesh.cli.operator.changes.is_interactive", lambda: True)
    monkeypatch.setattr("click.confirm", lambda *arguments, **options: steps.append("prompt") or True)
    alder.run_command("add rule never x --type forbidden --tuples '1;2'")
    assert steps[steps.index("prompt") :][:3] == ["prompt", "GET", "PATCH"]


def test_lock_is_saved_without_a_coordinator_beside_a_pending_withdrawal(live, alder, monkeypatch):
    live.add_operator("birch", cells={"y": {"channels": [5]}})
    alder.run_command("add cell shared --channels 3 --share-with birch --wait")
    live.stop_coordinator()
    monkeypatch.setattr("chanmesh.agent.reads.READ_TIMEOUT_S", 0.05)
    alder.run_command("unshare shared birch --force", exit_code=4)
    assert "Saved revision" in alder.run_command("lock x")
    assert "No change" in alder.run_command("lock x")


@pytest.mark.parametrize(
    "resource", ["constraints", "neighbour-constraints", "requests", "retunings", "band-plan"]
)
def test_listing_without_a_coordinator_is_unconfirmed(live, monkeypatch, resource):
    alder = live.add_operator("alder", cells={"x": {"channels": [1]}})
    alder.run_command(f"get {resource}")
    live.stop_coordinator()
    monkeypatch.setattr("chanmesh.agent.reads.READ_TIMEOUT_S", 0.2)
    assert "may be outdated" in alder.run_command(f"get {resource}", exit_code=4)


@pytest.mark.parametrize(
    ("owner", "name", "line"),
    [
        (RevisionLog, "save", "add cell n --channels 5"),
        (OwnCells, "confirm_channel", "confirm x --channel 2"),
    ],
)
def test_internal_error_in_a_request_commits_no_part_of_it(alder, monkeypatch, owner, name, line):
    change_state = getattr(owner, name)

    def fail_after_change(*arguments):
        change_state(*arguments)
        raise RuntimeError("a seeded bug")

    with monkeypatch.context() as patch:
        patch.setattr(owner, name, fail_after_change)
        assert "internal error" in alder.run_command(line, exit_code=None)
    assert alder.read_json("get document")["cells"].keys() == {"x"}
    assert alder.read_json("get")["cells"]["x"]["on_air"] == 1
