"""The open attempts and their votes. None of it is durable: agents tell a new leader again."""

from collections import OrderedDict
from collections.abc import Callable, Container, Iterable, Mapping, Sequence
from typing import Any

from msgspec.structs import replace

from chanmesh.core.leader.batch.attempt import BatchAttempt
from chanmesh.core.leader.open_attempt import OpenAttempt
from chanmesh.core.leader.relaxed_solutions import RelaxedSolutionTable
from chanmesh.core.leader.sessions import SessionTable
from chanmesh.wire.control import Closure, Outcome, Sync, Vote, WaitingFor
from chanmesh.wire.peer import AttemptId, AttemptKind

KEPT_VOTE_NUMBER = 0
"""The number of a vote that has outlived its session. A newer vote or revision replaces it."""
MAX_CLOSURE_COUNT = 100_000
STEP_FREED_COUNT = 1_000
"""Freeing 100,000 votes at once would hold the interpreter lock for so long that the lease becomes stale."""


class AttemptTable:
    def __init__(self, sessions: SessionTable, cluster_id: int, random_bytes: Callable[[int], bytes]) -> None:
        self._sessions = sessions
        self._cluster_id = cluster_id
        self._random_bytes = random_bytes
        self.open: dict[int, OpenAttempt] = {}
        self.global_attempt: OpenAttempt | None = None
        self.undecided: dict[OpenAttempt, None] = {}
        """The attempts that may be ready to commit."""
        self.closed: list[tuple[OpenAttempt, Closure]] = []
        """The attempts that this step has closed."""
        self.closures: OrderedDict[int, Closure] = OrderedDict()
        self.relaxed_solutions = RelaxedSolutionTable()
        self._voted: dict[str, dict[OpenAttempt, Vote]] = {}
        self._initiated: dict[str, dict[OpenAttempt, None]] = {}
        self.retired_tables: list[dict[str, Any]] = []
        """The large tables that nothing reads any more. Steps free their entries in shares."""

    def retire_table(self, table: dict[str, Any]) -> None:
        if len(table) > STEP_FREED_COUNT:
            self.retired_tables.append(table)

    def free_retired_entries(self) -> None:
        if self.retired_tables:
            table = self.retired_tables[-1]
            for _ in range(min(len(table), STEP_FREED_COUNT)):
                table.popitem()
            if not table:
                self.retired_tables.pop()

    def get_votes(self, operator: str) -> Mapping[OpenAttempt, Vote]:
        return self._voted.get(operator, {})

    def is_open(self, attempt: OpenAttempt) -> bool:
        return self.open.get(attempt.id.number) is attempt

    def list_initiated(self, operator: str) -> list[OpenAttempt]:
        return list(self._initiated.get(operator, ()))

    def draw_number(self) -> int:
        return int.from_bytes(self._random_bytes(7))

    def start_attempt(
        self, kind: AttemptKind, members: Sequence[str], retry_count: int, now: float, yield_count: int = 0
    ) -> OpenAttempt:
        """Open an attempt that no single agent can start, and tell `members` to join it."""
        number, is_global = self.draw_number(), kind is AttemptKind.COLD
        initiators = () if is_global else (*members,)
        attempt_id = AttemptId(self._cluster_id, number, kind, initiators, retry_count, yield_count)
        self._sessions.add_recipients(members, is_broadcast=is_global)
        return self.open_attempt(attempt_id, members, now)

    def open_attempt(self, attempt_id: AttemptId, members: Iterable[str], now: float) -> OpenAttempt:
        """`members` are the initiators, or all whose votes a global attempt needs."""
        attempt_type = BatchAttempt if attempt_id.is_batch else OpenAttempt
        attempt = attempt_type(attempt_id, now, now, now, dict.fromkeys(members))
        self.open[attempt_id.number] = attempt
        self.global_attempt = attempt if attempt_id.is_global else self.global_attempt
        attempt.listeners.update(attempt.missing)
        for operator in attempt_id.initiators:
            self._initiated.setdefault(operator, {})[attempt] = None
        return attempt

    def close_attempt(
        self, attempt: OpenAttempt, outcome: Outcome, waiting_for: WaitingFor = (), retuned_count: int = 0
    ) -> None:
        del self.open[number := attempt.id.number]
        self.undecided.pop(attempt, None)
        self.global_attempt = None if attempt.id.is_global else self.global_attempt
        for operator in attempt.votes:
            del self._voted[operator][attempt]
        for operator in set(attempt.id.initiators):
            del self._initiated[operator][attempt]
            if not self._initiated[operator]:
                del self._initiated[operator]
        closure = self.closures[number] = Closure(number, outcome, waiting_for, retuned_count)
        self.closed.append((attempt, closure))
        for operator in attempt.listeners:
            self._sessions.add_closure(operator, closure)
        if len(self.closures) > MAX_CLOSURE_COUNT:
            self.closures.popitem(last=False)

    def add_vote(self, attempt: OpenAttempt, operator: str, vote: Vote, sync: Sync, now: float) -> None:
        """Keep `vote`, unless the operator's current vote is at least as new."""
        previous = attempt.votes.get(operator)
        if previous and (previous.number, previous.applied_epoch) >= (vote.number, vote.applied_epoch):
            return
        self.withdraw_vote(attempt, operator)
        if previous is None or (previous.links, previous.digest_sum) != (vote.links, vote.digest_sum):
            attempt.active_at = now  # A repeated vote is no progress, and must not postpone the timeout.
        attempt.votes[operator] = self._voted.setdefault(operator, {})[attempt] = vote
        attempt.on_vote_added(operator, vote)
        attempt.vote_syncs[operator] = sync
        attempt.missing.pop(operator, None)
        attempt.voters.add(operator)
        attempt.conflicted.discard(operator)

    def excuse_voter(self, attempt: OpenAttempt, operator: str) -> None:
        """Let a large attempt commit without the vote of `operator`."""
        attempt.missing.pop(operator, None)
        attempt.conflicted.discard(operator)
        self.undecided[attempt] = None

    def detach_voter(self, attempt: OpenAttempt, operator: str) -> None:
        """Let a large attempt go on without `operator` for good."""
        attempt.detached[operator] = None
        self.withdraw_vote(attempt, operator)
        self.excuse_voter(attempt, operator)

    def discard_votes(self, attempt: OpenAttempt) -> None:
        """`attempt` stays open, but will never commit."""
        for operator in attempt.votes:
            del self._voted[operator][attempt]
        self.retire_votes(attempt)
        attempt.votes, attempt.vote_syncs, attempt.missing = {}, {}, {}

    def retire_votes(self, attempt: OpenAttempt) -> None:
        self.retire_table(attempt.votes)
        self.retire_table(attempt.vote_syncs)

    def withdraw_votes(self, operator: str, sync: Sync) -> None:
        for attempt, vote in list(self.get_votes(operator).items()):
            has_saved = sync.saved != attempt.vote_syncs[operator].saved  # It may have locked a cell.
            if has_saved if vote.number == KEPT_VOTE_NUMBER else is_withdrawn(vote, sync):
                self.withdraw_vote(attempt, operator)

    def end_session(self, operator: str, stored_votes: Container[bytes] | None) -> None:
        """Withdraw the votes of `operator`. Keep a global attempt's, unless `stored_votes` lacks it."""
        for attempt, vote in list(self.get_votes(operator).items()):
            if attempt.id.is_global and (stored_votes is None or vote.vote_id in stored_votes):
                kept = replace(vote, number=KEPT_VOTE_NUMBER)
                attempt.votes[operator] = self._voted[operator][attempt] = kept
            else:
                self.withdraw_vote(attempt, operator)

    def withdraw_vote(self, attempt: OpenAttempt, operator: str) -> None:
        if (vote := attempt.votes.pop(operator, None)) is not None:
            attempt.on_vote_withdrawn(operator, vote)
            del self._voted[operator][attempt]
            if attempt.needs_vote(operator):
                attempt.missing[operator] = None

    def confirm_attempts(self, operator: str, sync: Sync | None, now: float) -> None:
        """Note which attempts of `operator` its `sync` lists, and abort those that it has given up."""
        for attempt in self.list_initiated(operator):
            if sync is not None and attempt.id in sync.attempts:
                attempt.confirmed.add(operator)
            elif operator in attempt.confirmed:
                attempt.confirmed.remove(operator)
                attempt.orphaned_at = now
                if sync is not None:
                    self.close_attempt(attempt, Outcome.ABORTED)


def is_withdrawn(vote: Vote, sync: Sync) -> bool:
    return vote.number <= sync.vote_count and vote.number not in sync.live_votes
