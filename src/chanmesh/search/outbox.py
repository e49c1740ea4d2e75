"""Collects one step's output, and tracks which agents know this agent's priority."""

from collections.abc import Hashable, Sequence

from chanmesh.search.interface import SearchOutput
from chanmesh.search.problem import Peer
from chanmesh.wire.search import DatagramItem, SearchItem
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

    def send_datagram(self, receivers: Sequence[str], *items: DatagramItem) -> None:
        """`items` are encoded once for all `receivers`, which must not change afterwards."""
        self.output.datagrams.append((receivers, items))

    def send_priority(self, peer: Peer) -> None:
        if peer not in self.notified_peers:
            self.send_item(peer, "priority", _PRIORITY_UPDATE)

    def request_step(self, at: float) -> None:
        """Ask for a step at `at` or earlier. The request lasts until the next step."""
        if self.output.wake_at is None or at < self.output.wake_at:
            self.output.wake_at = at

    def request_tick(self, at: float) -> None:
        """Ask for a tick at `at` or earlier. The request lasts until the next tick or step."""
        if self.output.tick_at is None or at < self.output.tick_at:
            self.output.tick_at = at

    def take_tick_output(self) -> SearchOutput | None:
        """Return None, and keep the output, if it needs a step."""
        output = self.output
        if output == SearchOutput(datagrams=output.datagrams, tick_at=output.tick_at):
            return self.take_output()
        output.wake_at = None
        return None

    def take_output(self) -> SearchOutput:
        output, self.output = self.output, SearchOutput()
        return output
