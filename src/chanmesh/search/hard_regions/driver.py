"""The one interface of the searches in hard regions, for one agent in one attempt.

`start` names the cells at which backtracking has stalled. In a global attempt they first get min-conflicts on
the candidate, in place of backtracking. A cell whose conflict outlasts that starts a region (see `regions`),
unless `conflicts` leaves it to the other end. A crowded cell (see `stall`) starts a tentative region at once.
After a `Divergence`, `breakout` replaces min-conflicts, and its ticks do not count towards a region.

Backtracking goes on beside a small region, and is suspended in a dense one, so that the candidate is at rest
there. It resumes when the region ends, and when min-conflicts has no conflict left. Nothing is stored, so all
of this stops with the attempt. NumPy is imported only when an own cell joins a region.
"""

from collections import Counter
from collections.abc import Collection, Iterable, Mapping
from itertools import filterfalse
from math import inf
from random import Random
from typing import TYPE_CHECKING, NamedTuple

from msgspec.structs import replace

from chanmesh.search.hard_regions.conflicts import Conflicts
from chanmesh.search.hard_regions.local_search.breakout import Breakout
from chanmesh.search.hard_regions.local_search.min_conflicts import MinConflicts
from chanmesh.search.hard_regions.regions.joining import MIN_SUPPORT, list_joining_cells
from chanmesh.search.hard_regions.regions.locations import CellLocations, get_peer_cell
from chanmesh.search.options import SPARSE_ARC_COUNT
from chanmesh.search.problem import Cell, Peer
from chanmesh.search.scope import AttemptScope
from chanmesh.search.stall import StallDetector
from chanmesh.search.ticker import Ticker
from chanmesh.wire.search import DatagramItem, RegionItem
from chanmesh.wire.search.regions import Phase, Plan, Probe

if TYPE_CHECKING:
    from chanmesh.search.hard_regions.regions.region import Region
    from chanmesh.search.hard_regions.regions.table import RegionTable


_DISPLACED_TICK_COUNT = 4
"""The ticks that backtracking has, at most, to move a cell that a cluster's result conflicts with."""
_PROMPT_CONFLICT_COUNT = 2
"""A move of min-conflicts waits one tick for each conflict that it causes beyond this count."""
_COUNTING_WAVE = 20
"""The lanes have solved about half of the dense towns by then."""
_SOLVED_SUSPENSION_FACTOR = 4
"""Multiplies `max_suspension_s` while a solved cell has a conflict, since its region may take long."""


class Suggestion(NamedTuple):
    values: Mapping[Cell, int]
    """The masks that the candidate takes in this step."""
    resume_at: float
    """Backtracking decides nothing before this time."""


class HardRegions:
    def __init__(self, scope: AttemptScope, stall: StallDetector) -> None:
        self._scope = scope
        self._stall = stall
        self._options = scope.options.scheduler
        self._random = Random(f"{scope.seed}/{scope.operator}/{scope.context.tag.hex()}")
        self._table: RegionTable | None = None
        self._locations = CellLocations(scope)
        self._conflicts = Conflicts(scope, self._locations)
        self._min_conflicts = MinConflicts(scope, self._random, self._conflicts.is_peer_solved)
        self._breakout = Breakout(
            scope, self._random, self._conflicts.is_peer_solved, self._locations.own_regions.__contains__
        )
        self._ticker = Ticker(scope.context.clock_offset_s)
        self._conflict_tick_counts: Counter[Cell] = Counter()
        """The ticks of min-conflicts that each cell has had."""
        self._wait_tick_counts: dict[Cell, int] = {}
        """The ticks for which each cell still leaves the conflicts of its last move to its neighbours."""
        self._adoption_counts: Counter[Cell] = Counter()
        self._resting_until = -inf
        """The candidate is at rest until this time, because this agent is or was in a dense region."""
        self._suspended_at = inf
        """The start of the present suspension of backtracking, or its last turn within that."""
        self._has_solved_conflict = False
        """Whether a cell that a cluster has solved had a conflict at the last check."""
        self._may_defer = not scope.context.is_cold
        """False once a region has run here on a spare CPU, since its own load must not stop its growth."""
        self._is_deferring = False
        """Whether the sparse cells stay with backtracking, unless a dense region needs them."""

    def list_regions(self) -> list["Region"]:
        return [] if self._table is None else list(self._table.regions.values())

    def _get_table(self) -> "RegionTable":
        if self._table is None:
            from chanmesh.search.hard_regions.regions.table import RegionTable  # It imports NumPy.

            self._table = RegionTable(self._scope, self._locations, self._random, self._may_join)
        return self._table

    def _find_region(self, cell: Cell) -> "Region | None":
        return self._locations.own_regions.get(cell)

    # Events

    def update_link(self, peer: Peer) -> None:
        """The arcs to `peer` were replaced or removed."""
        self._locations.remove_peer(peer)
        if self._table is not None:
            self._table.update_link(peer)

    def update_cells(self) -> None:
        """The document or the committed channels changed."""
        if self._table is not None:
            self._table.update_cells()

    def reset_peer(self, peer: Peer) -> None:
        self._locations.remove_peer(peer)
        for region in self.list_regions():
            region.unlink_peer(peer)

    def receive_item(self, sender: Peer, item: RegionItem) -> None:
        """Raises PeerProtocolError on a malformed item."""
        if isinstance(item, Probe):
            self._locations.record_probe(sender, item)
            self._decline_wave(sender, item.plan)
            if item.plan.phase is Phase.ADOPT and item.plan.is_cluster:
                for cell in (arc.cell for arc in sender.arcs if arc.peer_cell in item.cells):
                    self._conflict_tick_counts[cell] = self._wait_tick_counts[cell] = 0
            if self._table is None and list_joining_cells(
                self._scope, self._locations, sender, item, self._random
            ):
                self._get_table()
        if self._table is not None:
            self._table.receive_item(sender, item)

    def _decline_wave(self, sender: Peer, plan: Plan) -> None:
        """Tell `sender` if it awaits this agent in a region without own members, as after a restart."""
        is_member = self._table is not None and plan.region in self._table.regions
        if plan.sources and plan.phase < Phase.ADOPT and not is_member:
            self._scope.outbox.send_item(
                sender, ("probe", plan.region), Probe(replace(plan, sources=b""), ())
            )

    def receive_datagram(self, sender: str, item: DatagramItem) -> None:
        if self._table is not None:
            self._table.receive_datagram(sender, item)

    # Starting

    def start(self, cells: Iterable[Cell], now: float) -> None:
        """Start a region at the first of the stalled `cells` that min-conflicts and the regions leave."""
        self._update_deferral(now)
        for cell in cells if self._stall.is_stalled else ():
            is_taken = self._may_run_min_conflicts(cell) or self._is_deferred(cell)
            if cell.arcs and not (is_taken or self._find_region(cell)):
                self._start_region(cell, now)
                return
        if (crowded := self._stall.crowded_cell) and not (
            self._stall.has_diverged or self._find_region(crowded) or self._is_beside_region(crowded)
        ):
            self._start_region(crowded, now, is_tentative=True)

    def _is_beside_region(self, cell: Cell) -> bool:
        """Return whether a region is about to get `cell`. Merging two regions rebuilds the lanes of one."""
        regions = Counter(self._locations.find_region(get_peer_cell(arc)) for arc in cell.arcs)
        return any(number is not None and count >= MIN_SUPPORT - 1 for number, count in regions.items())

    def _start_region(self, cell: Cell, now: float, is_tentative: bool = False) -> None:
        if self._scope.assignment.values[cell] and cell.arcs and self._scope.options.regions.size_limit:
            self._get_table().start_region(cell, now, is_tentative)

    def _may_run_min_conflicts(self, cell: Cell) -> bool:
        return (
            self._scope.context.is_cold
            and self._conflict_tick_counts[cell] < self._options.min_conflicts_tick_count
            and cell not in self._scope.adopted_values
        )

    def _may_join(self, cell: Cell, plan: Plan) -> bool:
        if plan.is_tentative and len(cell.arcs) < SPARSE_ARC_COUNT:
            return False
        return plan.is_dense or not self._is_deferred(cell)

    def _is_deferred(self, cell: Cell) -> bool:
        return self._is_deferring and len(cell.arcs) < SPARSE_ARC_COUNT

    def _update_deferral(self, now: float) -> None:
        """Among sparse cells a region saves round trips, but takes twice the CPU of backtracking.

        So on a busy CPU, backtracking keeps a change for as long as a region would before it counts as
        failed (journal/decisions/sparse-changes.md).
        """
        scope, load = self._scope, self._scope.context.load
        self._is_deferring = (
            self._may_defer
            and load is not None
            and load.is_cpu_busy
            and now < scope.started_at + scope.options.regions.failure_timeout_s
            and self._suspended_at == inf
        )
        if not self._is_deferring and self.list_regions():
            self._may_defer = False

    # Stepping

    def step(self, now: float) -> Suggestion:
        """Run the ticks that are due. Backtracking's step, `record_step` and `finish_step` follow."""
        self._update_deferral(now)
        is_tick = self._ticker.take_tick(now)
        values = self._step_regions(now) if self._table is not None else {}
        is_suspended = self._is_suspending(now)
        if is_suspended and is_tick and not values:
            values = self._repair_conflicts(self._conflicts.iterate_unclaimed_cells(), now)
        elif is_tick and not values:  # The conflicts are those of the candidate that `values` replaces.
            values = self._repair_conflicts(self._conflicts.list_displaced_cells(), now)
        return Suggestion(values, self._get_resume_time(is_suspended, now))

    def run_tick(self, now: float) -> None:
        """Run the regions' ticks without a step. Only a step takes the result of a region that has ended."""
        self._get_table().run_ticks(now)
        for region in self.list_regions():
            if region.plan.is_dense:
                self._resting_until = now + self._options.rest_s
            if region.is_over:
                self._scope.outbox.request_step(now)
            else:
                self._scope.outbox.request_tick(region.request_tick(now))

    def record_step(self, moved_cells: Iterable[Cell], contested_cells: Iterable[Cell]) -> None:
        """The candidate of `moved_cells` changed, and backtracking itself worked on `contested_cells`."""
        assignment = self._scope.assignment
        if self._suspended_at < inf and assignment.unchecked_cells:
            assignment.check_rules()
            for cell in [cell for cell in assignment.unchecked_cells if cell in self._scope.solved_cells]:
                assignment.unchecked_cells.update(dict.fromkeys(self._conflicts.list_yielding_cells(cell)))
        if self._table is not None:
            self._record_candidate_changes(
                other for cell in moved_cells for _, _, cells in cell.rules for other in cells
            )
            for region in filter(None, map(self._find_region, contested_cells)):
                region.is_contested = True

    def finish_step(self, now: float) -> Collection[Cell]:
        """Send what a new region has to, and request the next step.

        Return the cells with a conflict that counting should examine, since they have no dead ends.
        """
        if self._table is None and not (self._stall.is_stalled or self._locations.solved_neighbours):
            return ()
        outbox, options, regions = self._scope.outbox, self._options, self.list_regions()
        for region in regions:
            region.send_probes()
            outbox.request_tick(region.request_tick(now))
        outbox.output.is_batching |= any(region.plan.is_dense for region in regions)
        if not self._is_suspending(now):
            self._breakout.clear_waits()
            if self._suspended_at < inf:
                outbox.request_step(now)
            if self._conflicts.list_displaced_cells():
                outbox.request_step(self._ticker.request_tick(_DISPLACED_TICK_COUNT * options.tick_s, now))
            return ()
        cells = dict.fromkeys(self._conflicts.iterate_cells(self._scope.assignment.violated_arcs))
        if not all(map(self._find_region, cells)):
            tick_s = self._scope.options.breakout.tick_s if self._stall.has_diverged else options.tick_s
            interval_s = tick_s + options.lateness_factor * self._ticker.lateness_s
            outbox.request_step(self._ticker.request_tick(interval_s, now))
            outbox.output.is_batching = True
        if self._stall.has_many_conflicts(now):
            return ()
        return [cell for cell in cells if not (self.is_keeping(cell, now) or self._is_count_deferred(cell))]

    def _is_count_deferred(self, cell: Cell) -> bool:
        """In a global attempt all towns form their regions at once, and a busy CPU serves those first."""
        region = self._find_region(cell)
        return self._stall.is_overloaded and region is not None and region.plan.wave < _COUNTING_WAVE

    def is_keeping(self, cell: Cell, now: float) -> bool:
        """Return whether the candidate of `cell` is a cluster's result, which only a region may replace."""
        is_solved = cell in self._scope.solved_cells and self._find_region(cell) is None
        return is_solved and now < self._resting_until

    def _step_regions(self, now: float) -> Mapping[Cell, int]:
        """Return the values that regions hand over."""
        scope, table = self._scope, self._get_table()
        touched, scope.assignment.touched_cells = scope.assignment.touched_cells, {}
        self._record_candidate_changes(touched)
        table.run_ticks(now)
        adopted: dict[Cell, int] = {}
        counts, max_count = self._adoption_counts, self._options.max_adoption_count
        for region in table.remove_ended_regions():
            if region.result and all(counts[cell] < max_count for cell in region.result):
                counts.update(region.result.keys())
                scope.counters["adoption_count"] += 1
                adopted.update(region.result)
                scope.ignore_conflicts(now + 4 * max(self._options.tick_s, region.plan.tick_s))
        if adopted:
            scope.adopted_values.update(adopted)
            self._stall.reset(now)
        return adopted

    def _record_candidate_changes(self, cells: Iterable[Cell]) -> None:
        """A neighbour of each of `cells` has a new candidate value."""
        for cell in cells:
            if (region := self._find_region(cell)) is not None and cell in region.cells:
                region.lanes.record_candidate_change(cell)

    def _repair_conflicts(self, conflict_cells: Iterable[Cell], now: float) -> Mapping[Cell, int]:
        """Run min-conflicts on `conflict_cells`, or start a region where it has failed."""
        scope, counts, waits = self._scope, self._conflict_tick_counts, self._wait_tick_counts
        cells = dict.fromkeys(conflict_cells)
        if not cells or now < scope.ignore_conflicts_until:
            return {}
        if self._stall.has_many_conflicts(now):
            for cell in filterfalse(self._may_run_min_conflicts, cells):
                self._start_region(cell, now)
            scope.counters["min_conflicts_tick_count"] += 1
            return self._breakout.run_tick(filter(self._may_run_min_conflicts, cells))
        for cell in list(cells):
            if waits.get(cell):
                waits[cell] -= 1
                del cells[cell]
                continue
            counts[cell] += 1
            if not self._may_run_min_conflicts(cell):
                del cells[cell]
                self._start_region(cell, now)
        if not cells:
            return {}
        scope.counters["min_conflicts_tick_count"] += 1
        values = self._min_conflicts.run_tick(cells)
        # A hub's cell displaces a dozen neighbours, and would move again before all of them have answered.
        for cell, value in values.items():
            waits[cell] = max(0, sum(bool(arc.mask & value) for arc in cell.arcs) - _PROMPT_CONFLICT_COUNT)
        return values

    # The suspension of backtracking

    def _is_exclusive(self, plan: Plan) -> bool:
        """On a busy CPU, backtracking would delay the wave that finds a tentative region dense."""
        return plan.is_dense or (plan.is_tentative and self._stall.is_overloaded)

    def _is_suspending(self, now: float) -> bool:
        """Return whether a search here has this agent's conflicts, in place of backtracking."""
        regions, assignment = self.list_regions(), self._scope.assignment
        is_in_dense_region = any(
            self._is_exclusive(region.plan) or now < self._resting_until for region in regions
        )
        had_conflict = self._has_solved_conflict
        self._has_solved_conflict = self._conflicts.has_solved_conflict()
        # Backtracking would move the solved cell, and each such move causes more conflicts in its cluster.
        is_new_conflict = self._has_solved_conflict and not had_conflict
        if is_in_dense_region or is_new_conflict or self._conflicts.is_awaiting_region():
            self._resting_until = now + self._options.rest_s
        if now < self._resting_until:
            return bool(
                regions
                or self._has_solved_conflict
                or assignment.violated_arcs
                or not assignment.unchecked_cells
                or now < self._scope.ignore_conflicts_until
            )
        return self._stall.is_stalled and any(
            map(self._may_run_min_conflicts, self._conflicts.iterate_unclaimed_cells())
        )

    def _get_resume_time(self, is_suspended: bool, now: float) -> float:
        """Return when backtracking may decide next. One decision interrupts a long suspension."""
        settled_at = self._scope.ignore_conflicts_until
        if not is_suspended:
            self._suspended_at = inf
            return settled_at
        self._suspended_at = min(self._suspended_at, now)
        factor = _SOLVED_SUSPENSION_FACTOR if self._has_solved_conflict else 1
        turn_at = self._suspended_at + factor * self._options.max_suspension_s
        if now < turn_at:
            return max(settled_at, min(turn_at, self._resting_until if now < self._resting_until else inf))
        if now >= settled_at:
            self._suspended_at = now
        return settled_at
