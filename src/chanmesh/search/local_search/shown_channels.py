"""Keeps a cell's lane values within the disclosure budget of its links."""

from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from chanmesh.search.local_search.lanes import Indices
from chanmesh.search.local_search.messages import MAX_LANE_CHANNEL_COUNT, LaneValues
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
        self.show_channels([first_index])

    def show_channels(self, indices: Iterable[int]) -> None:
        for index in indices:
            if not self._is_shown[index]:
                self._is_shown[index] = True
                self._remaining_count = max(0, self._remaining_count - 1)
                for peer in self._peers:
                    self._budget.record_channels(peer, self._cell, (self._cell.channels[index],))

    def allow_values(self, values: Indices) -> NDArray[np.bool_] | bool:
        """Return which of the channel indices in `values` the links have earned.

        A conflict that calls for a further channel counts as a dead end on each link, once for all lanes.
        """
        if not self._remaining_count and len(self._is_shown) <= MAX_LANE_CHANNEL_COUNT:
            return True
        hidden = values[~self._is_shown.take(values)]
        if not len(hidden):
            return True
        if self._remaining_count:
            budget, cell = self._budget, self._cell
            budget.record_dead_end([peer for peer in self._peers if budget.get_allowance(peer, cell) < 0])
            if all(budget.get_allowance(peer, cell) >= 0 for peer in self._peers):
                self.show_channels([int(hidden[0])])
        return self._is_shown.take(values)

    def build_item(self, region: int, values: Indices, wave: int) -> LaneValues:
        """Return the item for `values`. It names only channels that a lane holds now."""
        cell = self._cell
        held = values if len(values) == 1 else np.bincount(values).nonzero()[0]
        channels = tuple([cell.channels[index] for index in held.tolist()])
        if len(held) == 1:
            return LaneValues(region, cell.name, channels)
        positions = np.zeros(len(cell.channels), np.uint8)
        positions[held] = np.arange(len(held))
        return LaneValues(region, cell.name, channels, positions.take(values).tobytes(), wave)
