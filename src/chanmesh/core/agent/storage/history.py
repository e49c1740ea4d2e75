"""This operator's result for each past epoch, stored as the epochs at which it changed."""

from bisect import bisect_right
from collections.abc import Iterable, Iterator
from itertools import zip_longest
from sys import intern

from msgspec import Struct
from msgspec.structs import replace

from chanmesh.core.agent.storage.bounds_tracker import BoundsTracker
from chanmesh.core.io import format_number
from chanmesh.core.timeline import UNKNOWN, UNSATISFIABLE, VerdictHistory
from chanmesh.core.transaction import Table, Transaction
from chanmesh.model.result import InForce, Result, Retuning
from chanmesh.model.retuning import Move

HISTORY_PREFIX = "history/"
KEPT_RESULT_PREFIX = "kept_result/"


class Entry(Struct, frozen=True, array_like=True, gc=False):
    """Valid from `epoch` until the next entry. Without any revision, it marks epochs that have no result."""

    epoch: int
    revision: int = 0
    values: dict[str, int] | None = None
    unbound: tuple[str, ...] = ()
    excluded: tuple[str, ...] = ()
    unverified: tuple[str, ...] = ()
    refuted_revision: int = 0
    moves: tuple[Move, ...] = ()
    time: float | None = None
    refuted_count: int | None = 0
    """The count of `epoch`, for when its verdict is not on record. None if `epoch` may have been skipped."""
    outside_band_plan: tuple[str, ...] = ()
    held: dict[str, int] = {}
    holds_only_acceptances: bool = False
    """The refuted revision differs from the one in force only in acceptances, so it is `incomplete`."""
    conflicts: tuple[str, ...] = ()

    @property
    def in_force(self) -> InForce | None:
        return None if self.values is None else InForce(self.revision, self.values)

    def intern_names(self) -> "Entry":
        """A hub's entries repeat thousands of names while its neighbours return or consent one by one."""
        lists = (self.unbound, self.unverified, self.conflicts)
        unbound, unverified, conflicts = (tuple(map(intern, names)) for names in lists)
        return replace(self, unbound=unbound, unverified=unverified, conflicts=conflicts)


class History:
    def __init__(self, operator: str, transaction: Transaction, length: int) -> None:
        self._operator = operator
        self._transaction = transaction
        self._length = length
        self._entries = [entry.intern_names() for _, entry in transaction.load_all(HISTORY_PREFIX, Entry)]
        self._verdicts = VerdictHistory(transaction, "timeline")
        self._kept = Table(transaction, KEPT_RESULT_PREFIX, int, Result)
        """Results that were given from memory. A lost registry cannot replay their epochs."""
        self._found: dict[int, Result] | None = None
        """After a failed write: the latest results that were looked up."""
        self.bounds = BoundsTracker(transaction)

    def append(self, entry: Entry) -> None:
        entries = self._entries
        while entries and entries[-1].epoch >= entry.epoch:
            self._transaction.delete(HISTORY_PREFIX + format_number(entries.pop().epoch))
        last = entries[-1] if entries else Entry(0)
        last = replace(last, epoch=entry.epoch, time=entry.time, refuted_count=entry.refuted_count)
        if not entry.moves and replace(last, moves=entry.moves) == entry:
            return
        entries.append(entry := entry.intern_names())
        self._transaction.put(HISTORY_PREFIX + format_number(entry.epoch), entry)
        if len(entries) > self._length:
            self._transaction.delete(HISTORY_PREFIX + format_number(entries.pop(0).epoch))
            self._kept.remove(*[epoch for epoch in self._kept if epoch < entries[0].epoch])

    def add_verdicts(self, changes: Iterable[tuple[int, int]]) -> None:
        for epoch, verdict in changes:
            self._verdicts.set_verdict(epoch, verdict, self._entries[0].epoch if self._entries else epoch)

    @property
    def last_entry(self) -> Entry:
        return self._entries[-1] if self._entries else Entry(0)

    @property
    def unbound_count(self) -> int:
        return len(self.last_entry.unbound)

    def get_refuted_count(self, epoch: int) -> int:
        return max(self._verdicts.get_verdict(epoch), 0)

    def keep_results(self, previous: "History", stored_epoch: int) -> None:
        """Take the results after `stored_epoch` from the agent that a failed write has discarded."""
        self._found, values = {}, self._entries[-1].values if self._entries else None
        for epoch, result in (previous._kept | (previous._found or {})).items():
            # No read gives channels that the store lacks.
            if epoch > stored_epoch and epoch not in self._kept and (result.channels or None) == values:
                self._kept.put(epoch, result)
        self._kept.remove(*sorted(self._kept)[: -self._length])

    def find_covered_number(self, epoch: int) -> int:
        """Return an upper bound of the revision in the result of `epoch`, which is the latest."""
        entry, kept = self.last_entry, self._kept.get(epoch)
        return max(entry.revision, entry.refuted_revision, kept.revision if kept else 0)

    def find_result(self, epoch: int) -> Result | None:
        result = self._build_result(epoch) or self._kept.get(epoch)
        if result is not None and self._found is not None:
            self._found[epoch] = result
            if len(self._found) > self._length:
                del self._found[min(self._found)]
        return result

    def _build_result(self, epoch: int) -> Result | None:
        index = bisect_right(self._entries, epoch, key=lambda entry: entry.epoch)
        entry, verdict = self._entries[index - 1] if index else Entry(0), self._verdicts.get_verdict(epoch)
        if verdict == UNKNOWN and epoch == entry.epoch and entry.refuted_count is not None:
            verdict = max(entry.refuted_count, bool(entry.refuted_revision) + bool(entry.excluded))
        revision = entry.refuted_revision or entry.revision
        if verdict == UNKNOWN or not revision:
            return None
        result = Result(self._operator, epoch, revision, "unsatisfiable")
        if verdict == UNSATISFIABLE:
            solved = (each.in_force for each in self._entries[index - 1 :: -1] if each.values)
            return replace(result, in_force=next(solved, None))
        result = replace(
            result,
            unbound=entry.unbound,
            excluded=entry.excluded,
            unverified=entry.unverified,
            refuted_count=verdict,
            outside_band_plan=entry.outside_band_plan,
            held=entry.held,
            conflicts=entry.conflicts,
        )
        if entry.refuted_revision and not entry.holds_only_acceptances:
            return replace(result, in_force=entry.in_force)
        if entry.values is None:
            return None
        is_incomplete = entry.unbound or entry.excluded or entry.unverified or entry.outside_band_plan
        status = "incomplete" if is_incomplete or entry.held or entry.conflicts else "solved"
        return replace(result, status=status, assignment=entry.values)

    def find_next_result(self, after_epoch: int) -> Result | None:
        """Return the first result above `after_epoch` that differs from the one before it."""
        stored, previous = self._find_next_stored_result(after_epoch), self.find_result(after_epoch)
        for epoch in sorted(each for each in self._kept if each > after_epoch):
            if stored is not None and epoch >= stored.epoch:
                break
            kept = self._kept[epoch]
            is_changed = previous is None or kept != replace(
                previous, epoch=epoch, refuted_count=kept.refuted_count
            )
            if is_changed and self._build_result(epoch) is None:
                return kept
        return stored

    def _find_next_stored_result(self, after_epoch: int) -> Result | None:
        index = bisect_right(self._entries, after_epoch, key=lambda entry: entry.epoch)
        for entry, following in zip_longest(self._entries[index:], self._entries[index + 1 :]):
            if (result := self.find_result(entry.epoch)) is not None:
                return result
            epoch = self._verdicts.find_next_known_epoch(
                entry.epoch
            )  # An entry can begin at a skipped number.
            if (
                epoch
                and (following is None or epoch < following.epoch)
                and (result := self.find_result(epoch))
            ):
                return result
        return None

    def list_gaps(self) -> Iterator[tuple[int, int]]:
        """Yield the first and last epoch of each range without channels between two entries that have them.

        The last epoch is that of the later entry, whose moves are relative to unknown channels.
        """
        start, has_values = None, False
        for entry in self._entries:
            if entry.values is None:
                start = start or entry.epoch
                continue
            if start and has_values:
                yield start, entry.epoch
            start, has_values = None, True

    def collect_previous_channels(self) -> dict[str, set[int]]:
        """Return the channels that the stored epochs have moved each cell off."""
        channels: dict[str, set[int]] = {}
        for move in (move for entry in self._entries for move in entry.moves):
            channels.setdefault(move.cell, set()).add(move.previous_channel)
        return channels

    def list_retunings(self) -> list[Retuning]:
        return [
            move.build_retuning(entry.epoch, entry.time, entry.values[move.cell])
            for entry in self._entries
            if entry.values is not None
            for move in entry.moves
        ]
