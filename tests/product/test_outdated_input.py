"""Commands do not take a backup, an earlier prompt or a saved field for the present state."""

import pytest
from msgspec.structs import replace

from chanmesh.agent.api import documents
from chanmesh.agent.service import AgentService
from chanmesh.cli.operator import changes
from tests.support.cooperative import create_separation


def test_restored_agent_without_a_coordinator_confirms_nothing(live, tmp_path):
    alder = live.add_operator("alder", cells={"a": {"channels": [1, 2], "locked": 1}})
    alder.run_command(f"backup {tmp_path}/alder.backup")
    alder.apply_document(cells={"a": {"channels": [2]}})
    alder.stop_agent()
    alder.run_command(f"restore {tmp_path}/alder.backup --force")
    live.run_coroutine(live.cooperative.stop_replica(0))
    alder.start_agent(is_connected=False)
    assert "restored from a backup" in alder.run_command("set a --locked 1", exit_code=1)
    assert "restored from a backup" in alder.run_command("get document", exit_code=4)
    output = alder.run_command("export", exit_code=4)
    assert "restored from a backup" in output
    assert '"a",1,' not in output


def test_lock_is_refused_by_a_recovering_agent_of_0_5_0(live, monkeypatch):
    alder = live.add_operator("alder", cells={"a": {"channels": [1, 2], "current": 1}})
    get_status, read_assignment = AgentService.get_status, AgentService.read_assignment

    async def read_without_channels(*arguments, **query):
        return replace(await read_assignment(*arguments, **query), status="pending", assignment=None)

    monkeypatch.setattr(AgentService, "get_status", lambda self: replace(get_status(self), last_known=None))
    monkeypatch.setattr(AgentService, "read_assignment", read_without_channels)
    assert "nothing was saved" in alder.run_command("lock a", exit_code=1)


def test_effect_that_arises_during_a_prompt_gets_its_own_prompt(live, monkeypatch):
    alder = live.add_operator("alder", cells={"a": {"channels": [1], "shared_with": ["birch"]}})
    birch = live.add_operator("birch", cells={"b": {"channels": [5]}})
    prompts = []

    def confirm_first_prompt(warning):
        prompts.append(warning)
        if len(prompts) > 1:
            return False
        service = birch.host.services["birch"]
        patch = {"constraints": {"late": create_separation("b", "alder/a")}}
        revision = live.run_coroutine(service.patch_document(patch))
        return live.run_coroutine(service.read_assignment(revision=revision, timeout_s=60)).status == "solved"

    birch.run_command("add constraint early b alder/a --distance 2 --wait")
    monkeypatch.setattr(changes, "_ask_to_save", confirm_first_prompt)
    alder.apply_document(exit_code=2, cells={"a": {"channels": [1]}})
    assert ["'late'" in prompt for prompt in prompts] == [False, True]


@pytest.mark.parametrize("command", ["share a birch", "add constraint mirror a birch/b --distance 1"])
def test_request_with_consent_behind_a_refuted_revision_is_not_waiting(live, command):
    alder = live.add_operator("alder", cells={name: {"channels": [1]} for name in "ac"})
    live.add_operator("birch").apply_document(
        exit_code=5, cells={"b": {"channels": [5]}}, constraints={"k": create_separation("b", "alder/a")}
    )
    alder.run_command("add rule apart a c --distance 1 --force --wait", exit_code=3)
    assert len(alder.read_json("get requests")) == 1
    alder.run_command(f"{command} --force --wait", exit_code=3)
    assert alder.read_json("get requests") == []


def test_share_with_none_names_no_operator(live):
    alder = live.add_operator("alder")
    alder.run_command("add cell a --channels 1 --share-with none")
    assert alder.read_json("get cells") == {"a": {"channels": [1]}}
    alder.run_command("add cell b --channels 1 --share-with none --share-with birch", exit_code=2)


@pytest.mark.parametrize(
    "fields",
    [{"type": "forbidden", "tuples": [[1, 2]]}, {"type": "offset", "distance": 1, "direction": "above"}],
)
def test_row_that_reorders_cells_must_restate_its_ordered_fields(live, tmp_path, fields):
    cells = {name: {"channels": [1, 2]} for name in "ab"}
    alder = live.add_operator("alder", cells=cells, rules={"r": {"cells": ["a", "b"], **fields}})
    path = tmp_path / "rules.csv"
    path.write_text(f"rule,type,cells\nr,{fields['type']},a;b\n")
    assert "No change" in alder.run_command(f"apply {path}")
    path.write_text(f"rule,type,cells\nr,{fields['type']},b;a\n")
    assert "keep that order" in alder.run_command(f"apply {path}", exit_code=2)


def test_unshare_and_revert_work_with_an_agent_of_0_5_0(live, monkeypatch):
    alder = live.add_operator("alder", cells={"a": {"channels": [1], "shared_with": ["birch"]}})
    check_query = documents.check_query

    def check_earlier_query(request, parameters=()):
        check_query(request, tuple(name for name in parameters if name not in ("unshare", "revision")))

    monkeypatch.setattr(documents, "check_query", check_earlier_query)
    alder.run_command("unshare a birch --wait")
    alder.run_command("add rule never a --type forbidden --tuples 1 --force --wait", exit_code=3)
    alder.run_command("revert --wait")
    assert alder.read_json("get document") == {"operator": "alder", "cells": {"a": {"channels": [1]}}}
