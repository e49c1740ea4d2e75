"""Locks and the band plan: what they add to the documents of an epoch, and that they hold at once (P12)."""

from collections.abc import Iterator
from itertools import pairwise

from chanmesh.checkers.problem import JsonObject, merge_patch
from chanmesh.testing.history.candidates import list_possible_documents
from chanmesh.testing.history.documents import Version
from chanmesh.testing.history.epochs import Report
from chanmesh.testing.history.format import Violation
from chanmesh.testing.history.index import HistoryIndex
from chanmesh.testing.history.protection import get_channels


def remove_withdrawn(history: HistoryIndex, document: JsonObject, decided_by: float) -> JsonObject:
    withdrawn = {each.channel for each in history.withdrawals if each.invoked_at <= decided_by}
    cells = {
        name: {"channels": [channel for channel in cell["channels"] if channel not in withdrawn]}
        for name, cell in (document["cells"].items() if withdrawn else ())
        if not withdrawn.isdisjoint(cell["channels"])
    }
    return merge_patch(document, {"cells": cells}) if cells else document


def list_restricted_documents(
    history: HistoryIndex, operator: str, epoch: int, decided_by: float
) -> list[JsonObject]:
    """Return the possible documents in force, with the band plan and the saved locks on channels in force.

    The leader hears late of a lifted lock, so each earlier one counts until the final nightly run.
    """
    report, versions = history.by_operator[operator].get(epoch), history.logs[operator].versions
    channels = get_channels(report)
    locks = {
        name: {"locked": channel}
        for version in (versions[-1:] if epoch >= history.final_epoch else versions[1:])
        if version.invoked_at <= decided_by
        and not (report and report.in_force and version.revision <= report.oldest_revision)
        for name, channel in _get_locks(version).items()
        if channels.get(name, channel) == channel
        and (report or not _has_left_channel(history, operator, epoch, version, name))
    }
    documents = list_possible_documents(history, operator, epoch, decided_by)
    if locks:
        documents = [
            merge_patch(
                document, {"cells": {name: locks[name] for name in locks.keys() & document["cells"].keys()}}
            )
            for document in documents
        ]
    return [remove_withdrawn(history, document, decided_by) for document in documents]


def _has_left_channel(history: HistoryIndex, operator: str, epoch: int, version: Version, cell: str) -> bool:
    """Return whether the results around `epoch`, both read after `version`, have `cell` off its lock."""
    reports = history.by_operator[operator]
    earlier = max((each for each in reports if each < epoch), default=0)
    later = min((each for each in reports if each > epoch), default=earlier)
    channel = version.document["cells"][cell]["locked"]
    return (
        earlier in reports
        and reports[earlier].completed_at > version.invoked_at
        and all(get_channels(reports[each]).get(cell, channel) != channel for each in (earlier, later))
    )


def _get_locks(version: Version) -> dict[str, int]:
    return {name: cell["locked"] for name, cell in version.document["cells"].items() if "locked" in cell}


def check_restrictions(history: HistoryIndex) -> Iterator[Violation]:
    for operator, reports in list(history.by_operator.items()):
        told = [report for _, report in sorted(reports.items()) if report.in_force]
        for report in reports.values():
            yield from _check_outside_cells(history, operator, report)
        for earlier, later in pairwise(told):
            old, new, epoch = get_channels(earlier), get_channels(later), later.result["epoch"]
            moved_after = history.get_earliest_decision(earlier.result["epoch"] + 1)
            for cell, channel in new.items() - old.items():
                prefix = f"{operator}: epoch {epoch} has {cell!r} on channel {channel}"
                if any(
                    each.channel == channel and each.completed_at < moved_after
                    for each in history.withdrawals
                ):
                    yield Violation("P12", f"{prefix}, which the band plan had withdrawn")
                if cell in old and _is_locked(
                    history, operator, cell, old[cell], (moved_after, later.completed_at)
                ):
                    yield Violation("P12", f"{prefix}, although it was locked on {old[cell]}")


def _check_outside_cells(history: HistoryIndex, operator: str, report: Report) -> Iterator[Violation]:
    """Only a cell on a withdrawn channel is listed, and from the final nightly run on each such cell is."""
    withdrawn = {each.channel for each in history.withdrawals if each.invoked_at <= report.completed_at}
    expected = {cell for cell, channel in get_channels(report).items() if channel in withdrawn}
    listed, epoch = set(report.result.get("outside_band_plan", ())), report.result["epoch"]
    if listed - expected or (listed != expected and epoch > history.final_epoch):
        yield Violation(
            "P1",
            f"{operator}: epoch {epoch} lists {sorted(listed)} as outside the band plan; "
            f"expected {sorted(expected)}",
        )


def _is_locked(
    history: HistoryIndex, operator: str, cell: str, channel: int, times: tuple[float, float]
) -> bool:
    """Return whether an acknowledged lock stood throughout `times`."""
    log = history.logs[operator]
    revision = log.get_acknowledged_revision(*times)
    first = log.find_version(revision, times[0]) if revision else None
    return first is not None and all(
        version.document["cells"].get(cell, {}).get("locked") == channel
        for version in log.versions
        if first.invoked_at <= version.invoked_at <= times[1] and version.revision >= revision
    )
