"""Runs an agent's audits: of the latest epoch's refutation, and of the open attempt's prior refutation.

A prior refutation was derived in earlier attempts, whose problems may differ from the open one. Every step
is therefore checked against the open attempt's revisions and current links before the leader decides on it.
That alone makes reuse sound: nobody has to track which change invalidates which nogood.
"""

from collections import Counter

from chanmesh.core.agent.attempt_rows import AttemptRows
from chanmesh.core.agent.audit import Audit
from chanmesh.core.agent.audit_scope import AuditScope, DecidedScope, collect_declarations
from chanmesh.core.agent.committed import CommittedState
from chanmesh.core.agent.explanation import add_involved_entries
from chanmesh.core.agent.participation import Participation
from chanmesh.core.io import AgentOutput
from chanmesh.errors import EpochUnavailableError
from chanmesh.model.explanation import Explanation
from chanmesh.protocol.control import PRIOR_ROUND, RefutationRecord, Update
from chanmesh.protocol.peer import AttemptId, TraceMessage

MAX_WAITING_MESSAGES = 10_000


class Auditor:
    def __init__(
        self, operator: str, committed: CommittedState, rows: AttemptRows, counters: Counter[str]
    ) -> None:
        self._operator = operator
        self._committed = committed
        self._rows = rows
        self._counters = counters
        self._decided: tuple[Audit, DecidedScope] | None = None
        self._prior: Audit | None = None
        self._messages: list[tuple[str, TraceMessage]] = []
        self._needs_sync = False

    def receive(self, sender: str, message: TraceMessage) -> None:
        if len(self._messages) < MAX_WAITING_MESSAGES:
            self._messages.append((sender, message))
            self._needs_sync = self._needs_sync or not self._find_audit(message)

    def _find_audit(self, message: TraceMessage) -> Audit | None:
        decided = self._decided[0] if self._decided else None
        audit = self._prior if message.round == PRIOR_ROUND else decided
        return audit if audit is not None and audit.refutation.attempt == message.attempt else None

    def take_sync_request(self) -> bool:
        """Return whether a peer has named a refutation that this agent has to ask the leader about."""
        needs_sync, self._needs_sync = self._needs_sync, False
        return needs_sync

    def is_needed(self, attempt: AttemptId) -> bool:
        """Whether this agent has to join `attempt`, to check its steps of the prior refutation."""
        if self._prior is None or self._prior.refutation.attempt != attempt:
            return False
        return self._prior.is_root or any(self._find_audit(each) is self._prior for _, each in self._messages)

    def reset(self) -> None:
        self._decided = self._prior = None

    def apply_update(self, update: Update) -> None:
        prior = update.open_attempt.prior if update.open_attempt else None
        self._prior = None if prior is None else self._get_audit(self._prior, prior)
        if update.refutation is None:
            self._decided = None
        else:
            known, scope = self._decided or (None, None)
            audit = self._get_audit(known, update.refutation)
            if audit is not known or scope is None:
                number = update.refutation.attempt.number
                scope = DecidedScope(self._committed, update.record.covered, self._rows, number)
            self._decided = (audit, scope)
        if self._messages:
            self._messages = [
                (sender, message)
                for sender, message in self._messages
                if message.attempt.epoch > update.epoch or self._find_audit(message)
            ]

    def _get_audit(self, known: Audit | None, refutation: RefutationRecord) -> Audit:
        if known is None or known.refutation.attempt != refutation.attempt:
            return Audit(self._operator, refutation, self._rows, self._counters)
        known.update_refutation(refutation)
        return known

    def step(self, now: float, output: AgentOutput, participation: Participation | None) -> float | None:
        """Add this step's messages to `output`, and return when to step again."""
        if self._decided is None and self._prior is None:
            return None
        audits: list[tuple[Audit, AuditScope]] = [self._decided] if self._decided else []
        if self._prior and participation and participation.attempt == self._prior.refutation.attempt:
            audits.append((self._prior, participation.create_audit_scope()))
        times = [audit.step(now, scope, self._take_messages(audit), output) for audit, scope in audits]
        return min((time for time in times if time is not None), default=None)

    def _take_messages(self, audit: Audit) -> list[tuple[str, TraceMessage]]:
        messages = self._messages
        self._messages = [entry for entry in messages if self._find_audit(entry[1]) is not audit]
        return [entry for entry in messages if self._find_audit(entry[1]) is audit]

    def get_explanation(self) -> Explanation:
        if self._decided is None:
            epoch = self._committed.header.applied_epoch
            raise EpochUnavailableError(f"epoch {epoch} is not unsatisfiable, so it has no explanation")
        audit, scope = self._decided
        refutation, sharing = audit.refutation, scope.sharing
        is_complete = refutation.finding is not None and refutation.finding.failed_at is None
        explanation = Explanation(self._operator, refutation.attempt.epoch, scope.covered.number, is_complete)
        if sharing is None:
            return explanation
        return add_involved_entries(explanation, audit.involvement, sharing, collect_declarations(scope))
