"""The entry point of nogood learning for one agent in one attempt.

Learning only adds implied nogoods, and never moves a cell or delays backtracking. So completeness does not
depend on it, and any of its state may be lost. See docs/counting.md for the protocol.
"""

from collections.abc import Iterable
from dataclasses import dataclass, field
from math import inf

from chanmesh.search.counting.aliases import AliasGraph
from chanmesh.search.counting.conflict_graph import Vertex
from chanmesh.search.counting.initiator import CliqueCount
from chanmesh.search.counting.messages import MAX_TIMEOUT_S, CountingItem, CountingReply
from chanmesh.search.counting.requests import RequestScheduler, Task
from chanmesh.search.counting.responder import answer_request
from chanmesh.search.problem import Arc, Cell, Peer
from chanmesh.search.scope import AttemptScope


@dataclass(slots=True)
class _DeadEndHistory:
    first_at: float
    checked_at: float
    last_at: float = 0.0
    last_view: dict[Arc, int] = field(default_factory=dict)
    seen_values: set[tuple[Arc, int]] = field(default_factory=set)
    """The neighbours' values at the dead ends since the cell last started the protocol."""


class Learner:
    """Created at the agent's first dead end or `CountingItem`, and valid until its document changes."""

    def __init__(self, scope: AttemptScope) -> None:
        self._scope = scope
        self._graph = AliasGraph(scope)
        self._scheduler = RequestScheduler(scope)
        self._histories: dict[Cell, _DeadEndHistory] = {}
        self._pending: dict[Cell, _DeadEndHistory] = {}
        """The `_histories` with a dead end that `step` has yet to act on."""
        self._next_run_at: dict[Vertex, float] = {}

    def receive_item(self, sender: Peer, item: CountingItem) -> None:
        if isinstance(item, CountingReply):
            self._scheduler.receive_reply(sender, item)
        else:
            self._scheduler.add_task(answer_request(self._scope, self._graph, self._scheduler, sender, item))

    def update_link(self, peer: Peer) -> None:
        """The arcs to `peer` were replaced or removed."""
        self._graph.update_link(peer)

    def record_dead_end(self, cells: Iterable[Cell], now: float) -> None:
        """Note that backtracking found no values for the own `cells`."""
        for cell in cells if self._scope.options.has_counting else ():
            history = self._pending[cell] = self._histories.setdefault(cell, _DeadEndHistory(now, now))
            history.last_at = now
            history.last_view = {arc: arc.peer_channel for arc in cell.arcs if arc.peer_channel is not None}
            history.seen_values.update(history.last_view.items())

    def step(self, now: float) -> None:
        """Start the protocol for at most one cell. No timer does, so a finished search stays idle."""
        for cell, history in self._pending.items():
            if now >= history.checked_at + self._scope.options.counting_delay_s:
                history.checked_at = now
                if self._is_contested(cell, history):
                    del self._pending[cell]
                    if now >= self._next_run_at.get(vertex := self._graph.vertices[cell], now):
                        self._scheduler.add_task(self._count_clique(vertex, history))
                    break
        self._scheduler.run_tasks(now)

    def _is_contested(self, cell: Cell, history: _DeadEndHistory) -> bool:
        """Return whether `cell` still has dead ends or a conflict, or several neighbours have moved since."""
        options = self._scope.options
        moved_count = sum([arc.peer_channel != channel for arc, channel in history.last_view.items()])
        return (
            history.last_at >= history.first_at + options.counting_delay_s
            or any(arc.mask & cell.value for arc in cell.arcs)
            or moved_count + 1 >= options.min_clique_size
        )

    def _count_clique(self, vertex: Vertex, history: _DeadEndHistory) -> Task[None]:
        """Run the protocol once. Its timeout grows with the age of `history`, for overloaded peers."""
        options, scheduler, first_at = self._scope.options, self._scheduler, history.first_at
        self._next_run_at[vertex] = inf
        timeout_s = min(options.counting_timeout_s + scheduler.now - first_at, MAX_TIMEOUT_S)
        count = CliqueCount(self._scope, self._graph, scheduler, vertex, history.seen_values, timeout_s)
        history.seen_values = set()  # A neighbour may withdraw a channel during the attempt.
        yield from count.refute_clique()
        self._next_run_at[vertex] = first_at + (scheduler.now - first_at) * options.counting_backoff_factor
