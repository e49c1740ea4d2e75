"""Opens the attempts that no single agent can start: global solves, and joint attempts of several changes."""

from collections import Counter
from collections.abc import Callable, Iterable

from chanmesh.core.leader.attempts import AttemptTable, OpenAttempt
from chanmesh.core.leader.changes import ChangeTable
from chanmesh.core.leader.decisions import AttemptDecider
from chanmesh.core.leader.joint import JointSchedule, find_cycles
from chanmesh.core.leader.proofs import ProofTable
from chanmesh.core.leader.registry_state import RegistryState
from chanmesh.core.leader.roster import Roster
from chanmesh.core.leader.sessions import SessionTable
from chanmesh.core.leader.updates import UpdateQueue
from chanmesh.core.options import MAX_RETRY_COUNT, LeaderOptions
from chanmesh.wire.control import ChangeState, Outcome, Presence
from chanmesh.wire.peer import AttemptId, AttemptKind


class SolveScheduler:
    def __init__(
        self,
        registry: RegistryState,
        sessions: SessionTable,
        attempts: AttemptTable,
        proofs: ProofTable,
        changes: ChangeTable,
        updates: UpdateQueue,
        decider: AttemptDecider,
        options: LeaderOptions,
        counters: Counter[str],
        random_bytes: Callable[[int], bytes],
        now: float,
    ) -> None:
        self._registry = registry
        self._sessions = sessions
        self._attempts = attempts
        self._proofs = proofs
        self._changes = changes
        self._updates = updates
        self._decider = decider
        self._options = options
        self._counters = counters
        self._random_bytes = random_bytes
        self._joint = JointSchedule()
        self._joint_blockers: dict[tuple[str, ...], tuple[str, ...]] = {}
        self._retry_count = 0
        self.roster: Roster | None = None
        self.has_cycles = False
        if (attempt_id := registry.header.global_attempt) is not None:
            self._announce_global_attempt(attempt_id, registry.records, now)

    def _announce_global_attempt(self, attempt_id: AttemptId, members: Iterable[str], now: float) -> None:
        attempt = self._attempts.announce_attempt(attempt_id, filter(self._is_participant, members), now)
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
        if outcome in (Outcome.SOLVED, Outcome.REFUTED):
            self._joint.reset_backoff(attempt.id.initiators)
        if attempt.waiting_for and len(attempt.id.initiators) > 1:
            self._joint_blockers[attempt.id.initiators] = attempt.waiting_for
        if attempt.id != header.global_attempt:
            return
        self.roster = None
        self._counters["detached_count"] += len(attempt.detached)
        self._counters["global_retry_count"] += outcome is Outcome.ABORTED
        self._retry_count = min(self._retry_count + 1, MAX_RETRY_COUNT) if outcome is Outcome.ABORTED else 0
        is_cold_due = header.is_cold_due and outcome in (Outcome.ABORTED, Outcome.REFUTED)
        self._registry.update_header(global_attempt=None, is_cold_due=is_cold_due)

    def open_global_attempt(self, now: float) -> None:
        header, sessions = self._registry.header, self._sessions
        if header.global_attempt is not None or not header.is_cold_due:
            return
        members = [name for name in sessions.sessions if self._is_participant(name)]
        if members:
            attempt_id = self._draw_attempt(AttemptKind.COLD, (), self._retry_count)
            self._registry.update_header(global_attempt=attempt_id)
            self._announce_global_attempt(attempt_id, members, now)
            self._updates.add_broadcast(members)

    def _is_participant(self, operator: str) -> bool:
        """Return whether a global attempt needs the vote of `operator`."""
        return self._sessions.get_presence(operator) is Presence.ONLINE

    def open_joint_attempts(self, now: float) -> None:
        dependencies = self._proofs.list_dependencies()
        for operator in self._changes.list_owners() + self._sessions.list_unavailable():
            sync = self._sessions.find_sync(operator)
            if sync is None or not sync.is_available:
                dependencies.pop(operator, None)
            elif sync.state is ChangeState.BLOCKED:
                dependencies.setdefault(operator, []).extend(sync.waiting_for)
        for initiators, blockers in list(self._joint_blockers.items()):
            if dependencies.keys().isdisjoint(initiators):
                del self._joint_blockers[initiators]
            for operator in dependencies.keys() & initiators:
                dependencies[operator] += blockers
        cycles = [cycle for cycle in find_cycles(dependencies) if not self._proofs.is_contradictory(cycle)]
        self.has_cycles = bool(cycles)
        joint = [each.id.initiators for each in self._attempts.open.values() if len(each.id.initiators) > 1]
        for initiators, retry_count in self._joint.iterate_due(cycles, set().union(*joint), now):
            self._counters["joint_attempt_count"] += 1
            attempt_id = self._draw_attempt(AttemptKind.CHANGE, initiators, retry_count)
            self._attempts.announce_attempt(attempt_id, initiators, now)
            self._updates.add_recipients(initiators)

    def _draw_attempt(self, kind: AttemptKind, initiators: tuple[str, ...], retry_count: int) -> AttemptId:
        number = int.from_bytes(self._random_bytes(7))
        return AttemptId(self._registry.header.cluster_id, number, kind, initiators, retry_count)
