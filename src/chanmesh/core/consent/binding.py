"""Which constraints of a link bind.

The result depends only on the two declarations, and both directions use one function, so both ends agree.
A declared constraint binds if the other end gives standing consent on its cell, accepts the same terms
under its name, or declares the same terms itself. Otherwise it is unbound. Other terms that are accepted
under its name then bind in its place, if the declarer lists them as superseded and shares their cell.
"""

from collections.abc import Hashable, Iterator

from chanmesh.core.consent.superseded import build_entry
from chanmesh.errors import InputError, PeerProtocolError
from chanmesh.model.document import split_reference
from chanmesh.model.rules import Constraint
from chanmesh.model.terms import get_terms, have_same_terms, mirror_constraint
from chanmesh.search.interface import BoundConstraint
from chanmesh.wire.declaration import Declaration, NamedConstraints


def _validate_constraints(entries: NamedConstraints, cells: set[str] | None, receiver: str) -> None:
    if len(dict(entries)) != len(entries):
        raise PeerProtocolError("declaration repeats the name of a constraint")
    for name, constraint in entries:
        try:
            constraint.validate()
        except InputError as error:
            raise PeerProtocolError(f"constraint {name!r}: {error}") from error
        if not (
            len(constraint.cells) == 2
            and (cells is None or constraint.cells[0] in cells)
            and split_reference(constraint.cells[1])[0] == receiver
        ):
            raise PeerProtocolError(f"constraint {name!r} is not a binary constraint of this link")


def validate_declaration(declaration: Declaration, receiver: str) -> None:
    """Raise `PeerProtocolError` unless a valid document could have sent `declaration` to `receiver`."""
    cells = set(declaration.cells)
    if len(cells) != len(declaration.cells):
        raise PeerProtocolError("declaration repeats a cell")
    if not (cells.issuperset(declaration.restricted) or declaration.is_suspended):
        raise PeerProtocolError("declaration restricts a cell that it does not share")
    if not cells.issuperset(declaration.observed):
        raise PeerProtocolError("declaration observes a cell that it does not share")
    _validate_constraints(declaration.constraints, cells, receiver)
    _validate_constraints(declaration.accepted, cells, receiver)
    _validate_constraints(declaration.declined, None, receiver)


def _resolve_terms(
    declarer: Declaration, other: Declaration
) -> Iterator[tuple[str, Constraint, Constraint | None]]:
    """Yield (name, declared, bound) for each constraint of `declarer`, with the declarer's cell first.

    `bound` is the object `declared`, earlier terms that `other` accepted, or None.
    """
    accepted: dict[str, Constraint] | None = None
    mirrored: set[Hashable] = set()
    superseded: set[str] = set()
    for name, declared in declarer.constraints:
        operator, cell = split_reference(declared.cells[1])
        if cell in other.cells and cell not in other.restricted:
            yield name, declared, declared
            continue
        if accepted is None:
            accepted = {key: mirror_constraint(entry, operator) for key, entry in other.accepted}
            mirrored = {get_terms(mirror_constraint(entry, operator)) for _, entry in other.constraints}
            superseded = set(declarer.superseded)
        terms = accepted.get(name)
        if have_same_terms(terms, declared) or get_terms(declared) in mirrored:
            yield name, declared, declared
        elif terms is None or terms.cells[0] not in declarer.cells:
            yield name, declared, None
        else:
            yield name, declared, terms if build_entry(name, terms) in superseded else None


def bind_constraints(own: Declaration, peer: Declaration) -> list[BoundConstraint]:
    """Return the terms that bind on the link: first those of `own`, then those of `peer`."""
    bound = []
    for declarer, other, is_own in ((own, peer, True), (peer, own, False)):
        for name, _, terms in _resolve_terms(declarer, other) if declarer.constraints else ():
            if terms is not None:
                cells = terms.cells[0], split_reference(terms.cells[1])[1]
                own_cell, peer_cell = cells if is_own else cells[::-1]
                bound.append(BoundConstraint(own_cell, peer_cell, terms, name, is_own))
    return bound


def is_enforced(bound: BoundConstraint, own: Declaration, peer: Declaration) -> bool:
    """Two observed cells cannot move, so a constraint between them either holds or is a conflict."""
    return bound.own_cell not in own.observed or bound.peer_cell not in peer.observed


def list_enforced(own: Declaration, peer: Declaration) -> list[BoundConstraint]:
    """Return the bound constraints that searches and votes have to satisfy."""
    bound = bind_constraints(own, peer)
    return (
        [each for each in bound if is_enforced(each, own, peer)] if own.observed and peer.observed else bound
    )


def find_earlier_terms(declarer: Declaration, other: Declaration) -> dict[str, Constraint]:
    """Return the terms that bind in place of those that `declarer` declares, by name."""
    resolved = _resolve_terms(declarer, other) if other.accepted else ()
    return {name: terms for name, declared, terms in resolved if terms is not None and terms is not declared}


def find_unbound(declarer: Declaration, other: Declaration) -> list[tuple[str, Constraint]]:
    """Return the constraints of `declarer` whose declared terms do not bind."""
    resolved = _resolve_terms(declarer, other)
    return [(name, declared) for name, declared, terms in resolved if terms is not declared]
