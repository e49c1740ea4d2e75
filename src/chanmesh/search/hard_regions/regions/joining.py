"""Which cells a probe asks to join a region. It needs no NumPy, which most neighbours never import."""

from random import Random

from chanmesh.search.hard_regions.regions.locations import CellLocations, get_peer_cell
from chanmesh.search.options import SPARSE_ARC_COUNT
from chanmesh.search.problem import Cell, Peer
from chanmesh.search.scope import AttemptScope
from chanmesh.wire.search.regions import Plan, Probe

MIN_SUPPORT = 3
"""The support with which any cell joins. With 2, a region crossed the 8 constraints between two towns."""
_LOCAL_REPAIR_CELL_COUNT = 8
"""A repair that reaches this size mostly needs its whole town, which invitations gather in ten waves."""


def list_joining_cells(
    scope: AttemptScope, locations: CellLocations, sender: Peer, probe: Probe, random: Random
) -> list[Cell]:
    """Return the invited cells, and the members' neighbours whose candidate is not worth keeping.

    The lanes start from the start values, so that they retune nothing that only backtracking's thrashing did.
    """
    plan = probe.plan
    neighbours = {arc.cell: None for arc in sender.arcs if arc.peer_cell in probe.cells}
    return [
        cell
        for cell in neighbours
        if cell.name in probe.invited_cells
        or (_joins_uninvited(scope, locations, cell, plan) and random.random() < plan.growth)
    ]


def _joins_uninvited(scope: AttemptScope, locations: CellLocations, cell: Cell, plan: Plan) -> bool:
    is_in_repaired_town = (
        scope.solved_cells.get(cell) == plan.cluster
        and plan.cell_count >= _LOCAL_REPAIR_CELL_COUNT
        and scope.context.has_many_towns
    )
    is_moved = scope.assignment.values[cell] != scope.get_start_value(cell)
    return is_moved or is_in_repaired_town or _is_in_new_town(scope, locations, cell, plan)


def _is_in_new_town(scope: AttemptScope, locations: CellLocations, cell: Cell, plan: Plan) -> bool:
    """Return whether the region of `plan` surrounds `cell`, to which no search has given a channel yet.

    Such a cell needs no invitation, which would take several ticks while its backtracking thrashes.
    """
    return (
        (plan.is_tentative or plan.is_cluster)
        and scope.context.is_cold
        and len(cell.arcs) >= SPARSE_ARC_COUNT
        and not (cell.initial_value or cell in scope.adopted_values or cell in locations.own_regions)
        and sum(locations.find_region(get_peer_cell(arc)) == plan.region for arc in cell.arcs) >= MIN_SUPPORT
    )
