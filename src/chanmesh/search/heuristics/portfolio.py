"""The entry point of the local searches for one agent in one attempt."""

from collections.abc import Mapping, Sequence

from chanmesh.search.heuristics.messages import HeuristicItem
from chanmesh.search.problem import Cell, Peer
from chanmesh.search.scope import AttemptScope


class Portfolio:
    """Created at the agent's first dead end or `HeuristicItem`. It has no local search yet."""

    def __init__(self, scope: AttemptScope) -> None:
        self._scope = scope
        self.resume_at = 0.0
        """Backtracking neither moves nor derives before this time."""

    def receive_item(self, sender: Peer, item: HeuristicItem) -> None:
        """Take an item. Raises PeerProtocolError on a malformed one."""

    def record_dead_end(self, cells: Sequence[Cell], now: float) -> None:
        """Backtracking found no values for `cells`."""

    def update_link(self, peer: Peer) -> None:
        """The arcs to `peer` were replaced or removed."""

    def reset_peer(self, peer: Peer) -> None:
        """`peer` restarted and lost what it had received."""

    def step(self, now: float) -> Mapping[Cell, int]:
        """Return the masks of the channels that backtracking should continue from, finitely often."""
        return {}
