"""Makes the declarer of a constraint move before its acceptor in a cold attempt, whatever their priorities.

A lower declarer moves first anyway. A lower acceptor whose cell is on its `current` channel asks the declarer
to move, and ignores that arc until the reply. Each arc is asked for once, and each wait has a timeout.
"""

from collections.abc import Iterable

from chanmesh.search.abt.unforced_moves import is_awaiting_declarer
from chanmesh.search.problem import Arc, Peer
from chanmesh.search.scope import AttemptScope
from chanmesh.wire.search.abt import YieldReply, YieldRequest

REPLY_TIMEOUT_S = 2.0
"""A restart can lose a request, and a silent neighbour of the declarer delays the reply."""


class YieldRequests:
    def __init__(self, scope: AttemptScope) -> None:
        self._scope = scope
        self._requested_arcs: set[Arc] = set()
        self._awaited: dict[Arc, tuple[int, float]] = {}
        """For each arc without a reply: the number of its request, and the deadline."""
        self._replied_numbers: dict[Peer, int] = {}
        self._received_numbers: dict[Peer, int] = {}
        """The acceptors that await a reply."""

    def receive_item(self, peer: Peer, item: YieldRequest | YieldReply) -> None:
        numbers = self._received_numbers if isinstance(item, YieldRequest) else self._replied_numbers
        numbers[peer] = item.number

    # As the acceptor

    def send_requests(self, violated_arcs: Iterable[Arc], now: float) -> None:
        """A declarer that has moved its cell in this attempt has already avoided what it could."""
        scope = self._scope
        for arc in violated_arcs:
            if (
                is_awaiting_declarer(scope, arc)
                and scope.ranks[arc.peer] > scope.rank
                and arc not in self._requested_arcs
                and not scope.context.has_peer_moved(arc.peer.name, arc.peer_cell, arc.peer_channel)
            ):
                self._requested_arcs.add(arc)
                number = len(self._requested_arcs)
                self._awaited[arc] = (number, now + REPLY_TIMEOUT_S)
                scope.outbox.send_item(arc.peer, "yield_request", YieldRequest(number))

    def list_awaited_arcs(self, now: float) -> list[Arc]:
        """Return the violated arcs that are left to their declarers, and request a step at the deadline."""
        scope = self._scope
        self._awaited = {
            arc: (number, deadline)
            for arc, (number, deadline) in self._awaited.items()
            if now < deadline and number > self._replied_numbers.get(arc.peer, 0)
            if arc in scope.assignment.violated_arcs and is_awaiting_declarer(scope, arc)
        }
        if self._awaited:
            scope.outbox.request_step(min(deadline for _, deadline in self._awaited.values()))
        return list(self._awaited)

    # As the declarer

    def list_due_acceptors(self) -> list[Peer]:
        """Return nobody while a view is unknown, because a move could then retune other neighbours."""
        scope = self._scope
        if not self._received_numbers or any(
            peer.view is None and peer not in scope.offline_peers for peer in scope.problem.peers.values()
        ):
            return []
        return list(self._received_numbers)

    def send_reply(self, acceptor: Peer) -> None:
        self._scope.outbox.send_item(
            acceptor, "yield_reply", YieldReply(self._received_numbers.pop(acceptor))
        )
