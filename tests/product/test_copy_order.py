"""No copy of a store or a key is replaced by a worse one, and every acknowledged write has both disks."""

import os
import resource
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from chanmesh.agent.directory import OperatorDirectory
from chanmesh.agent.mirror.file import MirrorFile
from chanmesh.agent.recovery_key import load_key_file
from chanmesh.agent.store import open_existing
from chanmesh.agent.store_setup import find_stored_key
from chanmesh.cli import membership
from chanmesh.errors import ChanmeshError
from chanmesh.net import pki
from tests.support.control_plane import create_token
from tests.support.cooperative import create_separation
from tests.support.data_directories import run_command
from tests.support.live import poll_until
from tests.support.mirrors import (
    add_mirrored_operator,
    get_mirror_path,
    read_metrics,
    replace_channel_list,
    roll_back_disk,
    take_snapshot,
)


@pytest.fixture
def alder(live, tmp_path):
    return add_mirrored_operator(live, tmp_path)


def add_birch(live, channel=2):
    constraints = {"k": create_separation("y", "alder/harbour")}
    return live.add_operator("birch", cells={"y": {"channels": [channel]}}, constraints=constraints)


def test_store_that_lacks_only_results_is_restored(live, alder):
    birch, snapshot = add_birch(live), take_snapshot(alder)
    birch.save_patch({"cells": {"y": {"channels": [1]}}})
    result, retunings = alder.get_result(), alder.read_json("get retunings")
    roll_back_disk(alder, snapshot)
    alder.start_agent()
    assert alder.read_json("get --wait")["assignment"] == {"harbour": 2}
    assert (alder.get_result(epoch=result.epoch), alder.read_json("get retunings")) == (result, retunings)
    assert "restored from the mirror" in alder.run_command("status")
    assert read_metrics(alder)["copy_warnings"] == 1


def test_store_that_lacks_a_statement_claims_no_channel(alder):
    snapshot = take_snapshot(alder)
    alder.run_command("confirm harbour --channel 2")
    roll_back_disk(alder, snapshot)
    alder.start_agent()
    alder.run_command("get --wait")
    assert alder.host.services["alder"].radios.count_retunings().unknown_count == 1


def test_lock_in_a_mirror_that_is_mounted_late_holds(live, alder, tmp_path):
    birch, snapshot = add_birch(live), take_snapshot(alder)
    live.stop_coordinator()
    alder.send_patch({"cells": {"harbour": {"locked": 1}}})
    roll_back_disk(alder, snapshot)
    (tmp_path / "second-disk").rename(tmp_path / "unmounted")
    live.start_coordinator()
    alder.start_agent()
    poll_until(lambda: alder.get_result().status == "solved")
    (tmp_path / "unmounted").rename(tmp_path / "second-disk")
    poll_until(lambda: (core := alder.host.runners["alder"].core) and core.document.cells["harbour"].locked)
    assert alder.read_json("get --wait")["assignment"] == {"harbour": 1}
    birch.save_patch({"cells": {"y": {"channels": [1]}}}, exit_code=3)


def test_running_agent_restores_a_damaged_store_and_goes_on(live, alder, monkeypatch):
    monkeypatch.setattr("chanmesh.agent.mirror.sync.REFRESH_INTERVAL_S", 0.05)
    alder.stop_agent()
    alder.start_agent()
    birch = add_birch(live)
    replace_channel_list(alder)
    poll_until(lambda: (alder.directory / "store.1.sqlite").exists())
    birch.save_patch({"cells": {"y": {"channels": [1]}}})
    assert alder.read_json("get --wait")["assignment"] == {"harbour": 2}
    alder.run_command("add cell vault --channels 5 --wait")


def test_statement_that_only_the_first_disk_took_is_not_acknowledged(alder, monkeypatch):
    def refuse_write(*arguments):
        raise OSError("No space left on device")

    with monkeypatch.context() as patcher:
        patcher.setattr(MirrorFile, "write_rows", refuse_write)
        assert "only on the first disk" in alder.run_command("confirm harbour --channel 2", exit_code=4)
    alder.run_command("confirm harbour --channel 2")


def test_removed_cell_on_the_air_outlasts_the_disk(live, alder, tmp_path):
    birch = add_birch(live)
    alder.run_command("add cell vault --channels 5 --wait")
    alder.run_command("remove cell harbour --wait --force")
    path, mirror = get_mirror_path(alder), tmp_path / "mirror-at-the-reply"
    mirror.mkdir()
    with open_existing(path) as connection:
        connection.execute("VACUUM INTO ?", (str(mirror / path.name),))
    key = (alder.directory / "recovery-key").read_text().strip()
    alder.stop_agent()
    shutil.rmtree(alder.directory)
    alder.mirror_directory = mirror
    alder.run_command(f"restore {mirror} --recovery-key {key}")
    alder.start_agent()
    alder.run_command("get --wait")
    status = live.run_coroutine(alder.host.services["alder"].radios.read_status())
    assert "harbour" in status.cells and birch.get_result().channels == {"y": 2}


def test_restored_directory_creates_no_mirror_on_an_unmounted_disk(alder, tmp_path):
    alder.run_command("backup alder.backup")
    alder.stop_agent()
    shutil.rmtree(alder.directory)
    alder.run_command("restore alder.backup")
    (tmp_path / "second-disk").rename(tmp_path / "unmounted")
    alder.start_agent()
    assert "nothing was saved" in alder.run_command("add cell vault --channels 5", exit_code=1)
    assert not (tmp_path / "second-disk").exists()


def test_replaced_agent_neither_overwrites_nor_takes_the_key_of_its_successor(alder):
    snapshot = take_snapshot(alder)
    alder.stop_agent()
    alder.join_again(is_replacement=True)
    alder.start_agent()
    alder.run_command("add cell vault --channels 5 --wait")
    identity = (alder.directory / pki.IDENTITY_FILE).read_bytes()
    roll_back_disk(alder, snapshot)
    content = get_mirror_path(alder).read_bytes()
    alder.start_agent(is_connected=False)
    assert "has replaced" in poll_until(lambda: alder.read_json("status")["mirror_error"])
    alder.stop_agent()
    assert get_mirror_path(alder).read_bytes() == content
    assert (alder.directory / pki.IDENTITY_FILE).read_bytes() != identity
    alder.run_command("restore second-disk/mirror --force")
    alder.start_agent()
    assert alder.read_json("get --wait")["assignment"] == {"harbour": 1, "vault": 5}


def test_restore_takes_the_directorys_operator_among_several(live, alder):
    birch = live.add_operator("birch")
    birch.stop_agent()
    birch.mirror_directory = alder.mirror_directory
    birch.start_agent()
    birch.apply_document(cells={"y": {"channels": [2]}})
    birch.stop_agent()
    (birch.directory / "recovery-key").unlink()
    assert "Restored birch" in birch.run_command("restore second-disk/mirror --force")


def test_damaged_store_without_a_mirror_is_frozen_and_replaces_no_backup(live, tmp_path):
    cedar = live.add_operator("cedar", cells={"x": {"channels": [1, 2], "current": 1}})
    cedar.run_command("backup cedar.backup")
    content = (tmp_path / "cedar.backup").read_bytes()
    cedar.run_command("add cell vault --channels 5 --wait")
    cedar.stop_agent()
    with open_existing(cedar.directory / "store.sqlite") as store:
        store.execute(
            "UPDATE entries SET value = CAST(replace(value, x'920102', x'920103') AS BLOB) "
            "WHERE CAST(key AS TEXT) LIKE 'document/%'"
        )
    assert "checksum" in cedar.run_command("backup cedar.backup", exit_code=1)
    cedar.start_frozen_agent()
    assert "the last backup failed" in cedar.run_command("status")
    assert (tmp_path / "cedar.backup").read_bytes() == content
    cedar.apply_document("--force --wait", cells={"x": {"channels": [1, 2]}})
    assert "is kept as" in cedar.run_command("backup cedar.backup")
    assert (tmp_path / "cedar.backup.1").read_bytes() == content and not read_metrics(cedar)["copy_warnings"]


def test_backup_with_later_results_is_kept(live, alder, tmp_path):
    birch, snapshot = add_birch(live), take_snapshot(alder)
    birch.save_patch({"cells": {"y": {"channels": [1]}}})
    alder.get_result()
    alder.run_command("backup alder.backup")
    content = (tmp_path / "alder.backup").read_bytes()
    roll_back_disk(alder, snapshot)
    assert "a later state" in alder.run_command("backup alder.backup", exit_code=1)
    assert (tmp_path / "alder.backup").read_bytes() == content


@pytest.mark.parametrize("has_checksum", [True, False])
def test_backup_is_repeated_beside_an_observed_conflict(live, has_checksum):
    live.run_coroutine(live.cooperative.client.set_mode("observe"))
    cedar = live.add_operator("cedar")
    poll_until(lambda: cedar.read_json("status")["is_observing"])
    cells = {name: {"channels": [1, 2], "current": 1} for name in "xy"}
    cedar.apply_document(exit_code=5, cells=cells, rules={"r": create_separation("x", "y")})
    cedar.stop_agent()
    if not has_checksum:
        with open_existing(cedar.directory / "store.sqlite") as store:
            store.execute("DELETE FROM entries WHERE CAST(key AS TEXT) LIKE 'checksum%'")
    for _ in range(2):
        cedar.run_command("backup cedar.backup")


def test_stopped_agent_is_backed_up_without_room_for_the_index_of_its_log(alder, tmp_path):
    alder.stop_agent()
    subprocess.run(
        [
            sys.executable,
            "-m",
            "chanmesh",
            "backup",
            tmp_path / "alder.backup",
            "--data-dir",
            alder.directory,
        ],
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (30_000, 30_000)),
        check=True,
    )
    alder.run_command("restore alder.backup --data-dir elsewhere")


def test_restore_announces_another_recovery_key(live, alder):
    alder.run_command("backup alder.backup")
    key = (alder.directory / "recovery-key").read_text().strip()
    alder.stop_agent()
    shutil.rmtree(alder.directory)
    token = live.run_coroutine(create_token(live.cooperative, "alder", is_replacement=True))
    assert key not in alder.run_command(f"join {token.encode()}")
    assert f"Recovery key: {key}" in alder.run_command("restore alder.backup")


def test_join_that_ends_at_its_first_output_is_repeated_with_the_same_recovery_key(live, monkeypatch):
    def break_pipe(*arguments):
        raise BrokenPipeError

    token = live.run_coroutine(create_token(live.cooperative, "cedar"))
    with monkeypatch.context() as patcher:
        patcher.setattr(membership.click, "echo", break_pipe)
        with pytest.raises(ChanmeshError):
            membership.join_command.main([token.encode(), "--data-dir", "cedar"], standalone_mode=False)
    key = Path("cedar/recovery-key").read_text().strip()
    assert key in run_command("join", token.encode(), "--data-dir", "cedar").output


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can write into another user's directory")
def test_restore_as_root_leaves_the_files_to_the_directorys_owner(alder, tmp_path):
    alder.run_command("backup alder.backup")
    (directory := tmp_path / "elsewhere").mkdir()
    os.chown(directory, 12345, 12345)
    alder.run_command("restore alder.backup --data-dir elsewhere")
    assert {path.stat().st_uid for path in directory.iterdir()} == {12345}


def test_refresh_without_a_change_writes_nothing(alder, monkeypatch):
    monkeypatch.setattr("chanmesh.agent.mirror.sync.REFRESH_INTERVAL_S", 0.01)
    alder.stop_agent()
    alder.start_agent()

    def is_refresh_idle():
        content, copy = get_mirror_path(alder).read_bytes(), alder.read_json("status")["second_copy"]
        for _ in range(3):
            last_time = copy["time"] if copy else 0
            poll_until(
                lambda at=last_time: (alder.read_json("status")["second_copy"] or {}).get("time", 0) > at
            )
            copy = alder.read_json("status")["second_copy"]
        return get_mirror_path(alder).read_bytes() == content

    poll_until(is_refresh_idle)


def test_mirror_of_a_damaged_store_replaces_no_restored_backup(live, tmp_path):
    cedar = live.add_operator("cedar", cells={"x": {"channels": [1, 2], "current": 1}})
    cedar.run_command("backup cedar.backup")
    cedar.stop_agent()
    replace_channel_list(cedar)
    cedar.mirror_directory = tmp_path / "second disk"
    cedar.start_frozen_agent()
    poll_until(lambda: cedar.host.runners["cedar"].mirror.copy)
    cedar.stop_agent()
    cedar.run_command("restore --force cedar.backup")
    cedar.start_agent(is_connected=False)
    poll_until(lambda: cedar.read_json("status", None)["state"] not in ("connecting", "recovering"))
    assert not cedar.read_json("status", None)["needs_replacement"]
    assert cedar.read_json("get document")["cells"]["x"]["channels"] == [1, 2]


def test_damaged_store_replaces_no_recovery_key(live):
    cedar = live.add_operator("cedar", cells={"x": {"channels": [1, 2]}})
    cedar.stop_agent()
    key = load_key_file(cedar.directory, "cedar")
    with open_existing(cedar.directory / "store.sqlite") as store:
        (header,) = store.execute("SELECT value FROM entries WHERE key = ?", (b"header",)).fetchone()
        query = "UPDATE entries SET value = ? WHERE key = ?"
        store.execute(query, (header.replace(key, bytes([key[0] ^ 1]) + key[1:]), b"header"))
    cedar.start_frozen_agent()
    assert (
        load_key_file(cedar.directory, "cedar") == find_stored_key(OperatorDirectory(cedar.directory)) == key
    )


def test_backup_that_fails_on_a_damaged_file_sets_a_warning(live, tmp_path):
    cedar = live.add_operator("cedar", cells={"x": {"channels": [1, 2]}})
    (tmp_path / "cedar.backup").write_bytes(b"damaged")
    cedar.run_command("backup cedar.backup", exit_code=2)
    assert "the last backup failed" in cedar.run_command("status")
