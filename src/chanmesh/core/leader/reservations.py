"""Keeps a slow attempt from losing every race against quick ones.

After repeated conflicts, an attempt that is otherwise ready reserves what its votes write. Younger attempts
that write the same wait until it commits or the reservation ends. Each reservation lasts twice as long as
the previous one, and is followed by an equally long interval without one. Every commit conflicts with a
global attempt, which counts as the oldest, and whose reservations all last `global_reservation_s`.
"""

from collections.abc import Mapping

from chanmesh.core.leader.attempts import AttemptTable
from chanmesh.core.leader.commit import is_overlapping, iterate_writes
from chanmesh.core.leader.open_attempt import OpenAttempt
from chanmesh.core.options import LeaderOptions
from chanmesh.wire.control import Vote
from chanmesh.wire.peer import AttemptKind

MIN_CONFLICT_COUNT = 2


def list_conflicting(
    attempts: AttemptTable, attempt: OpenAttempt, votes: Mapping[str, Vote]
) -> list[OpenAttempt]:
    """Return the other attempts with a vote that committing `votes` would make stale."""
    conflicting = [
        other
        for operator, keys in (iterate_writes(votes) if len(attempts.open) > 1 else ())
        for other, vote in attempts.get_votes(operator).items()
        if is_overlapping(vote, keys)
    ]
    conflicting += [attempts.global_attempt] if attempts.global_attempt else []
    return [other for other in dict.fromkeys(conflicting) if other is not attempt]


def find_reservation_holder(
    attempt: OpenAttempt, conflicting: list[OpenAttempt], now: float
) -> OpenAttempt | None:
    """Return an older one of `conflicting` whose reservation delays `attempt`, or None."""
    older = (other for other in conflicting if other.id.is_global or other.opened_at < attempt.opened_at)
    holders = (other for other in older if now < other.reserved_until)
    return None if attempt.id.is_global else next(holders, None)


def record_conflict(attempt: OpenAttempt, options: LeaderOptions, now: float) -> bool:
    """Note that a commit has invalidated a vote of `attempt`. Return whether a reservation starts."""
    attempt.lost_race_count += attempt.id.kind is not AttemptKind.WHAT_IF
    if attempt.lost_race_count < MIN_CONFLICT_COUNT or now < attempt.reserved_until + attempt.reservation_s:
        return False
    doubled_s = min(max(options.reservation_s, 2 * attempt.reservation_s), options.max_reservation_s)
    attempt.reservation_s = options.global_reservation_s if attempt.id.is_global else doubled_s
    attempt.lost_race_count, attempt.reserved_until = 0, now + attempt.reservation_s
    return True
