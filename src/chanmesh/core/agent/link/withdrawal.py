"""Finds what an older revision would newly share or consent to, although the saved one has withdrawn it."""

from collections.abc import Hashable, Mapping

from chanmesh.core.agent.link.binding import bind_constraints
from chanmesh.core.agent.link.declarations import DeclarationIndex
from chanmesh.core.agent.link.state import Link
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


def find_withdrawn_cells(
    older: DeclarationIndex, saved: DeclarationIndex, links: Mapping[str, Link]
) -> set[str]:
    """Return the cells on which `older` gives standing, accepted or mirrored consent that `saved` lacks."""
    cells: set[str] = set()
    for peer in older.find_changed_peers(saved):
        old, new = older.get_declaration(peer), saved.get_declaration(peer)
        standing, accepted = set(new.cells).difference(new.restricted), dict(new.accepted)
        lost = set(old.cells).difference(old.restricted)
        lost.update(terms.cells[0] for name, terms in old.accepted if name not in accepted)
        if (link := links.get(peer)) is not None:
            other = link.peer.declaration
            kept = {each.name for each in bind_constraints(new, other) if not each.is_own}
            bound = (each for each in bind_constraints(old, other) if not each.is_own)
            lost.update(each.own_cell for each in bound if each.name not in kept)
        cells |= lost - standing
    return cells
