"""The check that a copy of a store passes before it replaces another, and the order of two copies."""

import sqlite3
from collections.abc import Mapping
from functools import cached_property
from pathlib import Path
from typing import Self

from msgspec import msgpack

from chanmesh.agent import backup_checks as checks
from chanmesh.agent.store import DamagedStoreError, read_store_owner
from chanmesh.agent.store_checksum import (
    COOPERATIVE_KEY,
    contains_commit,
    has_valid_checksum,
    parse_checksum,
    read_summed_rows,
)
from chanmesh.clearance import rows as clearance_rows
from chanmesh.core.agent import Agent
from chanmesh.core.recovery.states import Suspect
from chanmesh.core.transaction import IndexedRows
from chanmesh.migration.store import ConvertedStore

MAX_SCANNED_BYTES = 64 * 2**20
"""A larger store mostly holds the logs of searches, so only the pages of the summed rows are checked."""


class StoreCopy:
    """The rows of a store, a mirror or a backup, without those of searches."""

    def __init__(self, operator: str, rows: Mapping[str, bytes]) -> None:
        """Raise `DamagedStoreError` unless `rows` match their checksum."""
        if not has_valid_checksum(rows):
            raise DamagedStoreError("the store's rows do not match their checksum")
        self.operator = operator
        self.rows = rows
        self.checksum = parse_checksum(rows)

    @classmethod
    def read_from(cls, connection: sqlite3.Connection, path: Path, is_loaded: bool = True) -> Self:
        """Check the store or backup at `path`. With `is_loaded`, an agent must also load it."""
        with checks.report_damage("the store"):
            query = "SELECT page_count * page_size FROM pragma_page_count, pragma_page_size"
            operator = read_store_owner(connection, path)
            if connection.execute(query).fetchone()[0] <= MAX_SCANNED_BYTES:
                checks.check_integrity(connection, path)
            copy = cls(operator, read_summed_rows(connection))
        if is_loaded or copy.checksum is None:
            copy.agent = checks.load_agent(connection, path)
        return copy

    @cached_property
    def agent(self) -> Agent:
        with checks.report_damage("the store"):
            return Agent(self.operator, ConvertedStore(IndexedRows(self.rows)))

    @property
    def may_lack_saves(self) -> bool:
        """Whether the copy knows that its document may not be the operator's last."""
        state = self.agent.store_state
        return self.agent.needs_replacement or (isinstance(state, Suspect) and state.lacks_revision)

    def check_owner(self, operator: str, cooperative_id: bytes | None) -> None:
        if self.operator != operator:
            raise DamagedStoreError(f"the store is that of {self.operator!r}, expected {operator!r}")
        if cooperative_id and self.rows.get(COOPERATIVE_KEY, cooperative_id) != cooperative_id:
            raise DamagedStoreError("the store and the credentials name different cooperatives")

    def contains(self, other: "StoreCopy") -> bool:
        """Return whether this copy has everything that `other` has."""
        if other.checksum is not None:
            return contains_commit(self.rows, other.checksum)
        agent, earlier = self.agent, other.agent  # Up to 0.7.0, no commit was counted.
        header, earlier_header = self._load_clearance_header(), other._load_clearance_header()
        return (
            agent.saved_revision >= earlier.saved_revision
            and agent.applied_epoch >= earlier.applied_epoch
            and header.version >= earlier_header.version
            and header.sequence >= earlier_header.sequence
            and self.has_last_save_of(other)
            and checks.find_differing_revision(earlier, agent) is None
        )

    def _load_clearance_header(self) -> clearance_rows.Header:
        """Release 0.7.0 raised its `version` at each change of a cell's claims."""
        data = self.rows.get(clearance_rows.HEADER_KEY)
        with checks.report_damage("the store"):
            return msgpack.decode(data, type=clearance_rows.Header) if data else clearance_rows.Header()

    def has_last_save_of(self, other: "StoreCopy") -> bool:
        return self.agent.revisions.descends_from(other.agent.revisions.saved)
