"""The entry point of the local search for one agent in one attempt.

It starts the local search where backtracking thrashes, and limits the rate of backtracking there. Its only
effects on backtracking are a bounded number of suggested values and pauses of finite length.
"""

from collections.abc import Iterable, Mapping, Sequence
from typing import TYPE_CHECKING

from chanmesh.search.heuristics.messages import HeuristicItem
from chanmesh.search.heuristics.neighbours import CellId, Neighbours
from chanmesh.search.problem import Cell, Peer
from chanmesh.search.scope import AttemptScope

if TYPE_CHECKING:
    from chanmesh.search.heuristics.local_search import LocalSearch


class Portfolio:
    def __init__(self, scope: AttemptScope) -> None:
        self._scope = scope
        self._options = scope.options.local_search
        self._neighbours = Neighbours(scope)
        self._search: LocalSearch | None = None
        self._population_neighbours: dict[Cell, set[CellId]] = {}
        """For each cell outside the local search: its neighbours that have joined a population."""
        self._activity = 0.0
        """The constraints on the cells of all moves and dead ends, as a multiple of the agent's own."""
        self._previous_values: dict[Cell, int] = {}
        """The candidate when conflict became widespread. Later moves must not disturb the single lane."""
        self.resume_at = 0.0
        """Backtracking neither moves nor derives before this time."""

    def _get_search(self, now: float) -> "LocalSearch":
        if self._search is None:
            # It imports NumPy, which an agent without a hard search does not pay for.
            from chanmesh.search.heuristics.local_search import LocalSearch

            self._search = LocalSearch(self._scope, self._neighbours, now)
        return self._search

    def receive_item(self, sender: Peer, item: HeuristicItem) -> None:
        """Take an item. Raises PeerProtocolError on a malformed one."""
        self._neighbours.receive_item(sender, item)

    def update_link(self, peer: Peer) -> None:
        """The arcs to `peer` were replaced or removed."""
        self._neighbours.update_link(peer)
        if self._search is not None:
            self._search.remove_outdated_cells(peer)

    def rebase(self) -> None:
        """The document or the committed channels changed."""
        self._previous_values = {}
        if self._search is not None:
            self._search.remove_outdated_cells()

    def reset_peer(self, peer: Peer) -> None:
        """`peer` restarted and lost what it had received."""
        self._neighbours.update_link(peer, has_restarted=True)
        if self._search is not None:
            self._search.send_state(peer)

    def step(self, now: float) -> Mapping[Cell, int]:
        """Return the masks of the channels that backtracking should continue from, finitely often."""
        neighbours = self._neighbours
        neighbours.census.advance_round(now)
        if neighbours.census.was_widespread and not self._previous_values:
            self._previous_values = {cell: cell.value for cell in self._scope.problem.cells.values()}
        self._add_disturbed_cells(now)
        if self._search is not None:
            self._search.step(now)
            self._add_disturbed_cells(now)
        if neighbours.census.is_widespread:
            neighbours.adoption_requests.clear()
        if not neighbours.adoption_requests:
            return {}
        resume_at = now + self._options.adoption_pause_s + self._get_overload_pause()
        resume_at += 2 * self._search.delay_s if self._search else 0.0
        if not self._has_population():
            self.resume_at = max(self.resume_at, resume_at)
        values = {} if self._search is None else self._search.adopt_values(now)
        if values:
            self.resume_at = resume_at
        neighbours.adoption_requests.clear()
        return values

    def get_overloaded_population_size(self) -> int:
        """Return the cell count of this agent's population if its ticks run late, or else 0."""
        if self._search is None or not (self._has_population() and self._get_overload_pause()):
            return 0
        return self._search.population_size

    def _get_overload_pause(self) -> float:
        """Return for how many seconds backtracking yields the CPU because the ticks run late."""
        options, lateness_s = self._options, self._search.lateness_s if self._search else 0.0
        return min(max(0.0, options.pause_lateness_factor * lateness_s - options.tick_s), options.pause_s)

    def _has_population(self) -> bool:
        return self._search is not None and self._search.has_population

    def _add_disturbed_cells(self, now: float) -> None:
        changes, searches = self._neighbours.changes, self._search.searches if self._search else {}
        for cell in [cell for cell in changes if cell not in searches]:
            if self._is_disturbed(cell, changes.pop(cell)):
                self._get_search(now).add_cell(cell, now)

    def _is_disturbed(self, cell: Cell, changes: Iterable[CellId]) -> bool:
        """Return whether a neighbour in `changes` has a lane value, and `cell` is retuned or in conflict."""
        neighbours, scope = self._neighbours, self._scope
        for neighbour in changes:
            if neighbour not in neighbours.values:
                continue
            if cell.initial_value & ~cell.value:
                return True
            if neighbour[0] != scope.operator:
                channel = neighbours.values[neighbour].channels[0]
                for arc in neighbours.get_arcs(scope.problem.peers[neighbour[0]], neighbour[1]):
                    if arc.cell is cell and arc.compute_mask(channel) & cell.value:
                        return True
            if neighbours.is_in_population(neighbour):
                members = self._population_neighbours.setdefault(cell, set())
                members.add(neighbour)
                if len(members) >= self._options.population_neighbour_count:
                    return True
        return False

    def record_activity(self, moved_cells: Sequence[Cell], failed_cells: Sequence[Cell], now: float) -> None:
        """End a step in which backtracking moved `moved_cells` and found no values for `failed_cells`."""
        scope, options, search = self._scope, self._options, self._search
        if cells := [*moved_cells, *failed_cells]:
            activity = sum([len(cell.arcs) for cell in cells]) / (scope.weight + options.min_weight)
            self._activity += activity
            census = self._neighbours.census
            if census.was_widespread or self._activity > options.start_activity:
                search = self._get_search(now)
                for cell in cells:
                    search.add_cell(cell, now, self._previous_values.get(cell, 0))
                if census.is_widespread:
                    self.resume_at = now + options.pause_s
                elif census.was_widespread and now > search.population_at + options.conflict_memory_s:
                    self.resume_at = now + min(activity, 1) * options.pause_s
            if search is not None:
                search.record_activity(cells, now)
                self.resume_at = max(self.resume_at, now + self._get_overload_pause())
            for cell in moved_cells if self._neighbours.values else ():
                if search is None or cell not in search.searches:
                    self._neighbours.record_move(cell)
            self._add_disturbed_cells(now)
        if self._search is not None:
            self._search.request_step(now)
