"""Takes as few channels as possible from the candidate of a batch's search."""

from collections.abc import Iterable, Mapping

from chanmesh.model.document import Document


def follow_candidate(
    document: Document, values: Mapping[str, int], candidate: Mapping[str, int], cells: Iterable[str]
) -> dict[str, int]:
    """Return `values` with the channels of `candidate` for `cells`, and for those of each violated rule."""
    result, moved = dict(values), set(cells)
    while True:
        result.update((cell, candidate[cell]) for cell in moved)
        violated = (
            rule for rule in document.rules.values() if not rule.holds([result[name] for name in rule.cells])
        )
        moved = {
            cell
            for rule in violated
            for cell in rule.cells
            if candidate.get(cell) not in (None, result[cell])
        }
        if not moved:
            return result


def select_checkpoint_values(document: Document, candidate: Mapping[str, int]) -> dict[str, int]:
    """Return each cell's `current` channel where its rules allow that, and else that of `candidate`.

    The candidate of an unsolved area has retunings that its solution will not need. A cell that has neither
    channel is omitted.
    """
    cells = document.cells
    usable = {name: each for name, each in candidate.items() if name in cells and each in cells[name].domain}
    values = usable | {
        name: cell.current
        for name, cell in cells.items()
        if cell.current is not None and cell.current in cell.domain
    }
    is_whole = len(values) == len(cells)
    return follow_candidate(document, values, usable, ()) if is_whole and values != usable else values
