"""Opens and retries the global attempt."""

from collections import Counter
from collections.abc import Iterable

from chanmesh.core.leader.attempts import OpenAttempt
from chanmesh.core.leader.decisions import AttemptDecider
from chanmesh.core.leader.roster import Roster
from chanmesh.core.leader.tables import LeaderTables
from chanmesh.core.leader.updates import UpdateQueue
from chanmesh.core.options import MAX_RETRY_COUNT, LeaderOptions
from chanmesh.wire.control import Outcome, Presence
from chanmesh.wire.peer import AttemptKind


class SolveScheduler:
    def __init__(
        self,
        tables: LeaderTables,
        updates: UpdateQueue,
        decider: AttemptDecider,
        options: LeaderOptions,
        counters: Counter[str],
        now: float,
    ) -> None:
        self._registry, self._sessions, self._attempts, *_ = tables
        self._updates = updates
        self._decider = decider
        self._options = options
        self._counters = counters
        self._retry_count = 0
        self.roster: Roster | None = None
        if (attempt_id := self._registry.header.global_attempt) is not None:
            members = self._list_participants(self._registry.records)
            self._create_roster(self._attempts.announce_attempt(attempt_id, members, now))

    def _create_roster(self, attempt: OpenAttempt) -> None:
        in_force = filter(self._registry.is_in_force, self._registry.records)
        self.roster = Roster(attempt, in_force, self._sessions, self._attempts, self._decider, self._options)

    def update_member(self, operator: str, now: float) -> None:
        if self.roster is not None and self.roster.attempt.id.number in self._attempts.open:
            self.roster.update_member(operator, now)

    def maintain_global_attempt(self, now: float) -> None:
        if (roster := self.roster) is None or roster.attempt.id.number not in self._attempts.open:
            return
        is_stalled = now >= self._attempts.get_deadline(roster.attempt)
        self._counters["stall_count"] += roster.detach_members(now, is_stalled) and is_stalled
        if roster.take_broadcast(now):
            self._updates.add_broadcast(self._sessions.sessions)

    def on_attempt_closed(self, attempt: OpenAttempt, outcome: Outcome) -> None:
        header = self._registry.header
        if attempt.id != header.global_attempt:
            return
        self.roster = None
        self._counters["detached_count"] += len(attempt.detached)
        self._counters["global_retry_count"] += outcome is Outcome.ABORTED
        self._retry_count = min(self._retry_count + 1, MAX_RETRY_COUNT) if outcome is Outcome.ABORTED else 0
        is_cold_due = header.is_cold_due and outcome in (Outcome.ABORTED, Outcome.REFUTED)
        self._registry.update_header(global_attempt=None, is_cold_due=is_cold_due)

    def open_global_attempt(self, now: float) -> None:
        header = self._registry.header
        if header.global_attempt is not None or not header.is_cold_due:
            return
        if members := self._list_participants(self._sessions.sessions):
            attempt = self._decider.start_attempt(AttemptKind.COLD, members, self._retry_count, now)
            self._registry.update_header(global_attempt=attempt.id)
            self._create_roster(attempt)

    def _list_participants(self, members: Iterable[str]) -> list[str]:
        """Return those of `members` whose votes a global attempt needs."""
        return [name for name in members if self._sessions.get_presence(name) is Presence.ONLINE]
