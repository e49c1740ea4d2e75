"""Builds an agent's messages to the leader from its state, and orders them against its disk."""

from dataclasses import dataclass
from math import inf

from chanmesh.core.agent.attempt.table import AttemptTable
from chanmesh.core.agent.audit.auditor import Auditor
from chanmesh.core.agent.change import ChangeScheduler
from chanmesh.core.agent.context import AgentContext
from chanmesh.core.agent.leader_session import LeaderSession
from chanmesh.core.agent.recovery import StoreRecovery
from chanmesh.wire.control import ChangeState, LogEntry, Sync, Update


def _may_be_large(entry: LogEntry) -> bool:
    return bool(entry.link_updates or entry.exclusions or entry.verified_links or entry.unconfirmed)


@dataclass(eq=False)
class StateReporter:
    _context: AgentContext
    _session: LeaderSession
    _attempts: AttemptTable
    _auditor: Auditor
    _change: ChangeScheduler
    _recovery: StoreRecovery

    def __post_init__(self) -> None:
        self._durable_epoch = self._context.committed.header.applied_epoch
        self._log_ack_at = inf
        self._reported: object = None
        self._was_outside_band_plan = False
        self._reported_attempts: set[int] = set()
        self._sealed: object = (None, False)
        self._exclusions_sequence = 0
        """The first sync that has the present exclusions."""

    def on_update(self, update: Update, now: float) -> None:
        self._reported_attempts.difference_update(closure.attempt for closure in update.closures)
        if self._context.revisions.saved.number > max(update.saved.number, update.in_force.number):
            self._session.request_catch_up()  # The leader takes it only from a sync with the session's id.
        if any(map(_may_be_large, update.entries)):
            self._log_ack_at = min(self._log_ack_at, now + self._context.options.log_ack_delay_s)

    def detect_changes(self, is_available: bool) -> None:
        """Request a sync if the leader lacks something that it acts on."""
        context, auditor, header = self._context, self._auditor, self._context.committed.header
        reports = auditor.list_reports() if auditor.proofs else ()
        is_stopped = self._change.state in (ChangeState.BLOCKED, ChangeState.CANCELLED)
        state = (
            context.committed.restrictions.plan_version,
            self._was_outside_band_plan and header.state_epoch,
            (header.standing, context.revisions.saved, is_available, context.history.unbound_count),
            header.applied_epoch if self._recovery.is_report_due else None,
            header.state_epoch if context.committed.link_digests else None,
            (is_stopped and self._change.state, self._change.waiting_for),
            reports and (reports, header.refuted, header.state_epoch),
        )
        # The leader ignores the exclusions of a sync whose state an epoch has replaced.
        exclusions = auditor.sealer.exclusions
        if (sealed := (exclusions, exclusions is not None and header.state_epoch)) != self._sealed:
            self._exclusions_sequence = self._session.sequence + 1
            self._session.request_sync()
        self._sealed = sealed
        initiated = {each.number for each in self._attempts.list_ids() if context.operator in each.initiators}
        if state != self._reported or initiated != self._reported_attempts:
            self._reported, self._reported_attempts = state, initiated
            self._session.request_sync()

    def send_reports(self, now: float, is_available: bool) -> float:
        """Send the messages that are due. Return when to call again."""
        context, session, attempts = self._context, self._session, self._attempts.open
        transaction, header, output = context.transaction, context.committed.header, context.output
        if now >= self._log_ack_at:
            self._log_ack_at = inf
            transaction.require_sync(delays_report=True)
            session.request_sync()
        if transaction.delays_report:
            self._durable_epoch = header.applied_epoch
        if session.is_sync_due(now):
            # A sync may be a client's read, which waits for no vote and no row of the search.
            queue = output.synced_control_messages if transaction.delays_report else output.control_messages
            queue.append(self._build_sync(is_available))
        if attempts:
            queue = output.synced_control_messages if transaction.needs_sync else output.control_messages
            queue += session.collect_reports(attempts.values(), header.applied_epoch)
        if transaction.needs_sync:
            self._durable_epoch = header.applied_epoch  # The next step begins after the sync.
        is_pending = self._change.state is not ChangeState.COMMITTED or header.standing
        is_waiting = bool(is_pending or attempts or context.committed.candidates or self._auditor.proofs)
        has_only_global = len(attempts) == 1 and next(iter(attempts.values())).id.is_global
        retry_at = session.schedule_retry(now, is_waiting, self._attempts.is_held or has_only_global)
        return min(self._log_ack_at, retry_at)

    def _build_sync(self, is_available: bool) -> Sync:
        context, attempts, session = self._context, self._attempts, self._session
        header = context.committed.header
        votes = {each.vote.vote_id: each.vote.number for each in attempts.open.values() if each.vote}
        self._was_outside_band_plan = bool(context.committed.restrictions.find_withdrawn(header.values))
        stored = {} if session.is_answered else context.committed.candidates
        voted_peers = {peer for candidate in stored.values() for peer in candidate.links}
        is_sealing_answered = session.answered_sequence >= self._exclusions_sequence
        is_published = is_sealing_answered and header.refuted == context.revisions.saved
        return Sync(
            session.boot_id,
            session.take_sequence(each for each in context.committed.candidates if each not in votes),
            header.cluster_id,
            header.applied_epoch,
            self._durable_epoch,
            header.state_epoch,
            context.revisions.saved,
            self._change.state,
            self._change.waiting_for,
            is_available,
            header.standing,
            session.is_following,
            attempts.list_ids(),
            context.vote_count,
            tuple(votes.values()),
            self._auditor.list_reports() if self._auditor.proofs else (),
            None if is_published else self._auditor.sealer.exclusions,
            context.committed.restrictions.plan_version,
            self._was_outside_band_plan,
            tuple(stored),
            summary=self._recovery.build_summary(),
            link_digests=context.committed.link_digests.copy(),
            unbound_count=context.history.unbound_count,
            session_id=session.id,
            voted_peers=tuple(sorted(voted_peers)) if session.id and not session.is_answered else None,
            gap_id=header.gap_id if self._recovery.is_report_due else b"",
        )
