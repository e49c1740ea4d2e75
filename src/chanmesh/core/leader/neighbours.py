"""The operators that each member's revision in force shares a cell with, and the inverse of that."""

from collections import defaultdict
from collections.abc import Iterable
from sys import intern

from msgspec.msgpack import Decoder, encode

from chanmesh.core.leader.transaction import RegistryTransaction

NEIGHBOURS_PREFIX = "neighbours/"
STEP_INDEX_BYTES = 10_000
"""The rows that one step adds to the inverse. They have about 1,200 names."""
_decode_names = Decoder(tuple[str, ...]).decode


class NeighbourTable:
    """The rows stay encoded, which takes a tenth of the memory. Steps build the inverse in shares."""

    def __init__(self, transaction: RegistryTransaction, rows: dict[str, bytes]) -> None:
        """`rows` are those under `NEIGHBOURS_PREFIX`, by member."""
        self._transaction, self._rows = transaction, rows
        self._naming: defaultdict[str, list[str]] = defaultdict(list)
        self._unindexed: dict[str, bytes | None] = dict.fromkeys(rows)
        """For each member whose row `_naming` does not reflect: the row that it reflects instead."""

    def __contains__(self, operator: str) -> bool:
        return operator in self._rows

    def find_neighbours(self, operator: str) -> tuple[str, ...] | None:
        return None if (row := self._rows.get(operator)) is None else _decode_names(row)

    def set_neighbours(self, operator: str, names: tuple[str, ...] | None) -> bool:
        """None deletes the row. Return whether it has changed."""
        row, previous = None if names is None else encode(names), self._rows.get(operator)
        if row == previous:
            return False
        self._unindexed.setdefault(operator, previous)
        if row is None:
            del self._rows[operator]
            self._transaction.delete(NEIGHBOURS_PREFIX + operator)
        else:
            self._rows[operator] = row
            self._transaction.put_encoded(NEIGHBOURS_PREFIX + operator, row)
        return True

    @property
    def is_indexed(self) -> bool:
        return not self._unindexed

    def index_rows(self, max_bytes: float = STEP_INDEX_BYTES) -> None:
        naming, unindexed = self._naming, self._unindexed
        while unindexed and max_bytes > 0:
            name, previous = unindexed.popitem()
            operator, row = intern(name), self._rows.get(name)
            added: Iterable[str] = _decode_names(row) if row else ()
            if previous is not None:
                added, old = set(added), set(_decode_names(previous))
                for peer in old - added:
                    naming[peer].remove(operator)
                added -= old
            for peer in added if previous is not None else dict.fromkeys(added):
                naming[peer].append(operator)
            max_bytes -= len(row or previous or b"")

    def list_indexed_members_naming(self, operator: str) -> list[str]:
        """Return advice that is incomplete or outdated for a large table, until `is_indexed`."""
        self.index_rows()
        return sorted(self._naming.get(operator, ()))

    def list_members_naming(self, operator: str) -> list[str]:
        """Return the members that name `operator`.

        The first call completes the inverse index, which takes seconds with 100,000 members.
        """
        self.index_rows(float("inf"))
        return sorted(self._naming.get(operator, ()))
