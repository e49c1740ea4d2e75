"""Makes the acceptor of a conflict wait for its declarer in a cut-over.

The declarer's cell is locked until its own cut-over commits, so an attempt without that revision could only
move the acceptor's cell. The wait has a timeout, because the declarer may be unable to move.
"""

from math import inf, log2

from chanmesh.core.agent.batch.search import BatchSearch
from chanmesh.core.agent.context import AgentContext
from chanmesh.wire.control import Presence

CUT_OVER_DOUBLING_S = 1.5
"""The members that have started their completions double in each such interval."""
DECLARER_TIMEOUT_S = 5.0
"""Counts from the last of those starts."""


class CutOverOrder:
    def __init__(self, context: AgentContext) -> None:
        self._context = context
        self._deadline: float | None = None

    def get_start_time(self, member_count: int, search: BatchSearch | None, now: float) -> float:
        """Return when an own attempt may start. A completion of `search` waits for none of its members."""
        context = self._context
        conflicts, observation = context.committed.conflicts, context.observation
        if not conflicts or observation.is_observing or observation.awaits_cut_over:
            self._deadline = None
            return -inf
        if self._deadline is None:
            self._deadline = now + CUT_OVER_DOUBLING_S * log2(1 + member_count) + DECLARER_TIMEOUT_S
        is_waiting = now < self._deadline and any(self._is_awaited(peer, search) for peer in conflicts)
        return self._deadline if is_waiting else -inf

    def _is_awaited(self, peer: str, search: BatchSearch | None) -> bool:
        """Two members that each declare one of their conflicts would wait for each other."""
        declaration = None if search is None else search.find_peer_declaration(peer)
        return (
            self._context.peers.presence.get(peer) is Presence.ONLINE
            and (declaration is None or bool(declaration.observed))
            and all(name.startswith(f"{peer}/") for name in self._context.committed.conflicts[peer])
        )
