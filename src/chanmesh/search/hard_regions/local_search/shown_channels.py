"""Keeps a cell's lane values within the disclosure budget."""

import numpy as np
from numpy.typing import NDArray

from chanmesh.search.hard_regions.local_search.lanes import Indices
from chanmesh.search.problem import Cell, Peer
from chanmesh.search.scope import AttemptScope
from chanmesh.wire.search.local_search import MAX_LANE_CHANNEL_COUNT, LaneValues

_DEAD_END_FRACTION = 1 / 16
"""A conflict in this fraction of the lanes counts as a whole dead end."""


class ShownChannels:
    """The channels that a cell may hold in a lane."""

    def __init__(self, scope: AttemptScope, cell: Cell, first_index: int) -> None:
        """The channel at `first_index` is one that the cell has had as its candidate value."""
        self._budget = scope.disclosure
        self._cell = cell
        self._is_shown = np.zeros(len(cell.channels), np.bool_)
        self._shown_count = 0
        self._lane_count = 1
        self._reported: dict[Peer, tuple[int, ...]] = {}
        self.show_channels([first_index])

    def show_channels(self, indices: list[int]) -> None:
        self._is_shown[indices] = True
        self._shown_count = int(np.count_nonzero(self._is_shown))

    def list_indices(self) -> Indices:
        return self._is_shown.nonzero()[0]

    def allow_values(self, values: Indices) -> NDArray[np.bool_] | bool:
        """Return which of the channel indices in `values` the cell has earned.

        A conflict that calls for a further channel is a fraction of a dead end, so noise earns little.
        """
        if self._shown_count == len(self._is_shown) or not len(
            hidden := values[~self._is_shown.take(values)]
        ):
            return True
        self._budget.record_cell_nogoods(
            self._cell, min(1.0, len(hidden) / self._lane_count / _DEAD_END_FRACTION)
        )
        if self._shown_count < self._budget.get_value_limit(self._cell, MAX_LANE_CHANNEL_COUNT - 1):
            self.show_channels([int(hidden[0])])
        return self._is_shown.take(values)

    def report_item(self, peer: Peer, item: LaneValues) -> None:
        """Add the channels of `item`, which is sent to `peer`, to the operator's counts."""
        if self._reported.get(peer) != item.channels:
            self._reported[peer] = item.channels
            self._budget.record_channels(peer, self._cell, item.channels)

    def build_item(self, region: int, values: Indices, wave: int) -> LaneValues:
        """Return the item for `values`. It names only channels that a lane holds now."""
        cell, self._lane_count = self._cell, len(values)
        held = np.bincount(values).nonzero()[0][:MAX_LANE_CHANNEL_COUNT]
        channels = tuple([cell.channels[index] for index in held.tolist()])
        if len(held) == 1:
            return LaneValues(region, cell.name, channels, wave=wave)
        positions = np.zeros(len(cell.channels), np.uint8)
        positions[held] = np.arange(len(held))
        return LaneValues(region, cell.name, channels, positions.take(values).tobytes(), wave)
