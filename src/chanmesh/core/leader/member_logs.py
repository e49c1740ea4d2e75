"""Each member's log of what the epochs did to it.

A log is truncated once its member has applied it durably, or when it exceeds `LeaderOptions.max_log_bytes`.

A batch's entries would repeat each voter's stamp for each of its links. They leave those stamps out, and the
epoch has one table of them, which lasts as long as any of its entries.
"""

from bisect import bisect_right
from collections import Counter
from collections.abc import Mapping
from operator import attrgetter
from sys import intern

from msgspec import Struct
from msgspec.msgpack import Decoder, encode
from msgspec.structs import replace

from chanmesh.core.leader.rows import format_log_key
from chanmesh.core.leader.transaction import RegistryTransaction
from chanmesh.core.transaction import Table
from chanmesh.wire.control import LogEntry

_ROW_OVERHEAD_BYTES = 64
_LOG_PREFIX = "log/"
_get_epoch = attrgetter("epoch")


class _MemberLog(Struct, gc=False):
    entries: list[LogEntry] = []
    sizes: list[int] = []
    total_bytes: int = 0


class MemberLogs:
    def __init__(self, transaction: RegistryTransaction) -> None:
        self._transaction = transaction
        self._logs: dict[str, _MemberLog] = {}
        self.total_bytes = 0
        self._stamps = Table(transaction, "stamps/", int, dict[str, bytes])
        self._entry_counts: Counter[int] = Counter()
        """For each epoch in `_stamps`."""
        decode = Decoder(LogEntry).decode
        for key, row in transaction.store.scan(_LOG_PREFIX):
            self._add_entry(intern(key.split("/")[1]), decode(row), len(row))

    def try_share_stamps(self, epoch: int, stamps: dict[str, bytes]) -> bool:
        """Let the entries of `epoch` omit the `stamps` of joint peers. Return False if it has a table."""
        if epoch in self._stamps:
            return False
        self._stamps.put(epoch, stamps)
        return True

    def append_entry(self, operator: str, entry: LogEntry) -> int:
        """Return the size of the log."""
        self._transaction.put_encoded(format_log_key(operator, entry.epoch), row := encode(entry))
        return self._add_entry(operator, entry, len(row))

    def _add_entry(self, operator: str, entry: LogEntry, row_bytes: int) -> int:
        if (log := self._logs.get(operator)) is None:
            log = self._logs[operator] = _MemberLog()
        log.entries.append(entry)
        log.sizes.append(size := row_bytes + _ROW_OVERHEAD_BYTES)
        log.total_bytes += size
        self.total_bytes += size
        if entry.epoch in self._stamps:
            self._entry_counts[entry.epoch] += 1
        return log.total_bytes

    def find_last_epoch(self, operator: str) -> int | None:
        return None if (log := self._logs.get(operator)) is None else log.entries[-1].epoch

    def collect_last_epochs(self) -> dict[str, int]:
        return {operator: log.entries[-1].epoch for operator, log in self._logs.items()}

    def list_largest(self) -> list[str]:
        return sorted(self._logs, key=lambda operator: -self._logs[operator].total_bytes)

    def list_entries_after(self, operator: str, epoch: int) -> tuple[LogEntry, ...]:
        if (log := self._logs.get(operator)) is None or log.entries[-1].epoch <= epoch:
            return ()
        entries = log.entries[bisect_right(log.entries, epoch, key=_get_epoch) :]
        return tuple(map(self._complete_entry, entries) if self._stamps else entries)

    def _complete_entry(self, entry: LogEntry) -> LogEntry:
        if (stamps := self._stamps.get(entry.epoch)) is None:
            return entry
        return replace(entry, stamps=_select_stamps(entry, stamps) | entry.stamps)

    def truncate_log(self, operator: str, durable_epoch: int, max_bytes: int) -> int:
        """Delete the entries up to `durable_epoch`, and more until the rest fit in `max_bytes`.

        Return the epoch of the last deleted entry, or 0.
        """
        if (log := self._logs.get(operator)) is None:
            return 0
        count = last_epoch = 0
        for entry, size in zip(log.entries, log.sizes, strict=True):
            if entry.epoch > durable_epoch and log.total_bytes <= max_bytes:
                break
            count, last_epoch = count + 1, entry.epoch
            log.total_bytes -= size
            self.total_bytes -= size
            self._transaction.delete(format_log_key(operator, last_epoch))
            if last_epoch in self._stamps:
                self._entry_counts[last_epoch] -= 1
        del log.entries[:count], log.sizes[:count]
        if not log.entries:
            del self._logs[operator]
        return last_epoch

    def remove_unused_stamps(self) -> None:
        """Call it when no epoch is open."""
        for epoch in [each for each in self._stamps if not self._entry_counts[each]]:
            self._stamps.remove(epoch)
            self._entry_counts.pop(epoch, None)


def _select_stamps(entry: LogEntry, stamps: Mapping[str, bytes]) -> dict[str, bytes]:
    return {
        peer: stamp
        for joint in entry.votes.values()
        for peer in joint
        if (stamp := stamps.get(peer)) is not None
    }
