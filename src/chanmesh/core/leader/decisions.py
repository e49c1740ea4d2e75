"""Takes the agents' messages about attempts, and commits, refutes or aborts each attempt."""

from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from math import inf

from chanmesh.core.leader.attempts import KEPT_VOTE_NUMBER, OpenAttempt, is_withdrawn
from chanmesh.core.leader.commit import CommitRule
from chanmesh.core.leader.recovery import RegistryRecovery
from chanmesh.core.leader.reservations import find_delay, list_conflicting, record_conflict
from chanmesh.core.leader.tables import LeaderTables
from chanmesh.core.leader.updates import UpdateQueue
from chanmesh.core.options import LeaderOptions
from chanmesh.wire.control import Abort, Closure, Outcome, Progress, ProofReport, Sync, Vote
from chanmesh.wire.peer import AttemptId, AttemptKind

BACKLOG_REPORT_DURATION_S = 25.0
"""Over two intervals between an agent's progress reports."""


@dataclass(eq=False)
class AttemptDecider:
    _tables: LeaderTables
    _updates: UpdateQueue
    _recovery: RegistryRecovery
    _options: LeaderOptions
    _counters: Counter[str]

    def __post_init__(self) -> None:
        self._registry, self._sessions, self._attempts, self._proofs, self._changes = self._tables
        self._rule = CommitRule(self._registry)
        self._undecided: dict[OpenAttempt, None] = {}
        """The attempts that may be ready to commit."""
        self.closed: list[tuple[OpenAttempt, Closure]] = []
        """The attempts that this step has closed."""

    def handle_sync(self, operator: str, sync: Sync, is_new_session: bool, now: float) -> None:
        attempts = self._attempts
        if is_new_session:
            attempts.end_session(operator, sync.stored_votes)
        attempts.withdraw_votes(operator, sync)
        for attempt_id in sync.attempts:
            self._find_attempt(operator, attempt_id, now)
        for abandoned in attempts.confirm_attempts(operator, sync, now):
            self.close_attempt(abandoned, Outcome.ABORTED)
        self._undecided.update(dict.fromkeys(attempts.get_votes(operator)))
        for report in sync.proofs:
            if report.attempt in attempts.open:
                self._handle_audit(attempts.open[report.attempt], operator, report)

    def handle_disconnection(self, operator: str, now: float) -> None:
        self._attempts.end_session(operator, None)
        self._attempts.confirm_attempts(operator, None, now)

    def handle_message(self, operator: str, message: Vote | Progress | Abort, now: float) -> None:
        attempt = self._find_attempt(operator, message.attempt, now)
        if attempt is None or operator in attempt.detached:
            return
        if isinstance(message, Vote):
            session = self._sessions.sessions[operator]
            if message.session_id != session.id:
                self._updates.add_recipients((operator,))
            elif not is_withdrawn(message, session.sync):
                self._attempts.add_vote(attempt, operator, message, session.sync, now)
                self._undecided[attempt] = None
                if self._registry.header.base_epoch:
                    # The directory calls a name that it has never heard of absent, but it may be unreported.
                    self._sessions.republish(name for name, link in message.links.items() if link.skip_reason)
        elif isinstance(message, Progress):
            # Neither an agent that waits, nor one that searches on beside an audit, postpones the timeout.
            if not message.waiting_for and (message.is_auditing or not attempt.audit.digests):
                attempt.active_at = attempt.progress[operator] = now
            (attempt.conflicted.add if message.has_conflict else attempt.conflicted.discard)(operator)
            if message.is_behind:
                attempt.busy_until[operator] = now + BACKLOG_REPORT_DURATION_S
            if message.waiting_for and attempt.id.is_global:
                busy_until = attempt.busy_until
                attempt.detach_requests += [
                    name for name in message.waiting_for if now >= busy_until.get(name, now)
                ]
                self._updates.add_recipients((operator,))
        elif attempt.id.is_global:
            attempt.detach_requests.append(operator)
        else:
            self._counters["blocked_count" if message.waiting_for else "retry_count"] += 1
            outcome = Outcome.YIELDED if message.is_yield else Outcome.ABORTED
            self.close_attempt(attempt, outcome, message.waiting_for)

    def start_attempt(
        self, kind: AttemptKind, members: Sequence[str], retry_count: int, now: float
    ) -> OpenAttempt:
        """Open an attempt that no single agent can start, and tell `members` to join it."""
        is_global = kind is AttemptKind.COLD
        number, initiators = self._attempts.draw_number(), () if is_global else tuple(members)
        attempt_id = AttemptId(self._registry.header.cluster_id, number, kind, initiators, retry_count)
        (self._updates.add_broadcast if is_global else self._updates.add_recipients)(members)
        return self._attempts.open_attempt(attempt_id, members, now)

    def excuse_voter(self, attempt: OpenAttempt, operator: str) -> None:
        """Let a global attempt commit without the vote of `operator`."""
        attempt.missing.pop(operator, None)
        attempt.conflicted.discard(operator)
        self._undecided[attempt] = None

    def _find_attempt(self, operator: str, attempt_id: AttemptId, now: float) -> OpenAttempt | None:
        """Return the attempt that `operator` takes part in, or tell `operator` that it is over."""
        attempt, header = self._attempts.open.get(attempt_id.number), self._registry.header
        if attempt is None:
            closure = self._attempts.closures.get(attempt_id.number)
            may_open = attempt_id.cluster_id == header.cluster_id and not attempt_id.is_global
            if closure or header.is_held or not may_open:
                self._updates.add_closure(operator, closure or Closure(attempt_id.number, Outcome.ABORTED))
                return None
            attempt = self._attempts.open_attempt(attempt_id, attempt_id.initiators, now)
        elif attempt.id != attempt_id:
            self._counters["bad_message_count"] += 1
            return None
        attempt.listeners[operator] = None
        return attempt

    def _handle_audit(self, attempt: OpenAttempt, operator: str, report: ProofReport) -> None:
        audit, proofs = attempt.audit, self._proofs
        if not audit.add_report(operator, report):
            return
        if audit.failed_at is not None:
            self._counters["failed_audit_count"] += 1
            self.close_attempt(attempt, Outcome.ABORTED)
        elif attempt.id.kind is AttemptKind.WHAT_IF:
            self._counters["proof_count"] += 1
            self.close_attempt(attempt, Outcome.REFUTED, proofs.list_relaxations(attempt.id, audit.digests))
        elif proofs.add_proof(attempt.id, audit.digests, audit.depth):
            self._counters["proof_count"] += 1
            self.close_attempt(attempt, Outcome.REFUTED)
        else:
            self._counters["outdated_proof_count"] += 1
            self.close_attempt(attempt, Outcome.ABORTED)
            proof = proofs.build_proof(attempt.id, audit.digests, 0)
            for name, peers in self._recovery.select_suspensions(proof).items():
                self._counters["contradiction_count"] += 1
                closure = Closure(attempt.id.number, Outcome.ABORTED, contradicting=peers)
                self._updates.add_closure(name, closure)

    def close_attempt(
        self,
        attempt: OpenAttempt,
        outcome: Outcome,
        waiting_for: tuple[str, ...] = (),
        retuned_count: int = 0,
    ) -> None:
        closure = Closure(attempt.id.number, outcome, waiting_for, retuned_count)
        self._attempts.close_attempt(attempt, closure)
        self._undecided.pop(attempt, None)
        self.closed.append((attempt, closure))
        for operator in attempt.listeners:
            self._updates.add_closure(operator, closure)

    def expire_attempts(self, now: float) -> None:
        for attempt in list(self._attempts.open.values()):
            if now >= self._attempts.get_deadline(attempt):
                has_owner = attempt.confirmed or attempt.id.is_global
                self._counters["stall_count" if has_owner else "orphan_count"] += 1
                self.close_attempt(attempt, Outcome.ABORTED)

    def commit_attempts(self, now: float) -> float:
        """Commit every ready attempt, oldest first. Return when the delay of another one ends."""
        if now < (deadline := self._sessions.commit_delay_deadline or now):
            return deadline
        undecided, self._undecided = self._undecided, {}
        wake_at = inf
        for attempt in sorted(undecided, key=lambda each: each.opened_at):
            votes = attempt.find_closed_set()
            if not votes or not self._rule.is_balanced(votes):
                continue
            if waiting_for := max(vote.waiting_for for vote in votes.values()):
                self.close_attempt(attempt, Outcome.ABORTED, waiting_for)
            if waiting_for or not self._is_current(attempt, votes, now):
                continue
            if attempt.id.kind is AttemptKind.WHAT_IF:
                others = [vote for name, vote in votes.items() if name not in attempt.id.initiators]
                self.close_attempt(attempt, Outcome.SOLVED, (), sum(vote.is_locking for vote in others))
                continue
            conflicting = list_conflicting(self._attempts, attempt, votes)
            if (delayed_until := find_delay(attempt, conflicting, now)) is not None:
                self._undecided[attempt] = None
                wake_at = min(wake_at, delayed_until)
                continue
            self._commit_attempt(attempt, votes, now)
            for other in [each for each in conflicting if each.is_settled]:
                self._counters["reservation_count"] += record_conflict(other, self._options, now)
        return wake_at

    def _is_current(self, attempt: OpenAttempt, votes: Mapping[str, Vote], now: float) -> bool:
        sessions, plan_version = self._sessions.sessions, self._sessions.band_plan_version
        syncs = {
            name: attempt.vote_syncs[name] if vote.number == KEPT_VOTE_NUMBER else sessions[name].sync
            for name, vote in votes.items()
        }
        stale = [
            name
            for name, vote in votes.items()
            if self._rule.is_stale(name, vote)
            or (vote.number == KEPT_VOTE_NUMBER and syncs[name].band_plan_version < plan_version)
        ]
        for operator in stale:
            self._counters["stale_vote_count"] += 1
            self._updates.add_recipients((operator,))
            if votes[operator].number == KEPT_VOTE_NUMBER:
                self._attempts.withdraw_vote(attempt, operator)
            else:
                sessions[operator].stale_votes.append(votes[operator].number)
        if stale:
            self._counters["reservation_count"] += record_conflict(attempt, self._options, now)
            return False
        # The sync that names a revision also reports which proofs that revision invalidates.
        return all(
            vote.revision.number <= syncs[operator].saved.number
            and syncs[operator].band_plan_version >= plan_version
            and self._rule.is_admissible(operator, vote)
            for operator, vote in votes.items()
        )

    def _commit_attempt(self, attempt: OpenAttempt, votes: Mapping[str, Vote], now: float) -> None:
        locking = [operator for operator, vote in votes.items() if vote.is_locking]
        for operator in locking:
            self._changes.on_committed(operator, votes[operator].revision)
        self._rule.commit_votes(votes)
        self._sessions.republish(locking)
        if self._proofs.proofs:
            for operator in filter(self._sessions.sessions.__contains__, locking):
                self._proofs.update_roles(operator)
        epoch = self._registry.open_epoch()
        if attempt.id.is_global:
            epoch.kind = "cold"
            epoch.unanswered = tuple(sorted(self._registry.records.keys() - votes.keys()))
        epoch.initiator_count += len(attempt.id.initiators or votes)
        epoch.voter_count += len(votes)
        epoch.duration_s = max(epoch.duration_s, now - attempt.opened_at)
        self._counters["commit_count"] += 1
        self.close_attempt(attempt, Outcome.SOLVED)
