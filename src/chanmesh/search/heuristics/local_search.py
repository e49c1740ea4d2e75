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

from chanmesh.search.heuristics.cell_search import AgentState, CellSearch
from chanmesh.search.heuristics.messages import Adoption
from chanmesh.search.heuristics.neighbours import Neighbours
from chanmesh.search.problem import Cell, Peer
from chanmesh.search.scope import AttemptScope


class LocalSearch:
    def __init__(self, scope: AttemptScope, neighbours: Neighbours) -> None:
        random = Random(f"{scope.seed}/{scope.operator}/{scope.context.tag.hex()}")
        self._agent = AgentState(scope, neighbours, random, np.random.default_rng(random.getrandbits(64)))
        self._options = scope.options.local_search
        self.searches: dict[Cell, CellSearch] = {}
        self._wake_times: dict[Cell, float] = {}
        """The cells that need a tick even if no neighbour changes, least recently stepped first."""
        self._next_tick_at = -inf
        self._population_work: dict[Cell, int] = {}
        self._activity_times: dict[Cell, float] = {}
        """When backtracking last moved each cell, or found no value for it."""
        self._active_cells: dict[Cell, None] = {}
        """The cells that backtracking has worked on within `adoption_delay_s`."""
        self._adoption_counts: Counter[Cell] = Counter()
        self._adoption_times: dict[Cell, float] = {}
        """When each cell may start its next adoption."""
        self._adoption_at = inf
        self.population_at = -inf
        """When a cell last had more than one lane."""

    def add_cell(self, cell: Cell, now: float) -> None:
        if cell not in self.searches and cell.value:
            self._agent.neighbours.count_cell(self._agent.random)
            self.searches[cell] = CellSearch(self._agent, cell, now)
            self._agent.scope.counters["lane_join_count"] += 1
            self._wake_times[cell] = now
            self._adoption_times.setdefault(cell, now + self._options.first_adoption_delay_s)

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
                for entries in (
                    self.searches,
                    self._wake_times,
                    self._population_work,
                    self._active_cells,
                ):
                    entries.pop(cell, None)

    def send_state(self, peer: Peer) -> None:
        for cell in dict.fromkeys(arc.cell for arc in peer.arcs):
            if cell in self.searches:
                self.searches[cell].send_state()

    def get_wake_time(self) -> float:
        if self._agent.neighbours.changes:
            return self._next_tick_at
        return max(self._next_tick_at, min(self._adoption_at, min(self._wake_times.values(), default=inf)))

    def run_tick(self, now: float) -> None:
        """Step the cells that are due or have a changed neighbour, until the tick's work is spent."""
        scope, neighbours, random, _ = self._agent
        touched, scope.problem.touched_cells = scope.problem.touched_cells, {}
        for cell in touched:
            for neighbour in self.searches[cell].list_moved_candidates() if cell in self.searches else ():
                neighbours.changes.setdefault(cell, {})[neighbour] = None
        if now < self.get_wake_time():
            return
        options, wake_times = self._options, self._wake_times
        wake_times.update((cell, now) for cell in neighbours.changes if cell in self.searches)
        remaining_work = options.max_tick_work
        affordable_count = max(1, remaining_work // (1 + sum(self._population_work.values())))
        max_lane_count = min(options.max_lane_count, 1 << affordable_count.bit_length() - 1)
        violated_cells = {arc.cell for arc in scope.problem.violated_arcs}
        for cell in [cell for cell, wake_at in wake_times.items() if wake_at <= now]:
            search = self.searches[cell]
            is_active = now < self._activity_times.get(cell, -inf) + options.conflict_memory_s
            changes = neighbours.changes.pop(cell, {})
            del wake_times[cell]
            wake_at = search.step(changes, is_active or cell in violated_cells, max_lane_count, now)
            if wake_at < inf:
                wake_times[cell] = wake_at
            self._record_step(search, now)
            remaining_work -= max(search.lane_work * len(search.lanes), options.min_cell_work)
            if remaining_work <= 0:
                break
        self._next_tick_at = now + options.tick_s * random.uniform(0.8, 1.2)
        self._start_adoptions(now)

    def _record_step(self, search: CellSearch, now: float) -> None:
        if search.membership is not None:
            self._population_work[search.cell] = search.lane_work
            if len(search.lanes) > 1:
                self.population_at = now
            return
        self._population_work.pop(search.cell, None)
        if search.conflict_at == now:
            self._add_conflicting_cells(search, now)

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
                due_at = max(
                    self._adoption_times[cell], search.conflict_at + delay_s, neighbours.single_lane_until
                )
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
