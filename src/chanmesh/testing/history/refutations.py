"""Decides with a central solver whether one operator's refuted revision is contradictory (P3).

Each owner is checked by itself. While one contradiction stands, the refuted revisions together have no
solution whatever else is refuted with it.
"""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from itertools import chain

from chanmesh.checkers.central_sat import solve_with_cadical
from chanmesh.checkers.problem import JsonObject, Problem, Relation, build_problem, get_domain, get_neighbour

MAX_INLINE_CELL_COUNT = 20_000
"""Up to this size the solver runs in this process, which is faster and has no timeout."""
REGION_CELL_COUNTS = (32, 256, 2048)

DocumentSource = Callable[[str], Sequence[JsonObject]]
"""Returns the documents that an operator may have in the epoch. A history rarely shows which one it has."""


class RefutationChecker:
    """`writers` is the subset of `operators` that saved a change. They are few, so they are tried first."""

    def __init__(self, operators: Collection[str], writers: Collection[str], timeout_s: float) -> None:
        self._operators = operators
        self._writers = writers
        self._timeout_s = timeout_s
        self._participants: dict[str, set[str]] = {}
        """For each owner, the operators whose documents confirmed its last refutation."""

    def solve_revisions(self, saved: Mapping[str, JsonObject], list_in_force: DocumentSource) -> str:
        """Solve the `saved` documents with the other operators' documents in force.

        "unsatisfiable": what all possible documents have in common has no solution. "solved": one solution
        satisfies all possible documents. Otherwise "undecided".
        """

        def list_documents(operator: str) -> Sequence[JsonObject]:
            return [saved[operator]] if operator in saved else list_in_force(operator)

        for owner, document in saved.items():
            in_force = next(iter(list_in_force(owner)), {})
            roots = {(owner, cell) for cell in _list_changed_cells(document, in_force)}
            for operators in (self._participants.get(owner, set()), self._writers):
                if region := find_contradictory_region(
                    _build_common_problem(operators, list_documents), roots
                ):
                    self._participants[owner] = {operator for operator, _ in region.cells}
                    return "unsatisfiable"
        for operators in (self._writers, self._operators):
            if (
                solve_problem(_build_common_problem(operators, list_documents), self._timeout_s)
                == "unsatisfiable"
            ):
                return "unsatisfiable"
        candidates = filter(None, map(list_documents, self._operators))
        documents = (_conjoin_documents(each) if len(each) > 1 else each[0] for each in candidates)
        return (
            "solved" if solve_problem(build_problem(documents), self._timeout_s) == "solved" else "undecided"
        )


def solve_problem(problem: Problem, timeout_s: float | None = None) -> str:
    if not all(problem.domains):
        return "unsatisfiable"
    if not problem.cells:
        return "solved"
    return solve_with_cadical(
        problem, None if len(problem.cells) <= MAX_INLINE_CELL_COUNT else timeout_s
    ).status


def find_contradictory_region(problem: Problem, roots: Collection[tuple[str, str]]) -> Problem | None:
    """Return an unsatisfiable part of `problem` that is connected to the cells `roots`, or None."""
    scopes = defaultdict(list)
    for relation in problem.relations:
        for cell in relation.cells:
            scopes[cell].append(relation.cells)
    queue = [index for index, cell in enumerate(problem.cells) if cell in roots]
    visited = set(queue)
    for cell in queue:
        if len(queue) < REGION_CELL_COUNTS[-1]:
            queue += (adjacent := sorted(set(chain.from_iterable(scopes[cell])) - visited))
            visited.update(adjacent)
    for cell_count in sorted({min(count, len(queue)) for count in REGION_CELL_COUNTS}):
        indices = {cell: index for index, cell in enumerate(queue[:cell_count])}
        relations = [
            Relation(operator, entry, tuple(indices[cell] for cell in cells), definition)
            for operator, entry, cells, definition in problem.relations
            if cells[0] in indices and all(cell in indices for cell in cells)
        ]
        domains = [problem.domains[cell] for cell in indices]
        region = Problem([problem.cells[cell] for cell in indices], domains, relations, {})
        if solve_problem(region) == "unsatisfiable":
            return region
    return None


def _list_changed_cells(document: JsonObject, earlier: JsonObject) -> set[str]:
    cells = {name for name, cell in document["cells"].items() if earlier.get("cells", {}).get(name) != cell}
    for section in ("rules", "constraints", "accepted"):
        for name, entry in document.get(section, {}).items():
            if earlier.get(section, {}).get(name) != entry:
                cells.update(entry["cells"])
    return cells


def _build_common_problem(operators: Iterable[str], list_documents: DocumentSource) -> Problem:
    return build_problem(map(intersect_documents, filter(None, map(list_documents, sorted(operators)))))


def intersect_documents(documents: Sequence[JsonObject]) -> JsonObject:
    """Return a document that every solution of any of `documents` satisfies."""
    first, *others = documents
    if not others:
        return first
    common: JsonObject = {"operator": first["operator"], "cells": {}}
    for name in first["cells"]:
        if all(name in other["cells"] for other in others):
            cells = [document["cells"][name] for document in documents]
            common["cells"][name] = {
                "channels": sorted({channel for cell in cells for channel in get_domain(cell)}),
                "shared_with": list(set.intersection(*(set(cell.get("shared_with", ())) for cell in cells))),
            }
    for section in ("rules", "constraints", "accepted"):
        common[section] = {
            name: entry
            for name, entry in first.get(section, {}).items()
            if all(other.get(section, {}).get(name) == entry for other in others)
        }
    # Other consent to a neighbour can replace accepted terms, so those entries need not bind.
    neighbours = {
        neighbour
        for document in documents
        for neighbour in chain(
            map(get_neighbour, document.get("constraints", {}).values()),
            *(cell.get("shared_with", ()) for cell in document["cells"].values()),
        )
    }
    common["accepted"] = {
        name: entry for name, entry in common["accepted"].items() if get_neighbour(entry) not in neighbours
    }
    return common


def _conjoin_documents(documents: Sequence[JsonObject]) -> JsonObject:
    """Return a document whose solutions satisfy each of `documents`. All its consent is standing."""
    conjunction: JsonObject = {"operator": documents[0]["operator"], "cells": {}}
    for index, document in enumerate(documents):
        for name, cell in document["cells"].items():
            other = conjunction["cells"].get(name, cell)
            conjunction["cells"][name] = {
                "channels": [channel for channel in get_domain(cell) if channel in get_domain(other)],
                "shared_with": list({*cell.get("shared_with", ()), *other.get("shared_with", ())}),
            }
        for section in ("rules", "constraints", "accepted"):
            entries = conjunction.setdefault("rules" if section == "rules" else "constraints", {})
            for name, entry in document.get(section, {}).items():
                if entries.setdefault(name, entry) != entry:
                    entries[f"{name}@{index}"] = entry
    for constraint in conjunction["constraints"].values():
        conjunction["cells"][constraint["cells"][0]]["shared_with"].append(get_neighbour(constraint))
    return conjunction
