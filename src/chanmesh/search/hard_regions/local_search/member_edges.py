"""A cell's rules and constraints with one other member, whose channel differs between the lanes.

A step reads all lanes only to find the conflicts, with one shift of a bit mask for each edge and lane. It
reads the weights only in the lanes that have a conflict, which are about a tenth.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from chanmesh.search.hard_regions.local_search.arrays import (
    Codes,
    Costs,
    Flags,
    Indices,
    multiply_matrices,
    unpack_mask,
)
from chanmesh.search.hard_regions.local_search.code_table import CodeTable, Slot
from chanmesh.search.hard_regions.local_search.edges import LaneEdge
from chanmesh.search.hard_regions.local_search.weights import (
    Moves,
    grow_edge_weights,
    grow_tuple_weights,
    scale_excess,
    update_lane_weights,
)
from chanmesh.search.options import LaneOptions
from chanmesh.search.problem import Cell
from chanmesh.wire.search.local_search import MAX_PACKED_CHANNEL_COUNT

_MASK_TYPES = {16: np.uint16, 32: np.uint32, 48: np.uint64, 64: np.uint64}
"""By the most rows of an edge. With more, the conflicts are read from the table of weights."""
_FREE_ROW = 0
"""No channel violates this row of the table."""


def _count_rows(slot: Slot) -> int:
    """Return a bound of the codes that an item of `slot` can have."""
    return -(-len(slot.channels) // MAX_PACKED_CHANNEL_COUNT) * MAX_PACKED_CHANNEL_COUNT


@dataclass(slots=True)
class _Entry:
    position: int
    """The edge's index into the arrays."""
    slot: Slot
    channels: tuple[int | None, ...]
    """Those of `slot` for which `weights` has rows."""
    weights: Costs
    """The edge's part of the table, by the neighbour's code and the own channel index."""


class MemberEdges:
    def __init__(self, cell: Cell, edges: Sequence[LaneEdge], table: CodeTable, options: LaneOptions) -> None:
        self.entries: dict[int, _Entry] = {}
        """By edge index."""
        self.ignored_index: int | None = None
        """The index of an edge that the costs omit, because the other cell follows each move."""
        self._cell = cell
        self._edges = edges
        self._table = table
        self._options = options
        self._channel_count = len(cell.channels)
        self._tuple_weights: Costs = np.zeros((1, self._channel_count), np.float32)
        """By row and channel index. 0 is no violation. An edge has a row for each code of its neighbour."""
        self._offsets: Indices = np.zeros((0, 1), np.intp)
        """By edge: its first row."""
        self._table_rows = np.zeros(0, np.intp)
        self._edge_weights: Costs = np.ones(0, np.float32)
        self._lane_weights: Costs = np.ones((table.codes.shape[1], 0), np.float32)
        """By lane and edge."""
        self._masks: NDArray[Any] | None = None
        """By edge and channel index: the neighbour's codes that conflict with it, as bits."""
        self._lane_masks: NDArray[Any] | None = None
        """By edge and lane: the entry of `_masks` for the cell's value, or None if that is outdated."""
        self._rows = np.zeros((0, 0), np.intp)
        self._chosen_weights: Costs = np.zeros((0, 0), np.float32)
        self._evaluated_weights: Costs = np.zeros((0, 0), np.float32)
        """These three are of the lanes of the last `compute_costs`."""

    def set_slots(self, slots: Mapping[int, Slot]) -> None:
        """Make the edges those of `slots`, by edge index, with their present channels."""
        entries = self.entries
        if len(slots) != len(entries) or any(
            index not in entries
            or entries[index].slot is not slot
            or len(entries[index].weights) < len(slot.channels)
            for index, slot in slots.items()
        ):
            self._rebuild_arrays(slots)
        for index, entry in self.entries.items():
            if entry.channels != entry.slot.channels:
                self._fill_rows(self._edges[index], entry)

    def _rebuild_arrays(self, slots: Mapping[int, Slot]) -> None:
        """An edge that remains keeps its weights."""
        kept = {index: each for index, each in self.entries.items() if slots.get(index) is each.slot}
        counts = [
            max(_count_rows(slot), len(kept[index].weights) if index in kept else 0)
            for index, slot in slots.items()
        ]
        offsets = np.cumsum([_FREE_ROW + 1, *counts])
        self._tuple_weights = np.zeros((offsets[-1], self._channel_count), np.float32)
        self._offsets = offsets[:-1, None]
        self._table_rows = np.array([slot.row for slot in slots.values()], np.intp)
        columns = [kept[index].position if index in kept else -1 for index in slots]
        self._edge_weights = np.append(self._edge_weights, np.float32(1)).take(columns)
        ones = np.ones((len(self._lane_weights), 1), np.float32)
        self._lane_weights = np.concatenate((self._lane_weights, ones), axis=1).take(columns, axis=1)
        mask_type = _MASK_TYPES.get(max(counts, default=0))
        self._masks = mask_type and np.zeros((len(slots), self._channel_count), mask_type)
        self._lane_masks, self.entries = None, {}
        for position, (index, slot) in enumerate(slots.items()):
            weights = self._tuple_weights[offsets[position] : offsets[position + 1]]
            entry = self.entries[index] = _Entry(position, slot, (), weights)
            if (previous := kept.get(index)) is not None:
                entry.channels, weights[: len(previous.weights)] = previous.channels, previous.weights
                self._compute_masks(entry)

    def _fill_rows(self, edge: LaneEdge, entry: _Entry) -> None:
        previous, entry.channels = entry.channels, entry.slot.channels
        entry.weights[len(entry.channels) :] = 0
        for code, channel in enumerate(entry.channels):
            if code >= len(previous) or channel != previous[code]:
                mask = 0 if channel is None else edge.compute_mask(self._cell, (channel,))
                entry.weights[code] = unpack_mask(mask, self._channel_count)
        self._compute_masks(entry)
        self._lane_masks = None

    def _compute_masks(self, entry: _Entry) -> None:
        if self._masks is not None:
            bits = np.left_shift(1, np.arange(len(entry.weights), dtype=self._masks.dtype))
            self._masks[entry.position] = bits @ (entry.weights > 0)

    def invalidate_values(self) -> None:
        """The cell's values have changed other than by `record_moves`."""
        self._lane_masks = None

    def resample(self, sources: Indices) -> None:
        self._lane_weights = self._lane_weights.take(sources, axis=0)
        self._lane_masks = None

    def reset_lane_weights(self) -> None:
        self._lane_weights[:] = 1

    def scale_weights(self, factor: float) -> None:
        scale_excess(self._tuple_weights, factor)
        scale_excess(self._edge_weights, factor)

    def _read_codes(self) -> Codes:
        return self._table.codes.take(self._table_rows, axis=0)

    def _find_violations(self, codes: Codes, values: Indices | int) -> Flags:
        """Return, by edge and column of `codes`, whether `values` violate the edge."""
        rows: Indices = codes + self._offsets
        return self._tuple_weights.take(rows * self._channel_count + values) > 0

    def _shift_masks(self, values: Indices) -> NDArray[Any]:
        """Return, by edge and lane, an integer whose lowest bit says whether `values` violate the edge."""
        if self._masks is None:
            return self._find_violations(self._read_codes(), values).view(np.uint8)
        if self._lane_masks is None:
            self._lane_masks = self._masks.take(values, axis=1)
        shifted: NDArray[Any] = self._lane_masks >> self._read_codes()
        return shifted

    def find_conflicts(self, values: Indices) -> Flags:
        is_conflicted: Flags = (np.bitwise_or.reduce(self._shift_masks(values)) & 1).astype(np.bool_)
        return is_conflicted

    def count_violations(self, values: Indices) -> Costs:
        counts: Costs = np.add.reduce(self._shift_masks(values) & 1, dtype=np.uint16).astype(np.float32)
        return counts

    def find_blocked_lanes(self, value: int) -> Flags:
        """Return, by lane, whether the channel at index `value` would violate an edge that is not ignored."""
        if self._masks is None:
            bits = self._find_violations(self._read_codes(), value).view(np.uint8)
        else:
            bits = self._masks[:, value, None] >> self._read_codes()
        if self.ignored_index is not None:
            bits[self.entries[self.ignored_index].position] = 0
        is_blocked: Flags = (np.bitwise_or.reduce(bits) & 1).astype(np.bool_)
        return is_blocked

    def compute_costs(self, lanes: Indices) -> Costs:
        rows = self._rows = self._read_codes().take(lanes, axis=1) + self._offsets
        if self.ignored_index is not None:
            rows[self.entries[self.ignored_index].position] = _FREE_ROW
        self._evaluated_weights = self._lane_weights.take(lanes, axis=0)
        weights = (self._evaluated_weights * self._edge_weights)[:, None]
        return multiply_matrices(weights, self._tuple_weights.take(rows, axis=0).transpose(1, 0, 2))[:, 0]

    def record_moves(self, moves: Moves) -> Costs:
        lanes, previous, chosen, moved = moves
        options, lane_count, table = self._options, len(self._lane_weights), self._tuple_weights.reshape(-1)
        starts = self._rows * self._channel_count
        tuples = np.concatenate((starts + chosen, starts.take(moved, axis=1) + previous.take(moved)), axis=1)
        weights = table.take(tuples)
        is_violated = weights > 0
        self._chosen_weights = weights[:, : len(lanes)]
        costs = multiply_matrices(self._edge_weights, self._chosen_weights)
        update_lane_weights(self._evaluated_weights, is_violated[:, : len(lanes)].T, options)
        self._lane_weights[lanes] = self._evaluated_weights
        if self._masks is not None and self._lane_masks is not None:
            self._lane_masks[:, lanes.take(moved)] = self._masks.take(chosen.take(moved), axis=1)
        indices = is_violated.ravel().nonzero()[0]
        counts = np.bincount(indices // tuples.shape[1], minlength=len(tuples))
        self._edge_weights = grow_edge_weights(self._edge_weights, counts, lane_count, options)
        tuples = tuples.take(indices)
        counts = np.bincount(tuples).take(tuples)
        table[tuples] = grow_tuple_weights(weights.take(indices), counts, lane_count, options)
        return costs

    def get_chosen_weights(self, edge_index: int) -> Costs:
        """Return, for each lane of the last `record_moves`, the weight of the edge's violation or 0."""
        weights: Costs = self._chosen_weights[self.entries[edge_index].position]
        return weights

    def sum_excess_weights(self) -> float:
        """Return the sum over the edges of their shared weight minus 1."""
        return float(self._edge_weights.sum()) - len(self._edge_weights)

    def count_blockers(self, moves: Moves) -> Costs:
        counts: Costs = np.add.reduce(np.sign(self._chosen_weights))
        return counts
