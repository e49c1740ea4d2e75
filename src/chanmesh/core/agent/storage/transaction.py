"""The writes that an agent's components accumulate during one step."""

from collections.abc import Iterator
from typing import TypeVar

from msgspec.msgpack import decode, encode

from chanmesh.core.io import AgentOutput, StoreReader

T = TypeVar("T")


class Transaction:
    __slots__ = ("_deleted_prefixes", "_writes", "delays_report", "needs_sync", "store")

    def __init__(self, store: StoreReader) -> None:
        self.store = store
        self._writes: dict[str, object] = {}
        """None deletes. Rows are encoded when the step ends, so one that it replaces costs nothing."""
        self._deleted_prefixes: list[str] = []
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

    def move_to(self, output: AgentOutput) -> None:
        output.needs_sync, self.needs_sync = self.needs_sync, False
        self.delays_report = False
        if self._writes:
            output.writes = {key: None if row is None else encode(row) for key, row in self._writes.items()}
            self._writes = {}
        if self._deleted_prefixes:
            output.deleted_prefixes, self._deleted_prefixes = self._deleted_prefixes, []
