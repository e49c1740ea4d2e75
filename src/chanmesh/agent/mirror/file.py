"""A mirror's file: an SQLite table whose keys and values are both sealed with AES-SIV.

The cipher is deterministic, so a row can be replaced by its sealed name. The file shows only the number and
the sizes of the rows. It has a rollback journal, so the one file is complete after each write.
"""

import contextlib
import os
import re
import sqlite3
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import NamedTuple

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF
from msgspec import Struct, msgpack

from chanmesh.agent.recovery_key import derive_key_id
from chanmesh.agent.store import StorageError, open_existing
from chanmesh.files import sync_path

SUFFIX = ".mirror"
_FILE_NAME = re.compile(rf"(.+)\.[0-9a-f]{{8}}(\.\d+)?\{SUFFIX}")
_ROW_PREFIX, _FILE_PREFIX, _MANIFEST_NAME = "row/", "file/", "manifest"
_SCHEMA = "CREATE TABLE IF NOT EXISTS sealed_rows (name BLOB NOT NULL UNIQUE, value BLOB NOT NULL)"


class DamagedMirrorError(StorageError):
    """The file is readable, but is no intact mirror under this key."""


class Manifest(Struct, frozen=True):
    write_id: bytes
    """Random for each write. The next write is incremental only if the file still has it."""
    revision: int
    identifier: bytes
    """The store's row for `revision`. Empty for revision 0."""


class MirrorContent(NamedTuple):
    rows: dict[str, bytes]
    files: dict[str, bytes]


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

    def read_manifest(self) -> Manifest | None:
        """Return None if no write has completed."""
        if not (self.path.exists() and self.path.stat().st_size):
            return None
        if (data := self._read_value(_MANIFEST_NAME)) is None:
            raise DamagedMirrorError(f"{self.path} has no manifest under this recovery key")
        return msgpack.decode(data, type=Manifest)

    def read_row(self, key: str) -> bytes | None:
        return self._read_value(_ROW_PREFIX + key)

    def read_content(self) -> MirrorContent:
        content = MirrorContent({}, {})
        with self._connect() as connection:
            connection.execute("BEGIN")
            (verdict,) = connection.execute("PRAGMA integrity_check(1)").fetchone()
            if verdict != "ok":
                raise DamagedMirrorError(f"{self.path} is corrupt: {verdict}")
            for sealed_name, sealed in connection.execute("SELECT name, value FROM sealed_rows"):
                name = self._cipher.decrypt(sealed_name, None).decode()
                for prefix, section in ((_ROW_PREFIX, content.rows), (_FILE_PREFIX, content.files)):
                    if name.startswith(prefix):
                        section[name.removeprefix(prefix)] = self._open_value(sealed_name, sealed)
        return content

    def write_rows(
        self, rows: Mapping[str, bytes | None], files: Mapping[str, bytes], manifest: Manifest, is_whole: bool
    ) -> None:
        """Apply one durable transaction. None deletes a row. With `is_whole`, all other rows are deleted."""
        values: dict[str, bytes | None] = {_ROW_PREFIX + key: value for key, value in rows.items()}
        values |= {_FILE_PREFIX + name: content for name, content in files.items()}
        values[_MANIFEST_NAME] = msgpack.encode(manifest)
        if is_whole:
            os.close(os.open(self.path, os.O_WRONLY | os.O_CREAT, 0o600))
        with self._connect() as connection:
            connection.executescript("PRAGMA synchronous = EXTRA; PRAGMA fullfsync = ON; BEGIN IMMEDIATE")
            if is_whole:
                connection.execute(_SCHEMA)
                connection.execute("DELETE FROM sealed_rows")
            for name, value in values.items():
                sealed_name = self._seal_name(name)
                if value is None:
                    connection.execute("DELETE FROM sealed_rows WHERE name = ?", (sealed_name,))
                else:
                    sealed = self._cipher.encrypt(msgpack.encode(value), [sealed_name])
                    connection.execute("REPLACE INTO sealed_rows VALUES (?, ?)", (sealed_name, sealed))
            connection.execute("COMMIT")

    def set_aside(self) -> Path:
        """Rename the file to an unused name that `restore` still accepts, and return that path."""
        paths = (self.path.with_suffix(f".{number}{SUFFIX}") for number in range(1, 1 << 32))
        kept_path = self.path.replace(next(path for path in paths if not path.exists()))
        sync_path(self.path.parent)
        return kept_path

    def _seal_name(self, name: str) -> bytes:
        return self._cipher.encrypt(name.encode(), None)

    def _open_value(self, sealed_name: bytes, sealed: bytes) -> bytes:
        return msgpack.decode(self._cipher.decrypt(sealed, [sealed_name]), type=bytes)

    def _read_value(self, name: str) -> bytes | None:
        sealed_name = self._seal_name(name)
        with self._connect() as connection:
            row = connection.execute(
                "SELECT value FROM sealed_rows WHERE name = ?", (sealed_name,)
            ).fetchone()
            return None if row is None else self._open_value(sealed_name, row[0])

    @contextlib.contextmanager
    def _connect(self) -> Iterator[sqlite3.Connection]:
        try:
            with open_existing(self.path) as connection:
                yield connection
        except (InvalidTag, TypeError, UnicodeError) as error:
            raise DamagedMirrorError(
                f"{self.path} is damaged, or sealed under another recovery key"
            ) from error
        except sqlite3.Error as error:
            code = getattr(error, "sqlite_errorcode", 0) & 0xFF
            is_damaged = code in (sqlite3.SQLITE_ERROR, sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB)
            raise (DamagedMirrorError if is_damaged else StorageError)(f"{self.path}: {error}") from error
