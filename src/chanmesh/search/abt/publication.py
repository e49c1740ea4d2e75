"""When a large agent's new values go out in a global attempt.

Such an agent often tries several channels of a cell in a row, and each would move dozens of neighbours. So a
value goes first to the neighbours that are likely to refute it, and to the others once it has lasted. The
delay grows with the agent's moves, so an easy solve has almost none.
"""

import os
from collections.abc import Container, Sequence

from chanmesh.model.rules import Offset
from chanmesh.search.abt.messages import PriorityUpdate
from chanmesh.search.problem import Cell, Peer
from chanmesh.search.scope import AttemptScope

K, M, F, W = map(float, os.environ.get("PUB", "0.1,0.3,3,64").split(","))


class Publication:
    def __init__(self, scope: AttemptScope) -> None:
        self._scope = scope
        self._move_count = 0
        self._first_move_at = self._due_at = 0.0

    def defer_values(self, moved_cells: Sequence[Cell], nogood_peers: Container[Peer], now: float) -> None:
        scope = self._scope
        if scope.weight < W:
            return
        self._move_count += len(moved_cells)
        delay_s = min(K * (self._move_count / len(scope.problem.cells) - 1), M)
        if delay_s <= 0:
            return
        if now >= self._due_at:
            self._first_move_at = now
        self._due_at = min(now + delay_s, self._first_move_at + F * delay_s)
        scope.outbox.output.values_due_at = self._due_at
        for cell in moved_cells:
            for arc in cell.arcs:
                is_tied = arc.mask & cell.value and isinstance(arc.constraint, Offset)
                if (is_tied or arc.peer in nogood_peers) and not arc.peer.is_offline:
                    scope.outbox.send_item(arc.peer, "priority", PriorityUpdate())
