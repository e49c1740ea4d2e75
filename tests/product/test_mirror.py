"""With a mirror, every acknowledged revision outlasts the store's disk."""

import errno
import shutil
import sqlite3
import threading
from contextlib import closing
from unittest.mock import AsyncMock

import pytest

from chanmesh.agent.mirror.file import MirrorFile
from chanmesh.agent.mirror.sync import Mirror
from chanmesh.errors import InputError, UndecidedError
from tests.support.cooperative import create_separation
from tests.support.live import poll_until
from tests.support.mirrors import CELLS, add_mirrored_operator, get_mirror_path, read_metrics


@pytest.fixture
def alder(live, tmp_path):
    return add_mirrored_operator(live, tmp_path)


def lose_disk(operator, tmp_path):
    """Keep only the recovery key, in the file `key`."""
    operator.stop_agent()
    shutil.copy(operator.directory / "recovery-key", tmp_path / "key")
    shutil.rmtree(operator.directory)


def test_save_that_no_leader_heard_of_outlasts_the_disk(live, alder, tmp_path):
    live.stop_coordinator()
    alder.run_command("add cell vault --channels 5")
    lose_disk(alder, tmp_path)
    assert "--recovery-key" in alder.run_command("restore second-disk/mirror", exit_code=2)
    alder.run_command("restore second-disk/mirror --recovery-key key")
    live.start_coordinator()
    live.run_coroutine(live.cooperative.client.confirm_registry())
    alder.start_agent()
    assert alder.read_json("get --wait")["assignment"] == {"harbour": 1, "vault": 5}


@pytest.mark.parametrize("loss", ["deleted", "rolled back"])
def test_agent_restores_its_store_from_a_later_mirror_by_itself(live, alder, tmp_path, loss):
    birch = live.add_operator(
        "birch", cells={"y": {"channels": [2]}}, constraints={"k": create_separation("y", "alder/harbour")}
    )
    alder.stop_agent()
    shutil.copytree(alder.directory, tmp_path / "snapshot")
    alder.start_agent()
    alder.run_command("add cell vault --channels 5 --wait")
    birch.save_patch({"cells": {"y": {"channels": [1]}}})
    alder.delete_store()
    if loss == "rolled back":
        shutil.copytree(tmp_path / "snapshot", alder.directory, dirs_exist_ok=True)
    alder.start_agent()
    assert alder.read_json("get --wait")["assignment"] == {"harbour": 2, "vault": 5}


def test_mirror_shows_no_name_key_or_token(alder):
    path = get_mirror_path(alder)
    content = path.read_bytes()
    token = (alder.directory / "api-token").read_bytes().strip()
    assert not any(text in content for text in (b"harbour", b"birch", b"PRIVATE KEY", b"document/", token))
    assert (path.stat().st_mode & 0o777, path.parent.stat().st_mode & 0o777) == (0o600, 0o700)


def test_missing_disk_refuses_saves_and_delays_no_neighbour(live, alder, tmp_path):
    alder.stop_agent()
    (tmp_path / "second-disk").rename(tmp_path / "unmounted")
    alder.start_agent()
    output = alder.run_command("add cell vault --channels 5", exit_code=1)
    assert "mirror" in output and "nothing was saved" in output
    assert alder.read_json("status")["saved_revision"] == 1
    assert "saves are refused" in alder.run_command("status") and read_metrics(alder)["mirror_failed"] == 1
    constraints = {"k": create_separation("y", "alder/harbour")}
    live.add_operator("birch", cells={"y": {"channels": [1]}}, constraints=constraints)
    assert alder.get_result().assignment == {"harbour": 2}
    (tmp_path / "unmounted").rename(tmp_path / "second-disk")
    alder.run_command("add cell vault --channels 5")
    assert [read_metrics(alder)[name] for name in ("mirror_failed", "uncopied_revisions")] == [0, 0]


def test_revision_that_only_the_first_disk_took_is_not_acknowledged(alder, monkeypatch):
    write_rows, patch = MirrorFile.write_rows, {"cells": {"vault": {"channels": [5]}}}

    def fail_on_revision_2(file, rows, files, manifest, is_whole):
        if manifest.revision == 2:
            raise OSError(errno.ENOSPC, "No space left on device")
        write_rows(file, rows, files, manifest, is_whole)

    with monkeypatch.context() as patcher:
        patcher.setattr(MirrorFile, "write_rows", fail_on_revision_2)
        for _ in range(2):
            with pytest.raises(UndecidedError, match="revision 2 is only on the first disk"):
                alder.send_patch(patch, idempotency_key="key")
        alder.run_command("add cell vault --channels 5 --replace", exit_code=1)
        assert read_metrics(alder)["uncopied_revisions"] == 1
    assert alder.send_patch(patch, idempotency_key="key").revision == 2
    assert alder.read_json("status")["second_copy"]["revision"] == 2


def test_hung_disk_refuses_a_save_and_blocks_no_read(alder, monkeypatch):
    is_released, read_manifest = threading.Event(), MirrorFile.read_manifest
    monkeypatch.setattr("chanmesh.agent.mirror.disk.TIMEOUT_S", 0.2)
    monkeypatch.setattr(
        MirrorFile, "read_manifest", lambda file: is_released.wait(60) and read_manifest(file)
    )
    try:
        assert "did not answer" in alder.run_command("add cell vault --channels 5", exit_code=1)
        assert alder.get_result().assignment == {"harbour": 1}
    finally:
        is_released.set()
    monkeypatch.undo()
    assert "Saved revision 2" in alder.run_command("add cell vault --channels 5")


def test_save_copies_only_the_rows_that_changed(alder, monkeypatch):
    for index in range(40):
        alder.save_patch({"cells": {"harbour": {"channels": [index + 3], "current": None}}})
    row_counts, write_rows = [], MirrorFile.write_rows

    def count_rows(file, rows, *arguments):
        row_counts.append(len(rows))
        write_rows(file, rows, *arguments)

    monkeypatch.setattr(MirrorFile, "write_rows", count_rows)
    alder.run_command("add cell vault --channels 5")
    with closing(sqlite3.connect(get_mirror_path(alder))) as connection:
        (total_count,) = connection.execute("SELECT count(*) FROM sealed_rows").fetchone()
    assert total_count > 100 and 0 < sum(row_counts) < 25


@pytest.mark.parametrize("fault", ["deleted", "replaced by an older copy", "overwritten"])
def test_next_save_repairs_the_mirror(alder, tmp_path, fault):
    path = get_mirror_path(alder)
    older = path.read_bytes()
    alder.run_command("add cell vault --channels 5 --wait")
    path.unlink()
    if fault != "deleted":
        path.write_bytes(older[::-1] if fault == "overwritten" else older)
    alder.run_command("add cell mast --channels 6 --wait")
    lose_disk(alder, tmp_path)
    alder.run_command("restore second-disk/mirror --recovery-key key")
    alder.start_agent()
    assert alder.read_json("get --wait")["assignment"] == {"harbour": 1, "vault": 5, "mast": 6}


def damage_longest_row(path):
    """Damage it in both tables."""
    with closing(sqlite3.connect(path, isolation_level=None)) as connection:
        query = "SELECT name, value FROM sealed_rows ORDER BY length(value) DESC"
        name, value = connection.execute(query).fetchone()
        for table in ("sealed_rows", "spare_rows"):
            connection.execute(f"UPDATE {table} SET value = ? WHERE name = ?", (value[::-1], name))


def test_damaged_mirror_is_not_restored(alder, tmp_path):
    lose_disk(alder, tmp_path)
    damage_longest_row(get_mirror_path(alder))
    assert "damaged" in alder.run_command("restore second-disk/mirror --recovery-key key", exit_code=2)
    assert not alder.directory.exists()


@pytest.mark.parametrize("has_key", [False, True])
def test_another_history_overwrites_no_mirror(alder, tmp_path, has_key):
    alder.run_command("add cell vault --channels 5 --wait")
    shutil.copy(alder.directory / "recovery-key", tmp_path / "key")
    alder.delete_store(has_key)
    path, mirror_directory, alder.mirror_directory = get_mirror_path(alder), alder.mirror_directory, None
    content = path.read_bytes()
    alder.start_frozen_agent()
    alder.apply_document("--force --wait", cells=CELLS)
    alder.stop_agent()
    alder.mirror_directory = mirror_directory
    alder.start_agent()
    alder.run_command("add cell mast --channels 6")
    (kept_path,) = (each for each in mirror_directory.glob("*.mirror") if each.read_bytes() == content)
    alder.run_command(f"restore {kept_path} --recovery-key key --data-dir elsewhere")


def test_mirror_that_appears_with_a_later_revision_is_restored(alder, tmp_path):
    alder.delete_store()
    (tmp_path / "second-disk").rename(tmp_path / "unmounted")
    alder.start_frozen_agent()
    (tmp_path / "unmounted").rename(tmp_path / "second-disk")
    poll_until(lambda: (core := alder.host.runners["alder"].core) and core.saved_revision)
    assert alder.read_json("get --wait")["assignment"] == {"harbour": 1}


def test_mirror_inside_the_data_directory_is_refused(alder):
    alder.stop_agent()
    alder.mirror_directory = alder.directory / "mirror"
    with pytest.raises(InputError, match="inside the data directory"):
        alder.start_agent()


def test_new_channels_reach_the_mirror_between_saves(live, alder, monkeypatch):
    monkeypatch.setattr("chanmesh.agent.mirror.sync.REFRESH_INTERVAL_S", 0.05)
    alder.stop_agent()
    alder.start_agent()
    first_time = poll_until(lambda: alder.read_json("status")["second_copy"])["time"]
    poll_until(lambda: alder.read_json("status")["second_copy"]["time"] > first_time)


def test_status_and_metrics_show_an_operator_without_a_recent_copy(live):
    birch = live.add_operator("birch", cells={"y": {"channels": [1]}})
    assert "Second copy  none" in birch.run_command("status")
    assert [read_metrics(birch)[name] for name in ("uncopied_revisions", "copy_timestamp_seconds")] == [1, 0]
    birch.run_command("backup birch.backup")
    assert "revision 1 in the backup" in birch.run_command("status")
    assert read_metrics(birch)["uncopied_revisions"] == 0 < read_metrics(birch)["copy_timestamp_seconds"]
    birch.run_command("add cell z --channels 2")
    assert "lacks 1 later revision" in birch.run_command("status")


def test_mirror_has_the_certificate_of_a_rotation(live, alder, tmp_path):
    client = live.cooperative.client
    live.run_coroutine(client.rotate_authority("start"))
    poll_until(lambda: "old_authority" not in live.run_coroutine(client.get_status()).conditions)
    live.run_coroutine(client.rotate_authority("finish"))
    identity = (alder.directory / "identity.pem").read_bytes()
    lose_disk(alder, tmp_path)
    alder.run_command("restore second-disk/mirror --recovery-key key")
    assert (alder.directory / "identity.pem").read_bytes() == identity
    alder.start_agent()
    assert alder.read_json("get")["assignment"] == {"harbour": 1}


def test_repeat_of_an_interrupted_write_waits_for_the_mirror(alder, tmp_path, monkeypatch):
    with monkeypatch.context() as patch:  # A request ends with its connection, at any of its waits.
        patch.setattr(Mirror, "sync", AsyncMock())
        alder.run_command("add cell vault --channels 5")
    assert "No change" in alder.run_command("add cell vault --channels 5 --replace")
    lose_disk(alder, tmp_path)
    alder.run_command("restore second-disk/mirror --recovery-key key")
    alder.start_agent()
    assert "vault" in alder.read_json("get cells")


def test_damaged_mirror_of_a_lost_store_does_not_refuse_the_replacement(alder):
    alder.delete_store()
    damage_longest_row(get_mirror_path(alder))
    alder.start_frozen_agent()
    alder.apply_document(cells=CELLS)
    assert len(list(alder.mirror_directory.glob("*.mirror"))) == 2
