"""Which cells of a settled cooperative may stay on a channel that the band plan has withdrawn."""

from collections.abc import Iterator

from chanmesh.checkers.neighbours import list_private_cells
from chanmesh.checkers.problem import JsonObject
from chanmesh.testing.simulator.history import Snapshot
from chanmesh.testing.simulator.oracle import is_satisfiable, restrict_document


def _find_private_outside(snapshot: Snapshot, operator: str) -> dict[str, int]:
    """Return the private cells of the saved document whose channels in force are withdrawn."""
    result, private = snapshot.results.get(operator), list_private_cells(snapshot.saved[operator].document)
    channels = (result.channels if result else None) or {}
    return {cell: each for cell, each in channels.items() if each in snapshot.withdrawn and cell in private}


def _can_move(snapshot: Snapshot, document: JsonObject, cell: str, outside: dict[str, int]) -> bool:
    """Return whether `document` has a solution if only the other cells of `outside` keep their channels."""
    others = {name: each for name, each in outside.items() if name != cell}
    return is_satisfiable([restrict_document(document, snapshot.withdrawn, others)])


def find_kept_channels(snapshot: Snapshot, operator: str, is_strictest: bool) -> dict[str, int]:
    """Return the withdrawn channels that the private cells keep in the saved revision.

    If the document is in force, `check_withdrawn_channels` confirms that those cells have no other channel.
    Otherwise the agent may choose which of several cells stays, and `is_strictest` keeps none of those.
    """
    document, kept = snapshot.saved[operator].document, _find_private_outside(snapshot, operator)
    if not kept or snapshot.results[operator].assignment is not None:
        return kept
    immovable = {cell: each for cell, each in kept.items() if not _can_move(snapshot, document, cell, kept)}
    is_enough = is_strictest or is_satisfiable([restrict_document(document, snapshot.withdrawn, immovable)])
    return immovable if is_enough else kept


def check_withdrawn_channels(snapshot: Snapshot, operator: str) -> Iterator[str]:
    """Each cell on a withdrawn channel is listed. With an assignment, it is private and cannot move."""
    result, document = snapshot.results[operator], snapshot.saved[operator].document
    outside = {cell: each for cell, each in (result.channels or {}).items() if each in snapshot.withdrawn}
    if result.status != "pending" and sorted(outside) != list(result.outside_band_plan):
        yield f"{operator} lists {result.outside_band_plan} as outside the plan; expected {sorted(outside)}"
    if result.assignment is None:
        return
    private = _find_private_outside(snapshot, operator)
    for cell, channel in outside.items():
        if cell not in private or _can_move(snapshot, document, cell, outside):
            yield f"{operator} is {result.status} with {cell} on the withdrawn channel {channel}"
