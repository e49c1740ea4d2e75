"""Checks a history of client requests against the promises that clients can observe.

It trusts only the documents that clients wrote and the recorder's clock, and imports no solver or protocol
logic of the agents.
"""

import math
from collections.abc import Collection, Iterable, Iterator
from functools import cache, partial

from msgspec import Struct

from chanmesh.checkers.problem import JsonObject, build_problem
from chanmesh.checkers.refuted import check_refuted_counts, get_in_force, is_global_refutation
from chanmesh.checkers.verify import DEFAULT_TIMEOUT_S
from chanmesh.testing.history import reads
from chanmesh.testing.history.epochs import Report, check_solution
from chanmesh.testing.history.format import (
    Audit,
    Event,
    Healed,
    Listing,
    QuietNightly,
    Violation,
)
from chanmesh.testing.history.index import HistoryIndex
from chanmesh.testing.history.listings import check_consent_listings, check_explanations
from chanmesh.testing.history.refutations import RefutationChecker

MAX_PARTLY_READ_OPERATOR_COUNT = 2_000


class HistoryReport(Struct):
    violations: list[Violation]
    counts: dict[str, int]
    """What the history contains and how much of it could be checked."""
    convergence_s: float | None
    """From the last repair until every agent had reported an epoch that covers all its changes."""


def check_history(events: Iterable[Event], solver_timeout_s: float = DEFAULT_TIMEOUT_S) -> HistoryReport:
    history = HistoryIndex(list(events))
    violations = [
        *reads.check_durability(history),
        *reads.check_real_time_order(history),
        *history.collect_reports(),
        *reads.check_covered_revisions(history),
        *reads.check_retained_channels(history),
        *reads.check_retained_results(history),
        *reads.check_feeds(history),
        *check_epochs(history, solver_timeout_s),
        *reads.check_what_ifs(history),
        *check_listings(history),
        *check_liveness(history),
        *check_quiet_nightly(history),
    ]
    return HistoryReport(violations, dict(sorted(history.counts.items())), history.convergence_s)


def check_epochs(history: HistoryIndex, solver_timeout_s: float) -> Iterator[Violation]:
    writers = [operator for operator, log in history.logs.items() if len(log.versions) > 1]
    refutations = RefutationChecker(history.logs, writers, solver_timeout_s)
    for epoch, reports in sorted(history.by_epoch.items()):
        results = [report.result for report in reports.values()]
        for message in check_refuted_counts(results, len(history.logs)):
            yield Violation("P2", f"epoch {epoch}: {message}")
        if not is_global_refutation(results):
            problem = build_problem(each.in_force.document for each in reports.values() if each.in_force)
            history.counts[
                "partial_epoch_count" if results[0].get("refuted_count") else "solved_epoch_count"
            ] += 1
            history.counts["fully_read_epoch_count"] += len(reports) == len(history.logs)
            history.counts["checked_relation_count"] += len(problem.relations)
            recovering = {
                operator
                for operator, report in reports.items()
                if not report.in_force and history.is_recovering(operator, epoch, report.completed_at)
            }
            for message in check_solution(problem, reports, recovering):
                yield Violation("P1", f"epoch {epoch}: {message}")
        if any(report.refuted for report in reports.values()):
            yield from _check_refutations(history, refutations, epoch, reports)


def _check_refutations(
    history: HistoryIndex, refutations: RefutationChecker, epoch: int, reports: dict[str, Report]
) -> Iterator[Violation]:
    """A refuted revision contradicts those in force, alone or with others that do not do so alone."""
    decided_by = min(report.completed_at for report in reports.values())
    owners = {operator: report.refuted.document for operator, report in reports.items() if report.refuted}
    has_unread_owner = len(owners) < reports[min(owners)].result.get("refuted_count", 0)
    unread: dict[str, list[JsonObject]] = {}

    @cache
    def list_candidates(operator: str, may_be_refuted: bool) -> list[JsonObject]:
        report = reports.get(operator)
        may_be_refuted &= has_unread_owner and not (report and report.saved)
        if report and report.in_force and report.is_covered and not may_be_refuted:
            return [report.in_force.document]
        return history.list_possible_documents(operator, epoch, decided_by, may_be_refuted)

    def list_documents(refuted: Collection[str], operator: str) -> list[JsonObject]:
        return (
            [owners[operator]]
            if operator in refuted
            else unread.get(operator) or list_candidates(operator, False)
        )

    def is_confirmed(owner: str, refuted: Collection[str]) -> bool:
        in_force = reports[owner].in_force
        return refutations.is_confirmed_nearby(
            owners[owner], in_force.document if in_force else None, partial(list_documents, refuted)
        )

    def list_saved_documents(operator: str) -> list[JsonObject]:
        return [owners[operator]] if operator in remaining else list_candidates(operator, True)

    remaining = [owner for owner in owners if not is_confirmed(owner, [owner])]
    # An owner without a revision in force can be refuted together with those that its last one refutes.
    absent = {owner for owner in remaining if not reports[owner].in_force}
    group = {
        *remaining,
        *(owner for owner in owners if absent & refutations.get_participants(owner)),
    }
    if len(group) > 1:
        remaining = [owner for owner in remaining if not is_confirmed(owner, group)]
    if remaining and has_unread_owner:
        unread = history.find_standing_refutations(epoch)
        remaining = [owner for owner in remaining if not is_confirmed(owner, remaining)]
    # Without every owner, a solver call on a large network takes minutes and rarely decides.
    is_solvable = not has_unread_owner or len(history.logs) <= MAX_PARTLY_READ_OPERATOR_COUNT
    for is_writers_only in (True, False) if is_solvable else ():
        remaining = [
            owner
            for owner in remaining
            if not refutations.is_confirmed(partial(list_documents, [owner]), is_writers_only)
        ]
    if len(remaining) > 1 and refutations.is_confirmed(partial(list_documents, remaining), False):
        remaining = []
    if len(remaining) < len(owners):
        history.counts["confirmed_refutation_count"] += len(owners) - len(remaining)
    if not remaining:
        return
    if is_solvable and refutations.is_false(list_saved_documents):
        history.counts["false_refutation_count"] += len(remaining)
        names = ", ".join(remaining)
        yield Violation("P3", f"epoch {epoch} refutes {names}, but a central solver found a solution")
    else:
        history.counts["undecided_refutation_count"] += len(remaining)


def check_listings(history: HistoryIndex) -> Iterator[Violation]:
    for event in history.events:
        if isinstance(event, Audit):
            history.counts["audit_count"] += 1
            if event.state != "verified":
                yield Violation("P10", f"the audit at {event.at:.3f} s is {event.state!r}")
    if listings := [event for event in history.events if isinstance(event, Listing)]:
        history.counts["listing_count"] = len(listings)
        reports = history.by_epoch[listings[0].epoch]
        in_force = {name: each.in_force.document for name, each in reports.items() if each.in_force}
        refuted = {name: each.refuted.document for name, each in reports.items() if each.refuted}
        yield from check_consent_listings(listings, in_force, refuted)
        yield from check_explanations(listings, in_force, refuted)


def check_liveness(history: HistoryIndex) -> Iterator[Violation]:
    healed = next((event for event in reversed(history.events) if isinstance(event, Healed)), None)
    if healed is None:
        yield Violation("P6", "the history ends before its faults were repaired")
        return
    converged_at: dict[str, float] = {}
    for read, result in history.reads:
        if read.epoch is None and read.invoked_at >= healed.at and result["status"] != "pending":
            log = history.logs[read.operator]
            if result["revision"] >= log.get_acknowledged_revision(math.inf, math.inf):
                converged_at.setdefault(read.operator, read.completed_at)
    deadline = healed.at + healed.timeout_s
    if late := [operator for operator in history.logs if converged_at.get(operator, math.inf) > deadline]:
        yield Violation(
            "P6",
            f"{len(late)} agents reported no epoch that covers their changes within "
            f"{healed.timeout_s:g} s of the last repair: {', '.join(late[:10])}",
        )
    else:
        history.convergence_s = max(converged_at.values()) - healed.at


def check_quiet_nightly(history: HistoryIndex) -> Iterator[Violation]:
    for nightly in (event for event in history.events if isinstance(event, QuietNightly)):
        later_epochs = [epoch for epoch in history.by_epoch if epoch > nightly.epoch]
        if not later_epochs:
            yield Violation("P6", f"no epoch followed the nightly run requested at {nightly.at:.3f} s")
        earlier = history.by_epoch.get(nightly.epoch, {})
        for epoch in later_epochs:
            for operator, report in history.by_epoch[epoch].items():
                in_force = get_in_force(report.result)
                if operator in earlier and in_force != get_in_force(earlier[operator].result):
                    yield Violation("P9", f"{operator}: epoch {epoch} retunes cells without any change")
                if report.result.get("unverified") and not report.result.get("refuted_count"):
                    yield Violation("P6", f"{operator}: epoch {epoch} still has unverified neighbours")
