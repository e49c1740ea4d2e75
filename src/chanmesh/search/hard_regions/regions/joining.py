"""Which cells a probe asks to join a region. It needs no NumPy, which most neighbours never import."""

from random import Random

from chanmesh.search.problem import Cell, Peer
from chanmesh.search.scope import AttemptScope
from chanmesh.wire.search.regions import Probe


def list_joining_cells(scope: AttemptScope, sender: Peer, probe: Probe, random: Random) -> list[Cell]:
    """Return the invited cells, and the members' neighbours that have left their start values.

    The lanes start from those values, so that they retune nothing that only backtracking's thrashing did.
    """
    values = scope.assignment.values
    cells = {
        arc.cell: None
        for arc in sender.arcs
        if arc.peer_cell in probe.cells
        and (arc.cell.name in probe.invited_cells or values[arc.cell] != scope.get_start_value(arc.cell))
    }
    return [cell for cell in cells if cell.name in probe.invited_cells or random.random() < probe.plan.growth]
