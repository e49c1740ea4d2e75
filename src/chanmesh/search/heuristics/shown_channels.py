"""Keeps a cell's lane values within the disclosure budget of its links."""

import numpy as np

from chanmesh.search.heuristics.lanes import Indices
from chanmesh.search.heuristics.messages import MAX_LANE_CHANNEL_COUNT, LaneValues
from chanmesh.search.problem import Cell
from chanmesh.search.scope import AttemptScope


class ShownChannels:
    """The channels that a cell may hold in a lane. Each is reported for every neighbour of the cell."""

    def __init__(self, scope: AttemptScope, cell: Cell, first_index: int) -> None:
        """The channel at `first_index` is one that the cell has had as its candidate value."""
        self._budget = scope.disclosure
        self._cell = cell
        self._peers = list(dict.fromkeys(arc.peer for arc in cell.arcs if not arc.peer.is_offline))
        self._is_shown = np.zeros(len(cell.channels), np.bool_)
        self._remaining_count = min(len(cell.channels), MAX_LANE_CHANNEL_COUNT)
        self._show_channel(first_index)

    def _show_channel(self, index: int) -> None:
        self._is_shown[index] = True
        self._remaining_count -= 1
        for peer in self._peers:
            self._budget.record_channels(peer, self._cell, (self._cell.channels[index],))

    def filter_moves(self, old: Indices, new: Indices) -> Indices:
        """Return `new`, with `old` wherever the links have not earned the new channel.

        A conflict that calls for a further channel counts as a dead end on each link, once for all lanes.
        """
        if not self._remaining_count and len(self._is_shown) <= MAX_LANE_CHANNEL_COUNT:
            return new
        hidden = new[~self._is_shown.take(new)]
        if not len(hidden):
            return new
        if self._remaining_count:
            budget, cell = self._budget, self._cell
            budget.record_dead_end([peer for peer in self._peers if budget.get_allowance(peer, cell) < 0])
            if all(budget.get_allowance(peer, cell) >= 0 for peer in self._peers):
                self._show_channel(int(hidden[0]))
        return np.where(self._is_shown.take(new), new, old)

    def build_item(self, values: Indices, wave: int, sketch: int) -> LaneValues:
        """Return the item for `values`. It names only channels that a lane holds now."""
        cell = self._cell
        held = values if len(values) == 1 else np.bincount(values).nonzero()[0]
        channels = tuple([cell.channels[index] for index in held.tolist()])
        if len(held) == 1:
            return LaneValues(cell.name, channels, sketch=sketch)
        positions = np.zeros(len(cell.channels), np.uint8)
        positions[held] = np.arange(len(held))
        return LaneValues(cell.name, channels, positions.take(values).tobytes(), wave, sketch)
