"""Commits this operator's change from the candidate of a lasting joint attempt, once its area is solved.

A joint attempt that includes a hub's change spans many towns, and commits only when all of them are solved.
Each other initiator therefore starts a completion (`batch.completion`) when its own cells have settled.
"""

from collections.abc import Mapping
from math import inf

from chanmesh.backoff import Backoff
from chanmesh.core.agent.attempt.state import AttemptState
from chanmesh.core.agent.attempt.table import AttemptTable
from chanmesh.core.agent.context import AgentContext
from chanmesh.wire.peer import AttemptKind

MIN_JOINT_AGE_S = 8.0
"""A younger joint attempt is likely to commit as a whole, or to be replaced."""
CHECK_INTERVAL_S = 1.0
"""A completion starts once two consecutive checks have found the same settled candidate."""
_RETRY_BACKOFF = Backoff(2.0, 16.0)


class JointCompletionScheduler:
    def __init__(self, context: AgentContext, attempts: AttemptTable) -> None:
        self._context = context
        self._attempts = attempts
        self._completion: AttemptState | None = None
        self._settled_candidate: Mapping[str, int] | None = None
        self._failure_count, self._check_at = 0, -inf

    def step(self, is_searching: bool, now: float) -> float:
        """`is_searching` is whether the saved revision may still commit. Return when to call again."""
        joint = self._find_joint_attempt() if is_searching else None
        if (completion := self._completion) is not None:
            number = completion.id.number
            is_current = joint is not None and (joint.id.number, joint.revision) == (
                completion.id.batch_number,
                completion.revision,
            )
            if is_current and number in self._attempts.open:
                return inf
            self._attempts.leave_attempt(number)
            self._completion, self._failure_count = None, self._failure_count + 1
            self._check_at = now + _RETRY_BACKOFF.get_delay_s(self._failure_count)
        if joint is None:
            self._settled_candidate, self._failure_count, self._check_at = None, 0, -inf
            return inf
        self._check_at = max(self._check_at, joint.started_at + MIN_JOINT_AGE_S)
        if now >= self._check_at:
            self._check_at = now + CHECK_INTERVAL_S
            self._start_if_settled(joint, now)
        return self._check_at

    def _find_joint_attempt(self) -> AttemptState | None:
        """Return the oldest open joint attempt that has the saved revision, unless that is in force."""
        context, header = self._context, self._context.committed.header
        if not context.committed.is_in_force or header.in_force.number == context.revisions.saved.number:
            return None
        matching = (
            each
            for each in self._attempts.open.values()
            if each.id.kind is AttemptKind.CHANGE and each.id.is_joint
            if each.revision == context.revisions.saved and context.operator in each.id.initiators
        )
        return min(matching, key=lambda each: each.started_at, default=None)

    def _start_if_settled(self, joint: AttemptState, now: float) -> None:
        previous, self._settled_candidate = self._settled_candidate, None
        if not joint.candidate or joint.list_unsettled_cells():
            self._failure_count = 0
        elif joint.candidate != previous:
            self._settled_candidate = joint.candidate
        else:
            self._settled_candidate = previous
            self._context.counters["completion_count"] += 1
            self._completion = self._attempts.start_attempt(
                AttemptKind.COMPLETION, joint.revision, 0, now, batch_number=joint.id.number
            )
