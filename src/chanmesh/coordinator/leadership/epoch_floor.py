"""The lowest epoch number of a term, which no rollback of the coordinator's disks can repeat.

A coordinator cannot tell that all its files are an old copy, but its clock has still advanced. The floor
counts the milliseconds since the cooperative was created, and a leader decides at most one epoch in each.
The floor therefore exceeds the epochs of all earlier terms, including those that the disks have lost.
If the epochs are ahead of the clock, a stored offset keeps the floor above them.
"""

from collections.abc import Mapping

from chanmesh.coordinator.leadership.tables import Table

MAX_EPOCHS_PER_S = 1_000

_CLOCK_CORRECTION_MARGIN = 1_000_000
"""A clock that went back does not measure the lost time, so the floor also skips this many epochs."""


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

    def continue_from(self, epoch: int, now: float) -> int:
        """Like `advance_past`, without a margin: this term has reached `epoch`, and no time is lost."""
        if (offset := epoch + 1 - self._count_elapsed(now)) > self._table.get("offset", 0):
            self._table["offset"] = offset
        return self.advance_past(epoch, now)

    def _count_elapsed(self, now: float) -> int:
        return int(max(now - self._created_at, 0) * MAX_EPOCHS_PER_S) + 1
