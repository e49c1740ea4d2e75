"""Bounds the disk space of one attempt's derivation log.

An audit needs every step of a proof, and no agent knows which of its nogoods the others have used, so no row
can be deleted before the attempt ends. A search therefore pauses while its rows exceed an allowance. That
grows by a constant each time the attempt's age doubles, so every finite proof fits in the end.
While the disk has spare space, an extra allowance lets a search run for ten minutes without a pause.
"""

from collections.abc import Mapping
from math import exp2

import msgspec

from chanmesh.search.interface import Load
from chanmesh.search.options import SearchOptions

_ROW_KEY = "log-size"
_ROW_OVERHEAD_BYTES = 256
"""The key, its index entry and the unused space of a page."""
_STORED_UNIT_BYTES = 2**18
"""A restart forgets at most this much of each size."""
_DISK_CHECK_INTERVAL_S = 1.0


class _Usage(msgspec.Struct, array_like=True):
    space_bytes: int = 0
    other_bytes: int = 0
    age_s: float = 0.0


class LogBudget:
    """The concurrent spaces have an allowance of their own, so they cannot take that of backtracking."""

    def __init__(self, options: SearchOptions, saved: Mapping[str, bytes], load: Load | None) -> None:
        self._options = options
        self._load = load
        self._extra_bytes = 0
        self._next_disk_check_age_s = 0.0
        self._usage = msgspec.msgpack.decode(saved[_ROW_KEY], type=_Usage) if _ROW_KEY in saved else _Usage()
        self._started_at: float | None = None

    def record_time(self, now: float) -> None:
        if self._started_at is None:
            self._started_at = now - self._usage.age_s
        self._usage.age_s = now - self._started_at

    def record_row(self, row: bytes, is_space: bool, writes: dict[str, bytes | None]) -> None:
        usage, size = self._usage, len(row) + _ROW_OVERHEAD_BYTES
        usage.space_bytes += size * is_space
        usage.other_bytes += size * (not is_space)
        if (usage.space_bytes + usage.other_bytes) % _STORED_UNIT_BYTES < size:
            writes[_ROW_KEY] = msgspec.msgpack.encode(usage)

    def compute_pause_s(self, is_space: bool) -> float:
        """Return how long the spaces, or else backtracking, must wait before the next call, or 0."""
        usage, options = self._usage, self._options
        size = usage.space_bytes if is_space else 2 * usage.other_bytes
        if self._load is None or size <= options.log_allowance_bytes:
            return self._compute_delay_s(size)
        if usage.age_s >= self._next_disk_check_age_s:
            self._next_disk_check_age_s = usage.age_s + _DISK_CHECK_INTERVAL_S
            self._extra_bytes = options.extra_log_allowance_bytes if self._load.has_spare_disk_space() else 0
        return min(self._compute_delay_s(size - self._extra_bytes), _DISK_CHECK_INTERVAL_S)

    def _compute_delay_s(self, size: int) -> float:
        """Return the time until the growing allowance reaches `size`."""
        options = self._options
        ratio = size / options.log_allowance_bytes
        return max(0.0, options.log_doubling_age_s * (exp2(min(ratio - 1, 64)) - 1) - self._usage.age_s)
