"""Dates the operator's decisions, so that no neighbour's copy undoes one that was saved after a loss.

A store may learn only later that it is old, so every decision is recorded. Detecting a loss discards those
from before it, which a lost revision may have reversed.

A decision covers what the operator named, and nothing else: an entry, a whole section, or all consent to a
neighbour on a cell. The copies return every other acceptance.
"""

from collections.abc import Collection, Iterator

from msgspec import Struct

from chanmesh.core.agent.storage.removal_log import RemovalLog
from chanmesh.core.transaction import Table, Transaction
from chanmesh.model.derived_dict import find_changed_names
from chanmesh.model.document import Document, split_reference
from chanmesh.model.editing import CONSENT_SECTIONS


class _Decision(Struct, frozen=True, array_like=True, gc=False):
    epoch: int
    is_confirmed: bool = True
    """False for an entry of an unconfirmed replacement, which may be an outdated file."""
    withdrawal: tuple[str, str, str] | None = None
    """(peer, cell, name) of a withdrawn acceptance. An empty name stands for all."""


def _iterate_unshared_cells(old: Document, new: Document) -> Iterator[tuple[str, str]]:
    """Yield (peer, cell) for each standing consent that `new` withdraws on a remaining cell."""
    for name in find_changed_names(old.cells, new.cells):
        if name in old.cells and name in new.cells:
            for peer in set(old.cells[name].shared_with).difference(new.cells[name].shared_with):
                yield peer, name


class DecisionLog:
    def __init__(self, transaction: Transaction) -> None:
        self._rows = Table(transaction, "decision/", str, _Decision)
        """By `SECTION` for a whole section, by `SECTION/KEY` for an entry, or by `unshared/PEER/CELL`."""
        self._channels = Table(transaction, "removed_channel/", str, dict[int, int])
        """By cell and channel: the epoch of its last removal while the store or a link was unverified."""
        self.removals = RemovalLog(transaction)

    def record_save(
        self,
        old: Document,
        document: Document,
        epoch: int,
        is_replacement: bool,
        kept: Collection[str],
        is_confirmed: bool,
        is_unverified: bool,
        is_unsharing: bool,
    ) -> None:
        """Record how `document` differs from `old`, outside its `kept` sections.

        With `is_unsharing`, a removed acceptance stands for all consent to that neighbour on its cell, as
        removed standing consent always does. Neither does so if `document` has other consent there.
        """
        is_confirmed = is_confirmed or not is_replacement
        unshared = set(_iterate_unshared_cells(old, document))
        for section in (each for each in CONSENT_SECTIONS if not is_replacement or each not in kept):
            if is_replacement and is_confirmed:
                self._rows.put(section, _Decision(epoch))
            old_entries, entries = getattr(old, section), getattr(document, section)
            for key in find_changed_names(old_entries, entries):
                if key in entries:
                    self._rows.put(f"{section}/{key}", _Decision(epoch, is_confirmed))
                elif section == "accepted" and is_confirmed:
                    (peer, name), cell = split_reference(key), old_entries[key].cells[0]
                    self._rows.put(f"{section}/{key}", _Decision(epoch, withdrawal=(peer, cell, name)))
                    if is_unsharing or cell not in document.cells:
                        unshared.add((peer, cell))
        for name in find_changed_names(old.cells, document.cells).keys() & old.cells.keys():
            domain = document.cells[name].domain if name in document.cells else ()
            if is_unverified and (removed := set(old.cells[name].domain).difference(domain)):
                self._channels.put(name, self._channels.get(name, {}) | dict.fromkeys(sorted(removed), epoch))
        if unshared and not is_replacement:
            accepted = {(split_reference(key)[0], each.cells[0]) for key, each in document.accepted.items()}
            for peer, cell in sorted(unshared - accepted):
                if cell not in document.cells or peer not in document.cells[cell].shared_with:
                    self._rows.put(f"unshared/{peer}/{cell}", _Decision(epoch, withdrawal=(peer, cell, "")))

    def discard_until(self, epoch: float) -> None:
        """The store is a copy from `epoch`."""
        self._rows.remove(*(key for key, row in self._rows.items() if row.epoch <= epoch))
        self.removals.discard_until(epoch)
        for name, row in list(self._channels.items()):
            if later := {channel: each for channel, each in row.items() if each > epoch}:
                self._channels.put(name, later)
            else:
                self._channels.remove(name)

    def is_channel_removed(self, cell: str, channel: int) -> bool:
        return channel in self._channels.get(cell, ())

    def is_stated(self, section: str) -> bool:
        """Return whether a confirmed replacement had `section`."""
        return section in self._rows

    def is_confirmed(self, section: str, key: str) -> bool:
        return (row := self._rows.get(f"{section}/{key}")) is not None and row.is_confirmed

    def select_undecided(self, section: str, keys: Collection[str]) -> tuple[str, ...]:
        if self.is_stated(section):
            return ()
        return tuple(key for key in keys if f"{section}/{key}" not in self._rows)

    def list_withdrawals(self) -> list[tuple[str, str, str]]:
        return [row.withdrawal for row in self._rows.values() if row.withdrawal]
