"""Divides the difference between the saved document and the one in force into the *units* that can be held.

A unit is a save, because a patch is atomic: "replace k1 by k2" must not only remove k1. Saves that change the
same entry form one unit. A new acceptance is a unit of its own, because each answers another constraint.
So is each entry of a member that has had no state in force, because that has no version to replace.
So are the withdrawals of consent in a save that only removes entries, because its other removals may be held.
So is each cell's part in the cut-over, because one conflict without a solution must not keep the others.
"""

from collections import Counter
from collections.abc import Collection, Iterable, Iterator, Mapping
from typing import NamedTuple

from msgspec.structs import replace

from chanmesh.core.agent.held.rule_guard import RuleGuard
from chanmesh.core.agent.held.rule_history import RuleHistory, build_undo_row
from chanmesh.core.agent.storage.committed import CommittedState
from chanmesh.core.agent.storage.revisions import RevisionLog
from chanmesh.core.transaction import Table, Transaction
from chanmesh.model.document import Document, split_reference
from chanmesh.model.entries import EntryKey, find_entry, iterate_changed_entries, split_entry_key
from chanmesh.model.observation import differs_only_in_observation
from chanmesh.wire.control import Revision

WHOLE_REVISION_KEY = "whole_revision"
"""The row of a converted store whose saved revision was refuted whole. It stays one unit until a save."""
MOVE_NUMBER = -4
"""`Unit.number` of a cell's move into the band plan, whose only key is that cell's name."""
_FIRST_NUMBERS = {"cells": -3, "rules": -2, "constraints": -1, "accepted": -1}
"""`Unit.number` of an entry from before the first state in force, by its section."""


class Unit(NamedTuple):
    """Entries that are held together.

    Among the units in a proof, the greatest is held: the later save, and within one save an acceptance.
    """

    number: int
    """The revision that last changed the unit."""
    is_acceptance: bool
    keys: tuple[EntryKey, ...]


def _get_decision_key(key: EntryKey) -> EntryKey:
    section, name = split_entry_key(key)
    return f"accepted.{name}" if section == "declined" else key


def _merge_saves(saves: Iterable[tuple[int, Collection[EntryKey]]]) -> dict[int, set[EntryKey]]:
    """Return the keys of the saves that share an entry, under the last number. `saves` is in order.

    The acceptance and the refusal of one constraint count as one entry, since no document may have both.
    """
    merged: dict[int, set[EntryKey]] = {}
    numbers: dict[EntryKey, int] = {}
    for number, keys in saves:
        earlier = {numbers[each] for each in map(_get_decision_key, keys) if each in numbers}
        merged[number] = set(keys).union(*map(merged.pop, earlier))
        numbers |= dict.fromkeys(map(_get_decision_key, merged[number]), number)
    return merged


def _remove_keys_in_force(
    saves: Mapping[int, tuple[EntryKey, ...]],
    keys: Iterable[EntryKey],
    in_force: Document,
    previous: Document,
) -> dict[int, tuple[EntryKey, ...]]:
    """Return the rows of `saves` that change when a save edits `keys` of the revision `previous`.

    A merged row keeps the keys of a save that has come into force. They must not tie a later save.
    """
    keys_in_force = {key for key in keys if find_entry(in_force, key) == find_entry(previous, key)}
    counts = Counter(key for row in saves.values() for key in keys_in_force.intersection(row))
    rows = {number: tuple(key for key in row if counts[key] != 1) for number, row in saves.items()}
    return {number: row for number, row in rows.items() if row != saves[number]}


def _iterate_reduced_peers(keys: Iterable[EntryKey], in_force: Document, saved: Document) -> Iterator[str]:
    """Yield each neighbour whose consent in force the entries `keys` may withdraw."""
    for section, name in map(split_entry_key, keys):
        if section == "cells" and name in in_force.cells:
            kept = saved.cells[name].shared_with if name in saved.cells else ()
            yield from set(in_force.cells[name].shared_with).difference(kept)
        elif section == "constraints" and name in in_force.constraints:
            yield split_reference(in_force.constraints[name].cells[1])[0]
        elif section == "accepted" and name not in saved.accepted:
            yield split_reference(name)[0]


def _withdraws_consent(key: EntryKey, in_force: Document, saved: Document) -> bool:
    """Return whether the saved version of `key` withdraws consent, and changes nothing else."""
    section, name = split_entry_key(key)
    if section != "cells":
        return section in ("accepted", "declined") and name not in saved.accepted
    old, new = in_force.cells.get(name), saved.cells.get(name)
    if old is None or new is None or not set(old.shared_with) > set(new.shared_with):
        return False
    return replace(old, shared_with=new.shared_with) == new


def _split_acceptances(
    number: int, keys: set[EntryKey], in_force: Document, saved: Document
) -> Iterator[Unit]:
    """An acceptance stays with its save if that may end other consent, or gives its cell other channels.

    Otherwise that consent would end alone, or the cell would take a channel that the acceptance forbids.
    """
    withdrawals = {key for key in keys if _withdraws_consent(key, in_force, saved)}
    if (
        withdrawals
        and (others := keys - withdrawals)
        and all(key.startswith(("rules.", "constraints.")) and not find_entry(saved, key) for key in others)
    ):
        yield from (Unit(number, False, tuple(sorted(each))) for each in (withdrawals, others))
        return
    reduced, remaining = set(_iterate_reduced_peers(keys, in_force, saved)), set(keys)
    for section, name in map(split_entry_key, sorted(keys)):
        if section == "cells" and differs_only_in_observation(
            in_force.cells.get(name), saved.cells.get(name)
        ):
            remaining.remove(f"cells.{name}")
            yield Unit(number, False, (f"cells.{name}",))
    for section, name in map(split_entry_key, sorted(keys)):
        if section != "accepted" or split_reference(name)[0] in reduced:
            continue
        cell = saved.accepted[name].cells[0]
        is_relisted = cell not in in_force.cells or in_force.cells[cell].domain != saved.cells[cell].domain
        if not (is_relisted and f"cells.{cell}" in keys):
            acceptance = remaining.intersection((f"accepted.{name}", f"declined.{name}"))
            remaining -= acceptance
            yield Unit(number, True, tuple(sorted(acceptance)))
    if remaining:
        yield Unit(number, False, tuple(sorted(remaining)))


def _is_current_edit(key: EntryKey, old: Document, new: Document, in_force: Collection[str]) -> bool:
    """The `current` of a cell in force affects no search, so an edit of it depends on no earlier save."""
    section, name = split_entry_key(key)
    if section != "cells" or name not in in_force or name not in old.cells or name not in new.cells:
        return False
    return replace(old.cells[name], current=new.cells[name].current) == new.cells[name]


def _is_cut_over(key: EntryKey, old: Document, new: Document) -> bool:
    """The end of a cell's observation depends on no other save, since a held cell follows the mode too."""
    section, name = split_entry_key(key)
    if section != "cells" or not differs_only_in_observation(old.cells.get(name), new.cells.get(name)):
        return False
    return new.cells[name].observed is None


def _split_first_entries(keys: Iterable[EntryKey]) -> Iterator[Unit]:
    """A proof holds a cell only if it uses no other entry of the document."""
    for key in keys:
        section, _ = split_entry_key(key)
        if section != "declined":
            yield Unit(_FIRST_NUMBERS[section], section == "accepted", (key,))


class PendingSaves:
    """Stores which entries each save has changed, until that save is in force."""

    def __init__(self, transaction: Transaction, revisions: RevisionLog, committed: CommittedState) -> None:
        self._revisions, self._committed = revisions, committed
        self._saves = Table(transaction, "pending_save/", int, tuple[EntryKey, ...])
        """A save that follows the revision in force gets its row only when a second one follows it."""
        self._history = RuleHistory(transaction)
        self._whole_number = transaction.load(WHOLE_REVISION_KEY, int)

    def record_save(self, previous: Revision) -> None:
        """The saved revision has just replaced `previous`."""
        committed, revisions = self._committed, self._revisions
        in_force, document = committed.held_revision.completed, revisions.find_document(previous)
        if previous == in_force or document is None:
            self._history.remove_rows(revisions.saved.number)
            return
        self._history.record_save(revisions.saved.number, document, revisions.saved_document)
        is_recorded = previous.number in self._saves and not in_force.variant
        if not is_recorded and (base := revisions.find_document(in_force)) is not None and in_force.number:
            self._add_unrecorded(previous.number, iterate_changed_entries(base, document))
        saved, values = revisions.saved_document, committed.header.values
        changed = (
            key for key in iterate_changed_entries(document, saved) if not _is_cut_over(key, document, saved)
        )
        if keys := tuple(key for key in changed if not _is_current_edit(key, document, saved, values)):
            if (base := revisions.find_document(in_force)) is not None:
                for number, row in _remove_keys_in_force(
                    dict(self._saves.items()), keys, base, document
                ).items():
                    self._saves.put(number, row)
            self._saves.put(revisions.saved.number, keys)

    def _list_unrecorded(self, keys: Iterable[EntryKey]) -> list[EntryKey]:
        return sorted(set(keys).difference(self._collect_first_keys(), *self._saves.values()))

    def _add_unrecorded(self, number: int, keys: Iterable[EntryKey]) -> None:
        if unrecorded := self._list_unrecorded(keys):
            self._saves.put(number, (*self._saves.get(number, ()), *unrecorded))

    def _collect_first_keys(self) -> set[EntryKey]:
        """Return the entries that are held since the first state in force."""
        variant = self._revisions.find_variant(self._committed.header.in_force)
        return {key for key, number in variant.held.items() if not number} if variant else set()

    def build_rule_guard(self, in_force: Document, document: Document) -> RuleGuard:
        """`document` is the saved one, or an edit of it."""
        edit = build_undo_row(self._revisions.saved_document, document)
        rows = {self._revisions.saved.number + 1: edit} | self._history.collect_rows()
        keys = frozenset(iterate_changed_entries(in_force, document))
        return RuleGuard(in_force, document, rows, keys, self._committed.header.values)

    def remove_saves_in_force(self) -> None:
        if not self._committed.is_partial:
            self._history.remove_rows(self._committed.header.in_force.number)
        if self._saves:
            in_force = self._committed.header.in_force
            variant = self._revisions.find_variant(in_force)
            held = {key for key, number in variant.held.items() if number} if variant else set()
            held_decisions = set(map(_get_decision_key, held))
            for number, keys in [row for row in self._saves.items() if row[0] <= in_force.number]:
                # An entry in force must not tie the later saves that change it to the held ones.
                if not (kept := tuple(key for key in keys if _get_decision_key(key) in held_decisions)):
                    self._saves.remove(number)
                elif kept != keys:
                    self._saves.put(number, kept)

    def list_units(self, in_force: Document) -> list[Unit]:
        """Call it only for a saved revision that was refuted, since it merges the rows of earlier saves."""
        revisions, saves = self._revisions, self._saves
        saved = revisions.saved_document
        first_number = self._committed.header.in_force.number + (not self._committed.is_partial)
        self._history.add_unrecorded_rules(min(first_number, revisions.saved.number), in_force, saved)
        if revisions.saved.number == self._whole_number:
            return [Unit(self._whole_number, False, tuple(sorted(iterate_changed_entries(in_force, saved))))]
        if self._committed.is_newcomer:
            return list(_split_first_entries(iterate_changed_entries(in_force, saved)))
        self._add_unrecorded(revisions.saved.number, iterate_changed_entries(in_force, saved))
        merged = _merge_saves(sorted(saves.items()))
        saves.remove(*saves.keys() - merged.keys())
        for number, keys in merged.items():
            if len(keys) != len(saves[number]):
                saves.put(number, tuple(sorted(keys)))
        return self._split_saves(merged, in_force, saved)

    def preview_units(self, in_force: Document, document: Document) -> list[Unit]:
        """Return what `list_units` would return after a save of `document`. No row changes."""
        saved, number = self._revisions.saved_document, self._revisions.saved.number
        saves = dict(self._saves.items())
        unrecorded = self._list_unrecorded(iterate_changed_entries(in_force, saved))
        saves[number] = (*saves.get(number, ()), *unrecorded)
        keys = tuple(iterate_changed_entries(saved, document))
        saves |= _remove_keys_in_force(saves, keys, in_force, saved) | {number + 1: keys}
        return self._split_saves(_merge_saves(sorted(saves.items())), in_force, document)

    def _split_saves(
        self, merged: dict[int, set[EntryKey]], in_force: Document, saved: Document
    ) -> list[Unit]:
        first_keys = sorted(self._collect_first_keys().difference(*merged.values()))
        units = list(_split_first_entries(key for key in first_keys if find_entry(saved, key)))
        for number, keys in merged.items():
            pending = {key for key in keys if find_entry(in_force, key) != find_entry(saved, key)}
            units += _split_acceptances(number, pending, in_force, saved)
        return units

    def list_revision_units(self, in_force: Document, revision: Revision) -> list[Unit]:
        """Return the units of a stored `revision`. If a later one is saved, no row changes."""
        document = self._revisions.find_document(revision)
        assert document is not None
        if not (in_force.cells or self._committed.header.in_force.number):
            return list(_split_first_entries(iterate_changed_entries(in_force, document)))
        if revision == self._revisions.saved:
            return self.list_units(in_force)
        changed = set(iterate_changed_entries(in_force, document))
        saves = _merge_saves(sorted(row for row in self._saves.items() if row[0] <= revision.number))
        remaining = changed.difference(*saves.values())
        # `list_units` may have merged the row of an earlier save into that of a later one.
        for number, keys in sorted(row for row in self._saves.items() if row[0] > revision.number):
            saves[number] = remaining.intersection(keys)
            remaining -= saves[number]
        return [
            unit
            for number, keys in [*saves.items(), (revision.number, remaining)]
            for unit in _split_acceptances(number, changed.intersection(keys), in_force, document)
        ]
