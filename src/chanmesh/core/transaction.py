"""The writes that an agent or the leader accumulates during one step, and the tables that make them."""

from bisect import bisect_left
from collections.abc import Callable, Iterator, Mapping
from typing import Any, TypeVar

from msgspec.msgpack import decode, encode

from chanmesh.core.io import AgentOutput, StoreReader, format_number

K = TypeVar("K", bound=str | int | bytes)
T = TypeVar("T")
_KEY_FORMATS: dict[type, Callable[[Any], str]] = {str: str, int: format_number, bytes: bytes.hex}


class MemoryRows(dict[str, bytes]):
    """A `StoreReader` of rows that are in memory already."""

    def scan(self, prefix: str) -> list[tuple[str, bytes]]:
        return sorted(row for row in self.items() if row[0].startswith(prefix))


class IndexedRows(MemoryRows):
    """Rows whose scans take time only for the rows that they return. Only `clear` may change them."""

    def __init__(self, rows: Mapping[str, bytes]) -> None:
        super().__init__(rows)
        self._keys = sorted(self)

    def scan(self, prefix: str) -> list[tuple[str, bytes]]:
        start = bisect_left(self._keys, prefix)
        end = bisect_left(self._keys, True, start, key=lambda key: not key.startswith(prefix))
        return [(key, self[key]) for key in self._keys[start:end]]

    def clear(self) -> None:
        super().clear()
        self._keys = []


class Transaction:
    def __init__(self, store: StoreReader) -> None:
        self.store = store
        self._writes: dict[str, object] = {}
        """None deletes. Rows are encoded when the step ends, so one that it replaces costs nothing."""
        self._deleted_prefixes: list[str] = []
        self.disclosure_rows: dict[str, object] = {}
        """See `AgentOutput.disclosure_writes`."""
        self.needs_sync = False
        self.delays_report = False
        """The agent's state report speaks of what this step writes, so it waits for the sync."""

    def load(self, key: str, row_type: type[T]) -> T | None:
        """Return the row as of this step's writes so far."""
        if (row := self._writes.get(key)) is not None:
            return decode(encode(row), type=row_type)
        is_deleted = key in self._writes or key.startswith(tuple(self._deleted_prefixes))
        data = None if is_deleted else self.store.get(key)
        return None if data is None else decode(data, type=row_type)

    def load_all(self, prefix: str, row_type: type[T]) -> Iterator[tuple[str, T]]:
        """Yield (key without `prefix`, row) in key order, without this step's writes."""
        for key, data in self.store.scan(prefix):
            yield key[len(prefix) :], decode(data, type=row_type)

    def put(self, key: str, row: object) -> None:
        self._writes[key] = row

    def delete(self, key: str) -> None:
        self._writes[key] = None

    def delete_prefix(self, prefix: str) -> None:
        self._deleted_prefixes.append(prefix)
        self._writes = {key: data for key, data in self._writes.items() if not key.startswith(prefix)}

    def require_sync(self, delays_report: bool = False) -> None:
        self.needs_sync = True
        self.delays_report = self.delays_report or delays_report

    def take_writes(self) -> dict[str, bytes | None]:
        writes, self._writes = self._writes, {}
        return {key: None if row is None else encode(row) for key, row in writes.items()}

    def take_disclosure_writes(self) -> dict[str, bytes]:
        rows, self.disclosure_rows = self.disclosure_rows, {}
        return {key: encode(row) for key, row in rows.items()}

    def move_to(self, output: AgentOutput) -> None:
        if self.disclosure_rows:
            output.disclosure_writes = self.take_disclosure_writes()
        output.writes, output.deleted_prefixes = self.take_writes(), self._deleted_prefixes
        output.needs_sync = self.needs_sync
        self._deleted_prefixes, self.needs_sync, self.delays_report = [], False, False


class Table(dict[K, T]):
    """The rows under one key prefix, loaded in key order. Only `put` and `remove` may change it."""

    __slots__ = ("_prefix", "_transaction")

    def __init__(
        self, transaction: Transaction, prefix: str, parse_key: Callable[[str], K], row_type: type[T]
    ) -> None:
        super().__init__((parse_key(key), row) for key, row in transaction.load_all(prefix, row_type))
        self._transaction = transaction
        self._prefix = prefix

    def put(self, key: K, row: T) -> None:
        self[key] = row
        self._transaction.put(self._prefix + _KEY_FORMATS[type(key)](key), row)

    def remove(self, *keys: K) -> None:
        for key in keys:
            if self.pop(key, None) is not None:
                self._transaction.delete(self._prefix + _KEY_FORMATS[type(key)](key))
