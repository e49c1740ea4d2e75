"""Lets a revision come into force without the offline members that it names for the first time.

Creating a link needs both ends online. A revision with `deferred` peers is the saved one without its
declarations to them, so two operators in force without a link still have no binding constraint. The whole
revision then follows as an ordinary change. A recovery also defers, or *suspends*, a link that no channels
can satisfy.
"""

from collections.abc import Collection

from msgspec.structs import replace

from chanmesh.model.derived_dict import derive_dict
from chanmesh.model.document import Document, split_reference
from chanmesh.model.rules import Constraint


def remove_peers(document: Document, peers: Collection[str]) -> Document:
    """Return `document` without its constraints with `peers`, and without its consent to theirs."""
    removed = set(peers)

    def filter_section(section: dict[str, Constraint]) -> dict[str, Constraint]:
        names = (name for name, entry in section.items() if split_reference(entry.cells[1])[0] in removed)
        return derive_dict(section, dict.fromkeys(names))

    cells = {
        name: replace(cell, shared_with=tuple(peer for peer in cell.shared_with if peer not in removed))
        for name, cell in document.cells.items()
        if not removed.isdisjoint(cell.shared_with)
    }
    return replace(
        document,
        cells=derive_dict(document.cells, cells),
        constraints=filter_section(document.constraints),
        accepted=filter_section(document.accepted),
    )
