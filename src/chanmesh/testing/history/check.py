"""Checks a history of client requests against the promises that clients can observe.

It trusts only the documents that clients wrote and the recorder's clock, and imports no solver or protocol
logic of the agents.
"""

import math
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Iterator
from functools import cache, cached_property, partial
from itertools import accumulate, groupby, pairwise

from msgspec import Struct

from chanmesh.checkers.problem import JsonObject, build_problem
from chanmesh.checkers.refuted import check_fields, check_refuted_counts, get_in_force, is_global_refutation
from chanmesh.checkers.verify import DEFAULT_TIMEOUT_S
from chanmesh.errors import InputError
from chanmesh.testing.history.documents import DocumentLog
from chanmesh.testing.history.epochs import Report, check_solution, list_possible_documents
from chanmesh.testing.history.format import (
    AssignmentRead,
    Audit,
    DocumentRead,
    Event,
    Fault,
    Healed,
    Initial,
    Listing,
    QuietNightly,
    Request,
    Violation,
    WhatIf,
    Write,
)
from chanmesh.testing.history.listings import check_consent_listings, check_explanations
from chanmesh.testing.history.refutations import RefutationChecker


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
        *checker.check_retained_results(),
        *checker.check_feeds(),
        *checker.check_epochs(),
        *checker.check_what_ifs(),
        *checker.check_listings(),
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
        self._reads: list[tuple[AssignmentRead, JsonObject]] = []
        self._by_epoch: dict[int, dict[str, Report]] = defaultdict(dict)
        self._by_operator: dict[str, dict[int, Report]] = defaultdict(dict)
        documents = {event.document["operator"]: event for event in events if isinstance(event, Initial)}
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
        writers = [operator for operator, log in self._logs.items() if len(log.versions) > 1]
        self._refutations = RefutationChecker(self._logs, writers, solver_timeout_s)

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
        """Only a lost disk excuses missing channels, and a lost registry uncovered ones, until recovery."""
        for read, result in self._reads:
            operator, epoch, until = read.operator, result["epoch"], read.completed_at
            prefix = f"{operator}: the read at {read.invoked_at:.3f} s"
            in_force = get_in_force(result)
            if (
                (in_force is None or result["revision"] < in_force["revision"])
                and (solved := self._find_last_solved(operator, epoch, until))
                and not self._is_recovering(operator, epoch, until)
                and not (
                    in_force
                    and self._has_lost_registry(self._get_earliest_decision(solved.result["epoch"]), until)
                )
            ):
                defect = "an in_force that its epoch lacks" if in_force else "no in_force"
                yield Violation("P8", f"{prefix} has {defect}, but epoch {solved.result['epoch']} was solved")
            for neighbour in result.get("unverified", ()):
                logs = [self._logs[name] for name in (operator, neighbour) if name in self._logs]
                if not any(log.has_lost_disk(-math.inf, until) for log in logs):
                    yield Violation("P1", f"{prefix} has {neighbour!r} unverified, but neither lost its disk")

    def _find_last_solved(self, operator: str, epoch: int, until: float) -> Report | None:
        """Return the last report before `epoch`, or for it by `until`, whose epoch has its channels."""
        reports = self._by_operator[operator]
        epochs = [
            number
            for number, report in reports.items()
            if report.in_force and report.is_covered and (number, report.completed_at) <= (epoch, until)
        ]
        return reports[max(epochs)] if epochs else None

    def _is_recovering(self, operator: str, epoch: int, until: float) -> bool:
        """Return whether `operator` lost its disk, and had no later write in force before `epoch`."""
        solved = self._find_last_solved(operator, epoch, until)
        since = solved.in_force.invoked_at if solved and solved.in_force else -math.inf
        return self._logs[operator].has_lost_disk(since, until)

    @cached_property
    def _latest_reads(self) -> tuple[list[int], list[float]]:
        """The ascending epochs that were read as the latest, and the last start of a read up to each."""
        reads = sorted(
            (result["epoch"], read.invoked_at) for read, result in self._reads if read.epoch is None
        )
        return [epoch for epoch, _ in reads], list(accumulate((at for _, at in reads), max))

    def _get_earliest_decision(self, epoch: int) -> float:
        """Return a time at which `epoch` had not been decided."""
        epochs, times = self._latest_reads
        return times[index - 1] if (index := bisect_left(epochs, epoch)) else -math.inf

    def _has_lost_registry(self, since: float, until: float) -> bool:
        return any(since <= at <= until for at in self._registry_loss_times)

    def check_retained_results(self) -> Iterator[Violation]:
        """An agent keeps answering for an epoch that it has reported, unless it loses its disk."""
        for read in self._events:
            if not isinstance(read, AssignmentRead) or read.outcome != "refused":
                continue
            report = self._by_operator[read.operator].get(read.epoch or 0)
            if (
                report
                and report.saved
                and report.completed_at < read.invoked_at
                and not self._logs[read.operator].has_lost_disk(report.saved.invoked_at, read.completed_at)
            ):
                yield Violation(
                    "P2",
                    f"{read.operator}: the read at {read.invoked_at:.3f} s was refused ({read.error}), but "
                    f"epoch {read.epoch} was reported at {report.completed_at:.3f} s",
                )

    def check_feeds(self) -> Iterator[Violation]:
        """Between the epoch that a client has seen and the feed's reply, the channels change at most once."""
        list_epochs = cache(lambda operator: sorted(self._by_operator[operator]))
        for read, result in self._reads:
            if not read.after or self._is_recovering(read.operator, read.after, read.completed_at):
                continue
            self.counts["checked_feed_count"] += 1
            epochs = list_epochs(read.operator)
            epochs = epochs[bisect_left(epochs, read.after) : bisect_right(epochs, result["epoch"])]
            answers = (get_in_force(self._by_operator[read.operator][epoch].result) for epoch in epochs)
            states = [channels for channels, _ in groupby(each["assignment"] for each in answers if each)]
            if len(states) > 2:
                yield Violation(
                    "P2",
                    f"{read.operator}: the feed after epoch {read.after} continued with epoch "
                    f"{result['epoch']}, and skipped the channels {states[1]}",
                )

    def check_what_ifs(self) -> Iterator[Violation]:
        """A what-if applies to the saved document, so a refutation that omits the new cell may be of that."""
        for event in self._events:
            if not isinstance(event, WhatIf) or event.result is None:
                continue
            ((name, cell),), status = event.patch["cells"].items(), event.result["status"]
            self.counts[f"what_if_{status}_count"] += 1
            prefix = f"{event.operator}: the what-if at {event.invoked_at:.3f} s is {status!r}"
            if status == "unsatisfiable":
                if event.is_satisfiable and name in event.result["explanation"]["cells"]:
                    yield Violation("P3", f"{prefix}, but {event.patch} has a solution")
            elif status != "undecided":
                if event.result["assignment"].get(name) not in cell["channels"]:
                    yield Violation("P1", f"{prefix}, but {name!r} has no channel of {cell['channels']}")
                if not event.is_satisfiable and name not in event.result.get("unbound", ()):
                    yield Violation("P1", f"{prefix}, but {event.patch} has no solution")

    def check_listings(self) -> Iterator[Violation]:
        for event in self._events:
            if isinstance(event, Audit):
                self.counts["audit_count"] += 1
                if event.state != "verified":
                    yield Violation("P10", f"the audit at {event.at:.3f} s is {event.state!r}")
        if listings := [event for event in self._events if isinstance(event, Listing)]:
            self.counts["listing_count"] = len(listings)
            reports = self._by_epoch[listings[0].epoch]
            in_force = {name: each.in_force.document for name, each in reports.items() if each.in_force}
            refuted = {name: each.refuted.document for name, each in reports.items() if each.refuted}
            yield from check_consent_listings(listings, in_force, refuted)
            yield from check_explanations(listings, in_force, refuted)

    def _has_lost_both(self, operator: str, since: float, until: float) -> bool:
        """Only the operator's store and the registry know which revision was covered."""
        return self._logs[operator].has_lost_disk(since, until) and self._has_lost_registry(since, until)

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
                recovering = {
                    operator
                    for operator, report in reports.items()
                    if not report.in_force and self._is_recovering(operator, epoch, report.completed_at)
                }
                for message in check_solution(problem, reports, recovering):
                    yield Violation("P1", f"epoch {epoch}: {message}")
            if any(report.refuted for report in reports.values()):
                yield from self._check_refutations(epoch, reports)

    def _check_refutations(self, epoch: int, reports: dict[str, Report]) -> Iterator[Violation]:
        """A refuted revision contradicts those in force, alone or with others that do not do so alone."""
        decided_by = min(report.completed_at for report in reports.values())
        owners = {operator: report.refuted.document for operator, report in reports.items() if report.refuted}
        has_unread_owner = len(owners) < reports[min(owners)].result.get("refuted_count", 0)

        @cache
        def list_candidates(operator: str, may_be_refuted: bool) -> list[JsonObject]:
            report = reports.get(operator)
            may_be_refuted &= has_unread_owner and not (report and report.saved)
            if report and report.in_force and report.is_covered and not may_be_refuted:
                return [report.in_force.document]
            return self._list_possible_documents(operator, epoch, decided_by, may_be_refuted)

        def list_documents(refuted: Collection[str], operator: str) -> list[JsonObject]:
            return [owners[operator]] if operator in refuted else list_candidates(operator, False)

        def is_confirmed(owner: str, refuted: Collection[str]) -> bool:
            in_force = reports[owner].in_force
            return self._refutations.is_confirmed_nearby(
                owners[owner], in_force.document if in_force else None, partial(list_documents, refuted)
            )

        def list_saved_documents(operator: str) -> list[JsonObject]:
            return [owners[operator]] if operator in remaining else list_candidates(operator, True)

        remaining = [owner for owner in owners if not is_confirmed(owner, [owner])]
        # An owner without a revision in force can be refuted together with those that its last one refutes.
        absent = {owner for owner in remaining if not reports[owner].in_force}
        group = {
            *remaining,
            *(owner for owner in owners if absent & self._refutations.get_participants(owner)),
        }
        if len(group) > 1:
            remaining = [owner for owner in remaining if not is_confirmed(owner, group)]
        for is_writers_only in (True, False):
            remaining = [
                owner
                for owner in remaining
                if not self._refutations.is_confirmed(partial(list_documents, [owner]), is_writers_only)
            ]
        if len(remaining) > 1 and self._refutations.is_confirmed(partial(list_documents, remaining), False):
            remaining = []
        if len(remaining) < len(owners):
            self.counts["confirmed_refutation_count"] += len(owners) - len(remaining)
        if not remaining:
            return
        if self._refutations.is_false(list_saved_documents):
            self.counts["false_refutation_count"] += len(remaining)
            names = ", ".join(remaining)
            yield Violation("P3", f"epoch {epoch} refutes {names}, but a central solver found a solution")
        else:
            self.counts["undecided_refutation_count"] += len(remaining)

    def _list_possible_documents(
        self, operator: str, epoch: int, decided_by: float, may_be_refuted: bool
    ) -> list[JsonObject]:
        log = self._logs[operator]
        if len(log.versions) == 1 or log.versions[1].invoked_at > decided_by:
            return [log.versions[0].document]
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
        return list_possible_documents(log, revisions, epoch, decided_by, may_be_refuted)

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
                    if report.result.get("unverified") and not report.result.get("refuted_count"):
                        yield Violation("P6", f"{operator}: epoch {epoch} still has unverified neighbours")
