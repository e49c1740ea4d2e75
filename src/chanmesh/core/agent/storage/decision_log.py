"""Dates the operator's decisions, so that no neighbour's copy undoes one that was saved after a loss.

A store may learn only later that it is old, so every decision is recorded. Detecting a loss discards those
from before it, which a lost revision may have reversed.
"""

from collections.abc import Collection, Iterator

from msgspec import Struct

from chanmesh.core.agent.link.declarations import DeclarationIndex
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

    def record_save(
        self,
        saved: DeclarationIndex,
        document: Document,
        epoch: int,
        is_replacement: bool,
        kept: Collection[str],
        is_confirmed: bool,
        is_unverified: bool,
    ) -> None:
        """Record how `document` differs from that of `saved`, outside its `kept` sections."""
        old, is_confirmed = saved.document, is_confirmed or not is_replacement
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
                    unshared.add((peer, cell))
        for name in find_changed_names(old.cells, document.cells).keys() & old.cells.keys():
            domain = document.cells[name].domain if name in document.cells else ()
            if is_unverified and (removed := set(old.cells[name].domain).difference(domain)):
                self._channels.put(name, self._channels.get(name, {}) | dict.fromkeys(sorted(removed), epoch))
        if unshared and not is_replacement:
            index = saved.derive_index(document)
            for peer, cell in sorted(unshared):
                if cell not in index.get_declaration(peer).cells:
                    self._rows.put(f"unshared/{peer}/{cell}", _Decision(epoch, withdrawal=(peer, cell, "")))

    def discard_until(self, epoch: float) -> None:
        """The store is a copy from `epoch`."""
        self._rows.remove(*(key for key, row in self._rows.items() if row.epoch <= epoch))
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
