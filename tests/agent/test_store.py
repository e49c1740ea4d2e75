import contextlib
import random
import sqlite3
import stat
import subprocess
import sys

import pytest

from chanmesh.agent.store import StorageError, Store
from chanmesh.errors import ConflictError


def open_store(directory, operator="a"):
    return contextlib.closing(Store(directory / "store.sqlite", operator))


def test_store_matches_a_dictionary_through_commits_discards_and_reopening(tmp_path):
    generator = random.Random(7)
    keys = ["", "a", "a/", "a/1", "a/10", "a/2", "a0", "b/\0", "b/é", "b/\U0010ffff", "c"]
    durable = {}
    for _ in range(10):
        with open_store(tmp_path) as store:
            expected = dict(durable)
            for _ in range(100):
                prefixes = generator.sample(keys, generator.random() < 0.2)
                writes = {
                    key: generator.choice([None, b"", b"\0", generator.randbytes(generator.randrange(9000))])
                    for key in generator.sample(keys, generator.randrange(4))
                }
                store.stage(prefixes, writes)
                expected = {key: value for key, value in expected.items() if not key.startswith((*prefixes,))}
                expected = {key: value for key, value in (expected | writes).items() if value is not None}
                action = generator.random()
                if action < 0.2:
                    store.commit()
                    durable = dict(expected)
                elif action < 0.25:
                    store.discard_staged_writes()
                    expected = dict(durable)
                for key in keys:
                    assert store.get(key) == expected.get(key)
                    assert store.scan(key) == sorted(
                        row for row in expected.items() if row[0].startswith(key)
                    )


def test_commit_survives_a_killed_process(tmp_path):
    script = f"""
import os, pathlib
from chanmesh.agent.store import Store
store = Store(pathlib.Path({str(tmp_path)!r}) / "store.sqlite", "a")
store.stage([], {{"committed": b"1"}})
store.commit()
store.stage([], {{"staged": b"2"}})
os._exit(0)
"""
    subprocess.run([sys.executable, "-c", script], check=True)
    with open_store(tmp_path) as store:
        assert store.scan("") == [("committed", b"1")]


def test_every_commit_is_synced_in_wal_mode(tmp_path):
    with open_store(tmp_path) as store:
        query = "SELECT * FROM pragma_journal_mode, pragma_synchronous"
        assert store._connection.execute(query).fetchone() == ("wal", 2)


def test_commit_of_many_statements_deletes_prefixes_first(tmp_path):
    with open_store(tmp_path) as store:
        for keys in (range(1000), range(500, 1500)):
            rows = {f"k{index}/": b"1" for index in keys}
            store.stage([f"k{index}/" for index in range(1000)], rows)
            store.commit()
    with open_store(tmp_path) as store:
        assert store.scan("") == sorted(rows.items())


@pytest.mark.parametrize("deletion_count", [0, 1000])
def test_full_disk_refuses_the_whole_transaction(tmp_path, deletion_count):
    with open_store(tmp_path) as store:
        store.stage([], {"kept": b"1"})
        store.commit()
        store._connection.execute("PRAGMA max_page_count = 8")
        deletions = dict.fromkeys(map(str, range(deletion_count)))
        store.stage(["kept"], {"small": b"2", **deletions, "large": bytes(1 << 20)})
        with pytest.raises(StorageError, match="full"):
            store.commit()
        assert store.scan("") == [("kept", b"1")]
        store.stage([], {"later": b"3"})
        store.commit()
        assert store.scan("") == [("kept", b"1"), ("later", b"3")]


def test_full_disk_refuses_all_rows_of_a_commit_without_deletions(tmp_path):
    with open_store(tmp_path) as store:
        store.stage([], {"kept": b"1"})
        store.commit()
        store._connection.execute("PRAGMA max_page_count = 8")
        store.stage([], {"kept": b"2", "small": b"2", "large": bytes(1 << 20)})
        with pytest.raises(StorageError, match="full"):
            store.commit()
        assert store.scan("") == [("kept", b"1")]
        store.verify_rows()


def test_commit_without_deletions_does_not_use_the_trigger(tmp_path):
    with open_store(tmp_path) as store:
        store._connection.execute("DROP TRIGGER apply_change")
        store.stage([], {"key": b"1"})
        store.commit()
        assert store.scan("") == [("key", b"1")]


def test_files_are_for_the_owner_only(tmp_path):
    with open_store(tmp_path) as store:
        store.stage([], {"key": b"value"})
        store.commit()
        modes = {path.name: stat.S_IMODE(path.stat().st_mode) for path in tmp_path.iterdir()}
    assert modes == {"store.sqlite": 0o600, "store.sqlite-wal": 0o600, "store.sqlite-shm": 0o600}


def test_directory_is_locked_until_the_store_closes(tmp_path):
    with open_store(tmp_path), pytest.raises(ConflictError, match="in use"):
        open_store(tmp_path)
    with open_store(tmp_path) as store:
        assert store.scan("") == []


def test_store_of_another_operator_is_refused(tmp_path):
    with open_store(tmp_path), pytest.raises(ConflictError):
        open_store(tmp_path, "b")
    with pytest.raises(StorageError, match="operator 'a', expected 'b'"):
        open_store(tmp_path, "b")


def test_newer_store_version_is_refused(tmp_path):
    with open_store(tmp_path), contextlib.closing(sqlite3.connect(tmp_path / "store.sqlite")) as connection:
        connection.execute("PRAGMA user_version = 4")
    with pytest.raises(StorageError, match="store version 4"):
        open_store(tmp_path)


def test_opening_a_store_of_version_1_makes_older_releases_refuse_it(tmp_path):
    with open_store(tmp_path) as store:
        store._connection.execute("PRAGMA user_version = 1")
    with open_store(tmp_path) as store:
        assert store._connection.execute("PRAGMA user_version").fetchone() == (3,)


def test_foreign_file_is_refused_and_left_unchanged(tmp_path):
    (tmp_path / "store.sqlite").write_bytes(b"not a database" * 100)
    with pytest.raises(StorageError, match="not a database"):
        open_store(tmp_path)
    assert (tmp_path / "store.sqlite").read_bytes() == b"not a database" * 100


def test_log_is_bounded(tmp_path):
    with open_store(tmp_path) as store:
        for index in range(100):
            store.stage([], {"key": bytes([index]) * 50_000})
            store.commit()
        assert sum(path.stat().st_size for path in tmp_path.iterdir()) < 1 << 20


def test_failing_write_is_refused_and_does_not_reappear_after_a_crash(tmp_path):
    """The file size limit makes the kernel fail a write in the middle of the transaction."""
    script = f"""
import os, pathlib, resource
from chanmesh.agent.store import StorageError, Store
store = Store(pathlib.Path({str(tmp_path)!r}) / "store.sqlite", "a")
resource.setrlimit(resource.RLIMIT_FSIZE, (100_000, 100_000))
store.stage([], {{"small": b"1", "large": bytes(200_000)}})
try:
    store.commit()
except StorageError:
    store.stage([], {{"later": b"2"}})
    store.commit()
os._exit(0)
"""
    subprocess.run([sys.executable, "-B", "-c", script], check=True)
    with open_store(tmp_path) as store:
        assert store.scan("") == [("later", b"2")]


def test_log_of_a_killed_process_is_rewritten_into_the_database(tmp_path):
    (tmp_path / "killed").mkdir()
    with open_store(tmp_path) as store:
        store.stage([], {"key": b"committed value"})
        store.commit()
        for name in ("store.sqlite", "store.sqlite-wal"):
            (tmp_path / "killed" / name).write_bytes((tmp_path / name).read_bytes())
    with open_store(tmp_path / "killed"):
        assert (tmp_path / "killed" / "store.sqlite-wal").stat().st_size == 0
        assert b"committed value" in (tmp_path / "killed" / "store.sqlite").read_bytes()
