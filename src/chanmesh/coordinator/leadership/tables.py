"""Typed views of the registry's rows. A row's key is its table's name, a slash and its key in the table."""

from collections.abc import Callable, ItemsView, Iterator, Mapping, MutableMapping
from sys import intern
from typing import TypeVar

import msgspec

from chanmesh.core.leader.rows import CORE_PREFIX
from chanmesh.core.transaction import IndexedRows

Row = TypeVar("Row")

INVITATION_TABLE = "invitation"
MEMBER_TABLE = "member"
REMOVAL_TABLE = "removal"
REVOCATION_TABLE = "revocation"


def select_core_rows(stored: Mapping[str, bytes]) -> dict[str, bytes]:
    return {key[len(CORE_PREFIX) :]: row for key, row in stored.items() if key.startswith(CORE_PREFIX)}


def split_core_rows(stored: Mapping[str, bytes]) -> tuple[dict[str, bytes], IndexedRows]:
    """Return the core's rows and the others."""
    core_rows, other_rows = {}, {}
    for key, row in stored.items():
        if (core_key := key.removeprefix(CORE_PREFIX)) != key:
            core_rows[core_key] = row
        else:
            other_rows[key] = row
    return core_rows, IndexedRows(other_rows)


def apply_writes(stored: Mapping[str, bytes], writes: Mapping[str, bytes | None]) -> Mapping[str, bytes]:
    return {key: row for key, row in {**stored, **writes}.items() if row is not None} if writes else stored


class Table(MutableMapping[str, Row]):
    """Holds one table in memory, and records every change in `writes` for the next commit."""

    def __init__(
        self, name: str, row_type: type[Row], stored: Mapping[str, bytes], writes: dict[str, bytes | None]
    ) -> None:
        self._prefix = prefix = f"{name}/"
        self._writes = writes
        self.on_change: Callable[[str], object] | None = None
        """Gets the key of each row that is written or deleted."""
        decode = msgspec.msgpack.Decoder(row_type).decode
        rows = (stored if isinstance(stored, IndexedRows) else IndexedRows(stored)).scan(prefix)
        self._rows: dict[str, Row] = {intern(key[len(prefix) :]): decode(value) for key, value in rows}
        self.get = self._rows.get  # type: ignore[method-assign]

    def __getitem__(self, key: str) -> Row:
        return self._rows[key]

    def __setitem__(self, key: str, row: Row) -> None:
        if self._rows.get(key) != row:
            self._rows[key] = row
            self._record_write(key, msgspec.msgpack.encode(row))

    def __delitem__(self, key: str) -> None:
        del self._rows[key]
        self._record_write(key, None)

    def _record_write(self, key: str, data: bytes | None) -> None:
        self._writes[self._prefix + key] = data
        if self.on_change is not None:
            self.on_change(key)

    def __contains__(self, key: object) -> bool:
        return key in self._rows

    def items(self) -> ItemsView[str, Row]:
        return self._rows.items()

    def __iter__(self) -> Iterator[str]:
        return iter(self._rows)

    def __len__(self) -> int:
        return len(self._rows)
