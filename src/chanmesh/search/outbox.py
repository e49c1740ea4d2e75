"""Collects one step's output, and tracks which agents know this agent's priority."""

from collections.abc import Hashable

from chanmesh.search.interface import SearchOutput
from chanmesh.search.problem import Peer
from chanmesh.wire.search import SearchItem
from chanmesh.wire.search.abt import PriorityUpdate

_PRIORITY_UPDATE = PriorityUpdate()


class Outbox:
    def __init__(self) -> None:
        self.output = SearchOutput()
        self.notified_peers: set[Peer] = set()
        """The agents that were sent a frame since the last promotion."""

    def send_item(self, peer: Peer, key: Hashable, item: SearchItem) -> None:
        self.notified_peers.add(peer)
        self.output.items.append((peer.name, key, item))

    def send_priority(self, peer: Peer) -> None:
        if peer not in self.notified_peers:
            self.send_item(peer, "priority", _PRIORITY_UPDATE)

    def request_step(self, at: float) -> None:
        """Ask for a step at `at` or earlier. The request lasts until the next step."""
        if self.output.wake_at is None or at < self.output.wake_at:
            self.output.wake_at = at

    def take_output(self) -> SearchOutput:
        output, self.output = self.output, SearchOutput()
        return output
