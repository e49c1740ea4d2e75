"""Typed views of the registry's rows. A row's key is its table's name, a slash and its key in the table."""

from collections.abc import ItemsView, Iterator, Mapping, MutableMapping
from typing import TypeVar

import msgspec

from chanmesh.core.leader.rows import CORE_PREFIX

Row = TypeVar("Row")

INVITATION_TABLE = "invitation"
MEMBER_TABLE = "member"
REMOVAL_TABLE = "removal"
REVOCATION_TABLE = "revocation"


def select_core_rows(stored: Mapping[str, bytes]) -> dict[str, bytes]:
    return {key[len(CORE_PREFIX) :]: row for key, row in stored.items() if key.startswith(CORE_PREFIX)}


def split_core_rows(stored: Mapping[str, bytes]) -> tuple[dict[str, bytes], dict[str, bytes]]:
    """Return the core's rows and the others. Each `Table` scans all the rows that it gets."""
    return select_core_rows(stored), {
        key: row for key, row in stored.items() if not key.startswith(CORE_PREFIX)
    }


def apply_writes(stored: Mapping[str, bytes], writes: Mapping[str, bytes | None]) -> Mapping[str, bytes]:
    return {key: row for key, row in {**stored, **writes}.items() if row is not None} if writes else stored


class Table(MutableMapping[str, Row]):
    """Holds one table in memory, and records every change in `writes` for the next commit."""

    def __init__(
        self, name: str, row_type: type[Row], stored: Mapping[str, bytes], writes: dict[str, bytes | None]
    ) -> None:
        self._prefix = prefix = f"{name}/"
        self._writes = writes
        self.change_count = 0
        decode = msgspec.msgpack.Decoder(row_type).decode
        self._rows: dict[str, Row] = {
            key.removeprefix(prefix): decode(value) for key, value in stored.items() if key.startswith(prefix)
        }

    def __getitem__(self, key: str) -> Row:
        return self._rows[key]

    def __setitem__(self, key: str, row: Row) -> None:
        if self._rows.get(key) != row:
            self._rows[key] = row
            self.change_count += 1
            self._writes[self._prefix + key] = msgspec.msgpack.encode(row)

    def __delitem__(self, key: str) -> None:
        del self._rows[key]
        self.change_count += 1
        self._writes[self._prefix + key] = None

    def __contains__(self, key: object) -> bool:
        return key in self._rows

    def items(self) -> ItemsView[str, Row]:
        return self._rows.items()

    def __iter__(self) -> Iterator[str]:
        return iter(self._rows)

    def __len__(self) -> int:
        return len(self._rows)
