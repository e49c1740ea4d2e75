"""The entry point of nogood learning for one agent in one attempt.

Learning only adds implied nogoods, and never moves a cell or delays backtracking. So completeness does not
depend on it, and any of its state may be lost. See docs/counting.md for the protocol.
"""

from collections.abc import Iterable
from math import inf

from chanmesh.search.learning.aliases import AliasGraph
from chanmesh.search.learning.conflict_graph import Vertex
from chanmesh.search.learning.initiator import CliqueCount
from chanmesh.search.learning.messages import MAX_TIMEOUT_S, CountingReply, LearningItem
from chanmesh.search.learning.requests import RequestScheduler, Task, validate_claim
from chanmesh.search.learning.responder import answer_request
from chanmesh.search.problem import Cell, Peer
from chanmesh.search.scope import AttemptScope


class Learner:
    """Created at the agent's first dead end or `LearningItem`, and valid until its document changes."""

    def __init__(self, scope: AttemptScope) -> None:
        self._scope = scope
        self._graph = AliasGraph(scope)
        self._scheduler = RequestScheduler(scope)
        self._first_dead_end_at: dict[Cell, float] = {}
        self._next_run_at: dict[Vertex, float] = {}

    def receive_item(self, sender: Peer, item: LearningItem) -> None:
        if isinstance(item, CountingReply):
            self._scheduler.receive_reply(sender, item)
        else:
            validate_claim(item.conjecture)
            self._scheduler.add_task(answer_request(self._scope, self._graph, self._scheduler, sender, item))

    def update_link(self, peer: Peer) -> None:
        """The arcs to `peer` were replaced or removed."""
        self._graph.update_link(peer)

    def record_dead_end(self, cells: Iterable[Cell], now: float) -> None:
        """Start the protocol for each of the own `cells` whose dead ends have persisted."""
        options = self._scope.options
        for cell in cells if options.has_counting else ():
            first_at = self._first_dead_end_at.setdefault(cell, now)
            if now >= first_at + options.counting_delay_s:
                vertex = self._graph.vertices[cell]
                if now >= self._next_run_at.get(vertex, now):
                    self._next_run_at[vertex] = inf
                    self._scheduler.add_task(self._count_clique(vertex, first_at))

    def _count_clique(self, vertex: Vertex, first_at: float) -> Task[None]:
        """Run the protocol once. Its timeout grows with the time since `first_at`, for overloaded peers."""
        options, scheduler = self._scope.options, self._scheduler
        timeout_s = min(options.counting_timeout_s + scheduler.now - first_at, MAX_TIMEOUT_S)
        yield from CliqueCount(self._scope, self._graph, scheduler, vertex, timeout_s).refute_clique()
        self._next_run_at[vertex] = first_at + (scheduler.now - first_at) * options.counting_backoff_factor

    def step(self, now: float) -> None:
        self._scheduler.run_tasks(now)
