"""Stores for each revision which earlier terms its constraints have had (`consent/superseded.py`)."""

from collections.abc import Iterator, Mapping

from chanmesh.core.agent.link.state import UNKNOWN_END, Link
from chanmesh.core.agent.storage.revisions import RevisionLog
from chanmesh.core.agent.storage.rows import Header
from chanmesh.core.agent.storage.variants import Variant
from chanmesh.core.consent.superseded import (
    Entries,
    build_entry,
    collect_histories,
    get_entry_name,
    get_peer,
    is_declared,
    list_redefined_names,
    list_removed_names,
    select_declared,
    update_entries,
)
from chanmesh.core.transaction import Table, Transaction
from chanmesh.model.derived_dict import derive_dict
from chanmesh.model.document import Document
from chanmesh.model.terms import mirror_constraint
from chanmesh.wire.control import Revision

MAX_UNACCEPTED_COUNT = 256
"""A link keeps this many of its latest entries, besides those that the neighbour may accept unnoticed."""


def apply_variant(entries: dict[str, Entries], variant: Variant) -> dict[str, Entries]:
    """Return the entries of `variant`, given the `entries` of its revision."""
    return derive_dict(entries, {peer: each or None for peer, each in variant.superseded.items()})


class SupersededLog:
    def __init__(self, transaction: Transaction, revisions: RevisionLog, links: Mapping[str, Link]) -> None:
        self._revisions = revisions
        self._links = links
        self._rows = Table(transaction, "superseded/", str, dict[int, Entries])
        """By peer: the entries that apply from each revision number on."""
        self._removals = Table(transaction, "removal/", int, dict[str, Entries])
        """By revision number: the histories of the constraints that its successor removed."""
        self._cache: dict[int, dict[str, Entries]] = {}
        self._variant_cache: dict[int, tuple[dict[str, Entries], dict[str, Entries]]] = {}
        """By variant: the entries of its revision, and its own."""

    def _get_peer_entries(self, peer: str, number: int) -> Entries:
        row = self._rows.get(peer, {})
        return row.get(max((first for first in row if first <= number), default=-1), ())

    def get_entries(self, number: int) -> dict[str, Entries]:
        """Return those of revision `number`, by peer. It is the same object until one is adopted."""
        if number not in self._cache:
            rows = ((peer, self._get_peer_entries(peer, number)) for peer in self._rows)
            self._cache[number] = {peer: entries for peer, entries in rows if entries}
        return self._cache[number]

    def get_revision_entries(self, revision: Revision) -> dict[str, Entries]:
        """Like `get_entries`, but `revision` may be a variant."""
        entries, variant = self.get_entries(revision.number), self._revisions.find_variant(revision)
        if variant is None or not variant.superseded:
            return entries
        cache = self._variant_cache
        if revision.variant not in cache or cache[revision.variant][0] is not entries:
            cache = self._variant_cache = {key: cache[key] for key in cache.keys() & self._revisions.variants}
            cache[revision.variant] = (entries, apply_variant(entries, variant))
        return cache[revision.variant][1]

    def add_revision(self, number: int, document: Document, is_successor: bool, header: Header) -> None:
        """Call it before the save. Unless `is_successor`, lost revisions precede `document`."""
        revisions = self._revisions
        entries = self.get_entries(revisions.saved.number)
        first_number = header.in_force.number if is_successor else number
        self._removals.remove(*(each for each in self._removals if each < first_number))
        if is_successor:
            saved, changes = revisions.saved_document, self.derive_changes(document, header)
            if removed := collect_histories(entries, saved, list_removed_names(saved, document)):
                self._removals.put(revisions.saved.number, removed)
        else:
            changes = dict.fromkeys(entries, ())
        for peer, each in changes.items():
            self._store_row(peer, {number: each})
        stored = revisions.rows.documents
        self._cache = {key: each for key, each in self._cache.items() if not key or key in stored}
        self._cache[number] = derive_dict(entries, {peer: each or None for peer, each in changes.items()})

    def derive_changes(self, document: Document, header: Header) -> dict[str, Entries]:
        """Return the entries that `document` would have as the next revision, for each affected peer."""
        entries = self.get_entries(self._revisions.saved.number)
        updated = update_entries(entries, self._revisions.saved_document, document)
        reinstated: dict[str, list[str]] = {}
        for name, history in self._iterate_undone_removals(document, header):
            reinstated.setdefault(get_peer(document, name), []).extend(history)
        for peer, added in reinstated.items():
            updated[peer] = tuple(dict.fromkeys((*updated.get(peer, entries.get(peer, ())), *added)))
        return {peer: self._limit_entries(peer, each) for peer, each in updated.items()}

    def _iterate_undone_removals(self, document: Document, header: Header) -> Iterator[tuple[str, Entries]]:
        """Yield the name and the other terms of each earlier constraint that one of `document` continues."""
        names = list_redefined_names(self._revisions.saved_document, document)
        held: dict[str, Entries] = {}
        # The revision in force may have adopted entries since the removal.
        if (in_force := self._revisions.find_document(header.in_force.completed)) is not None:
            kept = (name for name in names if is_declared(in_force, name, get_peer(document, name)))
            held = collect_histories(self.get_revision_entries(header.in_force), in_force, kept)
        continued: dict[str, set[str]] = {name: set() for name in names}
        pending = [each for number, each in self._removals.items() if number >= header.in_force.number]
        for histories in (*reversed(pending), held):
            for name in sorted(histories.keys() & continued.keys()):
                terms, history = continued[name], histories[name]
                terms.add(declared := build_entry(name, document.constraints[name]))
                if (histories is held and header.refuted.number) or not terms.isdisjoint(history):
                    terms.update(history)
                    yield name, tuple(each for each in history if each != declared)

    def adopt_entries(self, peer: str, entries: Entries, first_number: int) -> bool:
        """Add each of `entries` to the revisions from `first_number` on, until one removes its constraint.

        Return whether any revision lacked an entry.
        """
        changes = {}
        for number, document in sorted(self._revisions.rows.documents.items()):
            if number < first_number:
                continue
            entries, known = select_declared(entries, document, peer), self._get_peer_entries(peer, number)
            present = {build_entry(name, document.constraints[name]) for name in map(get_entry_name, entries)}
            present.update(known)
            if missing := [each for each in entries if each not in present]:
                changes[number] = (*missing, *known)
                self._cache.pop(number, None)
        if changes:
            self._store_row(peer, changes)
        return bool(changes)

    def discard_ended_entries(self, revision: Revision) -> None:
        """Remove from all later revisions the entries of the constraints that `revision` lacks."""
        document = self._revisions.find_document(revision.completed)
        assert document is not None
        later = [number for number in self._revisions.rows.documents if number > revision.number]
        for peer in list(self._rows) if later else ():
            old = {number: self._get_peer_entries(peer, number) for number in later}
            if (
                new := {number: select_declared(each, document, peer) for number, each in old.items()}
            ) != old:
                self._store_row(peer, new)
                self._cache = {number: each for number, each in self._cache.items() if number not in new}
        for number in [each for each in self._removals if each > revision.number]:
            histories = self._removals[number].items()
            self._removals.put(
                number, {name: each for name, each in histories if name in document.constraints}
            )

    def _limit_entries(self, peer: str, entries: Entries) -> Entries:
        """Keep the accepted terms, each constraint's previous ones, and those of every stored revision."""
        link = self._links.get(peer)
        if len(entries) <= MAX_UNACCEPTED_COUNT or (
            link and link.peer == UNKNOWN_END and not link.is_assumed
        ):
            return entries
        accepted = link.peer.declaration.accepted if link else ()
        kept = {build_entry(name, mirror_constraint(terms, peer)) for name, terms in accepted}
        kept.update(
            entries[-MAX_UNACCEPTED_COUNT:], {get_entry_name(each): each for each in entries}.values()
        )
        names = {get_entry_name(each) for each in entries if each not in kept}
        for document in self._revisions.rows.documents.values():
            kept.update(
                build_entry(name, document.constraints[name]) for name in names & document.constraints.keys()
            )
        return tuple(each for each in entries if each in kept)

    def _store_row(self, peer: str, changes: dict[int, Entries]) -> None:
        stored = {number: self._get_peer_entries(peer, number) for number in self._revisions.rows.documents}
        row: dict[int, Entries] = {}
        for number, entries in sorted((stored | changes).items()):
            if entries != next(reversed(row.values()), ()):
                row[number] = entries
        if row:
            self._rows.put(peer, row)
        else:
            self._rows.remove(peer)
