"""An announced band plan takes no cell onto its withdrawn channels, and moves none off them."""

from collections.abc import Iterator
from itertools import pairwise
from math import inf

from chanmesh.testing.simulator.history import MAX_TRANSACTION_S, Epoch, History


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


def _check_epoch(history: History, previous: Epoch, epoch: Epoch, announced: frozenset[int]) -> Iterator[str]:
    for operator, channels in epoch.committed.items():
        states = history.list_current_states(operator, previous)
        if history.was_disk_lost(operator, states[-1].epoch.time if states else 0.0, epoch.time):
            # The store knows only an earlier state, or `current`.
            states = list(history.iterate_states(operator, previous))
        for cell, channel in channels.items():
            current = epoch.in_force[operator].document["cells"][cell].get("current")
            is_known = bool(states) and not history.was_disk_lost(operator, 0.0, epoch.time)
            earlier = {each.channels.get(cell, current) for each in states} | ({current} if not is_known else set())
            if history.was_revoked(operator, 0.0, epoch.time):
                earlier.add(current)
            if channel in announced and channel not in earlier:
                yield f"epoch {epoch.number} moves {operator}/{cell} onto the announced channel {channel}"
