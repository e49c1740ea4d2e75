"""Keeps a slow attempt from losing every race against quick ones.

After repeated conflicts, an attempt that is otherwise ready reserves what its votes write. Younger attempts
that write the same wait until it commits or the reservation ends. Each reservation lasts twice as long as
the previous one, and is followed by an equally long interval without one.
"""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass

from chanmesh.core.leader.attempts import AttemptTable, OpenAttempt
from chanmesh.core.leader.commit import is_overlapping, iterate_writes
from chanmesh.core.options import LeaderOptions
from chanmesh.wire.control import Vote

MIN_CONFLICT_COUNT = 2


@dataclass(slots=True)
class _Reservation:
    conflict_count: int = 0
    duration_s: float = 0.0
    expires_at: float = float("-inf")


def _get_order(attempt: OpenAttempt) -> tuple[bool, float]:
    return not attempt.id.is_global, attempt.opened_at


class ReservationTable:
    def __init__(self, attempts: AttemptTable, options: LeaderOptions) -> None:
        self._attempts = attempts
        self._options = options
        self._reservations: dict[OpenAttempt, _Reservation] = {}

    def list_conflicting(self, attempt: OpenAttempt, votes: Mapping[str, Vote]) -> list[OpenAttempt]:
        """Return the other attempts with a vote that committing `votes` would make stale."""
        if len(self._attempts.open) == 1:
            return []
        conflicting = dict.fromkeys(self._iterate_conflicting(votes))
        conflicting.update(dict.fromkeys(other for other in self._reservations if other.id.is_global))
        return [other for other in conflicting if other is not attempt]

    def _iterate_conflicting(self, votes: Mapping[str, Vote]) -> Iterator[OpenAttempt]:
        for operator, keys in iterate_writes(votes):
            for other, vote in self._attempts.get_votes(operator).items():
                if vote is not votes.get(operator) and is_overlapping(vote, keys):
                    yield other

    def find_delay(self, attempt: OpenAttempt, conflicting: list[OpenAttempt], now: float) -> float | None:
        """Return until when an older one of `conflicting` holds `attempt` back, or None."""
        for other in conflicting:
            reservation = self._reservations.get(other)
            if reservation and now < reservation.expires_at and _get_order(other) < _get_order(attempt):
                return reservation.expires_at
        return None

    def record_conflict(self, attempt: OpenAttempt, now: float) -> bool:
        """Note that a commit has invalidated a vote of `attempt`. Return whether a reservation starts."""
        reservation, options = self._reservations.setdefault(attempt, _Reservation()), self._options
        reservation.conflict_count += 1
        if reservation.conflict_count < MIN_CONFLICT_COUNT:
            return False
        if now < reservation.expires_at + reservation.duration_s:
            return False
        duration_s = min(max(options.reservation_s, 2 * reservation.duration_s), options.max_reservation_s)
        self._reservations[attempt] = _Reservation(0, duration_s, now + duration_s)
        return True

    def add_global_attempt(self, attempt: OpenAttempt) -> None:
        """Every commit conflicts with a global attempt, whose reservations all have the longest duration."""
        if attempt not in self._reservations:
            self._reservations[attempt] = _Reservation(duration_s=self._options.max_reservation_s)

    def remove_attempt(self, attempt: OpenAttempt) -> None:
        self._reservations.pop(attempt, None)
