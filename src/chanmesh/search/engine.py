"""The implementation of `Search`: the problem that outlives attempts, and the search of the open one."""

from collections import Counter
from collections.abc import Mapping, Sequence

from chanmesh.errors import PeerProtocolError
from chanmesh.model.document import Document
from chanmesh.search.assignment import Assignment
from chanmesh.search.interface import AttemptContext, BoundConstraint, Priority, SearchOutput
from chanmesh.search.options import SearchOptions
from chanmesh.search.priority import compute_weight
from chanmesh.search.problem import LocalProblem, Peer
from chanmesh.search.scheduler import Scheduler
from chanmesh.search.scope import AttemptScope
from chanmesh.wire.search import DatagramItem, SearchItem

_COUNTER_NAMES = (
    "adoption_count",
    "counting_nogood_count",
    "counting_request_count",
    "dead_end_count",
    "evicted_nogood_count",
    "forwarded_nogood_count",
    "min_conflicts_tick_count",
    "move_count",
    "nogood_count",
    "promotion_count",
    "region_count",
    "region_join_count",
    "soft_edge_count",
    "solver_call_count",
    "solver_count",
    "space_import_count",
    "space_nogood_count",
    "stall_count",
    "wave_timeout_count",
)


class SearchEngine:
    def __init__(
        self,
        operator: str,
        options: SearchOptions,
        seed: int,
        counters: Counter[str] | None = None,
        peer_weights: dict[str, int] | None = None,
    ) -> None:
        """The search adds to `counters` and `peer_weights`, which an agent's engines share."""
        self.values: Mapping[str, int] | None = None
        self.counters = Counter[str]() if counters is None else counters
        self.counters.update(dict.fromkeys(_COUNTER_NAMES, 0))
        self._operator = operator
        self._options = options
        self._seed = seed
        self._problem = LocalProblem()
        self._weight = 1
        self._peer_weights = {} if peer_weights is None else peer_weights
        """Besides `counters`, all that an attempt leaves to the next."""
        self._is_rebased = False
        """Whether `values` predates the last rebase."""
        self._attempt: Scheduler | None = None

    @property
    def priority(self) -> Priority:
        if self._attempt is None:
            return (0, self._weight)
        return () if self._attempt.backtracking.is_withheld else self._attempt.scope.priority

    @property
    def is_consistent(self) -> bool:
        if self._attempt is None or self.values is None or self._is_rebased:
            return False
        assignment = self._attempt.scope.assignment
        return not (assignment.violated_arcs or assignment.unchecked_cells)

    @property
    def has_stalled(self) -> bool:
        return self._attempt is not None and self._attempt.hard_regions is not None

    @property
    def has_diverged(self) -> bool:
        return self._attempt is not None and self._attempt.has_diverged

    def list_unsettled_cells(self) -> set[str]:
        if self._attempt is None:
            return set()
        assignment, hard_regions = self._attempt.scope.assignment, self._attempt.hard_regions
        members = (
            cell for region in (hard_regions.list_regions() if hard_regions else ()) for cell in region.cells
        )
        conflicted = (arc.cell for arc in assignment.violated_arcs)
        return {cell.name for cell in (*conflicted, *assignment.unchecked_cells, *members)}

    def set_document(self, document: Document) -> None:
        self._problem.set_document(document)
        self._weight = compute_weight(document)

    def set_link(self, peer: str, constraints: Sequence[BoundConstraint], key: bytes) -> None:
        self._replace_link(peer, constraints, key)

    def remove_link(self, peer: str) -> None:
        self._replace_link(peer, (), None)
        self._peer_weights.pop(peer, None)

    def _replace_link(self, name: str, constraints: Sequence[BoundConstraint], key: bytes | None) -> None:
        if self._attempt is None:
            peer = self._problem.peers.get(name) or Peer(name)
            self._problem.set_link(peer, constraints, key)
        else:
            peer = self._attempt.scope.learn_priority(name, ())
            self._attempt.scope.assignment.remove_arcs(peer.arcs)
            self._problem.set_link(peer, constraints, key)
            self._attempt.update_link(peer)

    def set_view(self, peer: str, values: Mapping[str, int] | None) -> None:
        previous_masks = self._problem.set_view(self._problem.peers[peer], values)
        if previous_masks and self._attempt is not None:
            self._attempt.scope.assignment.update_arcs(previous_masks)

    def rebase(self, document: Document, preferred: Mapping[str, int]) -> None:
        changed_cells = self._problem.set_document(document)
        self._weight = compute_weight(document)
        if self._attempt is not None:
            self._problem.set_initial_channels(preferred)
            self._attempt.rebase(changed_cells)
            self._is_rebased = True

    def begin_attempt(self, context: AttemptContext, now: float) -> None:
        self._problem.set_initial_channels(context.preferred)
        self._problem.update_retune_costs(now + context.clock_offset_s)
        assignment = Assignment(self._problem, self._peer_weights)
        scope = AttemptScope(
            self._operator, assignment, self._weight, context, self._options, self.counters, self._seed
        )
        self._attempt, self.values = Scheduler(scope), None

    def end_attempt(self) -> None:
        self._attempt = self.values = None

    def close(self) -> None:
        self._problem.clear_rules()

    def receive(self, peer: str, priority: Priority, items: Sequence[SearchItem]) -> None:
        if self._attempt is None:
            return
        if peer == self._operator:
            raise PeerProtocolError(f"the sender of a frame is {peer}, the receiver itself")
        self._attempt.receive_frame(self._attempt.scope.learn_priority(peer, priority), items)

    def receive_datagram(self, peer: str, item: DatagramItem) -> None:
        if self._attempt is not None:
            self._attempt.receive_datagram(peer, item)

    def reset_peer(self, peer: str) -> None:
        if self._attempt is not None:
            self._attempt.reset_peer(self._attempt.scope.learn_priority(peer, ()))

    def step(self, now: float) -> SearchOutput:
        if self._attempt is None:
            return SearchOutput()
        if not self._attempt.scope.is_refuted:
            self._attempt.step(now)
        if self._attempt.backtracking.moved_cells or self._is_rebased or self.values is None:
            self._is_rebased = False
            channels = self._attempt.scope.assignment.get_channels()
            if len(channels) < len(self._problem.cells) or self._attempt.backtracking.is_withheld:
                self.values = None
            elif channels != self.values:
                self.values = channels
        return self._attempt.scope.outbox.take_output()

    def run_tick(self, now: float) -> SearchOutput | None:
        if self._attempt is None or self._attempt.scope.is_refuted:
            return None
        self._attempt.run_tick(now)
        return self._attempt.scope.outbox.take_tick_output()
