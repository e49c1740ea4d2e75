"""Checks a history of client requests against the promises that clients can observe.

It trusts only the documents that clients wrote and the recorder's clock, and imports no solver or protocol
logic of the agents.
"""

import math
from collections.abc import Iterable, Iterator
from functools import cache, partial

from msgspec import Struct

from chanmesh.checkers.neighbours import list_named_neighbours
from chanmesh.checkers.problem import build_problem
from chanmesh.checkers.refuted import check_refuted_counts, get_in_force, is_global_refutation
from chanmesh.checkers.verify import DEFAULT_TIMEOUT_S
from chanmesh.testing.history import reads
from chanmesh.testing.history.air import check_radios
from chanmesh.testing.history.completeness import check_deferral, check_liveness
from chanmesh.testing.history.epochs import Report, check_solution
from chanmesh.testing.history.format import (
    Audit,
    Blocked,
    Decision,
    Deferral,
    Event,
    Listing,
    QuietNightly,
    Violation,
)
from chanmesh.testing.history.index import HistoryIndex
from chanmesh.testing.history.listings import check_consent_listings, check_explanations
from chanmesh.testing.history.protection import check_protection
from chanmesh.testing.history.refutations import RefutationChecker
from chanmesh.testing.history.restrictions import (
    check_restrictions,
    list_restricted_documents,
    remove_withdrawn,
)

_REFUTATION_OUTCOMES = {"unsatisfiable": "confirmed", "solved": "false", "undecided": "undecided"}


class HistoryReport(Struct):
    violations: list[Violation]
    counts: dict[str, int]
    """What the history contains and how much of it could be checked."""
    convergence_s: float | None
    """The time from the last repair until every agent had reported an epoch that covers all its changes."""


def _create_refutation_checker(history: HistoryIndex, solver_timeout_s: float) -> RefutationChecker:
    writers = [operator for operator, log in history.logs.items() if len(log.versions) > 1]
    return RefutationChecker(history.logs, writers, solver_timeout_s)


def check_history(events: Iterable[Event], solver_timeout_s: float = DEFAULT_TIMEOUT_S) -> HistoryReport:
    """Each lost disk may have taken the earlier terms of its pending saves, if that explains the history.

    Those terms survive in the record once their save is in force. No client can tell whether a save that it
    never read in force got that far before the disk was lost.
    """
    history = HistoryIndex(list(events))
    report = _check_index(history, solver_timeout_s)
    logs = HistoryIndex(history.events, history.logs.keys()).logs if report.violations else {}
    term_losers: list[str] = []
    for operator in (name for name, log in logs.items() if log.versions != history.logs[name].versions):
        other = _check_index(HistoryIndex(history.events, [*term_losers, operator]), solver_timeout_s)
        if len(other.violations) < len(report.violations):
            report, term_losers = other, [*term_losers, operator]
    return report


def _check_index(history: HistoryIndex, solver_timeout_s: float) -> HistoryReport:
    refutations = _create_refutation_checker(history, solver_timeout_s)
    violations = [
        *reads.check_durability(history),
        *reads.check_real_time_order(history),
        *history.collect_reports(),
        *reads.check_lost_saves(history),
        *reads.check_freezes(history),
        *reads.check_covered_revisions(history),
        *reads.check_retained_channels(history),
        *reads.check_retained_results(history),
        *reads.check_feeds(history),
        *check_epochs(history, refutations),
        *check_protection(history),
        *check_restrictions(history),
        *reads.check_what_ifs(history),
        *check_listings(history),
        *check_liveness(history, refutations),
        *check_deferrals(history, solver_timeout_s),
        *check_quiet_nightly(history),
        *check_radios(history),
    ]
    return HistoryReport(violations, dict(sorted(history.counts.items())), history.convergence_s)


def check_deferrals(history: HistoryIndex, solver_timeout_s: float) -> Iterator[Violation]:
    for index, event in enumerate(history.events):
        if isinstance(event, Deferral):
            history.counts["deferral_count"] += 1
            decisions = (each for each in history.events[index:] if isinstance(each, Decision))
            late = [each for each in decisions if each.at <= event.at]  # The leaders' logs are read last.
            earlier = HistoryIndex([*history.events[:index], *late], history.term_losers)
            list(earlier.collect_reports())  # The whole history has reported these violations.
            yield from check_deferral(earlier, _create_refutation_checker(earlier, solver_timeout_s), event)


def check_epochs(history: HistoryIndex, refutations: RefutationChecker) -> Iterator[Violation]:
    for epoch, reports in sorted(history.by_epoch.items()):
        results = [report.result for report in reports.values()]
        for message in check_refuted_counts(results, len(history.logs)):
            yield Violation("P2", f"epoch {epoch}: {message}")
        yield from _check_decision(history, epoch, reports)
        if not is_global_refutation(results):
            problem = build_problem(filter(None, (report.document for report in reports.values())))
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
            lost_links = {
                (operator, name)
                for operator, report in reports.items()
                for name in report.result.get("unverified", ())
                if history.has_lost_link((operator, name), report.completed_at)
            }
            for message in check_solution(problem, reports, recovering, lost_links):
                yield Violation("P1", f"epoch {epoch}: {message}")
        if any(report.refuted for report in reports.values()):
            yield from _check_refutations(history, refutations, epoch, reports)


def _check_decision(history: HistoryIndex, epoch: int, reports: dict[str, Report]) -> Iterator[Violation]:
    if not history.decisions.has_epoch(epoch):
        return
    history.counts["decision_count"] += 1
    for operator, report in reports.items():
        decided = history.decisions.find_in_force(operator, epoch)
        if report.in_force and (decided.revision if decided else 0) not in report.revisions:
            yield Violation(
                "P2",
                f"{operator}: epoch {epoch} has revision {report.in_force.revision} in force, "
                f"but the leader decided {decided}",
            )


def _check_refutations(
    history: HistoryIndex, refutations: RefutationChecker, epoch: int, reports: dict[str, Report]
) -> Iterator[Violation]:
    """Each refuted revision contradicts those in force by itself."""
    decided_by = history.get_latest_decision(epoch)
    list_in_force = cache(partial(list_restricted_documents, history, epoch=epoch, decided_by=decided_by))
    for owner, report in reports.items():
        if report.refuted:
            document = remove_withdrawn(history, report.refuted.document, decided_by)
            status = refutations.solve_revisions({owner: document}, list_in_force)
            history.counts[f"{_REFUTATION_OUTCOMES[status]}_refutation_count"] += 1
            if status == "solved":
                yield Violation("P3", f"epoch {epoch} refutes {owner}, but a central solver found a solution")


def check_listings(history: HistoryIndex) -> Iterator[Violation]:
    for event in history.events:
        if isinstance(event, Audit):
            history.counts["audit_count"] += 1
            if event.state != "verified":
                yield Violation("P10", f"the audit at {event.at:.3f} s is {event.state!r}")
    if listings := [event for event in history.events if isinstance(event, Listing)]:
        history.counts["listing_count"] = len(listings)
        reports = history.by_epoch[listings[0].epoch]
        in_force = {name: document for name, each in reports.items() if (document := each.document)}
        refuted = {name: each.refuted.document for name, each in reports.items() if each.refuted}
        yield from check_consent_listings(listings, in_force)
        # After a loss, a link that no read has shown looks like a deferred one.
        entries = in_force | {
            name: each.in_force.document
            for name, each in reports.items()
            if each.in_force and each.deferred and history.has_lost_link([name, *each.deferred], math.inf)
        }
        yield from check_explanations(
            listings, entries, refuted, {each.channel for each in history.withdrawals}
        )


def _is_suspended(history: HistoryIndex, epoch: int, *ends: str) -> bool:
    """After a loss, both ends list the link as unverified, and the revision in force of one is refuted."""
    reports = [history.by_epoch[epoch].get(name) for name in ends]
    return (
        history.has_lost_link(ends, math.inf)
        and all(each and set(ends) & set(each.result.get("unverified", ())) for each in reports)
        and any(
            each and each.refuted and each.in_force and each.refuted.revision in each.revisions
            for each in reports
        )
    )


def _is_deferred_by_left_out(
    history: HistoryIndex, epoch: int, operator: str, neighbour: str, blocked: set[str]
) -> bool:
    """`operator` shares a cell with `neighbour`, which defers their link and is refuted or `blocked`."""
    own, other = history.by_epoch[epoch][operator].in_force, history.by_epoch[epoch].get(neighbour)
    return (
        bool(own and neighbour in list_named_neighbours(own.document))
        and bool(other and operator in other.deferred and (other.refuted or neighbour in blocked))
        and history.is_deferred_by(operator, neighbour, epoch)
    )


def check_quiet_nightly(history: HistoryIndex) -> Iterator[Violation]:
    for nightly in (event for event in history.events if isinstance(event, QuietNightly)):
        later_epochs = [epoch for epoch in history.by_epoch if epoch > nightly.epoch]
        if not later_epochs:
            yield Violation("P6", f"no epoch followed the nightly run requested at {nightly.at:.3f} s")
        earlier = history.by_epoch.get(nightly.epoch, {})
        blocked = {event.operator for event in history.events if isinstance(event, Blocked)}
        lost = {
            operator
            for operator, epochs in history.epochs_without_channels.items()
            if max(epochs, default=0) >= nightly.epoch
        }
        for epoch in later_epochs:
            for operator, report in history.by_epoch[epoch].items():
                in_force = get_in_force(report.result)
                if operator in earlier and in_force != get_in_force(earlier[operator].result):
                    yield Violation("P9", f"{operator}: epoch {epoch} retunes cells without any change")
                for name in report.result.get("excluded", ()):
                    if name.endswith("/*") and lost.isdisjoint((operator, name[:-2])):
                        yield Violation(
                            "P1", f"{operator}: epoch {epoch} still does not name what is excluded"
                        )
                is_left_out = report.refuted or operator in blocked
                for name in set(report.result.get("unverified", ())) - (
                    report.deferred if is_left_out else set()
                ):
                    if lost.isdisjoint((operator, name)) and not (
                        _is_suspended(history, epoch, operator, name)
                        or _is_deferred_by_left_out(history, epoch, operator, name, blocked)
                    ):
                        yield Violation("P6", f"{operator}: epoch {epoch} still has {name!r} unverified")
