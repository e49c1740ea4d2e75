"""The entry point of counting for one agent in one attempt. See docs/search.md for the protocol.

Counting adds implied nogoods, and suggests each channel of a cell at most once. So completeness does not
depend on it, and any of its state may be lost: a lost reply is a timeout, and a later `start` asks again.
"""

from collections.abc import Collection, Generator, Iterable, Mapping
from functools import partial

from msgspec.structs import replace

from chanmesh.search.cliques.conflict_graph import Vertex
from chanmesh.search.counting.aliases import AliasGraph
from chanmesh.search.counting.initiator import CliqueCount, Owner, Replies
from chanmesh.search.counting.responder import Responder, SelectedCells
from chanmesh.search.options import RETRY_FACTOR
from chanmesh.search.problem import Cell, Peer
from chanmesh.search.scope import AttemptScope
from chanmesh.wire.fields import Nogood
from chanmesh.wire.search.counting import CountingItem, CountingRequest

_FIRST_REQUEST_ID_LIMIT = 2**62


class CliqueCounter:
    def __init__(self, scope: AttemptScope) -> None:
        self._scope = scope
        self._graph = AliasGraph(scope)
        self._responder = Responder(scope, self._graph)
        self._now = 0.0
        self._first_count_at: dict[Vertex, float] = {}
        self._next_count_at: dict[Vertex, float] = {}
        self._exhausted_vertices: set[Vertex] = set()
        self._count: tuple[Vertex, Generator[None, None, None]] | None = None
        self._deferred_until = 0.0
        """The own count sends nothing before this time, because a neighbour is counting."""
        self._request_id = scope.seed % _FIRST_REQUEST_ID_LIMIT
        """Random for each start, so that a reply from before a restart matches no request."""
        self._replies: dict[int, Replies] = {}
        self._requests: list[tuple[Owner, CountingRequest]] = []
        self._moved_requests: list[tuple[Owner, CountingRequest]] = []
        """The requests that caused a move in the last step. Their replies follow the new value."""

    def start(self, cells: Iterable[Cell], now: float) -> None:
        """Count around one of the contested own `cells`, so that a hub's counts do not flood its links.

        A cell counts again after a backoff, or once it has held its whole list.
        """
        for cell in cells if self._count is None else ():
            vertex = self._graph.vertices[cell]
            if cell in self._scope.disclosure.exhausted_cells and vertex not in self._exhausted_vertices:
                self._exhausted_vertices.add(vertex)
                self._next_count_at.pop(vertex, None)
            if now >= self._next_count_at.get(vertex, now) and self._responder.may_be_overfull(vertex, True):
                self._count = vertex, self._count_clique(vertex, self._first_count_at.setdefault(vertex, now))
                self._scope.outbox.request_step(now)
                return

    def receive_item(self, sender: Peer, item: CountingItem) -> None:
        if isinstance(item, CountingRequest):
            self._requests.append((sender, item))
        elif item.id in self._replies:
            self._replies[item.id][sender] = item

    def update_link(self, peer: Peer) -> None:
        """The arcs to `peer` were replaced or removed. A count that named its link ends."""
        neighbours = self._graph.get_neighbours(self._count[0]).values() if self._count else ()
        if any(each.peer is peer for each in neighbours):
            self._count = None
        self._graph.clear_links()
        self._responder.forget_values(peer)

    def update_cells(self, cells: Collection[Cell]) -> None:
        """`cells` may have changed, and no rule connects them to another cell."""
        if self._count is not None and self._count[0].cells[0] in cells:
            self._count = None
        self._graph.update_cells(cells)
        self._responder.forget_cells(cells)
        for times in (self._first_count_at, self._next_count_at):
            for vertex in [vertex for vertex in times if vertex.cells[0] in cells]:
                del times[vertex]
        self._exhausted_vertices = {each for each in self._exhausted_vertices if each.cells[0] not in cells}

    def step(self, now: float, unary_nogoods: Mapping[int, Nogood]) -> Mapping[Cell, int]:
        """Return the masks of the values that the candidate should take and hold, finitely often."""
        scope, responder, self._now = self._scope, self._responder, now
        self._graph.set_unary_nogoods(unary_nogoods)
        responder.record_values()
        for sender, request in self._moved_requests:
            self._send_reply(sender, request, responder.select_cells(sender, request))
        self._moved_requests = []
        for sender, request in self._requests:
            if request.clique_size and sender is not None and sender.name > scope.operator:
                self._deferred_until = now + scope.options.counting_timeout_s
        if self._count is not None and (scope.is_refuted or next(self._count[1], 1) is not None):
            self._count = None
        moves: dict[Cell, int] = {}
        for sender, request in self._requests:
            cells = responder.select_cells(sender, request)
            if chosen := responder.choose_moves(request, cells):
                moves = chosen | moves
                self._moved_requests.append((sender, request))
                scope.outbox.request_step(now)
            else:
                self._send_reply(sender, request, cells)
        self._requests = []
        return moves

    def _send_reply(self, sender: Owner, request: CountingRequest, cells: SelectedCells) -> None:
        reply = self._responder.build_reply(request, cells)
        if sender is not None:
            self._scope.outbox.send_item(sender, ("counting-reply", request.id), reply)
        elif request.id in self._replies:
            self._replies[request.id][None] = reply
            self._scope.outbox.request_step(self._now)

    def _count_clique(self, vertex: Vertex, first_at: float) -> Generator[None, None, None]:
        """Count once. The timeout grows with the time since `first_at`, for overloaded peers."""
        options = self._scope.options
        ask = partial(self._ask_owners, options.counting_timeout_s + self._now - first_at)
        for is_translated in (False, True) if self._graph.get_aliases(vertex) else ():
            if self._responder.may_be_overfull(vertex, is_translated):
                count = CliqueCount(self._scope, self._graph, vertex, ask)
                yield from count.refute_translated_clique() if is_translated else count.refute_clique()
        age_s = options.counting_timeout_s + self._now - first_at
        self._next_count_at[vertex] = first_at + age_s * RETRY_FACTOR

    def _ask_owners(
        self, timeout_s: float, requests: Mapping[Owner, CountingRequest]
    ) -> Generator[None, None, Replies]:
        outbox = self._scope.outbox
        while self._now < self._deferred_until:
            outbox.request_step(self._deferred_until)
            yield
        request_id = self._request_id = self._request_id + 1
        replies = self._replies[request_id] = {}
        for owner, unnumbered in requests.items():
            request = replace(unnumbered, id=request_id)
            if owner is None:
                self._requests.append((None, request))
            else:
                self._scope.counters["counting_request_count"] += 1
                outbox.send_item(owner, ("counting-request", request_id), request)
        deadline = self._now + timeout_s
        try:
            while requests.keys() - replies.keys() and self._now < deadline:
                outbox.request_step(deadline)
                yield
        finally:
            self._replies.pop(request_id, None)
        return {owner: replies[owner] for owner in requests if owner in replies}
