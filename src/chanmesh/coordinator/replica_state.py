"""What a replica keeps outside the registry, so that it outlives a lost or restored one.

Every row has a rank that only grows, and of two copies of a row the one with the higher rank wins. A row is
written after the registry has committed it, so the file can lag behind an intact one but never exceed it.
"""

import asyncio
import contextlib
import logging
import sqlite3
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

import msgspec

from chanmesh.control_protocol.band_plan_file import VersionedBandPlan
from chanmesh.control_protocol.policy import VersionedSettings
from chanmesh.coordinator.directory_layout import CooperativeDirectory
from chanmesh.core.leader import DatedRevision
from chanmesh.errors import ChanmeshError, InputError
from chanmesh.migration.replica_state import delete_old_files, read_old_files
from chanmesh.net.revocations import RemovalRecord

logger = logging.getLogger(__name__)

Row = TypeVar("Row")

SAVE_INTERVAL_S = 1.0
LATEST = "latest"
"""The key in a table that has one row."""

_CREATE_TABLE = """
    CREATE TABLE IF NOT EXISTS state (name TEXT, key TEXT, value BLOB, PRIMARY KEY (name, key)) WITHOUT ROWID
"""

_Writes = dict[tuple[str, str], object]
"""The values to write, by table and key."""


class ReplicaList(NamedTuple):
    changed_at: float
    addresses: tuple[str, ...]


class StateTable(Mapping[str, Row]):
    def __init__(
        self, name: str, row_type: type[Row], get_rank: Callable[[Row], Any], unsaved: _Writes
    ) -> None:
        self.name, self.row_type = name, row_type
        self._get_rank, self._unsaved = get_rank, unsaved
        self._rows: dict[str, Row] = {}
        self.get = self._rows.get  # type: ignore[method-assign]

    def __getitem__(self, key: str) -> Row:
        return self._rows[key]

    def __iter__(self) -> Iterator[str]:
        return iter(self._rows)

    def __len__(self) -> int:
        return len(self._rows)

    def merge_rows(self, rows: Mapping[str, Row]) -> dict[str, Row]:
        """Keep those of `rows` that outrank the present ones, and return them."""
        merged = {}
        for key, row in rows.items():
            if (known := self._rows.get(key)) is None or (
                row != known and self._get_rank(row) > self._get_rank(known)
            ):
                self._rows[key] = self._unsaved[self.name, key] = merged[key] = row
        return merged


class ReplicaState:
    """`save_regularly` writes the changed rows in another thread."""

    def __init__(self, directory: CooperativeDirectory) -> None:
        self._directory = directory
        self._unsaved: _Writes = {}
        self._tables: dict[str, StateTable[Any]] = {}
        self._is_save_due = asyncio.Event()
        self._save_lock = asyncio.Lock()
        self._has_failed_save = False
        self._epochs = self._add_table("epoch", int, int)
        self._band_plans = self._add_table("band-plan", VersionedBandPlan, lambda row: row.version)
        self._settings = self._add_table("settings", VersionedSettings, lambda row: row.version)
        self.member_names = self._add_table("member", bool, bool)
        """The names that were ever taken."""
        self.generations = self._add_table("generation", int, int)
        """The revocations: for each name, the lowest generation that is still accepted."""
        self.removals = self._add_table("removal", RemovalRecord, lambda row: row)
        self.revisions = self._add_table(
            "revision", DatedRevision, lambda row: (row.epoch, row.revision.number)
        )
        """Each member's last saved revision."""
        self.replicas = self._add_table("replicas", ReplicaList, lambda row: row.changed_at)
        self.has_copied_registry = directory.has_copied_registry()
        """True until a term has committed. The registry may then lack the use of a token."""
        self._load_rows()
        self._is_new = LATEST not in self._epochs and directory.is_new()

    def _add_table(self, name: str, row_type: type[Row], get_rank: Callable[[Row], Any]) -> StateTable[Row]:
        table = self._tables[name] = StateTable(name, row_type, get_rank, self._unsaved)
        return table

    @property
    def is_first_start(self) -> bool:
        """Whether this directory shows that no leader of the cooperative has run."""
        return self._is_new and LATEST not in self._epochs

    @property
    def epoch(self) -> int:
        """The latest epoch that this replica knows to be committed."""
        return self._epochs.get(LATEST, 0)

    def record_epoch(self, epoch: int) -> None:
        if LATEST not in self._epochs:
            self.request_save()
        self._epochs.merge_rows({LATEST: epoch})
        self.has_copied_registry = False

    @property
    def band_plan(self) -> VersionedBandPlan:
        return self._band_plans.get(LATEST) or VersionedBandPlan()

    def record_band_plan(self, band_plan: VersionedBandPlan) -> None:
        if band_plan.version and self._band_plans.merge_rows({LATEST: band_plan}):
            self.request_save()

    @property
    def settings(self) -> VersionedSettings:
        return self._settings.get(LATEST) or VersionedSettings()

    def record_settings(self, settings: VersionedSettings) -> None:
        if settings.version and self._settings.merge_rows({LATEST: settings}):
            self.request_save()

    def request_save(self) -> None:
        """Write the changed rows without waiting for `SAVE_INTERVAL_S`."""
        self._is_save_due.set()

    async def save_regularly(self) -> None:
        while True:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(SAVE_INTERVAL_S):
                    await self._is_save_due.wait()
            self._is_save_due.clear()
            await asyncio.shield(self.save_changes())

    async def save_changes(self) -> None:
        """A failure is logged, because the registry has the content too. The next call repeats the write."""
        async with self._save_lock:
            if not (writes := self._unsaved.copy()):
                return
            self._unsaved.clear()
            try:
                await asyncio.to_thread(self._write_rows, writes)
            except (OSError, sqlite3.Error) as error:
                self._unsaved.update(writes | self._unsaved)
                if not self._has_failed_save:
                    logger.error("cannot save the replica's state", extra={"error": str(error)})
                self._has_failed_save = True
            else:
                self._has_failed_save = False

    def _load_rows(self) -> None:
        path = self._directory.state_path
        try:
            for name, key, value in _read_rows(path):
                table = self._tables[name]
                table.merge_rows({key: msgspec.msgpack.decode(value, type=table.row_type)})
        except (sqlite3.Error, msgspec.DecodeError, KeyError) as error:
            raise ChanmeshError(
                f"{path}: cannot load the replica's state ({error}); if the file is damaged, delete it: "
                "the leader sends its content again"
            ) from error
        self._unsaved.clear()
        for name, rows in read_old_files(self._directory.path).items():
            table = self._tables[name]
            try:
                table.merge_rows({key: msgspec.json.decode(row, type=table.row_type) for key, row in rows})
            except msgspec.DecodeError as error:
                raise InputError(
                    f"{self._directory.path}: cannot convert the rows {name!r}: {error}"
                ) from error

    def _write_rows(self, writes: _Writes) -> None:
        path = self._directory.state_path
        path.touch(mode=0o600)
        rows = [(name, key, msgspec.msgpack.encode(row)) for (name, key), row in writes.items()]
        with contextlib.closing(sqlite3.connect(path)) as database, database:
            database.execute(_CREATE_TABLE)
            database.executemany("INSERT OR REPLACE INTO state VALUES (?, ?, ?)", rows)
        delete_old_files(self._directory.path)
        if (self._epochs.name, LATEST) in writes:
            self._directory.mark_started()


def _read_rows(path: Path) -> list[tuple[str, str, bytes]]:
    if not path.exists():
        return []
    with contextlib.closing(sqlite3.connect(path)) as database:
        has_table = database.execute("SELECT 1 FROM sqlite_master").fetchone()
        return database.execute("SELECT name, key, value FROM state").fetchall() if has_table else []
