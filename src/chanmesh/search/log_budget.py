"""Bounds the disk space of one attempt's derivation log.

An audit needs every step of a proof, and no agent knows which of its nogoods the others have used, so no row
can be deleted before the attempt ends. A search therefore pauses while its rows exceed an allowance. That
grows by a constant each time the attempt's age doubles, so every finite proof fits in the end.
"""

from collections.abc import Mapping
from math import exp2

import msgspec

from chanmesh.search.options import SearchOptions

_ROW_KEY = "log-size"
_ROW_OVERHEAD_BYTES = 256
"""The key, its index entry and the unused space of a page."""
_STORED_UNIT_BYTES = 2**18
"""A restart forgets at most this much of each size."""


class _Usage(msgspec.Struct, array_like=True):
    space_bytes: int = 0
    other_bytes: int = 0
    age_s: float = 0.0


class LogBudget:
    """The concurrent spaces have an allowance of their own, so they cannot take that of backtracking."""

    def __init__(self, options: SearchOptions, saved: Mapping[str, bytes]) -> None:
        self._options = options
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
        """Return how long the spaces, or else backtracking, must wait before the next nogood."""
        usage, options = self._usage, self._options
        ratio = (usage.space_bytes if is_space else 2 * usage.other_bytes) / options.log_allowance_bytes
        return max(0.0, options.log_doubling_age_s * (exp2(min(ratio - 1, 64)) - 1) - usage.age_s)
