"""Tells the epochs that a silently rolled-back registry lost from those that this store merely lacks.

Such a registry skips the numbers of its lost epochs, as any new leader skips some. A vote of this store that
a skipped epoch committed was still stored when the next leader answered. Any other vote is another disk's.
"""

from collections.abc import Callable, Mapping

from chanmesh.core.agent.link.state import UNKNOWN_END, LinkEnd
from chanmesh.core.agent.storage.held_ends import HeldEnds
from chanmesh.core.transaction import Table, Transaction
from chanmesh.wire.peer import CopyReply

MAX_ROW_COUNT = 32


class SkippedEpochs:
    def __init__(self, transaction: Transaction, has_verdict: Callable[[int], bool]) -> None:
        self._has_verdict = has_verdict
        self._rows = Table(transaction, "skipped_after/", int, dict[str, HeldEnds])
        """By the last epoch before a possible skip: the own ends of the stored votes, by peer."""

    def record_votes(self, applied_epoch: int, voted_ends: Mapping[str, list[LinkEnd]]) -> None:
        old = self._rows.get(applied_epoch)
        row = dict(old or {})
        for peer, ends in voted_ends.items():
            row[peer] = row.get(peer, HeldEnds(applied_epoch)).add_ends(ends)
        if row != old:
            self._rows.put(applied_epoch, row)
            self._rows.remove(*sorted(self._rows)[:-MAX_ROW_COUNT])

    def clear_rows(self) -> None:
        self._rows.remove(*self._rows)

    def is_foreign_copy(self, peer: str, copy: CopyReply, held: HeldEnds) -> bool:
        """Return whether a skipped epoch gave `peer` an end, or no link, without a vote of this store."""
        if copy.is_unlinked:
            epoch, end = copy.held_epoch, UNKNOWN_END
        elif copy.declaration is not None and not copy.verified_epoch:
            epoch, end = copy.written_epoch, LinkEnd(copy.declaration, copy.values)
        else:
            return False
        earlier = [first for first in self._rows if first < epoch]
        # If the last applied epoch before it has no verdict, that of `epoch` may have expired too.
        if not earlier or not self._has_verdict(max(earlier)) or self._has_verdict(epoch):
            return False
        if epoch > held.epoch or (copy.is_unlinked and copy.admitted_epoch > max(earlier)):
            return False
        voted = (self._rows[first][peer] for first in earlier if peer in self._rows[first])
        return not any(each.contains_end(end) for each in (held, *voted))
