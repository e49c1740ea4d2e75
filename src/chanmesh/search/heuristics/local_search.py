"""Runs the ticks of one agent's cells in the local search, and decides when they adopt their lane values.

An adoption makes a cell's value in the single lane its candidate value. It spreads to each neighbour whose
two values differ, so the candidate is left with no conflict there that the lane does not have. A cell adopts
a bounded number of times, and starts adoptions at exponentially growing intervals.
"""

from collections import Counter
from collections.abc import Iterable
from math import inf
from random import Random

import numpy as np

from chanmesh.search.heuristics.cell_search import CellSearch, SharedState
from chanmesh.search.heuristics.messages import Adoption
from chanmesh.search.heuristics.neighbours import Neighbours
from chanmesh.search.problem import Cell, Peer
from chanmesh.search.scope import AttemptScope


class LocalSearch:
    def __init__(self, scope: AttemptScope, neighbours: Neighbours, now: float) -> None:
        random = Random(f"{scope.seed}/{scope.operator}/{scope.context.tag.hex()}")
        self._agent = SharedState(scope, neighbours, random, np.random.default_rng(random.getrandbits(64)))
        self._options = scope.options.local_search
        self.searches: dict[Cell, CellSearch] = {}
        self._wake_times: dict[Cell, float] = {}
        """The cells that need a tick even if no neighbour changes, least recently stepped first."""
        self._next_tick_at = -inf
        """No tick runs before this time."""
        self._tick_at = inf
        """When the next tick was requested."""
        self._unpaired_searches: list[CellSearch] = []
        self.lateness_s = 0.0
        """How late the recent ticks ran, on average."""
        self.delay_s = 0.0
        """The one-way delay that a population last measured."""
        self._started_at = now
        self._population_work = 0
        """The sum of `lane_work` over the cells in populations."""
        self._activity_times: dict[Cell, float] = {}
        """When backtracking last moved each cell, or found no value for it."""
        self._active_cells: dict[Cell, None] = {}
        """The cells that backtracking has worked on within `adoption_delay_s`."""
        self._adoption_counts: Counter[Cell] = Counter()
        self._adoption_times: dict[Cell, float] = {}
        """When each cell may start its next adoption."""
        self._adoption_at = inf
        self.population_at = -inf
        """When a cell was last in a population."""
        self.population_size = 0

    @property
    def has_population(self) -> bool:
        return self._population_work > 0

    def add_cell(self, cell: Cell, now: float, previous_value: int = 0) -> None:
        """Start the search of `cell`, from `previous_value` if the candidate has just left that."""
        if cell not in self.searches and cell.value:
            search = self.searches[cell] = CellSearch(self._agent, cell, previous_value or cell.value, now)
            self._agent.scope.counters["lane_join_count"] += 1
            self._wake_times[cell] = now
            self._adoption_times.setdefault(cell, now + self._options.first_adoption_delay_s)
            self._unpaired_searches += [search] * (search.pair is not None)

    def record_activity(self, cells: Iterable[Cell], now: float) -> None:
        for cell in cells:
            if cell in self.searches:
                self._activity_times[cell] = now
                self._active_cells[cell] = None
                self._adoption_at = now

    def remove_outdated_cells(self, peer: Peer | None = None) -> None:
        """Check all cells, or those with a constraint to `peer` before or after its link changed."""
        linked = set() if peer is None else {arc.cell for arc in peer.arcs}
        for cell, search in list(self.searches.items()):
            if (peer is None or peer.name in search.operators or cell in linked) and search.is_outdated():
                search.close()
                self._population_work -= search.lane_work * (search.membership is not None)
                del self.searches[cell]
                self._agent.neighbours.record_move(cell)
                self._wake_times.pop(cell, None)
                self._unpaired_searches += [
                    each for each in self.searches.values() if each.pair and each.pair.partner is cell
                ]

    def _add_partners(self, now: float) -> None:
        while self._unpaired_searches:
            search = self._unpaired_searches.pop()
            if search.pair is not None and self.searches.get(search.cell) is search:
                self.add_cell(search.pair.partner, now)
                search.set_partner(self.searches.get(search.pair.partner))

    def send_state(self, peer: Peer) -> None:
        for cell in dict.fromkeys(arc.cell for arc in peer.arcs):
            if cell in self.searches:
                self.searches[cell].send_state()

    def request_step(self, now: float) -> None:
        self._tick_at = max(now, self._get_tick_time())
        if self._agent.neighbours.wave_cells:
            self._agent.scope.outbox.request_step(now)
        elif self._tick_at < inf:
            self._agent.scope.outbox.request_step(self._tick_at)

    def _get_tick_time(self) -> float:
        if self._agent.neighbours.changes:
            return self._next_tick_at
        return max(self._next_tick_at, min(self._adoption_at, min(self._wake_times.values(), default=inf)))

    def step(self, now: float) -> None:
        """Forward waves, and run a tick if one is due."""
        scope, neighbours, _, _ = self._agent
        self._add_partners(now)
        touched, scope.problem.touched_cells = scope.problem.touched_cells, {}
        for cell in touched:
            for neighbour in self.searches[cell].list_moved_candidates() if cell in self.searches else ():
                neighbours.changes.setdefault(cell, {})[neighbour] = None
        wave_cells, neighbours.wave_cells = neighbours.wave_cells, {}
        if now >= self._get_tick_time():
            self._wake_times.update((cell, now) for cell in neighbours.changes if cell in self.searches)
            self._step_cells([cell for cell, at in self._wake_times.items() if at <= now], True, now)
            self._schedule_tick(now)
            self._start_adoptions(now)
        elif wave_cells:
            self._step_cells([cell for cell in wave_cells if cell in self.searches], False, now)

    def _schedule_tick(self, now: float) -> None:
        """Lengthen the interval where frames are slow, on an overloaded machine, and in an old search."""
        options = self._options
        self.lateness_s += (max(0.0, now - self._tick_at) - self.lateness_s) / options.lateness_ticks
        interval_s = options.tick_s * max(1.0, (now - self._started_at) / options.full_rate_s)
        late_interval_s = options.tick_s + options.tick_lateness_factor * self.lateness_s
        slow_interval_s = max(late_interval_s, options.tick_delay_factor * self.delay_s)
        interval_s = max(interval_s, min(slow_interval_s, options.wave_timeout_s))
        self._next_tick_at = now + interval_s * self._agent.random.uniform(0.8, 1.2)

    def _step_cells(self, cells: list[Cell], is_tick: bool, now: float) -> None:
        """Step `cells` until `max_step_work` is spent. The others stay due."""
        scope, neighbours, _, _ = self._agent
        options, remaining_work = self._options, self._options.max_step_work
        violated_cells = {arc.cell for arc in scope.problem.violated_arcs} if self._population_work else ()
        for cell in cells:
            search = self.searches[cell]
            affordable_count = max(1, options.max_step_work // (1 + self._population_work))
            lane_count = min(options.max_lane_count, 1 << affordable_count.bit_length() - 1)
            is_active = now < self._activity_times.get(cell, -inf) + options.conflict_memory_s
            was_member = search.membership is not None
            changes = neighbours.changes.pop(cell, {})
            self._wake_times.pop(cell, None)
            wake_at = search.step(changes, is_tick, is_active or cell in violated_cells, lane_count, now)
            if wake_at < inf:
                self._wake_times[cell] = wake_at
            self._population_work += search.lane_work * ((search.membership is not None) - was_member)
            if search.membership is not None:
                self.population_at, self.delay_s = now, search.membership.probe.delay_s
                if search.membership.probe.sources:
                    self.population_size = search.membership.probe.cell_count
            elif search.conflict_at == now:
                self._add_conflicting_cells(search, now)
            remaining_work -= max(search.lane_work * len(search.lanes), options.min_cell_work)
            if remaining_work <= 0:
                break

    def _add_conflicting_cells(self, search: CellSearch, now: float) -> None:
        """Add the cells of each rule that the cell of `search` violates in the single lane."""
        scope, neighbours, _, _ = self._agent
        for rule, index, cells in search.cell.rules:
            if absent := [cell for cell in cells if cell not in self.searches]:
                channels = [neighbours.get_channel((scope.operator, cell.name)) for cell in cells]
                if search.cell.compute_mask(rule.get_conflicts(index, channels)) & search.value:
                    for cell in absent:
                        self.add_cell(cell, now)

    def _start_adoptions(self, now: float) -> None:
        """Request an adoption for each cell that has settled in the lane, but not in the candidate."""
        scope, neighbours, _, _ = self._agent
        options, self._adoption_at = self._options, inf
        delay_s = options.adoption_delay_s
        self._active_cells = {
            cell: None for cell in self._active_cells if now < self._activity_times[cell] + delay_s
        }
        for cell in self._active_cells | dict.fromkeys(arc.cell for arc in scope.problem.violated_arcs):
            search = self.searches.get(cell)
            if search is not None and search.is_settled:
                due_at = max(self._adoption_times[cell], search.conflict_at + delay_s)
                if neighbours.census.is_widespread:
                    due_at = max(due_at, now + options.census_round_s)
                if due_at <= now:
                    neighbours.adoption_requests[cell] = True
                else:
                    self._adoption_at = min(self._adoption_at, due_at)

    def adopt_values(self, now: float) -> dict[Cell, int]:
        """Serve the adoption requests. Return the new candidate values."""
        scope, neighbours, _, _ = self._agent
        options = self._options
        values: dict[Cell, int] = {}
        while neighbours.adoption_requests:
            cell, is_initiator = neighbours.adoption_requests.popitem()
            search = self.searches.get(cell)
            if search is None or search.membership is not None or cell in values:
                continue
            has_budget = self._adoption_counts[cell] < options.max_adoption_count
            if has_budget and (is_initiator or search.value != cell.value):
                values[cell] = search.value
                count = self._adoption_counts[cell] = self._adoption_counts[cell] + 1
                backoff_s = options.adoption_delay_s * options.adoption_backoff_factor**count
                self._adoption_times[cell] = now + backoff_s if count < options.max_adoption_count else inf
                scope.counters["adoption_count"] += 1
                neighbours.send_item(cell, Adoption(cell.name), search.operators)
        return values
