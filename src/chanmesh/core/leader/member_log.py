"""What the epochs did to one member, from the oldest entry that it may not have applied durably."""

from bisect import bisect_right

from chanmesh.wire.control import LogEntry

_ROW_OVERHEAD_BYTES = 64


class MemberLog:
    __slots__ = ("_sizes", "_total_bytes", "entries")

    def __init__(self) -> None:
        self.entries: list[LogEntry] = []
        self._sizes: list[int] = []
        self._total_bytes = 0

    def append_entry(self, entry: LogEntry, encoded_bytes: int) -> None:
        self.entries.append(entry)
        self._sizes.append(encoded_bytes + _ROW_OVERHEAD_BYTES)
        self._total_bytes += self._sizes[-1]

    def count_entries_until(self, epoch: int) -> int:
        return bisect_right(self.entries, epoch, key=lambda entry: entry.epoch)

    def truncate(self, durable_epoch: int, max_bytes: int) -> list[LogEntry]:
        """Remove and return the entries up to `durable_epoch`, and more until the rest fit in `max_bytes`."""
        count = 0
        for entry, size in zip(self.entries, self._sizes, strict=True):
            if entry.epoch > durable_epoch and self._total_bytes <= max_bytes:
                break
            count, self._total_bytes = count + 1, self._total_bytes - size
        oldest = self.entries[:count]
        del self.entries[:count], self._sizes[:count]
        return oldest
