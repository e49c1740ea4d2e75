"""Compares the document with the neighbours' copies of the own ends, which may show entries that it lacks.

After a loss, a copy is the only record of the operator's consent, shared cells and earlier terms. An attempt
would replace it, so a neighbour's frames are ignored until its copy has been compared.

Invariant: terms that bound before a loss bind after it, unless the operator confirms their removal. If the
neighbour has lost its copy too, its declaration stands in for it.
"""

from collections.abc import Collection, Iterable, Iterator, Mapping

from msgspec import Struct
from msgspec.structs import replace

from chanmesh.core.agent.context import AgentContext
from chanmesh.core.agent.link.guard import satisfies_document
from chanmesh.core.agent.link.state import UNKNOWN_END
from chanmesh.core.agent.outdated_copies import OutdatedCopies
from chanmesh.core.agent.resharing import ResharingGuard
from chanmesh.core.agent.storage.decision_log import DecisionLog
from chanmesh.core.agent.storage.rows import CopyCheck
from chanmesh.core.agent.storage.superseded_log import list_end_entries
from chanmesh.core.consent.binding import find_unbound
from chanmesh.core.consent.declarations import DeclarationIndex
from chanmesh.core.consent.superseded import build_entry
from chanmesh.core.transaction import Table
from chanmesh.errors import InputError
from chanmesh.model.consent import MAX_DESCRIBED_CHANGE_COUNT, ConsentChange, join_effects, restore_accepted
from chanmesh.model.document import Document, split_reference
from chanmesh.model.terms import get_terms, have_same_terms, mirror_constraint
from chanmesh.wire.control import Standing
from chanmesh.wire.declaration import Declaration, NamedConstraints
from chanmesh.wire.peer import AttemptKind, CopyReply, Frame

MAX_EARLIER_END_COUNT = 4
"""For each peer. The first ones are those of the backup or replacement."""
_LACKS_ANCESTRY_KEY = "lacks_ancestry"
_RESTORED_STATE_KEY = "restored_state"


def _list_unconsented_cells(copy: CopyReply, end: Declaration, peer: str) -> set[str]:
    """Return the cells on which a constraint of `peer` may bind by standing consent alone."""
    if copy.sender_declaration is None:
        return set(end.cells)
    accepted, mirrored = dict(end.accepted), set(map(get_terms, dict(end.constraints).values()))
    entries = ((name, mirror_constraint(terms, peer)) for name, terms in copy.sender_declaration.constraints)
    return {
        entry.cells[0]
        for name, entry in entries
        if not have_same_terms(accepted.get(name), entry) and get_terms(entry) not in mirrored
    }


def _find_dropped_terms(
    end: Declaration,
    other: Declaration | None,
    peer: str,
    new: Declaration,
    keeps_consent: bool,
    stated_refusals: Collection[str],
) -> Iterator[tuple[str, str]]:
    """Yield (cell, message) for each constraint or acceptance of `end` that `new` lacks.

    Other terms under the same name count too, if they may unbind a constraint of `other`.
    """
    requested = {name: mirror_constraint(terms, peer) for name, terms in (other.constraints if other else ())}
    declared, accepted = dict(new.constraints), dict(new.accepted)
    mirrored, kept = (set(map(get_terms, each.values())) for each in (requested, declared))
    standing = set(new.cells).difference(new.restricted)
    for name, terms in end.constraints:
        cell, key = terms.cells[0], get_terms(terms)
        if name not in declared:
            yield cell, f"removes your constraint {name!r} on {peer}, which is in force"
        elif key not in kept and cell not in standing and (other is None or key in mirrored):
            verb = "may mirror" if other is None else "mirrors"
            yield cell, f"changes your constraint {name!r}, whose terms in force {peer} {verb}"
    refused = {name: terms for name, terms in new.refusals if f"{peer}/{name}" in stated_refusals}
    for name, terms in end.accepted:
        if keeps_consent and not have_same_terms(refused.get(name), terms):
            continue
        cell = terms.cells[0]
        if name not in accepted or not any(
            have_same_terms(each, accepted[name]) for each in (terms, requested.get(name))
        ):
            yield cell, f"withdraws consent to constraint {name!r} of {peer} on {cell!r}"


def find_omissions(
    copy: CopyReply,
    peer: str,
    new: Declaration,
    cells: Collection[str],
    known_cells: Collection[str],
    keeps_consent: bool,
    stated_refusals: Collection[str] = (),
) -> Iterator[ConsentChange]:
    """Yield each cell, consent and constraint of the own end in `copy` that the end `new` lacks.

    `cells` are those of the document of `new`. The operator may remove the `known_cells` without
    confirmation. With `keeps_consent`, the document regains the copy's acceptances, except those
    that it declines under a key in `stated_refusals`.
    """
    if (end := copy.declaration) is None:
        return
    needed, standing = _list_unconsented_cells(copy, end, peer), set(new.cells).difference(new.restricted)
    for cell in end.cells:
        if cell not in cells:
            if cell not in known_cells:
                yield ConsentChange(
                    "unbind", f"removes cell {cell!r}, which is in force and shared with {peer}"
                )
        elif cell not in end.restricted and cell not in standing:
            yield ConsentChange(
                "unbind" if cell in needed else "drop", f"removes {peer} from shared_with of {cell!r}"
            )
    for cell, message in _find_dropped_terms(
        end, copy.sender_declaration, peer, new, keeps_consent, stated_refusals
    ):
        if cell in cells:
            yield ConsentChange("unbind", message)


def _describe_effects(changes: Iterable[ConsentChange]) -> str:
    """Return the `loss_cause` for the changes that need confirmation, or "" if there is none."""
    messages = [each.message for each in changes if each.kind != "drop"]
    return f"and the replacement {join_effects(messages)}" if messages else ""


def _remove_metadata(end: Declaration) -> Declaration:
    return replace(end, nonce=b"", declined=())


class _UncopiedLink(Struct, frozen=True, array_like=True, gc=False):
    names: tuple[str, ...]
    """The own constraints whose earlier terms are unknown."""
    is_compared: bool
    """The neighbour has sent a copy or a declaration."""


class _RestoredState(Struct, frozen=True, array_like=True):
    """The cells and rules in force before the first edit of a restored store, with their channels."""

    document: Document
    values: dict[str, int]


class LostEntries:
    def __init__(self, context: AgentContext) -> None:
        self._context = context
        self._committed = context.committed
        self._header = context.committed.header
        self._compared: dict[str, CopyReply] = {}
        self.returned_copies: dict[str, CopyReply] = {}
        """Those that `compare_copies` has accepted, until `mark_outdated_ends` takes them."""
        self._earlier_ends = Table(context.transaction, "earlier_end/", str, tuple[Declaration, ...])
        """By peer: the own ends of the backup or replacement, if they changed before the copy arrived."""
        self._uncopied = Table(context.transaction, "uncopied/", str, _UncopiedLink)
        """For each neighbour of a lost document."""
        self._unbound_peers = Table(context.transaction, "unbound_peer/", str, bool)
        """As in the last `ReportAnswer`."""
        self._unlisted = Table(context.transaction, "unlisted/", str, bool)
        """The peers whose links a gap left unverified while the own end was one from before 0.6.0."""
        self._unshared = Table(context.transaction, "unshared_peer/", str, bool)
        """The peers of the old store's acceptances with which the lost state certainly shared no cell."""
        self.resharing = ResharingGuard(context, self._is_end_unknown)
        self.decisions = DecisionLog(context.transaction)
        self._outdated = OutdatedCopies(context)
        self._lacks_ancestry = bool(context.transaction.load(_LACKS_ANCESTRY_KEY, bool))
        """The last replacement has started without earlier terms, and no stored revision is in force yet."""
        self._listed: object = None
        """The inputs of the last `_record_uncopied_peers`."""
        self._restored: Document | None = None
        """The last result of `compare_copies`. Saving it is no decision of the operator."""

    # Events

    def on_gap(self) -> None:
        """Call it while the links are still those from before the gap."""
        header, links = self._header, self._committed.links
        self._forget_verified_links()
        self._unshared.remove(*self._unshared)
        for peer, link in links.items():
            if link.own.declaration.constraints and link.own.declaration.superseded is None:
                self._unlisted.put(peer, True)
            elif not link.state:
                self._unlisted.remove(peer)
        for peer, row in list(self._uncopied.items()):
            if (row.is_compared and not row.names) or not self._is_link_lost(peer):
                self._uncopied.remove(peer)
        if self._committed.is_in_force and not any(map(self._compares_copy, links)):
            header.awaits_consent, header.restored_epoch, header.has_lost_document = False, 0, False
            header.undated_accepted = ()
            if not header.has_unchecked_replacement:  # Otherwise this gap may be the loss that it replaces.
                header.copy_check = CopyCheck.NONE
            self._earlier_ends.remove(*self._earlier_ends)

    def on_unconfirmed_restore(self, epoch: int) -> None:
        """The store is a backup from `epoch`, and the registry is too old to name its later revisions."""
        header, links = self._header, self._committed.links
        self.decisions.discard_until(epoch)
        if header.copy_check is not CopyCheck.RESTORED:
            self._earlier_ends.remove(*self._earlier_ends)
        self._context.transaction.delete(_RESTORED_STATE_KEY)
        header.copy_check, header.restored_epoch = CopyCheck.RESTORED, header.restored_epoch or max(epoch, 1)
        header.restored_links = tuple(peer for peer, link in links.items() if link.peer != UNKNOWN_END)
        self._record_ends(self._committed.index, self._committed.get_index(self._context.revisions.saved))

    def _record_ends(self, old: DeclarationIndex, new: DeclarationIndex, is_edit: bool = False) -> None:
        """With `is_edit`, also for peers that the lost state lacks. Their copies are compared after it."""
        is_lost = is_edit and self._header.standing is Standing.LOST
        for peer in new.find_changed_peers(old):
            if not (self._compares_copy(peer) or (is_lost and peer not in self._committed.links)):
                continue
            ends, end = self._earlier_ends.get(peer, ()), old.get_declaration(peer)
            if end not in ends and len(ends) < MAX_EARLIER_END_COUNT:
                self._earlier_ends.put(peer, (*ends, end))

    def on_new_state(self) -> None:
        """Call it before the standing changes."""
        header = self._header
        header.awaits_consent |= header.standing is Standing.LOST and self._regains_consent
        header.restored_consent = header.restored_consent if header.awaits_consent else None
        if header.standing is Standing.CURRENT and not (header.state_epoch or header.restored_epoch):
            header.copy_check = CopyCheck.NONE  # A first document has replaced nothing.

    def on_save(
        self,
        document: Document,
        is_replacement: bool,
        is_recovery: bool,
        kept: Collection[str],
        is_confirmed: bool,
    ) -> None:
        """With `is_recovery`, `document` may replace lost revisions. Its `kept` sections are the store's."""
        header, saved = self._header, self._context.revisions.saved_document
        if not self._committed.has_saved_ancestry:
            self._lacks_ancestry = True
            self._context.transaction.put(_LACKS_ANCESTRY_KEY, True)
        is_pending = header.has_unchecked_replacement or not self._committed.is_in_force
        is_repeat = header.copy_check > CopyCheck.RESTORED and (
            bool(header.loss_cause) if header.lost_revision else is_pending
        )
        if is_replacement and not is_repeat and (is_recovery or header.copy_check is CopyCheck.RESTORED):
            header.awaits_consent |= bool(header.restored_epoch)
            header.restored_consent = header.removed_cells = ()
            # No copy has an acceptance that was never in force, even if the backup is the latest.
            base = (
                self._committed.index.document
                if header.restored_epoch and not header.lost_revision
                else document
            )
            header.inherited_accepted = tuple(
                key for key, entry in document.accepted.items() if base.accepted.get(key) == entry
            )
            header.inherited_declined = tuple(document.declined)
            header.copy_check, is_repeat = CopyCheck.UNCONFIRMED, True
            header.has_replaced_loss = False
            self._earlier_ends.remove(*self._earlier_ends)
        elif header.copy_check in (CopyCheck.RESTORED, CopyCheck.UNCONFIRMED):
            index = self._committed.get_index(self._context.revisions.saved)
            self._record_ends(index, index.derive_index(document), is_edit=not is_replacement)
            self._record_restored_state()
        if is_replacement:
            self._compared = {}
            if header.lost_revision:
                self.on_loss_replaced()
            if is_repeat and is_confirmed:
                header.copy_check = CopyCheck.CONFIRMED
            if "accepted" not in kept:  # No copy may undo what the operator states.
                header.restored_consent, header.awaits_consent, header.inherited_accepted = None, False, ()
            if "declined" not in kept:
                header.inherited_declined = ()
        if header.copy_check is CopyCheck.UNCONFIRMED and saved.cells is not document.cells:
            header.removed_cells = tuple(
                sorted((saved.cells.keys() - document.cells).union(header.removed_cells))
            )

    def _record_restored_state(self) -> None:
        document, transaction = self._committed.index.document, self._context.transaction
        if (
            self._header.copy_check is CopyCheck.RESTORED
            and transaction.store.get(_RESTORED_STATE_KEY) is None
        ):
            private = Document(document.operator, document.cells, document.rules)
            transaction.put(_RESTORED_STATE_KEY, _RestoredState(private, self._header.values))

    def on_loss_replaced(self) -> None:
        """The last replacement is known to follow lost revisions."""
        self._header.has_replaced_loss = self._header.has_unchecked_consent = True

    def record_decisions(
        self,
        document: Document,
        epoch: int,
        is_replacement: bool,
        kept: Collection[str],
        is_confirmed: bool,
        is_unsharing: bool,
    ) -> None:
        """Call it before `document` is saved."""
        if document is not self._restored:
            saved = self._committed.get_index(self._context.revisions.saved).document
            is_unverified = epoch > self._header.applied_epoch or bool(self._committed.link_digests)
            self.decisions.record_save(
                saved, document, epoch, is_replacement, kept, is_confirmed, is_unverified, is_unsharing
            )

    def record_removals(self, document: Document, epoch: int, number: int, is_confirmed: bool) -> None:
        """Call it before `document` is saved as revision `number`. An unconfirmed file may be outdated."""
        committed, header, removals = self._committed, self._header, self.decisions.removals

        def may_return_copy(peer: str) -> bool:
            if epoch > header.applied_epoch or not committed.is_in_force:
                return True
            return bool(committed.links[peer].state if peer in committed.links else header.copy_check)

        removals.record_declarations(
            document, committed.held_revision.number, bool(header.refuted.number), may_return_copy
        )
        if is_confirmed:
            saved = committed.get_index(self._context.revisions.saved)
            removals.record_removals(saved, document, epoch, number, may_return_copy)

    def list_withdrawals(self) -> list[tuple[str, str, str]]:
        """Return (peer, cell, name) of each withdrawn acceptance that the copies would otherwise return."""
        return [] if self._header.restored_consent is None else self.decisions.list_withdrawals()

    # Copies

    @property
    def _regains_consent(self) -> bool:
        committed, header = self._committed, self._header
        # A restored registry may since have named a revision that the old store has.
        is_lost = not committed.index.document.cells or (
            bool(header.has_lost_document or header.undated_accepted) and not committed.is_in_force
        )
        return (is_lost and header.restored_consent is not None) or header.awaits_consent

    def _is_end_unknown(self, peer: str) -> bool:
        """Return whether `peer` may hold another own end than this store."""
        if (link := self._committed.links.get(peer)) is None:
            return True
        return bool(link.state) and (link.peer == UNKNOWN_END or peer in self._header.restored_links)

    def _owes_consent(self, peer: str) -> bool:
        return self._regains_consent and peer not in (self._header.restored_consent or ())

    def needs_copy(self, peer: str) -> bool:
        return peer in self._committed.held_ends or peer in self._unlisted or self._compares_copy(peer)

    def _compares_copy(self, peer: str) -> bool:
        header = self._header
        if peer not in self._committed.links:
            return bool(header.restored_epoch) or (header.awaits_consent and self._owes_consent(peer))
        return bool(header.copy_check or self._regains_consent) and self._is_end_unknown(peer)

    def _forget_verified_links(self) -> None:
        header, unverified = self._header, self._committed.link_digests
        if header.restored_links and self._committed.is_in_force:
            header.restored_links = tuple(peer for peer in header.restored_links if peer in unverified)

    def compare_copies(self, replies: Mapping[str, CopyReply]) -> Document | None:
        """Return the saved document with the lost `accepted` entries of the new copies, if they change it.

        Each neighbour's are taken once, so that a later withdrawal lasts. Any other lost entry sets
        `lost_revision`, because only the operator can supply it or confirm its removal.
        """
        header, held = self._header, self._find_unnamed_peers()
        self._forget_verified_links()
        self._record_uncopied_peers()
        self._record_unshared_peers()
        self._adopt_unlisted_terms(replies)
        self._adopt_regained_terms()
        if peers := self._outdated.take_peers(replies, self._relies_on_copy):
            remedy = (
                "which only a file with the section `accepted` overrides"
                if any(map(self._owes_consent, peers))
                else "so the file could not be checked, and a second apply confirms it"
            )
            self._record_loss(
                f"and {', '.join(peers[:MAX_DESCRIBED_CHANGE_COUNT])} may hold an outdated copy of its "
                f"consent, {remedy}"
            )
            return None
        if header.has_unchecked_consent and (cause := self._check_consent(replies)):
            self._record_loss(cause)
            return None
        for peer, copy in sorted(replies.items()) if replies != self._compared else ():
            is_new, self._compared[peer] = self._compared.get(peer) is not copy, copy
            is_outdated = 0 < copy.held_epoch <= header.restored_epoch
            if not (is_new and self._compares_copy(peer)) or is_outdated:
                continue
            if cause := self._describe_loss(peer, copy):
                self._record_loss(cause)
                return None
            if copy.declaration is not None:
                self.returned_copies[peer] = copy
                self._adopt_earlier_terms(peer, list_end_entries(copy.declaration, copy.sender_declaration))
            if (copy.declaration or copy.is_unlinked) and peer in self._uncopied:
                self._uncopied.put(peer, _UncopiedLink((), True))
            # A neighbour that has reported to a recovering registry cannot say that it has no link.
            is_unlinked = copy.is_unlinked or (peer in self._unshared and bool(copy.held_epoch))
            if (copy.declaration or is_unlinked) and self._owes_consent(peer):
                held[peer] = copy.declaration.accepted if copy.declaration else copy.dropped_consent
        return self._restore_consent(held) if held else None

    @property
    def _keeps_consent(self) -> bool:
        return self._header.restored_consent is not None or self._header.awaits_consent

    def _relies_on_copy(self, peer: str, copy: CopyReply) -> bool:
        """Return whether a wrong `copy` could hide an omission, or return or drop an acceptance."""
        if not self._compares_copy(peer):
            return False
        if self._header.copy_check is CopyCheck.UNCONFIRMED:
            return True
        if not self._owes_consent(peer) or copy.declaration is None:
            return False
        other = copy.sender_declaration
        return bool(copy.declaration.accepted or other is None or self._list_undecided(peer, other))

    def _check_consent(self, replies: Mapping[str, CopyReply]) -> str:
        """Repeat the guard of the write once, because the loss or its neighbours may have been unknown."""
        self._header.has_unchecked_consent = False
        if self._header.copy_check is not CopyCheck.UNCONFIRMED:
            return ""
        saved = self._committed.get_index(self._context.revisions.saved)
        return _describe_effects(self.resharing.compare_index(saved, replies, self._keeps_consent))

    def _find_unnamed_peers(self) -> dict[str, NamedConstraints]:
        """Return no entries for each peer that the lost state did not name, by the registry's list."""
        committed, header = self._committed, self._header
        if not (header.inherited_accepted and header.standing is Standing.LOST and committed.fingerprint):
            return {}
        peers = {split_reference(key)[0] for key in header.inherited_accepted} - committed.links.keys()
        return {
            peer: ()
            for peer in sorted(peers.difference(header.in_force.deferred))
            if self._owes_consent(peer)
        }

    def _record_unshared_peers(self) -> None:
        committed, header = self._committed, self._header
        if header.standing is not Standing.LOST or committed.held_revision.number:
            return
        # A recovered registry may lack a later state.
        if committed.fingerprint and header.state_epoch > header.recovery_epoch:
            for peer in sorted({split_reference(key)[0] for key in header.inherited_accepted}):
                is_assumed = peer in committed.links and committed.links[peer].is_assumed
                if is_assumed and not (peer in self._unshared or self.resharing.is_listed_neighbour(peer)):
                    self._unshared.put(peer, True)

    def _describe_loss(self, peer: str, copy: CopyReply) -> str:
        committed, header, end = self._committed, self._header, copy.declaration
        saved = committed.get_index(self._context.revisions.saved)
        earlier = self._earlier_ends.get(peer, ())
        if header.copy_check is CopyCheck.UNCONFIRMED:
            keeps_consent = self._keeps_consent
            inherited = self.decisions.select_undecided("declined", header.inherited_declined)
            stated_refusals = {
                key
                for key in saved.document.declined.keys() - inherited
                if not self.decisions.is_confirmed("declined", key)
            }
            arguments = (saved.document.cells, header.removed_cells, keeps_consent, stated_refusals)
            is_loss = header.has_replaced_loss or self._shows_removed_link(peer, copy)
            is_loss |= end is not None and not 0 < copy.written_epoch <= header.restored_epoch

            def list_effects(new: Declaration) -> list[ConsentChange]:
                resharings = self.resharing.compare_end(peer, new, copy, keeps_consent) if is_loss else ()
                return [*find_omissions(copy, peer, new, *arguments), *resharings]

            # An effect that an earlier end lacks is from a later save, which passed the ordinary guards.
            earlier_effects = [set(list_effects(each)) for each in earlier]
            effects = list_effects(saved.get_declaration(peer))
            return _describe_effects(each for each in effects if all(each in row for row in earlier_effects))
        if header.copy_check is not CopyCheck.RESTORED or (end is not None and end.is_suspended):
            return ""
        stored = [*earlier, *(index.get_declaration(peer) for index in (committed.index, saved))]
        if end is not None and end.cells:
            is_lost = _remove_metadata(end) not in map(_remove_metadata, stored)
            is_lost |= not self._allows_values(self._find_later_values(copy))
        else:
            is_lost = self._shows_removed_link(peer, copy) and all(each.cells for each in stored)
        return f"whose link {peer} holds" if is_lost else ""

    def _shows_removed_link(self, peer: str, copy: CopyReply) -> bool:
        """Return whether `peer` holds no own cell on a link that the restored store has."""
        header, end = self._header, copy.declaration
        is_unlinked = copy.is_unlinked_after(header.restored_epoch)
        is_empty = bool(copy.held_epoch) and (is_unlinked if end is None else not end.cells)
        return is_empty and copy.admitted_epoch <= header.restored_epoch and peer in header.restored_links

    def _find_later_values(self, copy: CopyReply | None) -> dict[str, int]:
        """Return the channels of `copy`, if a later disk than this restored store voted for them."""
        if copy is None or copy.declaration is None or copy.written_epoch <= self._header.restored_epoch:
            return {}
        values = zip(copy.declaration.cells, copy.values, strict=True)
        # The store allowed a channel that the operator has removed since, so that one shows no loss.
        return {cell: each for cell, each in values if not self.decisions.is_channel_removed(cell, each)}

    def _allows_values(self, values: dict[str, int]) -> bool:
        """Return whether the lists and locks of a stored revision allow `values`."""
        return not values or any(
            all(name in each.cells and channel in each.cells[name].domain for name, channel in values.items())
            for each in self._context.revisions.rows.documents.values()
        )

    def on_contradiction(self, peer: str, copy: CopyReply | None) -> None:
        """The revision in force has no solution with `peer`. If a later disk had one, it was outdated."""
        header = self._header
        if (
            header.copy_check is not CopyCheck.RESTORED
            or header.in_force.whole != self._context.revisions.saved
        ):
            return
        later = self._find_later_values(copy)
        if later.items() <= header.values.items():
            return
        # If the backup allowed those channels, an edit since the restore has caused the contradiction.
        restored = self._context.transaction.load(_RESTORED_STATE_KEY, _RestoredState)
        if restored is None or not satisfies_document(restored.document, restored.values | later):
            self._record_loss(f"whose link {peer} holds")

    def on_unconfirmed_conversion(self, peer: str) -> None:
        """The consent to `peer` is derived from a backup of format 1, and no copy can correct it."""
        self._record_loss(f"whose consent neither the backup nor {peer}, which has lost its state, can show")

    def _record_loss(self, cause: str) -> None:
        header, saved_number = self._header, self._context.revisions.saved.number
        is_replaced = header.copy_check > CopyCheck.RESTORED
        header.lost_revision = max(header.replacement - 1, 1) if is_replaced else saved_number + 1
        header.loss_cause, header.has_unchecked_replacement = cause, False
        self._context.counters["lost_revision_count"] += 1
        self._context.transaction.require_sync()

    def _adopt_earlier_terms(self, peer: str, entries: tuple[str, ...]) -> None:
        committed, header = self._committed, self._header
        ended = self.decisions.removals.find_ended(peer, entries)
        if committed.superseded.adopt_entries(peer, entries, header.replacement, ended):
            committed.set_state(header.in_force, header.values)

    def _adopt_regained_terms(self) -> None:
        """If a revision of the old store turns out to be in force, the replacement is an edit of it."""
        committed = self._committed
        if not (self._lacks_ancestry and committed.held_revision.number):
            return
        self._lacks_ancestry = False
        self._context.transaction.delete(_LACKS_ANCESTRY_KEY)
        if committed.held_revision.number < self._header.replacement:
            for peer, end in list(committed.get_index(committed.held_revision.whole).declarations.items()):
                self._adopt_earlier_terms(peer, list_end_entries(end, None))

    def _adopt_unlisted_terms(self, replies: Mapping[str, CopyReply]) -> None:
        """A store from before 0.6.0 knows only the earlier terms that bound when it was written."""
        committed, header = self._committed, self._header
        for peer in sorted(self._unlisted.keys() & replies.keys()):
            self._unlisted.remove(peer)
            end = replies[peer].declaration
            if end is not None and end.constraints == committed.index.get_declaration(peer).constraints:
                entries = list_end_entries(end, replies[peer].sender_declaration)
                if committed.superseded.adopt_entries(peer, entries, header.in_force.number):
                    committed.set_state(header.in_force, header.values)

    def _restore_consent(self, held: dict[str, NamedConstraints]) -> Document | None:
        header, saved = self._header, self._context.revisions.saved_document
        header.restored_consent = (*(header.restored_consent or ()), *held)
        withdrawn = set(self.list_withdrawals())
        held = {
            peer: tuple(
                (name, entry)
                for name, entry in entries
                if withdrawn.isdisjoint((peer, entry.cells[0], each) for each in (name, ""))
                and not self.decisions.is_stated("accepted")
            )
            for peer, entries in held.items()
        }
        is_old = header.restored_epoch or header.has_lost_document
        is_old = is_old or not self._context.revisions.contains(header.in_force)  # 0.5.0 sets no flag.
        returned = {f"{peer}/{name}" for peer, entries in held.items() for name, _ in entries}
        outdated = (
            *(header.inherited_accepted if is_old else ()),
            *filter(returned.__contains__, header.undated_accepted),
        )
        inherited = (
            self.decisions.select_undecided("accepted", outdated),
            self.decisions.select_undecided("declined", header.inherited_declined if is_old else ()),
        )
        try:
            document = self._restored = restore_accepted(saved, held, *inherited)
        except InputError:
            return None  # The constraints then wait for consent, and their declarers report that.
        return None if document is saved else document

    # Links that both ends have lost

    def _is_link_lost(self, peer: str) -> bool:
        link = self._committed.links.get(peer)
        return link is not None and link.peer == UNKNOWN_END

    def set_unbound_peers(self, peers: Iterable[str]) -> None:
        """No constraint of the lost state bound `peers`, so their acceptances show no earlier terms."""
        self._unbound_peers.remove(*self._unbound_peers)
        for peer in peers:
            self._unbound_peers.put(peer, True)

    def _record_uncopied_peers(self) -> None:
        committed, saved = self._committed, self._context.revisions.saved
        if not self._header.in_force.number or committed.held_revision.number:
            return
        if self._listed == (inputs := (saved, self._header.gap_id, self._header.applied_epoch)):
            return
        self._listed, index = inputs, committed.get_index(saved)
        for peer in filter(self._is_link_lost, committed.links):
            if committed.links[peer].is_assumed:
                continue  # The lost state shared no cell with it, or it was not in force.
            constraints = () if peer in self._unbound_peers else index.get_declaration(peer).constraints
            names = tuple(name for name, _ in constraints)
            if (row := self._uncopied.get(peer)) is None or not (row.is_compared or row.names == names):
                self._uncopied.put(peer, _UncopiedLink(names, False))

    def compare_declaration(self, peer: str, frame: Frame) -> bool:
        """Use the declaration of a neighbour that has returned no copy. Return whether `frame` has one.

        The first terms that it accepts under a name count as earlier terms. Its unbound constraints may have
        had consent, so they stop a replacement once, unless the operator has confirmed a decision on them.
        """
        row, other = self._uncopied.get(peer), frame.handshake and frame.handshake.declaration
        if row is None or not (other and other.cells) or frame.attempt.kind is AttemptKind.WHAT_IF:
            return False
        if not self._is_link_lost(peer):
            self._uncopied.remove(peer)
            return False
        accepted = {name: mirror_constraint(terms, peer) for name, terms in other.accepted}
        self._uncopied.put(
            peer, _UncopiedLink(tuple(each for each in row.names if each not in accepted), True)
        )
        self._adopt_earlier_terms(
            peer, tuple(build_entry(name, accepted[name]) for name in row.names if name in accepted)
        )
        may_lack_consent = self._header.copy_check is CopyCheck.UNCONFIRMED or self._owes_consent(peer)
        if may_lack_consent and not row.is_compared and (names := self._list_undecided(peer, other)):
            self._record_loss(
                f"and the replacement may withdraw consent to {', '.join(names)}, "
                f"which {peer} cannot return because it has lost its state too"
            )
        return True

    def _list_undecided(self, peer: str, other: Declaration) -> list[str]:
        """Describe each unbound constraint of `other` on which no decision since the loss is confirmed."""
        saved, decisions = self._committed.get_index(self._context.revisions.saved), self.decisions
        names = []
        for name, terms in find_unbound(other, saved.get_declaration(peer)):
            key, entry = f"{peer}/{name}", mirror_constraint(terms, peer)
            is_declined = have_same_terms(saved.document.declined.get(key), entry)
            is_decided = decisions.is_confirmed("declined" if is_declined else "accepted", key)
            if not is_decided and entry.cells[0] in saved.document.cells:
                names.append(f"constraint {name!r} of {peer} on {entry.cells[0]!r}")
        omitted_count = len(names) - MAX_DESCRIBED_CHANGE_COUNT
        return names[:MAX_DESCRIBED_CHANGE_COUNT] + ([f"{omitted_count} more"] if omitted_count > 0 else [])
