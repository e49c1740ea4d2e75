"""Indexes a history by operator and epoch, and says which of its losses can excuse a result."""

import math
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Iterator
from functools import cached_property
from itertools import accumulate
from typing import NamedTuple

from chanmesh.checkers.held import has_all_cells
from chanmesh.checkers.neighbours import list_named_neighbours
from chanmesh.checkers.problem import JsonObject
from chanmesh.checkers.refuted import check_fields, get_in_force, is_refuted
from chanmesh.errors import InputError
from chanmesh.testing.history.decisions import DecisionIndex
from chanmesh.testing.history.documents import DocumentLog, Version
from chanmesh.testing.history.epochs import Report
from chanmesh.testing.history.format import (
    AssignmentRead,
    Decision,
    Event,
    Fault,
    Frozen,
    InForce,
    Initial,
    QuietNightly,
    Request,
    Violation,
    Withdrawal,
    Write,
)

MAX_BATCH_DELAY_S = 2.0
"""A leader acts on a member's sync in the first epoch that it opens this much later."""


class _Answer(NamedTuple):
    at: float
    revision: int
    """The revision in force, or a later one that is refuted."""


def _are_consistent(first: JsonObject, second: JsonObject) -> bool:
    """Return whether one agent may give both results for one epoch."""
    if "pending" not in (first["status"], second["status"]):
        return first == second
    are_counts_equal = first.get("refuted_count", 0) == second.get("refuted_count", 0)
    answers = [get_in_force(first), get_in_force(second)]
    if any(each.get("held") and "assignment" in each for each in (first, second)):
        answers = [each and each | {"revision": None} for each in answers]  # See `Report.revisions`.
    return bool(are_counts_equal) and answers[0] == answers[1]


class HistoryIndex:
    def __init__(self, events: list[Event], term_losers: Collection[str] = ()) -> None:
        """A lost disk of one of `term_losers` takes the earlier terms that no read has shown in force."""
        self.term_losers = term_losers
        self.counts: Counter[str] = Counter()
        self.convergence_s: float | None = None
        self.events = events
        self.reads: list[tuple[AssignmentRead, JsonObject]] = []
        self.by_epoch: dict[int, dict[str, Report]] = defaultdict(dict)
        self.by_operator: dict[str, dict[int, Report]] = defaultdict(dict)
        self.epochs_without_channels: dict[str, dict[int, _Answer]] = defaultdict(dict)
        self._last_stored_epochs: set[tuple[str, int]] = set()
        self._silent_loss_times: dict[str, list[float]] = defaultdict(list)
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
                self.reads.append((event, event.result))
            elif isinstance(event, Fault):
                self.counts[f"fault_{event.action}_count"] += 1
                self._last_stored_epochs.update(event.last_epochs.items())
                for operator in event.lost_disks:
                    loss_times[operator].append(event.at)
                    if event.is_silent:
                        self._silent_loss_times[operator].append(event.at)
            elif isinstance(event, Frozen):
                self.counts["frozen_count"] += 1
        self._registry_loss_times = [
            event.at for event in events if isinstance(event, Fault) and event.is_registry_lost
        ]
        self.decisions = DecisionIndex(event for event in events if isinstance(event, Decision))
        self.withdrawals = [event for event in events if isinstance(event, Withdrawal)]
        self.final_epoch = min(
            (each.epoch for each in events if isinstance(each, QuietNightly)), default=math.inf
        )
        self.reads.sort(key=lambda entry: entry[0].completed_at)
        states: dict[str, list[tuple[float, JsonObject]]] = defaultdict(list)
        for read, result in sorted(self.reads, key=lambda each: each[1]["epoch"]) if term_losers else ():
            if not any(check_fields(result)) and (state := get_in_force(result)):
                states[read.operator].append((read.completed_at, state))
        self.logs = {
            operator: DocumentLog(
                document,
                writes[operator],
                loss_times[operator],
                states[operator] if operator in term_losers else None,
            )
            for operator, document in documents.items()
        }

    def collect_reports(self) -> Iterator[Violation]:
        """Index the results. An agent's result for an epoch never changes, and names a written revision."""
        for read, result in self.reads:
            operator, epoch = read.operator, result["epoch"]
            prefix = f"{operator}: the read at {read.invoked_at:.3f} s"
            if result["operator"] != operator or read.epoch not in (None, epoch):
                yield Violation("P2", f"{prefix} for epoch {read.epoch} returned {result}")
            elif messages := list(check_fields(result)):
                yield Violation("P2", f"{prefix} {messages[0]}")
            else:
                self.counts["pending_count"] += result["status"] == "pending"
                if not get_in_force(result):
                    self.epochs_without_channels[operator].setdefault(
                        epoch, _Answer(read.completed_at, result["revision"])
                    )
                if result["status"] != "pending" or get_in_force(result):
                    yield from self._add_report(read, result, prefix)
        for operator in self.by_operator:
            self._find_deferred_links(operator)

    def _find_deferred_links(self, operator: str) -> None:
        """A link that was in force is not deferred, unless a write or a lost disk has dropped it since."""
        versions, reports = self.logs[operator].versions, self.by_operator[operator]
        earlier = Report({"epoch": 0}, versions[0], None, -math.inf, -math.inf)
        for epoch, report in sorted(reports.items()):
            if report.in_force is None or earlier.in_force is None:
                continue
            if unverified := frozenset(report.result.get("unverified", ())):
                has_lost_disk = self.logs[operator].has_lost_disk(
                    self.get_earliest_decision(earlier.result["epoch"]), report.completed_at
                )
                linked = set() if has_lost_disk else set(unverified - earlier.deferred)
                for version in versions:
                    if earlier.in_force.invoked_at <= version.invoked_at <= report.in_force.invoked_at:
                        linked &= list_named_neighbours(version.document)
                if decided := self.decisions.find_in_force(operator, epoch):
                    linked.update(
                        name
                        for name in unverified.difference(decided.deferred)
                        if self.may_be_unreported(operator, name, epoch)
                        or self.is_deferred_by(operator, name, epoch)
                        if not self.has_lost_link((operator, name), report.completed_at)
                    )
                deferred = (unverified - linked) & list_named_neighbours(report.in_force.document)
                report = reports[epoch] = self.by_epoch[epoch][operator] = report._replace(deferred=deferred)
            earlier = report

    def find_decided_version(self, operator: str, decided: InForce) -> Version | None:
        """The time selects among reused numbers. The leader's clock may lag behind that of the write."""
        log = self.logs[operator]
        version = log.find_version(decided.revision, self.decisions.revision_times[decided.identifier])
        return version or next((each for each in log.versions if each.revision == decided.revision), None)

    def find_variant(self, operator: str, decided: InForce) -> Version | None:
        """Return the version of the variant `decided`, if a read of any epoch has shown it."""
        return self._shown_variants.get((operator, decided.identifier, decided.variant))

    @cached_property
    def _shown_variants(self) -> dict[tuple[str, str, int], Version]:
        return {
            (operator, decided.identifier, decided.variant): report.in_force
            for operator, reports in self.by_operator.items()
            for epoch, report in reports.items()
            if report.in_force and (decided := self.decisions.find_in_force(operator, epoch))
        }

    def is_deferred_by(self, operator: str, neighbour: str, epoch: int) -> bool:
        """Return whether the revision in force of `neighbour` defers `operator` in `epoch`."""
        state = self.decisions.find_in_force(neighbour, epoch) or self.by_epoch.get(epoch, {}).get(neighbour)
        return state is not None and operator in state.deferred

    def is_last_before_loss(self, operator: str, report: Report) -> bool:
        """Return whether `report` has the last channels that `operator` had before it lost its disk."""
        return (operator, report.result["epoch"]) in self._last_stored_epochs

    def has_lost_link(self, ends: Iterable[str], until: float) -> bool:
        logs = [self.logs[name] for name in ends if name in self.logs]
        return self.has_lost_registry(-math.inf, until) or any(
            log.has_lost_disk(-math.inf, until) for log in logs
        )

    def may_be_unreported(self, operator: str, neighbour: str, epoch: int) -> bool:
        """Return whether a cold start precedes `epoch`, and no reads show the link as verified since.

        Such a leader cannot exclude that a silent rollback lost an epoch which moved the neighbour's cells.
        """
        if not (start := self._find_cold_start(epoch)):
            return False
        deadline = self.get_earliest_decision(epoch - 1) - MAX_BATCH_DELAY_S
        is_reported = any(
            start <= number
            and read.completed_at < deadline
            and operator not in (read.result or {}).get("unverified", ())
            for number, read in self._shown_states[neighbour]
        )
        return not is_reported or not any(
            start <= number < epoch
            and report.in_force
            and neighbour not in report.result.get("unverified", ())
            for number, report in self.by_operator[operator].items()
        )

    def _find_cold_start(self, epoch: int) -> int:
        """A new leader skips epoch numbers. Without its log, any gap in the reads may be a cold start."""
        if self.decisions.has_epoch(epoch):
            return self.decisions.cold_starts[epoch]
        while self.by_epoch.get(epoch - 1):
            epoch -= 1
        return epoch if epoch > min(self.by_epoch, default=epoch) else 0

    @cached_property
    def _shown_states(self) -> dict[str, list[tuple[int, AssignmentRead]]]:
        """For each operator, each read of the latest epoch that gave channels, with that epoch."""
        states = defaultdict(list)
        for read, result in self.reads:
            if read.epoch is None and get_in_force(result):
                states[read.operator].append((result["epoch"], read))
        return states

    def _add_report(self, read: AssignmentRead, result: JsonObject, prefix: str) -> Iterator[Violation]:
        operator, epoch, in_force = read.operator, result["epoch"], get_in_force(result)
        if first := self.by_operator[operator].get(epoch):
            self.counts["repeated_result_count"] += 1
            if not _are_consistent(first.result, result):
                yield Violation("P2", f"{prefix} returned {result}, and an earlier one {first.result}")
            if first.saved or result["status"] == "pending":
                return
        versions, log = [], self.logs[operator]
        # A past epoch is also `incomplete` between the end of a refutation and the whole revision's commit.
        is_latest = read.epoch is None and "latest_epoch" not in result
        is_owner = result["status"] == "unsatisfiable" or (is_latest and is_refuted(result))
        for revision, held in (
            (in_force["revision"], in_force["held"]) if in_force else (None, {}),
            (result["revision"] if is_owner else None, {}),
        ):
            version = None if revision is None else log.find_variant(revision, held, read.completed_at)
            if revision is not None and version is None:
                yield Violation("P1", f"{prefix} covers revision {revision}, which was not written")
                return
            if held and version and not has_all_cells(version.document):
                yield Violation("P1", f"{prefix} holds a cell, but not every entry that names it")
                return
            versions.append(version)
        report = Report(result, versions[0], versions[1], read.invoked_at, read.completed_at)
        self.by_operator[operator][epoch] = self.by_epoch[epoch][operator] = report

    def find_last_solved(self, operator: str, epoch: float, until: float) -> Report | None:
        """Return the last report before `epoch`, or for it by `until`, whose epoch has its channels."""
        reports = self.by_operator[operator]
        epochs = [
            number
            for number, report in reports.items()
            if report.in_force and (number, report.completed_at) <= (epoch, until)
        ]
        return reports[max(epochs)] if epochs else None

    def is_recovering(self, operator: str, epoch: int, until: float) -> bool:
        """Return whether `operator` lost its disk, and had no later write in force before `epoch`."""
        solved = self.find_last_solved(operator, epoch, until)
        since = solved.in_force.invoked_at if solved and solved.in_force else -math.inf
        return self.logs[operator].has_lost_disk(since, until)

    @cached_property
    def _latest_reads(self) -> tuple[list[int], list[float]]:
        """The ascending epochs that were read as the latest, and the last start of a read up to each."""
        reads = sorted(
            (result["epoch"], read.invoked_at) for read, result in self.reads if read.epoch is None
        )
        return [epoch for epoch, _ in reads], list(accumulate((at for _, at in reads), max))

    def get_earliest_decision(self, epoch: int) -> float:
        """Return a time at which `epoch` had not been decided."""
        epochs, times = self._latest_reads
        return times[index - 1] if (index := bisect_left(epochs, epoch)) else -math.inf

    @cached_property
    def _first_reads(self) -> tuple[list[int], list[float]]:
        """The ascending epochs that were read, and the first end of a read of each or of a later one."""
        reads = sorted((result["epoch"], read.completed_at) for read, result in self.reads)
        return [epoch for epoch, _ in reads], list(accumulate((at for _, at in reversed(reads)), min))[::-1]

    def get_latest_decision(self, epoch: int) -> float:
        """Return a time at which `epoch`, which was read, had been decided."""
        epochs, times = self._first_reads
        return times[bisect_left(epochs, epoch)]

    def has_lost_registry(self, since: float, until: float) -> bool:
        return any(since <= at <= until for at in self._registry_loss_times)

    def may_be_undetected(self, operator: str, since: float, until: float) -> bool:
        """E2: return whether a store went back silently in that period, beside a registry that did too.

        A read of the latest epoch between the two faults shows that the first was repaired.
        """
        reads = self._shown_states[operator]
        return any(
            not any(
                min(lost_at, at) <= read.invoked_at and read.completed_at <= max(lost_at, at)
                for _, read in reads
            )
            for lost_at in self._silent_loss_times[operator]
            if since <= lost_at <= until
            for at in self._registry_loss_times
            if at <= until
        )

    def has_lost_both(self, operator: str, since: float, until: float) -> bool:
        """Only the operator's store and the registry know which revision was covered."""
        return self.logs[operator].has_lost_disk(since, until) and self.has_lost_registry(since, until)
