"""Dates the removals of own constraints on unverified links, so that no late copy returns their terms.

The rule for undoing a removal is that of `link/superseded.py`. After a loss, only the neighbour's copy has
the whole history that the rule needs, so a removal keeps the terms that were declared while it was pending.
"""

from collections.abc import Callable

from msgspec import Struct
from msgspec.structs import replace

from chanmesh.core.consent.declarations import DeclarationIndex
from chanmesh.core.consent.superseded import (
    Entries,
    build_entry,
    collect_histories,
    get_peer,
    is_declared,
    list_removed_names,
)
from chanmesh.core.transaction import Table, Transaction
from chanmesh.model.document import Document, split_reference


class _Removal(Struct, frozen=True, array_like=True, gc=False):
    epoch: int
    number: int
    """That of the first revision without the constraint."""
    history: Entries
    redeclared: Entries = ()
    """The terms that were declared under the name before the removal came into force."""


class RemovalLog:
    def __init__(self, transaction: Transaction) -> None:
        self._rows = Table(transaction, "unverified_removal/", str, tuple[_Removal, ...])
        """By `PEER/NAME`: the removals that no save is known to have undone, oldest first."""

    def _store_row(self, key: str, removals: list[_Removal]) -> None:
        if not removals:
            self._rows.remove(key)
        elif tuple(removals) != self._rows.get(key):
            self._rows.put(key, tuple(removals))

    def record_removals(
        self,
        saved: DeclarationIndex,
        document: Document,
        epoch: int,
        number: int,
        may_return_copy: Callable[[str], bool],
    ) -> None:
        """`document` is revision `number`, and follows that of `saved`."""
        old = saved.document
        names = [name for name in list_removed_names(old, document) if may_return_copy(get_peer(old, name))]
        for name, history in collect_histories(saved.superseded, old, names).items():
            removals = self._rows.get(key := f"{get_peer(old, name)}/{name}", ())
            if all(each.redeclared for each in removals):  # Otherwise the constraint has ended for certain.
                self._rows.put(key, (*removals, _Removal(epoch, number, history)))

    def record_declarations(
        self, document: Document, held_number: int, is_refuted: bool, may_return_copy: Callable[[str], bool]
    ) -> None:
        """`held_number` is that of the revision in force, or 0 if its document is lost."""
        for key, removals in list(self._rows.items()):
            peer, name = split_reference(key)
            if not may_return_copy(peer):
                self._rows.remove(key)
            elif is_declared(document, name, peer) and held_number < removals[-1].number:
                entry = build_entry(name, document.constraints[name])
                kept = [each for each in removals if each.number <= held_number]
                for each in removals[len(kept) :]:
                    if is_refuted or entry in each.history:
                        break  # The later removals are those of other constraints.
                    kept.append(replace(each, redeclared=tuple(dict.fromkeys((*each.redeclared, entry)))))
                self._store_row(key, kept)

    def discard_until(self, epoch: float) -> None:
        for key, removals in list(self._rows.items()):
            self._store_row(key, [each for each in removals if each.epoch > epoch])

    def find_ended(self, peer: str, entries: Entries) -> dict[str, int]:
        """Return by name the first revision that does not continue a lost constraint with `entries`."""
        ended, lost = {}, set(entries)
        for key, removals in self._rows.items():
            owner, name = split_reference(key)
            numbers = [each.number for each in removals if lost.isdisjoint(each.redeclared)]
            if owner == peer and numbers:
                ended[name] = numbers[0]
        return ended
