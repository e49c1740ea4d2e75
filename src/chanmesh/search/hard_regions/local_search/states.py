"""The states of the groups of a batch: their lanes, and their translation from and to the members' codes.

The members' slots are the only record of the lanes. A lane in which the members of a group violate their
pairs is in no state, and counts as a conflict. All groups are padded to one count of states, and the states
are numbered through all groups.
"""

from collections.abc import Sequence

import numpy as np

from chanmesh.search.hard_regions.local_search.arrays import (
    ALL_LANES_ROW,
    NO_LANE_ROW,
    Costs,
    Flags,
    Indices,
    Planes,
    count_lanes,
    intersect_planes,
    sum_planes,
)
from chanmesh.search.hard_regions.local_search.cell_lanes import CellLanes
from chanmesh.search.hard_regions.local_search.code_table import CodeReader, CodeTable
from chanmesh.search.hard_regions.local_search.groups import Group
from chanmesh.wire.search.local_search import count_code_bits

_HIDDEN_ORDER_COST = 1_000
"""Among states of equal cost, one with a channel that its cell has not earned comes last."""


def _build_masks(flags: Flags) -> Planes | None:
    """Return, by state, a byte with all lanes where `flags` is set, or None if it is set nowhere."""
    return flags.reshape(-1, 1) * np.uint8(255) if np.count_nonzero(flags) else None


class States:
    def __init__(self, groups: Sequence[Group], table: CodeTable) -> None:
        self._groups = groups
        self._table = table
        self._members = [member for group in groups for member in group.members]
        self.slots = [member.slot for member in self._members]
        self.shape = len(groups), max([group.state_count for group in groups])
        self.first_states: Indices = np.arange(0, self.shape[0] * self.shape[1], self.shape[1])[:, None]
        self.state_costs: Costs = np.zeros(self.shape, np.float32)
        self._retuning_counts: Indices = np.zeros(self.shape, np.intp)
        for index, group in enumerate(groups):
            self.state_costs[index, : group.state_count] = group.state_costs
            self._retuning_counts[index, : group.state_count] = group.retuning_counts
        self._initial_states: Indices = np.array([group.initial_state or 0 for group in groups])
        self._initial_states += self.first_states[:, 0]
        self._support_counts: Indices = np.zeros(self.shape, np.intp)
        """By group and state: the result of `Ties.count_supports`."""
        self.order_costs = self.state_costs
        """By group and state: what `state_costs` adds to in the order among the states of equal cost."""
        self.min_costs: Costs | None = None
        """By group and state: those of the soft edges, and infinity for the padding. None if all are 0."""
        self.is_avoidable: Planes | None = None
        """The states that have more than the least soft cost of their group."""
        self.is_shown: Planes | None = None
        """The states whose channels are all earned, or None if no other state exists."""
        self._is_displaced: Planes | None = None
        """The states from which a group returns to its initial one."""
        self._code_rows: Indices = np.zeros((0, 0), np.intp)
        """By position in the group and state: the row of the member's code in `CodeReader.read_planes`."""
        self._bit_states: Indices = self._code_rows
        self._bit_groups: Indices = self._code_rows
        """By plane of the members' slots, and `_bit_states` also by state of the group."""
        self._kept_rows: Indices = self._code_rows
        """The rows of the codes of the members' initial channels."""
        self._bit_masks: Planes = np.zeros(0, np.uint8)
        self._bit_counts: list[int] = []
        """The number of code bits of each member."""
        self._key: list[object] = []

    def update_codes(self, reader: CodeReader) -> None:
        """Read the members' codes and the groups' soft costs."""
        key: list[object] = [
            (group.soft_costs.tobytes(), [each.shown.channels for each in group.members])
            for group in self._groups
        ]
        if key == self._key:  # The members' slots are the first of `reader`.
            return
        self._key, state_count = key, self.shape[1]
        rows = np.full((max([len(group.members) for group in self._groups]), *self.shape), ALL_LANES_ROW)
        rows[0], min_costs = NO_LANE_ROW, np.full(self.shape, np.inf, np.float32)
        codes, kept_rows = np.zeros((len(self._members), state_count), np.uint8), []
        member_codes = iter(codes)
        for index, group in enumerate(self._groups):
            columns = slice(group.state_count)
            min_costs[index, columns] = group.soft_costs
            for position, (member, values) in enumerate(zip(group.members, group.states, strict=True)):
                shown, first_row = member.shown, reader.first_rows[member.slot]
                state_codes = next(member_codes)[columns] = shown.codes.take(values)
                rows[position, index, columns] = shown.is_shown.take(values) * (
                    state_codes + np.intp(first_row)
                )
                if (initial := member.get_initial_index()) is not None:
                    kept_rows.append(
                        first_row + int(shown.codes[initial]) if shown.is_shown[initial] else NO_LANE_ROW
                    )
        self._code_rows, self._kept_rows = rows.reshape(len(rows), -1), np.array(kept_rows, np.intp)
        is_real, is_shown = min_costs < np.inf, np.logical_and.reduce(rows)
        self.is_shown = is_shown.reshape(-1, 1) * np.uint8(255) if (is_real > is_shown).any() else None
        self.order_costs = np.where(is_shown, np.float32(0), np.float32(_HIDDEN_ORDER_COST))
        self.min_costs = min_costs if np.count_nonzero(min_costs) else None
        self.is_avoidable = _build_masks(is_real & (min_costs > min_costs.min(axis=1, keepdims=True)))
        may_restore = np.array([[group.initial_state is not None] for group in self._groups])
        may_restore &= min_costs.take(self._initial_states)[:, None] == 0
        self._is_displaced = _build_masks((self._retuning_counts > 0) & may_restore)
        self._bit_counts = [count_code_bits(len(member.shown.channels)) for member in self._members]
        member_groups = np.arange(self.shape[0]).repeat([len(group.members) for group in self._groups])
        self._bit_groups = member_groups.repeat(self._bit_counts)
        bits = np.array([bit for count in self._bit_counts for bit in range(count)], np.uint8)
        self._bit_masks = ((codes.repeat(self._bit_counts, axis=0).T >> bits & 1) * np.uint8(255))[:, :, None]
        """By state of the group and plane of a member: all lanes if its code has that bit."""
        self._bit_states = self._bit_groups * state_count + np.arange(state_count)[:, None]

    def set_support_counts(self, counts: Indices) -> None:
        """Among the states that are not earned, order those first that have the highest `counts`."""
        self._support_counts = counts
        self.order_costs = ((self.order_costs > 0) * _HIDDEN_ORDER_COST / (1 + counts)).astype(np.float32)

    def has_frozen_edges(self) -> bool:
        return any(member.frozen_edges for member in self._members)

    def find_lanes(self, codes: Planes) -> Planes:
        """Return the lanes of each state. `codes` are those of `CodeReader.read_planes`."""
        return intersect_planes(codes.take(self._code_rows, axis=0))

    def count_retunings(self, codes: Planes) -> Costs:
        """Return, by lane, the members that are off their initial channel."""
        return sum_planes(np.ones(len(self._kept_rows), np.float32), ~codes.take(self._kept_rows, axis=0))

    def find_restorable_lanes(self, states: Planes, is_free: Planes) -> Planes | None:
        """Return, by group, the lanes in which it is displaced from an initial state that `is_free`."""
        if self._is_displaced is None:
            return None
        lanes: Planes = np.bitwise_or.reduce((states & self._is_displaced).reshape(*self.shape, -1), axis=1)
        lanes &= is_free.take(self._initial_states, axis=0)
        return lanes

    def choose_initial(self, chosen: Planes, is_restorable: Planes, is_drawn: Planes) -> Planes:
        """Return `chosen`, by state, with the initial states where `is_restorable` and `is_drawn`."""
        chosen = (chosen.reshape(*self.shape, -1) & ~is_restorable[:, None]).reshape(chosen.shape)
        chosen[self._initial_states] |= is_restorable & is_drawn
        return chosen

    def remove_hidden(self, moves: Planes, changed_members: list[CellLanes]) -> Planes:
        """Return the `moves` to earned states. The others earn channels, whose members are appended."""
        if self.is_shown is None or not np.count_nonzero(hidden := moves & ~self.is_shown):
            return moves
        fractions = count_lanes(hidden).reshape(self.shape) / (8 * moves.shape[1])
        for index in fractions.any(axis=1).nonzero()[0].tolist():
            group = self._groups[index]
            states = fractions[index].nonzero()[0]
            for member, values in zip(group.members, group.states.take(states, axis=1), strict=True):
                is_hidden = ~member.shown.is_shown.take(values)
                rates = fractions[index].take(states)[is_hidden]
                counts = self._support_counts[index].take(states)[is_hidden]
                if len(rates) and member.earn_channel(values[is_hidden], rates, counts):
                    changed_members.append(member)
        return moves ^ hidden

    def store_moves(self, moves: Planes, is_moved: Planes, changed_members: list[CellLanes]) -> None:
        """Write the `moves`, by state, into the members' slots. Append the members whose codes change."""
        size, start = moves.shape[1], 0
        previous = [
            slot.data[: count * size] for slot, count in zip(self.slots, self._bit_counts, strict=True)
        ]
        bits = np.bitwise_or.reduce(moves.take(self._bit_states, axis=0) & self._bit_masks)
        bits |= self._table.get_planes(b"".join(previous)) & ~is_moved.take(self._bit_groups, axis=0)
        data = bits.tobytes()
        for member, old in zip(self._members, previous, strict=True):
            if (new := data[start : start + len(old)]) != old:
                member.slot.data = new + member.slot.data[len(old) :]
                changed_members.append(member)
            start += len(old)
