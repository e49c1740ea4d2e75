"""Which region has, and which cluster has solved, each own cell and each neighbour.

It needs no NumPy, which most neighbours of a region never import.
"""

from fractions import Fraction
from typing import TYPE_CHECKING

from chanmesh.search.hard_regions.local_search.edges import CellId
from chanmesh.search.problem import Arc, Cell, Peer
from chanmesh.search.scope import AttemptScope
from chanmesh.wire.search.regions import Phase, Plan, Probe

if TYPE_CHECKING:
    from chanmesh.search.hard_regions.regions.region import Region


class CellLocations:
    """A member sends a probe to all its neighbours when it joins, when it leaves and when its region ends."""

    __slots__ = ("_plans", "_scope", "failure_counts", "own_regions", "result_sizes", "solved_neighbours")

    def __init__(self, scope: AttemptScope) -> None:
        self.own_regions: dict[Cell, Region] = {}
        self.solved_neighbours: dict[CellId, int] = {}
        """The cells of other operators that have taken the result of a cluster, with its `Plan.cluster`."""
        self.failure_counts: dict[Cell, dict[CellId, Fraction]] = {}
        """By solved own cell and neighbour: the repairs whose result has violated their edge.

        A large repair counts as a fraction of one.
        """
        self.result_sizes: dict[Cell, int] = {}
        """By solved own cell: the cell count of the largest cluster whose result it has taken."""
        self._scope = scope
        self._plans: dict[str, dict[str, Plan]] = {}
        """By operator and cell name: the plan of the last probe."""

    def record_probe(self, sender: Peer, probe: Probe) -> None:
        previous = self._plans.pop(sender.name, {})
        plans = {name: plan for name, plan in previous.items() if plan.region != probe.region}
        names = [arc.peer_cell for arc in sender.arcs if arc.peer_cell in probe.cells]
        if probe.plan.phase < Phase.ADOPT:
            plans |= dict.fromkeys(names, probe.plan)
        elif probe.plan.phase is Phase.ADOPT and probe.plan.is_cluster:
            self.solved_neighbours.update({(sender.name, name): probe.plan.cluster for name in names})
        if plans:
            self._plans[sender.name] = plans

    def remove_peer(self, peer: Peer) -> None:
        """Forget the regions of `peer`. Its solved cells keep their channels, so they stay recorded."""
        self._plans.pop(peer.name, None)

    def get_cluster(self, cell: CellId) -> int:
        """Return the `Plan.cluster` whose result `cell` has taken, or 0."""
        scope = self._scope
        if cell[0] == scope.operator:
            return scope.solved_cells.get(scope.problem.cells[cell[1]], 0)
        return self.solved_neighbours.get(cell, 0)

    def find_plan(self, cell: CellId) -> Plan | None:
        """Return the last known plan of the region that has `cell`."""
        operator, name = cell
        if operator != self._scope.operator:
            plans = self._plans.get(operator)
            return plans.get(name) if plans else None
        region = self.own_regions.get(self._scope.problem.cells[name])
        return None if region is None or region.is_over else region.plan

    def find_region(self, cell: CellId) -> int | None:
        """Return the number of the region that has `cell`."""
        plan = self.find_plan(cell)
        return None if plan is None else plan.region


def get_peer_cell(arc: Arc) -> CellId:
    return arc.peer.name, arc.peer_cell
