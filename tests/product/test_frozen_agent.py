"""What a frozen agent answers and refuses, and which channels its replacement regains."""

import json

import pytest

from chanmesh.errors import ConflictError, UndecidedError
from chanmesh.model.band_plan import Band, BandPlan
from tests.support.cooperative import create_separation
from tests.support.live import poll_until


def test_every_section_of_an_outdated_document_says_so(live):
    alder = live.add_operator("alder", cells={"x": {"channels": [7]}})
    alder.delete_store()
    alder.start_frozen_agent()
    for section in ("cells", "rules", "constraints", "accepted", "declined"):
        assert "outdated" in alder.run_command(f"get {section}", exit_code=4)


def test_store_that_lost_revisions_does_not_export_its_document_as_the_latest(live):
    a = live.add_operator("a", cells={"x": {"channels": [1]}})
    a.delete_store()
    a.start_agent()
    assert "frozen" in a.run_command("get document", 4)
    with pytest.raises(UndecidedError, match="frozen"):
        a.call_client(lambda client: client.get_document(in_force=True))


def test_current_channels_survive_a_lost_disk_and_diff_says_what_it_cannot_know(live):
    cells = {name: {"channels": [1, 7], "current": 7} for name in ("kept", "moved", "unknown")}
    alder = live.add_operator("alder", cells=cells)
    alder.delete_store()
    alder.start_frozen_agent()
    cells |= {"moved": {"channels": [1], "current": 7}, "unknown": {"channels": [1, 7]}}
    assert "may be retuned: unknown." in alder.apply_document(cells=cells)
    assert alder.get_result().assignment["kept"] == 7
    assert alder.read_json("diff")["changes"] == {"moved": [7, 1]}
    assert "Earlier channels are not known" in alder.run_command("diff")


def test_exported_document_retunes_no_cell_after_a_lost_disk(live):
    alder = live.add_operator("alder", cells={"x": {"channels": [7], "current": 1}})
    alder.run_command("add cell x --channels 1,7 --replace --wait")
    alder.run_command("set x --current 1 --wait")
    assert alder.get_result().assignment == {"x": 7}
    cells = alder.read_json("get document")["cells"]
    alder.delete_store()
    alder.start_frozen_agent()
    alder.apply_document(cells=cells)
    assert alder.get_result().assignment == {"x": 7}


def test_second_file_of_a_recovery_may_list_a_withdrawn_channel(live):
    cells = {"x": {"channels": [1, 9]}}
    alder = live.add_operator("alder", cells=cells)
    plan = BandPlan(100, (Band(1, 5),))
    live.run_coroutine(live.cooperative.client.publish_band_plan(plan, is_confirmed=True))
    alder.delete_store()
    alder.start_agent(is_connected=False)
    poll_until(lambda: (status := alder.read_json("status"))["lost_revisions"] and status["band_plan"])
    rules = {"r": create_separation("p", "q")}
    alder.apply_document("--force", cells={name: {"channels": [1]} for name in "pq"}, rules=rules)
    alder.apply_document(cells=cells)
    assert alder.get_result().assignment == {"x": 1}


def test_frozen_agent_names_the_remedy_and_takes_no_partial_write(live):
    alder = live.add_operator("alder", cells={"x": {"channels": [7]}})
    alder.delete_store()
    alder.start_frozen_agent()
    status = alder.read_json("status")
    assert (status["state"], status["lost_revisions"], status["last_known"]) == ("frozen", [1, 1], None)
    for line, exit_code in (("status", 0), ("get", 4), ("add cell y --channels 1", 1), ("revert", 1)):
        assert "replace the whole document" in alder.run_command(line, exit_code)
    with pytest.raises(ConflictError, match="frozen"):
        alder.send_patch({"cells": {"y": {"channels": [1]}}}, is_forced=True)
    assert alder.read_json("status")["saved_revision"] == 0


def test_reply_to_a_replacement_names_the_cells_that_may_be_retuned(live):
    document = {"operator": "alder", "cells": {"north": {"channels": [1, 2]}, "core": {"channels": [4]}}}
    alder = live.add_operator("alder", cells=document["cells"])
    alder.delete_store()
    alder.start_frozen_agent()
    reply = alder.call_client(lambda client: client.write_document("PUT", "document", document))
    assert "may be retuned: north." in reply.warning


def test_draft_is_a_document_that_restores_the_shared_state(live):
    birch = live.add_operator("birch", cells={"y": {"channels": [1], "shared_with": ["alder"]}})
    cells = {"x": {"channels": [1, 2, 3], "current": 3}, "w": {"channels": [5], "shared_with": ["birch"]}}
    constraints = {"k": create_separation("x", "birch/y")}
    alder = live.add_operator("alder", cells=cells | {"secret": {"channels": [9]}}, constraints=constraints)
    alder.run_command("get draft", exit_code=1)
    alder.delete_store()
    alder.start_frozen_agent()
    draft = alder.read_json("get draft")
    assert draft["constraints"] == constraints
    assert draft["cells"] == {"x": {"channels": [3], "current": 3}, "w": cells["w"] | {"current": 5}}
    alder.run_command("apply - --wait", stdin=json.dumps(draft))
    assert (alder.get_result().assignment, birch.get_result().status) == ({"x": 3, "w": 5}, "solved")


@pytest.fixture
def keyless(live):
    """alder has lost its store and its key. Of its two neighbours, birch is offline."""
    shared_cells = {"x": {"channels": [1], "shared_with": ["alder"]}}
    birch, _ = (live.add_operator(name, cells=shared_cells) for name in ("birch", "cedar"))
    constraints = {name: create_separation("x", f"{name}/x") for name in ("birch", "cedar")}
    sections = {"cells": {"x": {"channels": [1, 2]}}, "constraints": constraints}
    alder = live.add_operator("alder", **sections)
    birch.stop_agent()
    alder.delete_store(has_key=False)
    alder.start_frozen_agent()
    return alder, birch, sections


def test_replacement_without_the_key_waits_for_an_offline_neighbour(keyless):
    alder, birch, sections = keyless
    assert "birch, who has not answered" in alder.apply_document(exit_code=2, **sections)
    alder.apply_document("--force", **sections)
    poll_until(lambda: alder.read_json("status")["waiting_for"] == ["birch"])
    assert "--defer-offline" in alder.run_command("status")
    birch.start_agent()
    assert alder.read_json("get --wait")["assignment"] == {"x": 2}


@pytest.mark.parametrize("is_second_apply", [False, True])
def test_deferred_neighbour_is_listed_until_it_returns(keyless, is_second_apply):
    alder, birch, sections = keyless
    if is_second_apply:
        alder.apply_document("--force", **sections)
    output = alder.apply_document("--force --defer-offline --wait --timeout 30", 5, **sections)
    assert "channels may conflict" in output and "Unverified neighbours: birch (" in output
    assert "birch, which is offline" in alder.run_command("set x --locked 2 --dry-run --local", exit_code=4)
    birch.start_agent()
    poll_until(lambda: alder.get_result().status == birch.get_result().status == "solved")
    assert alder.get_result().assignment == {"x": 2}


@pytest.fixture
def acceptor(live):
    """alder has accepted birch's constraint, which moved alder/x from the channel in `cells` to 2."""
    cells = {"x": {"channels": [1, 2], "current": 1}}
    alder, birch = live.add_operator("alder", cells=cells), live.add_operator("birch")
    constraints = {"k": create_separation("y", "alder/x")}
    birch.apply_document(exit_code=5, cells={"y": {"channels": [1]}}, constraints=constraints)
    alder.run_command("accept birch --wait")
    return alder, birch, cells


def test_file_without_acceptances_waits_for_the_only_neighbour_that_knows_them(acceptor):
    alder, birch, cells = acceptor
    birch.stop_agent()
    alder.delete_store(has_key=False)
    alder.start_frozen_agent()
    assert "an answer from birch" in alder.apply_document("--force", 1, cells=cells)
    assert alder.read_json("status")["saved_revision"] == 0
    birch.start_agent()
    poll_until(lambda: alder.read_json("get draft").get("accepted"))
    assert alder.read_json("status")["consent_requests"] == []
    alder.apply_document("--force --wait", cells=cells)
    assert (alder.get_result().assignment, birch.get_result().status) == ({"x": 2}, "solved")


@pytest.mark.parametrize(("option", "sections"), [("--defer-offline", {}), ("", {"accepted": {}})])
def test_unknown_acceptances_are_dropped_on_request(acceptor, option, sections):
    alder, birch, cells = acceptor
    birch.stop_agent()
    alder.delete_store(has_key=False)
    alder.start_frozen_agent()
    alder.apply_document(f"--force --wait {option}", 5, cells=cells, **sections)
    assert alder.get_result().unverified == ("birch",)


def test_status_names_a_key_that_does_not_open_the_record(acceptor):
    alder, _, cells = acceptor
    key_path = alder.directory / "recovery-key"
    key_text = key_path.read_text()
    alder.delete_store(has_key=False)
    alder.start_frozen_agent()
    assert "does not open your record" in alder.run_command("status")
    alder.delete_store()
    key_path.write_text(key_text)
    alder.start_frozen_agent()
    assert "does not open your record" not in alder.run_command("status")
    alder.apply_document(cells=cells)


def test_refuted_replacement_does_not_deny_the_channels_in_force(acceptor):
    alder, birch, _ = acceptor
    alder.delete_store()
    alder.start_frozen_agent()
    cells = {"x": {"channels": [1]}}
    assert "not shared with it" not in alder.apply_document("--dry-run", 4, cells=cells)
    assert "has yet to regain them" in alder.apply_document(exit_code=3, cells=cells)
    status = alder.run_command("status")
    assert "earlier channels stay in force" in status
    assert next(line for line in status.splitlines() if line.startswith("x ")).split()[1] == "-"
    assert birch.get_result().status == "solved"
