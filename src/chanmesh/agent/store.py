"""An agent's key-value store: one SQLite file in WAL mode, where every commit is fsynced.

`stage` keeps writes in memory, and reads see them. `commit` makes all staged writes durable in one
transaction. It blocks, so the driver calls it on a worker thread and does not use the store meanwhile.

A commit deletes a bounded number of a prefix's rows. A tombstone hides the others until later commits have
deleted them. Each commit also updates the checksum of `store_checksum`.
"""

import contextlib
import fcntl
import os
import shutil
import sqlite3
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from pathlib import Path

from chanmesh.agent.store_checksum import (
    CHECKSUM_KEY,
    COOPERATIVE_KEY,
    TOMBSTONE_PREFIX,
    Checksum,
    ChecksumTracker,
    read_summed_rows,
)
from chanmesh.core.io import StoreReader
from chanmesh.core.transaction import MemoryRows
from chanmesh.errors import ChanmeshError, ConflictError
from chanmesh.files import FileIdentity, sync_path

APPLICATION_ID = 0x43484D41
STORE_VERSION = 3
"""Earlier versions have the same tables, and no checksum. `migration.store` converts their rows."""

MAX_STATEMENT_ROW_COUNT = 333
"""A row has three parameters, and SQLite before 3.32 allows 999."""
MAX_SCRIPT_BYTES = 16 * 2**10
"""Up to this size, a commit's values are literals in a script, which releases the GIL only once."""

MAX_DELETED_ROW_COUNT = 1_000
MIN_RELEASED_BYTES = 8 * 2**20
MAX_VACUUMED_BYTES = 128 * 2**20
"""VACUUM copies every used page through memory, and blocks commits meanwhile."""
RESERVED_DISK_BYTES = 512 * 2**20
MAX_PRELOADED_PAGE_COUNT = 128
"""A larger store is read faster with a query for each table."""

_TOMBSTONE_VALUE = b"\xc0"  # A backup's rows must be valid MessagePack.
_WRITE_VERSION_OFFSET = 18
_PUT, _DELETE, _DELETE_PREFIX = 0, 1, 2

# Most commits are one INSERT, thanks to the view. `sqlite3` releases the GIL for each statement and each
# row of `executemany`, and then waits for a busy event loop to yield it (journal/decisions/storage.md).
# A commit logs each page that it changes, and most rows have under 300 bytes
# (journal/decisions/cold-solve-time.md).
_SCHEMA = f"""
PRAGMA page_size = 1024;
PRAGMA journal_mode = OFF;
PRAGMA synchronous = OFF;
PRAGMA application_id = {APPLICATION_ID};
PRAGMA user_version = {STORE_VERSION};
CREATE TABLE entries (key BLOB NOT NULL UNIQUE, value BLOB NOT NULL);
CREATE TABLE owner (operator TEXT NOT NULL);
CREATE VIEW changes (action, key, value) AS SELECT 0, x'', x'';
CREATE TRIGGER apply_change INSTEAD OF INSERT ON changes BEGIN
    INSERT INTO entries SELECT new.key, new.value WHERE new.action = {_PUT}
        ON CONFLICT (key) DO UPDATE SET value = excluded.value;
    DELETE FROM entries WHERE new.action = {_DELETE} AND key = new.key;
    DELETE FROM entries WHERE new.action = {_DELETE_PREFIX} AND key >= new.key AND key < new.value;
END;
"""
_UPSERT = """
INSERT INTO entries SELECT column2, column3 FROM (VALUES {}) WHERE true
    ON CONFLICT (key) DO UPDATE SET value = excluded.value
"""
"""For rows of `changes` that are all puts. Compiling the trigger would take an eighth of such a commit."""
# The core holds its state in memory, so a page cache would only cost 80 KiB for each co-hosted agent.
# `shrink_memory` frees the pages that SQLite has preallocated.
_SETTINGS = """
PRAGMA synchronous = FULL;
PRAGMA fullfsync = ON;
PRAGMA temp_store = MEMORY;
PRAGMA cache_size = 2;
PRAGMA cache_spill = 20000; -- Pages. Deleting a large derivation log must not hold it all in memory.
PRAGMA shrink_memory;
PRAGMA wal_autocheckpoint = 100;
PRAGMA journal_size_limit = 1048576;
"""

CommitTracker = Callable[[Mapping[str, bytes | None]], contextlib.AbstractContextManager[object]]


class StorageError(ChanmeshError):
    """The disk refused a read or a write, or the file is not a usable store."""


class DamagedStoreError(StorageError):
    """The file is readable, but its content is not what was written."""


def is_damage(error: sqlite3.Error) -> bool:
    """Return False for an error that says nothing about the content, such as a full disk or a lock."""
    code = getattr(error, "sqlite_errorcode", sqlite3.SQLITE_ERROR)
    damage_codes = (sqlite3.SQLITE_ERROR, sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB)
    return code & 0xFF in damage_codes or code == sqlite3.SQLITE_IOERR_READ


def has_writable_format(path: Path) -> bool:
    """SQLite only reads a database whose header names an unknown format. No check of its own reports that.

    No connection of this process may have `path` open, because closing a file drops all its POSIX locks.
    """
    with path.open("rb") as file:
        return file.read(_WRITE_VERSION_OFFSET + 1)[_WRITE_VERSION_OFFSET:] in (b"\1", b"\2")


def _get_prefix_end(prefix: bytes) -> bytes:
    """No UTF-8 text holds the byte 0xff, so this sorts after every key with `prefix`."""
    return prefix + b"\xff"


def lock_directory(path: Path) -> int:
    """Return a descriptor that holds the exclusive lock on the data directory `path` until it is closed."""
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        os.close(descriptor)
        raise ConflictError(f"{path} is in use by a running agent or relay; stop it first") from None
    return descriptor


def read_store_owner(connection: sqlite3.Connection, path: Path) -> str:
    """Check that `connection` is an agent's store of a known version, and return its operator."""
    application_id, version = connection.execute(
        "SELECT * FROM pragma_application_id, pragma_user_version"
    ).fetchone()
    if application_id != APPLICATION_ID:
        raise StorageError(f"{path} is not an agent's store")
    if not 1 <= version <= STORE_VERSION:
        raise StorageError(f"{path} has store version {version}; this release reads up to {STORE_VERSION}")
    return str(connection.execute("SELECT operator FROM owner").fetchone()[0])


def read_cooperative_id(connection: sqlite3.Connection) -> bytes | None:
    return DatabaseReader(connection).get(COOPERATIVE_KEY)


def bind_cooperative(connection: sqlite3.Connection, path: Path, cooperative_id: bytes) -> None:
    """Raise `StorageError` for another cooperative's store, whose epochs would look like lost ones."""
    stored = read_cooperative_id(connection)
    if cooperative_id and stored is None:
        connection.execute("INSERT INTO entries VALUES (?, ?)", (COOPERATIVE_KEY.encode(), cooperative_id))
    elif cooperative_id and stored != cooperative_id:
        raise StorageError(
            f"{path} belongs to another cooperative than the credentials in the data directory; "
            "use a store of this cooperative, or delete it and apply the whole document"
        )


def remove_wal_files(path: Path) -> None:
    """SQLite would apply a leftover log or journal to a different database file of the same name."""
    for suffix in ("-wal", "-shm", "-journal"):
        Path(f"{path}{suffix}").unlink(missing_ok=True)


def open_existing(path: Path, mode: str = "rw") -> contextlib.closing[sqlite3.Connection]:
    uri = f"{path.absolute().as_uri()}?mode={mode}"
    return contextlib.closing(sqlite3.connect(uri, uri=True, isolation_level=None))


def create_tables(connection: sqlite3.Connection, operator: str) -> None:
    connection.executescript(_SCHEMA)
    connection.execute("INSERT INTO owner VALUES (?)", (operator,))


def create_store(
    path: Path, operator: str, cooperative_id: bytes, rows: Iterable[tuple[str, bytes]] = ()
) -> None:
    """Replace `path`, which nothing may have open, by a store with `rows`.

    The file must be durable before its first commit: SQLite deletes the log of an empty database.
    """
    temporary_path = path.with_name(f".{path.name}.new")
    os.close(os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600))
    with contextlib.closing(sqlite3.connect(temporary_path, isolation_level=None)) as connection:
        create_tables(connection, operator)
        bind_cooperative(connection, path, cooperative_id)
        connection.executemany(
            "INSERT INTO entries VALUES (?, ?)", ((key.encode(), row) for key, row in rows)
        )
        connection.execute("PRAGMA journal_mode = WAL")
    sync_path(temporary_path)
    remove_wal_files(path)
    temporary_path.replace(path)
    sync_path(path.parent)


class DatabaseReader:
    """Implements `core.io.StoreReader` on the committed rows of a store or a backup."""

    def __init__(self, connection: sqlite3.Connection) -> None:
        self._connection = connection

    def get(self, key: str) -> bytes | None:
        rows = self._connection.execute("SELECT value FROM entries WHERE key = ?", (key.encode(),)).fetchall()
        return rows[0][0] if rows else None

    def scan(self, prefix: str) -> list[tuple[str, bytes]]:
        start = prefix.encode()
        query = "SELECT key, value FROM entries WHERE key >= ? AND key < ? ORDER BY key"
        rows = self._connection.execute(query, (start, _get_prefix_end(start))).fetchall()
        if not all(isinstance(key, bytes) for key, _ in rows):
            raise StorageError(f"the store is damaged: a key under {prefix!r} is not a BLOB")
        return [(key.decode(), value) for key, value in rows]


class Store:
    """Implements `core.io.StoreReader`. It holds the lock on the directory of `path` until `close`."""

    def __init__(self, path: Path, operator: str, cooperative_id: bytes = b"") -> None:
        """A store that names no cooperative yet is bound to `cooperative_id`."""
        self.path = path
        self.staged_bytes = 0
        self.track_commit: CommitTracker = contextlib.nullcontext
        """Entered around each commit, with the summed rows that it changes."""
        self._staged_prefixes: list[str] = []
        self._staged: dict[str, bytes | None] = {}
        with self._translate_errors(), contextlib.ExitStack() as resources:
            self._directory_descriptor = lock_directory(path.parent)
            resources.callback(os.close, self._directory_descriptor)
            if path.is_symlink() and not path.exists():
                raise StorageError(
                    f"{path} links to {path.resolve()}, which does not exist; mount its disk, or if "
                    "that is lost, delete the link and restore a backup"
                )
            if not path.exists():
                create_store(path, operator, cooperative_id)
            else:
                # SQLite gives the log and the shared-memory file the mode of the database.
                path.chmod(0o600)
            self._identity = FileIdentity(path, self._directory_descriptor, resources)
            has_log = self._identity.wal_path.exists()
            self._connection = sqlite3.connect(
                path, isolation_level=None, check_same_thread=False, cached_statements=0
            )
            resources.callback(self._connection.close)
            self._connection.executescript(_SETTINGS)
            self._committed: StoreReader = DatabaseReader(self._connection)
            owner = read_store_owner(self._connection, path)
            if owner != operator:
                raise StorageError(f"{path} is the store of operator {owner!r}, expected {operator!r}")
            self._cooperative_id, self._is_upgraded = cooperative_id, False
            self._tombstones = [
                key.removeprefix(TOMBSTONE_PREFIX) for key, _ in self._committed.scan(TOMBSTONE_PREFIX)
            ]
            if read_cooperative_id(self._connection) is not None:
                bind_cooperative(self._connection, path, cooperative_id)
            if self._connection.execute("PRAGMA journal_mode = WAL").fetchone()[0] != "wal":
                raise StorageError(f"{path}: the file system does not support SQLite's WAL mode")
            # A killed process or a failed fsync leaves frames that are readable but not durable. A new fsync
            # would skip the pages of a failed one, whereas a checkpoint writes them again.
            if has_log and self._connection.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchone()[0]:
                raise StorageError(f"{path}: another process, such as a backup, is reading the store")
            with contextlib.suppress(sqlite3.OperationalError):
                self._upgrade_file()
            self._checksums = ChecksumTracker(read_summed_rows(self._connection))
            self._identity.record_wal_inode()
            self._resources = resources.pop_all()

    @property
    def has_staged_writes(self) -> bool:
        return bool(self._staged or self._staged_prefixes)

    def has_staged_writes_besides(self, key: str) -> bool:
        return len(self._staged) > (key in self._staged) or bool(self._staged_prefixes)

    @property
    def has_pending_deletions(self) -> bool:
        return bool(self._tombstones)

    @property
    def checksum(self) -> Checksum | None:
        """That of the last commit."""
        return self._checksums.checksum

    @property
    def was_damaged(self) -> bool:
        """Whether the rows have failed their checksum, and are used nevertheless. A commit resets it."""
        return self._checksums.was_damaged

    @property
    def is_file_replaced(self) -> bool:
        return not self._identity.is_unchanged()

    def has_spare_disk_space(self) -> bool:
        """Return whether `RESERVED_DISK_BYTES` are free, besides the WAL that deleting all rows can need."""
        try:
            return shutil.disk_usage(self.path).free >= RESERVED_DISK_BYTES + self.path.stat().st_size
        except OSError:
            return False

    def verify_rows(self) -> None:
        """Raise `DamagedStoreError` unless the summed rows are those that the last commit left."""
        with self._translate_errors():
            rows = read_summed_rows(self._connection)
        if not self._checksums.matches_rows(rows):
            raise DamagedStoreError(f"{self.path}: its rows do not match their checksum")

    def accept_damaged_rows(self) -> None:
        """Take the rows as they are, and set `was_damaged`."""
        with self._translate_errors():
            self._checksums = ChecksumTracker(read_summed_rows(self._connection))
        self._checksums.was_damaged = True

    @contextlib.contextmanager
    def preload_rows(self) -> Iterator[None]:
        """Within the block, which must not commit, reads of a small store need no query."""
        reader = self._committed
        with self._translate_errors():
            if self._connection.execute("PRAGMA page_count").fetchone()[0] <= MAX_PRELOADED_PAGE_COUNT:
                self._committed = MemoryRows(reader.scan(""))
        try:
            yield
        finally:
            self._committed = reader

    def get(self, key: str) -> bytes | None:
        if key in self._staged:
            return self._staged[key]
        if key.startswith((*self._staged_prefixes, *self._tombstones)):
            return None
        try:
            value = self._committed.get(key)
        except sqlite3.Error as error:
            raise self._build_error(error) from error
        if not (isinstance(value, bytes | None) and self._checksums.matches_row(key, value)):
            raise DamagedStoreError(f"{self.path}: a row does not match its checksum")
        return value

    def scan(self, prefix: str) -> list[tuple[str, bytes]]:
        try:
            stored = self._committed.scan(prefix)
        except sqlite3.Error as error:
            raise self._build_error(error) from error
        if not (stored or self._staged):
            return []
        deleted = (*self._staged_prefixes, *self._tombstones, TOMBSTONE_PREFIX, CHECKSUM_KEY)
        rows: dict[str, bytes | None] = {key: value for key, value in stored if not key.startswith(deleted)}
        rows.update((key, value) for key, value in self._staged.items() if key.startswith(prefix))
        return sorted((key, value) for key, value in rows.items() if value is not None)

    def stage(self, deleted_prefixes: Iterable[str], writes: Mapping[str, bytes | None]) -> None:
        for prefix in deleted_prefixes:
            self._staged = {key: value for key, value in self._staged.items() if not key.startswith(prefix)}
            if prefix not in self._staged_prefixes:
                self._staged_prefixes.append(prefix)
        self._staged.update(writes)
        self.staged_bytes += sum(len(value) for value in writes.values() if value)

    def discard_staged_writes(self) -> None:
        self._staged, self._staged_prefixes, self.staged_bytes = {}, [], 0

    def commit(self) -> None:
        """Make the staged writes durable, all or none. They are no longer staged, also after a failure."""
        prefixes, writes = list(dict.fromkeys(self._staged_prefixes + self._tombstones)), self._staged
        changes, crcs = self._checksums.plan_commit(self._staged_prefixes, writes)
        self.discard_staged_writes()
        with self.track_commit(changes):
            added = {key: value for key, value in changes.items() if key.startswith(CHECKSUM_KEY)}
            self._write_rows(prefixes, writes | added)
            self._checksums.apply_commit(changes, crcs)
        if prefixes and not self._tombstones:
            self._release_free_pages()

    def _write_rows(self, prefixes: list[str], writes: Mapping[str, bytes | None]) -> None:
        with self._translate_errors(), self._connection:
            self._check_file_identity()
            rows, tombstones = self._plan_deletions(prefixes, writes)
            rows += [
                (_DELETE if value is None else _PUT, key.encode(), value or b"")
                for key, value in writes.items()
            ]
            if not self._is_upgraded:
                self._upgrade_file()
            if len(rows) > MAX_STATEMENT_ROW_COUNT:
                self._connection.execute("BEGIN IMMEDIATE")
            for start in range(0, len(rows), MAX_STATEMENT_ROW_COUNT):
                self._insert_changes(rows[start : start + MAX_STATEMENT_ROW_COUNT], bool(prefixes))
        self._tombstones = tombstones

    def _insert_changes(self, rows: list[tuple[int, bytes, bytes]], has_prefixes: bool) -> None:
        statement = "INSERT INTO changes VALUES {}"
        if has_prefixes:  # Their deletions must precede the puts.
            statement = "INSERT INTO changes SELECT * FROM (VALUES {}) ORDER BY 1 DESC"
        elif all(row[0] == _PUT for row in rows):
            statement = _UPSERT
        # `executescript` would commit an open transaction.
        if self._connection.in_transaction or sum([len(row[2]) for row in rows]) > MAX_SCRIPT_BYTES:
            placeholders = ",".join(["(?,?,?)"] * len(rows))
            self._connection.execute(statement.format(placeholders), [item for row in rows for item in row])
        else:
            literals = [f"({action},x'{key.hex()}',x'{value.hex()}')" for action, key, value in rows]
            self._connection.executescript(statement.format(",".join(literals)))

    def _check_file_identity(self) -> None:
        if self.is_file_replaced:
            raise StorageError(
                f"{self.path} or its WAL file was deleted or replaced while the agent ran; restart the agent"
            )

    def _plan_deletions(
        self, prefixes: list[str], written_keys: Collection[str]
    ) -> tuple[list[tuple[int, bytes, bytes]], list[str]]:
        """Return the rows for the view `changes`, and the `prefixes` that they do not delete completely."""
        rows, tombstones = [], []
        query = "SELECT key FROM entries WHERE key >= ? AND key < ? ORDER BY key LIMIT 1 OFFSET ?"
        for prefix in prefixes:
            start, tombstone_key = prefix.encode(), (TOMBSTONE_PREFIX + prefix).encode()
            end, row_count = _get_prefix_end(start), max(MAX_DELETED_ROW_COUNT // len(prefixes), 1)
            remaining = self._connection.execute(query, (start, end, row_count)).fetchall()
            # A tombstone would also hide new rows with its prefix.
            if remaining and not any(key.startswith(prefix) for key in written_keys):
                rows += [(_DELETE_PREFIX, start, remaining[0][0]), (_PUT, tombstone_key, _TOMBSTONE_VALUE)]
                tombstones.append(prefix)
            else:
                rows += [(_DELETE_PREFIX, start, end), (_DELETE, tombstone_key, b"")]
        return rows, tombstones

    def _release_free_pages(self) -> None:
        """Shrink a file that is mostly free, as after a long search. A failure leaves it as it is."""
        with contextlib.suppress(sqlite3.Error, MemoryError):
            query = "SELECT * FROM pragma_freelist_count, pragma_page_count, pragma_page_size"
            ((free_count, page_count, page_bytes),) = self._connection.execute(query).fetchall()
            free_bytes, used_bytes = free_count * page_bytes, (page_count - free_count) * page_bytes
            if free_bytes >= max(MIN_RELEASED_BYTES, 3 * used_bytes) and used_bytes <= MAX_VACUUMED_BYTES:
                self._connection.execute("VACUUM")
                self._connection.execute("PRAGMA wal_checkpoint(PASSIVE)").fetchall()

    def close(self) -> None:
        self._resources.close()

    def _upgrade_file(self) -> None:
        """Write the cooperative and `STORE_VERSION` if missing. After a failure, the next commit does."""
        bind_cooperative(self._connection, self.path, self._cooperative_id)
        if self._connection.execute("PRAGMA user_version").fetchone()[0] != STORE_VERSION:
            self._connection.execute(f"PRAGMA user_version = {STORE_VERSION}")
        self._is_upgraded = True

    @contextlib.contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except (sqlite3.Error, OSError) as error:
            raise self._build_error(error) from error

    def _build_error(self, error: Exception) -> StorageError:
        return StorageError(f"{self.path}: {error}")
