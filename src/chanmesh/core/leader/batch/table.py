"""The batches, and which member is in which. Only one at a time puts its members into force."""

from collections import OrderedDict
from collections.abc import Iterator
from math import inf

from chanmesh.core.leader import verdicts
from chanmesh.core.leader.batch.announcer import BatchAnnouncer
from chanmesh.core.leader.batch.arrivals import ArrivalTable, accepts_joining
from chanmesh.core.leader.batch.attempt import BatchAttempt
from chanmesh.core.leader.batch.contention import ContentionTable
from chanmesh.core.leader.batch.phases import Batch
from chanmesh.core.leader.open_attempt import OpenAttempt
from chanmesh.core.leader.tables import LeaderTables
from chanmesh.wire.control import BatchNotice, BatchPhase, Contention, Outcome, Sync
from chanmesh.wire.peer import AttemptId, AttemptKind

STEP_INTERVAL_S = 0.1
MAX_ENDED_COUNT = 1_000
ADMISSION_WINDOW_S = 60.0
"""A shared search takes the changes of further areas until none has entered it for this long."""


class BatchTable:
    def __init__(self, tables: LeaderTables) -> None:
        self._tables = tables
        self._registry, self._sessions, self._attempts, *_, self._options, _ = tables
        self._arrivals = ArrivalTable(tables)
        self._contention = ContentionTable(tables)
        self._batches: dict[int, Batch] = {}
        self._by_member: dict[str, Batch] = {}
        self._ended: OrderedDict[int, None] = OrderedDict()
        """The numbers of the batches that a returning member must not revive."""
        self._released: list[str] = []
        """The members that another batch may take, until the next step."""
        self._step_at = inf
        self.expects_batch = False

    # Events

    def on_sync(self, operator: str, sync: Sync, is_new_session: bool, now: float) -> None:
        """Call it once the attempts that `sync` lists are open."""
        if is_new_session and sync.batch is not None and operator not in self._by_member:
            self._resume_member(operator, sync.batch, now)
        self._follow_session(operator, sync, now)
        if (batch := self._by_member.get(operator)) is not None:
            if self._belongs_to(batch, operator, sync):
                batch.update_member(operator)
                self._adopt_attempts(batch, sync.attempts, now)
                return
            batch.release_member(operator)
        self._arrivals.on_sync(operator, sync, now)

    def _follow_session(self, operator: str, sync: Sync | None, now: float) -> None:
        for batch in self._batches.values():
            if batch.search is not None:
                batch.roster.follow_session(batch.search, operator, sync, now)

    def _belongs_to(self, batch: Batch, operator: str, sync: Sync) -> bool:
        """An unavailable joiner stays, like a disconnected one. A slow disk can affect thousands at once."""
        if batch.phase is BatchPhase.COMPLETING:
            return operator in self._tables.changes.pending and sync.accepts_batch and sync.is_available
        return not self._registry.is_in_force(operator) and accepts_joining(sync)

    def _resume_member(self, operator: str, notice: BatchNotice, now: float) -> None:
        """Rebuild a batch of the previous leader. It decides nothing until its members have reconnected."""
        if (batch := self._batches.get(notice.number)) is None and notice.number not in self._ended:
            batch = self._create_batch(notice, now)
        elif batch is None or batch.resumes_at == -inf:
            return
        batch.resumes_at = max(batch.resumes_at, now + self._options.batch_idle_timeout_s)
        batch.advance_phase(notice.phase, now)
        self._add_member(batch, operator, now)

    def _add_member(self, batch: Batch, operator: str, now: float) -> None:
        self._by_member[operator] = batch
        batch.add_member(operator, now)

    def _adopt_attempts(self, batch: Batch, attempt_ids: tuple[AttemptId, ...], now: float) -> None:
        for attempt_id in attempt_ids:
            attempt = self._attempts.open.get(attempt_id.number)
            is_orphan = isinstance(attempt, BatchAttempt) and attempt.members is not batch.members
            if is_orphan and attempt is not None and attempt.id.batch_number == batch.number:
                assert isinstance(attempt, BatchAttempt)
                if not batch.try_adopt_attempt(attempt, now):
                    self._attempts.close_attempt(attempt, Outcome.ABORTED)

    def on_contention(self, attempt_id: AttemptId, contention: Contention, now: float) -> None:
        """An agent searches a cell both in `attempt_id` and in another attempt."""
        attempt, rival = (
            self._attempts.open.get(attempt_id.number),
            self._batches.get(contention.batch_number),
        )
        if attempt is None or attempt.id != attempt_id or (rival is not None and rival.is_joining):
            return
        if attempt_id.kind is AttemptKind.BATCH:
            self._merge_batches(self._batches.get(attempt_id.batch_number), rival, now)
        elif attempt_id.kind is AttemptKind.CHANGE and len(attempt_id.initiators) == 1:
            batch = self._by_member.get(initiator := attempt_id.initiators[0])
            self._contention.record_report(attempt, batch is not None, now)
            if batch is None:
                self._admit_change(initiator, rival, now)
            elif batch.phase is BatchPhase.COMPLETING:
                self._contention.yield_if_due(attempt, contention.must_yield, now)

    def _admit_change(self, operator: str, rival: Batch | None, now: float) -> None:
        recent = (each for each in self._batches.values() if now < each.admitted_at + ADMISSION_WINDOW_S)
        batch = rival or max(recent, key=lambda each: each.admitted_at, default=None)
        if batch is not None:
            names = [operator] if batch.phase is BatchPhase.COMPLETING else []
        elif names := self._contention.take_group(operator, self._by_member, now):
            self._tables.counters["merge_count"] += 1
            batch = self._create_batch(
                BatchNotice(self._attempts.draw_number() or 1, BatchPhase.COMPLETING), now
            )
        else:
            return
        self._admit_members(batch, names, now)

    def start_shared_search(self, operators: list[str], now: float) -> None:
        """Open a search for the pending changes of `operators`, without waiting for a contention."""
        if len(names := [name for name in operators if name not in self._by_member]) > 1:
            notice = BatchNotice(self._attempts.draw_number() or 1, BatchPhase.COMPLETING)
            self._admit_members(self._create_batch(notice, now), names, now)

    def _admit_members(self, batch: Batch, operators: list[str], now: float) -> None:
        for name in operators:
            if self._contention.may_enter(name, batch.members):
                self._tables.counters["admission_count"] += 1
                self._arrivals.remove_member(name)
                self._add_member(batch, name, now)
                batch.admitted_at = now

    def _merge_batches(self, first: Batch | None, second: Batch | None, now: float) -> None:
        """Two shared searches contend, so the one with fewer members ends."""
        if first and second and first is not second and first.phase == second.phase == BatchPhase.COMPLETING:
            smaller, larger = sorted((first, second), key=lambda each: len(each.members))
            names = list(smaller.members)
            self._end_batch(smaller.number, Outcome.YIELDED)
            self._admit_members(larger, names, now)

    def on_disconnected(self, operator: str, now: float) -> None:
        self._follow_session(operator, None, now)
        if (batch := self._by_member.get(operator)) is not None:
            batch.update_member(operator)
        else:
            self._arrivals.remove_member(operator)

    def remove_member(self, operator: str) -> None:
        if (batch := self._by_member.get(operator)) is not None:
            batch.release_member(operator)

    def on_attempt_closed(self, attempt: OpenAttempt, outcome: Outcome, now: float) -> None:
        if isinstance(attempt, BatchAttempt):
            if (batch := self._batches.get(attempt.id.batch_number)) is not None:
                batch.on_attempt_closed(attempt, outcome, now)
                self._step_at = now
        elif attempt.id.kind is AttemptKind.AUDIT:
            self._on_audit_closed(attempt.id)
        elif self._batches:
            for operator in filter(self._by_member.__contains__, attempt.votes):
                batch = self._by_member[operator]
                if batch.phase is BatchPhase.COMPLETING and operator not in self._tables.changes.pending:
                    batch.release_member(operator)
        self._contention.on_attempt_closed(attempt)

    def _on_audit_closed(self, audit_id: AttemptId) -> None:
        """The checkpoint of first revisions leaves fewer owners, so their proofs release nobody before it."""
        search = self._attempts.open.get(audit_id.batch_number)
        proof = self._tables.proofs.proofs.get(audit_id.number)
        if proof is not None and isinstance(search, BatchAttempt):
            search.has_proof = True
            batch = self._batches.get(search.id.batch_number)
            if batch is not None and batch.phase is BatchPhase.COMPLETING:
                owners = set(verdicts.list_owners(proof))
                batch.release_contradictory(filter(owners.__contains__, batch.members))

    def _on_released(self, operator: str, may_return: bool) -> None:
        del self._by_member[operator]
        if self._registry.is_in_force(operator) or not self._sessions.is_available(operator):
            self._arrivals.remove_member(operator)
        elif may_return:
            self._released.append(operator)

    # Stepping

    def _create_batch(self, notice: BatchNotice, now: float) -> Batch:
        batch = self._batches[notice.number] = Batch(self._tables, notice, self._on_released, now)
        self._step_at = min(self._step_at, now + STEP_INTERVAL_S)
        return batch

    def step(self, now: float) -> float:
        """Admit the new joiners, and advance the batches. Return when to step again."""
        for operator in self._released:
            self._arrivals.add_again(operator, now)
        self._released = []
        self._admit_joiners(now)
        if now >= self._step_at:
            for number, batch in list(self._batches.items()):
                may_start = not any(each.is_joining for each in self._batches.values())
                if batch.members:
                    batch.step(bool(self._arrivals.unsaved), may_start, now)
                if not batch.members:
                    self._end_batch(number, Outcome.SOLVED)
            self._step_at = now + STEP_INTERVAL_S if self._batches else inf
        is_expected = self._arrivals.may_burst or self._find_collecting() is not None
        if is_expected and not self.expects_batch:
            self._sessions.add_recipients(self._arrivals.unsaved, is_broadcast=True)
        self.expects_batch = is_expected
        return now if self._released else self._step_at

    def _find_collecting(self) -> Batch | None:
        return next((each for each in self._batches.values() if each.phase is BatchPhase.COLLECTING), None)

    def _admit_joiners(self, now: float) -> None:
        batch = self._find_collecting()
        for operator in self._arrivals.take_burst(1 if batch else self._options.min_batch_count, now):
            number = 0 if batch else self._attempts.draw_number() or 1
            batch = batch or self._create_batch(BatchNotice(number, BatchPhase.COLLECTING), now)
            self._add_member(batch, operator, now)

    def _end_batch(self, number: int, outcome: Outcome) -> None:
        self._batches.pop(number).release_all(outcome)
        self._ended[number] = None
        if len(self._ended) > MAX_ENDED_COUNT:
            self._ended.popitem(last=False)

    # Updates

    def iterate_attempts(self) -> Iterator[BatchAttempt]:
        return (attempt for batch in self._batches.values() for attempt in batch.list_attempts())

    def create_announcer(self) -> BatchAnnouncer:
        return BatchAnnouncer(self._batches.values(), self._by_member, self._registry)
