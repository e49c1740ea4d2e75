"""A cell's rules and constraints with one other member, whose channel differs between the lanes.

A step reads all lanes only to find the conflicts, with one shift of a bit mask for each edge and lane. It
reads the weights only in the lanes that have a conflict, which are about a tenth.
"""

from collections.abc import Collection, Mapping, Sequence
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
)
from chanmesh.search.options import LaneOptions
from chanmesh.search.problem import Cell
from chanmesh.wire.search.local_search import MAX_PACKED_CHANNEL_COUNT

_MASK_TYPES = {16: np.uint16, 32: np.uint32, 48: np.uint64, 64: np.uint64}
"""By the most rows of an edge. With more, the conflicts are read from the table of weights."""
_DECAY_INTERVAL = 12
"""In one of this many steps, the lanes that choose lose a quarter of their counts, which so stay below 64."""
_MIN_COLUMN_COUNT = 8
"""NumPy copies rows of exactly 32 bytes three times as fast as shorter ones."""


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
        self.ignored_indices: list[int] = []
        """The indices of the edges that the costs omit, because their other cell follows each move."""
        self.tie_indices: Collection[int] = ()
        self._cell = cell
        self._edges = edges
        self._table = table
        self._options = options
        self._channel_count = len(cell.channels)
        self._column_count = max(self._channel_count, _MIN_COLUMN_COUNT)
        self._tuple_weights: Costs = np.zeros((0, self._column_count), np.float32)
        """By row and channel index. 0 is no violation. An edge has a row for each code of its neighbour."""
        self._offsets: Indices = np.zeros((0, 1), np.intp)
        """By edge: its first row."""
        self._table_rows = np.zeros(0, np.intp)
        self._edge_weights: Costs = np.ones(0, np.float32)
        self._lane_counts: Codes = np.zeros((table.codes.shape[1], 0), np.uint8)
        """By lane and edge: the recent choices that violated it, which give it its weight in the lane."""
        self._move_count = 0
        self._masks: NDArray[Any] | None = None
        """By edge and channel index: the neighbour's codes that conflict with it, as bits."""
        self._lane_masks: NDArray[Any] | None = None
        """By edge and lane: the entry of `_masks` for the cell's value, or None if that is outdated."""
        self._evaluated_codes: Codes = np.zeros((0, 0), np.uint8)
        """By edge and lane of the last `compute_costs`."""
        self._evaluated_counts = self._lane_counts
        self._evaluated_weights: Costs = np.zeros((0, 0), np.float32)
        """By lane of the last `compute_costs` and edge. The weights include the shared one of the edge."""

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
        offsets = np.cumsum([0, *counts])
        self._tuple_weights = np.zeros((offsets[-1], self._column_count), np.float32)
        self._offsets = offsets[:-1, None]
        self._table_rows = np.array([slot.row for slot in slots.values()], np.intp)
        columns = [kept[index].position if index in kept else -1 for index in slots]
        self._edge_weights = np.append(self._edge_weights, np.float32(1)).take(columns)
        self._lane_counts = np.pad(self._lane_counts, ((0, 0), (0, 1))).take(columns, axis=1)
        mask_type = _MASK_TYPES.get(max(counts, default=0))
        self._masks = mask_type and np.zeros((len(slots), self._channel_count), mask_type)
        self._lane_masks, self.entries = None, {}
        for position, (index, slot) in enumerate(slots.items()):
            weights = self._tuple_weights[offsets[position] : offsets[position + 1], : self._channel_count]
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
        self._lane_counts, self._lane_masks = self._lane_counts.take(sources, axis=0), None

    def scale_weights(self, factor: float) -> None:
        if not factor:
            self._lane_counts.fill(0)
        scale_excess(self._tuple_weights, factor)
        scale_excess(self._edge_weights, factor)

    def _list_positions(self, edge_indices: Collection[int]) -> list[int]:
        return [self.entries[index].position for index in edge_indices]

    def _read_codes(self) -> Codes:
        return self._table.codes.take(self._table_rows, axis=0)

    def _find_violations(self, codes: Codes, values: Indices) -> Flags:
        """Return, by edge and column of `codes`, whether that column's entry of `values` violates it."""
        if self._masks is None:
            rows: Indices = codes + self._offsets
            return self._tuple_weights.take(rows * self._column_count + values) > 0
        masks = self._masks.take(values, axis=1)
        masks >>= codes
        masks &= 1
        return masks.astype(np.bool_)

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
            bits = self._find_violations(self._read_codes(), np.array([value])).view(np.uint8)
        else:
            bits = self._masks[:, value, None] >> self._read_codes()
        if self.ignored_indices:
            bits[self._list_positions(self.ignored_indices)] = 0
        is_blocked: Flags = (np.bitwise_or.reduce(bits) & 1).astype(np.bool_)
        return is_blocked

    def find_violated_lanes(self, edge_indices: Collection[int], values: Indices) -> Flags:
        """Return, by lane, whether `values` violate one of the edges at `edge_indices`."""
        bits = self._shift_masks(values)[self._list_positions(edge_indices)]
        is_violated: Flags = (np.bitwise_or.reduce(bits) & 1).astype(np.bool_)
        return is_violated

    def find_blocked_channels(self, excluded_indices: Collection[int]) -> Flags:
        """Return, by channel index and lane, whether an edge outside `excluded_indices` would be violated."""
        positions = [each.position for index, each in self.entries.items() if index not in excluded_indices]
        masks = np.packbits(self._tuple_weights > 0, axis=1, bitorder="little")
        words = np.zeros((len(masks), -(-masks.shape[1] // 8) * 8), np.uint8)
        words[:, : masks.shape[1]] = masks
        rows = self._table.codes.take(self._table_rows[positions], axis=0) + self._offsets[positions]
        blocked = np.bitwise_or.reduce(words.view(np.uint64).take(rows, axis=0)).view(np.uint8)
        return np.unpackbits(blocked, axis=1, count=self._channel_count, bitorder="little").view(np.bool_).T

    def compute_edge_costs(self, edge_index: int) -> Costs:
        """Return one edge's part of the last `compute_costs`."""
        entry = self.entries[edge_index]
        costs: Costs = entry.weights.T.take(self._evaluated_codes[entry.position], axis=1)
        costs *= self._evaluated_weights[:, entry.position]
        return costs

    def compute_costs(self, lanes: Indices) -> Costs:
        codes = self._evaluated_codes = self._read_codes().take(lanes, axis=1)
        rows, increment = codes.astype(np.intp), self._options.lane_weight_increment
        rows += self._offsets
        self._evaluated_counts = self._lane_counts.take(lanes, axis=0)
        weights = self._evaluated_weights = self._evaluated_counts.astype(np.float32)
        weights += 1 / increment
        weights *= increment * self._edge_weights
        if self.ignored_indices:
            weights[:, self._list_positions(self.ignored_indices)] = 0
        costs = multiply_matrices(weights[:, None], self._tuple_weights.take(rows, axis=0).transpose(1, 0, 2))
        return costs.T[: self._channel_count, 0].copy()

    def record_moves(self, moves: Moves) -> None:
        counts = self._evaluated_counts
        counts += self.find_chosen_violations(moves).view(np.uint8).T
        self._move_count += 1
        if self._move_count % _DECAY_INTERVAL == 0:  # The addend varies the rounding.
            counts -= counts + self._move_count // _DECAY_INTERVAL % 4 >> 2
        self._lane_counts[moves.lanes] = counts
        if self._masks is not None and (lane_masks := self._lane_masks) is not None:
            indices = np.arange(0, lane_masks.size, lane_masks.shape[1])[:, None] + moves.moved_lanes
            lane_masks.ravel()[indices] = self._masks.take(moves.moved_values, axis=1)

    def raise_weights(self, moves: Moves, values: Indices, counts: Costs) -> None:
        codes, lane_count = self._evaluated_codes, self._table.codes.shape[1]
        codes = np.concatenate((codes, codes.take(moves.moved, axis=1)), axis=1)
        is_violated = self._find_violations(codes, values)
        if self.ignored_indices:
            is_violated[self._list_positions(self.ignored_indices)] = False
        indices = is_violated.ravel().nonzero()[0]
        edges, columns = np.divmod(indices, len(values))
        counts, options, table = counts.take(columns), self._options, self._tuple_weights.ravel()
        edge_counts = np.bincount(edges, counts, len(codes)).astype(np.float32)
        if self.tie_indices:  # Every move breaks a tie, so its weight would soon freeze its cells.
            ties = [index for index in self.tie_indices if index in self.entries]
            edge_counts[self._list_positions(ties)] *= options.tie_weight_factor
        self._edge_weights = grow_edge_weights(self._edge_weights, edge_counts, lane_count, options)
        tuples = self._offsets.take(edges)
        tuples += codes.take(indices)
        tuples *= self._column_count
        tuples += values.take(columns)
        tuple_counts = np.bincount(tuples, counts).take(tuples)
        table[tuples] = grow_tuple_weights(table.take(tuples), tuple_counts, lane_count, options)

    def find_chosen_violations(self, moves: Moves) -> Flags:
        """Return, by edge position and lane of the last `record_moves`, whether the edge remains violated."""
        return self._find_violations(self._evaluated_codes, moves.chosen)

    def count_blockers(self, moves: Moves) -> Costs:
        counts: Costs = np.add.reduce(self.find_chosen_violations(moves), dtype=np.float32)
        return counts

    def sum_excess_weights(self) -> float:
        """Return the sum over the edges of their shared weight minus 1."""
        return float(self._edge_weights.sum()) - len(self._edge_weights)
