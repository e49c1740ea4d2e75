"""The rules and constraints that apply on the air in each epoch."""

from bisect import bisect_right
from collections.abc import Hashable, Iterator, Mapping, Sequence
from itertools import combinations
from typing import NamedTuple

from chanmesh.checkers.problem import JsonObject, Problem, build_problem, get_terms, is_satisfied, is_shared
from chanmesh.testing.air.log import AirEpoch, AirLog, Cell


class Relation(NamedTuple):
    name: str
    cells: tuple[Cell, ...]
    definition: JsonObject
    removed_at: float | None = None
    """For a constraint whose cell was removed: the time of that epoch."""

    def is_violated(self, channels: Mapping[Cell, int | None]) -> bool:
        """A cell that is off or missing is left out, and so satisfies an offset or a table."""
        values = [channel for cell in self.cells if (channel := channels.get(cell)) is not None]
        has_fixed_arity = self.definition["type"] in ("offset", "allowed", "forbidden")
        if has_fixed_arity and len(values) < len(self.cells):
            return False
        names = [name for (operator, name) in self.cells if channels.get((operator, name)) is not None]
        return not is_satisfied(self.definition | {"cells": names}, values)


class EpochRelations(NamedTuple):
    constraints: dict[Hashable, Relation]
    """The constraints that bind, and those that bound until one of their cells was removed."""
    rules: list[Relation]
    """A separation is split into pairs."""
    unbound_cells: set[Cell]
    """The cells that declare a constraint which does not bind."""
    deferred: dict[Hashable, Relation]
    """The constraints that will bind once the deferred links are complete."""


def _is_kept(relation: Relation, epoch: AirEpoch) -> bool:
    """Return whether one cell of `relation` is removed, and the other still shared with its operator."""
    if not all(operator in epoch.documents for operator, _ in relation.cells):
        return False
    return any(
        removed[1] not in epoch.documents[removed[0]]["cells"]
        and is_shared(epoch.documents[operator], name, removed[0])
        for (operator, name), removed in (relation.cells, relation.cells[::-1])
    )


def _iterate_relations(problem: Problem) -> Iterator[tuple[Hashable, Relation]]:
    """Yield each constraint with its key, and each rule with None."""
    for operator, entry, indexes, definition in problem.relations:
        section, _, name = entry.partition(".")
        key = (operator, name, get_terms(definition)) if section == "constraints" else None
        yield key, Relation(f"{operator}'s {entry}", tuple(problem.cells[i] for i in indexes), definition)


def _build_relations(epoch: AirEpoch, previous: EpochRelations | None) -> EpochRelations:
    problem = build_problem(epoch.documents.values())
    earlier = previous.constraints.items() if previous else ()
    found = EpochRelations(
        {
            key: each._replace(removed_at=each.removed_at or epoch.time)
            for key, each in earlier
            if _is_kept(each, epoch)
        },
        [],
        set(),
        {},
    )
    if epoch.completed:
        completed = _iterate_relations(build_problem((epoch.documents | epoch.completed).values()))
        found.deferred.update((key, relation) for key, relation in completed if key is not None)
    for key, relation in _iterate_relations(problem):
        if key is not None:
            found.constraints[key] = relation
            found.deferred.pop(key, None)
        elif relation.definition["type"] == "separation":
            found.rules.extend(relation._replace(cells=pair) for pair in combinations(relation.cells, 2))
        else:
            found.rules.append(relation)
    for operator, names in problem.unbound.items():
        constraints = epoch.documents[operator]["constraints"]
        found.unbound_cells.update((operator, constraints[name]["cells"][0]) for name in names)
    return found


class Timeline:
    def __init__(self, epochs: Sequence[AirEpoch]) -> None:
        self.epochs = epochs
        self.relations: list[EpochRelations] = []
        for index, epoch in enumerate(epochs):
            previous = self.relations[-1] if index else None
            last = epochs[index - 1]
            is_same = (epoch.documents, epoch.completed) == (last.documents, last.completed)
            self.relations.append(previous if previous and is_same else _build_relations(epoch, previous))

    def get_index(self, number: int) -> int:
        """Return the index of the last epoch up to `number`."""
        return bisect_right(self.epochs, number, key=lambda epoch: epoch.number) - 1

    def get_index_at(self, time: float) -> int:
        return max((index for index, epoch in enumerate(self.epochs) if epoch.time <= time), default=-1)


def find_saved_cells(operator: str, saved: JsonObject, timeline: Timeline, index: int) -> set[Cell]:
    """Return the cells that `saved` lacks, or names in an entry which epoch `index` does not enforce."""
    constraints, in_force = timeline.relations[index].constraints, timeline.epochs[index].documents
    document = in_force.get(operator, {})
    names = set(document.get("cells", ())).difference(saved["cells"])
    for name, constraint in saved.get("constraints", {}).items():
        bound = constraints.get((operator, name, get_terms(constraint)))
        if bound is None or bound.removed_at is not None:
            names.add(constraint["cells"][0])
    for section in ("rules", "accepted"):
        for name, entry in saved.get(section, {}).items():
            if document.get(section, {}).get(name) != entry:
                names.update(entry["cells"])
    return {(operator, name) for name in names}


def find_unbound_cells(log: AirLog, timeline: Timeline, index: int, time: float) -> set[Cell]:
    """Return the cells of the unbound constraints in epoch `index`, and `find_saved_cells` at `time`."""
    cells = set(timeline.relations[index].unbound_cells)
    for operator, saves in log.saves.items():
        if saved := next((document for saved_at, document in reversed(saves) if saved_at <= time), None):
            cells |= find_saved_cells(operator, saved, timeline, index)
    return cells
