"""Makes explicit the consent that documents of 0.1.0 and 0.2.0 implied.

In those versions, declaring a constraint was also consent to all of that neighbour's constraints on its cell.
"""

from collections.abc import Mapping

from msgspec.structs import replace

from chanmesh.core.agent import Agent
from chanmesh.model.document import Document, split_reference
from chanmesh.model.terms import mirror_constraint
from chanmesh.wire.control import Update
from chanmesh.wire.declaration import Declaration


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


class ConvertingAgent(Agent):
    """Finishes the conversion of a store of format 1, once the first update has applied its link updates.

    They can hold constraints that were bound by implication, and only their receiver can open them.
    """

    def _apply_update(self, update: Update, now: float) -> None:
        super()._apply_update(update, now)
        header, rows = self._committed.header, self.revisions.rows
        if not (header.has_implied_consent and self.session.answered_sequence):
            return
        ends = {peer: link.peer.declaration for peer, link in self.links.items()}
        converted = {number: add_implied_consent(each, ends) for number, each in rows.documents.items()}
        if converted != rows.documents:
            rows.retain_documents(set())
            for number in sorted(converted):
                rows.add_document(number, converted[number])
        self._committed.set_state(header.in_force, header.values)
        header.has_implied_consent = False
