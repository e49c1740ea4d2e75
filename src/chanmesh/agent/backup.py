"""Backup and restore of an operator's data directory.

A backup is one SQLite file: a consistent snapshot of the store, with the directory's other files in the
table `files`, and a checksum of both. It holds the private key and the private document.
"""

import contextlib
import logging
import os
import sqlite3
import time
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import NamedTuple

from chanmesh.agent import backup_checks as checks
from chanmesh.agent.credential_files import (
    FILE_NAMES,
    find_cooperative_id,
    has_later_key,
    read_credential_files,
    select_credentials,
    write_credential_files,
)
from chanmesh.agent.directory import OperatorDirectory
from chanmesh.agent.recovery_key import save_key_file
from chanmesh.agent.store import (
    DatabaseReader,
    StorageError,
    create_tables,
    lock_directory,
    open_existing,
    read_cooperative_id,
    read_store_owner,
    remove_wal_files,
)
from chanmesh.agent.store_checksum import read_summed_rows, recompute_checksum
from chanmesh.agent.store_copy import StoreCopy
from chanmesh.agent.store_setup import read_store_key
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
    find_unused_path,
    publish_file,
    resolve_output_path,
    sync_path,
    write_private_file,
)
from chanmesh.model.glossary import FROZEN_REASON
from chanmesh.model.result import SecondCopy
from chanmesh.net import pki

logger = logging.getLogger(__name__)

_READ_ERRORS = (sqlite3.Error, ChanmeshError, OSError, KeyError, ValueError, TypeError)


class WrittenBackup(NamedTuple):
    operator: str
    revision: int
    kept_path: Path | None
    """The new name of an earlier backup with results or statements that the store lacks."""


class _EarlierBackup(NamedTuple):
    store: StoreCopy
    files: dict[str, bytes]


@contextlib.contextmanager
def _copy_database(source: sqlite3.Connection, path: Path) -> Iterator[tuple[sqlite3.Connection, Path]]:
    """Yield a snapshot of `source` in a temporary file beside `path`."""
    with create_temporary_file(path.parent) as temporary_path, open_existing(temporary_path) as copy:
        copy.execute("PRAGMA locking_mode = EXCLUSIVE")  # It then creates no index for a log.
        source.backup(copy)
        copy.execute("PRAGMA journal_mode = DELETE")
        yield copy, temporary_path


def _read_files(backup: sqlite3.Connection) -> dict[str, bytes]:
    return dict(backup.execute("SELECT name, content FROM files"))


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


def _load_earlier_backup(path: Path, directory: OperatorDirectory) -> _EarlierBackup | None:
    """Return None if `path` is absent or empty. Raise unless it is a backup of the member in `directory`."""
    operator, advice = directory.read_operator(), "delete it or choose another path"
    try:
        if not path.exists() or not path.stat().st_size:
            return None
        with open_existing(path, "ro") as backup:
            earlier = _EarlierBackup(StoreCopy.read_from(backup, path), _read_files(backup))
        cooperative_id = pki.parse_cooperative_id(earlier.files[pki.AUTHORITY_FILE])
    except _READ_ERRORS as error:
        raise InputError(f"{path} exists and is not a backup of {operator!r}; {advice}") from error
    if earlier.store.operator != operator:
        raise InputError(f"{path} exists and is not a backup of {operator!r}; {advice}")
    if cooperative_id != pki.read_cooperative_id(directory.path):
        raise InputError(f"{path} is a backup of {operator!r} in another cooperative; {advice}")
    return earlier


def _check_replacement(
    snapshot: StoreCopy, files: Mapping[str, bytes], earlier: _EarlierBackup, backup_path: Path
) -> None:
    """Raise `ConflictError` if the store or `files` are older than the `earlier` backup."""
    new, old, lacked = snapshot.agent, earlier.store.agent, ""
    if has_later_key(earlier.files, files):
        lacked = "a key that has replaced the one in the data directory"
    elif select_credentials(files, earlier.files, snapshot.operator) != files:
        lacked = "a later certificate than the data directory"
    elif snapshot.contains(earlier.store):
        return
    elif old.saved_revision >= new.saved_revision and (old.saved_revision, old.document) != (
        new.saved_revision,
        new.document,
    ):
        lacked = f"a revision {old.saved_revision} that the store lacks"
    elif old.applied_epoch > new.applied_epoch or earlier.store.contains(snapshot):
        lacked = "a later state than the store"
    if lacked:
        raise ConflictError(
            f"{backup_path} holds {lacked}, so it was kept; restore it, or choose another path"
        )


def create_backup(directory: OperatorDirectory, backup_path: Path) -> WrittenBackup:
    """Write a backup, also while the agent runs. The agent's status tells of a failure."""
    try:
        written = _write_backup(directory, backup_path)
    except ChanmeshError as error:
        with contextlib.suppress(OSError):
            text = f"the last backup failed: {error}"
            write_private_file(directory.backup_error_path, text.encode(errors="replace"), is_durable=False)
        raise
    else:
        with contextlib.suppress(OSError):
            directory.backup_error_path.unlink(missing_ok=True)
        return written
    finally:
        directory.transfer_files_to_owner()


@contextlib.contextmanager
def _open_store(path: Path) -> Iterator[sqlite3.Connection]:
    """A full disk has no room for the index of a stopped agent's log. An exclusive reader needs none."""
    with open_existing(path) as store:
        try:
            store.execute("PRAGMA schema_version")
        except sqlite3.OperationalError as error:
            if error.sqlite_errorcode not in (sqlite3.SQLITE_IOERR_SHMOPEN, sqlite3.SQLITE_IOERR_SHMSIZE):
                raise
        else:
            yield store
            return
    with open_existing(path) as store:
        store.execute("PRAGMA locking_mode = EXCLUSIVE")
        yield store


def _write_backup(directory: OperatorDirectory, backup_path: Path) -> WrittenBackup:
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
    kept_path = None
    try:
        with (
            _open_store(directory.store_path) as store,
            _copy_database(store, backup_path) as (copy, temporary_path),
        ):
            checks.check_integrity(copy, directory.store_path)
            snapshot, files = (
                StoreCopy.read_from(copy, directory.store_path),
                read_credential_files(directory),
            )
            if snapshot.may_lack_saves:
                raise ConflictError(f"no backup was written: {FROZEN_REASON}")
            checks.check_credentials(files, read_cooperative_id(copy), snapshot.operator)
            if earlier is not None:
                _check_replacement(snapshot, files, earlier, backup_path)
                if snapshot.checksum is None:
                    checks.check_rows(copy, snapshot.agent)
            with contextlib.suppress(OSError):
                files[directory.mirror_marker_path.name] = directory.mirror_marker_path.read_bytes()
            _add_files(copy, files)
            copy.close()
            if earlier is not None and not snapshot.contains(earlier.store):
                sync_path(temporary_path)
                kept_path = backup_path.replace(find_unused_path(backup_path))
            publish_file(temporary_path, backup_path)
    except (sqlite3.Error, OSError, StorageError) as error:
        raise StorageError(f"cannot back up {directory.path} to {backup_path}: {error}") from error
    revision = snapshot.agent.saved_revision
    with contextlib.suppress(OSError):  # A backup is most needed when the store's disk is full or failing.
        is_same_disk = backup_path.stat().st_dev == directory.store_path.stat().st_dev
        directory.write_last_backup(
            SecondCopy("backup", str(backup_path), revision, time.time(), is_same_disk)
        )
    return WrittenBackup(operator, revision, kept_path)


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
    is_checksummed = bool(files.keys() - FILE_NAMES)
    if is_checksummed and files.get(checks.CHECKSUM_NAME) != checks.compute_checksum(backup):
        raise StorageError("its content does not match its checksum")
    agent = StoreCopy.read_from(backup, path).agent
    checks.check_credentials(files, read_cooperative_id(backup), operator)
    if not is_checksummed:
        checks.check_rows(backup, agent)
    return operator, files


def _list_damaged_credentials(
    directory: OperatorDirectory, backup_path: Path, operator: str, cooperative_id: bytes
) -> list[str]:
    """Return the keys and certificates that cannot be loaded. Raise if `directory` is another member's."""
    if (directory.path / pki.AUTHORITY_KEY_FILE).exists():
        raise InputError(f"{directory.path} is a coordinator's directory")
    try:
        present = read_credential_files(directory)
    except PermissionError as error:  # The file may be intact.
        raise InputError(f"{error.filename}: cannot load ({error.strerror})") from error
    enrolled = find_enrolled_operator(directory) or operator
    if enrolled != operator:
        raise InputError(f"{backup_path} is a backup of {operator!r}; {directory.path} is for {enrolled!r}")
    if find_cooperative_id(present) not in (None, cooperative_id):
        raise InputError(f"{backup_path} is a backup from another cooperative than that of {directory.path}")
    intact = select_credentials(present, {}, operator)
    return [name for name in (pki.AUTHORITY_FILE, pki.IDENTITY_FILE) if name in present.keys() - intact]


def find_enrolled_operator(directory: OperatorDirectory) -> str | None:
    """Return the name in the certificate or, if that is damaged, in the store."""
    with contextlib.suppress(*_READ_ERRORS):
        operator, files = directory.read_operator(), read_credential_files(directory)
        if pki.IDENTITY_FILE in select_credentials(files, {}, operator):
            return operator
    with contextlib.suppress(*_READ_ERRORS), open_existing(directory.store_path) as store:
        return read_store_owner(store, directory.store_path)
    return None


def _collect_added_rows(store_path: Path, backup: sqlite3.Connection) -> dict[str, bytes]:
    """Return the marker of a restore, with the disclosure rows of the store at `store_path` if readable."""
    with contextlib.suppress(*_READ_ERRORS), open_existing(store_path) as store:
        StoreCopy.read_from(store, store_path, is_loaded=False)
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

    Existing credentials are kept, unless the backup has later ones. With `is_forced`, a store with revisions
    is replaced, and so are credentials that cannot be loaded.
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
            directory.backup_error_path.unlink(missing_ok=True)
            if key is not None:
                save_key_file(directory.path, operator, key)
            if (marker := directory.mirror_marker_path).name in files and not marker.exists():
                write_private_file(marker, files[marker.name])
            present = read_credential_files(directory)
            write_credential_files(directory, select_credentials(present, files, operator), present)
            directory.transfer_files_to_owner()
            sync_path(directory.path.absolute().parent)
    except (sqlite3.Error, OSError) as error:
        raise StorageError(f"cannot restore into {directory.path}: {error}") from error
    return operator


def _holds_other_data(store_path: Path, backup: StoreCopy) -> bool:
    """Return whether the store at `store_path` may have anything that `backup` lacks."""
    with contextlib.suppress(*_READ_ERRORS), open_existing(store_path) as connection:
        store = StoreCopy.read_from(connection, store_path)
        return bool(store.agent.saved_revision) and not backup.contains(store)
    return store_path.exists()


def _insert_rows(connection: sqlite3.Connection, rows: Mapping[str, bytes]) -> None:
    for key, value in rows.items():
        connection.execute("INSERT OR REPLACE INTO entries VALUES (?, ?)", (key.encode(), value))


def _replace_store(backup: sqlite3.Connection, store_path: Path) -> None:
    """A store that is damaged, or has anything that `backup` lacks, is kept under a numbered name."""
    with _copy_database(backup, store_path) as (copy, temporary_path):
        copy.execute("DROP TABLE files")
        is_kept = _holds_other_data(store_path, StoreCopy.read_from(copy, temporary_path, is_loaded=False))
        _insert_rows(copy, _collect_added_rows(store_path, copy))
        _insert_rows(copy, recompute_checksum(read_summed_rows(copy)))
        copy.close()
        sync_path(temporary_path)
        # In this order, a crash leaves no store, never one without its log.
        if is_kept:
            kept_path = store_path.replace(find_unused_path(store_path, store_path.suffix))
            with contextlib.suppress(FileNotFoundError):
                Path(f"{store_path}-wal").replace(f"{kept_path}-wal")
            logger.warning("the replaced store is kept", extra={"kept_as": str(kept_path)})
        store_path.unlink(missing_ok=True)
        remove_wal_files(store_path)
        sync_path(store_path.parent)
        publish_file(temporary_path, store_path)
