"""Checks a history of client requests against the promises that clients can observe.

It trusts only the documents that clients wrote and the recorder's clock, and imports no solver or protocol
logic of the agents.
"""

import math
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from itertools import accumulate, pairwise

from msgspec import Struct

from chanmesh.checkers.problem import JsonObject, build_problem
from chanmesh.checkers.refuted import check_fields, check_refuted_counts, get_in_force, is_global_refutation
from chanmesh.checkers.verify import DEFAULT_TIMEOUT_S
from chanmesh.errors import InputError
from chanmesh.testing.history.documents import DocumentLog
from chanmesh.testing.history.epochs import Report, check_refutation, check_solution, list_possible_documents
from chanmesh.testing.history.format import (
    AssignmentRead,
    DocumentRead,
    Event,
    Fault,
    Healed,
    Initial,
    QuietNightly,
    Request,
    Violation,
    Write,
)


class HistoryReport(Struct):
    violations: list[Violation]
    counts: dict[str, int]
    """What the history contains and how much of it could be checked."""
    convergence_s: float | None
    """From the last repair until every agent had reported an epoch that covers all its changes."""


def check_history(events: Iterable[Event], solver_timeout_s: float = DEFAULT_TIMEOUT_S) -> HistoryReport:
    checker = _Checker(list(events), solver_timeout_s)
    violations = [
        *checker.check_durability(),
        *checker.check_real_time_order(),
        *checker.collect_reports(),
        *checker.check_covered_revisions(),
        *checker.check_retained_channels(),
        *checker.check_epochs(),
        *checker.check_liveness(),
        *checker.check_quiet_nightly(),
    ]
    return HistoryReport(violations, dict(sorted(checker.counts.items())), checker.convergence_s)


def _are_consistent(first: JsonObject, second: JsonObject) -> bool:
    """Return whether one agent may give both results for one epoch."""
    if "pending" not in (first["status"], second["status"]):
        return first == second
    are_counts_equal = first.get("refuted_count", 0) == second.get("refuted_count", 0)
    return bool(are_counts_equal) and get_in_force(first) == get_in_force(second)


class _Checker:
    def __init__(self, events: list[Event], solver_timeout_s: float) -> None:
        self.counts: Counter[str] = Counter()
        self.convergence_s: float | None = None
        self._events = events
        self._solver_timeout_s = solver_timeout_s
        self._reads: list[tuple[AssignmentRead, JsonObject]] = []
        self._by_epoch: dict[int, dict[str, Report]] = defaultdict(dict)
        self._by_operator: dict[str, dict[int, Report]] = defaultdict(dict)
        documents = {
            event.document["operator"]: event.document for event in events if isinstance(event, Initial)
        }
        if not documents:
            raise InputError("the history has no initial documents")
        writes: dict[str, list[Write]] = defaultdict(list)
        loss_times: dict[str, list[float]] = defaultdict(list)
        for event in events:
            if isinstance(event, Request):
                if event.operator not in documents:
                    raise InputError(f"operator {event.operator!r} has no initial document in the history")
                self.counts[f"{event.__struct_config__.tag}_{event.outcome}_count"] += 1
            if isinstance(event, Write):
                writes[event.operator].append(event)
            elif isinstance(event, AssignmentRead) and event.result is not None:
                self._reads.append((event, event.result))
            elif isinstance(event, Fault):
                self.counts[f"fault_{event.action}_count"] += 1
                for operator in event.lost_disks:
                    loss_times[operator].append(event.at)
        self._registry_loss_times = [
            event.at for event in events if isinstance(event, Fault) and event.is_registry_lost
        ]
        self._reads.sort(key=lambda entry: entry[0].completed_at)
        self._logs = {
            operator: DocumentLog(document, writes[operator], loss_times[operator])
            for operator, document in documents.items()
        }

    def check_durability(self) -> Iterator[Violation]:
        for log in self._logs.values():
            yield from log.violations
        for event in self._events:
            if isinstance(event, DocumentRead) and event.outcome == "ok":
                yield from self._logs[event.operator].check_document_read(event)
        for read, result in self._reads:
            if read.epoch is None:
                yield from self._logs[read.operator].check_latest_read(read, result)

    def check_real_time_order(self) -> Iterator[Violation]:
        """A read of the latest epoch returns at least every epoch that any agent reported before it began."""
        completion_times = [read.completed_at for read, _ in self._reads]
        highest = list(accumulate(((result["epoch"], read.operator) for read, result in self._reads), max))
        for read, result in self._reads:
            index = bisect_left(completion_times, read.invoked_at)
            if read.epoch is None and index and result["epoch"] < highest[index - 1][0]:
                epoch, operator = highest[index - 1]
                yield Violation(
                    "P2",
                    f"{read.operator}: the read at {read.invoked_at:.3f} s has epoch {result['epoch']} as "
                    f"the latest, but {operator} had already reported epoch {epoch}",
                )

    def collect_reports(self) -> Iterator[Violation]:
        """Index the results. An agent's result for an epoch never changes, and names a written revision."""
        for read, result in self._reads:
            operator, epoch = read.operator, result["epoch"]
            prefix = f"{operator}: the read at {read.invoked_at:.3f} s"
            if result["operator"] != operator or read.epoch not in (None, epoch):
                yield Violation("P2", f"{prefix} for epoch {read.epoch} returned {result}")
            elif messages := list(check_fields(result)):
                yield Violation("P2", f"{prefix} {messages[0]}")
            else:
                self.counts["pending_count"] += result["status"] == "pending"
                if result["status"] != "pending" or get_in_force(result):
                    yield from self._add_report(read, result, prefix)

    def _add_report(self, read: AssignmentRead, result: JsonObject, prefix: str) -> Iterator[Violation]:
        operator, epoch, in_force = read.operator, result["epoch"], get_in_force(result)
        if first := self._by_operator[operator].get(epoch):
            self.counts["repeated_result_count"] += 1
            if not _are_consistent(first.result, result):
                yield Violation("P2", f"{prefix} returned {result}, and an earlier one {first.result}")
            if first.saved or result["status"] == "pending":
                return
        versions = []
        refuted_revision = result["revision"] if result["status"] == "unsatisfiable" else None
        for revision in (in_force["revision"] if in_force else None, refuted_revision):
            version = (
                None if revision is None else self._logs[operator].find_version(revision, read.completed_at)
            )
            if revision is not None and version is None:
                yield Violation("P1", f"{prefix} covers revision {revision}, which was not written")
                return
            versions.append(version)
        report = Report(result, versions[0], versions[1], read.completed_at)
        self._by_operator[operator][epoch] = self._by_epoch[epoch][operator] = report

    def check_covered_revisions(self) -> Iterator[Violation]:
        """The revision in force never decreases, whichever one disk was lost."""
        for operator, reports in self._by_operator.items():
            versions = {epoch: report.in_force for epoch, report in reports.items() if report.in_force}
            for (epoch, earlier), (later_epoch, later) in pairwise(sorted(versions.items())):
                if later.revision >= earlier.revision:
                    continue
                if self._has_lost_both(operator, earlier.invoked_at, reports[later_epoch].completed_at):
                    self.counts["forgotten_revision_count"] += 1
                else:
                    yield Violation(
                        "P4",
                        f"{operator}: epoch {later_epoch} covers revision {later.revision}, but epoch "
                        f"{epoch} covered revision {earlier.revision}",
                    )

    def check_retained_channels(self) -> Iterator[Violation]:
        """`in_force` vanishes only with a disk or the registry, and `unverified` needs a lost disk."""
        first_epochs = {
            operator: min((epoch for epoch, report in reports.items() if report.in_force), default=math.inf)
            for operator, reports in self._by_operator.items()
        }
        for read, result in self._reads:
            operator, until = read.operator, read.completed_at
            if self._logs[operator].has_lost_disk(-math.inf, until):
                continue
            prefix = f"{operator}: the read at {read.invoked_at:.3f} s"
            if (
                not get_in_force(result)
                and result["epoch"] >= first_epochs.get(operator, math.inf)
                and not any(at <= until for at in self._registry_loss_times)
            ):
                yield Violation(
                    "P8", f"{prefix} has no in_force, but epoch {first_epochs[operator]} was solved"
                )
            for neighbour in result.get("unverified", ()):
                if neighbour not in self._logs or not self._logs[neighbour].has_lost_disk(-math.inf, until):
                    yield Violation("P1", f"{prefix} has {neighbour!r} unverified, but neither lost its disk")

    def _has_lost_both(self, operator: str, since: float, until: float) -> bool:
        """Only the operator's store and the registry know which revision was covered."""
        return self._logs[operator].has_lost_disk(since, until) and any(
            since <= at <= until for at in self._registry_loss_times
        )

    def check_epochs(self) -> Iterator[Violation]:
        for epoch, reports in sorted(self._by_epoch.items()):
            results = [report.result for report in reports.values()]
            for message in check_refuted_counts(results, len(self._logs)):
                yield Violation("P2", f"epoch {epoch}: {message}")
            if not is_global_refutation(results):
                problem = build_problem(each.in_force.document for each in reports.values() if each.in_force)
                self.counts[
                    "partial_epoch_count" if results[0].get("refuted_count") else "solved_epoch_count"
                ] += 1
                self.counts["fully_read_epoch_count"] += len(reports) == len(self._logs)
                self.counts["checked_relation_count"] += len(problem.relations)
                known = {name: each for name, each in reports.items() if not self._is_recovering(name, each)}
                for message in check_solution(problem, known):
                    yield Violation("P1", f"epoch {epoch}: {message}")
            if any(report.refuted for report in reports.values()):
                yield from self._check_refutation(epoch, reports)

    def _is_recovering(self, operator: str, report: Report) -> bool:
        """Return whether `operator` may have a revision in force that it lost with its disk."""
        return report.in_force is None and self._logs[operator].has_lost_disk(-math.inf, report.completed_at)

    def _check_refutation(self, epoch: int, reports: dict[str, Report]) -> Iterator[Violation]:
        decided_by = min(report.completed_at for report in reports.values())
        refutations = [report.result for report in reports.values() if report.refuted]
        has_unread_owner = len(refutations) < refutations[0].get("refuted_count", 0)
        changed, unchanged = [], []
        for operator, log in self._logs.items():
            if len(log.versions) == 1 or log.versions[1].invoked_at > decided_by:
                unchanged.append(log.versions[0].document)
            elif operator in reports and (saved := reports[operator].saved):
                changed.append([saved.document])
            else:
                revisions = {
                    number: report.in_force.revision
                    for number, report in self._by_operator[operator].items()
                    if report.in_force
                    and not (
                        self._has_lost_both(operator, report.in_force.invoked_at, decided_by)
                        if number < epoch
                        else self._has_lost_both(operator, -math.inf, report.completed_at)
                    )
                }
                changed.append(list_possible_documents(log, revisions, epoch, decided_by, has_unread_owner))
        outcome = check_refutation(changed, unchanged, self._solver_timeout_s)
        self.counts[f"{outcome}_refutation_count"] += 1
        if outcome == "false":
            yield Violation("P3", f"epoch {epoch} refutes revisions, but a central solver found a solution")

    def check_liveness(self) -> Iterator[Violation]:
        healed = next((event for event in reversed(self._events) if isinstance(event, Healed)), None)
        if healed is None:
            yield Violation("P6", "the history ends before its faults were repaired")
            return
        converged_at: dict[str, float] = {}
        for read, result in self._reads:
            if read.epoch is None and read.invoked_at >= healed.at and result["status"] != "pending":
                log = self._logs[read.operator]
                if result["revision"] >= log.get_acknowledged_revision(math.inf, math.inf):
                    converged_at.setdefault(read.operator, read.completed_at)
        deadline = healed.at + healed.timeout_s
        if late := [operator for operator in self._logs if converged_at.get(operator, math.inf) > deadline]:
            yield Violation(
                "P6",
                f"{len(late)} agents reported no epoch that covers their changes within "
                f"{healed.timeout_s:g} s of the last repair: {', '.join(late[:10])}",
            )
        else:
            self.convergence_s = max(converged_at.values()) - healed.at

    def check_quiet_nightly(self) -> Iterator[Violation]:
        for nightly in (event for event in self._events if isinstance(event, QuietNightly)):
            later_epochs = [epoch for epoch in self._by_epoch if epoch > nightly.epoch]
            if not later_epochs:
                yield Violation("P6", f"no epoch followed the nightly run requested at {nightly.at:.3f} s")
            earlier = self._by_epoch.get(nightly.epoch, {})
            for epoch in later_epochs:
                for operator, report in self._by_epoch[epoch].items():
                    in_force = get_in_force(report.result)
                    if operator in earlier and in_force != get_in_force(earlier[operator].result):
                        yield Violation("P9", f"{operator}: epoch {epoch} retunes cells without any change")
