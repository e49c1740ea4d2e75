"""Checks that an epoch's results are a solution, and say what it leaves out (P1).

A history rarely holds every agent's result for an epoch, so the check works on any subset of them.
"""

from collections.abc import Collection, Iterator, Mapping
from typing import NamedTuple

from chanmesh.checkers.neighbours import remove_neighbours
from chanmesh.checkers.problem import JsonObject, Problem, Relation, build_problem, get_neighbour
from chanmesh.checkers.refuted import find_excluded, get_in_force
from chanmesh.checkers.verify import check_assignments
from chanmesh.testing.history.documents import Version


class Report(NamedTuple):
    """An agent's first verdict for an epoch, or else its first pending result with a revision in force."""

    result: JsonObject
    in_force: Version | None
    """The version in force, in which each held entry is as it is in force."""
    refuted: Version | None
    invoked_at: float
    completed_at: float
    deferred: frozenset[str] = frozenset()
    """The unverified neighbours that the revision in force names for the first time. No link exists."""

    @property
    def document(self) -> JsonObject | None:
        """What is in force of the revision in force."""
        if self.in_force is None:
            return None
        return (
            remove_neighbours(self.in_force.document, self.deferred)
            if self.deferred
            else self.in_force.document
        )

    @property
    def saved(self) -> Version | None:
        """The refuted version or else the whole one in force. None if the result does not show which."""
        is_hidden = self.result["status"] == "pending" or (self.result.get("held") and not self.refuted)
        return None if is_hidden else self.refuted or self.in_force

    @property
    def revisions(self) -> range:
        """The numbers that the leader may have in force. An `incomplete` result names only the last."""
        assert self.in_force is not None
        held, last = self.result.get("held", {}), self.in_force.revision
        return range(max(held.values()) if held and "assignment" in self.result else last, last + 1)

    @property
    def oldest_revision(self) -> int:
        """The earliest revision whose version of an entry is in force."""
        return min((self.revisions[0], *self.result.get("held", {}).values()))


def check_solution(
    problem: Problem,
    reports: Mapping[str, Report],
    recovering: Collection[str],
    lost_links: Collection[tuple[str, str]],
) -> Iterator[str]:
    """`problem` holds the documents in force. A constraint on an operator without a report is not checked.

    The `recovering` operators lost the revision in force with their disk, so its consent is not known. In
    each of `lost_links`, the first operator lists the second as unverified after a loss.
    """
    relations = [each for each in problem.relations if not _is_disclaimed(each, reports, lost_links)]
    yield from check_assignments(
        problem._replace(relations=relations),
        list(filter(None, (get_in_force(r.result) for r in reports.values()))),
    )
    yield from _check_deferred_claims(reports)
    saved = {
        operator: report.refuted.document if report.refuted else report.document or {}
        for operator, report in reports.items()
        if report.saved
    }
    is_partial = any(report.refuted for report in reports.values())
    exclusions = find_excluded(problem, build_problem(saved.values())) if is_partial else {}
    for operator, report in reports.items():
        if report.refuted or not report.saved:
            continue
        result, constraints = report.result, report.saved.document.get("constraints", {})
        deferred = {name for name, entry in constraints.items() if get_neighbour(entry) in report.deferred}
        unbound = set(result.get("unbound", ()))
        excluded = _expand_wildcards(result.get("excluded", ()), exclusions.get(operator, ()), constraints)
        unverified = result.get("unverified", ())
        if (result["status"] == "incomplete") != bool(
            unbound or excluded or unverified or result.get("outside_band_plan")
        ):
            yield (
                f"{operator}: status is {result['status']!r} with unbound {sorted(unbound)} "
                f"and excluded {sorted(excluded)}"
            )
        inexact = {name for link in lost_links if operator in link for name in link}
        if unlisted := sorted(
            name for name in deferred - unbound if get_neighbour(constraints[name]) not in inexact
        ):
            yield f"{operator}: constraints {unlisted} have no link yet, but unbound omits them"
        for name in sorted(
            unbound.symmetric_difference(problem.unbound.get(operator, ())) - (excluded - unbound)
        ):
            if name not in constraints:
                yield f"{operator}: unbound names {name!r}, which is not one of its constraints"
            elif (neighbour := get_neighbour(constraints[name])) in reports and neighbour not in {
                *unverified,
                *inexact,
            }:
                if neighbour in recovering:
                    continue
                state = (
                    "binds, but is reported as unbound" if name in unbound else "is unbound, but not listed"
                )
                yield f"{operator}: constraints.{name}: {state}"
        for name in sorted(excluded.symmetric_difference(exclusions.get(operator, ()))):
            neighbour = _get_other_party(name, constraints)
            if neighbour in inexact or (name not in excluded and neighbour in recovering):
                continue
            if name not in excluded:
                yield f"{operator}: {name!r} is left out with a refuted revision, but excluded omits it"
            elif name.endswith("/*") and _may_need_terms(report, reports.get(neighbour)):
                continue
            elif neighbour in saved or not result.get("refuted_count"):
                yield f"{operator}: excluded lists {name!r}, which no refuted revision leaves out"


def _check_deferred_claims(reports: Mapping[str, Report]) -> Iterator[str]:
    """A neighbour's deferral excuses no constraint that its declarer reports as bound and verified."""
    for neighbour, other in reports.items():
        for operator in sorted(other.deferred & reports.keys()):
            report, result = reports[operator], reports[operator].result
            if "assignment" not in result or not other.in_force or neighbour in result.get("unverified", ()):
                continue
            problem = build_problem([report.document or {}, other.in_force.document])
            unbound = {f"constraints.{name}" for name in result.get("unbound", ())}
            problem.relations[:] = [
                each for each in problem.relations if each.operator == operator and each.entry not in unbound
            ]
            answers = filter(None, map(get_in_force, (result, other.result)))
            yield from check_assignments(problem, list(answers))


def _is_disclaimed(
    relation: Relation, reports: Mapping[str, Report], lost_links: Collection[tuple[str, str]]
) -> bool:
    """Return whether both ends call a constraint's link unverified, or one does and it is unbound."""
    section, _, name = relation.entry.partition(".")
    if section == "rules" or not lost_links:
        return False
    ends = (relation.operator, get_neighbour(relation.definition))
    is_unbound = name in reports[relation.operator].result.get("unbound", ())
    return sum([ends in lost_links, ends[::-1] in lost_links, is_unbound]) >= 2


def _may_need_terms(report: Report, owner: Report | None) -> bool:
    """Return whether `owner` is refuted, and either of the two declares a constraint on the other."""
    return bool(owner and owner.refuted) and any(
        get_neighbour(constraint) == other.result["operator"]
        for declarer, other in ((report, owner), (owner, report))
        if declarer and declarer.saved and other
        for constraint in declarer.saved.document.get("constraints", {}).values()
    )


def _get_other_party(name: str, constraints: JsonObject) -> str:
    return get_neighbour(constraints[name]) if name in constraints else name.split("/")[0]


def _expand_wildcards(
    reported: Collection[str], expected: Collection[str], constraints: JsonObject
) -> set[str]:
    """Replace each "operator/*" by the `expected` constraints with that operator, whoever declares them."""
    names: set[str] = set()
    for name in reported:
        names.update(
            [other for other in expected if f"{_get_other_party(other, constraints)}/*" == name] or [name]
        )
    return names
