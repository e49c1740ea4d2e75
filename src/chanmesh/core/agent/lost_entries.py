"""Compares the document with the neighbours' copies of the own ends, which may show entries that it lacks.

After a loss, a copy is the only record of the operator's consent, shared cells and earlier terms. An attempt
would replace it, so a neighbour's frames are ignored until its copy has been compared.
"""

from collections.abc import Collection, Iterator, Mapping

from msgspec.structs import replace

from chanmesh.core.agent.context import AgentContext
from chanmesh.core.agent.link.state import UNKNOWN_END
from chanmesh.core.agent.link.superseded import build_entry, is_declared
from chanmesh.core.agent.storage.rows import CopyCheck
from chanmesh.errors import InputError
from chanmesh.model.consent import restore_accepted
from chanmesh.model.document import Document, split_reference
from chanmesh.wire.control import Standing
from chanmesh.wire.declaration import Declaration, NamedConstraints
from chanmesh.wire.peer import CopyReply


def describe_omissions(
    end: Declaration, peer: str, document: Document, known_cells: Collection[str]
) -> Iterator[str]:
    """Yield a clause for each cell, standing consent and constraint of the own `end` that `document` lacks.

    The operator may remove the `known_cells` without confirmation.
    """
    for cell in end.cells:
        if cell not in document.cells:
            if cell not in known_cells:
                yield f"removes cell {cell!r}, which is in force and shared with {peer}"
        elif cell not in end.restricted and peer not in document.cells[cell].shared_with:
            yield f"removes {peer} from shared_with of {cell!r}"
    for name, terms in end.constraints:
        if terms.cells[0] in document.cells and not is_declared(document, name, peer):
            yield f"removes your constraint {name!r} on {peer}, which is in force"


def _remove_metadata(end: Declaration) -> Declaration:
    return replace(end, nonce=b"", declined=())


class LostEntries:
    def __init__(self, context: AgentContext) -> None:
        self._context = context
        self._committed = context.committed
        self._header = context.committed.header
        self._compared: dict[str, CopyReply] = {}

    # Events

    def on_gap(self) -> None:
        """Call it while the links are still those from before the gap."""
        header, links = self._header, self._committed.links
        self._forget_verified_links()
        if self._committed.is_in_force and not any(map(self.needs_copy, links)):
            header.awaits_consent, header.copy_check, header.restored_epoch = False, CopyCheck.NONE, 0

    def on_unconfirmed_restore(self, epoch: int) -> None:
        """The store is a backup from `epoch`, and the registry is too old to name its later revisions."""
        header, links = self._header, self._committed.links
        header.copy_check, header.restored_epoch = CopyCheck.RESTORED, header.restored_epoch or max(epoch, 1)
        header.restored_links = tuple(peer for peer, link in links.items() if link.peer != UNKNOWN_END)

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
        if is_replacement and (is_recovery or header.copy_check is CopyCheck.RESTORED):
            header.awaits_consent |= bool(header.restored_epoch)
            header.restored_consent = () if "accepted" in kept else None
            header.inherited_accepted = tuple(document.accepted) if "accepted" in kept else ()
            header.inherited_declined = tuple(document.declined) if "declined" in kept else ()
            header.copy_check = CopyCheck.CONFIRMED if is_confirmed else CopyCheck.UNCONFIRMED
            header.removed_cells, self._compared = (), {}
        if header.copy_check is CopyCheck.UNCONFIRMED and saved.cells is not document.cells:
            header.removed_cells = tuple(
                sorted((saved.cells.keys() - document.cells).union(header.removed_cells))
            )
        if header.awaits_consent:  # No copy may undo what the operator states or withdraws.
            is_stated = is_replacement and "accepted" not in kept
            header.awaits_consent = not (is_stated or saved.accepted.keys() - document.accepted)

    # Copies

    @property
    def _regains_consent(self) -> bool:
        is_lost = self._header.restored_consent is not None and not self._committed.index.document.cells
        return is_lost or self._header.awaits_consent

    def _is_end_unknown(self, peer: str) -> bool:
        """Return whether `peer` may hold another own end than this store."""
        if (link := self._committed.links.get(peer)) is None:
            return True
        return bool(link.state) and (link.peer == UNKNOWN_END or peer in self._header.restored_links)

    def _owes_consent(self, peer: str) -> bool:
        return self._regains_consent and peer not in (self._header.restored_consent or ())

    def needs_copy(self, peer: str) -> bool:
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
        for peer, copy in sorted(replies.items()) if replies != self._compared else ():
            is_new, self._compared[peer] = self._compared.get(peer) is not copy, copy
            is_outdated = 0 < copy.held_epoch <= header.restored_epoch
            if not (is_new and self.needs_copy(peer)) or is_outdated:
                continue
            if cause := self._describe_loss(peer, copy):
                self._record_loss(cause)
                return None
            self._adopt_earlier_terms(peer, copy)
            if (copy.declaration or copy.is_unlinked) and self._owes_consent(peer):
                held[peer] = copy.declaration.accepted if copy.declaration else copy.dropped_consent
        return self._restore_consent(held) if held else None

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

    def _describe_loss(self, peer: str, copy: CopyReply) -> str:
        committed, header, end = self._committed, self._header, copy.declaration
        saved = committed.get_index(self._context.revisions.saved)
        if header.copy_check is CopyCheck.UNCONFIRMED and end is not None:
            clause = next(describe_omissions(end, peer, saved.document, header.removed_cells), "")
            return clause and f"and the replacement {clause}"
        if header.copy_check is not CopyCheck.RESTORED or (end is not None and end.is_suspended):
            return ""
        stored = [index.get_declaration(peer) for index in (committed.index, saved)]
        if end is not None and end.cells:
            is_lost = _remove_metadata(end) not in map(_remove_metadata, stored)
        else:
            is_empty = bool(copy.held_epoch) and (end is not None or copy.is_unlinked)
            is_lost = is_empty and peer in header.restored_links and all(each.cells for each in stored)
        return f"whose link {peer} holds" if is_lost else ""

    def _record_loss(self, cause: str) -> None:
        header, saved_number = self._header, self._context.revisions.saved.number
        is_replaced = header.copy_check is not CopyCheck.RESTORED
        header.lost_revision = max(header.replacement - 1, 1) if is_replaced else saved_number + 1
        header.loss_cause, header.has_unchecked_replacement = cause, False
        self._context.counters["lost_revision_count"] += 1
        self._context.transaction.require_sync()

    def _adopt_earlier_terms(self, peer: str, copy: CopyReply) -> None:
        committed, header = self._committed, self._header
        if (end := copy.declaration) is not None:
            entries = (*(end.superseded or ()), *(build_entry(*each) for each in end.constraints))
            if committed.superseded.adopt_entries(peer, entries, header.replacement):
                committed.set_state(header.in_force, header.values)

    def _restore_consent(self, held: dict[str, NamedConstraints]) -> Document | None:
        header, saved = self._header, self._context.revisions.saved_document
        header.restored_consent = (*(header.restored_consent or ()), *held)
        try:
            document = restore_accepted(saved, held, header.inherited_accepted, header.inherited_declined)
        except InputError:
            return None  # The constraints then wait for consent, and their declarers report that.
        return None if document is saved else document
