"""Terms that bind both in force and under the saved revision must also bind under each variant.

One save can add a constraint or consent, and a later one remove what it replaces. The guards compare that
removal with the saved document, so they report no loss. It therefore has to be held with the first save.
"""

from collections.abc import Hashable, Iterator, Mapping
from typing import NamedTuple

from chanmesh.core.agent.link.state import Link
from chanmesh.core.consent.binding import bind_constraints
from chanmesh.core.consent.declarations import DeclarationIndex
from chanmesh.model.terms import get_terms, mirror_constraint
from chanmesh.search.interface import BoundConstraint
from chanmesh.wire.declaration import Declaration


def _map_terms(index: DeclarationIndex, peer: str, other: Declaration) -> dict[Hashable, BoundConstraint]:
    """The keys have the own cell first, so they do not depend on who declares the terms."""
    return {
        get_terms(each.constraint if each.is_own else mirror_constraint(each.constraint, peer)): each
        for each in bind_constraints(index.get_declaration(peer), other)
    }


class Protection(NamedTuple):
    """The terms on the link to `peer` that the saved revision keeps, each with its constraint in force."""

    peer: str
    declaration: Declaration
    terms: dict[Hashable, BoundConstraint]

    def list_lost(self, index: DeclarationIndex) -> list[BoundConstraint]:
        bound = _map_terms(index, self.peer, self.declaration)
        return [each for key, each in self.terms.items() if key not in bound]


def iterate_protections(
    in_force: DeclarationIndex, saved: DeclarationIndex, links: Mapping[str, Link]
) -> Iterator[Protection]:
    for peer in filter(links.__contains__, saved.find_changed_peers(in_force)):
        other = links[peer].peer.declaration
        old, new = (_map_terms(index, peer, other) for index in (in_force, saved))
        if terms := {key: each for key, each in old.items() if key in new}:
            yield Protection(peer, other, terms)
