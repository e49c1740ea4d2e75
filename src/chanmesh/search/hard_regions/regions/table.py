"""The regions that one agent's cells are in. It decides which region gets a cell, and routes the items."""

from collections.abc import Callable, Container, Iterable
from math import inf
from random import Random

from chanmesh.search.hard_regions.local_search.cell_lanes import estimate_lane_work
from chanmesh.search.hard_regions.regions.admission import Admission
from chanmesh.search.hard_regions.regions.joining import list_joining_cells
from chanmesh.search.hard_regions.regions.locations import CellLocations, get_peer_cell
from chanmesh.search.hard_regions.regions.planner import Planner
from chanmesh.search.hard_regions.regions.region import Region
from chanmesh.search.options import MAX_STEP_WORK, SPARSE_ARC_COUNT
from chanmesh.search.problem import Cell, Peer
from chanmesh.search.scope import AttemptScope
from chanmesh.wire.fields import MAX_CODE_COUNT
from chanmesh.wire.search import DatagramItem, RegionItem
from chanmesh.wire.search.local_search import LaneValues
from chanmesh.wire.search.regions import Echo, Phase, Plan, Probe

_MAX_LONG_LIST_WORK = 2**15
"""Edges times channels. The spaces visit each of those for every code of a neighbour."""


class RegionTable:
    def __init__(
        self,
        scope: AttemptScope,
        locations: CellLocations,
        random: Random,
        may_join: Callable[[Cell, Plan], bool],
    ) -> None:
        self.regions: dict[int, Region] = {}
        self._cell_regions = locations.own_regions
        self._scope = scope
        self._random = random
        self._may_join = may_join
        self._admission = Admission(scope, locations)
        self._locations = locations
        self._domains: dict[Cell, list[int]] = {}
        """The domain under which each member joined."""
        self._left_waves: dict[int, float] = {}
        """For each region that has ended or timed out here: the last wave whose probes invite nobody."""
        self._inboxes: dict[int, list[tuple[Peer, Probe | Echo]]] = {}
        """By region: the items that await its next tick."""

    def start_region(self, cell: Cell, now: float, is_tentative: bool = False) -> None:
        if not self._is_affordable(cell):
            return
        planner = Planner(self._scope, self._random, now)
        cluster = self._scope.solved_cells.get(cell, None if self._is_between_results(cell) else 0)
        plan = planner.plan_first_wave(cluster, is_tentative)
        region = Region(self._scope, self._locations, plan, planner, self._random, now)
        self.regions[region.plan.region] = region
        self._scope.counters["region_count"] += 1
        self._move_cell(cell, region)

    def _is_between_results(self, cell: Cell) -> bool:
        """Return whether `cell` has many constraints, and borders the results of several clusters.

        An ordinary region there would grow over all those towns. A cluster leaves its conflict to one.
        """
        clusters = {self._locations.get_cluster(get_peer_cell(arc)) for arc in cell.arcs}
        return len(cell.arcs) >= SPARSE_ARC_COUNT and len(clusters - {0}) > 1

    def offer_cells(self, cells: Iterable[Cell], plan: Plan, needed: Container[str], now: float) -> None:
        """Give the region of `plan` those of `cells` that `Admission` admits. `needed` has cell names."""
        for cell in cells:
            owner = self._cell_regions.get(cell)
            if not (self._scope.assignment.values[cell] and self._may_join(cell, plan)) or (
                owner and owner.plan.region == plan.region
            ):
                continue
            is_admitted = self._admission.is_admitted(cell, plan, cell.name in needed)
            if not (is_admitted and (owner or self._is_affordable(cell))):
                continue
            if (region := self.regions.get(plan.region)) is None:
                region = self.regions[plan.region] = Region(
                    self._scope, self._locations, plan, None, self._random, now
                )
            if not region.is_over:
                self._move_cell(cell, region, cell.name in needed)

    def _is_affordable(self, cell: Cell) -> bool:
        """Return whether a tick of the spaces, and of one lane of every member, can include `cell`."""
        channel_count, edge_count = len(cell.channels), len(cell.arcs) + len(cell.rules)
        if channel_count > MAX_CODE_COUNT and channel_count * edge_count > _MAX_LONG_LIST_WORK:
            return False
        members = (member for region in self.regions.values() for member in region.lanes.cells.values())
        return estimate_lane_work(cell) + sum([member.lane_work for member in members]) <= MAX_STEP_WORK

    def _move_cell(self, cell: Cell, region: Region, is_needed: bool = False) -> None:
        if (owner := self._cell_regions.get(cell)) is not None and not owner.is_over:
            owner.remove_cell(cell)
        self._cell_regions[cell], self._domains[cell] = region, cell.channels
        region.add_cell(cell, self._scope.get_start_value(cell), is_needed)

    def receive_item(self, sender: Peer, item: RegionItem) -> None:
        """Raises PeerProtocolError on a malformed item."""
        if isinstance(item, Probe | Echo):
            self._inboxes.setdefault(item.region, []).append((sender, item))
        elif (region := self.regions.get(item.region)) is not None:
            region.spaces.receive_item(sender, item)

    def receive_datagram(self, sender: str, item: DatagramItem) -> None:
        if (region := self.regions.get(item.region)) is None:
            return
        if isinstance(item, LaneValues):
            region.datagrams[sender, item.cell] = item
        else:
            region.spaces.receive_datagram(sender, item)

    def run_ticks(self, now: float) -> None:
        """Join the regions that have invited this agent, and run the ticks that are due."""
        for number in [number for number in self._inboxes if number not in self.regions]:
            self._apply_items(number, now)
        work = 0
        # The ticks beyond one step's work stay due, and the oldest goes first in the next step.
        for number, region in sorted(self.regions.items(), key=lambda entry: entry[1].request_tick(now)):
            if work < MAX_STEP_WORK and region.take_tick(now):
                work += region.lanes.estimate_tick_work()
                self._apply_items(number, now)
                if not region.is_over:
                    region.advance_wave(now)
                if not region.is_over:
                    cells = region.run_searches(now)
                    needed = [
                        name for each, name in region.boundary.needed_cells if each == self._scope.operator
                    ]
                    self.offer_cells(cells, region.plan, needed, now)
            elif work < MAX_STEP_WORK:
                region.run_scheduled_spaces(now)
        for region in self.regions.values():
            region.send_probes()

    def _apply_items(self, number: int, now: float) -> None:
        """Take the probes first, because they say which cells the other items may be about."""
        items = self._inboxes.pop(number, ())
        for sender, item in items:
            if isinstance(item, Probe):
                self._receive_probe(sender, item, now)
        if (region := self.regions.get(number)) is not None:
            for sender, item in items:
                if not isinstance(item, Probe):
                    region.receive_echo(sender, item)
            region.apply_datagrams()

    def _receive_probe(self, sender: Peer, probe: Probe, now: float) -> None:
        plan = probe.plan
        if plan.phase >= Phase.ADOPT:
            self._left_waves[plan.region] = inf
        if plan.wave > self._left_waves.get(plan.region, 0):
            region = self.regions.get(plan.region)
            if probe.invited_cells or region is None or not region.has_probe(sender, probe):
                cells = list_joining_cells(self._scope, self._locations, sender, probe, self._random)
                self.offer_cells(cells, plan, probe.needed_cells, now)
        if (region := self.regions.get(plan.region)) is not None:
            region.receive_probe(sender, probe, now)

    def remove_ended_regions(self) -> list[Region]:
        ended = [region for region in self.regions.values() if region.is_over]
        for region in ended:
            del self.regions[region.plan.region]
            if region.plan.is_cluster:
                region.boundary.record_result(region.result, region.plan)
                solved_cells = self._scope.solved_cells
                for cell in region.result:
                    solved_cells.pop(cell, None)
                    solved_cells[cell] = region.plan.cluster
            for cell in [cell for cell, owner in self._cell_regions.items() if owner is region]:
                del self._cell_regions[cell]
            last_wave = inf if region.is_root else region.plan.wave
            self._left_waves[region.plan.region] = max(last_wave, self._left_waves.get(region.plan.region, 0))
        return ended

    def update_link(self, peer: Peer) -> None:
        """The arcs to `peer` were replaced or removed."""
        linked = {arc.cell for arc in peer.arcs}
        for region in self.regions.values():
            members = region.lanes.cells.items()
            region.update_cells(
                [cell for cell, each in members if cell in linked or peer.name in each.operators]
            )

    def update_cells(self) -> None:
        """The document or the committed channels changed. A member whose domain did leaves its region."""
        for cell, region in list(self._cell_regions.items()):
            if self._scope.problem.cells.get(cell.name) is not cell or cell.channels != self._domains[cell]:
                del self._cell_regions[cell]
                region.remove_cell(cell)
        for region in self.regions.values():
            region.update_cells(list(region.cells))
