"""The edges between the members of two regions, of which one is a cluster and the other no part of it.

Such regions are *coupled*: each reads the other's lane i as its own lane i, so both ends avoid the conflict
and raise its weights. Each region still selects its own lanes. One lane therefore never has to solve several
towns, and no town is bound by an arbitrary choice of its neighbour.

A solved region *rests* until the regions around it are solved too, since they may need it to move.
All then hand over their first lane, once that has had no conflict in any of them for two waves.
A region that stays unsolved is *isolated*: it ignores its coupled edges until it has a solution, to which its
neighbours must then adapt. If its solutions keep failing, as in a contradiction, it merges with them.
"""

from collections import defaultdict
from collections.abc import Callable

from chanmesh.search.hard_regions.local_search.edges import CellId
from chanmesh.search.hard_regions.local_search.population import Population
from chanmesh.search.problem import Cell, Peer
from chanmesh.search.scope import AttemptScope
from chanmesh.wire.search.local_search import LaneValues
from chanmesh.wire.search.regions import COUPLED_BIT_COUNT, Echo, Plan, RestLevel

FIRST_LANE = bytes(4)
"""An entry of `Plan.sources`."""
_MIN_REST_WAVE_COUNT = 8
"""Enough for all levels of `RestLevel`, if the coupled regions are solved at about the same time."""


class CouplingIndex:
    """What the regions of one agent know about the cells next to them, and which of them read each."""

    def __init__(
        self, find_plan: Callable[[CellId], Plan | None], is_solved: Callable[[CellId], bool]
    ) -> None:
        self.find_plan = find_plan
        """Returns the plan of the region that has the cell."""
        self.is_solved = is_solved
        """Returns whether the cell has taken the result of a cluster."""
        self.returned_cells: set[CellId] = set()
        """The neighbours that a repair has found in conflict or in a region. None is released again."""
        self.readers: dict[CellId, dict[Coupling, None]] = {}

    def store_values(self, cell: CellId, item: LaneValues) -> None:
        for coupling in self.readers.get(cell, ()):
            coupling.store_values(cell, item)


class Coupling:
    """The coupled edges of one agent's members in one region."""

    def __init__(self, scope: AttemptScope, index: CouplingIndex, lanes: Population, region: int) -> None:
        self.cells: dict[CellId, LaneValues | None] = {}
        """The members of other regions that are next to an own member, with their last values."""
        self.receivers: dict[Cell, dict[Peer, None]] = {}
        """For each own member: the other operators that own its neighbours in `cells`."""
        self.mask = 0
        """As in `Echo.coupled_mask`."""
        self._rest_level = RestLevel.ENDED
        """The lowest among the regions of `cells` at the start of the wave."""
        self._scope = scope
        self._index = index
        self._lanes = lanes
        self._region = region
        self._is_isolated = False
        self._own_cells: list[Cell] = []
        """The members that have a rule with an own cell of a coupled region."""

    def store_values(self, cell: CellId, item: LaneValues) -> None:
        if item.region != self._region:
            self.cells[cell] = item
            if not self._is_isolated:
                self._lanes.store_values(cell, item)

    def enter_wave(self, plan: Plan) -> None:
        """Find the coupled cells, and give the lanes their values unless `plan` is isolated."""
        scope, cells = self._scope, {}
        self.mask, self._rest_level = 0, RestLevel.ENDED
        receivers: dict[Cell, dict[Peer, None]] = defaultdict(dict)
        self._own_cells = []
        for cell, member in self._lanes.cells.items():
            for neighbour in (
                each for index in member.frozen_edges for each in member.edges[index].neighbours
            ):
                other = self._index.find_plan(neighbour)
                if other is None or other.cluster == plan.cluster or other.region == plan.region:
                    continue
                cells[neighbour] = self.cells.get(neighbour)
                self.mask |= 1 << (other.cluster or other.region) % COUPLED_BIT_COUNT
                self._rest_level = min(self._rest_level, other.rest_level)
                if neighbour[0] != scope.operator:
                    receivers[cell][scope.problem.peers[neighbour[0]]] = None
                elif cell not in self._own_cells:
                    self._own_cells.append(cell)
        self.receivers = dict(receivers)
        for neighbour in [each for each in self.cells if each not in cells]:
            self.remove_cell(neighbour)
        for neighbour in cells:
            self._index.readers.setdefault(neighbour, {})[self] = None
        self.cells = cells
        if plan.is_isolated != self._is_isolated:
            self._is_isolated = plan.is_isolated
            for neighbour, item in cells.items():
                if plan.is_isolated:
                    self._lanes.remove_values(neighbour)
                elif item is not None:
                    self._lanes.store_values(neighbour, item)

    def remove_outdated_edges(self) -> None:
        """Drop the cells and receivers that have lost their edge to a member since `enter_wave`."""
        if not self.cells and not self.receivers:
            return
        members = self._lanes.cells
        neighbours = {each for member in members.values() for each in member.edge_indices}
        for cell in [each for each in self.cells if each not in neighbours]:
            self.remove_cell(cell)
        self.receivers = {
            cell: {peer: None for peer in peers if peer.name in members[cell].operators}
            for cell, peers in self.receivers.items()
            if cell in members
        }

    def find_rest_level(self) -> RestLevel:
        """Return the lowest level that a coupled region had at the start of the wave, or has now."""
        plans = filter(None, map(self._index.find_plan, self.cells))
        return min([self._rest_level, *(plan.rest_level for plan in plans)])

    def publish_own_values(self) -> None:
        """Give the other regions of this agent the values that they read, as a datagram would."""
        for cell in self._own_cells:
            if cell in self._lanes.cells:
                self._index.store_values((self._scope.operator, cell.name), self._lanes.build_item(cell))

    def remove_cell(self, cell: CellId) -> None:
        """Stop reading `cell`, if it is coupled. The lanes then take it as frozen, until it joins them."""
        if cell in self.cells:
            readers = self._index.readers
            del self.cells[cell], readers[cell][self]
            if not readers[cell]:
                del readers[cell]
            self._lanes.remove_values(cell)

    def close(self) -> None:
        for cell in list(self.cells):
            self.remove_cell(cell)


class CouplingPlanner:
    """The root's decisions about the coupled regions. Each attribute is for the next plan."""

    def __init__(self, scope: AttemptScope) -> None:
        self.rest_level = RestLevel.UNSOLVED
        self.keeps_first_lane = False
        """Whether the first lane of a solved region stays. Otherwise the best lane replaces it."""
        self.is_isolated = False
        self.is_merging = False
        self._options = scope.options.regions
        self._relapse_wave_count: int | None = None
        """The waves since the first solution that failed beside a coupled region. None before a solution."""
        self._solved_wave_count = self._unsolved_wave_count = 0
        """Of the consecutive waves up to the last one."""

    def postpone_end(self) -> None:
        """The lanes are improving their solution, so the first one is about to change."""
        self.rest_level = min(self.rest_level, RestLevel.SOLVED)

    def record_wave(self, total: Echo, is_solved: bool) -> None:
        previous, self.rest_level, self.keeps_first_lane = self.rest_level, RestLevel.UNSOLVED, False
        if not is_solved:
            self._record_failure(total)
            self._unsolved_wave_count += 1
            if total.coupled_mask and self._unsolved_wave_count >= self._options.isolation_wave_count:
                self.is_isolated = not self.is_merging
            return
        self._unsolved_wave_count, self._relapse_wave_count = 0, self._relapse_wave_count or 0
        self._solved_wave_count += 1
        # Across a few edges, a neighbour rarely needs this region to move, and can still wake it.
        max_wave_count = min(
            _MIN_REST_WAVE_COUNT + total.coupled_cell_count, self._options.max_rest_wave_count
        )
        self.keeps_first_lane = previous >= RestLevel.CHOSEN and not any(total.costs[: len(FIRST_LANE)])
        if self.is_isolated:
            self.is_isolated = False
        elif not total.coupled_mask or self._solved_wave_count > max_wave_count:
            self.rest_level = RestLevel.ENDED
        elif previous >= RestLevel.CHOSEN and not self.keeps_first_lane:
            # Two regions can each have a solved lane, while in each lane one of them has a conflict.
            self._record_failure(total)
            self.rest_level = RestLevel.SOLVED
        else:
            self.rest_level = RestLevel(min(previous, total.rest_level) + 1)

    def _record_failure(self, total: Echo) -> None:
        self._solved_wave_count = 0
        if total.coupled_mask and self._relapse_wave_count is not None:
            self._relapse_wave_count += 1
            # A merge spreads to all coupled regions, so it waits longer the more there are.
            if self._relapse_wave_count >= self._options.merge_wave_count * total.coupled_mask.bit_count():
                self.is_merging, self.is_isolated = True, False
