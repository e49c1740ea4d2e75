"""One agent's cells in the lanes of one region. A lane is one local search over all cells of the region."""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from random import Random

import numpy as np

from chanmesh.model.rules import BaseRule
from chanmesh.search.hard_regions.local_search.arrays import Indices, draw_flags
from chanmesh.search.hard_regions.local_search.cell_lanes import CellLanes, Followers
from chanmesh.search.hard_regions.local_search.code_table import CodeTable, Slot, encode_codes
from chanmesh.search.hard_regions.local_search.edges import CellId
from chanmesh.search.hard_regions.local_search.joint_rules import JointRule
from chanmesh.search.hard_regions.local_search.pairs import Pair, list_pairs
from chanmesh.search.hard_regions.local_search.selection import (
    IMPROVEMENT_WAVE_COUNT,
    count_imported_lanes,
    decode_integers,
    encode_integers,
)
from chanmesh.search.hard_regions.local_search.tied_members import TiedMembers
from chanmesh.search.options import MAX_STEP_WORK
from chanmesh.search.problem import Cell, Peer
from chanmesh.search.scope import AttemptScope
from chanmesh.wire.search.local_search import LaneValues


class Population:
    def __init__(self, scope: AttemptScope, region: int, seed: int) -> None:
        self.cells: dict[Cell, CellLanes] = {}
        self._scope = scope
        self._region = region
        self._random = Random(seed)
        self._wave = self._improvement_end_wave = 0
        self._has_imported = False
        self._is_restoring = True
        self._sources = np.zeros(1, np.intp)
        """For each lane, the lane of the previous wave that it copies."""
        self._table = CodeTable()
        """It has the own members, and the other members next to them."""
        self._joint_rules: dict[int, JointRule] = {}
        """By the identity of the rule."""
        self._tied = TiedMembers(scope.operator)
        self._readers: dict[CellId, list[tuple[CellLanes, list[int]]]] = {}
        """For each cell, the own members next to it with the indices of those edges."""
        self._inbox: dict[CellId, LaneValues] = {}
        self._receivers: Mapping[Cell, Iterable[Peer]] = {}
        self._unsent: dict[CellLanes, None] = {}
        self._change_waves: dict[CellLanes, int] = {}
        """The last wave in which each member's item changed, or got a new receiver."""

    @property
    def lane_count(self) -> int:
        return len(self._sources)

    def estimate_tick_work(self) -> int:
        """Return the array elements of the next tick, if all lanes have a conflict."""
        return self.lane_count * sum([each.lane_work for each in self.cells.values()])

    def compute_max_lane_count(self) -> int:
        """Return the lanes that keep a tick within `MAX_STEP_WORK`, as a power of two."""
        affordable_count = MAX_STEP_WORK // (1 + sum(each.lane_work for each in self.cells.values()))
        return min(self._scope.options.lanes.max_count, 1 << max(affordable_count, 1).bit_length() - 1)

    # Members

    def add_cell(self, cell: Cell, value: int) -> CellLanes:
        member = CellLanes(
            self._scope, cell, value, self._table, self._get_joint_rule, self._tied.by_cell, self._random
        )
        self.cells[cell] = member
        self._tied.add_member(member)
        for neighbour, indices in member.edge_indices.items():
            self._readers.setdefault(neighbour, []).append((member, indices))
        self._invalidate_readers((self._scope.operator, cell.name))
        self._record_change(member)
        # A rule over three cells can be so expensive that excess lanes cannot wait for a wave.
        if member.joint_edges and (lane_count := 2 * self.compute_max_lane_count()) < self.lane_count:
            self._resample(np.arange(lane_count))
        return member

    def _get_joint_rule(self, rule: BaseRule) -> JointRule:
        if id(rule) not in self._joint_rules:
            self._joint_rules[id(rule)] = JointRule(rule, self.lane_count)
        return self._joint_rules[id(rule)]

    def remove_cell(self, cell: Cell) -> None:
        member = self.cells.pop(cell)
        for neighbour in member.edge_indices:
            self._readers[neighbour] = [each for each in self._readers[neighbour] if each[0] is not member]
        self._unsent.pop(member, None)
        self._tied.remove_member(member)
        del self._change_waves[member]
        if member.joint_edges:
            edges = (edge for each in self.cells.values() for edge in each.joint_edges.values())
            self._joint_rules = {id(edge.shared.rule): edge.shared for edge in edges}
        self.remove_values((self._scope.operator, cell.name))

    def update_cell(self, cell: Cell) -> bool:
        """Take the initial channel, rules and constraints of `cell`. Return whether its edges changed."""
        member = self.cells[cell]
        member.lanes.rules, member.pairs = member.build_rules(), list_pairs(cell)
        member.lanes.has_work = True
        member.outdated_edges.update(member.frozen_edges, member.joint_edges)
        if is_outdated := member.is_outdated():
            self.remove_cell(cell)
            values, member = member.lanes.values, self.add_cell(cell, 1 << int(member.lanes.values[0]))
            member.assign_values(values[: self.lane_count])
            member.shown.set_receivers(self._receivers.get(cell, ()))
            self._record_change(member)
        return is_outdated

    def record_candidate_change(self, cell: Cell) -> None:
        """A frozen neighbour of the member `cell` may have moved."""
        self.cells[cell].outdated_edges.update(self.cells[cell].frozen_edges)

    def _invalidate_readers(self, cell: CellId) -> None:
        for member, indices in self._readers.get(cell, ()):
            member.outdated_edges.update(indices)

    def _wake_readers(self, cell: CellId, slot: Slot, channels: tuple[int | None, ...]) -> None:
        """The codes of `cell` have changed, and now stand for `channels`."""
        if slot.channels != channels:
            slot.channels = channels
            self._invalidate_readers(cell)
        for member, _ in self._readers.get(cell, ()):
            member.lanes.has_work = True

    def _record_change(self, member: CellLanes) -> None:
        self._wake_readers((self._scope.operator, member.cell.name), member.slot, member.shown.channels)
        self._unsent[member], self._change_waves[member] = None, self._wave

    # Items

    def store_values(self, sender: CellId, item: LaneValues) -> None:
        """`item` may be of another region. The edges to `sender` then stay in `frozen_edges`."""
        self._inbox[sender] = item

    def remove_values(self, sender: CellId) -> None:
        self._inbox.pop(sender, None)
        if sender in self._table.slots:
            self._table.remove_slot(sender)
            self._invalidate_readers(sender)

    def _read_inbox(self) -> None:
        """An item of the previous wave is resampled, as its sender is about to do. A later one waits."""
        items, self._inbox = self._inbox, {}
        wave, slots = self._wave, self._table.slots
        entries: tuple[list[tuple[Slot, LaneValues]], ...] = ([], [])
        for sender, item in items.items():
            is_foreign = item.region != self._region
            age = 0 if is_foreign or len(item.codes) == 1 else wave - item.wave
            if age < 0:
                self._inbox[sender] = item
            elif age <= 1:
                slot = slots.get(sender) or self._table.add_slot(sender)
                slot.wave = item.wave
                if slot.is_foreign != is_foreign:
                    slot.is_foreign = is_foreign
                    self._invalidate_readers(sender)
                self._wake_readers(sender, slot, item.channels)
                entries[age].append((slot, item))
        self._table.store_items(entries[0], None)
        if entries[1]:
            self._table.store_items(entries[1], self._sources)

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

    def build_item(self, cell: Cell) -> LaneValues:
        """Return the values of the member `cell` for another region of this agent."""
        member = self.cells[cell]
        codes = encode_codes(self._table.codes[member.slot.row], len(member.shown.channels))
        return LaneValues(self._region, cell.name, member.shown.channels, codes, self._wave)

    def send_values(self) -> None:
        """Send each neighbour one datagram with the members that have changed since the last call."""
        moved, self._unsent = self._unsent, {}
        members = moved | self._tied.take_changed_members()
        groups: list[tuple[tuple[str, ...], LaneValues]] = []
        for member in members:
            codes = self._table.codes[member.slot.row]
            items, is_withheld = member.shown.build_items(self._region, codes, self._wave)
            groups += self._tied.add_answers(member, items, member in moved)
            if is_withheld is not None:  # Such a lane may have a conflict that neither end sees.
                member.lanes.costs += is_withheld
                self._unsent[member] = None
        if len(members) == 1:
            for names, item in groups:
                self._scope.outbox.send_datagram(names, item)
            return
        indices_by_name: dict[str, list[int]] = defaultdict(list)
        for index, (names, _) in enumerate(groups):
            for name in names:
                indices_by_name[name].append(index)
        names_by_indices: dict[tuple[int, ...], list[str]] = defaultdict(list)
        for name, indices in indices_by_name.items():
            names_by_indices[tuple(indices)].append(name)
        for item_indices, receivers in names_by_indices.items():
            self._scope.outbox.send_datagram(receivers, *[groups[index][1] for index in item_indices])

    # Waves

    def restart_lanes(self) -> None:
        """Reset the weights, and give each lane random channels among those that its cells have held."""
        random = np.random.default_rng(self._random.getrandbits(64))
        for member in self.cells.values():
            member.assign_values(random.choice(member.shown.indices, self.lane_count))
            member.scale_weights(0.0)
            self._record_change(member)

    def perturb_lanes(self, return_probability: float) -> None:
        """Start an improvement (see `lane_planner`). Its conflicts are by choice, so they earn no channel."""
        self._improvement_end_wave = self._wave + IMPROVEMENT_WAVE_COUNT
        for member in self.cells.values():
            member.shown.is_earning = False
            is_returning = draw_flags(self.lane_count, return_probability, self._random)
            is_returning[0] = False
            if member.return_to_initial(is_returning):
                self._record_change(member)

    def enter_wave(self, wave: int, sources: bytes, imported: Mapping[Cell, int]) -> None:
        """Replace the lanes by copies of those at `sources`, and the first ones by the `imported` masks."""
        self._wave, self._has_imported = wave, bool(imported)
        previous = self._table.codes
        self._resample(decode_integers(sources)[: self.compute_max_lane_count()])
        for cell, member in self.cells.items():
            member.shown.is_earning = wave >= self._improvement_end_wave
            member.scale_weights(1 - self._scope.options.lanes.shared_weight_decay)
            if value := imported.get(cell):
                member.assign_values(np.full(count_imported_lanes(self.lane_count), value.bit_length() - 1))
                self._record_change(member)
            elif previous[member.slot.row].tobytes() != self._table.codes[member.slot.row].tobytes():
                self._unsent[member], self._change_waves[member] = None, wave
            # A member at rest repeats its item after 1, 2, 4 and so on waves, in case that was lost.
            elif (wave - self._change_waves[member]).bit_count() <= 1:
                self._unsent[member] = None

    def _resample(self, sources: Indices) -> None:
        self._sources, sources = sources, sources % self.lane_count
        self._table.resample(sources)
        for rule in self._joint_rules.values():
            rule.resample(sources)
        for member in self.cells.values():
            member.resample(sources)
        self._tied.reset_answers()

    # Ticks

    def run_tick(self, min_violation_rate: float, is_restoring: bool) -> list[CellId]:
        """Move each member in the lanes in which it has a conflict. Return the frozen cells that block."""
        self._read_inbox()
        self._tied.record_work()
        blocking_cells = []
        covered: set[CellLanes] = set()
        for member in self.cells.values():
            member.refresh_edges()
            member.lanes.has_work |= is_restoring > self._is_restoring
            if member.idle_tick_count:
                member.idle_tick_count -= 1
            elif member not in covered:
                followers = self._find_followers(member) if member.pairs else {}
                for pair, other in followers.values():
                    if pair.is_covered:
                        covered.add(other)
                        member.lanes.has_work |= other.lanes.has_work
                if member.lanes.has_work and not (self._has_imported and self._has_late_neighbour(member)):
                    blocking_cells += self._move_cell(member, followers, min_violation_rate, is_restoring)
        self._is_restoring = is_restoring
        self._tied.update_answers()
        return blocking_cells

    def _has_late_neighbour(self, member: CellLanes) -> bool:
        """Return whether a neighbour's values are from the previous wave, and so precede its import."""
        operator, slots = self._scope.operator, self._table.slots
        return any(
            slots[each].wave < self._wave
            for each in member.edge_indices
            if each in slots and each[0] != operator and not slots[each].is_foreign
        )

    def _find_followers(self, member: CellLanes) -> Followers:
        followers: dict[Cell, tuple[Pair, CellLanes]] = {}
        for pair in member.pairs:
            if pair.partner in self.cells and (pair.parent is member.cell or pair.parent in followers):
                followers[pair.partner] = pair, self.cells[pair.partner]
                self.cells[pair.partner].refresh_edges()
        return followers

    def _move_cell(
        self, member: CellLanes, followers: Followers, min_violation_rate: float, is_restoring: bool
    ) -> list[CellId]:
        choice = member.step(is_restoring, followers)
        for pair, other in followers.values():
            if pair.is_covered:
                other.lanes.has_work = member.lanes.has_work
        if choice is None:
            return []
        blocking_cells = []
        movers = (member, *[other for _, other in followers.values()])
        for each, moves in zip(movers, (choice.moves, *choice.partner_moves), strict=True):
            if len(moves.moved):
                each.lanes.has_work = True
                self._record_change(each)
            if each.frozen_edges:
                blocking_cells += each.take_blocking_cells(choice._replace(moves=moves), min_violation_rate)
        return blocking_cells

    def take_totals(self, is_exact: bool) -> tuple[bytes, bytes]:
        """Return the costs and the retuned cells of each lane.

        A cost is the weight of the violations since the last call, or if `is_exact` their present count.
        """
        self._read_inbox()
        costs, retunings = np.zeros(self.lane_count, np.float32), np.zeros(self.lane_count, np.intp)
        for member in self.cells.values():
            member.refresh_edges()
            costs += member.count_conflicts()
            if not is_exact:
                costs += member.lanes.costs
            member.lanes.costs[:] = 0
            retunings += member.find_retunings()
        return encode_integers(np.ceil(costs).astype(np.intp)), encode_integers(retunings)

    def get_lane(self, sources: bytes) -> dict[Cell, int]:
        """Return the members' masks in the lane at the first of `sources`."""
        index = int(decode_integers(sources)[0]) % self.lane_count
        return {cell: 1 << int(member.lanes.values[index]) for cell, member in self.cells.items()}

    def compute_cell_weight(self, cell: Cell) -> float:
        """Return the growth of the shared weights of the member `cell`, which is high in the hard part."""
        return self.cells[cell].compute_weight()

    # The boundary

    def set_ignored_edges(self, cell: Cell, edge_indices: set[int]) -> None:
        """Make `cell` ignore exactly the edges at `edge_indices`, for as long as they are frozen."""
        member = self.cells[cell]
        member.outdated_edges |= edge_indices ^ member.ignored_edges
        member.ignored_edges = edge_indices

    def list_heavy_edges(self, cell: Cell, min_weight: float) -> list[int]:
        """Return the indices of the frozen edges of `cell` that have a tuple of over `min_weight`."""
        return self.cells[cell].list_heavy_edges(min_weight)

    def set_blocker_limit(self, cell: Cell, has_limit: bool) -> None:
        """Without the limit, `run_tick` also returns the cells on a channel that many cells block."""
        self.cells[cell].has_blocker_limit = has_limit
