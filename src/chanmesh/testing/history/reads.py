"""Checks what each reply owes to earlier writes and replies (P2, P4, P12), and the answers to what-ifs."""

import math
from bisect import bisect_left, bisect_right
from collections.abc import Iterator
from functools import cache
from itertools import accumulate, chain, groupby, pairwise

from chanmesh.checkers.neighbours import list_named_neighbours
from chanmesh.checkers.refuted import get_in_force
from chanmesh.testing.history.format import (
    AssignmentRead,
    DocumentRead,
    Frozen,
    Violation,
    WhatIf,
)
from chanmesh.testing.history.index import HistoryIndex


def check_durability(history: HistoryIndex) -> Iterator[Violation]:
    for log in history.logs.values():
        yield from log.violations
    for event in history.events:
        if isinstance(event, DocumentRead) and event.outcome == "ok":
            yield from history.logs[event.operator].check_document_read(event)
    for read, result in history.reads:
        if read.epoch is None:
            yield from history.logs[read.operator].check_latest_read(read, result)


def check_lost_saves(history: HistoryIndex) -> Iterator[Violation]:
    """A store that lacks a save which a leader has heard of gives no result, until it has a new document.

    A read that began after the acknowledgement shows that a leader has heard of the save (exclusion E1).
    """
    heard: dict[str, tuple[int, float]] = {}
    for read, result in history.reads:
        operator, log = read.operator, history.logs[read.operator]
        if read.epoch is not None or not log.loss_times:
            continue
        expected, heard_at = heard.get(operator, (0, read.invoked_at))
        revision: int = result.get("saved_revision") or result["revision"]
        version = log.find_version(revision, read.completed_at)
        is_new = version is not None and version.invoked_at > heard_at
        if revision < expected and heard_at < read.invoked_at and not is_new:
            if history.may_be_undetected(operator, heard_at, read.completed_at):
                history.counts["excluded_rollback_count"] += 1
            else:
                yield Violation(
                    "P4",
                    f"{operator}: the read at {read.invoked_at:.3f} s has revision {revision}, so "
                    f"revision {expected} has vanished unnoticed",
                )
        elif acknowledged := log.get_acknowledged_revision(read.invoked_at, read.completed_at):
            heard[operator] = (acknowledged, read.completed_at)


def check_freezes(history: HistoryIndex) -> Iterator[Violation]:
    """Only a member whose store was replaced is frozen."""
    for event in history.events:
        if isinstance(event, Frozen) and not history.logs[event.operator].has_lost_disk(-math.inf, event.at):
            yield Violation(
                "P6", f"{event.operator} was frozen at {event.at:.3f} s, although its store was intact"
            )


def check_real_time_order(history: HistoryIndex) -> Iterator[Violation]:
    """A read of the latest epoch returns at least every epoch that any agent reported before it began."""
    completion_times = [read.completed_at for read, _ in history.reads]
    highest = list(accumulate(((result["epoch"], read.operator) for read, result in history.reads), max))
    for read, result in history.reads:
        index = bisect_left(completion_times, read.invoked_at)
        if read.epoch is None and index and result["epoch"] < highest[index - 1][0]:
            epoch, operator = highest[index - 1]
            yield Violation(
                "P2",
                f"{read.operator}: the read at {read.invoked_at:.3f} s has epoch {result['epoch']} as "
                f"the latest, but {operator} had already reported epoch {epoch}",
            )


def check_covered_revisions(history: HistoryIndex) -> Iterator[Violation]:
    """The revision in force never decreases, whichever one disk was lost."""
    for operator, reports in history.by_operator.items():
        versions = {epoch: report.in_force for epoch, report in reports.items() if report.in_force}
        for (epoch, earlier), (later_epoch, later) in pairwise(sorted(versions.items())):
            if later.revision >= earlier.revision:
                continue
            if history.has_lost_both(operator, earlier.invoked_at, reports[later_epoch].completed_at):
                history.counts["forgotten_revision_count"] += 1
            else:
                yield Violation(
                    "P4",
                    f"{operator}: epoch {later_epoch} covers revision {later.revision}, but epoch "
                    f"{epoch} covered revision {earlier.revision}",
                )


def check_retained_channels(history: HistoryIndex) -> Iterator[Violation]:
    """Only a lost disk excuses missing channels, until a later revision is in force."""
    for read, result in history.reads:
        operator, epoch, until = read.operator, result["epoch"], read.completed_at
        prefix = f"{operator}: the read at {read.invoked_at:.3f} s"
        in_force = get_in_force(result)
        if in_force and result["revision"] < in_force["revision"]:
            yield Violation("P12", f"{prefix} has an in_force that its epoch lacks")
        elif (
            in_force is None
            and (solved := history.find_last_solved(operator, epoch, until))
            and not history.is_recovering(operator, epoch, until)
        ):
            yield Violation("P12", f"{prefix} has no in_force, but epoch {solved.result['epoch']} was solved")
        report = history.by_operator[operator].get(epoch)
        version = report.in_force if report else None
        for neighbour in set(result.get("unverified", ())) - (report.deferred if report else set()):
            if not (
                history.has_lost_link((operator, neighbour), until)
                or history.may_be_unreported(operator, neighbour, epoch)
                or (
                    history.is_deferred_by(operator, neighbour, epoch)
                    and (version is None or neighbour in list_named_neighbours(version.document))
                )
            ):
                yield Violation("P1", f"{prefix} has {neighbour!r} unverified, but neither lost its disk")


def check_retained_results(history: HistoryIndex) -> Iterator[Violation]:
    """A reported epoch stays readable, unless the disk was lost."""
    for read in history.events:
        if not isinstance(read, AssignmentRead) or read.outcome != "refused":
            continue
        report = history.by_operator[read.operator].get(read.epoch or 0)
        if (
            report
            and report.saved
            and report.completed_at < read.invoked_at
            and not history.logs[read.operator].has_lost_disk(report.invoked_at, read.completed_at)
        ):
            yield Violation(
                "P2",
                f"{read.operator}: the read at {read.invoked_at:.3f} s was refused ({read.error}), but "
                f"epoch {read.epoch} was reported at {report.completed_at:.3f} s",
            )


def check_feeds(history: HistoryIndex) -> Iterator[Violation]:
    """Between the epoch that a client has seen and the feed's reply, the channels change at most once."""
    list_epochs = cache(lambda operator: sorted(history.by_operator[operator]))
    for read, result in history.reads:
        if not read.after or history.is_recovering(read.operator, read.after, read.completed_at):
            continue
        history.counts["checked_feed_count"] += 1
        epochs = list_epochs(read.operator)
        epochs = epochs[bisect_left(epochs, read.after) : bisect_right(epochs, result["epoch"])]
        answers = (get_in_force(history.by_operator[read.operator][epoch].result) for epoch in epochs)
        states = [channels for channels, _ in groupby(each["assignment"] for each in answers if each)]
        if len(states) > 2:
            yield Violation(
                "P2",
                f"{read.operator}: the feed after epoch {read.after} continued with epoch "
                f"{result['epoch']}, and skipped the channels {states[1]}",
            )


def check_what_ifs(history: HistoryIndex) -> Iterator[Violation]:
    """A what-if applies to the saved document, so a refutation that omits the new cell may be of that."""
    for event in history.events:
        if not isinstance(event, WhatIf) or event.result is None:
            continue
        ((name, cell),), status = event.patch["cells"].items(), event.result["status"]
        history.counts[f"what_if_{status}_count"] += 1
        prefix = f"{event.operator}: the what-if at {event.invoked_at:.3f} s is {status!r}"
        if status == "unsatisfiable":
            if event.is_satisfiable and name in event.result["explanation"]["cells"]:
                yield Violation("P3", f"{prefix}, but {event.patch} has a solution")
        elif status != "undecided":
            if event.result["assignment"].get(name) not in cell["channels"]:
                yield Violation("P1", f"{prefix}, but {name!r} has no channel of {cell['channels']}")
            requested = (each["constraints"] for each in event.result.get("requests", {}).values())
            if not event.is_satisfiable and name not in chain(event.result.get("unbound", ()), *requested):
                yield Violation("P1", f"{prefix}, but {event.patch} has no solution")
