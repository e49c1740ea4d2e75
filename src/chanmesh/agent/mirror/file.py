"""A mirror's file: an SQLite table whose keys and values are both sealed with AES-SIV.

The cipher is deterministic, so a row can be replaced by its sealed name. The file shows only the number and
the sizes of the rows. It has a rollback journal, so the one file is complete after each write. A second table
has every row again, on other pages, so that one damaged row or page loses nothing.
"""

import contextlib
import copy
import os
import re
import sqlite3
import zlib
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import NamedTuple

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF
from msgspec import Struct, msgpack

from chanmesh.agent.recovery_key import derive_key_id
from chanmesh.agent.store import StorageError, has_writable_format, is_damage, open_existing, remove_wal_files
from chanmesh.agent.store_checksum import has_valid_checksum
from chanmesh.files import find_unused_path, sync_path

SUFFIX = ".mirror"
_FILE_NAME = re.compile(rf"(.+)\.[0-9a-f]{{8}}(\.\d+)?\{SUFFIX}")
_ROW_PREFIX, _FILE_PREFIX, _MANIFEST_NAME = "row/", "file/", "manifest"
_TABLES = ("sealed_rows", "spare_rows")
"""A mirror of 0.7.0 has only the first."""
_SCHEMA = "CREATE TABLE IF NOT EXISTS {} (name BLOB NOT NULL UNIQUE, value BLOB NOT NULL)"
_OPENING_ERRORS = (InvalidTag, TypeError, ValueError)


class DamagedMirrorError(StorageError):
    """The file is readable, but is no intact mirror under this key."""


class Manifest(Struct, frozen=True):
    write_id: bytes
    """Random for each write. The next write is incremental only if the file still has it."""
    revision: int
    files_crc: int | None = None
    """Of all files. None in a mirror of 0.7.0."""
    written_at: float = 0.0


class MirrorContent(NamedTuple):
    rows: dict[str, bytes]
    files: dict[str, bytes]
    manifest: Manifest
    damage: str = ""
    """What is wrong with the file, although its content is complete."""


def compute_files_crc(files: Mapping[str, bytes]) -> int:
    return zlib.crc32(msgpack.encode(sorted(files.items())))


def _build_content(values: Mapping[str, bytes]) -> MirrorContent | None:
    """Return None unless `values` are all the values of one write."""
    if _MANIFEST_NAME not in values:
        return None
    rows, files = (
        {name.removeprefix(prefix): value for name, value in values.items() if name.startswith(prefix)}
        for prefix in (_ROW_PREFIX, _FILE_PREFIX)
    )
    manifest = msgpack.decode(values[_MANIFEST_NAME], type=Manifest)
    is_complete = has_valid_checksum(rows) and manifest.files_crc in (None, compute_files_crc(files))
    return MirrorContent(rows, files, manifest) if is_complete else None


def format_file_name(operator: str, key: bytes) -> str:
    """Each key has its own file, so that a store with a new key overwrites no earlier mirror."""
    return f"{operator}.{derive_key_id(key)}{SUFFIX}"


def parse_operator(path: Path) -> str | None:
    """Return the operator in the name of a mirror's file, or None for any other name."""
    return match[1] if (match := _FILE_NAME.fullmatch(path.name)) else None


class MirrorFile:
    """Each method opens the file anew, and so notices a disk that was unmounted or replaced. All block."""

    def __init__(self, path: Path, key: bytes) -> None:
        self.path = path
        self._cipher = AESSIV(HKDF(SHA256(), 64, None, b"chanmesh mirror 1").derive(key))

    @property
    def is_empty(self) -> bool:
        return not (self.path.exists() and self.path.stat().st_size)

    def read_manifest(self) -> Manifest | None:
        """Return None if no write has completed."""
        if self.is_empty:
            return None
        table, sealed_name = _TABLES[0], self._seal_name(_MANIFEST_NAME)
        with self._connect() as connection:
            row = connection.execute(f"SELECT value FROM {table} WHERE name = ?", (sealed_name,)).fetchone()
            if row is None:
                raise DamagedMirrorError(f"{self.path} has no manifest under this recovery key")
            return msgpack.decode(self._open_value(table, sealed_name, row[0]), type=Manifest)

    def read_content(self) -> MirrorContent | None:
        """Read every row from the disk. Return None if no write has completed."""
        if self.is_empty:
            return None
        with self.path.open("rb") as file:  # The page cache would hide the damage.
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        is_writable = has_writable_format(self.path)
        with self._connect() as connection:
            connection.execute("BEGIN")
            if not connection.execute("SELECT 1 FROM sqlite_master").fetchall():
                return None  # SQLite has rolled back an interrupted first write.
            (first, is_first_intact), (second, is_second_intact) = (
                self._read_table(connection, table) for table in _TABLES
            )
            is_intact = is_writable and is_first_intact and _passes_integrity_check(connection)
        # The union has a row that either table has lost. A row that went back is in only one of them.
        candidates = [second | first, first | second, first, second] if is_first_intact or second else []
        if (content := next(filter(None, map(_build_content, candidates)), None)) is None:
            raise DamagedMirrorError(f"{self.path} is damaged, or sealed under another recovery key")
        if content.manifest.files_crc is not None:
            is_intact = is_intact and is_second_intact and first == second
        return content if is_intact else content._replace(damage=f"{self.path} has damaged rows")

    def write_rows(
        self, rows: Mapping[str, bytes | None], files: Mapping[str, bytes], manifest: Manifest, is_whole: bool
    ) -> None:
        """Apply one durable transaction. None deletes a row. With `is_whole`, all other rows are deleted."""
        values: dict[str, bytes | None] = {_ROW_PREFIX + key: value for key, value in rows.items()}
        values |= {_FILE_PREFIX + name: content for name, content in files.items()}
        values[_MANIFEST_NAME] = msgpack.encode(manifest)
        sealed_names = {self._seal_name(name): value for name, value in values.items()}
        if is_whole:
            os.close(os.open(self.path, os.O_WRONLY | os.O_CREAT, 0o600))
        with self._connect() as connection:
            connection.executescript("PRAGMA synchronous = EXTRA; PRAGMA fullfsync = ON; BEGIN IMMEDIATE")
            for table in _TABLES:
                if is_whole:
                    connection.execute(_SCHEMA.format(table))
                    connection.execute(f"DELETE FROM {table}")
                for name, value in sealed_names.items():
                    if value is None:
                        connection.execute(f"DELETE FROM {table} WHERE name = ?", (name,))
                    else:
                        sealed = self._cipher.encrypt(msgpack.encode(value), _list_associated(table, name))
                        connection.execute(f"REPLACE INTO {table} VALUES (?, ?)", (name, sealed))
            connection.execute("COMMIT")

    def write_replacement(
        self, rows: Mapping[str, bytes | None], files: Mapping[str, bytes], manifest: Manifest
    ) -> Path:
        """Write a new file. Only then give the old one a name that `restore` still accepts, and return it."""
        replacement = copy.copy(self)
        replacement.path = self.path.with_name(f".{self.path.name}.new")
        replacement.path.unlink(missing_ok=True)
        remove_wal_files(replacement.path)
        try:
            replacement.write_rows(rows, files, manifest, is_whole=True)
            kept_path = self.path.replace(find_unused_path(self.path, SUFFIX))
            replacement.path.replace(self.path)
        finally:
            replacement.path.unlink(missing_ok=True)
        sync_path(self.path.parent)
        return kept_path

    def _seal_name(self, name: str) -> bytes:
        return self._cipher.encrypt(name.encode(), None)

    def _open_value(self, table: str, sealed_name: bytes, sealed: bytes) -> bytes:
        return msgpack.decode(self._cipher.decrypt(sealed, _list_associated(table, sealed_name)), type=bytes)

    def _read_table(self, connection: sqlite3.Connection, table: str) -> tuple[dict[str, bytes], bool]:
        """Return the values that open, and whether all did."""
        values, is_intact = {}, True
        try:
            query = f"SELECT CAST(name AS BLOB), CAST(value AS BLOB) FROM {table}"
            for sealed_name, sealed in connection.execute(query):
                try:
                    name = self._cipher.decrypt(sealed_name, None).decode()
                    values[name] = self._open_value(table, sealed_name, sealed)
                except _OPENING_ERRORS:
                    is_intact = False
        except sqlite3.Error as error:
            if not is_damage(error):
                raise
            is_intact = False
        return values, is_intact

    @contextlib.contextmanager
    def _connect(self) -> Iterator[sqlite3.Connection]:
        try:
            with open_existing(self.path) as connection:
                yield connection
        except _OPENING_ERRORS as error:
            raise DamagedMirrorError(
                f"{self.path} is damaged, or sealed under another recovery key"
            ) from error
        except sqlite3.Error as error:
            raise (DamagedMirrorError if is_damage(error) else StorageError)(
                f"{self.path}: {error}"
            ) from error


def _list_associated(table: str, sealed_name: bytes) -> list[bytes]:
    return [sealed_name] if table == _TABLES[0] else [sealed_name, table.encode()]


def _passes_integrity_check(connection: sqlite3.Connection) -> bool:
    with contextlib.suppress(sqlite3.DatabaseError):
        return bool(connection.execute("PRAGMA integrity_check(1)").fetchone() == ("ok",))
    return False
