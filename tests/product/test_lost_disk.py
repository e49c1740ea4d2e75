"""An operator whose agent starts again with an empty store."""

import shutil
import subprocess
import sys
import time
from pathlib import Path

from chanmesh.client import RETRY_INTERVAL_S
from chanmesh.model.band_plan import Band, BandPlan
from tests.support.cooperative import create_separation
from tests.support.live import poll_until


def delete_store(operator):
    operator.stop_agent()
    for path in operator.directory.glob("store.sqlite*"):
        path.unlink()


def test_backup_of_an_empty_store_keeps_the_good_backup(live):
    alder = live.add_operator("alder", cells={"x": {"channels": [7]}})
    assert "revision 1" in alder.run_command("backup good.backup")
    content = Path("good.backup").read_bytes()
    delete_store(alder)
    alder.start_agent(is_connected=False)
    assert "lacks" in alder.run_command("backup good.backup", exit_code=1)
    poll_until(lambda: alder.read_json("status")["lost_revisions"])
    alder.stop_agent()
    assert "lacks revision 1" in alder.run_command("backup other.backup", exit_code=1)
    assert (Path("good.backup").read_bytes(), Path("other.backup").exists()) == (content, False)


def test_backup_keeps_another_document_with_the_same_revision(live):
    alder = live.add_operator("alder", cells={"x": {"channels": [7]}})
    alder.run_command("backup good.backup")
    delete_store(alder)
    live.run_coroutine(live.cooperative.stop_replica())
    alder.start_agent(is_connected=False)
    alder.apply_document("", cells={"y": {"channels": [1]}})
    assert "was kept" in alder.run_command("backup good.backup", exit_code=1)


def test_restored_agent_never_acknowledges_a_revision_number_twice(live, monkeypatch):
    monkeypatch.setattr("chanmesh.agent.reads.READ_TIMEOUT_S", 1.0)
    alder = live.add_operator("alder", cells={"x": {"channels": [7]}})
    alder.run_command("backup old.backup")
    alder.run_command("add cell y --channels 1 --wait")
    alder.stop_agent()
    live.run_coroutine(live.cooperative.stop_replica())
    alder.run_command("restore old.backup --force")
    alder.start_agent(is_connected=False)
    assert "nothing was saved" in alder.apply_document("", 1, cells={"z": {"channels": [3]}})
    monkeypatch.setattr("chanmesh.agent.reads.READ_TIMEOUT_S", 30.0)
    live.run_coroutine(live.cooperative.start_replica())
    assert "Saved revision 3" in alder.apply_document(cells={"z": {"channels": [3]}})


def test_current_channels_survive_a_lost_disk_and_diff_says_what_it_cannot_know(live):
    cells = {name: {"channels": [1, 7], "current": 7} for name in ("kept", "moved", "unknown")}
    alder = live.add_operator("alder", cells=cells)
    delete_store(alder)
    alder.start_agent(is_connected=False)
    poll_until(lambda: alder.read_json("status")["lost_revisions"])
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
    delete_store(alder)
    alder.start_agent(is_connected=False)
    poll_until(lambda: alder.read_json("status")["lost_revisions"])
    alder.apply_document(cells=cells)
    assert alder.get_result().assignment == {"x": 7}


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
    delete_store(alder)
    alder.start_agent(is_connected=False)
    poll_until(lambda: alder.read_json("status")["lost_revisions"])
    assert "except those that you had accepted" in alder.apply_document(cells=cells)
    poll_until(lambda: alder.get_result().assignment == {"x": 2})
    assert birch.get_result().status == "solved"


def test_rejoined_operator_is_told_which_neighbour_it_could_not_verify(live):
    shared_cells = {"x": {"channels": [1], "shared_with": ["alder"]}}
    birch, _ = (live.add_operator(name, cells=shared_cells) for name in ("birch", "cedar"))
    constraints = {
        name: {"type": "separation", "cells": ["x", f"{name}/x"], "distance": 1}
        for name in ("birch", "cedar")
    }
    sections = {"cells": {"x": {"channels": [1, 2]}}, "constraints": constraints}
    alder = live.add_operator("alder", **sections)
    birch.stop_agent()
    delete_store(alder)
    alder.start_agent()
    assert "Unverified neighbours: birch (" in alder.apply_document("--wait --timeout 30", 5, **sections)
    assert "birch, which is offline" in alder.run_command("set x --locked 2 --dry-run --local", exit_code=4)


def test_running_watch_follows_an_agent_that_is_restored_on_another_port(live):
    alder = live.add_operator("alder", cells={"x": {"channels": [7]}})
    command = [sys.executable, "-m", "chanmesh", "watch", "--json", f"--data-dir={alder.directory}"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as watch:
        try:
            assert '"x":7' in watch.stdout.readline()
            alder.stop_agent()
            alder.run_command("backup last.backup")
            shutil.rmtree(alder.directory)
            time.sleep(3 * RETRY_INTERVAL_S)
            alder.run_command("restore last.backup")
            alder.start_agent()
            alder.run_command("add cell x --channels 8 --replace")
            assert any('"x":8' in line for line in watch.stdout)
        finally:
            watch.kill()


def test_forced_replacement_stays_confirmed_when_a_neighbour_returns(live):
    cell = {"channels": [1, 2], "shared_with": ["birch"]}
    birch = live.add_operator("birch", cells={"y": {"channels": [1], "shared_with": ["alder"]}})
    alder = live.add_operator("alder", cells={"x": cell, "removed": cell})
    birch.stop_agent()
    delete_store(alder)
    alder.start_agent(is_connected=False)
    poll_until(lambda: alder.read_json("status")["lost_revisions"])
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
    delete_store(alder)
    alder.start_agent(is_connected=False)
    poll_until(lambda: alder.host.runners["alder"].core.links)
    assert "withdraws consent" not in alder.apply_document("--dry-run", None, cells=cells)
    assert "withdraws consent" in alder.apply_document("--dry-run", None, cells=cells, accepted={})


def test_every_section_of_an_outdated_document_says_so(live):
    alder = live.add_operator("alder", cells={"x": {"channels": [7]}})
    delete_store(alder)
    alder.start_agent(is_connected=False)
    poll_until(lambda: alder.read_json("status")["lost_revisions"])
    for section in ("cells", "rules", "constraints", "accepted", "declined"):
        assert "outdated" in alder.run_command(f"get {section}", exit_code=4)


def test_second_file_of_a_recovery_may_list_a_withdrawn_channel(live):
    cells = {"x": {"channels": [1, 9]}}
    alder = live.add_operator("alder", cells=cells)
    plan = BandPlan(100, (Band(1, 5),))
    live.run_coroutine(live.cooperative.client.publish_band_plan(plan, is_confirmed=True))
    delete_store(alder)
    alder.start_agent(is_connected=False)
    poll_until(lambda: (status := alder.read_json("status"))["lost_revisions"] and status["band_plan"])
    rules = {"r": create_separation("p", "q")}
    alder.apply_document("--force", cells={name: {"channels": [1]} for name in "pq"}, rules=rules)
    alder.apply_document(cells=cells)
    assert alder.get_result().assignment == {"x": 1}
