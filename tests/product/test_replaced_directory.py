"""A data directory that is deleted, moved or enrolled again while its agent runs."""

import shutil
import sqlite3
from contextlib import closing

import pytest

from chanmesh.agent.store import StorageError, Store
from chanmesh.control_client.member_files import MemberFiles
from chanmesh.net import pki
from chanmesh.testing.launcher.keys import provision_operator

ADDRESSES = ["127.0.0.1:1"]


def test_deleted_store_acknowledges_no_write(tmp_path):
    with closing(Store(tmp_path / "store.sqlite", "a")) as store:
        store.path.unlink()
        store.stage((), {"key": b"1"})
        with pytest.raises(StorageError, match="deleted or replaced"):
            store.commit()


def test_store_in_a_moved_directory_keeps_its_writes(tmp_path):
    (tmp_path / "old").mkdir()
    with closing(Store(tmp_path / "old/store.sqlite", "a")) as store:
        store.stage((), {"first": b"1"})
        store.commit()
        (tmp_path / "old").rename(tmp_path / "new")
        store.stage((), {"second": b"2"})
        store.commit()
    with closing(sqlite3.connect(tmp_path / "new/store.sqlite")) as connection:
        assert (b"second", b"2") in connection.execute("SELECT key, value FROM entries").fetchall()


@pytest.mark.parametrize("change", ["key", "directory", "cooperative"])
def test_new_key_is_loaded_only_for_the_same_directory_and_cooperative(tmp_path, change):
    authority, path = pki.Authority.create(), tmp_path / "a"
    provision_operator(authority, "a", path, ADDRESSES)
    files = MemberFiles([pki.Credentials.load(path)], ())
    if change == "directory":
        path.rename(tmp_path / "moved")
    issuer = pki.Authority.create() if change == "cooperative" else authority
    provision_operator(issuer, "a", tmp_path / "new", ADDRESSES)
    shutil.copytree(tmp_path / "new", path, dirs_exist_ok=True)
    assert files.reload_credentials("a") == (change == "key")


def test_restore_refuses_the_parent_of_operators_directories(live, tmp_path):
    alder = live.add_operator("alder", cells={"x": {"channels": [7]}})
    alder.run_command("backup alder.backup")
    alder.stop_agent()
    shutil.copytree(alder.directory, tmp_path / "host/alder")
    assert "host/alder" in alder.run_command("restore alder.backup --data-dir host", exit_code=2)
    invitation = alder.run_command("cooperative invite birch --data-dir replica0")
    (line,) = (each for each in invitation.splitlines() if each.startswith("chanmesh join"))
    alder.run_command(f"join {line.split()[-1]} --data-dir host", exit_code=2)
    assert [path.name for path in (tmp_path / "host").iterdir()] == ["alder"]


@pytest.mark.parametrize("is_reopened", [False, True])
def test_store_without_its_wal_file_acknowledges_no_write(tmp_path, is_reopened):
    path = tmp_path / "store.sqlite"
    if is_reopened:
        Store(path, "a").close()
    with closing(Store(path, "a")) as store:
        (tmp_path / "store.sqlite-wal").unlink()
        store.stage((), {"key": b"1"})
        with pytest.raises(StorageError, match="deleted or replaced"):
            store.commit()


def test_moved_store_acknowledges_no_write_once_its_path_has_another(tmp_path):
    (directory := tmp_path / "a").mkdir()
    with closing(Store(directory / "store.sqlite", "a")) as store:
        directory.rename(tmp_path / "moved")
        directory.mkdir()
        Store(store.path, "a").close()
        store.stage((), {"key": b"1"})
        with pytest.raises(StorageError, match="deleted or replaced"):
            store.commit()


def test_symlinked_store_without_its_wal_file_acknowledges_no_write(tmp_path):
    for name in ("volume", "a"):
        (tmp_path / name).mkdir()
    Store(tmp_path / "volume/a.sqlite", "a").close()
    (path := tmp_path / "a/store.sqlite").symlink_to("../volume/a.sqlite")
    with closing(Store(path, "a")) as store:
        store.stage((), {"key": b"1"})
        store.commit()
        (tmp_path / "volume/a.sqlite-wal").unlink()
        store.stage((), {"key": b"2"})
        with pytest.raises(StorageError, match="deleted or replaced"):
            store.commit()


def test_link_to_a_missing_store_is_kept(tmp_path):
    (path := tmp_path / "store.sqlite").symlink_to("unmounted/a.sqlite")
    with pytest.raises(StorageError, match="mount its disk"):
        Store(path, "a")
    assert path.is_symlink()


def test_renewal_does_not_overwrite_the_key_of_a_new_enrolment(tmp_path):
    authority = pki.Authority.create()
    old = provision_operator(authority, "a", tmp_path / "a", ADDRESSES)
    files = MemberFiles([old], ())
    new = provision_operator(authority, "a", tmp_path / "new", ADDRESSES)
    shutil.copy(new.directory / pki.IDENTITY_FILE, old.directory)
    assert not files.save_certificate("a", old.certificate)
    assert pki.Credentials.load(old.directory).identity.public_key == new.identity.public_key
