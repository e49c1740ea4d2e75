"""Stores each revision's document whole, as a snapshot, or as its difference from the latest snapshot."""

from collections.abc import Mapping

from msgspec import Struct

from chanmesh.core.agent.storage.transaction import Transaction
from chanmesh.core.io import format_number
from chanmesh.model.derived_dict import derive_dict, find_changed_names, keeps_order
from chanmesh.model.document import Document

DELTA_SIZE_FACTOR = 16
"""A delta of k entries is allowed while k * k <= this factor * the document's entries. With saves of about 8
entries, that balances the cost of the growing deltas against that of the snapshots."""
_SECTIONS = Document.__struct_fields__[1:]


class Delta(Struct, frozen=True, array_like=True):
    snapshot_number: int
    removed: tuple[tuple[str, ...], ...]
    """For each section, the names to remove before `entries` are set."""
    entries: Document


def _list_sections(document: Document) -> list[dict[str, Struct]]:
    return [getattr(document, name) for name in _SECTIONS]


def _build_document(operator: str, sections: list[dict[str, Struct]]) -> Document:
    return Document(operator, *sections)  # type: ignore[arg-type]


def apply_delta(snapshot: Document, delta: Delta) -> Document:
    parts = zip(_list_sections(snapshot), delta.removed, _list_sections(delta.entries), strict=True)
    sections = [derive_dict(derive_dict(old, dict.fromkeys(removed)), added) for old, removed, added in parts]
    return _build_document(snapshot.operator, sections)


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
    return Delta(delta.snapshot_number, tuple(removed), _build_document(new.operator, entries))


class DocumentRows:
    __slots__ = ("_deltas", "_snapshot_numbers", "_transaction")

    def __init__(self, transaction: Transaction) -> None:
        self._transaction = transaction
        self._deltas: dict[int, Delta] = {}
        self._snapshot_numbers: list[int] = []

    def load_documents(self) -> dict[int, Document]:
        documents = {int(key): row for key, row in self._transaction.load_all("document/", Document)}
        self._snapshot_numbers = list(documents)
        if documents:
            self._deltas = {int(key): row for key, row in self._transaction.load_all("delta/", Delta)}
        for number, delta in self._deltas.items():
            documents[number] = apply_delta(documents[delta.snapshot_number], delta)
        return documents

    def write_document(self, number: int, document: Document, stored: Mapping[int, Document]) -> None:
        """Store the new revision `number`. `stored` holds the documents that have rows."""
        delta = None
        if stored:
            latest = max(stored)
            empty = Delta(latest, ((),) * len(_SECTIONS), Document(document.operator, {}))
            delta = _extend_delta(self._deltas.get(latest, empty), stored[latest], document)
        if delta is None:
            self.write_snapshot(number, document)
        else:
            self._deltas[number] = delta
            self._transaction.put(f"delta/{format_number(number)}", delta)

    def write_snapshot(self, number: int, document: Document) -> None:
        """No delta may refer to `number`."""
        self._snapshot_numbers.append(number)
        self._transaction.put(f"document/{format_number(number)}", document)

    def retain_documents(self, retained: Mapping[int, object]) -> None:
        """Delete the rows that no revision in `retained` needs."""
        for number in [each for each in self._deltas if each not in retained]:
            del self._deltas[number]
            self._transaction.delete(f"delta/{format_number(number)}")
        needed = {*retained, *(delta.snapshot_number for delta in self._deltas.values())}
        for number in [each for each in self._snapshot_numbers if each not in needed]:
            self._snapshot_numbers.remove(number)
            self._transaction.delete(f"document/{format_number(number)}")
