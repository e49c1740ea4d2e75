"""The channel lists and rules of the revisions that were saved after the last whole one in force."""

from typing import NamedTuple

from chanmesh.core.transaction import Table, Transaction
from chanmesh.model.document import Document
from chanmesh.model.entries import iterate_changed_entries, split_entry_key
from chanmesh.model.rules import Rule

MAX_ROW_COUNT = 128
"""Beyond it, two rows are merged, which omits the revision between them."""

Domain = tuple[int, ...]


class UndoRow(NamedTuple):
    """The versions that one save has replaced. None is an entry that the save has added."""

    domains: dict[str, Domain | None]
    rules: dict[str, Rule | None]


def find_domain(document: Document, name: str) -> Domain | None:
    return document.cells[name].domain if name in document.cells else None


def build_undo_row(old: Document, new: Document) -> UndoRow:
    row = UndoRow({}, {})
    for section, name in map(split_entry_key, iterate_changed_entries(old, new)):
        if section == "rules":
            row.rules[name] = old.rules.get(name)
        elif section == "cells" and find_domain(old, name) != find_domain(new, name):
            row.domains[name] = find_domain(old, name)
    return row


class RuleHistory:
    def __init__(self, transaction: Transaction) -> None:
        self._rows = Table(transaction, "undo/", int, UndoRow)

    def record_save(self, number: int, old: Document, new: Document) -> None:
        rows = self._rows
        if any(row := build_undo_row(old, new)):
            rows.put(number, row)
        if len(rows) > MAX_ROW_COUNT:
            first, second = sorted(rows)[MAX_ROW_COUNT // 2 :][:2]
            earlier, later = rows[first], rows[second]
            rows.put(second, UndoRow(later.domains | earlier.domains, later.rules | earlier.rules))
            rows.remove(first)

    def add_unrecorded_rules(self, number: int, in_force: Document, saved: Document) -> None:
        """Add to row `number` each rule of `in_force` that `saved` replaces, and that no row names.

        The first pending save has no row, and neither has a save that an earlier release took.
        """
        rules = {name: rule for name, rule in build_undo_row(in_force, saved).rules.items() if rule}
        if names := set(rules).difference(*(row.rules for row in self._rows.values())):
            row = self._rows.get(number) or UndoRow({}, {})
            self._rows.put(
                number, UndoRow(row.domains, row.rules | {name: rules[name] for name in sorted(names)})
            )

    def remove_rows(self, last_number: int) -> None:
        """Forget the revisions before `last_number`."""
        self._rows.remove(*[number for number in self._rows if number <= last_number])

    def collect_rows(self) -> dict[int, UndoRow]:
        """Return the rows by the number of their save, newest first."""
        return {number: self._rows[number] for number in sorted(self._rows, reverse=True)}
