"""The saved rules and acceptances that are not in force. A new cell waits for those that name it."""

from collections.abc import Iterator, Mapping

from chanmesh.model.clearance import Blocker
from chanmesh.model.derived_dict import find_changed_names
from chanmesh.model.document import Document, split_reference
from chanmesh.model.rules import Separation


def _iterate_blockers(in_force: Document, saved: Document) -> Iterator[tuple[str, Blocker]]:
    for name in find_changed_names(in_force.rules, saved.rules):
        for cell in saved.rules[name].cells if name in saved.rules else ():
            yield cell, Blocker(saved.operator, cell, name, "saved_entry")
    for name in find_changed_names(in_force.accepted, saved.accepted):
        if (terms := saved.accepted.get(name)) is not None:
            peer, peer_cell = split_reference(terms.cells[1])
            yield terms.cells[0], Blocker(peer, peer_cell, name, "saved_entry")


def _find_removed_cells(in_force: Document, saved: Document) -> dict[str, int]:
    """Return the cells that only `in_force` has, each with the largest distance that its rules keep."""
    changed = find_changed_names(in_force.cells, saved.cells)
    distances = {name: 1 for name in changed if name not in saved.cells}
    for rule in in_force.rules.values() if distances else ():
        for name in distances.keys() & rule.cells if isinstance(rule, Separation) else ():
            assert isinstance(rule, Separation)
            distances[name] = max(distances[name], rule.distance)
    return distances


class SavedEntries:
    def __init__(self) -> None:
        self.by_cell: dict[str, dict[str, set[Blocker]]] = {}
        """Own cell to operator to blockers, without empty entries."""
        self._removed: dict[str, int] = {}
        self._compared: tuple[Document, Document] | None = None

    def compare_documents(self, in_force: Document, saved: Document) -> None:
        if self._compared and self._compared[0] is in_force and self._compared[1] is saved:
            return
        self._compared, self.by_cell = (in_force, saved), {}
        self._removed = _find_removed_cells(in_force, saved)
        for cell, blocker in _iterate_blockers(in_force, saved):
            self.by_cell.setdefault(cell, {}).setdefault(blocker.operator, set()).add(blocker)

    def list_removed_neighbours(self, cell: str, targets: Mapping[str, int]) -> list[str]:
        """Return the cells near the target of `cell` whose removal is pending. No rule can name both."""
        return [
            name
            for name, distance in self._removed.items()
            if name in targets and abs(targets[name] - targets[cell]) < distance
        ]
