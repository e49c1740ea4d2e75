"""Backup and restore of an operator's data directory.

A backup is one SQLite file: a consistent snapshot of the store, with the directory's other files in the
table `files`. It holds the private key and the private document.
"""

import contextlib
import os
import sqlite3
from collections.abc import Iterator
from pathlib import Path

import msgspec

from chanmesh.agent.directory import OperatorDirectory
from chanmesh.agent.store import (
    DatabaseReader,
    StorageError,
    lock_directory,
    read_store_owner,
    remove_wal_files,
)
from chanmesh.core.agent import Agent
from chanmesh.core.agent.storage.rows import RESTORED_KEY
from chanmesh.errors import ConflictError, InputError
from chanmesh.files import sync_path, write_private_file
from chanmesh.migration.store import ConvertedStore
from chanmesh.net import pki

# The identity file is last, because it marks a directory as enrolled.
_FILE_NAMES = (pki.AUTHORITY_FILE, pki.COORDINATORS_FILE, "api-token", pki.IDENTITY_FILE)


def _open_existing(path: Path, mode: str) -> contextlib.closing[sqlite3.Connection]:
    uri = f"{path.absolute().as_uri()}?mode={mode}"
    return contextlib.closing(sqlite3.connect(uri, uri=True, isolation_level=None))


@contextlib.contextmanager
def _copy_database(source: sqlite3.Connection, path: Path) -> Iterator[tuple[sqlite3.Connection, Path]]:
    """Yield a snapshot of `source` in a temporary file beside `path`."""
    temporary_path = path.with_name(f".{path.name}.{os.getpid()}")
    os.close(os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600))
    try:
        with _open_existing(temporary_path, "rw") as copy:
            source.backup(copy)
            copy.execute("PRAGMA journal_mode = DELETE")
            yield copy, temporary_path
    finally:
        temporary_path.unlink(missing_ok=True)


def _publish_file(temporary_path: Path, path: Path) -> None:
    sync_path(temporary_path)
    temporary_path.replace(path)
    sync_path(path.parent)


def _load_agent(connection: sqlite3.Connection, path: Path) -> Agent:
    """Return the state that a store or backup holds. The agent is never stepped, so it writes nothing."""
    return Agent(read_store_owner(connection, path), ConvertedStore(DatabaseReader(connection)))


def _load_earlier_backup(path: Path, operator: str) -> Agent | None:
    """Return None if `path` is absent or empty. Raise `InputError` unless it is a backup of `operator`."""
    with contextlib.suppress(sqlite3.Error, StorageError, OSError, msgspec.DecodeError):
        if not path.exists() or not path.stat().st_size:
            return None
        with _open_existing(path, "ro") as backup:
            if (
                backup.execute("SELECT 1 FROM files").fetchall()
                and (agent := _load_agent(backup, path)).operator == operator
            ):
                return agent
    raise InputError(f"{path} exists and is not a backup of {operator!r}; delete it or choose another path")


def _check_snapshot(snapshot: Agent, earlier: Agent | None, backup_path: Path) -> None:
    """Raise `ConflictError` if `snapshot` lacks a revision that the registry or the `earlier` backup has."""
    if lost := snapshot.get_status().lost_revisions:
        raise ConflictError(
            f"the store lacks revision {lost[1]}, so no backup was written; run `chanmesh restore`, or apply "
            "the whole document"
        )
    if earlier is None or earlier.saved_revision < snapshot.saved_revision:
        return
    if (earlier.saved_revision, earlier.document) != (snapshot.saved_revision, snapshot.document):
        raise ConflictError(
            f"{backup_path} holds a revision {earlier.saved_revision} that the store lacks, so it was kept; "
            "restore it, or choose another path"
        )


def create_backup(directory: OperatorDirectory, backup_path: Path) -> tuple[str, int]:
    """Write a backup, also while the agent runs, and return the operator's name and the saved revision."""
    operator = directory.read_operator()
    if not directory.store_path.exists():
        raise InputError(f"{directory.store_path} does not exist, so there is no document to back up")
    if backup_path.resolve().parent == directory.path.resolve():
        raise InputError(f"{backup_path} is inside the data directory; choose a path on another disk")
    earlier = _load_earlier_backup(backup_path, operator)
    try:
        with (
            _open_existing(directory.store_path, "rw") as store,
            _copy_database(store, backup_path) as (copy, temporary_path),
        ):
            _check_integrity(copy, directory.store_path)
            snapshot = _load_agent(copy, directory.store_path)
            _check_snapshot(snapshot, earlier, backup_path)
            copy.execute("CREATE TABLE files (name TEXT PRIMARY KEY, content BLOB NOT NULL)")
            files = [(name, (directory.path / name).read_bytes()) for name in _FILE_NAMES]
            copy.executemany("INSERT INTO files VALUES (?, ?)", files)
            copy.close()
            _publish_file(temporary_path, backup_path)
    except (sqlite3.Error, OSError, msgspec.DecodeError) as error:
        raise StorageError(f"cannot back up {directory.path} to {backup_path}: {error}") from error
    return operator, snapshot.saved_revision


def restore_backup(backup_path: Path, directory: OperatorDirectory, is_forced: bool = False) -> str:
    """Restore into a directory whose agent is stopped, and return the operator's name.

    Existing credentials and an existing token are kept, because they are at least as new as the backup's.
    With `is_forced`, an existing store is replaced.
    """
    with contextlib.ExitStack() as resources:
        try:
            backup = resources.enter_context(_open_existing(backup_path, "ro"))
            operator = read_store_owner(backup, backup_path)
            _check_integrity(backup, backup_path)
            files = dict(backup.execute("SELECT name, content FROM files"))
            contents = [(directory.path / name, files[name]) for name in _FILE_NAMES]
            cooperative_id = pki.parse_cooperative_id(files[pki.AUTHORITY_FILE])
        except (sqlite3.Error, StorageError, KeyError, ValueError) as error:
            raise InputError(f"{backup_path} is not a usable backup: {error}") from error
        if directory.is_enrolled and (enrolled := directory.read_operator()) != operator:
            raise InputError(
                f"{backup_path} is a backup of {operator!r}; {directory.path} is for {enrolled!r}"
            )
        has_authority = (directory.path / pki.AUTHORITY_FILE).exists()
        if has_authority and pki.read_cooperative_id(directory.path) != cooperative_id:
            raise InputError(
                f"{backup_path} is a backup from another cooperative than that of {directory.path}"
            )
        try:
            directory.path.mkdir(mode=0o700, parents=True, exist_ok=True)
            resources.callback(os.close, lock_directory(directory.path))
            if directory.store_path.exists() and not is_forced:
                raise ConflictError(
                    f"{directory.store_path} exists and may hold newer revisions; pass --force to replace it"
                )
            directory.path.chmod(0o700)
            with _copy_database(backup, directory.store_path) as (copy, temporary_path):
                copy.execute("DROP TABLE files")
                copy.execute("INSERT OR REPLACE INTO entries VALUES (?, ?)", (RESTORED_KEY.encode(), b"1"))
                copy.close()
                # In this order, a crash leaves no store, never one without its log.
                directory.store_path.unlink(missing_ok=True)
                remove_wal_files(directory.store_path)
                sync_path(directory.path)
                _publish_file(temporary_path, directory.store_path)
            for path, content in contents:
                if not path.exists():
                    write_private_file(path, content)
            sync_path(directory.path.absolute().parent)
        except (sqlite3.Error, OSError) as error:
            raise StorageError(f"cannot restore into {directory.path}: {error}") from error
    return operator


def _check_integrity(connection: sqlite3.Connection, path: Path) -> None:
    (verdict,) = connection.execute("PRAGMA integrity_check(1)").fetchone()
    if verdict != "ok":
        raise StorageError(f"{path} is corrupt: {verdict}")
