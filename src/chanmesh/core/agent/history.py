"""This operator's result for each past epoch, stored as the epochs at which it changed."""

from bisect import bisect_right
from collections.abc import Iterable
from itertools import pairwise

from msgspec import Struct

from chanmesh.core.agent.transaction import Transaction
from chanmesh.core.io import format_number
from chanmesh.errors import EpochUnavailableError
from chanmesh.model.result import InForce, Result, Retuning

MAX_RANGE_COUNT = 1000


class Entry(Struct, frozen=True, array_like=True, gc=False):
    """Valid from `epoch` until the next entry. Revision 0 marks epochs whose result is not known."""

    epoch: int
    revision: int = 0
    values: dict[str, int] | None = None
    unbound: tuple[str, ...] = ()


class History:
    def __init__(self, operator: str, transaction: Transaction, length: int) -> None:
        self._operator = operator
        self._transaction = transaction
        self._length = length
        self._entries = [entry for _, entry in transaction.load_all("history/", Entry)]
        verdicts = transaction.load("verdicts", tuple[int, list[tuple[int, int]]])
        self._first_epoch, self._unsatisfiable = verdicts or (0, [])

    def append(self, entry: Entry) -> None:
        entries = self._entries
        while entries and entries[-1].epoch >= entry.epoch:
            self._transaction.delete(f"history/{format_number(entries.pop().epoch)}")
        last = entries[-1] if entries else Entry(0)
        if (last.revision, last.values, last.unbound) == (entry.revision, entry.values, entry.unbound):
            return
        entries.append(entry)
        self._transaction.put(f"history/{format_number(entry.epoch)}", entry)
        if len(entries) > self._length:
            self._transaction.delete(f"history/{format_number(entries.pop(0).epoch)}")

    def add_verdicts(self, ranges: Iterable[tuple[int, int]]) -> None:
        known = self._unsatisfiable
        for first, last in ranges:
            if known and first <= known[-1][1] + 1:
                known[-1] = (known[-1][0], max(last, known[-1][1]))
            else:
                known.append((first, last))
        while len(known) > MAX_RANGE_COUNT:
            self._first_epoch = max(self._first_epoch, known.pop(0)[1] + 1)
        self._transaction.put("verdicts", (self._first_epoch, known))

    def forget_before(self, epoch: int) -> None:
        """Stop answering for the epochs before `epoch`, because some of their verdicts are not known."""
        self._first_epoch = epoch
        self.add_verdicts(())

    def find_result(self, epoch: int) -> Result | None:
        index = bisect_right(self._entries, epoch, key=lambda entry: entry.epoch)
        if index == 0 or epoch < self._first_epoch or self._entries[index - 1].revision == 0:
            return None
        entry = self._entries[index - 1]
        earlier = (self._entries[position] for position in reversed(range(index)))
        index = bisect_right(self._unsatisfiable, epoch, key=lambda bounds: bounds[0])
        if index and epoch <= self._unsatisfiable[index - 1][1]:
            solved = (InForce(item.revision, item.values) for item in earlier if item.values is not None)
            return Result(self._operator, epoch, entry.revision, "unsatisfiable", in_force=next(solved, None))
        if entry.values is None:
            return None
        if entry.unbound:
            return Result(self._operator, epoch, entry.revision, "incomplete", entry.values, entry.unbound)
        return Result(self._operator, epoch, entry.revision, "solved", entry.values)

    def get_result(self, epoch: int) -> Result:
        result = self.find_result(epoch)
        if result is None:
            raise EpochUnavailableError(f"epoch {epoch} is not in the history of {self._operator!r}")
        return result

    def find_next_result(self, after_epoch: int) -> Result | None:
        """Return the result of the first epoch above `after_epoch` that changed it."""
        index = bisect_right(self._entries, after_epoch, key=lambda entry: entry.epoch)
        return next(filter(None, (self.find_result(entry.epoch) for entry in self._entries[index:])), None)

    def list_retunings(self) -> list[Retuning]:
        solved = ((entry.epoch, entry.values) for entry in self._entries if entry.values is not None)
        return [
            Retuning(epoch, None, cell, *channels)
            for (_, old), (epoch, new) in pairwise(solved)
            for cell, channels in find_retuned(old, new).items()
        ]

    def find_last_retuning(self) -> tuple[int | None, dict[str, tuple[int, int]]]:
        """Return the last epoch that changed an existing cell's channel, with the old and new channels."""
        newer = None
        for older in reversed(self._entries):
            if older.values is None:
                continue
            if newer is not None and (retuned := find_retuned(older.values, newer.values or {})):
                return newer.epoch, retuned
            newer = older
        return None, {}


def find_retuned(old: dict[str, int], new: dict[str, int]) -> dict[str, tuple[int, int]]:
    return {cell: (old[cell], channel) for cell, channel in new.items() if old.get(cell, channel) != channel}
