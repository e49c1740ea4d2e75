"""One agent's part in one region: its members, their links to other agents, and its searches there."""

from collections.abc import Iterable, Mapping
from math import inf
from random import Random

from msgspec.structs import replace

from chanmesh.search.hard_regions.local_search.edges import CellId
from chanmesh.search.hard_regions.local_search.population import Population
from chanmesh.search.hard_regions.regions.boundary import Boundary
from chanmesh.search.hard_regions.regions.locations import CellLocations
from chanmesh.search.hard_regions.regions.planner import Planner
from chanmesh.search.hard_regions.regions.wave import Wave
from chanmesh.search.hard_regions.spaces.pacer import SpacePacer
from chanmesh.search.hard_regions.spaces.search import SpaceSearch
from chanmesh.search.problem import Cell, Peer
from chanmesh.search.scope import AttemptScope
from chanmesh.search.ticker import REGION_TICK_STEP_S, Ticker
from chanmesh.wire.search.local_search import LaneValues
from chanmesh.wire.search.regions import Echo, Phase, Plan, Probe, Reach
from chanmesh.wire.search.spaces import encode_spaces

_INVITATION_PERIOD = 8
"""The waves after which a cluster whose members are constant invites a cell again that has refused."""


class Region:
    def __init__(
        self,
        scope: AttemptScope,
        locations: CellLocations,
        plan: Plan,
        planner: Planner | None,
        random: Random,
        now: float,
    ) -> None:
        """Join the region of `plan`. Its root has a `planner`."""
        self._scope = scope
        self._random = random
        self._planner = planner
        if planner is None:
            # The joins within one wave must converge.
            plan = replace(plan, growth=plan.growth / 3, reach=Reach.SUPPORTED)
        self._invitation_count = plan.growth
        """The cells that this agent may still invite in this wave: its share of the room."""
        self._invited_cells: set[CellId] = set()
        """The cells that this agent has invited in this wave, or in a cluster since its members changed."""
        self._has_entered_wave = False
        """False until `boundary` has had a plan, which needs a tick of the lanes."""
        self._ticker = Ticker(scope.context.clock_offset_s + plan.region % 1_000 / 1_000, REGION_TICK_STEP_S)
        self._wave = Wave(plan, self._planner is not None, scope.options.regions, now)
        self.lanes = Population(scope, plan.region, random.getrandbits(64))
        self.lanes.enter_wave(plan.wave, bytes(4 * plan.lane_count), {})
        self.boundary = Boundary(scope, self.lanes, locations)
        self.spaces = SpaceSearch(scope, plan.region, random, self.lanes.compute_cell_weight)
        self._space_pacer = SpacePacer()
        self.cells = self.lanes.cells.keys()
        self.is_contested = self.is_root
        """Whether backtracking has worked on a member since the last echo."""
        self.is_over = False
        self.datagrams: dict[CellId, LaneValues] = {}
        """The newest values of each neighbouring cell since the last tick."""
        self.result: Mapping[Cell, int] = {}
        """Once it `is_over`: the values for the candidate, if any."""
        self._is_changing = self._has_new_links = True
        self._is_counted = self.is_root
        """Whether an echo has included this agent's members."""
        self._unsent: dict[Peer, list[str]] = {}
        """The agents that must be sent a probe, each with the cells that it invites."""
        self._new_peers: dict[Peer, None] = {}
        """The linked agents that have a new member, and so lack this agent's values."""
        self._member_names: dict[Peer, tuple[str, ...]] = {}

    @property
    def plan(self) -> Plan:
        return self._wave.plan

    @property
    def is_root(self) -> bool:
        return self._planner is not None

    def request_tick(self, now: float) -> float:
        """Return the time of the next tick, of the lanes or of the spaces."""
        tick_at = self._ticker.request_tick(self.plan.tick_s or self._scope.options.scheduler.tick_s, now)
        return min(tick_at, self._space_pacer.tick_at)

    def take_tick(self, now: float) -> bool:
        return self._ticker.take_tick(now) and not self.is_over

    def has_probe(self, sender: Peer, probe: Probe) -> bool:
        """Return whether `sender` is already linked by the members that `probe` lists."""
        return sender in self._wave.links and self._wave.links[sender].cells == probe.cells

    # Members

    def add_cell(self, cell: Cell, value: int, is_needed: bool) -> None:
        """Start `cell` from the mask `value`, and announce it to all its neighbours."""
        self.lanes.add_cell(cell, value)
        if is_needed:
            self.boundary.merged_cells.add(cell)
        self._scope.counters["region_join_count"] += 1
        self._record_change(arc.peer for arc in cell.arcs)

    def remove_cell(self, cell: Cell) -> None:
        """Tell every agent that may count `cell` as a member, since its wave would wait for this one."""
        self.lanes.remove_cell(cell)
        self.boundary.reset_cell(cell)
        self.boundary.merged_cells.discard(cell)
        self.spaces.remove_cell(cell)
        self._record_change([*self._wave.links, *(arc.peer for arc in cell.arcs)])
        self.is_over = not self.cells
        if self.is_over and self.is_root:  # The members would otherwise hold their cells until a timeout.
            self._wave.plan = replace(self.plan, wave=self.plan.wave + 1, phase=Phase.END)

    def update_cells(self, cells: Iterable[Cell]) -> None:
        """The initial channels, rules or constraints of the members `cells` may have changed."""
        for cell in cells:
            self._has_new_links = True
            if self.lanes.update_cell(cell):
                self.boundary.reset_cell(cell)
                self._record_change(arc.peer for arc in cell.arcs)

    def _record_change(self, peers: Iterable[Peer]) -> None:
        self._is_changing = self._has_new_links = True
        self._member_names = {}
        for peer in peers:
            self._unsent.setdefault(peer, [])

    def unlink_peer(self, peer: Peer) -> None:
        """`peer` has restarted, and may have lost a wave that its subtree awaits. So use all links."""
        wave = self._wave
        if peer in wave.links:
            self._set_link(peer, None)
            wave.active_peers = dict.fromkeys(wave.links)
            self._record_change(wave.links)

    def _set_link(self, peer: Peer, probe: Probe | None) -> None:
        previous = self._wave.links.get(peer)
        old_cells, cells = previous.cells if previous else (), probe.cells if probe else ()
        self._wave.set_link(peer, probe)
        if cells != old_cells:
            self._is_changing = self._has_new_links = True
            for name in set(old_cells) - set(cells):
                self.lanes.remove_values((peer.name, name))
            if not set(cells).issubset(old_cells):
                self._new_peers[peer] = None

    def _is_adjacent(self, peer: Peer, probe: Probe) -> bool:
        return any(arc.cell in self.cells and arc.peer_cell in probe.cells for arc in peer.arcs)

    def _update_links(self) -> None:
        """Find the neighbours of each member within the region."""
        self._has_new_links = False
        receivers: dict[Cell, dict[Peer, None]] = {cell: {} for cell in self.cells}
        for peer, probe in list(self._wave.links.items()):
            arcs = [arc for arc in peer.arcs if arc.cell in receivers and arc.peer_cell in probe.cells]
            for arc in arcs:
                receivers[arc.cell][peer] = None
            if not arcs:
                self._set_link(peer, None)
        self.lanes.set_receivers(receivers)
        links = self._wave.links.items()
        self.spaces.set_members(
            receivers, {(peer.name, name) for peer, probe in links for name in probe.cells}
        )

    # Items

    def receive_probe(self, sender: Peer, probe: Probe, now: float) -> None:
        wave = self._wave
        is_linked = self.has_probe(sender, probe) or self._is_adjacent(sender, probe)
        self._set_link(sender, probe if is_linked else None)
        is_next = probe.plan.wave > wave.plan.wave and not (self.is_root or self.is_over)
        if is_next and ((is_linked and probe.plan.sources) or probe.plan.phase >= Phase.ADOPT):
            self._enter_wave(probe.plan, sender, now)
        if wave.record_probe(sender, probe, now):
            self._unsent.setdefault(sender, [])

    def receive_echo(self, sender: Peer, echo: Echo) -> None:
        self._wave.echoes[sender] = echo

    def apply_datagrams(self) -> None:
        self.lanes.store_linked_values(self.datagrams, self._is_linked)
        self.datagrams.clear()

    def _is_linked(self, cell: CellId) -> bool:
        peer = self._scope.problem.peers.get(cell[0])
        return peer is not None and (link := self._wave.links.get(peer)) is not None and cell[1] in link.cells

    def run_searches(self, now: float) -> list[Cell]:
        """Run a tick of the lanes, and run or schedule the spaces. Return the own cells that are to join."""
        own_cells = self._run_lanes() if self.plan.phase is Phase.SEARCH else []
        if not self._has_entered_wave:
            self._update_boundary()
        if self._space_pacer.record_lane_tick(self.plan, self._ticker.lateness_s, now):
            self._run_spaces()
        return own_cells

    def run_scheduled_spaces(self, now: float) -> None:
        """Run the spaces if their tick between two of the lanes is due."""
        if self._space_pacer.take_tick(now) and not self.is_over:
            self._run_spaces()

    def _run_spaces(self) -> None:
        if self.spaces.is_due(self.plan.round_number):
            self.send_probes()
            self.spaces.run_tick(self.plan.round_number)

    def _run_lanes(self) -> list[Cell]:
        """Invite the blocking cells that the size limit allows, and return the own ones."""
        scope, options, own_cells = self._scope, self._scope.options.regions, []
        min_rate = options.invitation_violation_rate if self._invitation_count > 0 else inf
        boundary_cells, self.boundary.invited_cells = self.boundary.invited_cells, []
        self._invited_cells.difference_update(boundary_cells)
        for operator, name in (*self.lanes.run_tick(min_rate, self.plan.is_restoring), *boundary_cells):
            if (operator, name) in self._invited_cells:
                continue
            self._invited_cells.add((operator, name))
            is_needed = self.plan.growth > 0 and (operator, name) in self.boundary.needed_cells
            is_allowed = self._random.random() < self._invitation_count or is_needed
            self._invitation_count -= 1
            if is_allowed and operator == scope.operator:
                own_cells.append(scope.problem.cells[name])
            elif is_allowed:
                self._unsent.setdefault(scope.problem.peers[operator], []).append(name)
        return own_cells

    def send_probes(self) -> None:
        """Send the probes that are due, and the values that neighbours lack."""
        if self._has_new_links:
            self._update_links()
        wave = self._wave
        for peer in self._new_peers:
            if peer in wave.links:
                self._unsent.setdefault(peer, [])
                self.spaces.announce_members(peer)
                self.lanes.resend_values(peer)
        for peer, invited in self._unsent.items():
            if peer not in self._scope.offline_peers:
                needed = tuple(name for name in invited if (peer.name, name) in self.boundary.needed_cells)
                names = self._list_member_names(peer)
                probe = Probe(wave.get_plan(peer), names, tuple(invited), peer is wave.parent, needed)
                self._scope.outbox.send_item(peer, ("probe", wave.plan.region), probe)
        self._unsent, self._new_peers = {}, {}
        self.lanes.send_values()

    def _list_member_names(self, peer: Peer) -> tuple[str, ...]:
        if peer not in self._member_names:
            names = {arc.cell.name: None for arc in peer.arcs if arc.cell in self.cells}
            self._member_names[peer] = tuple(names)
        return self._member_names[peer]

    # Waves

    def advance_wave(self, now: float) -> None:
        """Send the echo if it is due. At the root, start the next wave instead."""
        wave, planner = self._wave, self._planner
        if self._has_new_links:
            self._update_links()
        if wave.is_echo_due(now):
            total = wave.complete_echo(self._take_echo())
            if planner is not None:
                self._enter_wave(planner.plan_wave(wave.plan, total, now - wave.entered_at, now), None, now)
            elif wave.parent is not None:
                self._scope.outbox.send_item(wave.parent, ("echo", total.region), total)
        elif now >= wave.timeout_at:
            self._scope.counters["wave_timeout_count"] += 1
            if planner is None:
                for cell in list(self.cells):
                    self.remove_cell(cell)
            else:
                self._enter_wave(planner.plan_retry(wave.plan, now - wave.entered_at), None, now)

    def _enter_wave(self, plan: Plan, parent: Peer | None, now: float) -> None:
        wave = self._wave
        for peer in wave.list_silent_peers():
            self._set_link(peer, None)
        if plan.restart_count > wave.plan.restart_count and plan.phase is Phase.SEARCH:
            self.lanes.restart_lanes()
        if not self._is_counted:  # `plan.reach` assumes that this agent's members are no recent growth.
            plan = replace(plan, reach=Reach.SUPPORTED)
        previous = wave.plan
        wave.enter(plan, parent, now)
        self._invitation_count = plan.growth * len(self.cells)
        if (
            plan.cell_count != previous.cell_count
            or not plan.is_cluster
            or plan.wave % _INVITATION_PERIOD == 0
        ):
            self._invited_cells = set()
        for peer in wave.active_peers:
            self._unsent.setdefault(peer, [])
        if plan.phase >= Phase.ADOPT:
            self.is_over = True
            self._record_change(arc.peer for cell in self.cells for arc in cell.arcs)
            self.result = self.lanes.get_lane(plan.sources) if plan.phase is Phase.ADOPT else {}
            return
        if self._has_new_links:
            self._update_links()
        imported = {} if plan.solved_space is None else self.spaces.get_solution(plan.solved_space)
        self.lanes.enter_wave(plan.wave, plan.sources, imported)
        if plan.return_probability:
            self.lanes.perturb_lanes(plan.return_probability)
        self._update_boundary()

    def _update_boundary(self) -> None:
        self._has_entered_wave = True
        self.boundary.enter_wave(self.plan)

    def _count_shared_members(self) -> tuple[int, int]:
        """Return the members with a constraint, and their edges. A parent could subtract those from all."""
        shared = [each for each in self.lanes.cells.values() if each.cell.arcs]
        edge_count = sum(len(each.edges) - len(each.frozen_edges) for each in shared)
        if len(shared) < len(self.cells):
            private = [(self._scope.operator, cell.name) for cell in self.cells if not cell.arcs]
            for each in shared:
                indices = {index for name in private for index in each.edge_indices.get(name, ())}
                edge_count -= len(indices - each.frozen_edges)
        return len(shared), edge_count

    def _take_echo(self) -> Echo:
        plan, assignment, links = self.plan, self._scope.assignment, self._wave.links
        conflict_count = 2 * sum(cell in self.cells for cell in assignment.unchecked_cells)
        for arc in assignment.violated_arcs:
            if arc.cell in self.cells and not self.boundary.is_arbitrary(arc, plan):
                conflict_count += 1 if arc.peer in links and arc.peer_cell in links[arc.peer].cells else 2
        echo = Echo(
            plan.region,
            plan.wave,
            *self.lanes.take_totals(plan.phase is Phase.COUNT),
            self.lanes.compute_max_lane_count(),
            encode_spaces(self.spaces.find_stable_spaces()),
            *self._count_shared_members(),
            conflict_count,
            self.is_contested or conflict_count > 0,
            self._is_changing,
        )
        self.is_contested, self._is_changing, self._is_counted = False, False, True
        return echo
