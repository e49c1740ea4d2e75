"""One cell's lanes, connected to the lane values of the members and the candidate of the frozen cells."""

from collections.abc import Iterable, Mapping

import numpy as np

from chanmesh.search.hard_regions.local_search.edges import CellId, list_edges
from chanmesh.search.hard_regions.local_search.lanes import (
    FREE_ROW,
    Costs,
    Indices,
    Lanes,
    MoveRules,
    Partner,
)
from chanmesh.search.hard_regions.local_search.pairs import find_pair
from chanmesh.search.hard_regions.local_search.row_cache import RowCache
from chanmesh.search.hard_regions.local_search.shown_channels import ShownChannels
from chanmesh.search.options import MAX_TABLE_SIZE
from chanmesh.search.problem import Cell
from chanmesh.search.scope import AttemptScope
from chanmesh.wire.search.local_search import LaneValues

_EDGE_WORK = 8
_JOINT_RULE_WORK = 512
"""In array elements for each lane: the overhead of an edge, and that of a rule over three or more cells."""
_CONFLICT_WORK = 32
"""The array elements that take as long as one unit of `BaseRule.conflict_cost`."""


def estimate_lane_work(cell: Cell) -> int:
    """Return the array elements that a step handles for each lane of `cell`, at most."""
    joint_costs = [rule.conflict_cost for rule, _, cells in cell.rules if len(cells) > 2]
    edge_work = (len(cell.arcs) + len(cell.rules)) * (len(cell.channels) + _EDGE_WORK)
    return edge_work + sum([max(_JOINT_RULE_WORK, _CONFLICT_WORK * cost) for cost in joint_costs])


class CellLanes:
    def __init__(self, scope: AttemptScope, cell: Cell, value: int, random: np.random.Generator) -> None:
        """Start with one lane, in which `cell` has the mask `value`. It has had that as its candidate."""
        self.cell = cell
        self._scope = scope
        self._channels = cell.channels
        self.edges = list_edges(scope.operator, cell)
        self.edge_indices: dict[CellId, list[int]] = {}
        for index, edge in enumerate(self.edges):
            for neighbour in edge.neighbours:
                self.edge_indices.setdefault(neighbour, []).append(index)
        self.operators = {operator for operator, _ in self.edge_indices}
        self.lane_work = estimate_lane_work(cell)
        first_index = value.bit_length() - 1
        self.lanes = Lanes(len(cell.channels), len(self.edges), first_index, scope.options.lanes, random)
        self.shown = ShownChannels(scope, cell, first_index)
        self._rows = RowCache(cell, self.edges, self.lanes, MAX_TABLE_SIZE)
        self.outdated_edges = set(range(len(self.edges)))
        self.frozen_edges: set[int] = set()
        """The indices of the edges that have a cell outside the region."""
        self.ignored_edges: set[int] = set()
        """The indices of the edges that the lanes ignore while they are frozen."""
        self.pair = find_pair(cell)
        self.idle_tick_count = 2
        """A new member does not move for one round trip, in which the other members answer."""
        self.rules = self.build_rules()

    def is_outdated(self) -> bool:
        """Return whether the cell's domain, rules or constraints changed."""
        return self._channels != self.cell.channels or self.edges != list_edges(
            self._scope.operator, self.cell
        )

    def build_rules(self) -> MoveRules:
        cell, scope = self.cell, self._scope
        retuning_cost = scope.options.lanes.retuning_cost
        costs = np.zeros(len(cell.channels), np.float32)
        for value, rank in cell.preferred_indices.items():
            costs[value.bit_length() - 1] = -2 * retuning_cost / (1 + rank)
        # A repair of a cluster's result that retunes few cells causes few conflicts with other regions.
        value = scope.adopted_values.get(cell, 0) if cell in scope.solved_cells else cell.initial_value
        initial = value.bit_length() - 1 if value else None
        if initial is not None:
            costs[initial] = -retuning_cost * (2 - 1 / max(cell.retune_cost, 1))
        return MoveRules(costs, initial, self.shown.allow_values)

    def refresh_edges(self, values: Mapping[CellId, LaneValues], wave: int, sources: Indices) -> None:
        """Read the neighbours of `outdated_edges`. Those without `values` are frozen at their candidate.

        Values from the wave before `wave` are resampled by `sources`, as their sender is about to do.
        """
        if not self.outdated_edges:
            return
        indices: Iterable[int] = range(len(self.edges)) if self._rows.evict_rows() else self.outdated_edges
        for index in indices:
            neighbours = self.edges[index].neighbours
            if len(neighbours) == 1 and (item := values.get(neighbours[0])) is not None and item.indices:
                self.frozen_edges.discard(index)
                if item.wave == wave:
                    self.lanes.set_rows(index, self._rows.get_item_rows(index, item))
                elif item.wave == wave - 1:
                    self.lanes.set_rows(
                        index, self._rows.get_item_rows(index, item).take(sources, mode="wrap")
                    )
                continue
            items = [values.get(each) or self._read_candidate(each) for each in neighbours]
            is_frozen = not all(each in values for each in neighbours)
            (self.frozen_edges.add if is_frozen else self.frozen_edges.discard)(index)
            if is_frozen and index in self.ignored_edges:
                self.lanes.set_rows(index, FREE_ROW)
            elif not (items and all(item.channels for item in items)):  # A rule on one cell has no items.
                self.lanes.set_rows(index, self._rows.get_row(index, (None,) * len(items)))
            elif all(item.wave == wave for item in items if item.indices):
                self.lanes.set_rows(index, self._rows.get_joint_rows(index, items))
        self.outdated_edges = set()

    def violates_edges(self, value: int, edge_indices: Iterable[int]) -> bool:
        """Return whether the mask `value` violates one of the edges, with its neighbours' candidates."""
        for edge in (self.edges[index] for index in edge_indices):
            channels = [next(iter(self._read_candidate(each).channels), None) for each in edge.neighbours]
            if edge.compute_mask(self.cell, channels) & value:
                return True
        return False

    def _read_candidate(self, neighbour: CellId) -> LaneValues:
        """Return the candidate value of `neighbour` as its value in all lanes, or no channel if unknown."""
        (operator, name), problem = neighbour, self._scope.problem
        if operator == self._scope.operator:
            channel = self._scope.assignment.channels[problem.cells[name]]
        else:
            channel = (problem.peers[operator].view or {}).get(name)
        return LaneValues(0, name, () if channel is None else (channel,))

    def build_partner(self, other: "CellLanes") -> Partner:
        """`other` has the lanes of the partner in `pair`."""
        assert self.pair is not None
        indices = [[edge.rule for edge in each.edges].index(self.pair.rule) for each in (self, other)]
        return Partner(other.lanes, other.rules, np.array(self.pair.supports), *indices)

    def count_conflicts(self) -> Costs:
        """Return, by lane, the violated edges. A frozen one counts twice, as its other end counts none."""
        factors = np.ones(len(self.edges), np.float32)
        factors[list(self.frozen_edges)] = 2
        return self.lanes.count_violations(factors)

    def count_retunings(self) -> Indices:
        values, initial = self.lanes.values, self.rules.initial
        retunings: Indices = (values != (values if initial is None else initial)).astype(np.intp)
        return retunings

    def take_blocking_cells(self, min_violation_rate: float) -> list[CellId]:
        """Return the neighbours on frozen edges whose `Lanes.violation_rates` reached the minimum."""
        rates = self.lanes.violation_rates
        indices = (rates >= min_violation_rate).nonzero()[0].tolist()
        rates[indices] = 0
        return [
            each for index in indices if index in self.frozen_edges for each in self.edges[index].neighbours
        ]
