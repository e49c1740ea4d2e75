"""One member of a region: its edges, the channels that it prefers, and its values in all lanes."""

from collections.abc import Mapping

import numpy as np

from chanmesh.search.hard_regions.local_search.arrays import Costs, Indices
from chanmesh.search.hard_regions.local_search.code_table import CodeTable, encode_codes
from chanmesh.search.hard_regions.local_search.edges import CellId, list_edges
from chanmesh.search.hard_regions.local_search.pairs import is_tie, list_pairs
from chanmesh.search.hard_regions.local_search.penalties import estimate_penalty_work
from chanmesh.search.hard_regions.local_search.shown_channels import ShownChannels
from chanmesh.search.problem import Cell
from chanmesh.search.scope import AttemptScope
from chanmesh.wire.search.local_search import count_code_bits

_TIE_CHANNEL_COUNTS = range(3, 65)
"""With fewer channels, a cell finds the move by itself. With more, the answers would cost more than it."""
_MAX_TIE_COUNT = 8


def estimate_lane_work(cell: Cell, tuple_count: int = 0) -> int:
    """Return the array elements of a step in each lane of `cell`, whose edges forbid `tuple_count`."""
    channel_count = len(cell.channels)
    joint_works = [
        estimate_penalty_work(rule, channel_count) for rule, _, cells in cell.rules if len(cells) > 2
    ]
    return tuple_count + 8 * channel_count + 2 * sum(joint_works)


class CellLanes:
    def __init__(self, scope: AttemptScope, cell: Cell, value: int, table: CodeTable) -> None:
        """Start with the mask `value` in all lanes of `table`. `cell` has had that as its candidate."""
        self.cell = cell
        self._scope = scope
        self._table = table
        self._channels = cell.channels
        self.edges = list_edges(scope.operator, cell)
        self.edge_indices: dict[CellId, list[int]] = {}
        for index, edge in enumerate(self.edges):
            for neighbour in edge.neighbours:
                self.edge_indices.setdefault(neighbour, []).append(index)
        self.operators = {operator for operator, _ in self.edge_indices}
        self.lane_work = estimate_lane_work(cell)
        self.shown = ShownChannels(scope, cell, value.bit_length() - 1)
        self.slot = table.add_slot((scope.operator, cell.name))
        self.slot.channels = self.shown.channels
        self.outdated_edges = set(range(len(self.edges)))
        """The indices of the edges whose cells have joined, left, or taken a new channel."""
        self.frozen_edges: set[int] = set()
        """The indices of the edges that have a cell outside the region."""
        self.soft_weights: Mapping[int, float] = {}
        """By index of an edge that only biases the choices while it is frozen: its constant weight."""
        self.has_blocker_limit = True
        """Whether only the lanes that violate few edges cause invitations."""
        self.pairs = list_pairs(cell)
        self.tie_indices = [
            index
            for index, edge in enumerate(self.edges if len(cell.channels) in _TIE_CHANNEL_COUNTS else ())
            if index < len(cell.arcs) and is_tie(cell, edge.rule, edge.position)
        ][:_MAX_TIE_COUNT]
        """The indices of the constraints that are `ties`."""

    def is_outdated(self) -> bool:
        """Return whether the cell's domain, rules or constraints changed."""
        return self._channels != self.cell.channels or self.edges != list_edges(
            self._scope.operator, self.cell
        )

    def update_pairs(self) -> bool:
        """Return whether the pairs have changed, as they do with the domain of a partner."""
        previous, self.pairs = self.pairs, list_pairs(self.cell)
        return self.pairs != previous

    def get_initial_index(self) -> int | None:
        """Return the index of the channel that the cell returns to wherever that is free."""
        cell, scope = self.cell, self._scope
        # A repair of a cluster's result that retunes few cells causes few conflicts with other regions.
        value = scope.adopted_values.get(cell, 0) if cell in scope.solved_cells else cell.initial_value
        return value.bit_length() - 1 if value else None

    def compute_channel_costs(self) -> Costs:
        """Return the bias of a choice, by channel index."""
        cell, retuning_cost = self.cell, self._scope.options.lanes.retuning_cost
        costs = np.zeros(len(self._channels), np.float32)
        for value, rank in cell.preferred_indices.items():
            costs[value.bit_length() - 1] = -2 * retuning_cost / (1 + rank)
        if (initial := self.get_initial_index()) is not None:
            costs[initial] = -retuning_cost * (2 - 1 / max(cell.retune_cost, 1))
        return costs

    def get_values(self) -> Indices:
        """Return the channel index of each lane."""
        values: Indices = np.array(self.shown.indices).take(self._table.get_codes(self.slot))
        return values

    def set_values(self, values: Indices) -> None:
        """Set the first lanes to the channel indices `values`, which the cell has held in a search."""
        codes = self._table.get_codes(self.slot)
        self.shown.show_channels(np.unique(values).tolist())
        np.copyto(codes[: len(values)], self.shown.codes.take(values), where=self.shown.is_shown.take(values))
        self.slot.data = encode_codes(codes, len(self.shown.channels))

    def earn_channel(self, indices: Indices, lane_fractions: Costs, support_counts: Indices) -> bool:
        """Call `ShownChannels.earn_channel`, and make room for the new code, which no lane has yet."""
        if has_earned := self.shown.earn_channel(indices, lane_fractions, support_counts):
            size = count_code_bits(len(self.shown.channels)) * self._table.plane_size
            self.slot.data = self.slot.data.ljust(size, b"\0")
        return has_earned
