"""Checks what an epoch's results claim: a solution (P1), or that there is none (P3).

A history rarely holds every agent's result for an epoch, so both checks work on any subset of them.
"""

import math
from collections.abc import Iterator, Mapping, Sequence
from itertools import chain
from typing import Literal, NamedTuple

from chanmesh.checkers.central_sat import solve_with_cadical
from chanmesh.checkers.problem import JsonObject, Problem, build_problem, get_domain, get_neighbour
from chanmesh.checkers.refuted import expand_wildcards, find_excluded, get_in_force
from chanmesh.checkers.verify import check_assignments
from chanmesh.testing.history.documents import DocumentLog, Version

MAX_INLINE_CELL_COUNT = 20_000
"""Up to this size the solver runs in this process, which is faster and has no timeout."""


class Report(NamedTuple):
    """An agent's first verdict for an epoch, or else its first pending result with a revision in force."""

    result: JsonObject
    in_force: Version | None
    refuted: Version | None
    completed_at: float

    @property
    def saved(self) -> Version | None:
        """The refuted version or else the one in force. None if the result is pending, which hides it."""
        return None if self.result["status"] == "pending" else self.refuted or self.in_force

    @property
    def is_covered(self) -> bool:
        """False if the epoch lacks the channels that the agent has in force, as after a lost registry."""
        return self.in_force is None or self.result["revision"] >= self.in_force.revision


def check_solution(problem: Problem, reports: Mapping[str, Report]) -> Iterator[str]:
    """`problem` holds the documents in force. A constraint on an operator without a report is not checked."""
    yield from check_assignments(
        problem, list(filter(None, (get_in_force(r.result) for r in reports.values())))
    )
    saved = {operator: report.saved.document for operator, report in reports.items() if report.saved}
    is_partial = any(report.refuted for report in reports.values())
    exclusions = find_excluded(problem, build_problem(saved.values())) if is_partial else {}
    for operator, document in saved.items():
        if reports[operator].refuted:
            continue
        result, constraints = reports[operator].result, document.get("constraints", {})
        unbound, excluded = (
            set(result.get("unbound", ())),
            expand_wildcards(result.get("excluded", ()), exclusions.get(operator, ())),
        )
        unverified = result.get("unverified", ())
        if (result["status"] == "incomplete") != bool(unbound or excluded or unverified):
            yield (
                f"{operator}: status is {result['status']!r} with unbound {sorted(unbound)} "
                f"and excluded {sorted(excluded)}"
            )
        for name in sorted(
            unbound.symmetric_difference(problem.unbound.get(operator, ())) - (excluded - unbound)
        ):
            if name not in constraints:
                yield f"{operator}: unbound names {name!r}, which is not one of its constraints"
            elif (neighbour := get_neighbour(constraints[name])) in reports and neighbour not in unverified:
                if name in unbound and not reports[neighbour].is_covered:
                    continue
                state = (
                    "binds, but is reported as unbound" if name in unbound else "is unbound, but not listed"
                )
                yield f"{operator}: constraints.{name}: {state}"
        for name in sorted(excluded.symmetric_difference(exclusions.get(operator, ()))):
            neighbour = get_neighbour(constraints[name]) if name in constraints else name.split("/")[0]
            if name not in excluded:
                yield f"{operator}: {name!r} is left out with a refuted revision, but excluded omits it"
            elif neighbour in saved or not result.get("refuted_count"):
                yield f"{operator}: excluded lists {name!r}, which no refuted revision leaves out"


def list_possible_documents(
    log: DocumentLog, revisions: Mapping[int, int], epoch: int, decided_by: float, may_be_refuted: bool
) -> list[JsonObject]:
    """Return the documents that `epoch` may have in force or, if `may_be_refuted`, refuted.

    `revisions` maps epochs to the revisions in force, which must not decrease.
    """
    lowest = max((revision for number, revision in revisions.items() if number <= epoch), default=0)
    highest = min((revision for number, revision in revisions.items() if number >= epoch), default=math.inf)
    return [
        version.document
        for version in log.versions
        if lowest <= version.revision <= (math.inf if may_be_refuted else highest)
        and version.invoked_at <= decided_by
    ]


def check_refutation(
    changed: Sequence[Sequence[JsonObject]], unchanged: Sequence[JsonObject], timeout_s: float
) -> Literal["confirmed", "false", "undecided"]:
    """Decide an epoch's refuted set. `changed` has the possible documents of each operator that wrote.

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
