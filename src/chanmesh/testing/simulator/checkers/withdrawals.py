"""An announced band plan takes no cell onto its withdrawn channels, and moves none off them."""

from collections.abc import Iterator
from itertools import pairwise
from math import inf

from chanmesh.checkers.neighbours import list_private_cells
from chanmesh.testing.simulator.fault_model import has_undetectable_fault
from chanmesh.testing.simulator.history import MAX_TRANSACTION_S, Epoch, History, OperatorState


def check_announcements(history: History) -> Iterator[str]:
    for (start, announced), (end, _) in pairwise([*history.announcements, (inf, frozenset[int]())]):
        for previous, epoch in pairwise(history.epochs) if announced else ():
            if start + MAX_TRANSACTION_S < epoch.time < end:
                yield from _check_epoch(history, previous, epoch, announced)
    for before, after in history.cancelled_announcements:
        for operator, result in after.results.items():
            earlier = before.results[operator]
            if (earlier.revision, earlier.channels) != (result.revision, result.channels):
                yield f"an announcement that was taken back changed {earlier} to {result}"


def _list_unknown_cells(
    history: History, operator: str, states: list[OperatorState], epoch: Epoch
) -> set[str]:
    """Return the cells whose channels a lost disk has taken, and that no neighbour is sure to have had."""
    if not history.was_disk_lost(operator, states[-1].epoch.time if states else 0.0, epoch.time):
        return set()
    cells = set(epoch.committed[operator])
    if len(states) != 1 or history.has_cold_start(0.0, epoch.time):
        return cells
    return cells - (states[0].channels.keys() - list_private_cells(states[0].revision.document))


def _check_epoch(history: History, previous: Epoch, epoch: Epoch, announced: frozenset[int]) -> Iterator[str]:
    for operator, channels in epoch.committed.items():
        states = history.list_current_states(operator, previous)
        since, document = states[-1].epoch.time if states else 0.0, epoch.in_force[operator].document
        if has_undetectable_fault(history, operator, since, epoch.time):
            continue
        unknown = _list_unknown_cells(history, operator, states, epoch)
        for cell, channel in channels.items():
            current = document["cells"][cell].get("current")
            earlier = {each.channels.get(cell, current) for each in states} or {current}
            if history.was_revoked(operator, 0.0, epoch.time):
                earlier.add(current)
            if channel in announced and channel not in earlier and cell not in unknown:
                yield f"epoch {epoch.number} moves {operator}/{cell} onto the announced channel {channel}"
