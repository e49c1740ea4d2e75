"""Takes as few channels as possible from the candidate of a batch's search."""

from collections.abc import Iterable, Mapping

from chanmesh.core.agent.link.state import LinkEnd, map_values
from chanmesh.core.consent.binding import list_enforced
from chanmesh.model.document import Document
from chanmesh.model.feasibility import solve_document
from chanmesh.wire.declaration import Declaration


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


def list_new_cells(document: Document) -> list[str]:
    """Return the cells that cannot stay on a `current` channel, so that no choice of theirs is a retuning."""
    return [name for name, cell in document.cells.items() if cell.current not in cell.domain]


def select_free_channels(
    document: Document, values: Mapping[str, int], ends: Iterable[tuple[Declaration, LinkEnd]]
) -> Mapping[str, int]:
    """Return `values` with each new cell on a channel that the peers' `ends` permit, where there is one.

    No other cell moves. `ends` has the own declaration and the other end of each link.
    """
    free = {name: document.cells[name].domain for name in list_new_cells(document)}
    for own, end in ends:
        if free.keys().isdisjoint(own.cells):
            continue
        peer_values = map_values(end)
        for bound in list_enforced(own, end.declaration):
            if bound.own_cell in free:
                holds, other = bound.constraint.holds, peer_values[bound.peer_cell]
                free[bound.own_cell] = tuple(
                    each
                    for each in free[bound.own_cell]
                    if holds((each, other) if bound.is_own else (other, each))
                )
    fixed = {name: (channel,) for name, channel in values.items() if name not in free}
    solution = solve_document(document, values, fixed | {name: each for name, each in free.items() if each})
    return solution if isinstance(solution, dict) and solution != values else values
