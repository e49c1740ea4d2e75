"""One agent's cells in the lanes of one region. A lane is one local search over all cells of the region."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping
from random import Random

import numpy as np

from chanmesh.search.hard_regions.local_search.arrays import Costs, Indices
from chanmesh.search.hard_regions.local_search.batch import Batch
from chanmesh.search.hard_regions.local_search.cell_lanes import CellLanes
from chanmesh.search.hard_regions.local_search.code_table import CodeTable
from chanmesh.search.hard_regions.local_search.edges import CellId
from chanmesh.search.hard_regions.local_search.groups import Group, States, partition_members
from chanmesh.search.hard_regions.local_search.selection import (
    IMPROVEMENT_WAVE_COUNT,
    count_imported_lanes,
    decode_integers,
    encode_integers,
)
from chanmesh.search.hard_regions.local_search.ties import AddressedItem, Answers, add_answers
from chanmesh.search.options import MAX_STEP_WORK
from chanmesh.search.problem import Cell, Peer
from chanmesh.search.scope import AttemptScope
from chanmesh.wire.search.local_search import LaneValues, count_code_bits

_IDLE_TICK_COUNT = 2
"""A new member does not move for one round trip, in which the other members answer."""
_EAGER_TICK_COUNT = 24
"""A small change is solved within this many ticks, in which each new code is read at once."""
_MAX_SMALL_SIZE = 48
"""Groups with up to this many edges and states share a batch. Larger ones have one for each power of two."""


def _get_size_class(group: Group) -> tuple[int, ...]:
    """Return the key of the batch of `group`, in which the padding costs at most a small factor."""
    sizes = group.state_count, len(group.member_edges), len(group.joint_edges)
    return tuple([(size // (_MAX_SMALL_SIZE + 1)).bit_length() for size in sizes])


def _group_receivers(item_receivers: Iterable[Iterable[str]]) -> dict[tuple[int, ...], list[str]]:
    """Return the receivers that get the same items, by the indices of those items."""
    indices_by_name: dict[str, list[int]] = defaultdict(list)
    for index, names in enumerate(item_receivers):
        for name in names:
            indices_by_name[name].append(index)
    names_by_indices: dict[tuple[int, ...], list[str]] = defaultdict(list)
    for name, indices in indices_by_name.items():
        names_by_indices[tuple(indices)].append(name)
    return names_by_indices


class Population:
    def __init__(self, scope: AttemptScope, region: int, seed: int) -> None:
        self.cells: dict[Cell, CellLanes] = {}
        self._scope = scope
        self._region = region
        self._random = Random(seed)
        self._wave = self._improvement_end_wave = 0
        self._has_replaced_lanes = False
        """Whether this wave began with an import or a restart, which values of the previous wave undo."""
        self._is_restarting = False
        """True from `restart_lanes` until `enter_wave`."""
        self._is_restoring = True
        self._table = CodeTable()
        """The codes of the own members, and of the other members next to them."""
        self._costs: Costs = np.zeros(self.lane_count, np.float32)
        """By lane: the sum over the steps. It is positive if any had a conflict or a channel to restore."""
        self._groups: dict[CellLanes, Group] = {}
        self._has_new_members = False
        self._batches: dict[Group, Batch] = {}
        self._batch_list: list[Batch] = []
        self._idle_tick_counts: dict[CellLanes, int] = {}
        self._answers: dict[CellLanes, Answers] = {}
        self._unsent_answers: dict[CellLanes, None] = {}
        self._readers: dict[CellId, list[tuple[CellLanes, list[int]]]] = {}
        """For each cell, the own members next to it with the indices of those edges."""
        self._inbox: dict[CellId, LaneValues] = {}
        self._new_channels: dict[CellId, tuple[int | None, ...]] = {}
        """The channels that the slots are about to get. Until then, their new codes count as withheld."""
        self._tick_count = 0
        self._receivers: Mapping[Cell, Iterable[Peer]] = {}
        self._unsent: dict[CellLanes, None] = {}
        self._grouping: tuple[list[tuple[str, ...]], dict[tuple[int, ...], list[str]]] = [], {}
        """The last argument and result of `_group_receivers`. Most ticks have the same."""
        self._change_waves: dict[CellLanes, int] = {}
        """The last wave in which each member's item changed, or got a new receiver."""

    @property
    def lane_count(self) -> int:
        return 8 * self._table.plane_size

    def estimate_tick_work(self) -> int:
        """Return the array elements of the next tick, if all lanes have a conflict."""
        return self.lane_count * sum([each.lane_work for each in self.cells.values()])

    def compute_max_lane_count(self) -> int:
        """Return the lanes that keep a tick within `MAX_STEP_WORK`, as a power of two."""
        affordable_count = MAX_STEP_WORK // (1 + sum(each.lane_work for each in self.cells.values()))
        return min(self._scope.options.lanes.max_count, 1 << max(affordable_count, 8).bit_length() - 1)

    # Members

    def add_cell(self, cell: Cell, value: int) -> CellLanes:
        member = self.cells[cell] = CellLanes(self._scope, cell, value, self._table)
        self._has_new_members, self._idle_tick_counts[member] = True, _IDLE_TICK_COUNT
        for neighbour, indices in member.edge_indices.items():
            self._readers.setdefault(neighbour, []).append((member, indices))
        self._invalidate_readers((self._scope.operator, cell.name))
        self._record_change(member)
        # A rule over three cells can be so expensive that excess lanes cannot wait for a wave.
        has_joint_rule = any(len(cells) > 2 for _, _, cells in cell.rules)
        if has_joint_rule and (lane_count := 2 * self.compute_max_lane_count()) < self.lane_count:
            self._resample(np.arange(lane_count))
        return member

    def remove_cell(self, cell: Cell) -> None:
        member, self._has_new_members = self.cells.pop(cell), True
        for neighbour in member.edge_indices:
            self._readers[neighbour] = [each for each in self._readers[neighbour] if each[0] is not member]
        for table in (self._unsent, self._idle_tick_counts, self._answers, self._unsent_answers):
            table.pop(member, None)
        del self._change_waves[member]
        self.remove_values((self._scope.operator, cell.name))

    def update_cell(self, cell: Cell) -> bool:
        """Take the initial channel, rules and constraints of `cell`. Return whether its edges changed."""
        member = self.cells[cell]
        if is_outdated := member.is_outdated():
            values = member.get_values()
            self.remove_cell(cell)
            member = self.add_cell(cell, 1 << int(values[0]))
            member.set_values(values[: self.lane_count])
            member.shown.set_receivers(self._receivers.get(cell, ()))
            self._record_change(member)
        else:
            member.outdated_edges.update(member.frozen_edges)
            self._has_new_members |= member.update_pairs()
            if member in self._groups:
                self._groups[member].update_preferences()
        return is_outdated

    def _update_groups(self) -> None:
        """A group whose members have not changed keeps its weights."""
        previous, self._groups, self._has_new_members = self._groups, {}, False
        parts: list[tuple[tuple[CellLanes, ...], States | None]] = list(partition_members(self.cells))
        grouped = {member for members, _ in parts for member in members}
        for members, states in parts + [
            ((each,), None) for each in self.cells.values() if each not in grouped
        ]:
            group = previous.get(members[0])
            if group is None or not group.is_equal(members, states):
                group = Group(self._scope, self._table, members, states)
            self._groups.update(dict.fromkeys(members, group))

    def _is_outdated(self) -> bool:
        """Return whether the next step of a batch rebuilds any arrays, or a batch is at rest."""
        return (
            self._has_new_members
            or any(batch.has_new_weights or not batch.has_work for batch in self._batch_list)
            or any(
                member.outdated_edges or group.has_new_layout or group.has_new_violations
                for member, group in self._groups.items()
            )
        )

    def _update_batches(self, is_final: bool = True) -> None:
        """Bring the groups and their arrays up to date. Unless `is_final`, further codes may wait."""
        if self._new_channels and (is_final or self._is_outdated()):
            self._apply_channels()
        if has_new_layout := self._has_new_members:
            self._update_groups()
        has_new_violations = False
        for member, group in self._groups.items():
            if member.outdated_edges:
                group.refresh_edges()
            has_new_layout |= group.has_new_layout
            has_new_violations |= group.has_new_violations
        if has_new_layout:
            self._rebuild_batches()
        for batch in self._batch_list:
            if (has_new_layout or has_new_violations) and any(
                each.has_new_violations for each in batch.groups
            ):
                batch.update_violations()

    def _rebuild_batches(self) -> None:
        classes: dict[tuple[int, ...], list[Group]] = defaultdict(list)
        for group in dict.fromkeys(self._groups.values()):
            classes[_get_size_class(group)].append(group)
        previous, self._batches, self._batch_list = self._batches, {}, []
        for groups in classes.values():
            batch = previous.get(groups[0])
            if batch is None or batch.groups != groups or any(group.has_new_layout for group in groups):
                batch = Batch(groups, self._table, self._scope.options.lanes, self._random)
            self._batches.update(dict.fromkeys(groups, batch))
            self._batch_list.append(batch)

    def record_candidate_change(self, cell: Cell) -> None:
        """A frozen neighbour of the member `cell` may have moved."""
        self.cells[cell].outdated_edges.update(self.cells[cell].frozen_edges)

    def _invalidate_readers(self, cell: CellId) -> None:
        for member, indices in self._readers.get(cell, ()):
            member.outdated_edges.update(indices)

    def _set_channels(self, cell: CellId, channels: tuple[int | None, ...]) -> None:
        """Further codes may wait for the next change of the weights, which rebuilds the same arrays."""
        previous, self._new_channels[cell] = self._table.slots[cell].channels, channels
        is_extension = previous and channels[: len(previous)] == previous
        has_same_planes = count_code_bits(len(channels)) == count_code_bits(len(previous))
        if not (is_extension and has_same_planes and self._tick_count > _EAGER_TICK_COUNT):
            self._apply_channels()

    def _apply_channels(self) -> None:
        for cell, channels in self._new_channels.items():
            self._table.slots[cell].channels = channels
            self._invalidate_readers(cell)
        for member, group in self._groups.items():
            group.has_new_violations |= (self._scope.operator, member.cell.name) in self._new_channels
        self._new_channels = {}

    def _wake_batches(self) -> None:
        for batch in self._batch_list:
            batch.has_work = True

    def _record_change(self, member: CellLanes) -> None:
        """The values or the codes of `member` have changed."""
        if member.slot.channels != member.shown.channels:
            self._set_channels((self._scope.operator, member.cell.name), member.shown.channels)
        self._unsent[member], self._change_waves[member] = None, self._wave
        self._wake_batches()

    # Items

    def store_values(self, sender: CellId, item: LaneValues) -> None:
        self._inbox[sender] = item

    def store_linked_values(
        self, items: dict[CellId, LaneValues], is_linked: Callable[[CellId], bool]
    ) -> None:
        """Store the `items` of linked cells. A cell with a slot is linked until its `remove_values`."""
        slots = self._table.slots
        self._inbox.update([each for each in items.items() if each[0] in slots or is_linked(each[0])])

    def remove_values(self, sender: CellId) -> None:
        self._inbox.pop(sender, None)
        self._new_channels.pop(sender, None)
        if sender in self._table.slots:
            self._table.remove_slot(sender)
            self._invalidate_readers(sender)

    def _read_inbox(self) -> None:
        """An item of the previous wave is resampled, as its sender is about to do. A later one waits."""
        items, self._inbox = self._inbox, {}
        wave, slots = self._wave, self._table.slots
        for sender, item in items.items():
            age = wave - item.wave if item.codes or item.answers else 0
            if age < 0:
                self._inbox[sender] = item
            elif age <= 1:
                slot = slots.get(sender) or self._table.add_slot(sender)
                slot.wave = item.wave
                if self._new_channels.get(sender, slot.channels) != item.channels:
                    self._set_channels(sender, item.channels)
                self._table.store_item(slot, item, age == 1)
        self._table.update_slots()
        if items:
            self._wake_batches()

    def set_receivers(self, receivers: Mapping[Cell, Iterable[Peer]]) -> None:
        """`receivers` has, for each own member, the owners of its neighbours in the region."""
        self._receivers = receivers
        for cell, member in self.cells.items():
            member.shown.set_receivers(receivers.get(cell, ()))

    def resend_values(self, peer: Peer) -> None:
        """`peer` has a new member, which lacks the values of the own ones."""
        for cell, member in self.cells.items():
            if peer in self._receivers.get(cell, ()):
                self._unsent[member], self._change_waves[member] = None, self._wave

    def send_values(self) -> None:
        """Send each neighbour one datagram with the members that have changed since the last call."""
        if not (self._unsent or self._unsent_answers):
            return
        moved, self._unsent = self._unsent, {}
        members, self._unsent_answers = moved | self._unsent_answers, {}
        groups: list[AddressedItem] = []
        for member in members:
            items, is_withheld = member.shown.build_items(self._region, member.slot.data, self._wave)
            answers = self._answers.get(member)
            groups += (
                add_answers(items, answers, self._table.plane_size, member in moved) if answers else items
            )
            if is_withheld is not None:  # Such a lane may have a conflict that neither end sees.
                self._costs += is_withheld
                self._unsent[member] = None
        if len(members) == 1:
            for names, item in groups:
                self._scope.outbox.send_datagram(names, item)
            return
        if (item_receivers := [names for names, _ in groups]) != self._grouping[0]:
            self._grouping = item_receivers, _group_receivers(item_receivers)
        for item_indices, receivers in self._grouping[1].items():
            self._scope.outbox.send_datagram(receivers, *[groups[index][1] for index in item_indices])

    # Waves

    def restart_lanes(self) -> None:
        """Reset the weights, and give each lane random channels among those that its cells have held."""
        self._update_batches()
        random = np.random.default_rng(self._random.getrandbits(64))
        for group in self._batches:
            if len(states := group.find_shown_states().nonzero()[0]):
                group.set_states(random.choice(states, self.lane_count))
        for member in self.cells.values():
            self._record_change(member)
        for batch in self._batch_list:
            batch.scale_weights(0.0)
        self._is_restarting = True

    def perturb_lanes(self, return_probability: float) -> None:
        """Start an improvement (see `lane_planner`). Its conflicts are by choice, so they earn no channel."""
        self._improvement_end_wave = self._wave + IMPROVEMENT_WAVE_COUNT
        self._update_batches()
        random = np.random.default_rng(self._random.getrandbits(64))
        for group, batch in self._batches.items():
            is_returning = random.random(self.lane_count) < return_probability
            is_returning[0] = False
            is_returning = group.return_to_initial(is_returning)
            batch.delay_group(group, is_returning)
            for member in group.members:
                member.shown.is_earning = False
                if is_returning.any():
                    self._record_change(member)

    def enter_wave(self, wave: int, sources: bytes, imported: Mapping[Cell, int]) -> None:
        """Replace the lanes by copies of those at `sources`, and the first ones by the `imported` masks."""
        self._has_replaced_lanes, self._is_restarting = bool(imported) or self._is_restarting, False
        self._wave = wave
        previous = {member: member.slot.data for member in self.cells.values()}
        self._resample(decode_integers(sources)[: self.compute_max_lane_count()])
        for batch in self._batch_list:
            batch.scale_weights(1 - self._scope.options.lanes.shared_weight_decay)
        for cell, member in self.cells.items():
            member.shown.is_earning = wave >= self._improvement_end_wave
            if value := imported.get(cell):
                member.set_values(np.full(count_imported_lanes(self.lane_count), value.bit_length() - 1))
                self._record_change(member)
                self._apply_channels()
            elif previous[member] != member.slot.data:
                self._unsent[member], self._change_waves[member] = None, wave
            # A member at rest repeats its item after 1, 2, 4 and so on waves, in case that was lost.
            elif (wave - self._change_waves[member]).bit_count() <= 1:
                self._unsent[member] = None

    def _resample(self, sources: Indices) -> None:
        """The lanes fill whole bytes, so a further one may repeat the first `sources`."""
        sources = np.resize(sources, -(-len(sources) // 8) * 8) if len(sources) % 8 else sources
        self._costs = self._costs.take(sources % self.lane_count)
        self._table.resample(sources, [member.slot for member in self.cells.values()])
        for batch in self._batch_list:
            batch.resample(sources)
        self._answers, self._unsent_answers = {}, {}

    # Ticks

    def run_tick(self, min_violation_rate: float, is_restoring: bool) -> list[CellId]:
        """Move each member in the lanes in which it has a conflict. Return the frozen cells that block."""
        self._read_inbox()
        self._tick_count += 1
        self._update_batches(is_final=False)
        if self._idle_tick_counts or self._has_replaced_lanes:
            self._delay_members()
        blocking_cells = []
        for index in range(len(self._batch_list)):
            if index:  # A member of an earlier batch may have earned a code.
                self._update_batches(is_final=False)
            batch = self._batch_list[index]
            if batch.has_work or is_restoring > self._is_restoring:
                moved, cells, answers = batch.step(self._costs, is_restoring, min_violation_rate)
                blocking_cells += cells
                for member in moved:
                    self._record_change(member)
                for member, each in answers.items():
                    if each != self._answers.get(member):
                        self._answers[member], self._unsent_answers[member] = each, None
        self._is_restoring = is_restoring
        return blocking_cells

    def _delay_members(self) -> None:
        counts = self._idle_tick_counts
        self._idle_tick_counts = {member: count - 1 for member, count in counts.items() if count > 1}
        for member, group in self._groups.items():
            if member in counts or (self._has_replaced_lanes and self._has_late_neighbour(member)):
                self._batches[group].delay_group(group)

    def _has_late_neighbour(self, member: CellLanes) -> bool:
        """Return whether a neighbour's values are from the previous wave, and so precede its new lanes."""
        operator, slots = self._scope.operator, self._table.slots
        return any(
            slots[each].wave < self._wave
            for each in member.edge_indices
            if each in slots and each[0] != operator
        )

    def take_totals(self, is_exact: bool) -> tuple[bytes, bytes]:
        """Return the costs and the retuned cells of each lane.

        A cost is the weight of the violations since the last call, or if `is_exact` their present count.
        """
        self._read_inbox()
        self._update_batches()
        costs, self._costs = self._costs * (not is_exact), np.zeros_like(self._costs)
        retunings = np.zeros_like(costs)
        for batch in self._batch_list:
            if batch.has_work:
                costs += batch.count_conflicts(is_exact)
            retunings += batch.count_retunings()
        return encode_integers(np.ceil(costs).astype(np.intp)), encode_integers(retunings.astype(np.intp))

    def get_lane(self, sources: bytes) -> dict[Cell, int]:
        """Return the members' masks in the lane at the first of `sources`."""
        index = int(decode_integers(sources)[0]) % self.lane_count
        return {cell: 1 << int(member.get_values()[index]) for cell, member in self.cells.items()}

    def compute_cell_weight(self, cell: Cell) -> float:
        """Return the growth of the shared weights of the member `cell`, which is high in the hard part."""
        group = self._groups.get(self.cells[cell])
        return 0.0 if group is None else group.sum_excess_weights()

    # The boundary

    def set_soft_edges(self, cell: Cell, weights: Mapping[int, float]) -> None:
        """Give exactly the edges of `cell` that `weights` lists a constant weight while they are frozen.

        Such an edge is no conflict. `cell` leaves a channel that has more than the least sum of those
        weights, and restores none that has any. A weight of 0, or a rule over more cells, is ignored.
        """
        member = self.cells[cell]
        member.outdated_edges.update(index for index, _ in weights.items() ^ member.soft_weights.items())
        member.soft_weights = dict(weights)

    def list_heavy_edges(self, cell: Cell, min_weight: float) -> list[int]:
        """Return the indices of the frozen edges of `cell` that have a tuple of over `min_weight`."""
        group = self._groups.get(member := self.cells[cell])
        return [] if group is None else group.list_heavy_edges(member, min_weight)

    def set_blocker_limit(self, cell: Cell, has_limit: bool) -> None:
        """Without the limit, `run_tick` also returns the cells on a channel that many cells block."""
        self.cells[cell].has_blocker_limit = has_limit
