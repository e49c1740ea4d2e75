"""Finds the rows of a table that agree with a partial assignment, without a scan of the whole table."""

from collections import defaultdict
from collections.abc import Sequence

from chanmesh.limits import MAX_CHANNEL_COUNT
from chanmesh.model.channel_sets import ChannelSet, build_set

MAX_SCANNED_ROW_COUNT = 1_024
"""A table of up to this many rows gets no index."""

Rows = Sequence[tuple[int, ...]]


def match_rows(rows: Rows, index: int, channels: Sequence[int | None]) -> ChannelSet:
    """Return column `index` of the `rows` that agree with the other assigned `channels`."""
    for other, channel in enumerate(channels):
        if other != index and channel is not None:
            rows = [row for row in rows if row[other] == channel]
    return build_set({row[index] for row in rows})


class RowIndex:
    """Indexes each column on first use."""

    def __init__(self, rows: Rows) -> None:
        self._rows = rows
        self._projections: dict[int, ChannelSet] = {}
        self._columns: dict[int, dict[int, list[tuple[int, ...]]]] = {}

    def _get_column(self, index: int) -> dict[int, list[tuple[int, ...]]]:
        if index not in self._columns:
            buckets = defaultdict(list)
            for row in self._rows:
                buckets[row[index]].append(row)
            self._columns[index] = dict(buckets)
        return self._columns[index]

    def match_rows(self, index: int, channels: Sequence[int | None]) -> ChannelSet:
        for other, channel in enumerate(channels):
            if other != index and channel is not None:
                return match_rows(self._get_column(other).get(channel, ()), index, channels)
        if index not in self._projections:
            self._projections[index] = match_rows(self._rows, index, channels)
        return self._projections[index]

    def count_scanned_rows(self) -> int:
        """Return the most rows that `match_rows` scans if all other cells are assigned."""
        if len(self._rows[0]) == 1:
            return min(len(self._rows), 8 * MAX_CHANNEL_COUNT)
        return max(len(bucket) for index in (0, 1) for bucket in self._get_column(index).values())
