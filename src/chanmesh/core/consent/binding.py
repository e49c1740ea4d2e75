"""Which constraints of a link bind.

The result depends only on the two declarations, and both directions use one function, so both ends agree.
A declared constraint binds if the other end gives standing consent on its cell, accepts the same terms
under its name, or declares the same terms itself. Otherwise it is unbound. Other terms that are accepted
under its name then bind in its place, if the declarer lists them as superseded and shares their cell.
Releases before 0.6.0 have no such list, so it counts only once both ends have one. Neither does
a mark in that list, by which an outdated end voids consent that a lost revision withdrew.
"""

from collections.abc import Hashable, Iterator

from chanmesh.core.consent.superseded import build_entry, build_withdrawal_mark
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
    _validate_constraints(declaration.constraints, cells, receiver)
    _validate_constraints(declaration.accepted, cells, receiver)
    _validate_constraints(declaration.declined, None, receiver)


def _find_void_consent(end: Declaration, marked: Declaration) -> tuple[set[str], set[str]]:
    """Return the cells with standing consent and the accepted names of `end` that `marked` has voided."""
    if not marked.is_outdated:
        return set(), set()
    marks, standing = set(marked.superseded or ()), set(end.cells).difference(end.restricted)
    return (
        {cell for cell in standing if build_withdrawal_mark("standing", cell) in marks},
        {name for name, _ in end.accepted if build_withdrawal_mark("accepted", name) in marks},
    )


def _find_void_mirrors(end: Declaration, marked: Declaration) -> set[str]:
    """Return the names of the constraints of `end` whose mirroring `marked` has voided."""
    if not marked.is_outdated:
        return set()
    marks = set(marked.superseded or ())
    return {name for name, _ in end.constraints if build_withdrawal_mark("mirrored", name) in marks}


def renews_void_consent(old: Declaration, new: Declaration) -> bool:
    """Return whether `new` gives consent that a mark of `old` has voided."""
    before, after = ((*_find_void_consent(new, each), _find_void_mirrors(new, each)) for each in (old, new))
    return any(map(set.difference, before, after))


def _resolve_terms(
    declarer: Declaration, other: Declaration
) -> Iterator[tuple[str, Constraint, Constraint | None]]:
    """Yield (name, declared, bound) for each constraint of `declarer`, with the declarer's cell first.

    `bound` is the object `declared`, earlier terms that `other` accepted, or None.
    """
    accepted: dict[str, Constraint] | None = None
    mirrored: set[Hashable] = set()
    superseded: set[str] | None = None
    void_cells, void_names = _find_void_consent(other, other)
    if (void_cells or void_names) and declarer.superseded is None:
        void_cells, void_names = set(), set()
    own_void_mirrors: set[str] = set()
    for name, declared in declarer.constraints:
        operator, cell = split_reference(declared.cells[1])
        if cell in other.cells and cell not in other.restricted and cell not in void_cells:
            yield name, declared, declared
            continue
        if accepted is None:
            accepted = {key: mirror_constraint(entry, operator) for key, entry in other.accepted}
            mirrors = other.constraints
            if (entries := declarer.superseded) is not None and other.superseded is not None:
                superseded, own_void_mirrors = set(entries), _find_void_mirrors(declarer, declarer)
                if void_mirrors := _find_void_mirrors(other, other):
                    mirrors = tuple(each for each in mirrors if each[0] not in void_mirrors)
            mirrored = {get_terms(mirror_constraint(entry, operator)) for _, entry in mirrors}
        terms = None if name in void_names else accepted.get(name)
        if have_same_terms(terms, declared) or (
            get_terms(declared) in mirrored and name not in own_void_mirrors
        ):
            yield name, declared, declared
        elif terms is None or terms.cells[0] not in declarer.cells:
            yield name, declared, None
        else:
            is_superseded = superseded is None or build_entry(name, terms) in superseded
            yield name, declared, terms if is_superseded else None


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


def find_earlier_terms(declarer: Declaration, other: Declaration) -> dict[str, Constraint]:
    """Return the terms that bind in place of those that `declarer` declares, by name."""
    resolved = _resolve_terms(declarer, other) if other.accepted else ()
    return {name: terms for name, declared, terms in resolved if terms is not None and terms is not declared}


def find_unbound(declarer: Declaration, other: Declaration) -> list[tuple[str, Constraint]]:
    """Return the constraints of `declarer` whose declared terms do not bind."""
    resolved = _resolve_terms(declarer, other)
    return [(name, declared) for name, declared, terms in resolved if terms is not declared]


def has_only_void_acceptances(declarer: Declaration, other: Declaration) -> bool:
    """Return whether `other` accepts some terms, and no constraint of `declarer` binds in any terms."""
    return bool(other.accepted) and all(terms is None for _, _, terms in _resolve_terms(declarer, other))
