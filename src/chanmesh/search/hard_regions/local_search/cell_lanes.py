"""One cell's lanes, connected to the lane values of the members and the candidate of the frozen cells."""

from collections.abc import Callable, Collection, Mapping
from random import Random

import numpy as np

from chanmesh.model.rules import BaseRule
from chanmesh.search.hard_regions.local_search.arrays import Costs, Flags, Indices, multiply_matrices
from chanmesh.search.hard_regions.local_search.code_table import CodeTable, Slot
from chanmesh.search.hard_regions.local_search.edges import CellId, list_edges
from chanmesh.search.hard_regions.local_search.fixed_edges import FixedEdges
from chanmesh.search.hard_regions.local_search.joint_rules import JointEdge, JointRule
from chanmesh.search.hard_regions.local_search.lanes import Choice, Lanes, MoveRules, Partner
from chanmesh.search.hard_regions.local_search.member_edges import MemberEdges
from chanmesh.search.hard_regions.local_search.pairs import Pair, list_pairs
from chanmesh.search.hard_regions.local_search.penalties import estimate_penalty_work
from chanmesh.search.hard_regions.local_search.shown_channels import ShownChannels
from chanmesh.search.hard_regions.local_search.ties import Ties, list_ties
from chanmesh.search.hard_regions.local_search.weights import EdgeGroup, Moves
from chanmesh.search.problem import Cell
from chanmesh.search.scope import AttemptScope

_EDGE_WORK = 8
"""The overhead of an edge, in array elements for each lane."""
_MAX_BLOCKER_COUNT = 2
"""A channel that more cells block is no reason to invite them. A hub's cell would invite hundreds."""

Followers = Mapping[Cell, tuple[Pair, "CellLanes"]]
"""The lanes of those partners in `CellLanes.pairs` that are members, as are their parents."""


def estimate_lane_work(cell: Cell, member_edge_count: int = 0) -> int:
    """Return the array elements that a step handles for each lane of `cell`, if all have a conflict."""
    channel_count = len(cell.channels)
    joint_works = [
        estimate_penalty_work(rule, channel_count) for rule, _, cells in cell.rules if len(cells) > 2
    ]
    return (member_edge_count + 2) * (channel_count + _EDGE_WORK) + 2 * sum(joint_works)


class CellLanes:
    def __init__(
        self,
        scope: AttemptScope,
        cell: Cell,
        value: int,
        table: CodeTable,
        get_joint_rule: Callable[[BaseRule], JointRule],
        own_ties: Mapping[CellId, Ties],
        random: Random,
    ) -> None:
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
        first_index, options = value.bit_length() - 1, scope.options.lanes
        self.shown = ShownChannels(scope, cell, first_index)
        self.slot = table.add_slot((scope.operator, cell.name))
        self.slot.channels = self.shown.channels
        self.lanes = Lanes(first_index, self.build_rules(), options, random)
        self._resample_values(np.zeros(table.codes.shape[1], np.intp))
        self._member_slots: dict[int, Slot] = {}
        self._foreign_edges: list[int] = []
        """The indices of the edges with a member of another region. They are frozen, but read its lanes."""
        self._member_edges = MemberEdges(cell, self.edges, table, options)
        self._fixed_edges = FixedEdges(len(self.edges), len(cell.channels), options)
        self._fixed_edges.lane_count = len(self.lanes.values)
        self.joint_edges = {
            index: JointEdge(edge, get_joint_rule(edge.rule), cell.channels, options)
            for index, edge in enumerate(self.edges)
            if len(edge.neighbours) > 1
        }
        for joint_edge in self.joint_edges.values():
            joint_edge.set_values(self.lanes.values)
        self.outdated_edges = set(range(len(self.edges)))
        """The indices of the edges whose cells have joined, left, or taken a new channel."""
        self.frozen_edges: set[int] = set()
        """The indices of the edges that have a cell outside the region."""
        self.ignored_edges: set[int] = set()
        """The indices of the edges that the lanes ignore while they are frozen."""
        self.has_blocker_limit = True
        """Whether only the lanes that violate at most `_MAX_BLOCKER_COUNT` edges cause invitations."""
        self._violation_rates = np.zeros(len(self.edges), np.float32)
        """By frozen edge: over all steps, the fraction of the lanes with no free channel that violated it."""
        self.pairs = list_pairs(cell)
        if partners := {index: self.edges[index].neighbours[0] for index in list_ties(cell, self.edges)}:
            self._member_edges.tie_indices = partners
            self.lanes.ties = Ties(
                partners, self._member_edges, self.shown, own_ties, self._find_blocked_channels, options
            )
        self.idle_tick_count = 2
        """A new member does not move for one round trip, in which the other members answer."""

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
        return MoveRules(costs[:, None], initial, self.shown.allow_values)

    # Values

    def _resample_values(self, sources: Indices) -> None:
        self.lanes.resample(sources)
        self.shown.lane_count = len(sources)

    def resample(self, sources: Indices) -> None:
        """The table and the joint rules are resampled by their owner."""
        self._resample_values(sources)
        self._member_edges.resample(sources)
        self._fixed_edges.lane_count = len(sources)
        self.lanes.has_work |= bool(self._foreign_edges)

    def assign_values(self, values: Indices) -> None:
        """Set the first lanes to `values`, which the cell has already held in a search."""
        self.shown.show_channels(np.unique(values).tolist())
        held = self.lanes.values[: len(values)]
        held[:] = np.where(self.shown.find_shown(values), values, held)
        self._table.codes[self.slot.row] = self.shown.codes.take(self.lanes.values)
        self._member_edges.invalidate_values()
        for joint_edge in self.joint_edges.values():
            joint_edge.set_values(self.lanes.values)
        self.lanes.has_work = True

    def return_to_initial(self, is_returning: Flags) -> bool:
        """Take the initial channel in the lanes that `is_returning`. Return whether a value changed."""
        initial, values = self.lanes.rules.initial, self.lanes.values
        if initial is None or initial not in self.shown.indices or self._fixed_edges.blocker_counts[initial]:
            return False
        is_returning = is_returning & (values != initial)
        if has_change := bool(is_returning.any()):
            self.assign_values(np.where(is_returning, initial, values))
            self.lanes.waits |= is_returning
        return has_change

    def scale_weights(self, factor: float) -> None:
        """Multiply the excess of the shared weights by `factor`."""
        for group in self.lanes.groups:
            group.scale_weights(factor)

    # Edges

    def refresh_edges(self) -> None:
        """Read the neighbours of `outdated_edges`. Those outside the table are frozen at their candidate."""
        if not self.outdated_edges:
            return
        slots = self._table.slots
        for index in self.outdated_edges:
            edge = self.edges[index]
            is_frozen = any(each not in slots or slots[each].is_foreign for each in edge.neighbours)
            (self.frozen_edges.add if is_frozen else self.frozen_edges.discard)(index)
            is_ignored = is_frozen and index in self.ignored_edges
            if index in self.joint_edges:
                self._refresh_joint_edge(index, is_ignored)
            elif edge.neighbours and edge.neighbours[0] in slots:
                self._member_slots[index] = slots[edge.neighbours[0]]
                self._fixed_edges.set_mask(index, 0)
            else:
                self._member_slots.pop(index, None)
                self._fixed_edges.set_mask(index, 0 if is_ignored else self._compute_candidate_mask(index))
        self.outdated_edges = set()
        self._member_edges.set_slots(self._member_slots)
        self._foreign_edges = [index for index, slot in self._member_slots.items() if slot.is_foreign]
        groups: list[EdgeGroup] = [self._member_edges] if self._member_slots else []
        groups += [self._fixed_edges] if self._fixed_edges.masks else []
        self.lanes.groups = groups + [each for each in self.joint_edges.values() if not each.is_ignored]
        self.lanes.has_work = True
        self.lane_work = estimate_lane_work(self.cell, len(self._member_slots))

    def _refresh_joint_edge(self, index: int, is_ignored: bool) -> None:
        edge, joint_edge = self.edges[index], self.joint_edges[index]
        for position, neighbour in enumerate(edge.neighbours):
            if neighbour not in self._table.slots:
                channel = self._read_candidate(neighbour)
                is_ignored |= channel is None
                joint_edge.shared.set_channels(position + (position >= edge.position), channel or 0)
        joint_edge.is_frozen, joint_edge.is_ignored = index in self.frozen_edges, is_ignored
        joint_edge.has_partner = any(pair.partner.name in edge.rule.cells for pair in self.pairs)

    def _read_candidate(self, neighbour: CellId) -> int | None:
        (operator, name), problem = neighbour, self._scope.problem
        if operator == self._scope.operator:
            return self._scope.assignment.channels[problem.cells[name]]
        return (problem.peers[operator].view or {}).get(name)

    def _compute_candidate_mask(self, edge_index: int) -> int:
        edge = self.edges[edge_index]
        return edge.compute_mask(self.cell, list(map(self._read_candidate, edge.neighbours)))

    def list_heavy_edges(self, min_weight: float) -> list[int]:
        """Return the indices of the frozen edges that have a tuple of over `min_weight`."""
        weights = self._fixed_edges.tuple_weights.max(axis=1, initial=0)
        for index, joint_edge in self.joint_edges.items():
            weights[index] = 0 if joint_edge.is_ignored else joint_edge.tuple_weights.max()
        for index in self._foreign_edges:
            weights[index] = self._member_edges.entries[index].weights.max()
        return [index for index in (weights > min_weight).nonzero()[0].tolist() if index in self.frozen_edges]

    # Moves

    def step(self, is_restoring: bool, followers: Followers) -> Choice | None:
        partners = []
        for pair, other in followers.values():
            partners.append(Partner(other.lanes, np.array(pair.supports).T, pair.is_covered))
            for each in (self if pair.parent is self.cell else followers[pair.parent][1], other):
                each._member_edges.ignored_indices.append([edge.rule for edge in each.edges].index(pair.rule))
        choice = self.lanes.step(self._find_restorable_lanes() if is_restoring else None, partners)
        movers = [self, *[other for _, other in followers.values()]]
        for each in movers:
            each._member_edges.ignored_indices = []
        if choice is not None:
            for each, moves in zip(movers, (choice.moves, *choice.partner_moves), strict=True):
                each._store_moves(moves)
        return choice

    def _find_restorable_lanes(self) -> Flags | None:
        """Return the retuned lanes in which only a rule over many cells can block the initial channel."""
        if (initial := self.lanes.rules.initial) is None or self._fixed_edges.blocker_counts[initial]:
            return None
        is_retuned: Flags = self.lanes.values != initial
        if not np.count_nonzero(is_retuned):
            return None
        return (
            is_retuned > self._member_edges.find_blocked_lanes(initial) if self._member_slots else is_retuned
        )

    def _find_blocked_channels(self, excluded_indices: Collection[int]) -> Flags:
        """Return, by channel index and lane, whether an edge outside `excluded_indices` would be violated."""
        is_blocked = self._member_edges.find_blocked_channels(excluded_indices)
        if self._fixed_edges.masks:
            is_blocked |= self._fixed_edges.blocker_counts[:, None] > 0
        for joint_edge in self.joint_edges.values():
            if not joint_edge.is_ignored:
                is_blocked |= joint_edge.find_blocked_channels()
        return is_blocked

    def _store_moves(self, moves: Moves) -> None:
        self._table.codes[self.slot.row][moves.moved_lanes] = self.shown.codes.take(moves.moved_values)
        for joint_edge in self.joint_edges.values():
            if joint_edge.is_ignored:
                joint_edge.set_values(moves.moved_values, moves.moved_lanes)

    def take_blocking_cells(self, choice: Choice, min_violation_rate: float) -> list[CellId]:
        """Count the frozen edges that `choice` violates. Return the cells of those that reach the minimum."""
        moves, is_near, rates = choice.moves, choice.is_blocked, self._violation_rates
        if not (self._fixed_edges.masks or self._foreign_edges or self.joint_edges):
            return []
        if self.has_blocker_limit:
            is_near = is_near & (
                sum(each.count_blockers(moves) for each in self.lanes.groups) <= _MAX_BLOCKER_COUNT
            )
        lane_count = len(self.lanes.values)
        counts = np.bincount(moves.chosen, is_near, len(self._channels)).astype(np.float32)
        rates += multiply_matrices(np.sign(self._fixed_edges.tuple_weights), counts) / lane_count
        for index, joint_edge in self.joint_edges.items():
            if joint_edge.is_frozen and not joint_edge.is_ignored:
                rates[index] += np.add.reduce(joint_edge.count_blockers(moves), where=is_near) / lane_count
        if self._foreign_edges:
            positions = [self._member_edges.entries[index].position for index in self._foreign_edges]
            is_violated = self._member_edges.find_chosen_violations(moves)[positions] & is_near
            rates[self._foreign_edges] += np.count_nonzero(is_violated, axis=1) / lane_count
        indices = (rates >= min_violation_rate).nonzero()[0].tolist()
        rates[indices] = 0
        return [
            each for index in indices if index in self.frozen_edges for each in self.edges[index].neighbours
        ]

    # Totals

    def count_conflicts(self) -> Costs | int:
        """Return, by lane, the violated edges. A frozen one counts twice, as its other end counts none."""
        if not self.lanes.has_work:
            return 0
        return sum(group.count_violations(self.lanes.values) for group in self.lanes.groups)

    def compute_weight(self) -> float:
        """Return how much the shared weights of the edges with members have grown in all."""
        return self._member_edges.sum_excess_weights()

    def find_retunings(self) -> Flags | bool:
        initial = self.lanes.rules.initial
        return initial is not None and self.lanes.values != initial
