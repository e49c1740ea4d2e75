"""What one agent's members do about the frozen cells around a region, so that none can keep it unsolved.

The weights of an unsatisfiable set of edges keep rising, and the threshold falls with the region's age. So
each such set that has a frozen edge gets a *heavy* one, whose cells the member invites. If they do not join a
cluster, the edge becomes *soft*: violating it has a cost that only falls, and a lane that violates only soft
edges is a result. The cells outside then repair those edges.

That makes two linked towns take turns. One of them may have a single solution, which it finds only if no
arbitrary choice of the other binds it. After `_MAX_FAILURE_COUNT` failed repairs, an edge binds,
and its cells are *needed*: they join without support, and need the rest of their result in turn. So the turns
are finite, and a contradiction that spans two clusters ends up in one region.
"""

from collections import Counter, defaultdict
from collections.abc import Mapping
from dataclasses import dataclass, field
from fractions import Fraction

from chanmesh.search.hard_regions.local_search.edges import CellId, LaneEdge
from chanmesh.search.hard_regions.local_search.population import Population
from chanmesh.search.hard_regions.regions.locations import CellLocations, get_peer_cell
from chanmesh.search.problem import Arc, Cell
from chanmesh.search.scope import AttemptScope
from chanmesh.wire.search.regions import Plan, Reach

_INVITATION_WAVE_COUNT = 2
"""The waves in which a heavy edge's cells are invited before the edge becomes soft."""
_HUB_EDGE_COUNT = 48
"""A member of a growing town has fewer frozen edges."""
_SOFT_WEIGHT = 12.0
"""Of an edge to a cell that has a channel to keep. 4 to 30 differ by less than two seeds do."""
_FIRM_WEIGHT = 100.0
"""An edge to a solved cell has this weight at first. The weights inside a town pass `_SOFT_WEIGHT`
within two waves, long before a repair succeeds (journal/decisions/linked-towns.md)."""
_CELLS_PER_FIRM_WAVE = 3
"""A region keeps `_FIRM_WEIGHT` for one wave for this many cells. Most towns are repaired by then."""
_MAX_FAILURE_COUNT = 2
"""When each repair counted, and not only a failed one, five of seven linked towns ended in one region."""
_CELLS_PER_FAILURE = 60
"""A region needs one more failed repair for this many cells, because large ones merge in a cascade."""


@dataclass(slots=True)
class _MemberEdges:
    """The state of one member's frozen edges, by edge index."""

    refused: dict[int, int] = field(default_factory=dict)
    """The edges whose cells did not join, each with the waves for which it has had a cost."""
    heavy_wave_counts: Counter[int] = field(default_factory=Counter)
    """The waves since each edge became heavy."""


class Boundary:
    def __init__(self, scope: AttemptScope, lanes: Population, locations: CellLocations) -> None:
        self.invited_cells: list[CellId] = []
        """The cells on the heavy and refused edges of this wave, until the next tick invites them."""
        self.needed_cells: set[CellId] = set()
        self.merged_cells: set[Cell] = set()
        """The members that have joined as needed cells."""
        self._scope = scope
        self._lanes = lanes
        self._locations = locations
        self._members: dict[Cell, _MemberEdges] = defaultdict(_MemberEdges)

    def reset_cell(self, cell: Cell) -> None:
        """`cell` has left the region, or its edges have new indices."""
        self._members.pop(cell, None)
        if self.invited_cells:  # An edit may have removed one of them, or its operator's link.
            members = self._lanes.cells.values()
            neighbours = {each for member in members for edge in member.edges for each in edge.neighbours}
            self.invited_cells = [each for each in self.invited_cells if each in neighbours]

    def enter_wave(self, plan: Plan) -> None:
        assignment = self._scope.assignment
        conflict_cells: set[Cell] = set()
        if plan.reach >= Reach.BLOCKERS:
            conflict_cells = {*(arc.cell for arc in assignment.violated_arcs), *assignment.unchecked_cells}
        self.invited_cells, self.needed_cells = [], set()
        for cell, member in self._lanes.cells.items():
            self._lanes.set_blocker_limit(cell, cell not in conflict_cells)
            if member.frozen_edges or self._members[cell].refused:
                self._update_member(cell, plan)

    def _update_member(self, cell: Cell, plan: Plan) -> None:
        member, state = self._lanes.cells[cell], self._members[cell]
        edges, frozen = member.edges, member.frozen_edges
        pending = {index for index in frozen if self._is_pending(edges[index], plan)}
        binding = {index for index in frozen if self._is_binding(cell, edges[index], plan)}
        merging = {index for index in binding if self._is_merging(cell, edges[index])}
        softenable = (frozen if plan.is_cluster else pending) - binding
        counts = state.heavy_wave_counts
        counts.update({*counts, *pending, *merging, *self._list_heavy_edges(cell, plan)})
        counts = state.heavy_wave_counts = Counter({each: counts[each] for each in counts if each in frozen})
        refused = state.refused.keys() | {
            index for index, count in counts.items() if count > _INVITATION_WAVE_COUNT
        }
        # A hub's cell would bring in hundreds of cells, and its edges become heavy one channel at a time.
        unclaimed = {index for index in softenable - pending if not self._is_solved(edges[index])}
        is_hub_cell = 2 * len(unclaimed) > len(edges)
        is_arbitrary = len(unclaimed) >= _HUB_EDGE_COUNT and not self._has_channel(cell)
        if is_hub_cell and (is_arbitrary or not refused.isdisjoint(unclaimed)):
            refused |= unclaimed
        refused &= softenable
        self._scope.counters["soft_edge_count"] += len(refused - state.refused.keys())
        weights = {
            index: self._compute_soft_weight(cell, edges[index], index in pending) for index in refused
        }
        ages = state.refused = {
            index: state.refused.get(index, 0) + bool(weights[index]) for index in refused
        }
        for index in counts.keys() - (unclaimed if is_hub_cell else set()):
            self.invited_cells += edges[index].neighbours
            if index in binding:
                self.needed_cells.update(edges[index].neighbours)
        half_life = self._scope.options.regions.weight_half_life
        for index, age in ages.items():
            is_firm = _CELLS_PER_FIRM_WAVE * age < self._get_town_size(cell, plan) and self._is_solved(
                edges[index]
            )
            weights[index] = _FIRM_WEIGHT if is_firm else weights[index] * 0.5 ** (age // half_life)
        self._lanes.set_soft_edges(cell, weights)

    def record_result(self, result: Mapping[Cell, int], plan: Plan) -> None:
        """Count the soft edges that `result` violates at the cells which had a result before.

        A cell that is in its first search has an arbitrary channel, which no repair avoids.
        """
        for cell in filter(self._scope.solved_cells.__contains__, result):
            edges = self._lanes.cells[cell].edges
            for edge in (edges[index] for index in self._members[cell].refused):
                is_arbitrary = self._is_pending(edge, plan) and not self._is_solved(edge)
                if not is_arbitrary and self._is_violated(cell, edge, result):
                    counts = self._locations.failure_counts.setdefault(cell, defaultdict(Fraction))
                    for neighbour in edge.neighbours:
                        counts[neighbour] += Fraction(
                            1, 1 + self._get_town_size(cell, plan) // _CELLS_PER_FAILURE
                        )
        self._locations.result_sizes.update({cell: self._get_town_size(cell, plan) for cell in result})

    def _get_town_size(self, cell: Cell, plan: Plan) -> int:
        """A repair starts with one cell, and would otherwise give up and count as a small town's failure."""
        return max(plan.cell_count, self._locations.result_sizes.get(cell, 0))

    def is_arbitrary(self, arc: Arc, plan: Plan) -> bool:
        """Return whether `arc` joins a solved cell to a cell in another cluster's first search.

        Its conflict must not keep a repair going whose own conflicts the other ends have removed.
        """
        neighbour = get_peer_cell(arc)
        owner = self._locations.find_plan(neighbour) if arc.cell in self._scope.solved_cells else None
        is_in_other_cluster = owner is not None and owner.is_cluster and owner.cluster != plan.cluster
        return is_in_other_cluster and not self._locations.get_cluster(neighbour)

    def _is_violated(self, cell: Cell, edge: LaneEdge, result: Mapping[Cell, int]) -> bool:
        """Return whether `edge` is violated by `result`, and by the candidate for all other cells."""
        mask = edge.compute_mask(cell, [self._read_channel(each, result) for each in edge.neighbours])
        return bool(mask & (result.get(cell) or self._scope.assignment.values[cell]))

    def _read_channel(self, neighbour: CellId, result: Mapping[Cell, int]) -> int | None:
        (operator, name), scope = neighbour, self._scope
        if operator != scope.operator:
            return (scope.problem.peers[operator].view or {}).get(name)
        cell = scope.problem.cells[name]
        return cell.get_channel(result.get(cell) or scope.assignment.values[cell])

    def _is_pending(self, edge: LaneEdge, plan: Plan) -> bool:
        """Return whether `edge` has a member of another region, and one of the two regions is a cluster."""
        return any(owner.cluster != plan.cluster for owner in self._list_owners(edge, plan.region))

    def _list_owners(self, edge: LaneEdge, region: int) -> list[Plan]:
        """Return the plans of the regions other than `region` that have a cell of `edge`."""
        plans = filter(None, map(self._locations.find_plan, edge.neighbours))
        return [each for each in plans if each.region != region]

    def _is_solved(self, edge: LaneEdge) -> bool:
        return any(map(self._locations.get_cluster, edge.neighbours))

    def _is_merging(self, cell: Cell, edge: LaneEdge) -> bool:
        """Return whether `cell` was needed, and `edge` leads to a cell of the same result."""
        cluster = self._scope.solved_cells.get(cell) if cell in self.merged_cells else None
        return cluster is not None and cluster in map(self._locations.get_cluster, edge.neighbours)

    def _is_binding(self, cell: Cell, edge: LaneEdge, plan: Plan) -> bool:
        if any(operator in self._scope.context.offline for operator, _ in edge.neighbours):
            return True
        owners = self._list_owners(edge, plan.region)
        if any(owner.rank > plan.rank for owner in owners):
            return False  # That region keeps its cell, so a hard edge might leave this one unsatisfiable.
        if self._is_merging(cell, edge):
            return True
        counts = self._locations.failure_counts.get(cell)
        count = max((counts.get(each, 0) for each in edge.neighbours), default=0) if counts else 0
        # If the edge is still violated after an own failure and its other end is idle, that has failed too.
        return count + (not owners and self._is_violated(cell, edge, {})) >= _MAX_FAILURE_COUNT

    def _has_channel(self, cell: Cell) -> bool:
        """Return whether `cell` has a channel to keep, and so probably its neighbours too."""
        return bool(cell.initial_value) or cell in self._scope.solved_cells or not self._scope.context.is_cold

    def _compute_soft_weight(self, cell: Cell, edge: LaneEdge, is_pending: bool) -> float:
        """Return 0 if the neighbour's channel is arbitrary, or is about to be replaced for the first time."""
        return _SOFT_WEIGHT * (self._is_solved(edge) or (self._has_channel(cell) and not is_pending))

    def _list_heavy_edges(self, cell: Cell, plan: Plan) -> list[int]:
        """A full region invites no cell, so it cannot learn which ones refuse."""
        if not plan.growth:
            return []
        options = self._scope.options.regions
        weight = options.cluster_heavy_weight if plan.is_cluster else options.heavy_weight
        weight *= 0.5 ** (plan.wave / options.weight_half_life)
        return self._lanes.list_heavy_edges(cell, 1 + weight)
