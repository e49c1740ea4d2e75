"""Whether this agent's pending revision is in a batch, and at which revision it takes part.

A joiner starts no attempt of its own until its batch is in force. A member of a shared search commits by
completions, and `turns` limits its own attempts.
"""

from math import inf

from chanmesh.backoff import Backoff
from chanmesh.core.agent.attempt.state import AttemptState
from chanmesh.core.agent.attempt.table import AttemptTable
from chanmesh.core.agent.audit.auditor import Auditor
from chanmesh.core.agent.batch.audit import SearchAudit
from chanmesh.core.agent.batch.checkpoint import Checkpoint
from chanmesh.core.agent.batch.completion import find_search
from chanmesh.core.agent.batch.completion_scheduler import CompletionScheduler
from chanmesh.core.agent.batch.search import BatchSearch
from chanmesh.core.agent.batch.state import BatchState
from chanmesh.core.agent.batch.turns import TurnSchedule
from chanmesh.core.agent.change import ChangeScheduler, SharedSearchPolicy
from chanmesh.core.agent.context import AgentContext
from chanmesh.wire.control import (
    NO_REVISION,
    Abort,
    BatchNotice,
    BatchPhase,
    ChangeState,
    Closure,
    Outcome,
    Presence,
    Revision,
    Update,
)
from chanmesh.wire.peer import AttemptKind

RECHECK_INTERVAL_S = 0.25
"""A member checks this often whether it can start a completion."""
_MEMBERS_PER_RECHECK_FACTOR, _MAX_RECHECK_FACTOR = 100, 4
"""These stretch that interval. Each check is a whole step of the agent."""
CANCELLATION_S = 64.0
"""For this long after the cooperative has cancelled its search or completion, a member joins no batch."""
MAX_AUDIT_FAILURE_COUNT = 2
"""A member leaves once its goal has been in this many audits that the leader has not accepted."""
_DECLINE_BACKOFF = Backoff(4.0, 16.0)


class BatchMembership:
    def __init__(
        self, context: AgentContext, attempts: AttemptTable, auditor: Auditor, change: ChangeScheduler
    ) -> None:
        self._context = context
        self._attempts = attempts
        self._batches = attempts.batches
        self._auditor = auditor
        self._change = change
        self._completions = CompletionScheduler(context, attempts)
        self._turns: TurnSchedule | None = None
        """None unless this agent is a member of a shared search."""
        self._expects_batch = self._is_listed = False
        self._reported = NO_REVISION
        """The last saved revision that the leader has heard of."""
        self._declined_until = -inf
        """While it is finite, this agent joins no batch."""
        self._decline_count = self._audit_failure_count = 0
        self._entered_at = self._check_at = -inf
        self._detaching_numbers: set[int] = set()
        """The searches that go on without this agent."""

    @property
    def notice(self) -> BatchNotice | None:
        return self._batches.notice

    @property
    def accepts_batch(self) -> bool:
        committed, change = self._context.committed, self._change
        has_state = committed.is_in_force or not committed.header.state_epoch
        if not (has_state and committed.tracker.is_intact) or self._declined_until > -inf:
            return False
        is_open = change.state in (ChangeState.QUEUED, ChangeState.SEARCHING)
        return is_open or (change.may_have_remainder and not self._batches.is_joining)

    @property
    def has_current(self) -> bool:
        """Whether this agent is a joiner all of whose shared cells have a `current` channel."""
        committed, saved = self._context.committed, self._context.revisions.saved
        is_joiner = saved.number > 0 and not committed.header.state_epoch
        return is_joiner and committed.get_index(saved).has_current_channels

    @property
    def reported_state(self) -> object:
        """A change of it needs a sync."""
        is_leaving = self._is_listed and not self.accepts_batch
        return is_leaving, self._declined_until > -inf, len(self._detaching_numbers)

    def is_restart_due(self, now: float) -> bool:
        return any(now >= search.restart_at for search in self._batches.iterate_searches())

    def _decline_batches(self, now: float, duration_s: float = 0.0) -> None:
        self._decline_count += 1
        self._declined_until = now + (duration_s or _DECLINE_BACKOFF.get_delay_s(self._decline_count))

    # Updates

    def apply_update(self, update: Update, now: float) -> None:
        """Call it after the update's epochs, closures and proofs."""
        self._expects_batch, self._reported = update.expects_batch, update.saved
        self._is_listed = update.batch is not None
        self._set_notice(update.batch if self.accepts_batch else None, now)
        self._select_goal(now)
        operator, attempts = self._context.operator, self._attempts
        self._detaching_numbers = {number for number, peers in update.dropped.items() if operator in peers}
        for number in self._detaching_numbers:
            attempts.leave_attempt(number)
        for state in attempts.open.values():
            if isinstance(state, BatchState):
                self._follow_dropped_peers(state, update, now)
        for attempt in update.attempts:
            if attempts.has_left(attempt.number) and attempt.number not in self._detaching_numbers:
                if attempt.kind is AttemptKind.BATCH:
                    attempts.reopen_attempt(attempt, update.version[1])
                elif attempt.is_batch:
                    self._context.output.control_messages.append(Abort(attempt))

    def _follow_dropped_peers(self, state: BatchState, update: Update, now: float) -> None:
        peers, number = self._context.peers, state.id.number
        previous, dropped = peers.get_detached(state.id), frozenset(update.dropped.get(number, ()))
        if isinstance(state, Checkpoint) and number in update.dropped:
            peers.detached[number] = previous | dropped
            state.drop_peers(previous | dropped, now)
        elif isinstance(state, BatchSearch):
            if dropped != previous:
                peers.detached[number] = dropped
                state.follow_detached(dropped, previous, update.version[1], now)
            if now >= state.restart_at:
                state.restart_search(update.version[1], now)

    def _set_notice(self, notice: BatchNotice | None, now: float) -> None:
        previous, self._batches.notice = self.notice, notice
        if notice is None or notice.phase is not BatchPhase.COMPLETING:
            self._turns = self._batches.goal = None
        elif self._turns is None:
            self._turns = TurnSchedule(self._context.random_bytes, previous is not None, now)
            self._entered_at, self._audit_failure_count = now, 0
        if previous is None or (notice is not None and notice.number == previous.number):
            return
        self._completions.reset()
        for number, state in list(self._attempts.open.items()):
            if isinstance(state, BatchState) and state.is_member:
                if isinstance(state, BatchSearch) and self._context.committed.is_in_force:
                    state.follow_goal(None, now)
                else:
                    self._attempts.leave_attempt(number)
                    if isinstance(state, BatchSearch):  # Its neighbours must not wait for a timeout.
                        self._context.output.control_messages.append(Abort(state.id))

    def on_attempt_closed(self, state: AttemptState, closure: Closure, now: float) -> None:
        is_completion = state.id.number == self._completions.number
        is_own_change = state.id.kind is AttemptKind.CHANGE and state.id.initiators == (
            self._context.operator,
        )
        is_own_search = isinstance(state, BatchSearch) and state.is_member
        if closure.outcome is Outcome.CANCELLED and (is_completion or is_own_search):
            self._decline_batches(now, CANCELLATION_S)
        elif is_completion:
            self._completions.on_completion_closed(closure.outcome, now)
        elif state.id.kind is AttemptKind.COMPLETION and closure.outcome is Outcome.SOLVED:
            self._completions.on_foreign_completion_solved()
        elif isinstance(state, SearchAudit) and state.search is not None and state.search.is_member:
            state.search.awaits_checkpoint |= closure.outcome is Outcome.REFUTED
            if closure.outcome is not Outcome.REFUTED and self._turns is not None:
                self._count_failed_audit(state, now)
        elif (
            self._turns is not None and is_own_change and closure.outcome in (Outcome.SOLVED, Outcome.YIELDED)
        ):
            # A save that commits without the deferred links uses up no probe or turn of theirs.
            policy = self._change.shared_search_policy
            is_save = policy is not None and not policy.deferred.isdisjoint(state.revision.deferred)
            if not (is_save and closure.outcome is Outcome.SOLVED):
                self._turns.on_attempt_ended(state.id.yield_count, now)
            if self._batches.goal and self._batches.goal.completed == state.revision.completed:
                self._turns.tried = state.revision.completed

    def _count_failed_audit(self, audit: SearchAudit, now: float) -> None:
        """The leader keeps no proof against a variant alone, and only an own attempt takes note of one."""
        proof = self._auditor.proofs.get(audit.id.number)
        if proof is not None and not proof.core.is_contained_in(self._context.committed.index):
            self._audit_failure_count += 1
            if self._audit_failure_count >= MAX_AUDIT_FAILURE_COUNT:
                self._decline_batches(now)

    # Stepping

    def step(self, now: float) -> float:
        """Call it before `ChangeScheduler.schedule_attempts`. Return when to call again."""
        context, change, wake_at = self._context, self._change, inf
        if change.state is ChangeState.COMMITTED:
            self._declined_until, self._decline_count = -inf, 0
        elif now >= self._declined_until:
            self._declined_until = -inf
        for search in self._batches.iterate_searches():
            if search.was_retracted and search.is_member and self._turns is not None:
                self._decline_batches(now)  # Its own attempt shows whether fixed channels block it.
            search.was_retracted = False
            search.schedule_resumption(now)
            wake_at = min(wake_at, search.restart_at if now < search.restart_at else inf)
        self._select_goal(now)
        change.batch_state = change.shared_search_policy = None
        if (notice := self.notice) is not None:
            if (goal := self._batches.goal) is not None:
                wake_at = min(wake_at, self._pursue_goal(goal, notice, now))
            else:
                is_collecting = notice.phase is BatchPhase.COLLECTING
                change.batch_state = ChangeState.QUEUED if is_collecting else ChangeState.SEARCHING
        is_unanswered = self._expects_batch and self._reported != context.revisions.saved
        change.awaits_batch = is_unanswered and not context.committed.header.state_epoch
        return min(wake_at, self._declined_until if self._declined_until > -inf else inf)

    def _select_goal(self, now: float) -> None:
        """Leave the batch if it can do nothing more for this member."""
        if self._turns is not None and self.accepts_batch:
            goal = self._batches.goal = self._change.select_goal()
            if goal is None or not self._needs_search(goal, now):
                self._decline_batches(now)
        if self.notice is not None and not self.accepts_batch:
            self._set_notice(None, now)

    def _needs_search(self, goal: Revision, now: float) -> bool:
        """Return False if `goal` adds only links to members that are offline, or not in force."""
        context, in_force = self._context, self._context.committed.header.in_force
        if goal.completed != in_force.completed:
            return goal.is_newer_than(in_force)
        # The presence of the other members follows the checkpoint's commit.
        is_early = now < self._entered_at + context.options.peer_timeout_s
        has_joiner = any(
            context.peers.presence.get(peer) is Presence.JOINING
            and (is_early or peer in context.committed.links)
            for peer in in_force.deferred
        )
        return goal.is_newer_than(in_force) and (has_joiner or bool(self._completions.list_added_peers(goal)))

    def _pursue_goal(self, goal: Revision, notice: BatchNotice, now: float) -> float:
        in_force, turns = self._context.committed.header.in_force, self._turns
        assert turns is not None
        if (search := find_search(self._attempts.open, notice.number)) is not None:
            search.follow_goal(goal, now)
        if now >= self._check_at:
            factor = min(max(1, notice.member_count / _MEMBERS_PER_RECHECK_FACTOR), _MAX_RECHECK_FACTOR)
            self._check_at = now + factor * RECHECK_INTERVAL_S
            self._completions.step(goal, notice.number, search, now)
        if goal.completed == in_force.completed or self._context.observation.is_cutting_over:
            turns.tried = goal.completed
        turns.record_load(self._context.load.is_cpu_busy, now)
        yield_count = turns.find_yield_count(goal, self._completions.stuck_since, notice.member_count, now)
        # A later save does not wait for the links that the search has yet to solve.
        deferred = (
            set(in_force.deferred).difference(in_force.suspended) if goal.number > in_force.number else ()
        )
        self._change.shared_search_policy = SharedSearchPolicy(yield_count, frozenset(deferred))
        return self._check_at
