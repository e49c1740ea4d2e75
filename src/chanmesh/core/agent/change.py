"""The state of the operator's saved revision, and the attempts that the agent starts for it.

A verdict follows from the applied epochs and the proofs. Without one, each step derives the state from the
open attempts, unless a closed attempt has stopped the change until a retry is due.
"""

from dataclasses import dataclass
from math import inf
from typing import NamedTuple

from chanmesh.backoff import Backoff
from chanmesh.core.agent.attempt.state import AttemptState
from chanmesh.core.agent.attempt.table import AttemptTable
from chanmesh.core.agent.band_plan_moves import is_plan_check_due
from chanmesh.core.agent.completion import CompletionSelector
from chanmesh.core.agent.context import AgentContext
from chanmesh.core.agent.held.selector import VariantSelector
from chanmesh.core.consent.grants import has_withdrawn_grant
from chanmesh.core.options import MAX_RETRY_COUNT, scale_timeout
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
_RETRY_BACKOFF = Backoff(0.1, 10.0)
_BLOCKED_BACKOFF = Backoff(2.0, 60.0)
_EARLY_RETRY_BACKOFF = Backoff(0.2, 60.0)
"""Bounds the retries of a blocked change whose cause may have ended, in case that it has not."""
_REPAIR_DELAY_S = 1.0
"""Lets the leader compare the link's digests first, which needs no attempt."""
_PRESENCE_DELAY_S = 0.2
"""Lets the other participants hear that a peer is back, before a retry needs them to know."""
_MAX_PROMPT_COUNT = 2
"""After this many attempts, a variant is no longer expected to commit soon."""
_QUEUED, _SEARCHING, _BLOCKED, _CANCELLED, _REFUTED, _COMMITTED = ChangeState


@dataclass(slots=True)
class _Change:
    """What the attempts at `revision` have led to."""

    revision: Revision
    state: ChangeState = _QUEUED
    waiting_for: tuple[str, ...] = ()
    joint_blockers: tuple[str, ...] = ()
    retry_at: float = -inf
    early_retry_at: float = inf
    """While it is blocked: the earliest retry after an event that may have ended the cause."""
    early_retry_count: int = 0
    relax_at: float = -inf
    abort_count: int = 0
    block_count: int = 0
    retry_count: int = 0
    relaxed_yield_count: int = 0
    relaxed_block_count: int = 0
    """The relaxed attempts beside a proof that have ended blocked."""
    variant_retry_count: int = 0
    """The retry count of the last refuted attempt at `revision` or a variant.

    The next variant needs equal timeouts.
    """
    is_blocked: bool = False
    """The last attempt ended blocked, and none of `waiting_for` has become reachable since."""


class SharedSearchPolicy(NamedTuple):
    """How the member of a shared search starts its own attempts."""

    yield_count: int | None
    """None while it starts none."""
    deferred: frozenset[str]
    """The peers that a new revision goes on deferring."""


def _get_pause_end(attempt: AttemptState, now: float) -> float:
    return now + scale_timeout(0.0, 2 * (now - attempt.started_at))


class ChangeScheduler:
    def __init__(
        self,
        context: AgentContext,
        attempts: AttemptTable,
        completions: CompletionSelector,
        variants: VariantSelector,
    ) -> None:
        self._context = context
        self._completions = completions
        self._variants = variants
        self._variant: Revision | None = None
        """The variant of the refuted revision that the repairs try."""
        self._variant_number = -1
        """The number of the last repair at such a variant."""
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
        self._repair_number, self._repair_count, self._repair_at = -1, 0, -inf
        self._repair_index = self._repair_yield_count = 0
        self._repair_blockers: tuple[str, ...] = ()
        self._repair_document: object = None
        """The restricted document in force when the last repair started."""
        self._relaxes_repair = False
        """A blocked repair alternates with a relaxed one, which finds a contradiction among the others."""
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
            return self._repair_blockers if self._variant else ()
        return self._change.waiting_for[:MAX_WAITING_FOR_COUNT] if self.shown_state is _BLOCKED else ()

    @property
    def is_searching_variant(self) -> bool:
        """Whether more of the refuted revision is about to come into force."""
        return (
            self._variant is not None
            and not self._repair_blockers
            and self._repair_count <= _MAX_PROMPT_COUNT
        )

    @property
    def may_have_remainder(self) -> bool:
        """Whether a refuted or blocked revision has a variant or deferred links that may come into force."""
        has_remainder = self._variant is not None or bool(self._context.committed.header.in_force.deferred)
        return has_remainder and self.state in (_REFUTED, _BLOCKED)

    def select_goal(self, now: float) -> Revision | None:
        """Return the most of the saved revision that may come into force next."""
        if self.state in (_QUEUED, _SEARCHING):
            return self._attempts.select_saved()
        self._follow_variant(now)
        is_incomplete = self._variant is None and self._context.committed.header.in_force.deferred
        return next(iter(self._list_completions()), None) if is_incomplete else self._variant

    def _find_yield_count(self, own_count: int) -> int | None:
        """Return that of a new attempt, or None while the shared search works in its place."""
        return own_count if (policy := self.shared_search_policy) is None else policy.yield_count

    def update_state(self, owned: list[ProofNotice]) -> None:
        """Follow the saved revision, the applied epochs, and the proofs in `owned` against the revision."""
        committed, saved, self._owned = self._context.committed, self._context.revisions.saved, owned
        self._variants.update_saves()
        if not saved.number or (committed.is_in_force and committed.header.in_force == saved):
            self._verdict = _COMMITTED
        else:
            self._verdict = _REFUTED if committed.header.refuted == saved else _BLOCKED if owned else None
        if self._verdict is _COMMITTED or saved != self._change.revision:
            self._change = _Change(saved)
        if self._verdict:
            change = self._change
            blockers = set(change.joint_blockers).union(*(notice.waiting_for for notice in owned))
            change.waiting_for = tuple(sorted(blockers - {self._context.operator}))
            change.state, change.retry_at, change.is_blocked = _QUEUED, -inf, False
        elif self._cancelled == saved:
            self._change.state, self._change.retry_at = _CANCELLED, inf

    def on_attempt_closed(self, attempt: AttemptState, closure: Closure, now: float) -> None:
        change, outcome = self._change, closure.outcome
        if attempt.id.number == self._repair_number:
            if attempt.id.number == self._variant_number:
                self._variants.on_attempt_closed(attempt, now)
                if outcome is Outcome.REFUTED:
                    change.variant_retry_count = attempt.id.retry_count
                if outcome is Outcome.CANCELLED:
                    self._record_cancellation()
            elif self._completions.on_repair_closed(attempt.id.number):
                self._repair_at = max(self._repair_at, _get_pause_end(attempt, now))
            self._repair_blockers = closure.waiting_for
            self._repair_yield_count = 0 if outcome is Outcome.SOLVED else count_yields(attempt.id, closure)
            self._relaxes_repair = bool(closure.waiting_for) and attempt.id.kind is AttemptKind.CHANGE
            if outcome is Outcome.SOLVED:
                self._repair_count, self._repair_index, self._repair_at = 0, 0, -inf
                self._advance_retry(now)  # It may have suspended a link that the saved revision has.
            elif closure.waiting_for:
                self._repair_at = max(self._repair_at, self._watch_blockers(attempt, closure, now))
        if not self._is_own(attempt):
            return
        if attempt.id.is_joint and self._verdict:
            change.joint_blockers = closure.waiting_for
        if outcome is Outcome.SOLVED:
            self._yield_count = 0
        elif outcome is Outcome.YIELDED and attempt.id.kind is AttemptKind.CHANGE and not attempt.id.is_joint:
            yield_count = 0 if self.shared_search_policy else count_yields(attempt.id, closure)
            self._yield_count = max(self._yield_count, yield_count)
        if attempt.id.is_joint or not self._is_latest(attempt):
            return
        if outcome is Outcome.REFUTED and attempt.id.kind is AttemptKind.CHANGE:
            change.variant_retry_count = attempt.id.retry_count
        if outcome is Outcome.CANCELLED:
            change.state, change.retry_at = _CANCELLED, inf
            self._record_cancellation()
        elif attempt.id.kind is AttemptKind.RELAXED:
            if closure.waiting_for and self._verdict:
                change.relaxed_block_count += 1
                due_at = now + _BLOCKED_BACKOFF.get_delay_s(change.relaxed_block_count)
                change.relax_at = max(change.relax_at, due_at)
            change.relaxed_yield_count = count_yields(attempt.id, closure)
            change.relax_at = max(change.relax_at, _get_pause_end(attempt, now))
        elif outcome not in (Outcome.SOLVED, Outcome.YIELDED):
            # The second try asks the initiator for its links. Only a timeout lengthens the timeouts further.
            has_timed_out = now - attempt.started_at >= self._context.options.peer_timeout_s
            change.retry_count = min(max(change.retry_count + has_timed_out, 1), MAX_RETRY_COUNT)
            change.is_blocked = bool(closure.waiting_for)
            if closure.waiting_for:
                change.block_count += 1
                change.state, change.waiting_for = _BLOCKED, closure.waiting_for
                due_at = now + _BLOCKED_BACKOFF.get_delay_s(change.block_count)
                change.retry_at = max(due_at, self._watch_blockers(attempt, closure, now))
                due_at = now + _EARLY_RETRY_BACKOFF.get_delay_s(change.early_retry_count + 1)
                change.early_retry_at = max(due_at, _get_pause_end(attempt, now))
                if not self._context.peers.unreachable.keys() >= set(closure.waiting_for):
                    self._retry_early()  # No event follows for a blocker that is reachable already.
            else:
                change.retry_at = now + _RETRY_BACKOFF.get_delay_s(change.abort_count)
                change.abort_count += outcome is Outcome.ABORTED

    def _record_cancellation(self) -> None:
        self._cancelled = self._change.revision
        self._context.transaction.put(_CANCELLED_KEY, self._cancelled)
        self._context.transaction.require_sync(delays_report=True)

    def _watch_blockers(self, attempt: AttemptState, closure: Closure, now: float) -> float:
        """Return the earliest retry. While they stay offline, a long search must not run all the time."""
        peers = self._context.peers
        peers.watch_peers(closure.waiting_for)
        presences = map(peers.presence.get, closure.waiting_for)
        is_offline = all(each and not each.is_connected for each in presences)
        return _get_pause_end(attempt, now) if is_offline else now

    def on_reachability_changed(self, peer: str, now: float) -> None:
        peers, committed = self._context.peers, self._context.committed
        if peer not in peers.unreachable or peers.is_absent(peer) or peers.is_stateless(peer):
            if peer in self.waiting_for:
                self._change.is_blocked &= peer in peers.unreachable and not peers.is_absent(peer)
                self._advance_retry(now + _PRESENCE_DELAY_S)
            if peers.presence.get(peer) is Presence.RECOVERING:  # The search needs its recorded end.
                self._change.relax_at = max(self._change.relax_at, now + _REPAIR_DELAY_S)
            awaited = (committed.unverified, self._repair_blockers, committed.header.in_force.deferred)
            if any(peer in each for each in awaited) or not committed.is_in_force:
                self.delay_repair(now)
        elif peer in self.waiting_for and committed.is_new_neighbour(peer):
            self._retry_early()  # Once it is offline, the retry defers it.

    def on_links_changed(self) -> None:
        """An epoch may have freed a channel, so that the blocked change no longer needs its blockers."""
        if self._change.state is _BLOCKED:
            self._retry_early()

    def _retry_early(self) -> None:
        change = self._change
        if change.early_retry_at < change.retry_at:
            change.retry_at = change.early_retry_at
            change.early_retry_count += 1

    def request_retry(self, retry_at: float) -> None:
        """Retry for a nightly run, which also ends a cancellation."""
        if self._cancelled is not None:
            self._context.transaction.delete(_CANCELLED_KEY)
            self._context.transaction.require_sync()
        self._cancelled = None
        self._variants.request_retry()
        self._advance_retry(retry_at)

    def _advance_retry(self, retry_at: float) -> None:
        if self._cancelled != self._change.revision:
            self._change.retry_at = min(self._change.retry_at, retry_at)
        self._completions.request_retry()

    def delay_repair(self, now: float) -> None:
        self._repair_at, self._relaxes_repair = now + _REPAIR_DELAY_S, False

    def _is_own(self, attempt: AttemptState) -> bool:
        is_change = (
            attempt.id.kind in (AttemptKind.CHANGE, AttemptKind.RELAXED)
            and attempt.id.number != self._repair_number
        )
        return is_change and self._context.operator in attempt.id.initiators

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
        self._follow_variant(now)
        return min(self._schedule_repair(now), self._schedule_change(now))

    def _follow_variant(self, now: float) -> None:
        """A new variant replaces the attempt at the previous one, and waits for no earlier backoff."""
        variant = None if self._cancelled == self._change.revision else self._variants.select_variant(now)
        if variant == self._variant:
            return
        self._variant = variant
        if self._variant_number in self._attempts.open:
            self._attempts.leave_attempt(self._variant_number)
        if variant is not None:
            self._repair_count, self._repair_index, self._repair_at = 0, 0, -inf
            self._repair_blockers, self._relaxes_repair = (), False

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
                if (is_undone and attempt.id.number != self._repair_number) or self._has_withdrawn_grant(
                    attempt
                ):
                    self._attempts.leave_attempt(attempt.id.number)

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
        if attempt.id.number == self._repair_number:  # Its vote skips a name without a state.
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
            return change.retry_at
        own = [each for each in attempts if each.id.kind is AttemptKind.CHANGE and not each.id.is_joint]
        yield_count = self._find_yield_count(self._yield_count)
        if yield_count is None or any(map(self._is_latest, own)):
            change.state = _SEARCHING
            return inf
        start_at = max(change.retry_at, self._get_overtake_time(own[-1]) if own else -inf)
        # Without a session, a vote could rest on peers that only seem offline, or commit after it is undone.
        may_start = self._has_session and not (self.awaits_batch or self._context.observation.awaits_cut_over)
        if now < start_at or not may_start:
            change.state = _QUEUED
            return start_at if may_start else inf
        deferred = self.shared_search_policy.deferred if self.shared_search_policy else frozenset()
        if not self._is_pending(revision := self._attempts.select_saved(deferred)):
            change.state, change.waiting_for = _BLOCKED, revision.deferred
            return inf
        if len(own) >= options.max_own_attempt_count:
            # The ages stay geometrically spaced, so that continual saves starve no search of any length.
            ages = [max(now - each.started_at, 1e-3) for each in own]
            index = max(range(1, len(own)), key=lambda index: ages[index] / ages[index - 1], default=0)
            self._attempts.leave_attempt(own[index].id.number)
        change.state, kind = _SEARCHING, AttemptKind.CHANGE
        attempt = self._attempts.start_attempt(kind, revision, change.retry_count, now, None, yield_count)
        self._connected_numbers.add(attempt.id.number)
        return inf

    def _get_overtake_time(self, attempt: AttemptState) -> float:
        """A new attempt repeats the search of `attempt`, and continual saves would keep three running."""
        options, save_count = self._context.options, self._change.revision.number - attempt.revision.number
        delay_s = options.overtake_delay_s + options.overtake_delay_per_save_s * (save_count - 1)
        return attempt.started_at + min(delay_s, options.max_overtake_delay_s)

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
        change, is_open = self._change, any(each.id.kind is AttemptKind.RELAXED for each in attempts)
        if self.state is _BLOCKED and now >= change.relax_at and not is_open:
            change.relax_at = now + _BLOCKED_BACKOFF.get_delay_s(change.block_count + 1)
            revision = self._attempts.select_saved()
            if self._is_pending(revision) and revision not in self.relaxed_revisions:
                retry_count = min(change.block_count, MAX_RETRY_COUNT)
                self._attempts.start_attempt(
                    AttemptKind.RELAXED, revision, retry_count, now, None, change.relaxed_yield_count
                )

    def _is_pending(self, revision: Revision) -> bool:
        committed = self._context.committed
        return not committed.is_in_force or revision.is_newer_than(committed.header.in_force)

    def _withdraw_outdated(self, now: float) -> list[AttemptState]:
        """Leave the own attempts that can no longer commit. Return the others, oldest first."""
        remaining = []
        for attempt in list(filter(self._is_own, self._attempts.open.values())):
            # The presence of a new neighbour arrives only after the attempt has started.
            is_young = now < attempt.started_at + self._context.options.peer_timeout_s
            defers_too_few = is_young and attempt.revision.is_newer_than(self._attempts.select_saved())
            is_pending = self._is_pending(attempt.revision)
            is_stopped = self.state is _REFUTED or (self.state is _CANCELLED and attempt.id.is_joint)
            if (variant := self._context.revisions.find_variant(attempt.revision)) is not None:
                is_stopped |= variant.is_partial  # It was a repair before a restart.
            if attempt.id.kind is AttemptKind.RELAXED:
                is_stopped |= self.state is _CANCELLED or not self._is_latest(attempt)
            if is_pending and not defers_too_few and not is_stopped:
                remaining.append(attempt)
            elif is_pending or not attempt.id.is_joint:  # It goes on at the revision in force.
                self._attempts.leave_attempt(attempt.id.number)
        return sorted(remaining, key=lambda attempt: attempt.started_at)

    def _schedule_repair(self, now: float) -> float:
        """Start an attempt at the revision in force, which repairs or adds links or regains a lost state."""
        if self._repair_number in self._attempts.open or (revision := self._select_repair()) is None:
            return inf
        if now < self._repair_at:
            return self._repair_at
        if self._relaxes_repair and revision in self.relaxed_revisions:
            self._relaxes_repair = False
            return self._schedule_repair(now)
        kind = AttemptKind.RELAXED if self._relaxes_repair else AttemptKind.CHANGE
        first_count = self._change.variant_retry_count if revision == self._variant else 0
        retry_count = min(first_count + self._repair_count, MAX_RETRY_COUNT)
        yield_count = self._find_yield_count(self._repair_yield_count) or 0
        repair = self._attempts.start_attempt(kind, revision, retry_count, now, None, yield_count)
        self._repair_number, self._repair_count = repair.id.number, self._repair_count + 1
        self._variant_number = repair.id.number if revision == self._variant else -1
        self._context.counters["variant_attempt_count"] += revision == self._variant
        self._completions.on_repair_started()
        self._variants.on_repair_started()
        self._repair_document = self._context.committed.index.document
        self._repair_index += kind is AttemptKind.CHANGE
        self._repair_at = now + _BLOCKED_BACKOFF.get_delay_s(self._repair_count)
        return inf

    def _select_repair(self) -> Revision | None:
        """Return the revision of the repair that the committed state needs, if any."""
        committed, peers = self._context.committed, self._context.peers
        may_extend = self._find_yield_count(0) is not None
        if committed.is_newcomer:
            return self._variant if may_extend else None
        if not committed.is_in_force:
            held = committed.select_repair_revision()
            # While the proof that refuted the last repair holds, another would only add a copy of it.
            is_refuted = any(notice.attempt == self._repair_number for notice in self._owned)
            is_refuted = is_refuted and self._repair_document is committed.index.document
            is_due = held.number and self._change.revision.is_newer_than(held) and not is_refuted
            return held if is_due else None
        revisions = [self._variant] if self._variant is not None and may_extend else []
        if (in_force := committed.header.in_force).deferred:
            peers.watch_peers(in_force.deferred)
            # A name without a state binds nothing, so it need not wait for the saved revision.
            revision = in_force.include_peers(filter(peers.is_absent, in_force.deferred))
            if revision != in_force and self.state not in (_QUEUED, _SEARCHING):
                return revision
            revisions += self._list_completions() if may_extend and not self.batch_state else []
        # A commit of the saved revision checks the band plan too, and retunes no cell twice.
        checks_plan = is_plan_check_due(committed) and self.state not in (_QUEUED, _SEARCHING)
        if checks_plan or any(
            peer in peers.presence and peer not in peers.unreachable for peer in committed.unverified
        ):
            revisions.append(committed.select_repair_revision())
        # They take turns, because one may be blocked. A relaxed repair repeats the blocked one.
        return revisions[(self._repair_index - self._relaxes_repair) % len(revisions)] if revisions else None

    def _list_completions(self) -> list[Revision]:
        """Return the extensions of the revision in force that the saved revision's attempts do not try."""
        if (
            self.state is _CANCELLED
            and self._change.revision == self._context.committed.header.in_force.whole
        ):
            return []
        completions = self._completions.list_completions()
        if has_failed := self._verdict or self._change.block_count:
            completions += self._completions.list_reduced_completions()
        if (saved := self._attempts.select_saved()) not in completions:
            return completions
        return [each for each in completions if each != saved] if has_failed else []
