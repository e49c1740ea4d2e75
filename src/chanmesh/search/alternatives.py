"""Tells a larger neighbour which conflicts a lightly constrained cell could escape.

To a hub's cell, every other channel looks expensive, because dozens of neighbours have adapted to the current
one. Most of them could move for free. During breakout, such a neighbour therefore proposes two more values
for its shared cell: the lowest and the highest of its cheapest channels. A channel of the hub's cell that
conflicts with both counts in full, and any other conflict with that cell counts little.
"""

from collections.abc import Hashable

from chanmesh.model.channel_sets import ChannelSet, intersect_sets
from chanmesh.model.rules import BaseRule
from chanmesh.search.messages import Alternatives
from chanmesh.search.outbox import Outbox
from chanmesh.search.problem import Arc, Cell, Peer


class AlternativeExchange:
    def __init__(self, outbox: Outbox) -> None:
        self.inescapable_masks: dict[Hashable, int] = {}
        """The own channels that conflict with both alternatives, by arc or by (cell, id of its rule)."""
        self._rule_ranges: dict[Hashable, tuple[int, int]] = {}
        self._outbox = outbox
        self._ranges: dict[Arc, tuple[int, int]] = {}
        self._sent: dict[Arc, ChannelSet] = {}
        self._changed_peers: dict[Peer, None] = {}

    def receive_item(self, peer: Peer, item: Alternatives) -> None:
        entries = {(cell, own_cell): (low, high) for cell, own_cell, low, high in item.entries}
        for arc in peer.arcs:
            if channels := entries.get((arc.peer_cell, arc.cell.name)):
                self.inescapable_masks[arc] = arc.compute_mask(channels[0]) & arc.compute_mask(channels[1])

    def set_range(self, arc: Arc, low: int, high: int) -> None:
        """Record the lowest and the highest channel that `arc.cell` would take if the peer's cell moved."""
        if self._ranges.get(arc) != (low, high):
            self._ranges[arc] = (low, high)
            conflicts = intersect_sets([arc.get_peer_conflicts(low), arc.get_peer_conflicts(high)])
            if conflicts != self._sent.get(arc):
                self._sent[arc] = conflicts
                self._changed_peers[arc.peer] = None

    def set_rule_range(self, rule: BaseRule, index: int, cell: Cell, channels: tuple[int, int]) -> bool:
        """The same for the other own cell of a rule on `cell`. Return whether the mask of `cell` changed."""
        key = (cell, id(rule))
        if self._rule_ranges.get(key) == channels:
            return False
        self._rule_ranges[key] = channels
        low, high = (cell.compute_mask(rule.get_conflicts(index, (channel, channel))) for channel in channels)
        previous, self.inescapable_masks[key] = self.inescapable_masks.get(key), low & high
        return low & high != previous

    def send_items(self) -> None:
        for peer in self._changed_peers:
            arcs = [arc for arc in peer.arcs if arc in self._ranges]
            entries = tuple([(arc.cell.name, arc.peer_cell, *self._ranges[arc]) for arc in arcs])
            self._outbox.send_item(peer, "alternatives", Alternatives(entries))
        self._changed_peers = {}
