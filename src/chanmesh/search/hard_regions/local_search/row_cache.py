"""Translates the channels of a cell's neighbours into rows of its table of tuple weights."""

from collections.abc import Sequence
from itertools import islice, repeat

import numpy as np

from chanmesh.search.hard_regions.local_search.edges import LaneEdge
from chanmesh.search.hard_regions.local_search.lanes import Lanes, Rows
from chanmesh.search.options import MAX_CACHE_SIZE
from chanmesh.search.problem import Cell
from chanmesh.wire.search.local_search import LaneValues


class RowCache:
    def __init__(self, cell: Cell, edges: Sequence[LaneEdge], lanes: Lanes, max_table_size: int) -> None:
        self._max_table_size = max_table_size
        self._cell = cell
        self._edges = edges
        self._lanes = lanes
        self._rows: dict[tuple[int, tuple[int | None, ...]], int] = {}
        self._item_rows: dict[int, tuple[tuple[int, ...], Rows]] = {}
        """By edge index: the channels of the neighbour's last item, and their rows."""

    def evict_rows(self) -> bool:
        """Return whether the table was full and has been emptied, so that each edge needs new rows."""
        if (len(self._lanes.row_ids) - len(self._edges)) * len(self._cell.channels) < self._max_table_size:
            return False
        for entries in (self._lanes.row_ids, self._rows, self._item_rows):
            entries.clear()
        return True

    def get_row(self, edge_index: int, channels: tuple[int | None, ...]) -> int:
        row = self._rows.get((edge_index, channels))
        if row is None:
            if len(self._rows) >= MAX_CACHE_SIZE:
                self._rows.clear()
            mask = self._edges[edge_index].compute_mask(self._cell, channels)
            # Channels of one neighbour that shared a row would raise its weights faster than the other end's.
            key = edge_index, channels if len(channels) == 1 else mask
            row = self._rows[edge_index, channels] = self._lanes.get_row(key, mask)
        return row

    def get_joint_rows(self, edge_index: int, items: Sequence[LaneValues]) -> Rows | int:
        """Return the row of each lane, or one for all. `items` has the values of the edge's neighbours."""
        if not any(item.indices for item in items):
            return self.get_row(edge_index, tuple([item.channels[0] for item in items]))
        columns = [
            map(item.channels.__getitem__, item.indices) if item.indices else repeat(item.channels[0])
            for item in items
        ]
        tuples = islice(zip(*columns, strict=False), len(self._lanes))
        return np.array([self.get_row(edge_index, channels) for channels in tuples], np.int32)

    def get_item_rows(self, edge_index: int, item: LaneValues) -> Rows:
        """Return the row of each lane of `item`, which has `indices` and is of the edge's only neighbour."""
        cached = self._item_rows.get(edge_index)
        if cached is None or cached[0] != item.channels:
            rows = np.array([self.get_row(edge_index, (channel,)) for channel in item.channels], np.int32)
            cached = self._item_rows[edge_index] = (item.channels, rows)
        return cached[1].take(np.frombuffer(item.indices, np.uint8))
