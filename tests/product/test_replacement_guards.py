"""A frozen agent's replacement is compared with its draft, and is final once it is confirmed."""

import json
import shutil
from pathlib import Path

import pytest

from chanmesh.cli.operator import changes
from chanmesh.model.consent import ConsentChangeError
from tests.support.consent_kinds import CELLS, CONSENT, DECLARATION, WITHDRAWALS, add_neighbours
from tests.support.cooperative import CONTRADICTION, create_separation
from tests.support.live import poll_until


def test_older_export_after_a_loss_accepts_no_declined_terms(live):
    a, b = add_neighbours(live, "accepted")
    far = {"b/k": create_separation("x", "b/y", 2)}
    b.run_command("patch - --wait", 5, json.dumps({"constraints": {"k": create_separation("y", "a/x", 2)}}))
    a.run_command("decline b k --wait")
    a.delete_store()
    a.start_agent()
    assert "may have withdrawn" in a.apply_document(exit_code=2, cells=CELLS, accepted=far)
    a.apply_document(**CONSENT["accepted"])


@pytest.mark.parametrize("is_withdrawn", [False, True])
def test_file_after_a_loss_shares_with_a_non_member_only_as_the_lost_state_did(live, is_withdrawn):
    a = live.add_operator("a", **CONSENT["standing"])
    if is_withdrawn:
        a.run_command("unshare x b --wait")
    a.delete_store()
    a.start_agent()
    output = a.apply_document(exit_code=2 if is_withdrawn else 0, **CONSENT["standing"])
    assert ("may have withdrawn" in output) == is_withdrawn


def test_older_file_shares_no_second_cell_again_with_a_non_member(live):
    cells = CONSENT["standing"]["cells"] | {"z": {"channels": [9], "shared_with": ["b"]}}
    a = live.add_operator("a", cells=cells)
    a.run_command("unshare x b --wait")
    a.delete_store()
    a.start_agent()
    assert "adds b to shared_with of 'x'" in a.apply_document(exit_code=2, cells=cells)


@pytest.mark.parametrize("kind", CONSENT)
def test_listing_after_a_loss_shows_the_consent_in_force(live, kind):
    a, b = add_neighbours(live, kind)
    b.run_command("patch - --wait", stdin=DECLARATION)
    a.delete_store()
    a.start_frozen_agent()
    (listed,) = poll_until(lambda: a.call_client(lambda client: client.list_neighbour_constraints()))
    assert (listed.consent, listed.bound) == (kind, listed.constraint)


def test_file_from_before_an_accept_keeps_the_consent_after_a_lost_disk(live):
    cells = {"x": {"channels": [1, 2], "current": 1}}
    constraint = {"type": "separation", "cells": ["x", "alder/x"], "distance": 1}
    alder = live.add_operator("alder", cells=cells)
    birch = live.add_operator("birch", cells={"x": {"channels": [1]}})
    birch.apply_document(
        "--wait --timeout 30", 5, cells={"x": {"channels": [1]}}, constraints={"k": constraint}
    )
    poll_until(lambda: alder.read_json("status")["consent_requests"])
    alder.run_command("accept birch k --wait")
    alder.delete_store()
    alder.start_frozen_agent()
    alder.apply_document(cells=cells)
    assert list(alder.read_json("get accepted")) == ["birch/k"]
    poll_until(lambda: alder.get_result().assignment == {"x": 2})
    assert birch.get_result().status == "solved"


def test_forced_replacement_stays_confirmed_when_a_neighbour_returns(live):
    cell = {"channels": [1, 2], "shared_with": ["birch"]}
    birch = live.add_operator("birch", cells={"y": {"channels": [1], "shared_with": ["alder"]}})
    alder = live.add_operator("alder", cells={"x": cell, "removed": cell})
    birch.stop_agent()
    alder.delete_store(has_key=False)
    alder.start_frozen_agent()
    alder.apply_document("--force", cells={"x": cell})
    birch.start_agent()
    result = alder.call_client(lambda client: client.wait_for_assignment(revision=2, timeout_s=30))
    assert list(result.assignment) == ["x"]


def test_preview_of_a_replacement_keeps_the_consent_that_its_save_keeps(live):
    cells = {"x": {"channels": [1, 2]}}
    alder = live.add_operator("alder", cells=cells)
    constraints = {"k": create_separation("y", "alder/x")}
    live.add_operator("birch").apply_document(
        exit_code=5, cells={"y": {"channels": [1]}}, constraints=constraints
    )
    alder.run_command("accept birch --wait")
    alder.delete_store()
    alder.start_frozen_agent()
    assert "This change" not in alder.apply_document("--dry-run", None, cells=cells)
    assert "constraint 'k' of birch" in alder.apply_document("--dry-run", None, cells=cells, accepted={})


def test_withdrawal_needs_confirmation_while_the_replacement_is_refuted(live):
    a = live.add_operator("a", cells={"x": {"channels": [1]}, "p": {"channels": [7]}, "q": {"channels": [7]}})
    b = live.add_operator("b")
    b.apply_document(
        exit_code=5, cells={"y": {"channels": [2]}}, constraints={"k": create_separation("y", "a/x")}
    )
    a.run_command("accept b k --wait")
    b.get_result()
    document = a.read_json("get document") | {"rules": {"bad": create_separation("p", "q")}}
    a.delete_store()
    a.start_agent()
    a.run_command("apply - --force", stdin=json.dumps(document))
    poll_until(lambda: a.get_result().status == "unsatisfiable")
    patch = {"cells": {"x": None}, "accepted": {"b/k": None}, "rules": {"bad": None}}
    assert "constraint 'k' of b" in a.run_command("patch -", 2, stdin=json.dumps(patch))


@pytest.mark.parametrize("source", ["backup", "key", "nothing"])
@pytest.mark.parametrize(("kind", "has_link"), [("standing", False), *((kind, True) for kind in CONSENT)])
def test_older_file_after_a_loss_repeats_no_withdrawn_consent(live, kind, has_link, source):
    a, _ = add_neighbours(live, kind, shared_with="a" if has_link else ())
    a.run_command("backup a.backup")
    a.save_patch(WITHDRAWALS[kind])
    a.delete_store(has_key=source == "key")
    if source == "backup":
        a.run_command("restore a.backup")
    a.start_agent()
    assert "may have withdrawn" in a.apply_document(exit_code=2, **CONSENT[kind])
    a.apply_document("--wait --force", **CONSENT[kind])


@pytest.mark.parametrize("kind", CONSENT)
def test_file_that_drops_the_consent_of_the_record_needs_confirmation(live, kind):
    a, b = add_neighbours(live, kind)
    b.run_command("patch - --wait", stdin=DECLARATION)
    b.stop_agent()
    a.delete_store()
    a.start_frozen_agent()
    with pytest.raises(ConsentChangeError) as refusal:
        a.call_client(
            lambda client: client.replace_document({"operator": "a", "cells": CELLS, "accepted": {}})
        )
    assert {change.kind for change in refusal.value.changes} == {"unbind"}
    assert "This change" not in a.apply_document(exit_code=5, **CONSENT[kind])
    b.start_agent()
    poll_until(lambda: a.get_result().status == b.get_result().status == "solved")


def test_exact_file_needs_confirmation_if_the_record_lacks_the_last_saved_revision(live):
    a, _ = add_neighbours(live, "accepted")
    a.save_patch(CONTRADICTION, exit_code=3)
    a.delete_store()
    a.start_frozen_agent()
    output = a.apply_document(exit_code=2, cells=CELLS)
    assert "not fully known" in output and "keeps your acceptance of constraint 'k' of b" in output


def test_confirmation_lists_every_effect_and_a_refused_prompt_saves_nothing(live, monkeypatch):
    names = [f"cell{index}" for index in range(30)]
    a = live.add_operator("a", cells={name: {"channels": [1], "shared_with": ["b"]} for name in names})
    a.delete_store()
    a.start_frozen_agent()
    cells = {name: {"channels": [1]} for name in names}
    Path("a.json").write_text(json.dumps({"operator": "a", "cells": cells}))
    monkeypatch.setattr(changes, "is_interactive", lambda: True)
    output = a.run_command("apply a.json", exit_code=2, stdin="n\n")
    assert all(f"removes b from shared_with of {name!r}" in output for name in names)
    a.run_command("apply a.json --unshare", exit_code=2, stdin="n\n")
    assert a.read_json("status")["needs_replacement"]
    assert "Saved revision 2" in a.run_command("apply a.json --wait", stdin="y\n")


def test_exact_export_on_an_old_disk_after_a_lost_registry_is_confirmed_once(live, tmp_path):
    accepted = {"alder/j": create_separation("y", "alder/x", 2)}
    birch = live.add_operator("birch", cells={"y": {"channels": [10]}}, accepted=accepted)
    constraints = {
        name: create_separation("x", "birch/y", distance) for name, distance in (("j", 2), ("k", 3))
    }
    alder = live.add_operator("alder")
    alder.apply_document(exit_code=5, cells={"x": {"channels": [1]}}, constraints=constraints)
    birch.get_result()
    birch.stop_agent()
    shutil.copytree(birch.directory, tmp_path / "snapshot")
    birch.start_agent()
    birch.run_command("accept alder k --wait")
    alder.get_result()
    export = json.dumps(birch.read_json("get document"))
    birch.delete_store()
    for path in (tmp_path / "snapshot").glob("store.sqlite*"):
        shutil.copy(path, birch.directory)
    live.lose_registry()
    birch.start_frozen_agent()
    output = birch.run_command("apply -", exit_code=2, stdin=export)
    assert "not fully known" in output and "may have withdrawn" not in output
    birch.run_command("apply - --force --wait", stdin=export)
    poll_until(lambda: alder.get_result().status == "solved")


@pytest.mark.parametrize("is_neighbour_online", [True, False])
def test_replacement_after_a_restore_names_the_removal_of_a_live_shared_cell(live, is_neighbour_online):
    alder = live.add_operator("alder", cells={"x": {"channels": [1]}})
    birch = live.add_operator("birch", cells={"y": {"channels": [2], "shared_with": ["alder"]}})
    alder.run_command("backup old.backup")
    alder.run_command("add cell later --channels 3")
    alder.run_command("add constraint k later birch/y --distance 1 --wait")
    alder.stop_agent()
    if not is_neighbour_online:
        birch.stop_agent()
    alder.run_command("restore old.backup --force")
    alder.start_agent(is_connected=False)
    Path("cells.csv").write_text("cell,channels\nx,1\n")
    message = "removes cell 'later', which is in force and shared with birch"
    assert message in alder.run_command("apply --replace cells.csv", exit_code=2)
    assert message in alder.run_command("apply --replace cells.csv --force")
