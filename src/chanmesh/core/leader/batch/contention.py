"""Moves the changes whose searches contend for a cell into one shared search, and ends their own attempts.

Agents detect the contention (`core.agent.batch.contention`). The attempt with which a change entered yields
only where an agent asks for that. A member's later attempts always do, and it retries them in turns.
"""

from collections.abc import Container

from chanmesh.core.leader import verdicts
from chanmesh.core.leader.open_attempt import OpenAttempt
from chanmesh.core.leader.proofs import ProofTable
from chanmesh.core.leader.tables import LeaderTables
from chanmesh.core.options import FIRST_TURN_S
from chanmesh.wire.control import Outcome

CANDIDATE_TIMEOUT_S = 12.0
"""This timeout exceeds the longest interval between an agent's progress reports."""
YIELD_AGE_FACTOR = 1.5
"""An own attempt runs until this multiple of its age at the first contention, since it may end first."""


def is_contradictory(proofs: ProofTable, operator: str, members: Container[str]) -> bool:
    """Return whether a proof holds on the saved revisions of `operator` and of other `members` together."""
    for proof in map(proofs.proofs.__getitem__, proofs.list_proofs(operator)):
        owners = verdicts.list_owners(proof)
        is_joint = operator in owners and len(owners) > 1
        is_relaxed = any(name in members for name in verdicts.list_relaxations(proof))
        if is_joint and not is_relaxed and all(name in members for name in owners if name != operator):
            return True
    return False


class ContentionTable:
    def __init__(self, tables: LeaderTables) -> None:
        self._sessions, self._attempts, self._proofs = tables.sessions, tables.attempts, tables.proofs
        self._changes, self._counters = tables.changes, tables.counters
        self._first_reports: dict[int, tuple[float, bool]] = {}
        """For each open attempt's number, when it first contended, and whether it was a member's then."""
        self._candidates: dict[str, float] = {}
        """The initiators that await a partner, each with the time of its last report."""

    def may_enter(self, operator: str, members: Container[str]) -> bool:
        sync = self._sessions.find_sync(operator)
        accepts = sync is not None and sync.accepts_batch and sync.is_available
        is_pending = operator in self._changes.pending
        return accepts and is_pending and not is_contradictory(self._proofs, operator, members)

    def record_report(self, attempt: OpenAttempt, is_member: bool, now: float) -> None:
        self._first_reports.setdefault(attempt.id.number, (now, is_member))

    def on_attempt_closed(self, attempt: OpenAttempt) -> None:
        self._first_reports.pop(attempt.id.number, None)

    def take_group(self, operator: str, members: Container[str], now: float) -> list[str]:
        """Return at least two candidates for a new shared search, or none. `members` are in other batches."""
        self._candidates[operator], group = now, list[str]()
        for name, reported_at in self._candidates.items():
            is_recent = now < reported_at + CANDIDATE_TIMEOUT_S
            if is_recent and name not in members and self.may_enter(name, group):
                group.append(name)
        self._candidates = {} if len(group) > 1 else {name: self._candidates[name] for name in group}
        return group if len(group) > 1 else []

    def yield_if_due(self, attempt: OpenAttempt, must_yield: bool, now: float) -> None:
        """`attempt` is the own one of a member. With a yield count, it is a turn."""
        turn_s = FIRST_TURN_S * 2**attempt.id.yield_count if attempt.id.yield_count else 0.0
        contended_at, is_later = self._first_reports[attempt.id.number]
        duration_s = max(turn_s, YIELD_AGE_FACTOR * (contended_at - attempt.opened_at))
        if (must_yield or is_later) and now >= attempt.opened_at + duration_s:
            self._counters["yield_count"] += 1
            self._attempts.close_attempt(attempt, Outcome.YIELDED)
