"""Whether this agent's first revision is in a batch, and the completions that it starts as a member.

A member starts no attempt of its own. It leaves the batch once that can do nothing more for it, and its
saved revision is then an ordinary change.
"""

from math import inf

from chanmesh.backoff import Backoff
from chanmesh.core.agent.attempt.state import AttemptState
from chanmesh.core.agent.attempt.table import AttemptTable
from chanmesh.core.agent.audit.auditor import Auditor
from chanmesh.core.agent.batch.completion import RECHECK_INTERVAL_S, find_search
from chanmesh.core.agent.batch.search import BatchSearch
from chanmesh.core.agent.batch.state import BatchState
from chanmesh.core.agent.change import ChangeScheduler
from chanmesh.core.agent.context import AgentContext
from chanmesh.core.agent.link.guard import iterate_violated
from chanmesh.core.agent.link.state import build_end
from chanmesh.wire.control import (
    NO_REVISION,
    Abort,
    BatchNotice,
    BatchPhase,
    ChangeState,
    Closure,
    Outcome,
    Presence,
    Update,
)
from chanmesh.wire.peer import AttemptKind

IDLE_TIMEOUT_S = 300.0
"""A member leaves if the search has been idle at its agent for this long, although it goes on elsewhere."""
MAX_FAILURE_COUNT = 8
FAILING_TIMEOUT_S = 30.0
"""Replaces `IDLE_TIMEOUT_S` after `MAX_FAILURE_COUNT` completions in a row have failed."""
MAX_OUTSIDE_FAILURE_COUNT = 2
_RETRY_BACKOFF = Backoff(0.25, 8.0)


class BatchMembership:
    def __init__(
        self, context: AgentContext, attempts: AttemptTable, auditor: Auditor, change: ChangeScheduler
    ) -> None:
        self._context = context
        self._attempts = attempts
        self._auditor = auditor
        self._change = change
        self._expects_batch = self._is_listed = False
        self._reported = self._declined = NO_REVISION
        """The last saved revisions that the leader has heard of, and that has left a batch by itself."""
        self._joined_at = self._completed_at = inf
        """When the checkpoint committed, and when that or the last own completion did."""
        self._completion_number = -1
        self._failure_count, self._retry_at = 0, -inf
        self._settled: dict[str, tuple[int, ...]] = {}
        """For each deferred peer: the settled candidate of the own conflicting cells at the last check."""

    @property
    def notice(self) -> BatchNotice | None:
        return self._attempts.batches.notice

    @property
    def accepts_batch(self) -> bool:
        """Whether the saved revision is a first one, and has no verdict apart from its deferred links."""
        committed, saved = self._context.committed, self._context.revisions.saved
        header = committed.header
        is_first = header.in_force.completed == saved if header.state_epoch else bool(saved.number)
        is_open = self._change.state in (ChangeState.QUEUED, ChangeState.SEARCHING)
        return is_open and is_first and committed.tracker.is_intact and saved != self._declined

    @property
    def is_leaving(self) -> bool:
        """Whether the leader has yet to hear that this member has left."""
        return self._is_listed and not self.accepts_batch

    def apply_update(self, update: Update, now: float) -> None:
        """Call it after the update's epochs, closures and proofs."""
        attempts, context = self._attempts, self._context
        self._expects_batch, self._reported = update.expects_batch, update.saved
        self._is_listed = update.batch is not None
        self._set_notice(update.batch if self.accepts_batch else None, now)
        for number, peers in update.dropped.items():
            if isinstance(state := attempts.open.get(number), BatchState):
                dropped = context.peers.detached[number] = context.peers.get_detached(state.id).union(peers)
                if context.operator in dropped:
                    attempts.leave_attempt(number)
                else:
                    state.drop_peers(dropped, update.version[1], now)
        for attempt in update.attempts:
            is_known = attempt.number in self._auditor.proofs or context.operator in update.dropped.get(
                attempt.number, ()
            )
            if attempt.is_batch and attempts.has_left(attempt.number) and not is_known:
                context.output.control_messages.append(Abort(attempt))

    def _set_notice(self, notice: BatchNotice | None, now: float) -> None:
        previous, self._attempts.batches.notice = self.notice, notice
        if previous is not None and (notice is None or notice.number != previous.number):
            self._joined_at = self._completed_at = inf
            for number, state in list(self._attempts.open.items()):
                if isinstance(state, BatchState) and state.is_member:
                    if isinstance(state, BatchSearch) and self._context.committed.is_in_force:
                        state.leave_batch(now)
                    else:
                        self._attempts.leave_attempt(number)

    def on_attempt_closed(self, state: AttemptState, closure: Closure, now: float) -> None:
        if state.id.number != self._completion_number:
            return
        if closure.outcome is Outcome.SOLVED:
            self._failure_count, self._completed_at = 0, now
        elif closure.outcome is Outcome.CANCELLED:
            self._declined = self._context.revisions.saved
        else:
            self._failure_count += 1
            self._retry_at = now + _RETRY_BACKOFF.get_delay_s(self._failure_count)

    def step(self, now: float) -> float:
        """Call it before `ChangeScheduler.schedule_attempts`. Return when to call again."""
        context, wake_at = self._context, inf
        if self.notice is not None and self.accepts_batch and context.committed.is_in_force:
            wake_at = self._complete_links(self.notice, now)
        if self.notice is not None and not self.accepts_batch:
            self._set_notice(None, now)
        if (notice := self.notice) is not None:
            is_collecting = notice.phase is BatchPhase.COLLECTING
            self._change.batch_state = ChangeState.QUEUED if is_collecting else ChangeState.SEARCHING
        else:
            self._change.batch_state = None
            if self._completion_number in self._attempts.open:
                self._attempts.leave_attempt(self._completion_number)
        is_unanswered = self._expects_batch and self._reported != context.revisions.saved
        self._change.awaits_batch = is_unanswered and not context.committed.header.state_epoch
        return wake_at

    def _complete_links(self, notice: BatchNotice, now: float) -> float:
        """Start a completion once the search has settled a deferred link, or else leave the batch."""
        context, in_force = self._context, self._context.committed.header.in_force
        presence, search = context.peers.presence, find_search(self._attempts.open, notice.number)
        if self._joined_at == inf:
            self._joined_at = self._completed_at = now
        online = [peer for peer in in_force.deferred if presence.get(peer) is Presence.ONLINE]
        # The presence of the other members follows their commit.
        is_early = now < self._joined_at + context.options.peer_timeout_s
        has_peers = online or (is_early and Presence.JOINING in map(presence.get, in_force.deferred))
        active_at = max(self._completed_at, -inf if search is None else search.active_at)
        timeout_s = FAILING_TIMEOUT_S if self._failure_count >= MAX_FAILURE_COUNT else IDLE_TIMEOUT_S
        if not has_peers or now >= active_at + timeout_s or self._has_failed_outside(search, online, now):
            self._declined = context.revisions.saved
            return inf
        if self._completion_number not in self._attempts.open and now >= self._retry_at:
            previous, self._settled = self._settled, {}
            if ready := [peer for peer in online if self._is_ready(peer, search, previous)]:
                self._start_completion(notice, ready, now)
        return now + RECHECK_INTERVAL_S

    def _has_failed_outside(self, search: BatchSearch | None, peers: list[str], now: float) -> bool:
        """Return whether the completions fail, and the search works on no link to `peers`."""
        if search is None or self._failure_count < MAX_OUTSIDE_FAILURE_COUNT:
            return False
        is_young = now < search.started_at + self._context.options.peer_timeout_s
        return not (is_young or any(map(search.has_peer, peers)))

    def _is_ready(self, peer: str, search: BatchSearch | None, previous: dict[str, tuple[int, ...]]) -> bool:
        """Return whether the link fits the channels in force, or its conflicts have stayed settled."""
        committed = self._context.committed
        if (link := committed.links.get(peer)) is None:
            return True
        own = committed.get_index(committed.header.in_force.completed).get_declaration(peer)
        cells = [
            each.own_cell for each in iterate_violated(build_end(own, committed.header.values), link.peer)
        ]
        if not cells:
            return True
        if search is None or not search.candidate or not search.list_unsettled_cells().isdisjoint(cells):
            return False
        self._settled[peer] = tuple(search.candidate[cell] for cell in cells)
        return previous.get(peer) == self._settled[peer]

    def _start_completion(self, notice: BatchNotice, ready: list[str], now: float) -> None:
        """After a failure, the peers take turns, because one of them may be in an unsolved area."""
        context, in_force = self._context, self._context.committed.header.in_force
        peers = [ready[self._failure_count % len(ready)]] if self._failure_count else ready
        revision = in_force.include_peers((*peers, *filter(context.peers.is_absent, in_force.deferred)))
        context.counters["completion_count"] += 1
        state = self._attempts.start_attempt(
            AttemptKind.COMPLETION, revision, 0, now, batch_number=notice.number
        )
        self._completion_number = state.id.number
