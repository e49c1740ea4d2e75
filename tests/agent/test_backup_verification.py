"""Nothing good is replaced before its replacement is verified."""

import contextlib
import errno
import os
import shutil
import sqlite3
import subprocess
import sys

import msgspec
import pytest

from chanmesh.coordinator import backup as registry_backup
from chanmesh.errors import InputError
from chanmesh.net import pki
from chanmesh.testing.launcher.keys import provision_operator
from tests.support.cooperative import Cooperative, create_document, create_pair
from tests.support.data_directories import (
    AUTHORITY,
    CHANNEL,
    create_directory,
    remove_checksum,
    run_command,
)


@pytest.fixture(scope="module")
def store_rows():
    cooperative = Cooperative(
        create_document("a", [CHANNEL, CHANNEL + 2], "b"),
        create_document("b", [CHANNEL + 2], differs_from="a"),
    )
    return dict(cooperative.agents["a"].store.scan(""))


def read_directory(path):
    return {child.name: child.read_bytes() for child in path.iterdir()}


@pytest.fixture
def data_directory(tmp_path, store_rows):
    return create_directory(tmp_path / "a", store_rows)


@pytest.fixture
def backup_path(tmp_path, data_directory):
    path = tmp_path / "usb" / "a.backup"
    path.parent.mkdir()
    assert run_command("backup", path, "--data-dir", data_directory).exit_code == 0
    return path


def check_refusal(backup_path, data_directory):
    before = read_directory(data_directory)
    result = run_command("restore", backup_path, "--data-dir", data_directory, "--force")
    assert (result.exit_code, "not a usable backup" in result.output) == (2, True)
    assert read_directory(data_directory) == before


@pytest.mark.parametrize("has_checksum", [True, False])
def test_damaged_backup_changes_nothing(backup_path, data_directory, has_checksum):
    if not has_checksum:
        remove_checksum(backup_path)
    intact = backup_path.read_bytes()
    identity = (data_directory / pki.IDENTITY_FILE).read_bytes()
    with contextlib.closing(sqlite3.connect(backup_path, isolation_level=None)) as backup:
        damaged = identity[:60] + b"AAAA" + identity[64:]
        backup.execute("UPDATE files SET content = ? WHERE name = ?", (damaged, pki.IDENTITY_FILE))
    other_key = backup_path.read_bytes()
    for content in (intact[:-1], intact[:-100], intact[:-1000], other_key):
        backup_path.write_bytes(content)
        check_refusal(backup_path, data_directory)
    backup_path.write_bytes(intact)
    assert run_command("restore", backup_path, "--data-dir", data_directory, "--force").exit_code == 0


@pytest.mark.parametrize("has_checksum", [True, False])
@pytest.mark.parametrize("prefix", ["header", "document/", "link/", "history/"])
def test_flipped_channel_is_refused(backup_path, data_directory, store_rows, prefix, has_checksum):
    if not has_checksum:
        remove_checksum(backup_path)
    key = max(key for key in store_rows if key.startswith(prefix))
    flipped = store_rows[key].replace(*map(msgspec.msgpack.encode, (CHANNEL, CHANNEL ^ 1)))
    with contextlib.closing(sqlite3.connect(backup_path, isolation_level=None)) as backup:
        backup.execute("UPDATE entries SET value = ? WHERE key = ?", (flipped, key.encode()))
    check_refusal(backup_path, data_directory)


def test_failed_fsync_keeps_the_store(backup_path, data_directory, monkeypatch):
    def fail_sync(descriptor):
        raise OSError(errno.ENOSPC, "No space left on device")

    before = read_directory(data_directory)
    monkeypatch.setattr(os, "fsync", fail_sync)
    assert run_command("restore", backup_path, "--data-dir", data_directory, "--force").exit_code == 1
    assert read_directory(data_directory) == before


def test_damaged_identity_is_not_backed_up_and_is_restored(backup_path, data_directory):
    identity_path, content = data_directory / pki.IDENTITY_FILE, backup_path.read_bytes()
    identity = identity_path.read_bytes()
    identity_path.write_bytes(identity[:60] + b"AAAA" + identity[64:])
    assert run_command("backup", backup_path, "--data-dir", data_directory).exit_code == 1
    assert backup_path.read_bytes() == content
    identity_path.write_bytes(identity[:-100] + bytes(100))
    assert run_command("restore", backup_path, "--data-dir", data_directory, "--force").exit_code == 0
    assert identity_path.read_bytes() == identity


@pytest.mark.parametrize("is_other_cooperative", [True, False])
def test_backup_keeps_the_backup_of_another_member_or_key(tmp_path, data_directory, is_other_cooperative):
    other_directory, path = shutil.copytree(data_directory, tmp_path / "other"), tmp_path / "a.backup"
    authority = pki.Authority.create() if is_other_cooperative else AUTHORITY
    provision_operator(authority, "a", data_directory, ["127.0.0.1:1"])
    assert run_command("backup", path, "--data-dir", data_directory).exit_code == 0
    content = path.read_bytes()
    result = run_command("backup", path, "--data-dir", other_directory)
    assert ("another cooperative" if is_other_cooperative else "has replaced") in result.output
    assert path.read_bytes() == content


def test_backup_follows_a_link_and_refuses_a_pipe(tmp_path, data_directory):
    link_path, pipe_path, target_path = data_directory / "latest", tmp_path / "pipe", tmp_path / "target"
    link_path.symlink_to(target_path)
    os.mkfifo(pipe_path)
    assert run_command("backup", link_path, "--data-dir", data_directory).exit_code == 0
    assert run_command("backup", pipe_path, "--data-dir", data_directory).exit_code == 2
    assert link_path.is_symlink() and target_path.is_file() and pipe_path.is_fifo()
    target_path.unlink()
    content = registry_backup.encode_backup({}, AUTHORITY)
    registry_backup.write_backup(link_path, content)
    assert link_path.is_symlink() and target_path.read_bytes() == content
    with pytest.raises(OSError, match="not a regular file"):
        registry_backup.write_backup(pipe_path, content)


def test_next_backup_deletes_the_copy_of_a_killed_one(backup_path, data_directory):
    program = (
        "import os; from chanmesh.cli.main import main; os.fsync = lambda _: os.kill(os.getpid(), 9); main()"
    )
    subprocess.run(
        [sys.executable, "-c", program, "backup", backup_path, "--data-dir", data_directory], check=False
    )
    assert len(list(backup_path.parent.iterdir())) == 2
    next_path = backup_path.with_name("next.backup")
    assert run_command("backup", next_path, "--data-dir", data_directory).exit_code == 0
    assert set(backup_path.parent.iterdir()) == {backup_path, next_path}


@pytest.mark.parametrize("rows", [{"core/header": {"format_version": 99}}, {"member/a": "damaged"}])
def test_registry_backup_that_no_leader_can_load_is_refused(tmp_path, rows):
    encoded = {key: msgspec.msgpack.encode(row) for key, row in rows.items()}
    (tmp_path / "backup").write_bytes(registry_backup.encode_backup(encoded, AUTHORITY))
    with pytest.raises(InputError, match="cannot load"):
        registry_backup.read_backup(tmp_path / "backup", AUTHORITY)


def test_lost_revision_is_durable_at_once():
    cooperative = create_pair()
    backup = cooperative.take_backup("a")
    cooperative.stop_agent("b")
    cooperative.set_channels("a", [2])
    cooperative.run_for(5)
    cooperative.roll_back_store("a", backup)
    driver = cooperative.agents["a"]
    driver.start()
    assert cooperative.run_until(lambda: driver.agent.get_status().lost_revisions, 5)
    cooperative.run_for(0.2)
    cooperative.stop_agent("a")
    driver.start()
    assert driver.agent.get_status().lost_revisions
