"""The time and the initiators of each epoch, which the registry keeps for over a year.

Each epoch writes one row. Those rows are packed into compressed pages, which only a lookup decodes.
"""

import zlib
from bisect import bisect_right
from collections.abc import Callable, Mapping
from itertools import groupby

from msgspec import Struct
from msgspec.msgpack import decode, encode

from chanmesh.core.leader.status import EpochKind, EpochSummary, Verdict
from chanmesh.core.transaction import MemoryRows, Table, Transaction
from chanmesh.errors import ConflictError

RETENTION_S = 400 * 86_400
MAX_ARCHIVE_BYTES = 64 << 20
"""Every replica that may lead holds the registry in memory."""
MAX_PAGE_EPOCH_COUNT = 256
MAX_PAGE_NAME_COUNT = 10_000


class CommittedAttempt(Struct, frozen=True):
    initiators: tuple[str, ...]
    """The members that started the attempt, or whose revision it put into force."""
    retuned: tuple[str, ...]
    """The other members whose channels it changed."""


class EpochRecord(Struct, frozen=True):
    epoch: int
    time: float
    """When it was decided, in seconds since 1970 by the leader's clock."""
    kind: EpochKind
    verdict: Verdict
    attempts: tuple[CommittedAttempt, ...]
    """The attempts that it commits. They are independent of each other."""
    refuted: tuple[str, ...]
    """The members whose revision it refutes. Earlier refutations that still stand are not listed."""
    removed: tuple[str, ...]
    """The members that it takes out of force, because they left or were revoked."""


class _Row(Struct, frozen=True, array_like=True, gc=False):
    """An `EpochRecord` as it is stored."""

    epoch: int
    time_s: int
    kind: EpochKind
    verdict: Verdict
    attempts: list[tuple[list[str], list[str]]]
    refuted: list[str]
    removed: list[str]

    def count_names(self) -> int:
        return len(self.refuted) + len(self.removed) + sum(len(a) + len(b) for a, b in self.attempts)

    def build_record(self) -> EpochRecord:
        def sort_names(names: list[str]) -> tuple[str, ...]:
            return tuple(sorted(names))

        attempts = tuple(CommittedAttempt(*map(sort_names, each)) for each in self.attempts)
        lists = sort_names(self.refuted), sort_names(self.removed)
        return EpochRecord(self.epoch, float(self.time_s), self.kind, self.verdict, attempts, *lists)


class _Page(Struct, frozen=True, array_like=True, gc=False):
    latest_time_s: int
    compressed_rows: bytes

    def decode_rows(self) -> list[_Row]:
        return decode(zlib.decompress(self.compressed_rows), type=list[_Row])


class EpochArchive:
    def __init__(self, transaction: Transaction, wall_clock: Callable[[], float]) -> None:
        self._wall_clock = wall_clock
        self._pages = Table(transaction, "archive/page/", int, _Page)
        """The archive's pages, keyed by their first epoch."""
        self._rows = Table(transaction, "archive/row/", int, _Row)
        self._page_bytes = sum(len(page.compressed_rows) for page in self._pages.values())
        self._name_count = sum(row.count_names() for row in self._rows.values())
        self._open_attempts: list[tuple[list[str], list[str]]] = []

    def add_attempt(self, initiators: list[str], retuned: list[str]) -> None:
        if initiators or retuned:
            self._open_attempts.append((initiators, retuned))

    def close_epoch(self, summary: EpochSummary, refuted: list[str], removed: list[str]) -> None:
        attempts, self._open_attempts = self._open_attempts, []
        time_s = int(self._wall_clock())
        row = _Row(summary.epoch, time_s, summary.kind, summary.verdict, attempts, refuted, removed)
        self._rows.put(row.epoch, row)
        self._name_count += row.count_names()
        if len(self._rows) >= MAX_PAGE_EPOCH_COUNT or self._name_count >= MAX_PAGE_NAME_COUNT:
            self._pack_rows()
            self._delete_old_pages(time_s)

    def _pack_rows(self) -> None:
        self._add_page(list(self._rows.values()))
        self._rows.remove(*self._rows)
        self._name_count = 0

    def _add_page(self, rows: list[_Row]) -> None:
        page = _Page(max(row.time_s for row in rows), zlib.compress(encode(rows), 1))
        self._pages.put(rows[0].epoch, page)
        self._page_bytes += len(page.compressed_rows)

    def merge_records(self, other: "EpochArchive") -> None:
        """Add the records of `other`, which is an earlier, a later or a diverged copy of this archive."""
        common = [epoch for epoch, page in self._pages.items() if other._pages.get(epoch) == page]
        rows = other._unpack_rows(set(common)) | (own := self._unpack_rows(set(common)))
        if len(rows) == len(own):
            return
        self._pages.remove(*self._pages.keys() - common)
        self._rows.remove(*self._rows)
        for _, group in groupby(sorted(rows), lambda epoch: bisect_right(common, epoch)):
            run = [rows[epoch] for epoch in group]
            for start in range(0, len(run), MAX_PAGE_EPOCH_COUNT):
                self._add_page(run[start : start + MAX_PAGE_EPOCH_COUNT])

    def _unpack_rows(self, omitted_pages: set[int]) -> dict[int, _Row]:
        pages = (page for epoch, page in self._pages.items() if epoch not in omitted_pages)
        return {row.epoch: row for page in pages for row in page.decode_rows()} | self._rows

    def _delete_old_pages(self, time_s: int) -> None:
        """Age deletes one page for each new one, so a clock that jumps ahead cannot empty the archive."""
        is_expired = next(iter(self._pages.values())).latest_time_s < time_s - RETENTION_S
        while len(self._pages) > 1 and (is_expired or self._page_bytes > MAX_ARCHIVE_BYTES):
            first_epoch, page = next(iter(self._pages.items()))
            self._pages.remove(first_epoch)
            self._page_bytes -= len(page.compressed_rows)
            is_expired = False

    def find_last_epoch(self) -> int | None:
        last_page = [self._pages[max(self._pages)].decode_rows()[-1].epoch] if self._pages else []
        return max((*last_page, *self._rows), default=None)

    def find_record(self, epoch: int) -> EpochRecord:
        """`epoch` must be decided. Raise ConflictError if the archive does not have it."""
        row = self._rows.get(epoch)
        if row is None and (first_epoch := max(filter(epoch.__ge__, self._pages), default=0)):
            rows = self._pages[first_epoch].decode_rows()
            row = next((each for each in rows if each.epoch == epoch), None)
        if row is None:
            oldest = next(iter(self._pages or self._rows), None)
            extent = "is empty" if oldest is None else f"starts at epoch {oldest}"
            raise ConflictError(f"epoch {epoch} is not in the archive, which {extent}")
        return row.build_record()


def merge_archives(rows: Mapping[str, bytes], other: Mapping[str, bytes]) -> dict[str, bytes | None]:
    """Return the writes that add the records in the core's rows `other` to its `rows`."""
    transaction = Transaction(MemoryRows(rows))
    EpochArchive(transaction, float).merge_records(EpochArchive(Transaction(MemoryRows(other)), float))
    return transaction.take_writes()


def has_last_record(rows: Mapping[str, bytes], other: Mapping[str, bytes]) -> bool:
    """Return whether the core's `rows` continue the archive in its rows `other`."""
    own, earlier = (EpochArchive(Transaction(MemoryRows(each)), float) for each in (rows, other))
    if (epoch := earlier.find_last_epoch()) is None:
        return True
    try:
        return own.find_record(epoch) == earlier.find_record(epoch)
    except ConflictError:
        return False
