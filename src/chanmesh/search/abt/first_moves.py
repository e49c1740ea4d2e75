"""Who moves first in a change, whatever the priorities: the operator that causes a conflict.

That is the initiator, except under a constraint that it has only accepted, where it is the declarer. Each
tries once to end the conflict with its own cells alone, at any `retune_cost`. Then the priorities decide.
That is at most one more unforced move for each arc, so backtracking stays complete.
"""

from collections.abc import Set

from chanmesh.search.local_solver.ejection_chain import Repair
from chanmesh.search.local_solver.restrictions import Reason, Restrictions
from chanmesh.search.problem import Arc, Cell
from chanmesh.search.scope import AttemptScope


def is_awaiting_declarer(arc: Arc) -> bool:
    """Return whether `arc` is the constraint of a peer that can move, on a cell that has not moved."""
    return not (arc.is_own or arc.peer.is_offline) and bool(arc.cell.value & arc.cell.initial_value)


def is_newly_accepted(arc: Arc, scope: AttemptScope) -> bool:
    """Return whether the violated `arc` is an own constraint, and neither of its cells has moved."""
    return (
        arc.is_own
        and bool(arc.cell.value & arc.cell.initial_value)
        and not scope.context.has_peer_moved(arc.peer.name, arc.peer_cell, arc.peer_channel)
    )


def repair_alone(
    scope: AttemptScope, conflicts: list[tuple[Cell, ...]], ignored: Set[Reason]
) -> dict[Cell, int]:
    """Return values that end `conflicts` and violate no arc outside `ignored` anew, or none."""
    if not conflicts:
        return {}
    repair = Repair(scope.problem, Restrictions(scope.get_bit_index(), (), -1, ignored))
    return repair.values if repair.repair_conflicts(conflicts) else {}
