"""One agent's search in one attempt: backtracking, with learning and the local searches beside it.

Data flows one way in each step. The local searches may suggest values to backtracking, and backtracking
reports its dead ends to learning.
"""

from collections.abc import Mapping, Sequence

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
        self._portfolio = Portfolio(scope)

    @property
    def priority(self) -> Priority:
        return self._scope.priority

    @property
    def has_moved(self) -> bool:
        """Whether the last step changed a value."""
        return bool(self._backtracking.moved_cells)

    def _get_learner(self) -> Learner:
        if self._learner is None:
            self._learner = Learner(self._scope)
        return self._learner

    def update_link(self, peer: Peer) -> None:
        self._scope.learn_priority(peer.name, ())
        if self._scope.keyring.update_link(peer):
            self._backtracking.invalidate_masks()
        if self._learner is not None:
            self._learner.update_link(peer)
        self._portfolio.update_link(peer)

    def rebase(self, committed: Mapping[str, int], has_new_cells: bool) -> None:
        """`has_new_cells` says that cells, domains or rules changed."""
        if has_new_cells:
            self._scope.update_cells()
            self._backtracking.invalidate_masks()
            self._learner = None
        self._backtracking.follow_committed(committed)
        self._portfolio.rebase()

    def reset_peer(self, name: str) -> None:
        peer = self._scope.learn_priority(name, ())
        for component in (self._backtracking, self._portfolio):
            if component is not None:
                component.reset_peer(peer)

    def receive(self, name: str, priority: Priority, items: Sequence[SearchItem]) -> None:
        if name == self._scope.operator:
            raise PeerProtocolError(f"the sender of a frame is {name}, the receiver itself")
        peer = self._scope.learn_priority(name, priority)
        for item in items:
            if isinstance(item, BacktrackingItem):
                self._backtracking.receive_item(peer, item)
            elif isinstance(item, HeuristicItem):
                self._portfolio.receive_item(peer, item)
            else:
                self._get_learner().receive_item(peer, item)

    def step(self, now: float) -> SearchOutput:
        backtracking = self._backtracking
        suggestion = {} if self._scope.is_refuted else self._portfolio.step(now)
        backtracking.step(now, suggestion, self._portfolio.resume_at)
        if not self._scope.is_refuted:
            for dead_end in backtracking.new_dead_ends:
                self._get_learner().record_dead_end(list(dead_end.exclusions), now)
            moved_cells = [cell for cell in backtracking.moved_cells if cell not in suggestion]
            failed_cells = [cell for dead_end in backtracking.new_dead_ends for cell in dead_end.exclusions]
            self._portfolio.record_activity(moved_cells, failed_cells, now)
            if moved_cells and self._portfolio.resume_at > now:
                # These moves paused backtracking, which postpones the dead ends that they lead to.
                self._get_learner().record_dead_end(moved_cells, now)
            if self._learner is not None:
                self._learner.step(now)
        return self._scope.outbox.take_output()

    def close(self) -> None:
        self._scope.close()
