"""Backup and restore of an operator's data directory.

A backup is one SQLite file: a consistent snapshot of the store, with the directory's other files in the
table `files`, and a checksum of both. It holds the private key and the private document.
"""

import contextlib
import os
import sqlite3
import time
from collections.abc import Iterator, Mapping
from pathlib import Path

from chanmesh.agent import backup_checks as checks
from chanmesh.agent.directory import OperatorDirectory
from chanmesh.agent.recovery_key import save_key_file
from chanmesh.agent.store import (
    DatabaseReader,
    StorageError,
    create_tables,
    lock_directory,
    open_existing,
    read_store_owner,
    remove_wal_files,
)
from chanmesh.agent.store_setup import read_store_key
from chanmesh.core.agent import Agent
from chanmesh.core.agent.storage.disclosure import (
    RESTORED_WITH_DISCLOSURE,
    build_loss_rows,
    collect_disclosure_rows,
)
from chanmesh.core.agent.storage.marks import build_restore_rows
from chanmesh.core.recovery.states import MARK_KEY
from chanmesh.errors import ChanmeshError, ConflictError, InputError
from chanmesh.files import (
    create_temporary_file,
    publish_file,
    resolve_output_path,
    sync_path,
    write_private_file,
)
from chanmesh.model.glossary import FROZEN_REASON
from chanmesh.model.result import SecondCopy
from chanmesh.net import pki

# The identity file is last, because it marks a directory as enrolled.
_FILE_NAMES = (pki.AUTHORITY_FILE, pki.COORDINATORS_FILE, checks.TOKEN_FILE, pki.IDENTITY_FILE)
_READ_ERRORS = (sqlite3.Error, ChanmeshError, OSError, KeyError, ValueError, TypeError)


@contextlib.contextmanager
def _copy_database(source: sqlite3.Connection, path: Path) -> Iterator[tuple[sqlite3.Connection, Path]]:
    """Yield a snapshot of `source` in a temporary file beside `path`."""
    with create_temporary_file(path.parent) as temporary_path, open_existing(temporary_path) as copy:
        source.backup(copy)
        copy.execute("PRAGMA journal_mode = DELETE")
        yield copy, temporary_path


def _read_files(backup: sqlite3.Connection) -> dict[str, bytes]:
    return dict(backup.execute("SELECT name, content FROM files"))


def read_credential_files(directory: OperatorDirectory) -> dict[str, bytes]:
    return {name: (directory.path / name).read_bytes() for name in _FILE_NAMES}


def _add_files(backup: sqlite3.Connection, files: Mapping[str, bytes]) -> None:
    backup.execute("CREATE TABLE files (name TEXT PRIMARY KEY, content BLOB NOT NULL)")
    backup.executemany("INSERT INTO files VALUES (?, ?)", files.items())
    backup.execute("INSERT INTO files VALUES (?, ?)", (checks.CHECKSUM_NAME, checks.compute_checksum(backup)))


def build_backup(operator: str, rows: Mapping[str, bytes], files: Mapping[str, bytes]) -> sqlite3.Connection:
    """Return a backup in memory."""
    backup = sqlite3.connect(":memory:", isolation_level=None)
    create_tables(backup, operator)
    backup.executemany(
        "INSERT INTO entries VALUES (?, ?)", ((key.encode(), row) for key, row in rows.items())
    )
    _add_files(backup, files)
    return backup


def _load_earlier_backup(path: Path, directory: OperatorDirectory) -> Agent | None:
    """Return None if `path` is absent or empty. Raise unless it is a backup of the member in `directory`."""
    identity, advice = pki.Credentials.load(directory.path).identity, "delete it or choose another path"
    try:
        if not path.exists() or not path.stat().st_size:
            return None
        with open_existing(path, "ro") as backup:
            files, agent = _read_files(backup), checks.load_agent(backup, path)
        cooperative_id = pki.parse_cooperative_id(files[pki.AUTHORITY_FILE])
        generation = checks.parse_identity_file(files[pki.IDENTITY_FILE]).generation
    except _READ_ERRORS as error:
        raise InputError(f"{path} exists and is not a backup of {identity.name!r}; {advice}") from error
    if agent.operator != identity.name:
        raise InputError(f"{path} exists and is not a backup of {identity.name!r}; {advice}")
    if cooperative_id != pki.read_cooperative_id(directory.path):
        raise InputError(f"{path} is a backup of {identity.name!r} in another cooperative; {advice}")
    if generation > identity.generation:
        raise ConflictError(f"{path} holds a key that has replaced the one in {directory.path}; {advice}")
    return agent


def _check_snapshot(snapshot: Agent, earlier: Agent | None, backup_path: Path) -> None:
    """Raise `ConflictError` if `snapshot` lacks a revision that the registry or the `earlier` backup has."""
    if snapshot.needs_replacement:
        raise ConflictError(f"no backup was written: {FROZEN_REASON}")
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
    try:
        backup_path = resolve_output_path(backup_path)
    except OSError as error:
        raise InputError(f"{backup_path}: {error.strerror}") from error
    if backup_path.parent == directory.path.resolve():
        raise InputError(f"{backup_path} is inside the data directory; choose a path on another disk")
    earlier = _load_earlier_backup(backup_path, directory)
    try:
        with (
            open_existing(directory.store_path) as store,
            _copy_database(store, backup_path) as (copy, temporary_path),
        ):
            checks.check_integrity(copy, directory.store_path)
            snapshot = checks.load_agent(copy, directory.store_path)
            _check_snapshot(snapshot, earlier, backup_path)
            files = read_credential_files(directory)
            checks.check_credentials(files, copy, snapshot.operator)
            if earlier is not None:
                checks.check_rows(copy, snapshot)
            _add_files(copy, files)
            copy.close()
            publish_file(temporary_path, backup_path)
    except (sqlite3.Error, OSError, StorageError) as error:
        raise StorageError(f"cannot back up {directory.path} to {backup_path}: {error}") from error
    with contextlib.suppress(OSError):  # A backup is most needed when the store's disk is full or failing.
        is_same_disk = backup_path.stat().st_dev == directory.store_path.stat().st_dev
        directory.write_last_backup(
            SecondCopy("backup", str(backup_path), snapshot.saved_revision, time.time(), is_same_disk)
        )
    return operator, snapshot.saved_revision


@contextlib.contextmanager
def _report_unusable(path: Path) -> Iterator[None]:
    try:
        yield
    except _READ_ERRORS as error:
        raise InputError(f"{path} is not a usable backup: {error}") from error


def _verify_backup(backup: sqlite3.Connection, path: Path) -> tuple[str, dict[str, bytes]]:
    """Return the operator and the files of an intact backup. Otherwise raise one of `_READ_ERRORS`."""
    operator = read_store_owner(backup, path)
    checks.check_integrity(backup, path)
    files = _read_files(backup)
    is_checksummed = bool(files.keys() - _FILE_NAMES)
    if is_checksummed and files.get(checks.CHECKSUM_NAME) != checks.compute_checksum(backup):
        raise StorageError("its content does not match its checksum")
    agent = checks.load_agent(backup, path)
    checks.check_credentials(files, backup, operator)
    if not is_checksummed:
        checks.check_rows(backup, agent)
    return operator, files


def _list_damaged_credentials(
    directory: OperatorDirectory, backup_path: Path, operator: str, cooperative_id: bytes
) -> dict[str, ChanmeshError]:
    """Return the error of each file that cannot be loaded. Raise if `directory` is not that of `operator`."""
    if (directory.path / pki.AUTHORITY_KEY_FILE).exists():
        raise InputError(f"{directory.path} is a coordinator's directory")
    errors: dict[str, ChanmeshError] = {}
    enrolled, enrolled_id = operator, cooperative_id
    try:
        enrolled = directory.read_operator() if directory.is_enrolled else operator
    except ChanmeshError as error:
        errors[pki.IDENTITY_FILE] = error
        with contextlib.suppress(*_READ_ERRORS), open_existing(directory.store_path) as store:
            enrolled = read_store_owner(store, directory.store_path)
    try:
        if (directory.path / pki.AUTHORITY_FILE).exists():
            enrolled_id = pki.read_cooperative_id(directory.path)
    except ChanmeshError as error:
        errors[pki.AUTHORITY_FILE] = error
    if enrolled != operator:
        raise InputError(f"{backup_path} is a backup of {operator!r}; {directory.path} is for {enrolled!r}")
    if enrolled_id != cooperative_id:
        raise InputError(f"{backup_path} is a backup from another cooperative than that of {directory.path}")
    for failure in errors.values():
        if isinstance(failure.__cause__, PermissionError):
            raise failure  # The file may be intact.
    return errors


def _collect_added_rows(store_path: Path, backup: sqlite3.Connection) -> dict[str, bytes]:
    """Return the marker of a restore, with the disclosure rows of the store at `store_path` if readable."""
    with contextlib.suppress(*_READ_ERRORS), open_existing(store_path) as store:
        if (rows := collect_disclosure_rows(DatabaseReader(store), DatabaseReader(backup))) is not None:
            return rows | {MARK_KEY: RESTORED_WITH_DISCLOSURE}
    return build_loss_rows(time.time()) | build_restore_rows()


def _compare_with_store(backup: sqlite3.Connection, backup_path: Path, store_path: Path) -> None:
    """Raise `InputError` if a readable store at `store_path` has other content for a revision of `backup`."""
    try:
        with open_existing(store_path) as store:
            stored = checks.load_agent(store, store_path)
    except _READ_ERRORS:
        return
    if (number := checks.find_differing_revision(checks.load_agent(backup, backup_path), stored)) is not None:
        raise InputError(
            f"{backup_path} has no checksum, and its revision {number} differs from that in {store_path}, so "
            "one of them is damaged; if it is the store, move it away and repeat the command"
        )


def has_checksum(backup_path: Path) -> bool:
    with open_existing(backup_path, "ro") as backup:
        return checks.CHECKSUM_NAME in _read_files(backup)


def _may_hold_revisions(store_path: Path) -> bool:
    with contextlib.suppress(*_READ_ERRORS), open_existing(store_path) as store:
        return bool(checks.load_agent(store, store_path).saved_revision)
    return store_path.exists()


def restore_backup(backup_path: Path, directory: OperatorDirectory, is_forced: bool = False) -> str:
    """Restore into a directory whose agent is stopped, and return the operator's name."""
    with contextlib.ExitStack() as resources:
        with _report_unusable(backup_path):
            backup = resources.enter_context(open_existing(backup_path, "ro"))
            backup.execute("BEGIN")  # The copy reads the snapshot that is verified.
            read_store_owner(backup, backup_path)
            checks.check_file_size(backup, backup_path)
        return restore_database(backup, backup_path, directory, is_forced)


def restore_database(
    backup: sqlite3.Connection, backup_path: Path, directory: OperatorDirectory, is_forced: bool
) -> str:
    """Verify `backup`, and make it the marked store of `directory`. Return the operator's name.

    Existing credentials and an existing token are kept, because they are at least as new as the backup's.
    With `is_forced`, a store with revisions is replaced, and so are credentials that cannot be loaded.
    """
    with _report_unusable(backup_path):
        operator, files = _verify_backup(backup, backup_path)
        key = read_store_key(DatabaseReader(backup))
    cooperative_id = pki.parse_cooperative_id(files[pki.AUTHORITY_FILE])
    damaged = _list_damaged_credentials(directory, backup_path, operator, cooperative_id)
    if damaged and not is_forced:
        raise InputError(
            f"{directory.path / min(damaged)}: cannot load; pass --force to replace it by the backup's"
        )
    try:
        with contextlib.ExitStack() as resources:
            directory.path.mkdir(mode=0o700, parents=True, exist_ok=True)
            resources.callback(os.close, lock_directory(directory.path))
            if not is_forced and _may_hold_revisions(directory.store_path):
                raise ConflictError(
                    f"{directory.store_path} exists and may hold newer revisions; pass --force to replace it"
                )
            directory.path.chmod(0o700)
            store_path = resolve_output_path(directory.store_path)
            if checks.CHECKSUM_NAME not in files:
                _compare_with_store(backup, backup_path, store_path)
            _replace_store(backup, store_path)
            directory.last_backup_path.unlink(missing_ok=True)
            if key is not None:
                save_key_file(directory.path, operator, key)
            for name in _FILE_NAMES:
                if name in damaged or not (directory.path / name).exists():
                    write_private_file(directory.path / name, files[name])
            sync_path(directory.path.absolute().parent)
    except (sqlite3.Error, OSError) as error:
        raise StorageError(f"cannot restore into {directory.path}: {error}") from error
    return operator


def _replace_store(backup: sqlite3.Connection, store_path: Path) -> None:
    with _copy_database(backup, store_path) as (copy, temporary_path):
        copy.execute("DROP TABLE files")
        for key, value in _collect_added_rows(store_path, copy).items():
            copy.execute("INSERT OR REPLACE INTO entries VALUES (?, ?)", (key.encode(), value))
        copy.close()
        sync_path(temporary_path)
        # In this order, a crash leaves no store, never one without its log.
        store_path.unlink(missing_ok=True)
        remove_wal_files(store_path)
        sync_path(store_path.parent)
        publish_file(temporary_path, store_path)
