"""An agent's copy of the cooperative's verdicts, which reaches back as far as its own history.

Every member's refutations change the verdict, so the leader's `VerdictTimeline` covers far less time.
"""

from collections.abc import Iterable
from itertools import chain

from msgspec import Raw, msgpack

from chanmesh.core.timeline import MAX_CHANGE_COUNT, UNKNOWN, VerdictTimeline
from chanmesh.core.transaction import Table, Transaction

SEGMENT_LENGTH = MAX_CHANGE_COUNT // 2
MAX_SEGMENT_COUNT = 100
"""A segment takes up to 12 KB."""

_Changes = list[tuple[int, int]]


class VerdictHistory:
    def __init__(self, transaction: Transaction) -> None:
        self._transaction = transaction
        self._recent = VerdictTimeline(transaction.load("timeline", _Changes) or ())
        self._segments = Table(transaction, "timeline/", int, Raw)
        """The changes before `_recent`, by their first epoch. They stay encoded."""

    def add_changes(self, changes: Iterable[tuple[int, int]], oldest_epoch: int | None) -> None:
        """Verdicts before `oldest_epoch` are no longer needed. With None, only the recent ones are."""
        recent, segments = self._recent, self._segments
        for epoch, verdict in changes:
            if len(recent.changes) >= MAX_CHANGE_COUNT:
                self._archive_segment(oldest_epoch)
            if recent.set_verdict(epoch, verdict):
                self._transaction.put("timeline", recent.changes)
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
        first = max((each for each in self._segments if each <= epoch), default=0)
        segments = (msgpack.decode(row, type=_Changes) for key, row in self._segments.items() if key >= first)
        changes = chain(chain.from_iterable(segments), self._recent.changes)
        return next((number for number, verdict in changes if number > epoch and verdict != UNKNOWN), None)

    def _archive_segment(self, oldest_epoch: int | None) -> None:
        changes, segments = self._recent.changes, self._segments
        segments.put(changes[0][0], Raw(msgpack.encode(changes[:SEGMENT_LENGTH])))
        del changes[:SEGMENT_LENGTH]
        segments.remove(*[first for first in segments if oldest_epoch is None or first <= oldest_epoch][:-1])
        segments.remove(*list(segments)[:-MAX_SEGMENT_COUNT])
