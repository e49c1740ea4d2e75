"""The lowest epoch number of a term, which no rollback of the coordinator's disks can repeat.

A coordinator cannot tell that all its files are an old copy, but its clock has still advanced. The floor
counts the milliseconds since the cooperative was created, and a leader decides at most one epoch in each.
The floor therefore exceeds the epochs of all earlier terms, including those that the disks have lost.

A clock that was ahead leaves the epochs above that floor, and the offset that records this can be lost with
the registry. One that is known to be behind therefore continues from a much higher *recovery floor*,
unless the replica's epoch marker rules that out. A later rollback to a snapshot would undo that lead.
"""

from collections.abc import Mapping
from math import isqrt

from chanmesh.coordinator.leadership.tables import Table

MAX_EPOCHS_PER_S = 1_000

_CLOCK_CORRECTION_MARGIN = 1_000_000
"""A clock that went back does not measure the lost time, so the floor also skips this many epochs."""
_RECOVERY_BASE = 10**12
"""Exceeds the ordinary floor of a clock that is 31 years ahead."""


class EpochFloor:
    """`created_at` and `now` are seconds since the Unix epoch."""

    def __init__(
        self, stored: Mapping[str, bytes], writes: dict[str, bytes | None], created_at: float
    ) -> None:
        self._table = Table("epoch-floor", int, stored, writes)
        self._created_at = created_at

    def advance_past(self, epoch: int, now: float) -> int:
        """Return the floor at `now`. If it is not above `epoch`, first store an offset for later terms."""
        elapsed_count = self._count_elapsed(now)
        if elapsed_count + self._table.get("offset", 0) <= epoch:
            self._table["offset"] = epoch + _CLOCK_CORRECTION_MARGIN - elapsed_count
        return elapsed_count + self._table.get("offset", 0)

    def get_recovery_floor(self, now: float) -> int:
        """Return the floor without an offset, plus a lead of 1 to 3 times `_RECOVERY_BASE`.

        The lead grows, to exceed a clock correction after an earlier recovery. It stays 44 years below
        `MAX_EPOCH_LEAD`, above which a leader on an older registry ignores every member.
        """
        elapsed_count = self._count_elapsed(now)
        return elapsed_count + _RECOVERY_BASE + 2 * isqrt(min(elapsed_count, _RECOVERY_BASE) * _RECOVERY_BASE)

    def continue_from(self, epoch: int, now: float) -> int:
        """Like `advance_past`, without a margin: a recovery has jumped to `epoch`, and no time is lost."""
        offset = epoch + 1 - self._count_elapsed(now)
        self._table["offset"] = max(offset, self._table.get("offset", 0))
        return self.advance_past(epoch, now)

    def _count_elapsed(self, now: float) -> int:
        return int(max(now - self._created_at, 0) * MAX_EPOCHS_PER_S) + 1
