"""Moves a member's cells off the channels that the band plan lacks, town by town, before its goal commits.

A hub has cells in many towns. Each move is a completion at the revision in force, so a solved town keeps its
result whatever happens to the search, and the goal finally commits with the moves of the last town alone.
A move that only the goal needs waits for that goal, which may yet be refuted or reverted.
"""

from math import inf

from chanmesh.backoff import Backoff
from chanmesh.core.agent.attempt.table import AttemptTable
from chanmesh.core.agent.batch.completion import Completion
from chanmesh.core.agent.batch.search import BatchSearch
from chanmesh.core.agent.context import AgentContext
from chanmesh.wire.peer import AttemptKind

SETTLED_DELAY_FACTOR = 2
"""Multiplies `contention_delay_s`. A cell that no region has taken by then is unlikely to move again."""
_RETRY_BACKOFF = Backoff(1.0, 8.0)


class EarlyMoveScheduler:
    def __init__(self, context: AgentContext, attempts: AttemptTable) -> None:
        self._context = context
        self._attempts = attempts
        self._completion: Completion | None = None
        self._settled_at: dict[tuple[str, int], float] = {}
        """By cell and candidate: since when that cell could have moved."""
        self._failure_count, self._retry_at = 0, -inf

    def reset(self) -> None:
        if self._completion is not None:
            self._attempts.leave_attempt(self._completion.id.number)
        self._completion, self._settled_at, self._failure_count = None, {}, 0

    def step(self, search: BatchSearch, now: float) -> None:
        """Call it while the goal of `search` waits for an unsolved area."""
        moves = self._list_settled_moves(search)
        self._settled_at = {move: self._settled_at.get(move, now) for move in moves}
        if (completion := self._completion) is not None:
            if completion.id.number in self._attempts.open:
                return
            has_failed = any(cell in completion.forced_cells for cell, _ in moves)
            self._completion, self._failure_count = None, (self._failure_count + 1) * has_failed
            self._retry_at = now + _RETRY_BACKOFF.get_delay_s(self._failure_count)
        delay_s = SETTLED_DELAY_FACTOR * self._context.options.contention_delay_s
        cells = [cell for (cell, _), settled_at in self._settled_at.items() if now >= settled_at + delay_s]
        if cells and now >= self._retry_at:
            # After a failure, the cells take turns, because one of them may be beside an unsolved area.
            self._start_completion(
                [cells[self._failure_count % len(cells)]] if self._failure_count else cells, search, now
            )

    def _list_settled_moves(self, search: BatchSearch) -> list[tuple[str, int]]:
        """Return the settled candidates that the revision in force permits, of the cells outside the plan."""
        committed = self._context.committed
        if not committed.is_in_force:
            return []
        withdrawn = committed.restrictions.find_withdrawn(committed.header.values)
        cells, unsettled = committed.index.document.cells, search.list_unsettled_cells()
        return [
            (name, channel)
            for name, channel in search.candidate.items()
            if name in withdrawn and name not in unsettled
            if channel != withdrawn[name] and channel in cells[name].domain
        ]

    def _start_completion(self, cells: list[str], search: BatchSearch, now: float) -> None:
        in_force, batch_number = self._context.committed.header.in_force, search.id.batch_number
        completion = self._attempts.start_attempt(
            AttemptKind.COMPLETION, in_force, 0, now, batch_number=batch_number
        )
        assert isinstance(completion, Completion)
        completion.forced_cells, self._completion = cells, completion
        self._context.counters["early_move_count"] += 1
