"""Checks that an operator's channels stay protected in the epochs for which it has lost its results (P12)."""

import math
from bisect import bisect_right
from collections.abc import Iterator

from chanmesh.checkers.neighbours import list_named_neighbours
from chanmesh.checkers.problem import JsonObject, build_problem
from chanmesh.checkers.refuted import get_in_force
from chanmesh.checkers.verify import check_relations
from chanmesh.testing.history.candidates import list_possible_documents
from chanmesh.testing.history.documents import Version
from chanmesh.testing.history.epochs import Report
from chanmesh.testing.history.format import Fault, StoredVote, Violation
from chanmesh.testing.history.index import HistoryIndex
from chanmesh.testing.history.refutations import intersect_documents


def check_protection(history: HistoryIndex) -> Iterator[Violation]:
    epochs = sorted(history.by_epoch)
    for operator, reports in list(history.by_operator.items()):
        told = [report for _, report in sorted(reports.items()) if report.in_force]
        for earlier, later in zip(told, [*told[1:], None], strict=False):
            first, last = earlier.result["epoch"], later.result["epoch"] if later else math.inf
            since, until = history.get_earliest_decision(first), later.completed_at if later else math.inf
            if history.has_lost_registry(since, until) or history.logs[operator].has_lost_disk(since, until):
                for epoch in epochs[bisect_right(epochs, first) : bisect_right(epochs, last - 1)]:
                    yield from _check_neighbours(history, epoch, operator, earlier, later)


def get_channels(report: Report | None) -> JsonObject:
    in_force = report and get_in_force(report.result)
    return dict(in_force["assignment"]) if in_force else {}


def list_lost_votes(
    history: HistoryIndex, operator: str, report: Report | None
) -> list[tuple[StoredVote, Version]]:
    """Return the votes that were lost with a store after `report`, each with its version."""
    return [
        (vote, version)
        for event in history.events
        if isinstance(event, Fault) and (report is None or event.at >= report.invoked_at)
        for vote in event.votes.get(operator, ())
        if (version := history.logs[operator].find_version(vote.revision, event.at))
    ]


def _list_unheard_moves(
    history: HistoryIndex, epoch: int, operator: str, earlier: Report
) -> list[JsonObject]:
    """Return the channels of the lost votes that an epoch after `earlier`, and up to `epoch`, committed."""
    return [
        vote.channels
        for vote, _ in list_lost_votes(history, operator, earlier)
        if (decision := history.decisions.vote_decisions.get(vote.identifier))
        and earlier.result["epoch"] < decision.epoch <= epoch
    ]


def _list_held_channels(
    history: HistoryIndex, epoch: int, operator: str, earlier: Report, later: Report | None
) -> JsonObject:
    """Return the channels of `earlier` that `operator` is known to have in `epoch`.

    Either `epoch` follows the loss and it has them again in `later`, or its lost disk held them
    last and it has had no channels since.
    """
    channels, last = get_channels(earlier), later.result["epoch"] if later else math.inf
    if history.is_last_before_loss(operator, earlier) and any(
        epoch <= number < last for number in history.epochs_without_channels[operator]
    ):
        return channels
    # An epoch from before the loss may have moved cells that the loss then took back.
    since, until = (
        history.get_earliest_decision(earlier.result["epoch"]),
        history.get_earliest_decision(epoch),
    )
    if not (history.has_lost_registry(since, until) or history.logs[operator].has_lost_disk(since, until)):
        return {}
    later_channels = get_channels(later)
    return {cell: channel for cell, channel in channels.items() if later_channels.get(cell) == channel}


def _check_neighbours(
    history: HistoryIndex, epoch: int, operator: str, earlier: Report, later: Report | None
) -> Iterator[Violation]:
    reports = history.by_epoch[epoch]
    neighbours = [
        name
        for name in list_named_neighbours(earlier.document or {}) & reports.keys()
        if reports[name].in_force and operator not in reports[name].result.get("unverified", ())
    ]
    if not neighbours or not (channels := _list_held_channels(history, epoch, operator, earlier, later)):
        return
    decided_by = history.get_latest_decision(epoch)
    candidates = list_possible_documents(history, operator, epoch, decided_by)
    document = intersect_documents([earlier.document or {}, *candidates])
    assignments = {name: get_channels(reports[name]) for name in neighbours}
    problem = build_problem(
        [document | {"rules": {}}, *(reports[name].document or {} for name in neighbours)]
    )
    problem.relations[:] = [
        relation
        for relation in problem.relations
        if any(problem.cells[each][0] == operator for each in relation.cells)
    ]
    history.counts["protected_relation_count"] += len(problem.relations)

    def list_conflicts(held: JsonObject) -> list[str]:
        values = [(held if name == operator else assignments[name]).get(cell) for name, cell in problem.cells]
        return list(check_relations(problem, values))

    # A committed move that its agent never heard of counts as made.
    if all(map(list_conflicts, _list_unheard_moves(history, epoch, operator, earlier))):
        for message in list_conflicts(channels):
            yield Violation(
                "P12", f"epoch {epoch} does not protect the channels that {operator} was told: {message}"
            )
