"""Commands do not take a backup, an earlier prompt or a saved field for the present state."""

import pytest

from chanmesh.cli.operator import changes
from tests.support.cooperative import create_separation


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
