"""The cooperative's verdict for each epoch, stored as the epochs at which it changed."""

from bisect import bisect_right
from collections.abc import Iterable

UNSATISFIABLE = -1
"""A release before 0.3.0 refuted the cooperative as a whole."""
UNKNOWN = -2
"""The number was skipped, or its verdict is no longer on record."""
MAX_CHANGE_COUNT = 2_000


class VerdictTimeline:
    """A verdict is the number of revisions that the epoch refutes, `UNSATISFIABLE` or `UNKNOWN`."""

    def __init__(self, changes: Iterable[tuple[int, int]] = ()) -> None:
        self.changes = list(changes)
        """(first epoch, verdict), in order."""
        self._added_count = 0

    def get_verdict(self, epoch: int) -> int:
        index = self._count_changes(epoch)
        return self.changes[index - 1][1] if index else UNKNOWN

    def set_verdict(self, epoch: int, verdict: int) -> bool:
        """Give `verdict` to `epoch` and all later ones. Return whether that changed the timeline."""
        changes = self.changes
        if changes and changes[-1][0] <= epoch and changes[-1][1] == verdict:
            return False
        del changes[self._count_changes(epoch - 1) :]
        changes.append((epoch, verdict))
        del changes[:-MAX_CHANGE_COUNT]
        self._added_count += 1
        return True

    def take_is_half_replaced(self) -> bool:
        """Return True once for each half of `MAX_CHANGE_COUNT` changes, so that copies can be refreshed."""
        is_half_replaced = self._added_count >= MAX_CHANGE_COUNT // 2
        if is_half_replaced:
            self._added_count = 0
        return is_half_replaced

    def list_changes_after(self, epoch: int) -> tuple[tuple[int, int], ...]:
        """Return what a copy that is correct up to `epoch` lacks."""
        if not self.changes or self.changes[-1][0] <= epoch:
            return ()
        index = self._count_changes(epoch)
        return tuple(self.changes[index:]) if index else ((epoch + 1, UNKNOWN), *self.changes)

    def _count_changes(self, epoch: int) -> int:
        return bisect_right(self.changes, epoch, key=lambda change: change[0])
