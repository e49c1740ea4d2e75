"""Copies a store to its mirror: whole after a start or a failure, and otherwise only the changed rows."""

import contextlib
import logging
import os
import sqlite3
import threading
import time
from collections.abc import Iterable, Iterator
from pathlib import Path

from chanmesh.agent.backup import read_credential_files
from chanmesh.agent.directory import OperatorDirectory
from chanmesh.agent.mirror.file import DamagedMirrorError, Manifest, MirrorFile, format_file_name
from chanmesh.agent.store import TOMBSTONE_PREFIX, DatabaseReader, StorageError, open_existing
from chanmesh.core.agent.storage.revisions import IDENTIFIER_PREFIX
from chanmesh.core.io import StoreReader, format_number
from chanmesh.files import sync_path, write_private_file
from chanmesh.model.result import SecondCopy

logger = logging.getLogger(__name__)

OMITTED_PREFIXES = ("attempt/", "joined/", TOMBSTONE_PREFIX)
"""The rows of searches, which can have gigabytes and are recomputed. Only they are deleted by prefix."""
_USED_DIRECTORY_FILE = "mirror-directory"


def read_identifiers(store: StoreReader) -> dict[int, bytes]:
    """Return the row that identifies each recent revision of `store`, by number."""
    return {int(key.removeprefix(IDENTIFIER_PREFIX)): value for key, value in store.scan(IDENTIFIER_PREFIX)}


def _is_contained(manifest: Manifest, identifiers: dict[int, bytes]) -> bool:
    return not manifest.revision or identifiers.get(manifest.revision) == manifest.identifier


def is_ahead(file: MirrorFile, manifest: Manifest, identifiers: dict[int, bytes]) -> bool:
    """Return whether the mirror continues the history of the store that has `identifiers`."""
    last = max(identifiers, default=0)
    if manifest.revision <= last:
        return False
    return not last or file.read_row(IDENTIFIER_PREFIX + format_number(last)) in (None, identifiers[last])


def _read_all_rows(connection: sqlite3.Connection) -> dict[str, bytes | None]:
    """Read the ranges between `OMITTED_PREFIXES`, so that the omitted rows cost nothing."""
    omitted = sorted(prefix.encode() for prefix in OMITTED_PREFIXES)
    ranges = zip([b"", *(prefix + b"\xff" for prefix in omitted)], [*omitted, b"\xff"], strict=True)
    query = "SELECT key, value FROM entries WHERE key >= ? AND key < ?"
    return {key.decode(): value for bounds in ranges for key, value in connection.execute(query, bounds)}


class MirrorWriter:
    """`track_commit` runs on the store's commit thread, and `write_copy` on one mirror thread at a time."""

    def __init__(
        self, directory: OperatorDirectory, operator: str, key: bytes, mirror_directory: Path
    ) -> None:
        self._directory = directory
        self._file = MirrorFile(mirror_directory / format_file_name(operator, key), key)
        self._commit_lock = threading.Lock()
        self._changed_keys: set[str] | None = None
        """The keys committed since the last snapshot. None if the next copy is whole."""
        self._write_id = b""
        self._files: dict[str, bytes] = {}

    @contextlib.contextmanager
    def track_commit(self, keys: Iterable[str]) -> Iterator[None]:
        with self._commit_lock:
            if self._changed_keys is not None:
                self._changed_keys.update(key for key in keys if not key.startswith(OMITTED_PREFIXES))
            yield

    def write_copy(self) -> SecondCopy:
        """Make everything that the store has committed durable in the mirror."""
        try:
            self._create_directory()
            try:
                return self._write_snapshot()
            except DamagedMirrorError as error:
                self._set_aside(str(error))
                return self._write_snapshot()
        except BaseException:
            with self._commit_lock:
                self._changed_keys = None
            raise

    def _create_directory(self) -> None:
        """Create the mirror directory at its first use. Later, a missing one means an unmounted disk."""
        directory, marker = self._file.path.parent, self._directory.path / _USED_DIRECTORY_FILE
        if not (self._write_id or (marker.exists() and marker.read_bytes() == bytes(directory))):
            directory.mkdir(mode=0o700, parents=True, exist_ok=True)
            sync_path(directory.parent)
            write_private_file(marker, bytes(directory))

    def _set_aside(self, reason: str) -> None:
        logger.warning("mirror set aside", extra={"kept_as": str(self._file.set_aside()), "reason": reason})

    def _write_snapshot(self) -> SecondCopy:
        file, manifest = self._file, self._file.read_manifest()
        rows, identifiers, is_whole = self._read_store(
            manifest is None or manifest.write_id != self._write_id
        )
        if manifest is not None and not _is_contained(manifest, identifiers):
            if is_ahead(file, manifest, identifiers):
                file.read_content()  # No restart could restore a damaged file, so that one is set aside.
                raise StorageError(
                    f"it holds revision {manifest.revision}, which the store lacks; restart the agent, "
                    "which then restores that revision"
                )
            self._set_aside(f"the store does not descend from its revision {manifest.revision}")
            return self._write_snapshot()
        revision, files = max(identifiers, default=0), read_credential_files(self._directory)
        manifest = Manifest(os.urandom(16), revision, identifiers.get(revision, b""))
        file.write_rows(rows, files if is_whole or files != self._files else {}, manifest, is_whole)
        self._write_id, self._files = manifest.write_id, files
        is_same_disk = file.path.stat().st_dev == self._directory.store_path.stat().st_dev
        return SecondCopy("mirror", str(file.path), revision, time.time(), is_same_disk)

    def _read_store(self, is_whole: bool) -> tuple[dict[str, bytes | None], dict[int, bytes], bool]:
        """Return the rows to copy, the identifiers, and whether those rows are the whole store."""
        with open_existing(self._directory.store_path) as connection:
            store = DatabaseReader(connection)
            with self._commit_lock:  # The snapshot has exactly the commits whose keys are taken.
                connection.execute("BEGIN")
                identifiers = read_identifiers(store)
                keys, self._changed_keys = self._changed_keys, set()
            if is_whole or keys is None:
                return _read_all_rows(connection), identifiers, True
            return {key: store.get(key) for key in keys}, identifiers, False
