"""Terms that bind both in force and under the saved revision must also bind under each variant.

One save can add a constraint or consent, and a later one remove what it replaces. The guards compare that
removal with the saved document, so they report no loss. It therefore has to be held with the first save.
The same applies to an own constraint whose cell a held entry may move.
"""

from collections.abc import Container, Hashable, Iterator, Mapping
from typing import NamedTuple

from chanmesh.core.agent.link.state import Link
from chanmesh.core.consent.binding import bind_constraints
from chanmesh.core.consent.declarations import DeclarationIndex
from chanmesh.model.rules import Allowed, Constraint, Forbidden, MaxSeparation, Offset, Separation
from chanmesh.model.terms import get_terms, mirror_constraint
from chanmesh.search.interface import BoundConstraint
from chanmesh.wire.declaration import Declaration


def _orient_constraint(bound: BoundConstraint, peer: str) -> Constraint:
    return bound.constraint if bound.is_own else mirror_constraint(bound.constraint, peer)


def _get_key(bound: BoundConstraint, peer: str) -> Hashable:
    return get_terms(_orient_constraint(bound, peer))


def _map_terms(own: Declaration, peer: str, other: Declaration) -> dict[Hashable, BoundConstraint]:
    """The keys have the own cell first, so they do not depend on who declares the terms."""
    return {_get_key(each, peer): each for each in bind_constraints(own, other)}


def _implies_constraint(new: Constraint, old: Constraint) -> bool:
    """Return whether `new` has the type of `old`, and allows no further pair. Both have the same cells."""
    match new, old:
        case Separation(), Separation():
            return new.distance >= old.distance
        case MaxSeparation(), MaxSeparation():
            return new.distance <= old.distance
        case Offset(), Offset():
            return new.distance == old.distance and old.direction in ("either", new.direction)
        case Forbidden(), Forbidden():
            return set(new.tuples).issuperset(old.tuples) and set(new.ranges).issuperset(old.ranges)
        case Allowed(), Allowed():
            return set(new.tuples).issubset(old.tuples)
    return False


class Protection(NamedTuple):
    """A link to `peer` whose own declaration the saved revision changes."""

    peer: str
    peer_declaration: Declaration
    in_force: Declaration
    saved: Declaration

    def list_lost(self, index: DeclarationIndex) -> list[BoundConstraint]:
        """Return the constraints in force whose terms the saved revision keeps, and `index` does not."""
        if (own := index.get_declaration(self.peer)) in (self.saved, self.in_force):
            return []
        old, new, bound = (
            _map_terms(each, self.peer, self.peer_declaration) for each in (self.in_force, self.saved, own)
        )
        return [each for key, each in old.items() if key in new and key not in bound]

    def list_relaxed(self, index: DeclarationIndex) -> list[BoundConstraint]:
        """Return the own constraints in force that `index` removes or weakens.

        If the neighbour declares the same terms, their removal withdraws consent, which must not wait.
        """
        if (own := index.get_declaration(self.peer)) == self.in_force:
            return []
        bound = _map_terms(own, self.peer, self.peer_declaration)
        old = bind_constraints(self.in_force, self.peer_declaration)
        mirrored = {_get_key(each, self.peer) for each in old if not each.is_own}
        by_cells: dict[tuple[str, ...], list[Constraint]] = {}
        for rule in (_orient_constraint(each, self.peer) for each in bound.values()):
            by_cells.setdefault(rule.cells, []).append(rule)
        return [
            each
            for each in old
            if (key := _get_key(each, self.peer)) not in bound
            and key not in mirrored
            and not any(
                _implies_constraint(rule, each.constraint) for rule in by_cells.get(each.constraint.cells, ())
            )
        ]


def iterate_protections(
    in_force: DeclarationIndex, saved: DeclarationIndex, links: Mapping[str, Link]
) -> Iterator[Protection]:
    for peer in filter(links.__contains__, saved.find_changed_peers(in_force)):
        other = links[peer].peer.declaration
        yield Protection(peer, other, in_force.get_declaration(peer), saved.get_declaration(peer))


def omits_protection(
    variant: DeclarationIndex, whole: DeclarationIndex, links: Mapping[str, Link], in_force: Container[str]
) -> bool:
    """Return whether `variant` lacks terms of `whole` that may bind a cell in `in_force` or on the air."""
    for peer in whole.find_changed_peers(variant):
        own, reduced = whole.get_declaration(peer), variant.get_declaration(peer)
        if (link := links.get(peer)) is None or link.state:
            cells = set() if own == reduced else set(own.cells)  # The neighbour's terms are unknown.
        else:
            terms, kept = (_map_terms(each, peer, link.peer.declaration) for each in (own, reduced))
            cells = {each.own_cell for key, each in terms.items() if key not in kept}
        if any(cell in in_force or whole.document.cells[cell].current is not None for cell in cells):
            return True
    return False
