"""Stores each revision's document whole, as a snapshot, or as its difference from the latest snapshot."""

from typing import Any

from msgspec import Struct
from msgspec.structs import astuple

from chanmesh.core.transaction import Table, Transaction
from chanmesh.model.derived_dict import derive_dict, find_changed_names, keeps_order
from chanmesh.model.document import Document

DELTA_SIZE_FACTOR = 16
"""A delta of k entries is allowed while k * k <= this factor * the document's entries. With saves of about 8
entries, that balances the cost of the growing deltas against that of the snapshots."""


class Delta(Struct, frozen=True, array_like=True):
    snapshot_number: int
    removed: tuple[tuple[str, ...], ...]
    """For each section, the names to remove before `entries` are set."""
    entries: Document


def _list_sections(document: Document) -> list[dict[str, Any]]:
    return list(astuple(document)[1:])


def apply_delta(snapshot: Document, delta: Delta) -> Document:
    parts = zip(_list_sections(snapshot), delta.removed, _list_sections(delta.entries), strict=True)
    sections = [derive_dict(derive_dict(old, dict.fromkeys(removed)), added) for old, removed, added in parts]
    return Document(snapshot.operator, *sections)


def _extend_delta(delta: Delta, old: Document, new: Document) -> Delta | None:
    """Return the delta of `new`, given that of `old`, or None if `new` needs a snapshot."""
    removed, entries = list(delta.removed), _list_sections(delta.entries)
    for index, (before, after) in enumerate(zip(_list_sections(old), _list_sections(new), strict=True)):
        if not keeps_order(before, after):
            return None
        if changes := {name: after.get(name) for name in find_changed_names(before, after)}:
            removed[index] += tuple(name for name in changes if name not in after)
            entries[index] = dict(derive_dict(entries[index], changes))
    change_count = sum(map(len, removed)) + sum(map(len, entries))
    entry_count = sum(map(len, _list_sections(new)))
    if change_count >= entry_count or change_count**2 > DELTA_SIZE_FACTOR * entry_count:
        return None
    return Delta(delta.snapshot_number, tuple(removed), Document(new.operator, *entries))


class DocumentRows:
    def __init__(self, transaction: Transaction) -> None:
        self._snapshots = Table(transaction, "document/", int, Document)
        self._deltas = Table(transaction, "delta/", int, Delta)
        self.documents = self._snapshots | {
            number: apply_delta(self._snapshots[delta.snapshot_number], delta)
            for number, delta in self._deltas.items()
        }

    def add_document(self, number: int, document: Document) -> None:
        """`number` must be above all stored ones."""
        delta = None
        if latest := max(self.documents, default=0):
            empty = Delta(latest, ((),) * len(_list_sections(document)), Document(document.operator, {}))
            delta = _extend_delta(self._deltas.get(latest, empty), self.documents[latest], document)
        self.documents[number] = document
        if delta is None:
            self._snapshots.put(number, document)
        else:
            self._deltas.put(number, delta)

    def retain_documents(self, retained: set[int]) -> None:
        """Delete the other documents, but keep the snapshots that a remaining delta needs."""
        self.documents = {number: each for number, each in self.documents.items() if number in retained}
        self._deltas.remove(*self._deltas.keys() - retained)
        needed = retained.union(delta.snapshot_number for delta in self._deltas.values())
        self._snapshots.remove(*self._snapshots.keys() - needed)
