"""Bounds the document that an epoch has in force for an operator that was not read at that epoch."""

import math

from chanmesh.checkers.neighbours import remove_neighbours
from chanmesh.checkers.problem import JsonObject
from chanmesh.testing.history.documents import Version
from chanmesh.testing.history.index import HistoryIndex


def list_possible_documents(
    history: HistoryIndex, operator: str, epoch: int, decided_by: float
) -> list[JsonObject]:
    """A recorded decision selects one of the documents that the reads allow. It never adds another."""
    decided = history.decisions.find_in_force(operator, epoch)
    if history.decisions.has_epoch(epoch) and decided is None:
        return []
    if (report := history.by_operator[operator].get(epoch)) and report.in_force:
        # After a loss, a link that no read has shown looks like a deferred one.
        is_unclear = report.deferred and history.has_lost_link(
            [operator, *report.deferred], report.completed_at
        )
        if decided:
            deferred = {*decided.deferred, *(() if is_unclear else report.deferred)}
            return [remove_neighbours(report.in_force.document, deferred)]
        return [report.document or {}, *([report.in_force.document] if is_unclear else [])]
    versions, deferred = _bound_versions(history, operator, epoch, decided_by)
    if decided and decided.variant:
        # Each entry has the version of one of these revisions, which bounds the document from both sides.
        shown = history.find_variant(operator, decided)
        versions = [shown] if shown else [each for each in versions if each.revision <= decided.revision]
        return [remove_neighbours(each.document, decided.deferred) for each in versions]
    if decided:
        version = history.find_decided_version(operator, decided)
        return [remove_neighbours(each.document, decided.deferred) for each in versions if each is version]
    documents = [version.document for version in versions]
    return documents + [remove_neighbours(document, deferred) for document in documents if deferred]


def _bound_versions(
    history: HistoryIndex, operator: str, epoch: int, decided_by: float
) -> tuple[list[Version], set[str]]:
    """Return the versions that the reads around `epoch` allow, and the neighbours that they may defer.

    An entry in force never returns to an earlier version, unless both the disk and the registry are lost.
    """
    reports, decided_after = history.by_operator[operator], history.get_earliest_decision(epoch)
    earlier = {
        number: report.oldest_revision
        for number, report in reports.items()
        if number < epoch
        and report.in_force
        and not history.has_lost_both(operator, history.get_earliest_decision(number), decided_by)
    }
    # A lost registry loses the commits that `operator` had not applied. Only a decision can show one.
    has_decision = history.decisions.has_epoch(epoch)
    later = {
        number: report.in_force.revision
        for number, report in reports.items()
        if number > epoch
        and report.in_force
        and not _may_have_restarted(history, operator, decided_after, report.completed_at)
        and not (has_decision and history.has_lost_registry(decided_after, report.completed_at))
    }
    lost_at, covered = _bound_lost_state(history, operator, epoch, decided_by)
    lowest, highest = max(earlier.values(), default=0), min(*later.values(), covered, math.inf)
    versions = [
        version
        for version in history.logs[operator].versions
        if lowest <= version.revision <= highest and version.invoked_at <= min(decided_by, lost_at)
    ]
    around = filter(None, (max(earlier, default=0), min(later, default=0)))
    return versions, {name for number in around for name in reports[number].deferred}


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
