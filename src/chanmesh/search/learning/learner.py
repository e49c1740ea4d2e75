"""The entry point of nogood learning for one agent in one attempt."""

from collections.abc import Sequence

from chanmesh.search.learning.messages import LearningItem
from chanmesh.search.problem import Cell, Peer
from chanmesh.search.scope import AttemptScope
from chanmesh.search.wire_types import Nogood


class Learner:
    """Created at the agent's first dead end or `LearningItem`. It has no technique yet."""

    def __init__(self, scope: AttemptScope) -> None:
        self._scope = scope

    def receive_item(self, sender: Peer, item: LearningItem) -> None:
        """Take an item. Raises PeerProtocolError on a malformed one."""

    def record_dead_end(self, cells: Sequence[Cell], now: float) -> None:
        """Backtracking found no values for `cells`."""

    def update_link(self, peer: Peer) -> None:
        """The arcs to `peer` were replaced or removed."""

    def reset_peer(self, peer: Peer) -> None:
        """`peer` restarted and lost what it had received."""

    def step(self, now: float) -> list[Nogood]:
        """Return logged nogoods, with one literal in each term, for backtracking to send to their owners."""
        return []
