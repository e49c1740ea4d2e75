"""Finds whose move or change made each constraint exclude a cell's previous channel.

It compares a link before and after one commit, so it uses nothing that the agent did not hold already.
"""

from collections.abc import Iterator, Mapping

from msgspec.structs import replace

from chanmesh.core.agent.link.guard import iterate_violated
from chanmesh.core.agent.link.state import UNKNOWN_END, Link, build_end, map_values
from chanmesh.core.agent.storage.committed import CommittedState
from chanmesh.core.consent.binding import bind_constraints
from chanmesh.model.result import NeighbourAction
from chanmesh.model.retuning import Move, explain_moves, inherit_neighbours
from chanmesh.search.interface import BoundConstraint
from chanmesh.wire.declaration import Declaration

_PRECEDENCE: tuple[NeighbourAction, ...] = ("conflict", "own_change", "change", "move")
"""If several constraints with one neighbour are violated, the first action in this order is reported."""


def _collect_terms(own: Declaration, peer: Declaration) -> set[BoundConstraint]:
    """Return the bound constraints without their names, because a renamed one is no new cause."""
    return {bound._replace(name="") for bound in bind_constraints(own, peer)}


class _LinkComparison:
    def __init__(self, old: Link | None, new: Link, has_own_change: bool) -> None:
        old = old or Link(UNKNOWN_END, UNKNOWN_END)
        self._has_own_change = has_own_change
        self._old_values = map_values(old.peer)
        self._before = _collect_terms(old.own.declaration, old.peer.declaration)
        self._with_peer_change = _collect_terms(old.own.declaration, new.peer.declaration)
        self._with_own_change = _collect_terms(new.own.declaration, old.peer.declaration)

    def _was_violated(self, bound: BoundConstraint, channel: int) -> bool:
        channels = channel, self._old_values[bound.peer_cell]
        return not bound.constraint.holds(channels if bound.is_own else channels[::-1])

    def find_action(self, bound: BoundConstraint, channel: int) -> NeighbourAction:
        """`bound` is violated in the new link if the own cell stays on `channel`."""
        terms = bound._replace(name="")
        if terms in self._before:
            return "conflict" if self._was_violated(bound, channel) else "move"
        if terms in self._with_peer_change or not self._has_own_change:
            return "change"
        if terms in self._with_own_change:
            return "own_change" if self._was_violated(bound, channel) else "move"
        return "conflict"


class MoveAttribution:
    """Create it before a vote's links and state are committed, and call `explain_moves` afterwards."""

    def __init__(
        self, committed: CommittedState, written: Mapping[str, object], has_own_change: bool
    ) -> None:
        self._committed = committed
        self._previous = committed.header.values
        self._old_links = {peer: committed.links.get(peer) for peer in written}
        self._has_own_change = has_own_change
        self._comparisons: dict[str, _LinkComparison] = {}
        self._neighbours: dict[str, dict[str, NeighbourAction]] = {}

    def explain_moves(self) -> list[Move]:
        committed = self._committed
        document, values, plan = (
            committed.index.document,
            committed.header.values,
            committed.restrictions.plan,
        )
        moves = explain_moves(document, self._previous, values, plan, self._iterate_causes)
        if not self._neighbours:
            return moves
        moves = [replace(move, neighbours=self._neighbours.get(move.cell, {})) for move in moves]
        return inherit_neighbours(document, values, moves)

    def _iterate_causes(self, cell: str, channel: int) -> Iterator[str]:
        """Yield the bound constraints that `cell` would violate on `channel`."""
        committed = self._committed
        values = committed.header.values | {cell: channel}
        for peer in committed.index.peers_by_cell.get(cell, ()):
            if (link := committed.links.get(peer)) is None:
                continue
            if violated := list(iterate_violated(build_end(link.own.declaration, values), link.peer)):
                if peer not in self._comparisons:
                    old = self._old_links.get(peer, link)
                    self._comparisons[peer] = _LinkComparison(old, link, self._has_own_change)
                actions = [self._comparisons[peer].find_action(bound, channel) for bound in violated]
                self._neighbours.setdefault(cell, {})[peer] = min(actions, key=_PRECEDENCE.index)
                yield from (bound.name if bound.is_own else f"{peer}/{bound.name}" for bound in violated)
