"""One agent's search in one attempt: backtracking, with learning and the local searches beside it.

Data flows one way in each step. The local searches may suggest values to backtracking, and backtracking
reports its dead ends to learning.
"""

from collections.abc import Sequence

from chanmesh.errors import PeerProtocolError
from chanmesh.search.abt.backtracking import Backtracking
from chanmesh.search.abt.messages import BacktrackingItem
from chanmesh.search.heuristics.messages import HeuristicItem
from chanmesh.search.heuristics.portfolio import Portfolio
from chanmesh.search.interface import Priority, SearchOutput
from chanmesh.search.learning.learner import Learner
from chanmesh.search.messages import SearchItem
from chanmesh.search.problem import Peer
from chanmesh.search.scope import AttemptScope


class AttemptSearch:
    def __init__(self, scope: AttemptScope) -> None:
        self._scope = scope
        self._backtracking = Backtracking(scope)
        self._learner: Learner | None = None
        self._portfolio: Portfolio | None = None

    @property
    def priority(self) -> Priority:
        return self._scope.priority

    @property
    def has_moved(self) -> bool:
        """Whether the last step changed a value."""
        return self._backtracking.has_moved

    def _get_learner(self) -> Learner:
        if self._learner is None:
            self._learner = Learner(self._scope, self._backtracking.get_deriver())
        return self._learner

    def _get_portfolio(self) -> Portfolio:
        if self._portfolio is None:
            self._portfolio = Portfolio(self._scope)
        return self._portfolio

    def update_link(self, peer: Peer) -> None:
        self._scope.learn_priority(peer.name, ())
        self._scope.keyring.update_key(peer)
        self._backtracking.update_link()
        if self._learner is not None:
            self._learner.update_link(peer)
        if self._portfolio is not None:
            self._portfolio.update_link(peer)

    def reset_peer(self, name: str) -> None:
        self._backtracking.reset_peer(name)
        if self._portfolio is not None:
            self._portfolio.reset_peer(self._scope.learn_priority(name, ()))

    def receive(self, name: str, priority: Priority, items: Sequence[SearchItem]) -> None:
        if name == self._scope.operator:
            raise PeerProtocolError(f"the sender of a frame is {name}, the receiver itself")
        peer = self._scope.learn_priority(name, priority)
        for item in items:
            if isinstance(item, BacktrackingItem):
                self._backtracking.receive_item(peer, item)
            elif isinstance(item, HeuristicItem):
                self._get_portfolio().receive_item(peer, item)
            else:
                self._get_learner().receive_item(peer, item)

    def step(self, now: float) -> SearchOutput:
        backtracking = self._backtracking
        if self._portfolio is None or backtracking.is_refuted:
            backtracking.step(now, {}, now)
        else:
            backtracking.step(now, self._portfolio.step(now), self._portfolio.resume_at)
        if not backtracking.is_refuted:
            for dead_end in backtracking.new_dead_ends:
                self._get_learner().record_dead_end(dead_end, now)
                self._get_portfolio().record_dead_end(list(dead_end.exclusions), now)
            if self._learner is not None or backtracking.has_clique_steps:
                self._get_learner().step(now)
        return self._scope.outbox.take_output()

    def close(self) -> None:
        self._scope.close()
