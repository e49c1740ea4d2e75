"""The state of the operator's saved revision, and the attempts that the agent starts for it.

A verdict follows from the applied epochs and the proofs. Without one, each step derives the state from the
open attempts, unless a closed attempt has stopped the change until a retry is due.
"""

from dataclasses import dataclass
from math import inf
from typing import NamedTuple

from chanmesh.core.agent.attempt.state import AttemptState
from chanmesh.core.agent.attempt.table import AttemptTable
from chanmesh.core.agent.audit.auditor import Auditor
from chanmesh.core.agent.completion import CompletionSelector
from chanmesh.core.agent.context import AgentContext
from chanmesh.core.agent.held.selector import VariantSelector
from chanmesh.core.agent.remainder.scheduler import ChangeSummary, RemainderScheduler
from chanmesh.core.agent.retry import (
    BLOCKED_BACKOFF,
    PRESENCE_DELAY_S,
    REPAIR_DELAY_S,
    RetryState,
    compute_overtake_time,
    compute_retry_count,
    select_evicted,
)
from chanmesh.core.consent.grants import has_withdrawn_grant
from chanmesh.core.options import MAX_RETRY_COUNT
from chanmesh.model.entries import iterate_changed_entries
from chanmesh.wire.control import (
    MAX_WAITING_FOR_COUNT,
    ChangeState,
    Closure,
    Outcome,
    Presence,
    ProofNotice,
    Revision,
    count_yields,
)
from chanmesh.wire.peer import AttemptKind

_CANCELLED_KEY = "cancelled"
_MAX_RELAXED_COUNT = 2
"""The oldest relaxed attempt, and one at a later revision."""
_QUEUED, _SEARCHING, _BLOCKED, _CANCELLED, _REFUTED, _COMMITTED = ChangeState


@dataclass(slots=True)
class _Change(RetryState):
    """What the attempts at `revision` have led to."""

    revision: Revision
    state: ChangeState = _QUEUED
    joint_blockers: tuple[str, ...] = ()
    relaxed_block_count: int = 0
    """The relaxed attempts beside a proof that have ended blocked."""


class SharedSearchPolicy(NamedTuple):
    """How the member of a shared search starts its own attempts."""

    yield_count: int | None
    """None while it starts none."""
    deferred: frozenset[str]
    """The peers that a new revision goes on deferring."""


class ChangeScheduler:
    def __init__(
        self,
        context: AgentContext,
        attempts: AttemptTable,
        auditor: Auditor,
        completions: CompletionSelector,
        variants: VariantSelector,
    ) -> None:
        self._context = context
        self._variants = variants
        self.remainder = RemainderScheduler(context, attempts, auditor, completions, variants)
        self._attempts = attempts
        self._has_session = False
        self._connected_numbers: set[int] = set()
        """The attempts at saved revisions that have had a session since their start."""
        self._change = _Change(context.revisions.saved)
        self._cancelled = context.transaction.load(_CANCELLED_KEY, Revision)
        """The revision whose attempt the cooperative has cancelled since the last nightly run."""
        self._pinning_revision = context.revisions.saved
        """The saved revision whose withdrawals the pins of the open attempts follow."""
        self._verdict: ChangeState | None = None
        self._owned: list[ProofNotice] = []
        self._in_force = context.committed.header.in_force
        self._retry_count = 0
        """That of the attempts which a save had overtaken when they were aborted, until the next verdict."""
        self._is_blocked = False
        """`ChangeSummary.is_blocked`."""
        self._awaited_since = inf
        """Since when proofs against the saved revision wait for the saved revisions of other members."""
        self._yield_count = 0
        """The yields since the last commit.

        A save does not reset this, or continual saves would get only short turns.
        """
        self.relaxed_revisions: tuple[Revision, ...] = ()
        """The last update's `relaxed_revisions`, which get no relaxed attempt."""
        self.batch_state: ChangeState | None = None
        """Unless it is None, a batch searches for the saved revision, which gets no attempt of its own."""
        self.shared_search_policy: SharedSearchPolicy | None = None
        self.awaits_batch = False
        """The leader has yet to say whether a batch takes the saved revision."""

    @property
    def state(self) -> ChangeState:
        return self._verdict or self._change.state

    @property
    def shown_state(self) -> ChangeState:
        """The state for the operator, which stays `blocked` during the periodic retries."""
        is_retried = self.state in (_QUEUED, _SEARCHING) and self._change.is_blocked
        return _BLOCKED if is_retried else self.state

    @property
    def waiting_for(self) -> tuple[str, ...]:
        """The operators that block the saved revision or, if that is refuted, the rest of it."""
        if self.state is _REFUTED:
            return self.remainder.waiting_for
        return self._change.waiting_for[:MAX_WAITING_FOR_COUNT] if self.shown_state is _BLOCKED else ()

    @property
    def may_have_remainder(self) -> bool:
        """Whether a refuted or blocked revision has a variant or deferred links that may come into force."""
        has_remainder = self.remainder.variant or self._context.committed.header.in_force.deferred
        return bool(has_remainder) and self.state in (_REFUTED, _BLOCKED)

    def select_goal(self) -> Revision | None:
        """Return the most of the saved revision that may come into force next."""
        if self.state in (_QUEUED, _SEARCHING):
            return self._attempts.select_saved()
        self.remainder.update_parts(self._summarize_change())
        return self.remainder.variant or self.remainder.select_completion()

    def _summarize_change(self) -> ChangeSummary:
        policy = self.shared_search_policy
        return ChangeSummary(
            is_searching=self.state in (_QUEUED, _SEARCHING),
            has_failed=bool(self._verdict or self._change.block_count),
            is_blocked=self._is_blocked,
            is_cancelled=self._cancelled == self._change.revision,
            is_in_batch=self.batch_state is not None,
            has_session=self._has_session,
            may_extend=policy is None or policy.yield_count is not None,
            yield_count=None if policy is None else policy.yield_count,
            relaxed_revisions=self.relaxed_revisions,
        )

    def update_state(self, owned: list[ProofNotice]) -> None:
        """Follow the saved revision, the applied epochs, and the proofs in `owned` against the revision."""
        committed, saved, self._owned = self._context.committed, self._context.revisions.saved, owned
        self._variants.update_saves()
        if not saved.number or (committed.is_in_force and committed.header.in_force == saved):
            self._verdict = _COMMITTED
            self._attempts.blocked_initiators.clear()
        else:
            self._verdict = _REFUTED if committed.header.refuted == saved else _BLOCKED if owned else None
        if saved != self._change.revision:
            self.remainder.on_saved()
        if self._verdict is _COMMITTED or saved != self._change.revision:
            self._change = _Change(saved, retry_count=self._retry_count)
        if self._verdict:
            change, self._retry_count = self._change, 0
            self._is_blocked &= self._verdict is not _COMMITTED
            blockers = set(change.joint_blockers).union(*(notice.waiting_for for notice in owned))
            change.waiting_for = tuple(sorted(blockers - {self._context.operator}))
            change.state, change.retry_at, change.is_blocked = _QUEUED, -inf, False
        elif self._cancelled == saved:
            self._change.state, self._change.retry_at = _CANCELLED, inf

    def on_attempt_closed(self, attempt: AttemptState, closure: Closure, now: float) -> None:
        change, outcome = self._change, closure.outcome
        if self.remainder.has_attempt(attempt.id.number):
            if outcome is Outcome.CANCELLED and self.remainder.is_variant_attempt(attempt.id.number):
                self._record_cancellation()
            self.remainder.on_attempt_closed(attempt, closure, now)
            if outcome is Outcome.SOLVED:
                self._advance_retry(now)  # It may have suspended a link that the saved revision has.
            return
        if not self._is_own(attempt):
            return
        if attempt.id.is_joint and self._verdict:
            change.joint_blockers = closure.waiting_for
        if outcome is Outcome.SOLVED:
            self._yield_count, self._retry_count, self._is_blocked = 0, 0, False
        elif outcome is Outcome.YIELDED and attempt.id.kind is AttemptKind.CHANGE and not attempt.id.is_joint:
            yield_count = 0 if self.shared_search_policy else count_yields(attempt.id, closure)
            self._yield_count = max(self._yield_count, yield_count)
        if attempt.id.is_joint:
            if attempt.id.kind is AttemptKind.CHANGE and closure.waiting_for:
                # A blocked save may need this group too, so attempts with and without it alternate.
                # The phase comes from the id, on which all initiators agree. Its `number` is random.
                is_saturated = attempt.id.retry_count >= MAX_RETRY_COUNT
                if (attempt.id.number if is_saturated else attempt.id.retry_count) % 2:
                    self._attempts.blocked_initiators.discard(attempt.id.initiators)
                else:
                    self._attempts.blocked_initiators.add(attempt.id.initiators)
            return
        is_relaxed = attempt.id.kind is AttemptKind.RELAXED
        if outcome is Outcome.REFUTED or (closure.waiting_for and not is_relaxed):
            self._is_blocked |= bool(closure.waiting_for)
            self.remainder.on_change_closed(attempt, closure, now)
        if not self._is_latest(attempt):
            # Continual saves overtake every attempt, so its outcome counts for the saved revision.
            if outcome is Outcome.ABORTED and not is_relaxed and closure.waiting_for:
                change.needs_relaxed = True
            elif outcome is Outcome.ABORTED and not is_relaxed:
                self._retry_count = compute_retry_count(
                    self._context.options, attempt.id.retry_count, attempt, now
                )
                change.retry_count = max(change.retry_count, self._retry_count)
        elif outcome is Outcome.CANCELLED:
            change.state, change.retry_at = _CANCELLED, inf
            self._record_cancellation()
        elif is_relaxed:
            if closure.waiting_for and self._verdict:
                change.relaxed_block_count += 1
                due_at = now + BLOCKED_BACKOFF.get_delay_s(change.relaxed_block_count)
                change.relax_at = max(change.relax_at, due_at)
            change.record_relaxed_closure(attempt, closure, now)
        elif outcome not in (Outcome.SOLVED, Outcome.YIELDED):
            change.record_failure(self._context, attempt, closure, now)
            change.state = _BLOCKED if closure.waiting_for else change.state

    def _record_cancellation(self) -> None:
        self._cancelled = self._change.revision
        self._context.transaction.put(_CANCELLED_KEY, self._cancelled)
        self._context.transaction.require_sync(delays_report=True)

    def on_reachability_changed(self, peer: str, now: float) -> None:
        peers, committed = self._context.peers, self._context.committed
        if peer not in peers.unreachable or peers.is_absent(peer) or peers.is_stateless(peer):
            if peer in self.waiting_for:
                self._change.is_blocked &= peer in peers.unreachable and not peers.is_absent(peer)
                self._advance_retry(now + PRESENCE_DELAY_S)
            if peers.presence.get(peer) is Presence.RECOVERING:  # The search needs its recorded end.
                self._change.relax_at = max(self._change.relax_at, now + REPAIR_DELAY_S)
            self.remainder.on_peer_returned(peer, now)
        elif peer in self.waiting_for and committed.is_new_neighbour(peer):
            self._change.retry_early()  # Once it is offline, the retry defers it.

    def on_links_changed(self) -> None:
        """An epoch may have freed a channel, so that the blocked change no longer needs its blockers."""
        if self._change.state is _BLOCKED:
            self._change.retry_early()
        self.remainder.on_links_changed()

    def carry_attempts(self) -> None:
        """Let the own attempts that a commit has overtaken go on with what it leaves out.

        Call it before the attempts rebase.
        """
        context, committed = self._context, self._context.committed
        previous, in_force = self._in_force, committed.header.in_force
        self._in_force = in_force
        if previous == in_force:
            return
        self.remainder.carry_attempts()
        peers = set(in_force.deferred).difference(in_force.suspended, context.peers.unreachable)
        is_held = committed.is_partial and self.state is not _REFUTED
        for attempt in self._attempts.open.values() if committed.is_in_force and (peers or is_held) else ():
            if attempt.revision.is_newer_than(in_force) or not attempt.revision.is_newer_than(previous):
                continue
            is_completion = (
                attempt.id.kind is AttemptKind.COMPLETION and context.operator in attempt.id.initiators
            )
            if is_held and self._is_own(attempt):
                attempt.revision = self._attempts.select_saved()
            elif is_completion or (self._is_own(attempt) and not attempt.id.is_joint):
                attempt.revision = in_force.include_peers(peers.intersection(attempt.index.declarations))

    def request_retry(self, retry_at: float) -> None:
        """Retry for a nightly run, which also ends a cancellation."""
        if self._cancelled is not None:
            self._context.transaction.delete(_CANCELLED_KEY)
            self._context.transaction.require_sync()
        self._cancelled = None
        self.remainder.request_retry(retry_at)
        self._advance_retry(retry_at)

    def _advance_retry(self, retry_at: float) -> None:
        if self._cancelled != self._change.revision:
            self._change.retry_at = min(self._change.retry_at, retry_at)

    def _is_own(self, attempt: AttemptState) -> bool:
        is_change = attempt.id.kind in (AttemptKind.CHANGE, AttemptKind.RELAXED)
        is_initiator = is_change and self._context.operator in attempt.id.initiators
        return is_initiator and not self.remainder.has_attempt(attempt.id.number)

    def _is_latest(self, attempt: AttemptState) -> bool:
        return attempt.revision.number == self._change.revision.number

    def schedule_attempts(self, now: float, has_session: bool) -> float:
        """Start and withdraw the own attempts. Return when to call again."""
        self._has_session = has_session
        self._connected_numbers.intersection_update(self._attempts.open if has_session else ())
        self._leave_withdrawn_grants()
        if self._pinning_revision != self._context.revisions.saved:
            self._pinning_revision = self._context.revisions.saved
            for attempt in self._attempts.open.values():
                attempt.update_pins(now)
        is_cancelled = self._cancelled == self._change.revision
        blocked = self.remainder.list_all_blocked_units() if self._attempts.blocked_initiators else []
        self._attempts.joint_variant = None if is_cancelled else self._variants.select_joint_variant(blocked)
        blocked_at = self._check_awaited_revisions(now)
        remainder_at, numbers = self.remainder.schedule_attempts(self._summarize_change(), now)
        self._connected_numbers.update(filter(self.remainder.is_variant_attempt, numbers))
        return min(blocked_at, remainder_at, self._schedule_change(now))

    def _check_awaited_revisions(self, now: float) -> float:
        """The saves that no proof uses wait only briefly for a neighbour's. Return when to call again."""
        if not self._owned or self._context.committed.header.refuted.number:
            self._awaited_since = inf
            return inf
        self._awaited_since = min(self._awaited_since, now)
        blocked_at = self._awaited_since + self._context.options.peer_timeout_s
        self._is_blocked |= now >= blocked_at
        return inf if self._is_blocked else blocked_at

    def _leave_withdrawn_grants(self) -> None:
        """Leave the attempts that would share a cell or give consent after a later save has withdrawn it.

        Without a session, also leave those that change an entry which a later save has changed again.
        """
        committed, saved = self._context.committed, self._context.revisions.saved
        for attempt in list(self._attempts.open.values()):
            if attempt.revision.number < saved.number and attempt.revision.is_newer_than(
                committed.header.in_force if committed.is_in_force else committed.select_repair_revision()
            ):
                is_undone = not self._has_session and self._is_superseded(attempt.revision)
                if (is_undone and not self._is_repair(attempt)) or self._has_withdrawn_grant(attempt):
                    self._attempts.leave_attempt(attempt.id.number)

    def _is_repair(self, attempt: AttemptState) -> bool:
        """Return whether `attempt` is at the revision in force, perhaps with further links."""
        number = attempt.id.number
        return self.remainder.has_attempt(number) and not self.remainder.is_variant_attempt(number)

    def _has_withdrawn_grant(self, attempt: AttemptState) -> bool:
        """A connected attempt may still show a reachable peer a cell that only own constraints had shared.

        Its frames or its vote are on their way, and continual saves would otherwise end every attempt.
        """
        committed, directory = self._context.committed, self._context.peers
        saved = committed.get_index(self._context.revisions.saved)
        indexes, is_connected = (
            (attempt.index, committed.index, saved),
            attempt.id.number in self._connected_numbers,
        )
        if is_connected and any(
            has_withdrawn_grant(peer, committed.links.get(peer), *indexes, ("declared", "shown"))
            for peer in committed.withdrawals.list_reduced_peers(attempt.index, saved)
        ):
            return True
        peers = attempt.index.find_changed_peers(saved) if directory.unreachable or not is_connected else []
        if is_connected:
            peers = list(filter(directory.unreachable.__contains__, peers))
        if self._is_repair(attempt):  # Its vote skips a name without a state.
            peers = [peer for peer in peers if not directory.is_absent(peer)]
        return any(has_withdrawn_grant(peer, committed.links.get(peer), *indexes) for peer in peers)

    def _is_superseded(self, revision: Revision) -> bool:
        revisions = self._context.revisions
        in_force = revisions.find_document(self._context.committed.held_revision.completed)
        document = revisions.find_document(revision.completed)
        assert in_force is not None and document is not None
        later_changes = set(iterate_changed_entries(document, revisions.saved_document))
        return not later_changes.isdisjoint(iterate_changed_entries(in_force, document))

    def _schedule_change(self, now: float) -> float:
        change, options, attempts = self._change, self._context.options, self._withdraw_outdated(now)
        if self._verdict:
            return self._relax_beside_proofs(attempts, now) if self._verdict is _BLOCKED else inf
        if self.batch_state is not None:
            for attempt in attempts:
                self._attempts.leave_attempt(attempt.id.number)
            change.state = self.batch_state
            return inf
        if change.state in (_BLOCKED, _CANCELLED) and now < change.retry_at:
            self._start_relaxed_attempt(attempts, now)
            return min(
                change.retry_at, change.relax_at if change.needs_relaxed and change.relax_at > now else inf
            )
        if change.needs_relaxed and self.shared_search_policy is None and not change.block_count:
            self._start_relaxed_attempt(attempts, now)
        own = [each for each in attempts if each.id.kind is AttemptKind.CHANGE and not each.id.is_joint]
        policy, number = self.shared_search_policy, change.revision.number
        yield_count = self._yield_count if policy is None else policy.yield_count
        if yield_count is None or any(map(self._is_latest, own)):
            change.state = _SEARCHING
            return inf
        start_at = max(change.retry_at, compute_overtake_time(options, own[-1], number) if own else -inf)
        start_at = max(start_at, self._attempts.batches.get_cut_over_start_time(now))
        # Without a session, a vote could rest on peers that only seem offline, or commit after it is undone.
        may_start = self._has_session and not (self.awaits_batch or self._context.observation.awaits_cut_over)
        if now < start_at or not may_start:
            change.state = _QUEUED
            return start_at if may_start else inf
        deferred = policy.deferred if policy else frozenset()
        if not self._is_pending(revision := self._attempts.select_saved(deferred)):
            change.state, change.waiting_for = _BLOCKED, revision.deferred
            return inf
        if len(own) >= options.max_own_attempt_count:
            self._attempts.leave_attempt(select_evicted(own, now).id.number)
        change.state, kind = _SEARCHING, AttemptKind.CHANGE
        attempt = self._attempts.start_attempt(kind, revision, change.retry_count, now, None, yield_count)
        self._connected_numbers.add(attempt.id.number)
        return inf

    def _relax_beside_proofs(self, attempts: list[AttemptState], now: float) -> float:
        """While every proof waits for an offline member, look for one without it. Return when to retry."""
        change, peers = self._change, self._context.peers
        peers.watch_peers(change.waiting_for)
        is_searched = self._attempts.select_saved() in self.relaxed_revisions
        is_offline = all(any(map(peers.unreachable.__contains__, each.waiting_for)) for each in self._owned)
        if is_searched or self._cancelled == change.revision or not is_offline:
            return inf
        self._start_relaxed_attempt(attempts, now)
        return change.relax_at if change.relax_at > now else inf

    def _start_relaxed_attempt(self, attempts: list[AttemptState], now: float) -> None:
        """A blocked change may have no solution wherever its blockers move. No retry waits for the answer."""
        change, options = self._change, self._context.options
        relaxed = [each for each in attempts if each.id.kind is AttemptKind.RELAXED]
        if self.state is _CANCELLED or now < change.relax_at or any(map(self._is_latest, relaxed)):
            return
        if relaxed and now < (
            start_at := compute_overtake_time(options, relaxed[-1], change.revision.number)
        ):
            change.relax_at = start_at
            return
        retry_count, revision = change.record_relaxed_start(now), self._attempts.select_saved()
        if self._is_pending(revision) and revision not in self.relaxed_revisions:
            if len(own := [each for each in relaxed if not each.id.is_joint]) >= _MAX_RELAXED_COUNT:
                self._attempts.leave_attempt(own[-1].id.number)
            kind = AttemptKind.RELAXED
            self._attempts.start_attempt(kind, revision, retry_count, now, None, change.relaxed_yield_count)

    def _is_pending(self, revision: Revision) -> bool:
        committed = self._context.committed
        return not committed.is_in_force or revision.is_newer_than(committed.header.in_force)

    def _withdraw_outdated(self, now: float) -> list[AttemptState]:
        """Leave the own attempts that can no longer commit. Return the others, oldest first."""
        header, remaining = self._context.committed.header, []
        for attempt in list(filter(self._is_own, self._attempts.open.values())):
            # The presence of a new neighbour arrives only after the attempt has started.
            is_young = now < attempt.started_at + self._context.options.peer_timeout_s
            defers_too_few = is_young and attempt.revision.is_newer_than(self._attempts.select_saved())
            is_pending = self._is_pending(attempt.revision)
            is_refuted = self.state is _REFUTED or attempt.revision.number <= header.refuted.number
            is_stopped = is_refuted or (self.state is _CANCELLED and attempt.id.is_joint)
            if (variant := self._context.revisions.find_variant(attempt.revision)) is not None:
                is_stopped |= variant.is_partial  # It was a repair before a restart.
            if attempt.id.is_joint and attempt.revision == self._attempts.joint_variant:
                is_stopped = False
            if attempt.id.kind is AttemptKind.RELAXED:
                is_stopped |= self.state is _CANCELLED or (
                    attempt.id.is_joint and not self._is_latest(attempt)
                )
            if is_pending and not defers_too_few and not is_stopped:
                remaining.append(attempt)
            elif is_pending or not attempt.id.is_joint:  # It goes on at the revision in force.
                self._attempts.leave_attempt(attempt.id.number)
        return sorted(remaining, key=lambda attempt: attempt.started_at)
