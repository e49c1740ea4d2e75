"""Makes explicit the consent that documents of 0.1.0 and 0.2.0 implied.

In those versions, declaring a constraint was also consent to all of that neighbour's constraints on its cell.
"""

from collections.abc import Mapping

from msgspec.structs import replace

from chanmesh.model.document import Document, split_reference
from chanmesh.model.terms import have_same_terms, mirror_constraint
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


def merge_consent(saved: Document, old: Document, converted: Document) -> Document:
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
