"""A backup of 0.5.0 or earlier has no checksum."""

import contextlib
import sqlite3

import msgspec
import pytest

from tests.support.cooperative import Cooperative
from tests.support.data_directories import CHANNEL, create_directory, remove_checksum, run_command


@pytest.mark.parametrize(
    ("has_checksum", "has_store", "exit_code"),
    [(True, True, 2), (True, False, 2), (False, True, 2), (False, False, 0)],
)
def test_flipped_unused_channel_is_refused_unless_no_copy_shows_it(
    tmp_path, has_checksum, has_store, exit_code
):
    """Without a checksum and the store, the flipped backup equals an intact one of another document."""
    cooperative = Cooperative({"operator": "a", "cells": {"x": {"channels": [1, CHANNEL], "current": 1}}})
    rows = dict(cooperative.agents["a"].store.scan(""))
    directory, backup_path = create_directory(tmp_path / "a", rows), tmp_path / "a.backup"
    assert run_command("backup", backup_path, "--data-dir", directory).exit_code == 0
    if not has_checksum:
        remove_checksum(backup_path)
    if not has_store:
        (tmp_path / "a" / "store.sqlite").unlink()
    key = max(key for key in rows if key.startswith("document/"))
    flipped = rows[key].replace(*map(msgspec.msgpack.encode, (CHANNEL, CHANNEL ^ 1)))
    with contextlib.closing(sqlite3.connect(backup_path, isolation_level=None)) as backup:
        backup.execute("UPDATE entries SET value = ? WHERE key = ?", (flipped, key.encode()))
    result = run_command("restore", backup_path, "--data-dir", directory, "--force")
    assert result.exit_code == exit_code
    assert exit_code or "has no checksum" in result.output


def test_restored_store_can_be_backed_up(tmp_path):
    cooperative = Cooperative({"operator": "a", "cells": {"x": {"channels": [1]}}})
    directory = create_directory(tmp_path / "a", dict(cooperative.agents["a"].store.scan("")))
    for command in (["backup"], ["restore", "--force"], ["backup"]):
        assert run_command(*command, tmp_path / "a.backup", "--data-dir", directory).exit_code == 0


def test_backup_that_differs_only_in_derived_consent_is_replaced(tmp_path):
    """The conversion of a store of 0.2.0 adds consent to an existing revision."""
    cooperative = Cooperative({"operator": "a", "cells": {"x": {"channels": [1], "shared_with": ["birch"]}}})
    rows = dict(cooperative.agents["a"].store.scan(""))
    directory, backup_path = create_directory(tmp_path / "a", rows), tmp_path / "a.backup"
    assert run_command("backup", backup_path, "--data-dir", directory).exit_code == 0
    remove_checksum(backup_path)
    key = max(key for key in rows if key.startswith("document/"))
    earlier = rows[key].replace(*map(msgspec.msgpack.encode, (["birch"], [])))
    assert earlier != rows[key]
    with contextlib.closing(sqlite3.connect(backup_path, isolation_level=None)) as backup:
        backup.execute("UPDATE entries SET value = ? WHERE key = ?", (earlier, key.encode()))
    assert run_command("backup", backup_path, "--data-dir", directory).exit_code == 0
