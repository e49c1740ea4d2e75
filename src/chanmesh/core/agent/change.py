"""The state of the operator's saved revision, and the attempts that the agent starts for it."""

from enum import Enum, auto
from math import inf

from chanmesh.backoff import Backoff
from chanmesh.core.agent.attempt.state import AttemptState
from chanmesh.core.agent.attempt.table import AttemptTable
from chanmesh.core.agent.context import AgentContext
from chanmesh.core.options import FIRST_TURN_S, MAX_RETRY_COUNT
from chanmesh.wire.control import (
    MAX_WAITING_FOR_COUNT,
    NO_REVISION,
    ChangeState,
    Closure,
    Outcome,
    ProofNotice,
    Revision,
)
from chanmesh.wire.peer import AttemptKind

_RETRY_BACKOFF = Backoff(0.1, 10.0)
_BLOCKED_BACKOFF = Backoff(2.0, 60.0)
_REPAIR_DELAY_S = 1.0
"""Lets the leader compare the link's digests first, which needs no attempt."""
_PRESENCE_DELAY_S = 0.2
"""Lets the other participants hear that a peer is back, before a retry needs them to know."""


class Event(Enum):
    SAVE = auto()
    """The saved revision is a new one, or is no longer in force."""
    START = auto()
    ABORT = auto()
    BLOCK = auto()
    """It needs an operator that cannot take part, or another's saved revision."""
    CANCEL = auto()
    RETRY = auto()
    """What blocked or refuted it may have ended."""
    REFUTE = auto()
    COMMIT = auto()


_QUEUED, _SEARCHING, _BLOCKED, _CANCELLED, _REFUTED, _COMMITTED = ChangeState
_VERDICTS = {Event.SAVE: _QUEUED, Event.REFUTE: _REFUTED, Event.COMMIT: _COMMITTED}
TRANSITIONS = {
    _QUEUED: {**_VERDICTS, Event.START: _SEARCHING, Event.BLOCK: _BLOCKED, Event.CANCEL: _CANCELLED},
    _SEARCHING: {**_VERDICTS, Event.ABORT: _QUEUED, Event.BLOCK: _BLOCKED, Event.CANCEL: _CANCELLED},
    _BLOCKED: {**_VERDICTS, Event.RETRY: _QUEUED},
    _CANCELLED: {**_VERDICTS, Event.RETRY: _QUEUED, Event.BLOCK: _BLOCKED},
    _REFUTED: {**_VERDICTS, Event.RETRY: _QUEUED, Event.BLOCK: _BLOCKED},
    _COMMITTED: {Event.SAVE: _QUEUED},
}
"""An event that a state does not list leaves it unchanged."""


class ChangeScheduler:
    def __init__(self, context: AgentContext, attempts: AttemptTable) -> None:
        self.state = _COMMITTED
        self.waiting_for: tuple[str, ...] = ()
        self._context = context
        self._attempts = attempts
        self._revision = NO_REVISION
        self._is_proved = False
        self._joint_blockers: tuple[str, ...] = ()
        self._abort_count = self._retry_count = self._block_count = self._repair_count = 0
        self._yield_count = 0
        self._retry_at = self._repair_at = self._yielded_at = -inf
        self._repair: AttemptState | None = None
        self._repair_proof: int | None = None
        """The proof that refuted the last repair, while it holds. Another repair would only add a copy."""

    def _apply_event(self, event: Event) -> None:
        self.state = TRANSITIONS[self.state].get(event, self.state)
        if self.state is not _BLOCKED:
            self.waiting_for = ()

    def _block_change(self, waiting_for: tuple[str, ...], retry_at: float) -> None:
        self._apply_event(Event.BLOCK)
        self.waiting_for, self._retry_at = waiting_for[:MAX_WAITING_FOR_COUNT], retry_at

    def update_state(self, owned: list[ProofNotice]) -> None:
        """Follow the saved revision, the applied epochs, and the proofs in `owned` against the revision."""
        context, saved = self._context, self._context.revisions.saved
        committed = context.committed
        if all(notice.attempt != self._repair_proof for notice in owned):
            self._repair_proof = None
        if not saved.number or (committed.is_in_force and committed.header.in_force == saved):
            self._apply_event(Event.COMMIT)
            return
        if saved != self._revision or self.state is _COMMITTED:
            self._revision, self._retry_at, self._joint_blockers = saved, -inf, ()
            self._abort_count = self._retry_count = self._block_count = self._yield_count = 0
            self._apply_event(Event.SAVE)
        if committed.header.refuted == saved:
            self._apply_event(Event.REFUTE)
        elif owned:
            blockers = set(self._joint_blockers).union(*(notice.waiting_for for notice in owned))
            self._block_change(tuple(sorted(blockers - {context.operator})), inf)
        elif self._is_proved:
            self._retry_at = -inf
            self._apply_event(Event.RETRY)
        self._is_proved = bool(owned) or committed.header.refuted == saved

    def on_attempt_closed(self, attempt: AttemptState, closure: Closure, now: float) -> None:
        if attempt.id.is_joint:
            if self._is_proved and self._is_own(attempt):
                self._joint_blockers = closure.waiting_for
            return
        if attempt is self._repair and closure.outcome is Outcome.SOLVED:
            self._repair_count, self._repair_at = 0, -inf
            self.request_retry(now)  # It may have suspended a link that the saved revision has.
        if attempt is self._repair and closure.outcome is Outcome.REFUTED:
            self._repair_proof = attempt.id.number
        if attempt is self._repair or not self._is_own(attempt) or not self._is_latest(attempt):
            return
        if closure.outcome is Outcome.CANCELLED:
            self._apply_event(Event.CANCEL)
            self._retry_at = inf
        elif closure.outcome is Outcome.YIELDED:
            self._yield_count, self._yielded_at = self._yield_count + 1, now
        elif closure.waiting_for:
            self._block_count += 1
            self._block_change(closure.waiting_for, now + _BLOCKED_BACKOFF.get_delay_s(self._block_count))
            self._context.peers.watch_peers(self.waiting_for)
        elif closure.outcome in (Outcome.ABORTED, Outcome.REFUTED):
            self._retry_at = now + _RETRY_BACKOFF.get_delay_s(self._abort_count)
            self._abort_count += closure.outcome is Outcome.ABORTED
            # The second try asks the initiator for its links. Only a timeout lengthens the timeouts further.
            has_timed_out = now - attempt.started_at >= self._context.options.peer_timeout_s
            self._retry_count = min(max(self._retry_count + has_timed_out, 1), MAX_RETRY_COUNT)

    def on_reachability_changed(self, peer: str, now: float) -> None:
        peers = self._context.peers
        if peer not in peers.unreachable or peers.is_absent(peer) or peers.is_stateless(peer):
            if peer in self.waiting_for or peer in self._context.committed.header.in_force.deferred:
                self.request_retry(now + _PRESENCE_DELAY_S)
            if peer in self._context.committed.unverified or not self._context.committed.is_in_force:
                self.delay_repair(now)

    def request_retry(self, retry_at: float) -> None:
        """Retry the saved revision by `retry_at`, unless a proof against it still holds."""
        if not self._is_proved:
            self._retry_at = min(self._retry_at, retry_at)

    def delay_repair(self, now: float) -> None:
        self._repair_at = now + _REPAIR_DELAY_S

    def _is_own(self, attempt: AttemptState) -> bool:
        return attempt.id.kind is AttemptKind.CHANGE and self._context.operator in attempt.id.initiators

    def _is_latest(self, attempt: AttemptState) -> bool:
        return attempt.revision.number == self._revision.number

    def _get_turn_start(self, joint: AttemptState) -> float:
        """Return when the change searches alone again. The initiators of `joint` return one after another."""
        if not (self._yield_count and self._is_latest(joint)):
            return -inf
        index = joint.id.initiators.index(self._context.operator)
        return self._yielded_at + FIRST_TURN_S * (1 << self._yield_count) * (1 + index / 2)

    def schedule_attempts(self, now: float) -> float:
        """Start and withdraw the own attempts. Return when to call again."""
        return min(self._schedule_repair(now), self._schedule_change(now))

    def _schedule_change(self, now: float) -> float:
        options, attempts = self._context.options, self._withdraw_outdated(now)
        own = [each for each in attempts if not each.id.is_joint]
        if self.state in (_BLOCKED, _CANCELLED) and now >= self._retry_at:
            self._apply_event(Event.RETRY)
        turn_at = max((self._get_turn_start(each) for each in attempts if each.id.is_joint), default=-inf)
        searched_until = inf if any(map(self._is_latest, own)) else turn_at
        self._apply_event(Event.START if now < searched_until else Event.ABORT)
        if self.state is _SEARCHING:
            return searched_until
        if self.state is not _QUEUED:
            return self._retry_at if self.state in (_BLOCKED, _CANCELLED) else inf
        start_at = max(self._retry_at, own[-1].started_at + options.overtake_delay_s if own else -inf)
        if now < start_at:
            return start_at
        committed, revision = self._context.committed, self._attempts.select_saved()
        if committed.is_in_force and not revision.is_newer_than(committed.header.in_force):
            self._block_change(revision.deferred, inf)
            return inf
        if len(own) >= options.max_own_attempt_count:
            # The ages stay geometrically spaced, so that continual saves starve no search of any length.
            ages = [max(now - each.started_at, 1e-3) for each in own]
            index = max(range(1, len(own)), key=lambda index: ages[index] / ages[index - 1], default=0)
            self._attempts.leave_attempt(own[index].id.number)
        self._attempts.start_attempt(
            AttemptKind.CHANGE, revision, self._retry_count, now, None, self._yield_count
        )
        self._apply_event(Event.START)
        return inf

    def _withdraw_outdated(self, now: float) -> list[AttemptState]:
        """Leave the own attempts that can no longer commit. Return the others, oldest first."""
        committed, remaining = self._context.committed, []
        in_force = committed.header.in_force if committed.is_in_force else NO_REVISION
        for attempt in [
            each for each in self._attempts.open.values() if self._is_own(each) and each is not self._repair
        ]:
            # The presence of a new neighbour arrives only after the attempt has started.
            is_young = now < attempt.started_at + self._context.options.peer_timeout_s
            defers_too_few = is_young and attempt.revision.is_newer_than(self._attempts.select_saved())
            is_pending = attempt.revision.is_newer_than(in_force)
            is_stopped = self.state is _REFUTED or (self.state is _CANCELLED and attempt.id.is_joint)
            if is_pending and not defers_too_few and not is_stopped:
                remaining.append(attempt)
            elif is_pending or not attempt.id.is_joint:  # It goes on at the revision in force.
                self._attempts.leave_attempt(attempt.id.number)
        return sorted(remaining, key=lambda attempt: attempt.started_at)

    def _schedule_repair(self, now: float) -> float:
        """Start an attempt at the revision in force, which only verifies links or regains a lost state."""
        if self._repair is not None and self._repair.id.number not in self._attempts.open:
            self._repair = None
        if self._repair is not None or (revision := self._select_repair()) is None:
            return inf
        if now < self._repair_at:
            return self._repair_at
        retry_count = min(self._repair_count, MAX_RETRY_COUNT)
        self._repair = self._attempts.start_attempt(AttemptKind.CHANGE, revision, retry_count, now)
        self._repair_count += 1
        self._repair_at = now + _BLOCKED_BACKOFF.get_delay_s(self._repair_count)
        return inf

    def _select_repair(self) -> Revision | None:
        """Return the revision of the repair that the committed state needs, if any."""
        committed, peers = self._context.committed, self._context.peers
        if not committed.is_in_force:
            held = committed.select_repair_revision()
            is_due = held.number and self._revision.is_newer_than(held) and self._repair_proof is None
            return held if is_due else None
        if (in_force := committed.header.in_force).deferred and self.state not in (_QUEUED, _SEARCHING):
            # A name without a state binds nothing, so it need not wait for the saved revision.
            peers.watch_peers(in_force.deferred)
            if (revision := in_force.include_peers(filter(peers.is_absent, in_force.deferred))) != in_force:
                return revision
        is_due = any(
            peer in peers.presence and peer not in peers.unreachable for peer in committed.unverified
        )
        return committed.select_repair_revision() if is_due else None
