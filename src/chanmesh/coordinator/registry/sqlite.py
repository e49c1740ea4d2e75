"""The registry of a single coordinator. The lease is SQLite's exclusive lock on the file."""

import asyncio
import contextlib
import os
import sqlite3
from collections.abc import Callable, Mapping, Set
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

from chanmesh.coordinator.registry.interface import (
    FORMAT_VERSION,
    WATCH_INTERVAL_S,
    DetachedRegistryError,
    Lease,
    RegistryError,
)
from chanmesh.errors import ChanmeshError
from chanmesh.files import FileIdentity, sync_path

Value = TypeVar("Value")


class SqliteRegistry:
    """Both the registry and its only lease. One thread runs every statement, in the order of the calls."""

    def __init__(self, path: Path) -> None:
        self._path = path
        try:
            path.touch(mode=0o600)
            self._database = sqlite3.connect(path, timeout=0, check_same_thread=False)
        except (OSError, sqlite3.Error) as error:
            raise ChanmeshError(f"{path}: cannot open the registry: {error}") from error
        self._resources = contextlib.ExitStack()
        self._resources.callback(self._database.close)
        try:
            self._prepare_database()
            directory_descriptor = os.open(path.parent, os.O_RDONLY)
            self._resources.callback(os.close, directory_descriptor)
            self._identity = FileIdentity(path, directory_descriptor, self._resources)
            self._identity.record_wal_inode()
        except (OSError, sqlite3.Error, ValueError) as error:
            self._resources.close()
            is_locked = getattr(error, "sqlite_errorcode", None) == sqlite3.SQLITE_BUSY
            reason = "a running coordinator holds it" if is_locked else error
            raise ChanmeshError(f"{path}: cannot open the registry: {reason}") from error
        self._executor = ThreadPoolExecutor(1, thread_name_prefix="registry")

    def _prepare_database(self) -> None:
        execute = self._database.execute
        # In this mode SQLite keeps the lock of the first write until the connection closes.
        execute("PRAGMA locking_mode = EXCLUSIVE")
        execute("PRAGMA journal_mode = WAL")
        execute("PRAGMA synchronous = FULL")
        execute("PRAGMA fullfsync = ON")
        (version,) = execute("PRAGMA user_version").fetchone()
        if version not in (0, FORMAT_VERSION):
            raise ValueError(f"format version is {version}, expected {FORMAT_VERSION}")
        execute(
            "CREATE TABLE IF NOT EXISTS entries (key TEXT PRIMARY KEY, value BLOB NOT NULL) WITHOUT ROWID"
        )
        execute(f"PRAGMA user_version = {FORMAT_VERSION}")
        # After a failed fsync, a log's frames can be readable without being on disk, and a later fsync skips
        # them. Commits appended to that log would not survive a power loss.
        execute("PRAGMA wal_checkpoint(TRUNCATE)")
        sync_path(self._path.parent)

    async def elect_leader(self, address: str) -> Lease | str:
        return self

    async def find_leader(self) -> str | None:
        return None

    async def preload_rows(self) -> None:
        pass

    async def is_lease_stale(self, address: str) -> bool:
        return False

    async def depose_leader(self, address: str) -> None:
        """The file lock ends with its holder's process."""

    async def watch_reachability(self, on_reached: Callable[[], None]) -> None:
        """No other process can change the file while this one holds its lock."""
        while True:
            on_reached()
            await asyncio.sleep(WATCH_INTERVAL_S)

    def list_connections(self) -> frozenset[int]:
        """The one connection lasts as long as this process."""
        return frozenset([0])

    def is_sufficient(self, connections: Set[int]) -> bool:
        return bool(connections)

    async def probe_connections(self, connections: Set[int] | None) -> bool:
        return connections is None or self.is_sufficient(connections)

    async def report_leaderless(self, address: str, operator_count: int) -> None:
        """There is no other replica to tell."""

    async def list_leaderless(self) -> dict[str, int]:
        return {}

    async def close(self) -> None:
        await self._run(self._resources.close)
        self._executor.shutdown()

    async def read_rows(self) -> dict[str, bytes]:
        return await self._run(lambda: dict(self._database.execute("SELECT key, value FROM entries")))

    async def commit(self, writes: Mapping[str, bytes | None]) -> None:
        await self._run(lambda: self._write_rows(writes))

    async def confirm(self) -> None:
        """The file lock lasts as long as the process, so no later lease can exist."""

    async def keep_alive(self) -> None:
        await asyncio.Event().wait()

    async def release(self) -> None:
        """The file lock is released by `close`."""

    def _write_rows(self, writes: Mapping[str, bytes | None]) -> None:
        # sqlite3 releases the GIL around each statement, and taking it back from a busy event loop costs
        # up to 5 ms. Rows are therefore written many per statement, within SQLite's 999 parameters.
        deleted = [key for key, value in writes.items() if value is None]
        inserted = [each for key in sorted(writes) if (row := writes[key]) is not None for each in (key, row)]
        with self._database:
            for start in range(0, len(deleted), 998):
                keys = deleted[start : start + 998]
                self._database.execute(
                    f"DELETE FROM entries WHERE key IN ({','.join('?' * len(keys))})", keys
                )
            for start in range(0, len(inserted), 998):
                fields = inserted[start : start + 998]
                placeholders = ",".join(["(?,?)"] * (len(fields) // 2))
                self._database.execute(f"INSERT OR REPLACE INTO entries VALUES {placeholders}", fields)
        self._check_file_identity()

    def _check_file_identity(self) -> None:
        if self._identity.is_unchanged():
            return
        # This completes the open database, and empties a WAL file that SQLite would apply to another one.
        with contextlib.suppress(sqlite3.Error):
            self._database.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        raise DetachedRegistryError(
            f"{self._path} or its WAL file was deleted or replaced while the coordinator ran; "
            "restore a backup if the registry is lost, and restart the coordinator"
        )

    async def _run(self, function: Callable[[], Value]) -> Value:
        try:
            return await asyncio.get_running_loop().run_in_executor(self._executor, function)
        except (OSError, sqlite3.Error) as error:
            raise RegistryError(f"{self._path}: {error}") from error
