"""The document that a frozen member's draft amounts to."""

from collections.abc import Mapping

from msgspec.structs import replace

from chanmesh.model.document import Cell, Document, split_reference
from chanmesh.wire.declaration import Declaration


def add_draft_decisions(stored: Document, ends: Mapping[str, Declaration]) -> Document:
    """Return `stored` with the acceptances of `ends` alone, and with their refusals towards their peers."""
    accepted = {f"{peer}/{name}": terms for peer, end in ends.items() for name, terms in end.accepted}
    declined = {key: terms for key, terms in stored.declined.items() if split_reference(key)[0] not in ends}
    declined |= {f"{peer}/{name}": terms for peer, end in ends.items() for name, terms in end.declined}
    return Document(stored.operator, stored.cells, stored.rules, stored.constraints, accepted, declined)


def build_draft_document(
    stored: Document, ends: Mapping[str, Declaration], channels: Mapping[str, int]
) -> Document:
    """Return the private entries of the old store's document, with the shared entries of `ends`.

    A shared cell that `stored` lacks gets its channel in `channels` as its list, or else an empty list.
    """
    shared_with: dict[str, list[str]] = {}
    for peer, end in sorted(ends.items()):
        for name in end.cells:
            shared_with.setdefault(name, []).extend(() if name in end.restricted else (peer,))
    cells = {}
    for name in {**stored.cells, **shared_with}:
        cell = stored.cells.get(name, Cell(()))
        if (channel := channels.get(name) if name in shared_with else None) is not None:
            cell = replace(cell, channels=tuple(sorted({*cell.channels, channel})), current=channel)
        cells[name] = replace(cell, shared_with=tuple(shared_with.get(name, ())))
    constraints = {name: terms for _, end in sorted(ends.items()) for name, terms in end.constraints}
    return replace(add_draft_decisions(stored, ends), cells=cells, constraints=constraints)
