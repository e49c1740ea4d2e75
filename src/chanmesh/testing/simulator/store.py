"""An agent's disk: a key-value store that can lose its unsynced transactions."""

from collections.abc import Iterable, Mapping
from random import Random


class SimulatedStore:
    def __init__(self, rows: Mapping[str, bytes] | None = None) -> None:
        self.rows = dict(rows or {})
        self._undo_logs: list[list[tuple[str, bytes | None]]] = []

    def get(self, key: str) -> bytes | None:
        return self.rows.get(key)

    def scan(self, prefix: str) -> Iterable[tuple[str, bytes]]:
        return sorted(row for row in self.rows.items() if row[0].startswith(prefix))

    def write(self, deleted_prefixes: list[str], writes: Mapping[str, bytes | None]) -> None:
        """Apply one transaction, which is visible at once and durable after `sync`."""
        rows = self.rows
        undo_log: list[tuple[str, bytes | None]] = []
        if deleted_prefixes:
            prefixes = tuple(deleted_prefixes)
            undo_log += [(key, rows.pop(key)) for key in [key for key in rows if key.startswith(prefixes)]]
        for key, value in writes.items():
            if value is None:
                undo_log.append((key, rows.pop(key, None)))
            else:
                undo_log.append((key, rows.get(key)))
                rows[key] = value
        self._undo_logs.append(undo_log)

    def sync(self) -> None:
        self._undo_logs.clear()

    @property
    def unsynced_count(self) -> int:
        return len(self._undo_logs)

    def roll_back(self) -> None:
        """Undo the newest unsynced transaction."""
        for key, value in reversed(self._undo_logs.pop()):
            if value is None:
                self.rows.pop(key, None)
            else:
                self.rows[key] = value

    def lose_unsynced(self, random: Random) -> int:
        """Roll back a random suffix of the unsynced transactions, and return its length."""
        lost_count = random.choice([self.unsynced_count, random.randint(0, self.unsynced_count)])
        for _ in range(lost_count):
            self.roll_back()
        self.sync()
        return lost_count
