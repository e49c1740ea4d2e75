"""One batch, from its first member to its last. Nothing here affects safety, and nothing is stored.

Every vote commits by the ordinary rule. This module only decides which attempts are open, and whose votes
they wait for. A new leader rebuilds a batch from its members' syncs.
"""

from collections.abc import Callable, Iterable
from math import inf

from chanmesh.core.leader.batch.attempt import BatchAttempt
from chanmesh.core.leader.batch.contention import is_contradictory
from chanmesh.core.leader.batch.roster import SearchRoster
from chanmesh.core.leader.batch.stragglers import StragglerTable, collect_waiters
from chanmesh.core.leader.batch.timing import CheckpointTimer
from chanmesh.core.leader.tables import LeaderTables
from chanmesh.wire.control import BatchNotice, BatchPhase, Outcome
from chanmesh.wire.peer import AttemptId, AttemptKind

MIN_ON_AIR_FRACTION = 0.98
"""If this fraction of the members has `current` channels, the checkpoint comes before the search."""
STRAGGLER_INTERVAL_S = 0.5
"""A checkpoint without progress for this long looks for stragglers, and again at this interval."""
STRAGGLER_INTERVAL_S_PER_MISSING = 0.000_1
"""Each search for stragglers visits every member whose vote is missing or unmatched."""
BURST_RATE = 200.0
"""A batch that gains this many members a second collects for up to `BURST_DELAY_FACTOR` times as long."""
BURST_DELAY_FACTOR = 10
APPLY_S_PER_MEMBER = 0.000_4
"""Over twice what the leader and the hubs take to pass on and apply a checkpoint's epoch."""
ANNOUNCED_FRACTION = 0.75
"""A shared search updates its members once their count has fallen to this fraction."""


class Batch:
    def __init__(
        self, tables: LeaderTables, notice: BatchNotice, on_released: Callable[[str, bool], None], now: float
    ) -> None:
        """`on_released` takes a member that leaves, and whether another batch may take it."""
        self._registry, self._sessions, self._attempts, self._proofs, self._changes, *_ = tables
        self._options, self._counters = tables.options, tables.counters
        self._on_released = on_released
        self.number, self.phase = notice.number, notice.phase
        self.members: dict[str, None] = {}
        self.search: BatchAttempt | None = None
        self.checkpoint: BatchAttempt | None = None
        self.resumes_at = -inf
        """After a change of leader: until when the members reconnect."""
        self.admitted_at = -inf
        """When a change last entered the shared search."""
        self.roster = SearchRoster(tables)
        self._timer = CheckpointTimer(tables.options, self.members, now)
        self._created_at = now
        self._stragglers: StragglerTable | None = None
        self._stragglers_at = -inf
        self._is_unsearched = False
        """The open checkpoint has had no search before it."""
        self._max_member_count = 0
        """The most members since `_announce_member_count` last sent updates."""

    @property
    def notice(self) -> BatchNotice:
        return BatchNotice(self.number, self.phase, len(self.members))

    @property
    def is_joining(self) -> bool:
        """Whether an attempt is putting the members into force."""
        return self.phase in (BatchPhase.SEARCHING, BatchPhase.CHECKPOINTING)

    def list_attempts(self) -> list[BatchAttempt]:
        """An attempt that this step has closed stays in its field until `on_attempt_closed`."""
        is_open = self._attempts.is_open
        return [each for each in (self.search, self.checkpoint) if each is not None and is_open(each)]

    def advance_phase(self, phase: BatchPhase, now: float) -> None:
        if phase > self.phase:
            self.phase = phase
            self._timer.restart(now)
            if phase is BatchPhase.COMPLETING:
                self._end_voting()

    # Members and attempts

    def add_member(self, operator: str, now: float) -> None:
        self.members[operator], self._timer.progress_at = None, now
        self._max_member_count = max(self._max_member_count, len(self.members))
        self._sessions.add_recipient(operator)
        self.update_member(operator)

    def update_member(self, operator: str) -> None:
        """The attempts wait for the vote of `operator` only while it is available."""
        for attempt in self.list_attempts():
            attempt.listeners[operator] = None
            if not self._sessions.is_available(operator):
                self._attempts.excuse_voter(attempt, operator)
                attempt.discard_reports(operator)
            elif attempt.is_voting and attempt.needs_vote(operator) and operator not in attempt.votes:
                attempt.missing[operator] = None

    def release_member(self, operator: str, may_return: bool = False) -> None:
        del self.members[operator]
        for attempt in self.list_attempts():
            self._attempts.withdraw_vote(attempt, operator)
            self._attempts.excuse_voter(attempt, operator)
            attempt.discard_reports(operator)
        self._sessions.add_recipient(operator)
        self._on_released(operator, may_return)

    def release_all(self, outcome: Outcome, may_return: bool = False) -> None:
        attempts, self.search, self.checkpoint = self.list_attempts(), None, None
        for attempt in attempts:
            self._attempts.close_attempt(attempt, outcome)
        for operator in list(self.members):
            self.release_member(operator, may_return)

    def try_adopt_attempt(self, attempt: BatchAttempt, now: float) -> bool:
        """Take an attempt that the previous leader has opened. Return whether the batch lacked one."""
        is_search = attempt.id.kind is AttemptKind.BATCH
        if is_search and self.search is None:
            self.search = attempt
            self.advance_phase(BatchPhase.COMPLETING if attempt.id.retry_count else BatchPhase.SEARCHING, now)
        elif not is_search and self.checkpoint is None and self.phase < BatchPhase.COMPLETING:
            self.checkpoint = attempt
            self.advance_phase(BatchPhase.CHECKPOINTING, now)
        else:
            return False
        self._attach_attempt(attempt)
        return True

    def _open_attempt(self, kind: AttemptKind, now: float) -> BatchAttempt:
        retry_count = int(self.phase is BatchPhase.COMPLETING)
        number, cluster_id = self._attempts.draw_number(), self._registry.header.cluster_id
        attempt_id = AttemptId(cluster_id, number, kind, (), retry_count, 0, self.number)
        attempt = self._attempts.open_attempt(attempt_id, (), now)
        assert isinstance(attempt, BatchAttempt)
        self._attach_attempt(attempt)
        self._sessions.add_recipients(self.members, is_broadcast=True)
        return attempt

    def _attach_attempt(self, attempt: BatchAttempt) -> None:
        attempt.members, attempt.is_voting = self.members, self.phase < BatchPhase.COMPLETING
        attempt.listeners.update(self.members)
        if attempt.is_voting:
            available = filter(self._sessions.is_available, self.members)
            attempt.missing = {name: None for name in available if name not in attempt.votes}

    def on_attempt_closed(self, attempt: BatchAttempt, outcome: Outcome, now: float) -> None:
        is_search = attempt is self.search
        if not (is_search or attempt is self.checkpoint):
            return
        self.search, self.checkpoint = (None, self.checkpoint) if is_search else (self.search, None)
        is_retried = self.is_joining and outcome is Outcome.ABORTED
        if outcome is Outcome.SOLVED and not is_search:
            if self.search is not None:
                self.search.spares_connected_until = now + APPLY_S_PER_MEMBER * len(self.members)
            self.advance_phase(BatchPhase.COMPLETING, now)
            for operator in [name for name in self.members if not self.is_incomplete(name)]:
                self.release_member(operator, may_return=True)
            self.release_contradictory(self.members)
        elif not (is_search and is_retried):
            self.release_all(outcome, may_return=outcome is Outcome.SOLVED or is_retried)

    def is_incomplete(self, operator: str) -> bool:
        return self._registry.is_in_force(operator) and operator in self._changes.pending

    def release_contradictory(self, operators: Iterable[str]) -> None:
        """Release one owner of each proof that holds on several members: a refuted one, or else the last."""
        ordered = sorted(operators, key=self._registry.refuted.__contains__)
        for name in reversed(ordered):
            if name in self.members and is_contradictory(self._proofs, name, self.members):
                self._counters["eviction_count"] += 1
                self.release_member(name)

    def _end_voting(self) -> None:
        attempts, checkpoint, self.checkpoint = self.list_attempts(), self.checkpoint, None
        if checkpoint is not None and checkpoint in attempts:
            self._attempts.close_attempt(checkpoint, Outcome.ABORTED)
        if self.search is not None and self.search in attempts:
            self._attempts.discard_votes(self.search)
            self._attempts.retire_table(self.search.unmatched)
            self.search.is_voting, self.search.unmatched = False, {}

    # Phases

    def step(self, has_expected_joiners: bool, may_start: bool, now: float) -> None:
        """`has_expected_joiners` says that connected members have yet to save."""
        if self._sessions.report_deadline or now < self.resumes_at:
            self._timer.progress_at = now
        elif self.phase is BatchPhase.COLLECTING:
            self._collect_members(has_expected_joiners, may_start, now)
        else:
            self._maintain_search(now)
            if self.phase is BatchPhase.SEARCHING:
                self._watch_search(now)
            elif self.phase is BatchPhase.CHECKPOINTING:
                self._watch_checkpoint(now)
            elif self._sessions.sessions.keys().isdisjoint(self.members):
                self.release_all(Outcome.ABORTED)
            elif self.search is None:
                self.search = self._open_attempt(AttemptKind.BATCH, now)
            else:
                self._announce_member_count()

    def _announce_member_count(self) -> None:
        """The members spread their turns by `BatchNotice.member_count`, but get no update while they wait."""
        if len(self.members) <= ANNOUNCED_FRACTION * self._max_member_count:
            self._max_member_count = len(self.members)
            self._sessions.add_recipients(self.members, is_broadcast=True)

    def _collect_members(self, has_expected_joiners: bool, may_start: bool, now: float) -> None:
        options = self._options
        idle_s = options.batch_idle_timeout_s if has_expected_joiners else options.min_batch_delay_s
        max_delay_s = options.max_batch_delay_s
        if len(self.members) >= BURST_RATE * max(now - self._created_at, max_delay_s):
            max_delay_s *= BURST_DELAY_FACTOR
        due_at = min(self._timer.progress_at + idle_s, self._created_at + max_delay_s)
        if may_start and now >= max(due_at, self._created_at + options.min_batch_delay_s):
            self._counters["batch_count"] += 1
            self._counters["batch_member_count"] += len(self.members)
            if self._is_on_air():
                self._is_unsearched = True
                self.advance_phase(BatchPhase.CHECKPOINTING, now)
                self._watch_checkpoint(now)
            else:
                self._start_search(now)

    def _is_on_air(self) -> bool:
        """Most such members keep their channels, so they need neither a search nor a second vote."""
        sessions = list(filter(None, map(self._sessions.sessions.get, self.members)))
        count = sum(session.sync.has_current for session in sessions)
        return count >= max(self._options.min_unsearched_count, MIN_ON_AIR_FRACTION * len(sessions))

    def _start_search(self, now: float) -> None:
        """An open checkpoint ends, and an open search gets as long again as it has had."""
        checkpoint, self.checkpoint = self.checkpoint, None
        if checkpoint is not None:
            self._attempts.close_attempt(checkpoint, Outcome.ABORTED)
        self._stragglers, self._is_unsearched = None, False
        self.phase = BatchPhase.SEARCHING
        self.search = self.search or self._open_attempt(AttemptKind.BATCH, now)
        self._timer.extend_search(self.search, now)

    def _maintain_search(self, now: float) -> None:
        if (search := self.search) is None:
            return
        for name in filter(self.members.__contains__, self.roster.attach_returned(search, now)):
            self.update_member(name)
        for name in self.roster.detach_requested(search, now):
            if name in self.members and self.phase is BatchPhase.COMPLETING:
                self.release_member(name)

    def _watch_search(self, now: float) -> None:
        if self.search is None or self._timer.is_checkpoint_due(self.search, now):
            self.advance_phase(BatchPhase.CHECKPOINTING, now)
            self._watch_checkpoint(now)

    def _watch_checkpoint(self, now: float) -> None:
        """A detached member stays in the batch until the commit, which its own attempt would delay."""
        if (checkpoint := self.checkpoint) is None:
            self._counters["checkpoint_count"] += 1
            self.checkpoint = self._open_attempt(AttemptKind.CHECKPOINT, now)
            return
        if self._timer.defers_too_many(checkpoint, self.search, self._is_unsearched, now):
            self._start_search(now)
            return
        leaving, checkpoint.detach_requests = checkpoint.detach_requests, []
        idle_s, timeout_s = (
            self._timer.measure_idle_time(checkpoint, now),
            self._timer.get_stall_timeout(checkpoint),
        )
        interval_s = STRAGGLER_INTERVAL_S + STRAGGLER_INTERVAL_S_PER_MISSING * (
            len(checkpoint.missing) + len(checkpoint.unmatched)
        )
        is_due = idle_s >= interval_s and now >= self._stragglers_at
        waiters = collect_waiters(checkpoint) if is_due else {}
        if is_due:
            self._stragglers = self._stragglers or StragglerTable(checkpoint)
            self._stragglers_at = now + interval_s
            overdue = self._stragglers.list_overdue(waiters, timeout_s, now)
            leaving += overdue if idle_s >= timeout_s else ()
        for name in leaving:
            self._counters["straggler_count"] += 1
            self._attempts.detach_voter(checkpoint, name)
            checkpoint.awaited.pop(name, None)
        if is_due or leaving:
            self._notify_waiters(checkpoint, collect_waiters(checkpoint) if leaving else waiters)
        if (
            len(checkpoint.detached) >= len(self.members)
            and checkpoint.detached.keys() >= self.members.keys()
        ):
            self.release_all(Outcome.ABORTED, may_return=True)

    def _notify_waiters(self, checkpoint: BatchAttempt, waiters: dict[str, set[str]]) -> None:
        """Ask the agents without a vote whom they wait for, and tell all waiters whom to go on without."""
        dropped = checkpoint.dropped
        for name in (*checkpoint.missing, *sorted(waiters)):
            if name not in dropped and name not in checkpoint.votes:
                dropped[name] = set()
                self._sessions.add_recipients((name,))
        for peer in sorted(waiters.keys() & checkpoint.detached.keys()):
            for name in sorted(waiters[peer]):
                dropped.setdefault(name, set()).add(peer)
                self._sessions.add_recipients((name,))
