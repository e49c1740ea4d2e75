"""Detects the searches that work on the same cell of this agent, so that the leader can merge them.

Searches that only share a hub have different cells there, and stay apart. So do those of one initiator.
"""

from collections import Counter
from collections.abc import Iterable
from math import inf

from chanmesh.core.agent.attempt.state import AttemptState
from chanmesh.core.agent.batch.search import BatchSearch
from chanmesh.core.agent.context import AgentContext
from chanmesh.wire.control import Contention
from chanmesh.wire.peer import AttemptKind

MAX_OWN_SEARCH_COUNT = 2
"""While the CPU is idle, the oldest this many own attempts on a cell go on beside the shared search."""
MAX_INBOX_DELAY_S = 0.2
PLAIN_DELAY_FACTOR = 8
"""An attempt that has not stalled starts a shared search only after this multiple of `contention_delay_s`.

The attempts of busy hubs last for seconds because of losses and stale votes, and merging them adds work.
"""


class ContentionMonitor:
    def __init__(self, context: AgentContext) -> None:
        self._context = context
        self._check_at = -inf

    def check_attempts(self, attempts: Iterable[AttemptState], now: float) -> None:
        """Set the `contention` of each attempt that searches, if a check is due."""
        if now < self._check_at:
            return
        delay_s, load = self._context.options.contention_delay_s, self._context.load
        self._check_at = now + delay_s / 4
        searching = []
        for state in sorted(attempts, key=lambda each: each.started_at):
            if state.is_searching and not state.is_paused:
                searching.append(state)
            else:
                state.set_contention(None)
        batch_numbers: dict[str, int] = {}
        for state in (each for each in searching if isinstance(each, BatchSearch) and each.is_shared):
            cells = state.list_unsettled_cells()
            older = max(map(batch_numbers.__getitem__, cells & batch_numbers.keys()), default=0)
            state.set_contention(Contention(older, False) if older else None)
            batch_numbers = dict.fromkeys(cells, state.id.batch_number) | batch_numbers
        # A region shows early that an attempt will last. It counts only beside a shared search.
        own = [
            (state, state.list_unsettled_cells(), now >= state.started_at + delay_s)
            for state in searching
            if state.id.kind is AttemptKind.CHANGE and len(state.id.initiators) == 1
            if now >= state.started_at + delay_s or (batch_numbers and state.tick_at < inf)
        ]
        hard = {
            (cell, state.id.initiators)
            for state, cells, is_lasting in own
            if is_lasting and (state.has_stalled or now >= state.started_at + PLAIN_DELAY_FACTOR * delay_s)
            for cell in cells
        }
        counts = Counter(cell for cell, _ in hard)
        older_counts: Counter[str] = Counter()
        is_busy = load.is_cpu_busy or load.inbox_delay_s > MAX_INBOX_DELAY_S
        for state, cells, is_lasting in own:
            batch_number = max(map(batch_numbers.__getitem__, cells & batch_numbers.keys()), default=0)
            is_contended = batch_number or (is_lasting and any(counts[cell] > 1 for cell in cells))
            must_yield = is_busy or any(older_counts[cell] >= MAX_OWN_SEARCH_COUNT for cell in cells)
            state.set_contention(Contention(batch_number, must_yield) if is_contended else None)
            older_counts.update(cells)
