"""One agent's cells in the lanes of one region. A lane is one local search over all cells of the region."""

from collections.abc import Iterable, Mapping

import numpy as np

from chanmesh.search.hard_regions.local_search.cell_lanes import CellLanes
from chanmesh.search.hard_regions.local_search.edges import CellId
from chanmesh.search.hard_regions.local_search.lanes import Indices
from chanmesh.search.hard_regions.local_search.pairs import find_pair
from chanmesh.search.hard_regions.local_search.selection import (
    count_imported_lanes,
    decode_integers,
    encode_integers,
)
from chanmesh.search.options import MAX_STEP_WORK
from chanmesh.search.problem import Cell, Peer
from chanmesh.search.scope import AttemptScope
from chanmesh.wire.search.local_search import LaneValues


class Population:
    def __init__(self, scope: AttemptScope, region: int, seed: int) -> None:
        self.cells: dict[Cell, CellLanes] = {}
        self.receivers: Mapping[Cell, Iterable[Peer]] = {}
        """For each own member, the owners of its neighbours in the region."""
        self._scope = scope
        self._region = region
        self._random = np.random.default_rng(seed)
        self._wave = 0
        self._lane_count = 1
        self._has_imported = False
        self._sources = np.zeros(0, np.intp)
        """For each lane, the lane of the previous wave that it copies."""
        self._values: dict[CellId, LaneValues] = {}
        """Those of the own members, and of the other members next to them."""
        self._readers: dict[CellId, list[tuple[CellLanes, list[int]]]] = {}
        """For each cell, the own members next to it with the indices of those edges."""

    @property
    def has_work(self) -> bool:
        return any(each.lanes.has_work or each.outdated_edges for each in self.cells.values())

    def compute_max_lane_count(self) -> int:
        """Return the lanes that keep a tick within `MAX_STEP_WORK`, as a power of two."""
        affordable_count = MAX_STEP_WORK // (1 + sum(each.lane_work for each in self.cells.values()))
        return min(self._scope.options.lanes.max_count, 1 << max(affordable_count, 1).bit_length() - 1)

    def add_cell(self, cell: Cell, value: int) -> CellLanes:
        member = self.cells[cell] = CellLanes(self._scope, cell, value, self._random)
        member.lanes.resample(np.zeros(self._lane_count, np.intp))
        for neighbour, indices in member.edge_indices.items():
            self._readers.setdefault(neighbour, []).append((member, indices))
        self._publish_values(member, ())
        if any(len(edge.neighbours) > 1 for edge in member.edges):
            self._limit_lanes()
        return member

    def _limit_lanes(self) -> None:
        """A rule over three cells is evaluated in each lane, so excess lanes cannot wait for a wave."""
        if (lane_count := 2 * self.compute_max_lane_count()) < self._lane_count:
            self._lane_count = lane_count
            for member in self.cells.values():
                member.lanes.resample(np.arange(lane_count))
                self._publish_values(member, ())

    def remove_cell(self, cell: Cell) -> None:
        member = self.cells.pop(cell)
        for neighbour in member.edge_indices:
            self._readers[neighbour] = [each for each in self._readers[neighbour] if each[0] is not member]
        self.remove_values((self._scope.operator, cell.name))

    def update_cell(self, cell: Cell) -> bool:
        """Take the initial channel, rules and constraints of `cell`. Return whether its edges changed."""
        member = self.cells[cell]
        member.rules, member.pair = member.build_rules(), find_pair(cell)
        member.outdated_edges.update(member.frozen_edges)
        if is_outdated := member.is_outdated():
            self.remove_cell(cell)
            self._assign_lanes(self.add_cell(cell, 1 << int(member.lanes.values[0])), member.lanes.values)
            self.send_values(cell, self.receivers.get(cell, ()))
        return is_outdated

    def _assign_lanes(self, member: CellLanes, values: Indices) -> None:
        """Set the first lanes of `member` to `values`, which it has already held in a search."""
        member.shown.show_channels(np.unique(values).tolist())
        member.lanes.values[: len(values)] = values
        self._publish_values(member, ())

    def record_candidate_change(self, cell: Cell) -> None:
        """A frozen neighbour of the member `cell` may have moved."""
        self.cells[cell].outdated_edges.update(self.cells[cell].frozen_edges)

    def store_values(self, sender: CellId, item: LaneValues) -> None:
        self._values[sender] = item
        for member, indices in self._readers.get(sender, ()):
            member.outdated_edges.update(indices)

    def remove_values(self, sender: CellId) -> None:
        if self._values.pop(sender, None) is not None:
            for member, indices in self._readers.get(sender, ()):
                member.outdated_edges.update(indices)

    def _publish_values(self, member: CellLanes, receivers: Iterable[Peer]) -> None:
        item = member.shown.build_item(self._region, member.lanes.values, self._wave)
        self.store_values((self._scope.operator, item.cell), item)
        self.send_values(member.cell, receivers)

    def send_values(self, cell: Cell, receivers: Iterable[Peer]) -> None:
        item, names = self._values[self._scope.operator, cell.name], []
        for peer in receivers:
            self.cells[cell].shown.report_item(peer, item)
            names.append(peer.name)
        if names:
            self._scope.outbox.send_datagram(names, item)

    def restart_lanes(self) -> None:
        """A cell takes only channels that it has held. The next `enter_wave` sends them."""
        for member in self.cells.values():
            member.lanes.restart(member.shown.list_indices())

    def enter_wave(self, wave: int, sources: bytes, imported: Mapping[Cell, int]) -> None:
        """Replace the lanes by copies of those at `sources`, and the first ones by the `imported` masks."""
        indices = decode_integers(sources)[: self.compute_max_lane_count()]
        self._wave, self._lane_count = wave, len(indices) or self._lane_count
        self._has_imported, self._sources = bool(imported), indices
        for cell, member in self.cells.items():
            member.lanes.decay_shared_weights()
            if len(indices):
                member.lanes.resample(indices)
            if value := imported.get(cell):
                self._assign_lanes(
                    member, np.full(count_imported_lanes(self._lane_count), value.bit_length() - 1)
                )
            self._publish_values(member, self.receivers.get(cell, ()))

    def run_tick(self, min_violation_rate: float, is_restoring: bool) -> list[CellId]:
        """Move each member in the lanes in which it has a conflict. Return the frozen cells that block."""
        blocking_cells = []
        for member in self.cells.values():
            member.refresh_edges(self._values, self._wave, self._sources)
            if member.idle_tick_count:
                member.idle_tick_count -= 1
            elif member.lanes.has_work and not (self._has_imported and self._has_late_neighbour(member)):
                self._move_cell(member, is_restoring)
                if member.frozen_edges:
                    blocking_cells += member.take_blocking_cells(min_violation_rate)
        return blocking_cells

    def _has_late_neighbour(self, member: CellLanes) -> bool:
        """Return whether a neighbour's values are from the previous wave, and so precede its import."""
        return any(
            self._values[each].wave < self._wave for each in member.edge_indices if each in self._values
        )

    def _move_cell(self, member: CellLanes, is_restoring: bool) -> None:
        movers, partner = [member], None
        if member.pair is not None and (other := self.cells.get(member.pair.partner)) is not None:
            other.refresh_edges(self._values, self._wave, self._sources)
            movers, partner = [member, other], member.build_partner(other)
        previous = [each.lanes.values.tobytes() for each in movers]
        member.lanes.step(member.rules if is_restoring else member.rules._replace(initial=None), partner)
        for each, values in zip(movers, previous, strict=True):
            if each.lanes.values.tobytes() != values:
                self._publish_values(each, self.receivers.get(each.cell, ()))

    def take_totals(self, is_exact: bool) -> tuple[bytes, bytes]:
        """Return the costs and the retuned cells of each lane.

        A cost is the weight of the violations since the last call, or if `is_exact` their present count.
        """
        costs, retunings = np.zeros(self._lane_count, np.float32), np.zeros(self._lane_count, np.intp)
        for member in self.cells.values():
            member.refresh_edges(self._values, self._wave, self._sources)
            costs += member.count_conflicts()
            if not is_exact:
                costs += member.lanes.costs
            member.lanes.costs[:] = 0
            retunings += member.count_retunings()
        return encode_integers(np.ceil(costs).astype(np.intp)), encode_integers(retunings)

    def compute_cell_weight(self, cell: Cell) -> float:
        member = self.cells[cell]
        return float(
            sum(w - 1 for i, w in enumerate(member.lanes._edge_weights) if i not in member.frozen_edges)
        )

    def get_lane(self, sources: bytes) -> dict[Cell, int]:
        """Return the members' masks in the lane at the first of `sources`."""
        index = int(decode_integers(sources)[0]) % self._lane_count
        return {cell: 1 << int(member.lanes.values[index]) for cell, member in self.cells.items()}

    def set_ignored_edges(self, cell: Cell, edge_indices: set[int]) -> None:
        """Make `cell` ignore exactly the edges at `edge_indices`, for as long as they are frozen."""
        member = self.cells[cell]
        member.outdated_edges |= edge_indices ^ member.ignored_edges
        member.ignored_edges = edge_indices

    def list_heavy_edges(self, cell: Cell, min_weight: float) -> list[int]:
        """Return the indices of the frozen edges of `cell` that have a tuple of over `min_weight`."""
        member = self.cells[cell]
        return member.lanes.list_heavy_edges(sorted(member.frozen_edges), min_weight)

    def set_blocker_limit(self, cell: Cell, has_limit: bool) -> None:
        """Without the limit, `run_tick` also returns the cells on a channel that many cells block."""
        self.cells[cell].lanes.has_blocker_limit = has_limit

    def violates_edges(self, cell: Cell, value: int, edge_indices: Iterable[int]) -> bool:
        """Return whether the mask `value` violates one of the edges, with its neighbours' candidates."""
        return self.cells[cell].violates_edges(value, edge_indices)
