"""Collects one step's output, and tracks which agents know this agent's priority."""

from collections.abc import Hashable

from chanmesh.search.interface import SearchOutput
from chanmesh.search.messages import Notice, SearchItem
from chanmesh.search.problem import Peer

_NOTICE = Notice()


class Outbox:
    def __init__(self) -> None:
        self.output = SearchOutput()
        self.told: set[Peer] = set()
        """The agents that were sent a frame since the last promotion."""

    def send_item(self, peer: Peer, key: Hashable, item: SearchItem) -> None:
        self.told.add(peer)
        self.output.items.append((peer.name, key, item))

    def tell_priority(self, peer: Peer) -> None:
        if peer not in self.told:
            self.send_item(peer, "notice", _NOTICE)

    def take_output(self) -> SearchOutput:
        output, self.output = self.output, SearchOutput()
        return output
