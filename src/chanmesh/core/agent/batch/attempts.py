"""Creates this agent's part in the attempts of batches, its own and others'."""

from collections.abc import Iterator, Mapping

from chanmesh.core.agent.attempt.overlay import LinkOverlay
from chanmesh.core.agent.attempt.state import AttemptState
from chanmesh.core.agent.batch.audit import SearchAudit
from chanmesh.core.agent.batch.checkpoint import Checkpoint
from chanmesh.core.agent.batch.completion import Completion, find_search
from chanmesh.core.agent.batch.cut_over_order import CutOverOrder
from chanmesh.core.agent.batch.search import BatchSearch
from chanmesh.core.agent.batch.state import BatchOverlay
from chanmesh.core.agent.context import AgentContext
from chanmesh.wire.control import BatchNotice, BatchPhase, Revision
from chanmesh.wire.peer import AttemptId, AttemptKind, Frame

MAX_POSTPONED_COUNT = 10_000
"""The senders of further frames retransmit them."""
_RANK_INTERVAL_S, _MAX_RANK, _RANDOM_BIT_COUNT = 4.0, 255, 48


class BatchAttempts:
    def __init__(self, context: AgentContext, attempts: Mapping[int, AttemptState]) -> None:
        self._context = context
        self._attempts = attempts
        self.notice: BatchNotice | None = None
        """The batch that this agent is a member of."""
        self.goal: Revision | None = None
        """The revision at which this member takes part in a shared search."""
        self.postponed_frames: list[tuple[str, Frame]] = []
        self._candidate: Mapping[str, int] = {}
        """The last candidate of a search that has ended before the checkpoint."""
        self._cut_over_order = CutOverOrder(context)

    @property
    def is_joining(self) -> bool:
        """Whether this agent is a member of a batch that has yet to put its members into force."""
        return self.notice is not None and self.notice.phase < BatchPhase.COMPLETING

    def get_cut_over_start_time(self, now: float, search: BatchSearch | None = None) -> float:
        """Return when an own attempt, or a completion of `search`, has waited enough for the declarers."""
        member_count = self.notice.member_count if self.notice else 0
        return self._cut_over_order.get_start_time(member_count, search, now)

    def rank_completion(self, number: int, batch_number: int, now: float) -> int:
        """Return the random `number` with the age of the search in its high byte.

        The lower number takes a cell first, so a later completion does not repeat the moves of a waiting one.
        """
        search = find_search(self._attempts, batch_number)
        rank = 0 if search is None else min(int((now - search.started_at) / _RANK_INTERVAL_S), _MAX_RANK)
        return rank << _RANDOM_BIT_COUNT | number % (1 << _RANDOM_BIT_COUNT)

    def is_member(self, attempt: AttemptId) -> bool:
        """Return whether this agent takes part in `attempt` with a pending revision, as a member."""
        is_own = self.notice is not None and attempt.is_batch and attempt.batch_number == self.notice.number
        return is_own and (attempt.kind is AttemptKind.BATCH or not self._context.committed.is_in_force)

    def try_postpone_frame(self, sender: str, frame: Frame) -> bool:
        """Keep a frame of the shared search that has overtaken the epoch of this member's checkpoint."""
        is_early = self.is_joining and frame.attempt.retry_count > 0 and self.is_member(frame.attempt)
        if is_early and len(self.postponed_frames) < MAX_POSTPONED_COUNT:
            self.postponed_frames.append((sender, frame))
        return is_early

    def iterate_searches(self) -> Iterator[BatchSearch]:
        return (each for each in self._attempts.values() if isinstance(each, BatchSearch))

    def find_audited_search(self, attempt: AttemptId) -> BatchSearch | None:
        search = self._attempts.get(attempt.batch_number) if attempt.kind is AttemptKind.AUDIT else None
        return search if isinstance(search, BatchSearch) else None

    def create_state(
        self, attempt: AttemptId, incarnation: int, revision: Revision, now: float
    ) -> AttemptState:
        context, index = self._context, self._context.committed.get_index(revision)
        if attempt.kind is AttemptKind.COMPLETION:
            return Completion(
                LinkOverlay(context, attempt, index), incarnation, revision, self._attempts, now
            )
        if attempt.kind is AttemptKind.AUDIT:
            audited = self.find_audited_search(attempt)
            index = index if audited is None else audited.index
            return SearchAudit(LinkOverlay(context, attempt, index), revision, audited, now)
        overlay = BatchOverlay(context, attempt, index, self.is_member(attempt))
        if attempt.kind is AttemptKind.BATCH:
            return BatchSearch(overlay, incarnation, revision, now)
        search = find_search(self._attempts, attempt.batch_number)
        candidate, self._candidate = self._candidate if search is None else search.candidate, {}
        return Checkpoint(overlay, incarnation, revision, candidate, now)

    def on_attempt_left(self, state: AttemptState) -> None:
        self._context.peers.detached.pop(state.id.number, None)
        if isinstance(state, BatchSearch) and not self._context.committed.is_in_force:
            self._candidate = state.candidate
