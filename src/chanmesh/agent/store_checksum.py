"""The checksum of a store's rows, which also orders the copies of one store.

SQLite checks no value. So each commit updates a sum of the rows' CRCs, and counts itself in the *run* that
began when the store was opened. A store keeps the last count of each earlier run. A copy therefore has all
commits of another one exactly if it knows that copy's run and count.
"""

import os
import sqlite3
import zlib
from collections.abc import Iterable, Mapping

from msgspec import DecodeError, Struct, msgpack

CHECKSUM_KEY = "checksum"
RUN_PREFIX = "checksum/"
COOPERATIVE_KEY = "cooperative"
TOMBSTONE_PREFIX = "tombstone/"
OMITTED_PREFIXES = ("attempt/", "joined/", TOMBSTONE_PREFIX)
"""The rows of searches, which can have gigabytes and are recomputed. No checksum or mirror has them."""
_UNSUMMED_KEYS = (CHECKSUM_KEY, COOPERATIVE_KEY)
_RUN_ID_BYTES = 8


class Checksum(Struct, frozen=True, array_like=True, gc=False):
    run_id: bytes
    commit_count: int
    total: int
    """The sum of the CRCs of the rows, and of the CRC of the two fields above."""


def _compute_crc(key: str, value: bytes) -> int:
    return zlib.crc32(value, zlib.crc32(key.encode()))


def _compute_crcs(rows: Mapping[str, bytes]) -> dict[str, int]:
    return {key: _compute_crc(key, value) for key, value in rows.items() if key not in _UNSUMMED_KEYS}


def _build_checksum(run_id: bytes, commit_count: int, row_total: int) -> Checksum:
    return Checksum(run_id, commit_count, row_total + _compute_crc(str(commit_count), run_id))


def read_summed_rows(connection: sqlite3.Connection) -> dict[str, bytes]:
    """Read the ranges between `OMITTED_PREFIXES`, so that the omitted rows cost nothing."""
    omitted = sorted(prefix.encode() for prefix in OMITTED_PREFIXES)
    ranges = zip([b"", *(prefix + b"\xff" for prefix in omitted)], [*omitted, b"\xff"], strict=True)
    select = "SELECT CAST(key AS BLOB), CAST(value AS BLOB) FROM entries WHERE key >= ? AND key < ?"
    tombstones = TOMBSTONE_PREFIX.encode()
    bounds = [*(each for pair in ranges for each in pair), tombstones, tombstones + b"\xff"]
    found = connection.execute(" UNION ALL ".join([select] * (len(bounds) // 2)), bounds).fetchall()
    rows = {(key or b"").decode(errors="replace"): value or b"" for key, value in found}
    deleted = tuple(key.removeprefix(TOMBSTONE_PREFIX) for key in rows if key.startswith(TOMBSTONE_PREFIX))
    return {key: value for key, value in rows.items() if not key.startswith((TOMBSTONE_PREFIX, *deleted))}


def parse_checksum(rows: Mapping[str, bytes]) -> Checksum | None:
    """Return None if the row is damaged, or absent as in a store of 0.7.0 or one without a commit."""
    try:
        return msgpack.decode(rows.get(CHECKSUM_KEY, b""), type=Checksum)
    except DecodeError:
        return None


def _is_valid(rows: Mapping[str, bytes], row_total: int) -> bool:
    if (stored := parse_checksum(rows)) is None:
        return CHECKSUM_KEY not in rows
    return stored == _build_checksum(stored.run_id, stored.commit_count, row_total)


def has_valid_checksum(rows: Mapping[str, bytes]) -> bool:
    """`rows` is a result of `read_summed_rows`. Rows without a checksum pass."""
    return _is_valid(rows, sum(_compute_crcs(rows).values()))


def contains_commit(rows: Mapping[str, bytes], commit: Checksum) -> bool:
    """Return whether the intact `rows` descend from those whose checksum is `commit`."""
    if (last := parse_checksum(rows)) is not None and last.run_id == commit.run_id:
        return last.commit_count >= commit.commit_count
    data = rows.get(RUN_PREFIX + commit.run_id.hex())
    return data is not None and msgpack.decode(data, type=int) >= commit.commit_count


def recompute_checksum(rows: Mapping[str, bytes]) -> dict[str, bytes]:
    """Return the checksum row for `rows` after a change that counts as no commit, such as a restore."""
    if (last := parse_checksum(rows)) is None:
        return {}
    row_total = sum(_compute_crcs(rows).values())
    return {CHECKSUM_KEY: msgpack.encode(_build_checksum(last.run_id, last.commit_count, row_total))}


class ChecksumTracker:
    """Has the CRC of each row of an open store, so that a commit reads no row that it replaces."""

    __slots__ = ("_crcs", "_row_total", "_run_id", "checksum", "was_damaged")

    def __init__(self, rows: Mapping[str, bytes]) -> None:
        self._crcs = _compute_crcs(rows)
        self._row_total = sum(self._crcs.values())
        self._run_id = os.urandom(_RUN_ID_BYTES)
        self.checksum = parse_checksum(rows)
        self.was_damaged = not _is_valid(rows, self._row_total)
        """The rows did not match their checksum, and no commit has replaced it since."""

    def matches_row(self, key: str, value: bytes | None) -> bool:
        """Return whether `value` is what the last commit left under `key`. A row without a CRC passes."""
        if key in _UNSUMMED_KEYS or key.startswith(OMITTED_PREFIXES):
            return True
        return self._crcs.get(key) == (None if value is None else _compute_crc(key, value))

    def matches_rows(self, rows: Mapping[str, bytes]) -> bool:
        """Return whether `rows`, a result of `read_summed_rows`, are what the last commit left."""
        return _compute_crcs(rows) == self._crcs

    def plan_commit(
        self, prefixes: Iterable[str], writes: Mapping[str, bytes | None]
    ) -> tuple[dict[str, bytes | None], dict[str, int | None]]:
        """Return the summed rows that a commit changes, with its checksum, and their new CRCs."""
        deleted = tuple(prefix for prefix in prefixes if not prefix.startswith(OMITTED_PREFIXES))
        changes: dict[str, bytes | None] = {}
        if deleted:
            changes = {key: None for key in self._crcs if key.startswith(deleted)}
        changes |= {key: value for key, value in writes.items() if not key.startswith(OMITTED_PREFIXES)}
        if not changes:
            return {}, {}
        last, commit_count = self.checksum, 1
        if self.was_damaged:  # Damaged rows descend from no copy, so they replace none.
            changes |= {key: None for key in self._crcs if key.startswith(RUN_PREFIX)}
        elif last is not None and last.run_id == self._run_id:
            commit_count = last.commit_count + 1
        elif last is not None:
            changes[RUN_PREFIX + last.run_id.hex()] = msgpack.encode(last.commit_count)
        crcs = {
            key: None if value is None else _compute_crc(key, value)
            for key, value in changes.items()
            if key not in _UNSUMMED_KEYS
        }
        row_total = self._row_total + self._sum_differences(crcs)
        changes[CHECKSUM_KEY] = msgpack.encode(_build_checksum(self._run_id, commit_count, row_total))
        return changes, crcs

    def apply_commit(self, changes: Mapping[str, bytes | None], crcs: Mapping[str, int | None]) -> None:
        """Take a result of `plan_commit` once it is durable."""
        if (data := changes.get(CHECKSUM_KEY)) is None:
            return
        self._row_total += self._sum_differences(crcs)
        for key, crc in crcs.items():
            if crc is None:
                self._crcs.pop(key, None)
            else:
                self._crcs[key] = crc
        self.checksum, self.was_damaged = msgpack.decode(data, type=Checksum), False

    def _sum_differences(self, crcs: Mapping[str, int | None]) -> int:
        return sum([(crc or 0) - self._crcs.get(key, 0) for key, crc in crcs.items()])
