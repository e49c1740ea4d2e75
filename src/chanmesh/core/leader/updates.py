"""Builds the updates that the leader owes, each from the state of the step that sends it."""

from collections.abc import Container, Iterator
from functools import cache

from chanmesh.core.leader.attempts import KEPT_VOTE_NUMBER
from chanmesh.core.leader.batch.table import BatchTable
from chanmesh.core.leader.detachment import list_detached_for
from chanmesh.core.leader.nightly import NightlyRun
from chanmesh.core.leader.tables import LeaderTables
from chanmesh.wire.control import Update


def iterate_updates(
    tables: LeaderTables, batches: BatchTable, nightly: NightlyRun | None, released: Container[str]
) -> Iterator[tuple[str, Update]]:
    """Yield one step's share of the updates. A recipient without a session gets none."""
    registry, sessions, attempts, proofs, changes, options, _ = tables
    header, version = registry.header, (registry.header.term, sessions.take_number())
    global_attempt, answer_delay_s = attempts.global_attempt, sessions.answer_delay_s
    announcer, announced_to_all = batches.create_announcer(), tuple(filter(None, [header.global_attempt]))

    @cache
    def read_history(epoch: int) -> tuple[tuple[tuple[int, int], ...], tuple[tuple[int, str], ...], bool]:
        """Return the verdicts and the resets after `epoch`, and whether this history lacks it."""
        verdicts = registry.timeline.list_changes_after(epoch)
        return verdicts, registry.list_resets_after(epoch), not registry.has_decided(epoch)

    for operator in sessions.take_recipients(options.max_step_update_count):
        if (session := sessions.sessions.get(operator)) is None:
            continue
        previous, session.sent_epoch = session.sent_epoch, header.epoch
        record, votes = registry.get_record(operator), attempts.get_votes(operator)
        if not session.sync.is_available and operator in registry.records:
            registry.update_record(operator, is_volatile=True)
        vote = votes.get(global_attempt) if global_attempt else None
        notice, announced = announcer.find_membership(operator)
        if initiated := attempts.list_initiated(operator):
            announced = (*(each.id for each in initiated if each.id.is_joint), *announced)
        verdicts, resets, is_diverged = read_history(previous)
        saved, saved_epoch = changes.get_last_saved(operator)
        update = Update(
            header.cluster_id,
            version,
            session.sync.boot_id,
            session.sync.sequence,
            session.id,
            header.epoch,
            previous,
            record.truncated_epoch,
            registry.logs.list_entries_after(operator, previous),
            record.state_epoch,
            record.in_force,
            record.refuted,
            saved,
            verdicts,
            resets,
            notice,
            tuple([each.number for each in votes.values()]) if votes else (),
            tuple(session.stale_votes),
            tuple(session.closures),
            announced + announced_to_all,
            proofs.list_notices(operator) if proofs.proofs else (),
            nightly.number if nightly is not None and operator not in nightly.answered else 0,
            record.stamp,
            list_detached_for(operator, global_attempt, registry) if global_attempt else (),
            vote.vote_id if vote is not None and vote.number == KEPT_VOTE_NUMBER else b"",
            recovery_state=registry.get_recovery_state(operator),
            is_diverged=is_diverged,
            stamp_epoch=record.stamp_epoch,
            saved_epoch=saved_epoch,
            has_record=not record.state_epoch or operator in registry.shared_records,
            is_certain=registry.is_certain(operator),
            certainty_epoch=registry.certainty_epoch,
            record=registry.shared_records.find_record(operator) if session.sync.requests_record else None,
            relaxed_revisions=attempts.relaxed_solutions.list_solved_revisions(operator),
            naming_peers=tuple(registry.list_members_naming(operator))
            if session.sync.requests_naming_peers and registry.neighbours.is_indexed
            else None,
            budget_stamp=record.budget_stamp,
            starts_cut_over=operator in released,
            expects_batch=batches.expects_batch,
            dropped=announcer.collect_dropped_peers(operator),
            answer_delay_s=answer_delay_s,
        )
        session.closures.clear()
        session.stale_votes.clear()
        yield operator, update
