"""The open attempts and their votes. None of it is durable: agents tell a new leader again."""

from collections import OrderedDict
from collections.abc import Callable, Container, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import islice
from typing import cast

from msgspec.structs import replace

from chanmesh.core.leader.audits import Audit
from chanmesh.core.leader.relaxed_solutions import RelaxedSolutionTable
from chanmesh.core.leader.sessions import SessionTable
from chanmesh.core.leader.status import AttemptKindName, AttemptStatus, format_attempt_id
from chanmesh.core.options import LeaderOptions
from chanmesh.wire.control import Closure, Outcome, Sync, Vote, WaitingFor
from chanmesh.wire.peer import DIGEST_MODULUS, AttemptId, AttemptKind

KEPT_VOTE_NUMBER = 0
"""The number of a vote that has outlived its session. A newer vote or revision replaces it."""
MAX_CLOSURE_COUNT = 100_000
MAX_STALL_TIMEOUT_S = 180.0
MAX_LISTED_NAME_COUNT = 100
_SEARCHING_INTERVAL_S = 12.0


@dataclass(eq=False, slots=True)
class OpenAttempt:
    id: AttemptId
    opened_at: float
    active_at: float
    orphaned_at: float
    missing: dict[str, None]
    """The initiators that have no vote."""
    voters: set[str] = field(default_factory=set)
    """The operators that have had a vote."""
    conflicted: set[str] = field(default_factory=set)
    """The operators that have reported a conflict since their last vote."""
    confirmed: set[str] = field(default_factory=set)
    """The initiators whose current session lists it."""
    listeners: dict[str, None] = field(default_factory=dict)
    votes: dict[str, Vote] = field(default_factory=dict)
    vote_syncs: dict[str, Sync] = field(default_factory=dict)
    """The sync that preceded each vote."""
    digest_sum: int = 0
    audit: Audit = field(default_factory=Audit)
    progress: dict[str, float] = field(default_factory=dict)
    detached: dict[str, None] = field(default_factory=dict)
    """The members without which a global attempt goes on (`solves`)."""
    busy_until: dict[str, float] = field(default_factory=dict)
    """Until when each member that has reported a backlog is not detached for its silence."""
    detach_requests: list[str] = field(default_factory=list)
    lost_race_count: int = 0
    reservation_s: float = 0.0
    reserved_until: float = float("-inf")

    def find_closed_set(self) -> dict[str, Vote] | None:
        """Return the votes that the initiators need, all of a global attempt, or None if one is missing."""
        if self.missing or self.digest_sum % DIGEST_MODULUS:
            return None
        if not all(name in self.votes for name in self._iterate_needed()):
            return None
        return {name: self.votes[name] for name in self._iterate_needed()} or self.votes

    @property
    def is_settled(self) -> bool:
        """Whether its search seems to be over, so that only other attempts' commits can delay it."""
        if self.id.is_global:
            return self.voters.issuperset(self.missing) and not self.conflicted
        return all(name in self.voters and name not in self.conflicted for name in self._iterate_needed())

    def _iterate_needed(self) -> Iterator[str]:
        stack, visited = list(self.id.initiators), set(self.id.initiators)
        while stack:
            yield (operator := stack.pop())
            if operator in self.votes:
                for peer, link in self.votes[operator].links.items():
                    if link.needs_peer and peer not in visited:
                        visited.add(peer)
                        stack.append(peer)

    def get_deadline(self, options: LeaderOptions) -> float:
        """Return when it is given up. The longer it has run, the more a retry loses."""
        first_s = options.global_stall_timeout_s if self.id.is_global else options.stall_timeout_s
        timeout_s = max(first_s * (1 << self.id.retry_count), self.active_at - self.opened_at)
        deadline = self.active_at + min(timeout_s, MAX_STALL_TIMEOUT_S)
        has_owner = self.confirmed or self.id.is_global
        return deadline if has_owner else min(deadline, self.orphaned_at + options.initiator_timeout_s)

    def get_status(self, now: float) -> AttemptStatus:
        missing = self.missing or [name for name in self._iterate_needed() if name not in self.votes]
        recent_at = self.active_at - _SEARCHING_INTERVAL_S
        return AttemptStatus(
            format_attempt_id(self.id.number),
            cast(AttemptKindName, self.id.kind.name.lower().replace("_", "-")),
            self.id.initiators,
            now - self.opened_at,
            len(self.votes),
            sum(now - time < _SEARCHING_INTERVAL_S for time in self.progress.values()),
            tuple(sorted(islice(missing, MAX_LISTED_NAME_COUNT))),
            len(missing),
            tuple(sorted(islice(self.listeners, MAX_LISTED_NAME_COUNT))),
            len(self.listeners),
            sum(self.progress.get(name, recent_at) > recent_at for name in self.conflicted),
        )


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

    def get_votes(self, operator: str) -> Mapping[OpenAttempt, Vote]:
        return self._voted.get(operator, {})

    def list_initiated(self, operator: str) -> list[OpenAttempt]:
        return list(self._initiated.get(operator, ()))

    def start_attempt(
        self, kind: AttemptKind, members: Sequence[str], retry_count: int, now: float, yield_count: int = 0
    ) -> OpenAttempt:
        """Open an attempt that no single agent can start, and tell `members` to join it."""
        number, is_global = int.from_bytes(self._random_bytes(7)), kind is AttemptKind.COLD
        initiators = () if is_global else (*members,)
        attempt_id = AttemptId(self._cluster_id, number, kind, initiators, retry_count, yield_count)
        self._sessions.add_recipients(members, is_broadcast=is_global)
        return self.open_attempt(attempt_id, members, now)

    def open_attempt(self, attempt_id: AttemptId, members: Iterable[str], now: float) -> OpenAttempt:
        """`members` are the initiators, or all whose votes a global attempt needs."""
        attempt = OpenAttempt(attempt_id, now, now, now, dict.fromkeys(members))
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
        attempt.digest_sum += int.from_bytes(vote.digest_sum)
        attempt.vote_syncs[operator] = sync
        attempt.missing.pop(operator, None)
        attempt.voters.add(operator)
        attempt.conflicted.discard(operator)

    def excuse_voter(self, attempt: OpenAttempt, operator: str) -> None:
        """Let a global attempt commit without the vote of `operator`."""
        attempt.missing.pop(operator, None)
        attempt.conflicted.discard(operator)
        self.undecided[attempt] = None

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
            attempt.digest_sum -= int.from_bytes(vote.digest_sum)
            del self._voted[operator][attempt]
            if attempt.id.has_initiator(operator):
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
