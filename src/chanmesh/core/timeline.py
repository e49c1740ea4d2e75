"""The cooperative's verdict for each epoch, stored as the epochs at which it changed."""

from bisect import bisect_right
from collections.abc import Iterable, Iterator
from itertools import chain

from msgspec import Raw, msgpack

from chanmesh.core.transaction import Table, Transaction

UNSATISFIABLE = -1
"""The epoch refuted the cooperative as a whole. Only a converted history has this verdict."""
UNKNOWN = -2
"""The number was skipped, or its verdict is no longer on record."""
MAX_CHANGE_COUNT = 2_000
"""The recent changes. Half of them then form a segment, which takes up to 12 KB."""
MAX_SEGMENT_COUNT = 100

_Changes = list[tuple[int, int]]


class VerdictTimeline:
    """A verdict is the number of revisions that the epoch refutes, `UNSATISFIABLE` or `UNKNOWN`."""

    def __init__(self, changes: Iterable[tuple[int, int]] = ()) -> None:
        self.changes = list(changes)
        """(first epoch, verdict), in order."""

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
        return True

    def _count_changes(self, epoch: int) -> int:
        return bisect_right(self.changes, epoch, key=lambda change: change[0])


class VerdictHistory:
    """A stored timeline under the row `key`. The leader's reaches back as far as that of any agent can."""

    def __init__(self, transaction: Transaction, key: str) -> None:
        self._transaction = transaction
        self._key = key
        self._recent = VerdictTimeline(transaction.load(key, _Changes) or ())
        self._segments = Table(transaction, f"{key}/", int, Raw)
        """The changes before `_recent`, by their first epoch. They stay encoded."""
        self._has_new_segment = False

    def set_verdict(self, epoch: int, verdict: int, oldest_epoch: int = 0) -> None:
        """Give `verdict` to `epoch` and all later ones. Verdicts before `oldest_epoch` may be deleted."""
        recent, segments = self._recent, self._segments
        if len(recent.changes) >= MAX_CHANGE_COUNT:
            self._archive_segment(oldest_epoch)
        if recent.set_verdict(epoch, verdict):
            self._transaction.put(self._key, recent.changes)
            if len(recent.changes) == 1:
                segments.remove(*[first for first in segments if first >= epoch])

    def get_verdict(self, epoch: int) -> int:
        if self._recent.changes and self._recent.changes[0][0] <= epoch:
            return self._recent.get_verdict(epoch)
        first = max((each for each in self._segments if each <= epoch), default=None)
        if first is None:
            return UNKNOWN
        return VerdictTimeline(msgpack.decode(self._segments[first], type=_Changes)).get_verdict(epoch)

    def find_next_known_epoch(self, epoch: int) -> int | None:
        """Return the first epoch above `epoch` at which the verdict changes to a known one."""
        return next((number for number, each in self._iterate_changes(epoch) if each != UNKNOWN), None)

    def list_changes_after(self, epoch: int) -> tuple[tuple[int, int], ...]:
        """Return what a copy that is correct up to `epoch` lacks. Epoch 0 gets only the recent changes."""
        recent = self._recent.changes
        if not recent or recent[-1][0] <= epoch:
            return ()
        changes = tuple(self._iterate_changes(epoch) if epoch else recent)
        is_complete = epoch and next(iter(self._segments), recent[0][0]) <= epoch
        return changes if is_complete else ((epoch + 1, UNKNOWN), *changes)

    def take_is_half_replaced(self) -> bool:
        """Return True once for each half of `MAX_CHANGE_COUNT` changes, so that copies can be refreshed."""
        has_new_segment, self._has_new_segment = self._has_new_segment, False
        return has_new_segment

    def _iterate_changes(self, epoch: int) -> Iterator[tuple[int, int]]:
        """Yield the changes above `epoch`."""
        recent = self._recent.changes
        index = bisect_right(recent, epoch, key=lambda change: change[0])
        first = max((each for each in self._segments if each <= epoch), default=0)
        rows = () if index else (row for key, row in self._segments.items() if key >= first)
        archived = chain.from_iterable(msgpack.decode(row, type=_Changes) for row in rows)
        return chain((change for change in archived if change[0] > epoch), recent[index:])

    def _archive_segment(self, oldest_epoch: int) -> None:
        changes, segments, length = self._recent.changes, self._segments, MAX_CHANGE_COUNT // 2
        segments.put(changes[0][0], Raw(msgpack.encode(changes[:length])))
        del changes[:length]
        self._transaction.put(self._key, changes)
        segments.remove(*[first for first in segments if first <= oldest_epoch][:-1])
        segments.remove(*list(segments)[:-MAX_SEGMENT_COUNT])
        self._has_new_segment = True
