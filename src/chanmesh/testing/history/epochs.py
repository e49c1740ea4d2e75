"""Checks what an epoch's results claim: a solution (P1), or that there is none (P3).

A history rarely holds every agent's result for an epoch, so both checks work on any subset of them.
"""

import math
from collections.abc import Iterator, Mapping, Sequence
from itertools import chain
from typing import Literal, NamedTuple

from chanmesh.checkers.central_sat import solve_with_cadical
from chanmesh.checkers.problem import JsonObject, Problem, build_problem, get_domain, get_neighbour
from chanmesh.checkers.verify import check_assignments as check_assignments
from chanmesh.testing.history.documents import DocumentLog

MAX_INLINE_CELL_COUNT = 20_000
"""Up to this size the solver runs in this process, which is faster and has no timeout."""


class Report(NamedTuple):
    """The first result that an agent gave for an epoch, with the document of the revision that it names."""

    result: JsonObject
    document: JsonObject
    written_at: float
    completed_at: float


def check_solution(problem: Problem, reports: Mapping[str, Report]) -> Iterator[str]:
    """`problem` holds the documents of `reports`. A constraint on any other operator cannot be checked."""
    yield from check_assignments(problem, [report.result for report in reports.values()])
    for operator, (result, document, *_) in reports.items():
        constraints, reported = document.get("constraints", {}), set(result.get("unbound", ()))
        if (result["status"] == "incomplete") != bool(reported):
            yield f"{operator}: status is {result['status']!r} with unbound {sorted(reported)}"
        for name in sorted(reported.symmetric_difference(problem.unbound.get(operator, ()))):
            if name not in constraints:
                yield f"{operator}: unbound names {name!r}, which is not one of its constraints"
            elif constraints[name]["cells"][1].split("/")[0] in reports:
                state = (
                    "binds, but is reported as unbound" if name in reported else "is unbound, but not listed"
                )
                yield f"{operator}: constraints.{name}: {state}"


def list_possible_documents(
    log: DocumentLog, reports: Mapping[int, Report], epoch: int, decided_by: float
) -> list[JsonObject]:
    """Return the documents that `epoch` may cover. Revision numbers must not decrease over `reports`."""
    if epoch in reports:
        return [reports[epoch].document]
    revisions = {number: report.result["revision"] for number, report in reports.items()}
    lowest = max((revision for number, revision in revisions.items() if number < epoch), default=0)
    highest = min((revision for number, revision in revisions.items() if number > epoch), default=math.inf)
    return [
        version.document
        for version in log.versions
        if lowest <= version.revision <= highest and version.invoked_at <= decided_by
    ]


def check_refutation(
    changed: Sequence[Sequence[JsonObject]], unchanged: Sequence[JsonObject], timeout_s: float
) -> Literal["confirmed", "false", "undecided"]:
    """Decide an unsatisfiable epoch. `changed` has the possible documents of each operator that wrote.

    The verdict is confirmed if what all possible documents have in common has no solution. The changed
    operators are tried alone first, because they are few. It is false if one solution satisfies all
    possible documents.
    """
    common = [_intersect_documents(documents) for documents in changed if documents]
    if common and unchanged and _solve_documents(common, timeout_s) == "unsatisfiable":
        return "confirmed"
    status = _solve_documents([*common, *unchanged], timeout_s)
    if status == "unsatisfiable":
        return "confirmed"
    if status == "solved" and any(len(documents) > 1 for documents in changed):
        candidates = [*filter(None, changed), *([document] for document in unchanged)]
        status = _solve_documents(list(map(_conjoin_documents, candidates)), timeout_s)
    return "false" if status == "solved" else "undecided"


def _solve_documents(documents: Sequence[JsonObject], timeout_s: float) -> str:
    problem = build_problem(documents)
    if not all(problem.domains):
        return "unsatisfiable"
    if not problem.cells:
        return "solved"
    return solve_with_cadical(
        problem, None if len(problem.cells) <= MAX_INLINE_CELL_COUNT else timeout_s
    ).status


def _intersect_documents(documents: Sequence[JsonObject]) -> JsonObject:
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
