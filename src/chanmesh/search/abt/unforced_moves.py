"""The moves that no higher agent forces. They save retunings, and are finitely many in an attempt.

In a change, the operator that causes a conflict moves first, whatever the priorities. That is the initiator,
except under a constraint that it has only accepted, where it is the declarer. Each tries once to end the
conflict with its own cells alone, at any `retune_cost`. Then the priorities decide.
"""

from collections.abc import Callable, Iterable, Mapping, Set

from chanmesh.search.local_solver.ejection_chain import Repair
from chanmesh.search.local_solver.restrictions import Reason, Restrictions
from chanmesh.search.priority import UNKNOWN_PRIORITY, get_generation
from chanmesh.search.problem import Arc, Cell
from chanmesh.search.scope import AttemptScope


def _is_awaiting_declarer(scope: AttemptScope, arc: Arc) -> bool:
    """Return whether `arc` is the constraint of a peer that can move, on a cell that has not moved."""
    return not (arc.is_own or arc.peer in scope.offline_peers) and bool(
        scope.assignment.values[arc.cell] & arc.cell.initial_value
    )


def _is_forced_by_chain(scope: AttemptScope, cell: Cell) -> bool:
    """Return whether a member of a long chain excludes the initial channel. Restoring it reverses that."""
    return any(
        arc.mask & cell.initial_value and get_generation(scope.get_priority(arc.peer)).number > 1
        for arc in cell.arcs
    )


class UnforcedMoves:
    __slots__ = ("_optional_move_arcs", "_restoration_counts", "_scope", "_yielded_arcs")

    def __init__(self, scope: AttemptScope) -> None:
        self._scope = scope
        self._yielded_arcs: set[Arc] = set()
        self._optional_move_arcs: set[Arc] = set()
        self._restoration_counts: dict[Cell, int] = {}

    def absorb_own_change(self, conflicts: list[tuple[Cell, ...]]) -> Repair | None:
        """Return a repair of `conflicts` and those of an own change, as a local what-if promises."""
        arcs = self._scope.assignment.changed_arcs
        if any(self._scope.get_priority(arc.peer) != UNKNOWN_PRIORITY for arc in arcs):
            return None
        accepted: set[Reason] = {arc for arc in arcs if _is_awaiting_declarer(self._scope, arc)}
        return self._repair_alone(conflicts + [(arc.cell,) for arc in arcs if arc not in accepted], accepted)

    def yield_as_declarer(self, arc: Arc) -> Mapping[Cell, int]:
        """Return values that satisfy `arc`, if it is own and violated, and its cells have not moved."""
        if (
            arc.is_own
            and arc.mask & self._scope.assignment.values[arc.cell] & arc.cell.initial_value
            and arc not in self._yielded_arcs
            and not self._scope.context.has_peer_moved(arc.peer.name, arc.peer_cell, arc.peer_channel)
        ):
            self._yielded_arcs.add(arc)
            if repair := self._repair_alone([(arc.cell,)], set()):
                return repair.values
        return {}

    def _repair_alone(self, conflicts: list[tuple[Cell, ...]], ignored: Set[Reason]) -> Repair | None:
        """Return a repair of `conflicts` that violates no arc outside `ignored` anew, or None."""
        if not conflicts:
            return None
        repair = Repair(Restrictions(self._scope.assignment, (), -1, ignored))
        return repair if repair.repair_conflicts(conflicts) else None

    def list_optional_moves(self) -> list[Cell]:
        """Return the cells that may end a new conflict with a lower agent, if that is cheaper for both.

        A conflict with a peer of unknown priority comes from this agent's own change, and a new cell among
        established ones moves without a retuning.
        """
        scope, cells = self._scope, {}
        for arc in scope.assignment.changed_arcs if scope.preferred or not scope.context.is_cold else ():
            if _is_awaiting_declarer(scope, arc) and not scope.context.is_cold:
                continue
            is_cheap = scope.get_priority(arc.peer) == UNKNOWN_PRIORITY or not arc.cell.initial_value
            if is_cheap and scope.ranks[arc.peer] < scope.rank and arc not in self._optional_move_arcs:
                self._optional_move_arcs.add(arc)
                cells[arc.cell] = True
        return list(cells)

    def restore_cells(self, build_restrictions: Callable[[], Restrictions]) -> Mapping[Cell, int]:
        """Return values that undo the retunings that nothing forces any more."""
        scope, counts, repair = self._scope, self._restoration_counts, None
        for cell, value in scope.assignment.values.items():
            if (
                cell.initial_value & ~value
                and counts.get(cell, 0) < scope.options.max_restorations
                and not _is_forced_by_chain(scope, cell)
            ):
                repair = repair or Repair(build_restrictions())
                if repair.restore_cell(cell):
                    counts[cell] = counts.get(cell, 0) + 1
        return {} if repair is None else repair.values

    def end_restorations(self, cells: Iterable[Cell]) -> None:
        self._restoration_counts.update(dict.fromkeys(cells, self._scope.options.max_restorations))
