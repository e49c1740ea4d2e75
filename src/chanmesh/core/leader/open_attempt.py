"""One open attempt with its votes, as the leader sees it."""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from itertools import islice
from math import inf
from typing import cast

from chanmesh.core.leader.audits import Audit
from chanmesh.core.leader.status import AttemptKindName, AttemptStatus, format_attempt_id
from chanmesh.core.options import LeaderOptions
from chanmesh.wire.control import Sync, Vote
from chanmesh.wire.peer import DIGEST_MODULUS, AttemptId, AttemptKind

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
    region_reported_at: float = -inf
    """When a participant last reported a running region."""
    detached: dict[str, None] = field(default_factory=dict)
    """The members without which a large attempt goes on."""
    attached_at: dict[str, float] = field(default_factory=dict)
    """When each member's last detachment ended."""
    busy_until: dict[str, float] = field(default_factory=dict)
    """For each member that has reported a backlog, the time until which silence does not detach it."""
    waiting_for: dict[str, tuple[str, ...]] = field(default_factory=dict)
    """The peers that each agent has last asked to detach."""
    detach_requests: list[str] = field(default_factory=list)
    lost_race_count: int = 0
    reservation_s: float = 0.0
    reserved_until: float = float("-inf")
    check_at: float = float("-inf")
    """The earliest time at which the whole set of a large attempt's votes is checked again."""
    _awaited_voter: str | None = None
    """One whose vote was missing at the last check, and is needed until a vote is withdrawn."""

    @property
    def has_owner(self) -> bool:
        """False once no session wants the attempt any more."""
        return bool(self.confirmed) or self.id.is_global or self.id.kind is AttemptKind.AUDIT

    def needs_vote(self, operator: str) -> bool:
        return self.id.has_initiator(operator)

    def count_initiators(self, votes: Mapping[str, Vote]) -> int:
        return len(self.id.initiators) or sum(map(self.needs_vote, votes))

    def on_vote_added(self, operator: str, vote: Vote) -> None:
        self.digest_sum += int.from_bytes(vote.digest_sum)

    def on_vote_withdrawn(self, operator: str, vote: Vote) -> None:
        self.digest_sum -= int.from_bytes(vote.digest_sum)
        self._awaited_voter = None

    def find_closed_set(self) -> dict[str, Vote] | None:
        """Return the votes that the initiators need, all of a global attempt, or None if one is missing."""
        if self.missing or self.digest_sum % DIGEST_MODULUS:
            return None
        if self._awaited_voter is not None and self._awaited_voter not in self.votes:
            return None
        votes = {}
        for name in self._iterate_needed():
            if name not in self.votes:
                self._awaited_voter = name
                return None
            votes[name] = self.votes[name]
        return votes or self.votes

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
                    if link.digest and link.needs_peer and peer not in visited:
                        visited.add(peer)
                        stack.append(peer)

    def get_deadline(self, options: LeaderOptions) -> float:
        """Return when it is given up. The longer it has run, the more a retry loses."""
        first_s = options.global_stall_timeout_s if self.id.is_large else options.stall_timeout_s
        timeout_s = max(first_s * (1 << self.id.retry_count), self.active_at - self.opened_at)
        deadline = self.active_at + min(timeout_s, MAX_STALL_TIMEOUT_S)
        return deadline if self.has_owner else min(deadline, self.orphaned_at + options.initiator_timeout_s)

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
            now - self.region_reported_at < _SEARCHING_INTERVAL_S,
        )
