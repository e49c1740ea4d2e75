"""Backups of a store that has lost revisions, and agents that start from a backup."""

import shutil
import subprocess
import sys
import time
from pathlib import Path

import pytest

from chanmesh.cli.operator.watch_feed import Feed
from chanmesh.client import RETRY_INTERVAL_S
from tests.support.cooperative import CONTRADICTION
from tests.support.hosts import create_first_store
from tests.support.live import poll_until


def test_backup_of_an_empty_store_keeps_the_good_backup(live):
    alder = live.add_operator("alder", cells={"x": {"channels": [7]}})
    assert "revision 1" in alder.run_command("backup good.backup")
    content = Path("good.backup").read_bytes()
    alder.delete_store()
    alder.start_agent(is_connected=False)
    alder.run_command("backup good.backup", exit_code=1)
    poll_until(lambda: alder.read_json("status")["needs_replacement"])
    alder.stop_agent()
    assert "frozen" in alder.run_command("backup other.backup", exit_code=1)
    assert (Path("good.backup").read_bytes(), Path("other.backup").exists()) == (content, False)


def test_backup_keeps_another_document_with_the_same_revision(live):
    alder = live.add_operator("alder", cells={"x": {"channels": [7]}})
    alder.run_command("backup good.backup")
    alder.delete_store()
    create_first_store(alder.directory, "alder")
    live.stop_coordinator()
    alder.start_agent(is_connected=False)
    alder.apply_document("", cells={"y": {"channels": [1]}})
    assert "was kept" in alder.run_command("backup good.backup", exit_code=1)


def test_restored_agent_never_acknowledges_a_revision_number_twice(live, monkeypatch):
    monkeypatch.setattr("chanmesh.agent.reads.READ_TIMEOUT_S", 1.0)
    alder = live.add_operator("alder", cells={"x": {"channels": [7]}})
    alder.run_command("backup old.backup")
    alder.run_command("add cell y --channels 1 --wait")
    alder.stop_agent()
    live.stop_coordinator()
    alder.run_command("restore old.backup --force")
    alder.start_agent(is_connected=False)
    assert "nothing was saved" in alder.apply_document("", 1, cells={"z": {"channels": [3]}})
    monkeypatch.setattr("chanmesh.agent.reads.READ_TIMEOUT_S", 30.0)
    live.start_coordinator()
    assert "Saved revision 3" in alder.apply_document("--force --wait", cells={"z": {"channels": [3]}})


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


def test_restored_agent_without_a_coordinator_confirms_nothing(live, tmp_path):
    alder = live.add_operator("alder", cells={"a": {"channels": [1, 2], "locked": 1}})
    alder.run_command(f"backup {tmp_path}/alder.backup")
    alder.apply_document(cells={"a": {"channels": [2]}})
    alder.stop_agent()
    alder.run_command(f"restore {tmp_path}/alder.backup --force")
    live.stop_coordinator()
    alder.start_agent(is_connected=False)
    assert "new or restored" in alder.run_command("set a --locked 1", exit_code=1)
    assert "new or restored" in alder.run_command("get document", exit_code=4)
    output = alder.run_command("export", exit_code=4)
    assert "new or restored" in output
    assert '"a",1,' not in output


def test_restore_replaces_a_store_whose_index_has_a_text_key(live):
    neighbours = ["ash", "aspen", "beech", "birch", "cedar"]
    alder = live.add_operator("alder", cells={"x": {"channels": [1], "shared_with": neighbours}})
    for name in neighbours:
        live.add_operator(name, cells={"y": {"channels": [7], "shared_with": ["alder"]}})
    alder.get_result()
    alder.run_command("backup alder.backup")
    alder.stop_agent()
    path, key = alder.directory / "store.sqlite", b"link/birch"
    blob_record, text_record = (bytes([3, base + 2 * len(key), 1]) + key for base in (12, 13))
    assert blob_record in path.read_bytes()
    path.write_bytes(path.read_bytes().replace(blob_record, text_record))
    alder.run_command("restore alder.backup --force")
    alder.start_agent()
    assert alder.get_result().assignment == {"x": 1}


@pytest.fixture
def restored(live):
    """Cell x has moved from 1 to 2 since the restored backup. Both agents are stopped."""
    birch = live.add_operator("birch", cells={"y": {"channels": [3]}})
    cells = {"x": {"channels": [1, 2], "current": 1, "shared_with": ["birch"]}}
    alder = live.add_operator("alder", cells=cells)
    birch.run_command("add constraint k y alder/x --distance 1 --wait")
    alder.run_command("backup old.backup")
    for channels in ("[1]", "[1, 3]"):
        birch.run_command("patch - --wait", stdin=f'{{"cells": {{"y": {{"channels": {channels}}}}}}}')
    assert alder.get_result().assignment == {"x": 2}
    alder.stop_agent()
    birch.stop_agent()
    alder.run_command("restore old.backup --force")
    return alder, birch


def test_restored_store_does_not_know_its_channels_before_a_session(live, restored, monkeypatch):
    alder, _ = restored
    live.stop_coordinator()
    monkeypatch.setattr("chanmesh.agent.reads.READ_TIMEOUT_S", 0.05)
    alder.start_agent(is_connected=False)
    assert "does not know" in alder.run_command("lock x", exit_code=1)


def test_lock_after_a_restore_takes_the_channel_in_force_and_not_that_of_the_backup(restored):
    alder, _ = restored
    alder.start_agent()
    assert alder.read_json("get --wait", exit_code=5)["assignment"] == {"x": 2}
    alder.run_command("lock x")
    assert alder.read_json("get cells")["x"]["locked"] == 2


def test_restore_replaces_a_store_without_revisions_and_its_new_key(live):
    alder = live.add_operator("alder", cells={"x": {"channels": [7]}})
    key = (alder.directory / "recovery-key").read_text()
    alder.run_command("backup alder.backup")
    alder.delete_store(has_key=False)
    alder.start_frozen_agent()
    alder.stop_agent()
    alder.run_command("restore alder.backup")
    assert (alder.directory / "recovery-key").read_text() == key
    alder.start_agent()
    assert alder.read_json("get --wait")["assignment"] == {"x": 7}


def test_watch_replays_no_epoch_in_which_a_restored_store_had_yet_to_resume(live, tmp_path):
    alder, birch = live.add_flexible_pair()
    alder.save_patch(CONTRADICTION, exit_code=3)
    alder.run_command(f"backup {tmp_path}/alder.backup")
    birch.run_command("add cell y --channels 1 --replace --wait")
    seen_epoch = alder.get_result().epoch
    alder.stop_agent()
    alder.run_command(f"restore {tmp_path}/alder.backup --force")
    alder.start_agent()
    poll_until(lambda: alder.get_result().channels)

    async def read_first_observation(client):
        return await anext(Feed(client, seen_epoch).iterate_observations())

    observation = alder.call_client(read_first_observation)
    assert (observation.loss, observation.result.channels) == (None, {"x": 9})
