"""Bounds the document that an epoch has in force for an operator that was not read at that epoch."""

import math

from chanmesh.checkers.neighbours import remove_neighbours
from chanmesh.checkers.problem import JsonObject
from chanmesh.testing.history.index import HistoryIndex


def list_possible_documents(
    history: HistoryIndex, operator: str, epoch: int, decided_by: float
) -> list[JsonObject]:
    """Revisions in force never decrease, unless both the operator's disk and the registry are lost."""
    reports, decided_after = history.by_operator[operator], history.get_earliest_decision(epoch)
    if (report := reports.get(epoch)) and report.in_force:
        # After a loss, a link that no read has shown looks like a deferred one.
        is_unclear = report.deferred and history.has_lost_link(
            [operator, *report.deferred], report.completed_at
        )
        return [report.document or {}, *([report.in_force.document] if is_unclear else [])]
    earlier = {
        number: report.in_force.revision
        for number, report in reports.items()
        if number < epoch
        and report.in_force
        and not history.has_lost_both(operator, history.get_earliest_decision(number), decided_by)
    }
    later = {
        number: report.in_force.revision
        for number, report in reports.items()
        if number > epoch
        and report.in_force
        and not _may_have_restarted(history, operator, decided_after, report.completed_at)
    }
    lost_at, covered = _bound_lost_state(history, operator, epoch, decided_by)
    lowest, highest = max(earlier.values(), default=0), min(*later.values(), covered, math.inf)
    documents = [
        version.document
        for version in history.logs[operator].versions
        if lowest <= version.revision <= highest and version.invoked_at <= min(decided_by, lost_at)
    ]
    around = filter(None, (max(earlier, default=0), min(later, default=0)))
    deferred = {name for number in around for name in reports[number].deferred}
    return documents + [remove_neighbours(document, deferred) for document in documents if deferred]


def _may_have_restarted(history: HistoryIndex, operator: str, since: float, until: float) -> bool:
    """Return whether the revision numbers can have restarted, which takes the later of two losses."""
    return history.has_lost_both(operator, -math.inf, until) and (
        history.has_lost_registry(since, until) or history.logs[operator].has_lost_disk(since, until)
    )


def _bound_lost_state(
    history: HistoryIndex, operator: str, epoch: int, decided_by: float
) -> tuple[float, float]:
    """Return the latest time and the highest revision of a write that can be in force.

    If `operator` lacks channels in `epoch` or later, nothing has come into force since its disk was lost.
    """
    log, answers = history.logs[operator], history.epochs_without_channels[operator]
    answered_at = min((answer.at for number, answer in answers.items() if number >= epoch), default=-math.inf)
    lost_at = max((at for at in log.loss_times if at < answered_at), default=math.inf)
    decided_after = history.get_earliest_decision(epoch)
    revisions = [
        answer.revision
        for answer in answers.values()
        if lost_at < answer.at
        and not history.has_lost_registry(min(answer.at, decided_after), max(answer.at, decided_by))
        and not log.has_lost_disk(answered_at, answer.at)
    ]
    return lost_at, min(revisions, default=math.inf)
