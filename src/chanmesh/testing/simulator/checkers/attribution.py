"""Each retuning names the neighbours that forced it, and each epoch's record names who took part.

Epochs after a lost disk or registry are skipped, because a member's previous state is then ambiguous.
"""

from collections.abc import Iterator, Mapping
from itertools import pairwise
from math import inf

from chanmesh.checkers.problem import CONFLICT, build_problem, is_satisfied
from chanmesh.model.result import Retuning
from chanmesh.testing.simulator.history import Epoch, History

Channels = Mapping[str, Mapping[str, int]]


def check_attribution(history: History) -> Iterator[str]:
    times = [each.time for faults in history.disk_faults.values() for each in faults]
    end = min((*times, *(each.time for each in history.registry_faults), *history.cold_starts), default=inf)
    channels: Channels = {}
    for previous, epoch in pairwise([Epoch(0, 0, 0.0, {}, {}, {}), *history.epochs]):
        if epoch.time >= end:
            return
        before, channels = channels, {**channels, **epoch.committed}
        if not epoch.in_force.keys() <= channels.keys():
            return  # A test has started from prepared stores.
        yield from _check_record(history, previous, epoch, before)
        for operator in epoch.committed:
            for each in history.retunings.get((operator, epoch.number), ()):
                if fault := _check_retuning(operator, each, (previous, epoch), (before, channels)):
                    yield f"{operator}/{each.cell} names {each.neighbours} in epoch {epoch.number}; {fault}"


def _is_revised(operator: str, previous: Epoch, epoch: Epoch) -> bool:
    return previous.in_force.get(operator) != epoch.in_force.get(operator)


def _check_record(history: History, previous: Epoch, epoch: Epoch, before: Channels) -> Iterator[str]:
    record = history.epoch_records[epoch.number]
    initiators = {name for each in record.attempts for name in each.initiators}
    revised = {name for name in epoch.committed if _is_revised(name, previous, epoch)}
    started = {name for each in history.attempts.values() for name in each.initiators}
    if not revised <= initiators <= revised | started:
        yield f"epoch {epoch.number} has the initiators {sorted(initiators)}; expected {sorted(revised)}"
    moved = {name for name, channels in epoch.committed.items() if channels != before.get(name)}
    refuted = {name for name, each in epoch.refuted.items() if previous.refuted.get(name) != each}
    lists = {
        "retuned": ({name for each in record.attempts for name in each.retuned}, moved - initiators),
        "refuted": (refuted.intersection(record.refuted), refuted),
        "still refuted": (set(record.refuted), epoch.refuted.keys() & record.refuted),
        "removed": (
            previous.in_force.keys() & record.removed,
            previous.in_force.keys() - epoch.in_force.keys(),
        ),
    }
    for label, (names, expected) in lists.items():
        if names != expected:
            yield f"epoch {epoch.number} has {sorted(names)} as {label}; expected {sorted(expected)}"


def _list_excluding_cells(
    operator: str, retuning: Retuning, epoch: Epoch, channels: Channels
) -> list[tuple[str, str]]:
    """Return the neighbours' cells whose channels in `epoch` exclude the previous channel."""
    problem, cell = (
        build_problem(each.document for each in epoch.in_force.values()),
        (operator, retuning.cell),
    )
    excluding = []
    for relation in problem.relations:
        cells = [problem.cells[index] for index in relation.cells]
        if (
            relation.entry.startswith("constraints.")
            and cell in cells
            and CONFLICT not in relation.definition
        ):
            values = [
                retuning.previous_channel if each == cell else channels[each[0]][each[1]] for each in cells
            ]
            if not is_satisfied(relation.definition, values):
                excluding += [each for each in cells if each != cell]
    return excluding


def _check_retuning(
    operator: str, retuning: Retuning, epochs: tuple[Epoch, Epoch], channels: tuple[Channels, Channels]
) -> str | None:
    if retuning.cause != "constraint":
        return "expected nobody" if retuning.neighbours and retuning.cause != "rule" else None
    excluding = _list_excluding_cells(operator, retuning, epochs[1], channels[1])
    if retuning.neighbours.keys() != (expected := {peer for peer, _ in excluding}):
        return f"expected {sorted(expected)}"
    for peer, action in retuning.neighbours.items():
        old, new = (each.get(peer, {}) for each in channels)
        has_moved = any(name == peer and old.get(cell) != new[cell] for name, cell in excluding)
        is_true = {"move": has_moved, "change": _is_revised(peer, *epochs)}.get(
            action, _is_revised(operator, *epochs)
        )
        if not is_true and not (action == "conflict" and _is_revised(peer, *epochs)):
            return f"the epoch has no {action} with {peer}"
    return None
