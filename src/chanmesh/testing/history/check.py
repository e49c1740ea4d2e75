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
        *checker.check_epochs(),
        *checker.check_liveness(),
        *checker.check_quiet_nightly(),
    ]
    return HistoryReport(violations, dict(sorted(checker.counts.items())), checker.convergence_s)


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
            elif result["status"] in ("pending", "unsatisfiable") and result.get("assignment") is not None:
                yield Violation("P2", f"{prefix} has an assignment with status {result['status']!r}")
            elif result["status"] == "pending":
                self.counts["pending_count"] += 1
            elif first := self._by_operator[operator].get(epoch):
                self.counts["repeated_result_count"] += 1
                if first.result != result:
                    yield Violation("P2", f"{prefix} returned {result}, and an earlier one {first.result}")
            elif version := self._logs[operator].find_version(result["revision"], read.completed_at):
                report = Report(result, version.document, version.invoked_at, read.completed_at)
                self._by_operator[operator][epoch] = self._by_epoch[epoch][operator] = report
            else:
                yield Violation("P1", f"{prefix} covers revision {result['revision']}, which was not written")

    def check_covered_revisions(self) -> Iterator[Violation]:
        """A later epoch never omits a change that an earlier one covered, whichever one disk was lost."""
        for operator, reports in self._by_operator.items():
            for epoch, later_epoch in pairwise(sorted(reports)):
                earlier, later = reports[epoch], reports[later_epoch]
                revision, later_revision = earlier.result["revision"], later.result["revision"]
                if later_revision >= revision:
                    continue
                if self._has_lost_both(operator, earlier.written_at, later.completed_at):
                    self.counts["forgotten_revision_count"] += 1
                else:
                    yield Violation(
                        "P4",
                        f"{operator}: epoch {later_epoch} covers revision {later_revision}, but epoch "
                        f"{epoch} covered revision {revision}",
                    )

    def _has_lost_both(self, operator: str, since: float, until: float) -> bool:
        """Only the operator's store and the registry know which revision was covered."""
        return self._logs[operator].has_lost_disk(since, until) and any(
            since <= at <= until for at in self._registry_loss_times
        )

    def check_epochs(self) -> Iterator[Violation]:
        for epoch, reports in sorted(self._by_epoch.items()):
            refuters = [
                name for name, report in reports.items() if report.result["status"] == "unsatisfiable"
            ]
            if not refuters:
                problem = build_problem(report.document for report in reports.values())
                self.counts["solved_epoch_count"] += 1
                self.counts["fully_read_epoch_count"] += len(reports) == len(self._logs)
                self.counts["checked_relation_count"] += len(problem.relations)
                for message in check_solution(problem, reports):
                    yield Violation("P1", f"epoch {epoch}: {message}")
            elif len(refuters) < len(reports):
                other = min(reports.keys() - refuters)
                yield Violation(
                    "P2", f"epoch {epoch} is unsatisfiable at {refuters[0]} and solved at {other}"
                )
            else:
                yield from self._check_refutation(
                    epoch, min(report.completed_at for report in reports.values())
                )

    def _check_refutation(self, epoch: int, decided_by: float) -> Iterator[Violation]:
        changed, unchanged = [], []
        for operator, log in self._logs.items():
            if len(log.versions) == 1 or log.versions[1].invoked_at > decided_by:
                unchanged.append(log.versions[0].document)
            else:
                reports = {
                    number: report
                    for number, report in self._by_operator[operator].items()
                    if number == epoch
                    or (number < epoch and not self._has_lost_both(operator, report.written_at, decided_by))
                    or (number > epoch and not self._has_lost_both(operator, -math.inf, report.completed_at))
                }
                changed.append(list_possible_documents(log, reports, epoch, decided_by))
        outcome = check_refutation(changed, unchanged, self._solver_timeout_s)
        self.counts[f"{outcome}_refutation_count"] += 1
        if outcome == "false":
            yield Violation("P3", f"epoch {epoch} is unsatisfiable, but a central solver found a solution")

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
                    assignment = report.result.get("assignment")
                    if operator in earlier and assignment != earlier[operator].result.get("assignment"):
                        yield Violation("P9", f"{operator}: epoch {epoch} retunes cells without any change")
