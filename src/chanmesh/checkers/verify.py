"""Checks a result against its scenario and change stream, all as plain JSON.

The documents and patches must be well formed. Nothing in the results is trusted.
"""

from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import cache, partial, reduce
from typing import Literal, NamedTuple

from chanmesh.checkers.central_sat import solve_with_cadical
from chanmesh.checkers.held import (
    SECTIONS,
    are_acceptances,
    has_all_cells,
    list_changed_entries,
    rebuild_document,
)
from chanmesh.checkers.problem import (
    JsonObject,
    Problem,
    add_history,
    build_problem,
    is_satisfied,
    patch_revision,
)
from chanmesh.checkers.refuted import (
    check_fields,
    check_refuted_counts,
    expand_wildcards,
    find_excluded,
    get_in_force,
    is_refuted,
)

DEFAULT_TIMEOUT_S = 600.0

Verdict = Literal["solved", "incomplete", "partial", "unsatisfiable"]


class Verification(NamedTuple):
    outcome: Literal["accepted", "rejected", "undecided"]
    violations: list[str]
    verdict: Verdict | None = None
    """What the results claim. None if they are rejected before their values are read."""
    epoch: int | None = None
    operator_count: int = 0
    cell_count: int = 0
    relation_count: int = 0


def verify_results(
    documents: Iterable[JsonObject],
    results: Iterable[JsonObject],
    changes: Iterable[JsonObject] = (),
    timeout_s: float | None = DEFAULT_TIMEOUT_S,
    allow_earlier_revisions: bool = False,
) -> Verification:
    """Check that `results` are one epoch's correct answers.

    `timeout_s` bounds the central search that confirms "unsatisfiable". With `allow_earlier_revisions`,
    each operator is checked at the revision that it reports instead of its last one.
    """
    results = list(results)
    first_documents = {document["operator"]: add_history({}, document) for document in documents}
    patches: dict[str, list[JsonObject]] = {operator: [] for operator in first_documents}
    for change in changes:
        patches[change["operator"]].append(change["patch"])
    if violations := [
        *_check_operators(first_documents, results),
        *_check_epoch(results),
        *_check_fields(results),
        *_check_revisions(patches, results, allow_earlier_revisions),
    ]:
        return Verification("rejected", violations)

    @cache
    def build_revision(operator: str, revision: int) -> JsonObject:
        if not revision:
            return {"operator": operator, "cells": {}}
        return reduce(patch_revision, patches[operator][: revision - 1], first_documents[operator])

    def build_document(answer: JsonObject) -> JsonObject:
        build = partial(build_revision, answer["operator"])
        document = build(answer["revision"])
        return rebuild_document(document, answer["held"], build) if answer["held"] else document

    in_force = list(filter(None, map(get_in_force, results)))
    in_force_documents = list(map(build_document, in_force))
    if violations := [*_check_held_entries(results, in_force_documents, build_revision)]:
        return Verification("rejected", violations)
    problem = saved_problem = build_problem(in_force_documents)
    verdict: Verdict = "incomplete" if problem.unbound else "solved"
    excluded = {}
    if has_refuted := any(map(is_refuted, results)):
        verdict = "partial" if in_force else "unsatisfiable"
        saved_problem = build_problem(build_revision(each["operator"], each["revision"]) for each in results)
        excluded = find_excluded(problem, saved_problem)
    summary = (results[0]["epoch"], len(results), len(saved_problem.cells), len(saved_problem.relations))
    violations = [*_check_statuses(problem, excluded, results), *check_assignments(problem, in_force)]
    if has_refuted and not violations:
        status = solve_with_cadical(saved_problem, timeout_s).status
        if status == "undecided":
            return Verification("undecided", [], verdict, *summary)
        if status == "solved":
            violations.append("the status is 'unsatisfiable', but a central solver found a solution")
    return Verification("rejected" if violations else "accepted", violations, verdict, *summary)


def _check_operators(documents: dict[str, JsonObject], results: list[JsonObject]) -> Iterator[str]:
    counts = Counter(result["operator"] for result in results)
    if not documents:
        yield "the scenario has no operators"
    for operator in documents:
        if counts[operator] != 1:
            yield f"{operator}: expected 1 result, found {counts[operator]}"
    for operator in counts:
        if operator not in documents:
            yield f"{operator}: has a result but is not in the scenario"


def _check_epoch(results: list[JsonObject]) -> Iterator[str]:
    for epoch, _ in Counter(result["epoch"] for result in results).most_common(1):
        if epoch < 1:
            yield f"epoch is {epoch}; the first decided epoch is 1"
        for result in results:
            if result["epoch"] != epoch:
                yield f"{result['operator']}: epoch is {result['epoch']}, but most results have epoch {epoch}"


def _check_revisions(
    patches: dict[str, list[JsonObject]], results: list[JsonObject], allow_earlier_revisions: bool
) -> Iterator[str]:
    for result in results:
        last_revision = 1 + len(patches.get(result["operator"], ()))
        first_revision = 1 if allow_earlier_revisions else last_revision
        if not first_revision <= result["revision"] <= last_revision:
            yield (
                f"{result['operator']}: revision is {result['revision']}, but the scenario and "
                f"{last_revision - 1} changes end at revision {last_revision}"
            )
        for key, revision in result.get("held", {}).items():
            if key.partition(".")[0] not in SECTIONS or not 0 <= revision <= last_revision:
                yield f"{result['operator']}: held has {key!r} at revision {revision}, which was never saved"


def _check_held_entries(
    results: list[JsonObject], documents: list[JsonObject], build_revision: Callable[[str, int], JsonObject]
) -> Iterator[str]:
    """`documents` are in force. An operator that holds entries has an assignment only beside acceptances."""
    by_operator = {document["operator"]: document for document in documents}
    for result in results:
        if result.get("held") and (document := by_operator.get(operator := result["operator"])):
            saved = build_revision(operator, result["revision"])
            if not has_all_cells(document):
                yield f"{operator}: without the held entries, an entry names a cell that is not in force"
            elif result["status"] == "incomplete" and not (
                is_refuted(result) and are_acceptances(list_changed_entries(document, saved), saved)
            ):
                yield f"{operator}: status is 'incomplete', but it holds more than refuted acceptances"


def _check_fields(results: list[JsonObject]) -> Iterator[str]:
    for result in results:
        if result["status"] == "pending":
            yield f"{result['operator']}: status is 'pending'; expected a verdict"
        else:
            yield from (f"{result['operator']}: {message}" for message in check_fields(result))
    if results:
        yield from check_refuted_counts(results, len(results))


def _check_statuses(
    problem: Problem, excluded: dict[str, set[str]], results: list[JsonObject]
) -> Iterator[str]:
    for result in results:
        if result["status"] == "unsatisfiable":
            continue
        operator = result["operator"]
        unbound, names = sorted(problem.unbound.get(operator, ())), excluded.get(operator, set())
        expected = (
            "incomplete"
            if unbound or names or any(map(result.get, ("outside_band_plan", "held")))
            else "solved"
        )
        if unverified := result.get("unverified"):
            yield f"{operator}: the links to {sorted(unverified)} are unverified"
        elif result["status"] != expected:
            yield f"{operator}: status is {result['status']!r}; expected {expected!r}"
        if (reported := sorted(result.get("unbound", ()))) not in (unbound, sorted(set(unbound) - names)):
            yield f"{operator}: unbound is {reported}; expected {unbound}"
        if (reported := sorted(expand_wildcards(result.get("excluded", ()), names))) != sorted(names):
            yield f"{operator}: excluded is {reported}; expected {sorted(names)}"


def check_assignments(problem: Problem, results: list[JsonObject]) -> Iterator[str]:
    assignments = {result["operator"]: dict(result.get("assignment") or {}) for result in results}
    channels: list[int | None] = []
    for (operator, cell), domain in zip(problem.cells, problem.domains, strict=True):
        channel = assignments[operator].pop(cell, None)
        if channel is None:
            yield f"{operator}: cells.{cell}: has no channel"
        elif type(channel) is not int or channel not in domain:
            yield f"{operator}: cells.{cell}: channel {channel!r} is not in its domain"
            channel = None
        channels.append(channel)
    for operator, remainder in assignments.items():
        for cell in remainder:
            yield f"{operator}: the assignment names {cell!r}, which is not one of its cells"
    yield from check_relations(problem, channels)


def check_relations(problem: Problem, channels: Sequence[int | None]) -> Iterator[str]:
    """Describe each violated relation. One with an unassigned cell is skipped."""
    for operator, entry, cells, definition in problem.relations:
        values = [channel for cell in cells if (channel := channels[cell]) is not None]
        if len(values) == len(cells) and not is_satisfied(definition, values):
            assigned = ", ".join(
                f"{name} = {value}" for name, value in zip(definition["cells"], values, strict=True)
            )
            yield f"{operator}: {entry}: {definition['type']} is violated by {assigned}"
