"""Makes explicit the consent that documents of 0.1.0 and 0.2.0 implied.

In those versions, declaring a constraint was also consent to all of that neighbour's constraints on its cell.
"""

from collections.abc import Mapping
from functools import cached_property

from msgspec.msgpack import decode, encode
from msgspec.structs import replace

from chanmesh.core.agent import Agent
from chanmesh.core.agent.link.fingerprint import derive_recovery_key
from chanmesh.core.transaction import Table
from chanmesh.model.document import Document, split_reference
from chanmesh.model.terms import have_same_terms, mirror_constraint
from chanmesh.wire.control import Update
from chanmesh.wire.declaration import Declaration, NamedConstraints
from chanmesh.wire.peer import CopyReply

_UNCONVERTED_KEY = "unconverted-peers"
_OTHER_CONVERSION_KEY = "other-conversion"
"""Present if the registry has recorded other ends than those that this store's conversion derived."""


def add_implied_consent(document: Document, declarations: Mapping[str, Declaration | None]) -> Document:
    """Return `document` with consent to each constraint in `declarations` that it bound by implication.

    `declarations` maps neighbours to their ends of the links. For None, an unknown end, the cells get
    standing consent. A neighbour that is not a key is left as it is. The function is idempotent.
    """
    implied: dict[str, dict[str, None]] = {}
    for constraint in document.constraints.values():
        cell, peer = constraint.cells[0], split_reference(constraint.cells[1])[0]
        if peer in declarations and peer not in document.cells[cell].shared_with:
            implied.setdefault(peer, {})[cell] = None
    cells, accepted = dict(document.cells), dict(document.accepted)
    for peer, names in implied.items():
        if (declaration := declarations[peer]) is None:
            for name in names:
                cells[name] = replace(cells[name], shared_with=(*cells[name].shared_with, peer))
            continue
        for name, constraint in declaration.constraints:
            if (entry := mirror_constraint(constraint, peer)).cells[0] in names:
                accepted[f"{peer}/{name}"] = entry
    if (cells, accepted) == (document.cells, document.accepted):
        return document
    return replace(document, cells=cells, accepted=accepted)


def _merge_consent(saved: Document, old: Document, converted: Document) -> Document:
    """Return `saved` with the consent that `converted` adds to `old`, unless the operator decided on it."""
    accepted = {
        key: entry
        for key, entry in converted.accepted.items()
        if entry != old.accepted.get(key) == saved.accepted.get(key)
        and entry.cells[0] in saved.cells
        and not have_same_terms(saved.declined.get(key), entry)
    }
    refused = [*saved.declined.values(), *(old.accepted[key] for key in old.accepted.keys() - saved.accepted)]
    decided = {(entry.cells[0], split_reference(entry.cells[1])[0]) for entry in refused}
    cells = {}
    for name in converted.cells.keys() & saved.cells.keys():
        cell = saved.cells[name]
        added = set(converted.cells[name].shared_with).difference(
            old.cells[name].shared_with, cell.shared_with
        )
        if peers := sorted(peer for peer in added if (name, peer) not in decided):
            cells[name] = replace(cell, shared_with=(*cell.shared_with, *peers))
    return replace(saved, cells=saved.cells | cells, accepted=saved.accepted | accepted)


def _remove_uncopied_consent(
    document: Document, old: Document, copies: Mapping[str, Declaration]
) -> Document:
    """Return `document` without the consent that it shares with `old` and that the own ends `copies` lack.

    Only a converted store has restricted cells, so their copies are later than any store of format 1.
    """
    cells, accepted = dict(document.cells), dict(document.accepted)
    for peer, copy in copies.items():
        for name in cells.keys() & old.cells.keys() & set(copy.restricted):
            if peer in old.cells[name].shared_with:
                others = tuple(each for each in cells[name].shared_with if each != peer)
                cells[name] = replace(cells[name], shared_with=others)
    restricted = {(peer, name) for peer, copy in copies.items() for name in copy.restricted}
    copied = {f"{peer}/{name}": entry for peer, copy in copies.items() for name, entry in copy.accepted}
    for key, entry in old.accepted.items():
        is_known = (split_reference(key)[0], entry.cells[0]) in restricted
        if is_known and accepted.get(key) == entry and not have_same_terms(copied.get(key), entry):
            del accepted[key]
    return replace(document, cells=cells, accepted=accepted)


def _select_bound(own: Declaration, other: Declaration | None, operator: str) -> Declaration | None:
    """Return the `other` end with only the constraints that the copy `own` consents to. None is unknown."""
    constraints = tuple((name, mirror_constraint(entry, operator)) for name, entry in own.accepted)
    return replace(own, constraints=constraints) if own.restricted or not own.cells else other


class ConvertingAgent(Agent):
    """Finishes the conversions that need the registry's log or the neighbours.

    Link updates that a store of format 1 has not applied can hold constraints that were bound by implication.
    If the log has lost them, the neighbours' copies of the own ends show that consent. They also show
    the consent that the conversion of a backup has wrongly derived from its outdated links.
    """

    @cached_property
    def _unconverted_peers(self) -> set[str]:
        return decode(self.metadata.get(_UNCONVERTED_KEY, encode([])), type=set[str])

    @cached_property
    def _dropped_consent(self) -> Table[str, tuple[int, NamedConstraints]]:
        return Table(self._context.transaction, "consent/held/", str, tuple[int, NamedConstraints])

    def _store_unconverted_peers(self, peers: set[str]) -> None:
        if peers != self._unconverted_peers:
            self._unconverted_peers = peers
            self.metadata.put(_UNCONVERTED_KEY, encode(sorted(peers)))

    def _compare_fingerprint(self, fingerprint: bytes) -> None:
        """Only a converted store gives the registry a fingerprint. This store's report will replace it."""
        committed, header = self._committed, self._committed.header
        key = derive_recovery_key(header.secret, header.shared_generation)
        summary = committed.build_summary(header.in_force, committed.index, header.values, key, False)
        if summary.fingerprint != fingerprint:
            self.metadata.put(_OTHER_CONVERSION_KEY, b"")

    def _apply_update(self, update: Update, now: float) -> None:
        if self._committed.header.has_implied_consent and update.fingerprint:
            self._compare_fingerprint(update.fingerprint)
        super()._apply_update(update, now)
        header, rows = self._committed.header, self.revisions.rows
        linked = [peer for peer in self._dropped_consent if peer in self.links and not self.links[peer].state]
        self._dropped_consent.remove(*linked)
        if header.lost_revision:
            header.has_implied_consent = False
            self._store_unconverted_peers(set())  # The replacement regains the consent.
        if not (header.has_implied_consent and self.session.answered_sequence):
            return
        ends = {peer: link.peer.declaration for peer, link in self.links.items()}
        # A later revision may be one that this release has acknowledged, so its content must stay.
        old = rows.documents.get(header.in_force.number, Document(self.operator, {}))
        if (converted := add_implied_consent(old, ends)) is not old:
            self.revisions.rewrite_document(header.in_force.number, converted)
        self._committed.set_state(header.in_force, header.values)
        header.has_implied_consent = False
        if not self._committed.is_in_force or self._committed.link_digests:
            # A missed epoch may have put any stored revision into force.
            constraints = (each for stored in rows.documents.values() for each in stored.constraints.values())
            named = {split_reference(each.cells[1])[0] for each in constraints}
            self._store_unconverted_peers(named.union(self._committed.index.declarations))
        if (document := _merge_consent(self.document, old, converted)) != self.document:
            self.save_document(document, is_replacement=False)

    def _needs_copy(self, peer: str) -> bool:
        return peer in self._unconverted_peers or super()._needs_copy(peer)

    def _compare_copies(self) -> Document | None:
        if (peers := self._unconverted_peers) and (old := self.document_in_force).cells:
            copies = {peer: end for peer, end in self.copied_ends.items() if peer in peers}
            unverified = peers & self._committed.link_digests.keys()
            self._store_unconverted_peers(unverified - self._recovery.copier.replies.keys())
            if self._stop_derived_consent(old, peers & unverified):
                return None
            if copies and (document := self._adopt_copied_consent(old, copies)) != self.document:
                return document
        return super()._compare_copies()

    def _stop_derived_consent(self, old: Document, peers: set[str]) -> bool:
        """Report a lost revision if only a lost copy could confirm standing consent that `old` gives."""
        committed, replies = self._committed, self._recovery.copier.replies
        copies = {}
        for peer in sorted(peers & replies.keys()):
            own = committed.index.get_declaration(peer)
            derived = {terms.cells[0] for _, terms in own.constraints}.difference(own.restricted)
            if derived and replies[peer].declaration is None and not replies[peer].is_unlinked:
                copies[peer] = replace(own, restricted=tuple(sorted(derived)))
        if not copies or _OTHER_CONVERSION_KEY not in self.metadata:
            return False
        self._adopt_copied_consent(old, copies)  # The revision in force is repaired before any replacement.
        self._recovery.lost_entries.on_unconfirmed_conversion(min(copies))
        return True

    def _adopt_copied_consent(self, old: Document, copies: Mapping[str, Declaration]) -> Document:
        """Return the saved document with the consent in `copies`. `old` is the document in force."""
        committed, header, saved = self._committed, self._committed.header, self.document
        ends = {
            peer: _select_bound(end, self.get_copy(peer).sender_declaration, self.operator)
            for peer, end in copies.items()
        }
        whole = self.revisions.rows.documents[header.in_force.number]
        reduced = _remove_uncopied_consent(whole, whole, copies)
        # Beside a recovering registry, a copy that differs counts as a lost revision.
        if reduced == whole or header.restored_epoch:
            return _merge_consent(saved, old, add_implied_consent(old, ends))
        # A repair commits the revision in force, so a further revision would come too late.
        converted = add_implied_consent(reduced, ends)
        self.attempts.leave_all_attempts()
        self.revisions.rewrite_document(header.in_force.number, converted)
        committed.set_state(header.in_force, header.values)
        for peer in copies:
            committed.set_link(peer, self.links[peer])
        self._context.transaction.require_sync()
        return _merge_consent(_remove_uncopied_consent(saved, whole, copies), reduced, converted)

    def _build_copy(self, peer: str) -> CopyReply:
        """0.3.0 dropped the link of a neighbour that lost its disk, and kept only its `accepted`."""
        copy = super()._build_copy(peer)
        held = self._dropped_consent.get(peer)
        return replace(copy, dropped_consent=held[1]) if held and copy.is_unlinked else copy
