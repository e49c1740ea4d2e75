"""Finds what an older revision would newly share or consent to, although the saved one has withdrawn it."""

from collections.abc import Hashable

from chanmesh.core.agent.link.state import Link
from chanmesh.core.consent.binding import bind_constraints
from chanmesh.core.consent.declarations import DeclarationIndex
from chanmesh.model.terms import get_terms
from chanmesh.wire.declaration import Declaration


def _collect_grants(own: Declaration, link: Link | None) -> set[Hashable]:
    """Return the shared cells and the consent of `own`, with that which it gives by mirroring."""
    bound = bind_constraints(own, link.peer.declaration) if link else ()
    return {
        *(("shared", cell) for cell in own.cells),
        *(("standing", cell) for cell in set(own.cells).difference(own.restricted)),
        *(("accepted", name, get_terms(terms)) for name, terms in own.accepted),
        *(("bound", each.name, get_terms(each.constraint)) for each in bound if not each.is_own),
    }


def has_withdrawn_grant(
    peer: str, link: Link | None, older: DeclarationIndex, in_force: DeclarationIndex, saved: DeclarationIndex
) -> bool:
    """Return whether `older` grants `peer` something that neither `in_force` nor `saved` does."""
    declaration, others = (
        older.get_declaration(peer),
        [each.get_declaration(peer) for each in (in_force, saved)],
    )
    if declaration in others:
        return False
    return bool(
        _collect_grants(declaration, link).difference(*(_collect_grants(each, link) for each in others))
    )
