"""The unit of a move: one member, or several own members that `pairs` tie to each other.

A group's *states* are the combinations of channels that satisfy those pairs. Each edge of a member is an edge
of the group. It leads to one cell that has lanes, is *fixed*, which means the same in all lanes, or is a
*joint* rule over three or more cells. A group keeps the weights of its edges while its `batch` is rebuilt.
"""

from bisect import bisect_right
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from itertools import accumulate

import numpy as np

from chanmesh.search.hard_regions.local_search.arrays import Costs, Flags, Indices, unpack_mask
from chanmesh.search.hard_regions.local_search.cell_lanes import CellLanes, estimate_lane_work
from chanmesh.search.hard_regions.local_search.code_table import CodeTable, Slot
from chanmesh.search.hard_regions.local_search.edges import CellId, LaneEdge
from chanmesh.search.hard_regions.local_search.penalties import PenaltyFunction, build_penalty_function
from chanmesh.search.problem import Cell
from chanmesh.search.scope import AttemptScope

_ROW_BLOCK_SIZE = 16
"""An edge gets room for this many codes of its neighbour at a time, since more room rebuilds the batch."""
_MAX_MEMBER_COUNT = 8
_MAX_STATE_FACTOR = 2
"""A group has at most this many states for each channel of its first member."""

States = list[tuple[int, ...]]
"""Each state has a channel index for each member."""


def partition_members(members: Mapping[Cell, CellLanes]) -> Iterator[tuple[tuple[CellLanes, ...], States]]:
    """Yield the members and the states of each group that has several members."""
    grouped: set[CellLanes] = set()
    for leader in (each for each in members.values() if each.pairs and each not in grouped):
        group, states = [leader], [(index,) for index in range(len(leader.cell.channels))]
        max_state_count = _MAX_STATE_FACTOR * len(states)
        for position, parent in enumerate(group):
            for cell, supports in parent.pairs:
                partner = members.get(cell)
                if partner is None or partner in grouped or partner in group:
                    continue
                extended: States = [(*state, each) for state in states for each in supports[state[position]]]
                if len(extended) <= max_state_count and len(group) < _MAX_MEMBER_COUNT:
                    group.append(partner)
                    states = extended  # type: ignore[assignment]
        if len(group) > 1:
            grouped.update(group)
            yield tuple(group), list(states)


@dataclass(slots=True, eq=False)
class MemberEdge:
    """An edge whose one other cell is a member too."""

    member: CellLanes
    neighbour: CellId
    slot: Slot
    is_tie: bool
    channels: tuple[int | None, ...]
    """The channels of `slot` for which `weights` is filled."""
    weights: Costs
    """The weights by the neighbour's code and the group's state. 0 is no violation."""
    tuple_count: int = 0
    """The violations in `weights`."""


@dataclass(slots=True, eq=False)
class JointEdge:
    edge: LaneEdge
    position: int
    """The position of the edge's member in the group."""
    compute_penalties: PenaltyFunction
    is_graded: bool
    """Whether its penalties are numbers, and not flags."""
    sources: list[Slot | int]
    """For each cell of the rule: its slot, or its channel if it has no lanes."""


class Group:
    def __init__(
        self,
        scope: AttemptScope,
        table: CodeTable,
        members: Sequence[CellLanes],
        states: States | None = None,
    ) -> None:
        """A group of one member needs no `states`, which are its channels."""
        self.members = members
        self._pair_states = states
        self._scope = scope
        self._table = table
        self.states: Indices = np.arange(len(members[0].cell.channels))[None]
        """By position in `members` and state: the channel index."""
        if states is not None:
            self.states = np.array(states).T.copy()
        self.state_count = self.states.shape[1]
        self.first_numbers = list(accumulate([len(each.edges) for each in members], initial=0))
        """By position: the *number* of the member's first edge. The last entry numbers an empty edge."""
        edge_count = self.first_numbers[-1] + 1
        self.member_edges: dict[int, MemberEdge] = {}
        self.joint_edges: dict[int, JointEdge] = {}
        """The two tables of edges are keyed by edge number. A soft edge is in neither."""
        self.is_blocked: Flags = np.zeros((edge_count, self.state_count), np.bool_)
        """By edge number and state: whether a fixed edge is violated."""
        self.state_weights: Costs = np.ones((edge_count, self.state_count), np.float32)
        """By edge number and state, for the fixed and the joint edges."""
        self.edge_weights: Costs = np.ones(edge_count, np.float32)
        self.soft_costs: Costs = np.zeros(self.state_count, np.float32)
        """By state: the sum of the soft edges that it violates."""
        self._soft_masks: dict[int, tuple[int, int, float]] = {}
        """By number of a soft edge: the position of its member, its violating channels, and its weight."""
        self.violation_rates: Costs = np.zeros(edge_count, np.float32)
        """By edge number: the sum over the steps of the share of the lanes that a frozen edge blocked."""
        self._masks: dict[int, int] = {}
        """By number of a fixed edge: the channels of its member that violate it."""
        self.has_new_layout = self.has_new_violations = True
        """Whether the batch must be rebuilt; and whether it must read the violated tuples again."""
        self.state_costs: Costs = np.zeros(0, np.float32)
        self.retuning_counts: Indices = np.zeros(0, np.intp)
        """By state, as `state_costs`, which bias each choice."""
        self.initial_state: int | None = None
        """The state that the group returns to from those that retune a member."""
        self.update_preferences()
        for member in members:
            member.outdated_edges.update(range(len(member.edges)))

    def is_equal(self, members: Sequence[CellLanes], states: States | None) -> bool:
        return members == self.members and states == self._pair_states

    def update_preferences(self) -> None:
        """Read the members' initial and preferred channels."""
        costs, counts = np.zeros(self.state_count, np.float32), np.zeros(self.state_count, np.intp)
        for member, indices in zip(self.members, self.states, strict=True):
            costs += member.compute_channel_costs().take(indices)
            if (initial := member.get_initial_index()) is not None:
                counts += indices != initial
        if not (np.array_equal(costs, self.state_costs) and np.array_equal(counts, self.retuning_counts)):
            self.state_costs, self.retuning_counts, self.has_new_layout = costs, counts, True
            self.initial_state = None if counts.all() else int(np.where(counts, np.inf, costs).argmin())

    # States

    def find_shown_states(self) -> Flags:
        """Return, by state, whether each member has earned its channel."""
        is_shown: Flags = self.members[0].shown.is_shown.take(self.states[0])
        for position in range(1, len(self.members)):
            is_shown &= self.members[position].shown.is_shown.take(self.states[position])
        return is_shown

    def set_states(self, states: Indices) -> None:
        for member, indices in zip(self.members, self.states, strict=True):
            member.set_values(indices.take(states))

    def return_to_initial(self, is_returning: Flags) -> Flags:
        """Take the initial state in the retuned lanes that `is_returning`. Return those lanes."""
        initial = self.initial_state
        if initial is None or not self.find_shown_states()[initial] or self.is_blocked[:, initial].any():
            return np.zeros_like(is_returning)
        values = np.array([member.get_values() for member in self.members])
        initial_values = self.states[:, initial, None]
        is_retuned: Flags = np.logical_or.reduce(values != initial_values)
        is_returning = is_returning & is_retuned
        if is_returning.any():
            for member, row in zip(self.members, np.where(is_returning, initial_values, values), strict=True):
                member.set_values(row)
        return is_returning

    # Edges

    def refresh_edges(self) -> None:
        """Read the neighbours of the outdated edges. Those without lanes are frozen at their candidate."""
        soft_masks = self._soft_masks.copy()
        for position, member in enumerate(self.members):
            if member.outdated_edges:
                for index in sorted(member.outdated_edges):
                    self._refresh_edge(position, member, index)
                member.outdated_edges = set()
                counts = [each.tuple_count for each in self.member_edges.values() if each.member is member]
                member.lane_work = estimate_lane_work(member.cell, sum(counts))
        if self._soft_masks != soft_masks:
            self.soft_costs, self.has_new_violations = np.zeros_like(self.soft_costs), True
            for position, mask, weight in self._soft_masks.values():
                self.soft_costs += weight * self._convert_mask(position, mask)

    def _refresh_edge(self, position: int, member: CellLanes, index: int) -> None:
        edge, number, slots = member.edges[index], self.first_numbers[position] + index, self._table.slots
        is_frozen = any(each not in slots for each in edge.neighbours)
        (member.frozen_edges.add if is_frozen else member.frozen_edges.discard)(index)
        is_soft = is_frozen and index in member.soft_weights
        self._soft_masks.pop(number, None)
        if len(edge.neighbours) > 1:
            self._refresh_joint_edge(number, edge, position, is_soft)
        elif (slot := slots.get(edge.neighbours[0]) if edge.neighbours else None) is None:
            if self.member_edges.pop(number, None) is not None:
                self.edge_weights[number], self.has_new_layout = 1, True
            soft_weight = member.soft_weights[index] if is_soft else 0.0
            mask = 0
            if soft_weight or not is_soft:
                mask = edge.compute_mask(member.cell, list(map(self._read_candidate, edge.neighbours)))
            if soft_weight and mask:
                self._soft_masks[number] = position, mask, soft_weight
            self._set_mask(number, position, 0 if is_soft else mask)
        elif partners := [each for each, other in enumerate(self.members) if other.slot is slot]:
            channels = map(self.members[partners[0]].cell.channels.__getitem__, self.states[partners[0]])
            self.is_blocked[number] = [
                edge.compute_mask(member.cell, (channel,)) >> value & 1
                for channel, value in zip(channels, self.states[position].tolist(), strict=True)
            ]
            self.has_new_violations = True
        else:
            self._set_mask(number, position, 0)
            self._refresh_member_edge(number, position, index, slot)

    def _read_candidate(self, neighbour: CellId) -> int | None:
        (operator, name), problem = neighbour, self._scope.problem
        if operator == self._scope.operator:
            return self._scope.assignment.channels[problem.cells[name]]
        return (problem.peers[operator].view or {}).get(name)

    def _convert_mask(self, position: int, mask: int) -> Flags:
        """Return, by state, whether the member at `position` has a channel of `mask`."""
        flags = unpack_mask(mask, len(self.members[position].cell.channels))
        return flags if len(self.members) == 1 else flags.take(self.states[position])

    def _set_mask(self, number: int, position: int, mask: int) -> None:
        """Make the channels of `mask` violate the edge. Another mask resets the weights of its states."""
        if mask != self._masks.get(number, 0):
            self._masks[number], self.has_new_violations = mask, True
            self.is_blocked[number], self.state_weights[number] = self._convert_mask(position, mask), 1

    def _refresh_member_edge(self, number: int, position: int, index: int, slot: Slot) -> None:
        member, entry = self.members[position], self.member_edges.get(number)
        edge, is_tie = member.edges[index], index in member.tie_indices
        if entry is None or entry.slot is not slot:
            weights = np.zeros((0, self.state_count), np.float32)
            entry = MemberEdge(member, edge.neighbours[0], slot, is_tie, (), weights)
            self.member_edges[number], self.edge_weights[number] = entry, 1
        if len(entry.weights) < len(slot.channels):
            row_count = -(-len(slot.channels) // _ROW_BLOCK_SIZE) * _ROW_BLOCK_SIZE
            weights = np.zeros((row_count, self.state_count), np.float32)
            weights[: len(entry.weights)] = entry.weights
            entry.weights, self.has_new_layout = weights, True
        if (previous := entry.channels) != slot.channels:
            entry.channels, self.has_new_violations = slot.channels, True
            if (
                slot.channels[: len(previous)] != previous
            ):  # A withheld code has been shown, or its cell is new.
                is_kept = [new == old for new, old in zip(slot.channels, previous, strict=False)]
                entry.weights[: len(is_kept)] *= np.array(is_kept)[:, None]
                entry.weights[len(is_kept) :] = 0
                entry.tuple_count = int(np.count_nonzero(entry.weights))
            for code, channel in enumerate(slot.channels):
                if channel is not None and (code >= len(previous) or channel != previous[code]):
                    mask = edge.compute_mask(member.cell, (channel,))
                    entry.weights[code] = self._convert_mask(position, mask)
                    entry.tuple_count += mask.bit_count()

    def _refresh_joint_edge(self, number: int, edge: LaneEdge, position: int, is_soft: bool) -> None:
        member, entry = self.members[position], self.joint_edges.get(number)
        found = [self._table.slots.get(each) or self._read_candidate(each) for each in edge.neighbours]
        sources = [each for each in found if each is not None]
        sources.insert(edge.position, member.slot)
        if is_soft or len(sources) <= len(found):
            if self.joint_edges.pop(number, None) is not None:
                self.state_weights[number], self.has_new_layout = 1, True
            return
        if entry is None:
            function = build_penalty_function(edge.rule, edge.position, np.array(member.cell.channels))
            is_graded = function(np.zeros((len(found), 1), np.int64)).dtype != np.bool_
            self.joint_edges[number] = JointEdge(edge, position, function, is_graded, sources)
            self.has_new_layout = True
        else:
            entry.sources, self.has_new_violations = sources, True

    def list_blocking_cells(self, number: int) -> Sequence[CellId]:
        """Return the other cells of the edge with `number` if it is frozen, and otherwise none."""
        position = bisect_right(self.first_numbers, number, hi=len(self.members)) - 1
        member, index = self.members[position], number - self.first_numbers[position]
        return member.edges[index].neighbours if index in member.frozen_edges else ()

    def list_heavy_edges(self, member: CellLanes, min_weight: float) -> list[int]:
        """Return the indices of the frozen edges of `member` that have a tuple of over `min_weight`."""
        first = self.first_numbers[self.members.index(member)]
        weights = self.state_weights[first : first + len(member.edges)].max(axis=1)
        return [each for each in (weights > min_weight).nonzero()[0].tolist() if each in member.frozen_edges]

    def sum_excess_weights(self) -> float:
        """Return the sum over the edges with other members of their shared weight minus 1."""
        return float(self.edge_weights.take(list(self.member_edges)).sum()) - len(self.member_edges)
