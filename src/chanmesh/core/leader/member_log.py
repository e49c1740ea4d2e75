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

    def count_excess_entries(self, max_bytes: int) -> int:
        """Return how many of the oldest entries must go for the rest to fit in `max_bytes`."""
        count, remaining_bytes = 0, self._total_bytes
        while remaining_bytes > max_bytes:
            count, remaining_bytes = count + 1, remaining_bytes - self._sizes[count]
        return count

    def take_oldest_entries(self, count: int) -> list[LogEntry]:
        oldest = self.entries[:count]
        self._total_bytes -= sum(self._sizes[:count])
        del self.entries[:count], self._sizes[:count]
        return oldest
