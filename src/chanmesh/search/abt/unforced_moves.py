"""The moves that no higher agent forces. They save retunings, and are finitely many in an attempt.

In a change, the operator that causes a conflict moves first, whatever the priorities. That is the initiator,
except under a constraint that it has only accepted, where it is the declarer, and then the acceptor.
Each tries once to end the conflict with its own cells alone, at any `retune_cost`.
Then the priorities decide.
An agent that regains a lost state first tries to keep the channels that its neighbours have returned.
"""

from collections.abc import Callable, Iterable, Mapping, Sequence, Set

from chanmesh.search.local_solver.ejection_chain import Repair
from chanmesh.search.local_solver.restrictions import Reason, Restrictions
from chanmesh.search.priority import UNKNOWN_PRIORITY, get_generation
from chanmesh.search.problem import Arc, Cell
from chanmesh.search.scope import AttemptScope

MAX_SOLVER_CALL_COUNT = 64
"""The slices of the local solver that the unforced moves of one attempt may use."""


def is_awaiting_declarer(scope: AttemptScope, arc: Arc) -> bool:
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
    __slots__ = (
        "_accepted_arcs",
        "_optional_move_arcs",
        "_restoration_counts",
        "_scope",
        "_solver_call_count",
        "_yielded_arcs",
    )

    def __init__(self, scope: AttemptScope) -> None:
        self._scope = scope
        self._solver_call_count = 0
        self._accepted_arcs: list[Arc] = []
        """The arcs that the first decision left to their declarers, and that were not tried since."""
        self._yielded_arcs: set[Arc] = set()
        self._optional_move_arcs: set[Arc] = set()
        self._restoration_counts: dict[Cell, int] = {}

    def absorb_own_change(self, conflicts: list[tuple[Cell, ...]], is_resumed: bool) -> Repair | None:
        """Return a repair of `conflicts` and those of an own change, as a local what-if promises."""
        arcs, copied = self._scope.assignment.changed_arcs, self._scope.context.copied_cells
        if copied:
            violated = {arc.cell for arc in self._scope.assignment.violated_arcs}
            pinned = [
                cell
                for cell, value in self._scope.assignment.values.items()
                if cell.name in copied and value & cell.initial_value and cell not in violated
            ]
            if repair := self._repair_alone(conflicts, set(), pinned):
                return repair
        if not is_resumed and any(self._scope.get_priority(arc.peer) != UNKNOWN_PRIORITY for arc in arcs):
            return None
        accepted: set[Reason] = {arc for arc in arcs if is_awaiting_declarer(self._scope, arc)}
        self._accepted_arcs = [arc for arc in arcs if arc in accepted]
        return self._repair_alone(conflicts + [(arc.cell,) for arc in arcs if arc not in accepted], accepted)

    def yield_as_acceptor(self) -> Repair | None:
        """Return a repair of the accepted arcs that are still violated after their declarers' decisions."""
        scope, values = self._scope, self._scope.assignment.values
        violated = [
            arc
            for arc in self._accepted_arcs
            if arc in scope.assignment.violated_arcs and values[arc.cell] & arc.cell.initial_value
        ]
        self._accepted_arcs = violated
        pending = [arc for arc in violated if scope.get_priority(arc.peer) == UNKNOWN_PRIORITY]
        ignored: set[Reason] = set(pending)
        repair = self._repair_alone([(arc.cell,) for arc in violated if arc not in ignored], ignored)
        if repair is None or not repair.remaining_conflicts:
            self._accepted_arcs = pending
        return repair

    def must_yield(self, arc: Arc) -> bool:
        return bool(
            arc.is_own
            and arc.mask & self._scope.assignment.values[arc.cell] & arc.cell.initial_value
            and arc not in self._yielded_arcs
            and not self._scope.context.has_peer_moved(arc.peer.name, arc.peer_cell, arc.peer_channel)
        )

    def yield_as_declarer(self, arc: Arc) -> Repair | None:
        """Return a repair of `arc`, if it is own and violated, and its cells have not moved."""
        if self.must_yield(arc):
            repair = self._repair_alone([(arc.cell,)], set())
            if repair is not None and not repair.remaining_conflicts:
                repair = self._extend_repair(arc.cell, repair)
            if repair is None or not repair.remaining_conflicts:
                self._yielded_arcs.add(arc)
            return repair
        return None

    def _list_unrepaired_cells(self, repair: Repair) -> list[Cell]:
        """Return the cells that `repair` moves to a value that still violates a declared arc."""
        values = self._scope.assignment.values
        return [
            cell
            for cell, value in repair.values.items()
            if value != values[cell] and any(arc.mask & value and self.must_yield(arc) for arc in cell.arcs)
        ]

    def _extend_repair(self, first: Cell, repair: Repair) -> Repair:
        """Extend the `repair` of `first` to its unrepaired cells: all at once, or else one by one."""
        if not self._list_unrepaired_cells(repair):
            return repair
        arcs = filter(self.must_yield, self._scope.assignment.changed_arcs)
        joint = self._repair_alone([(arc.cell,) for arc in arcs], set())
        if joint is not None and not joint.remaining_conflicts:
            return joint
        repaired, tried = [first], {first}
        while len(tried) < MAX_SOLVER_CALL_COUNT and (
            cells := [cell for cell in self._list_unrepaired_cells(repair) if cell not in tried]
        ):
            tried.add(cells[0])
            joint = self._repair_alone([(cell,) for cell in (*repaired, cells[0])], set())
            if joint is not None and not joint.remaining_conflicts:
                repair = joint
                repaired.append(cells[0])
        return repair

    def _repair_alone(
        self, conflicts: list[tuple[Cell, ...]], ignored: Set[Reason], pinned: Sequence[Cell] = ()
    ) -> Repair | None:
        """Return a repair of `conflicts` that keeps `pinned` and violates no arc outside `ignored` anew."""
        if not conflicts:
            return None
        scope, repair = self._scope, self._create_repair(ignored, pinned)
        if repair.repair_conflicts(conflicts):
            return repair
        cells = {cell for each in conflicts for cell in each}
        if self._solver_call_count >= MAX_SOLVER_CALL_COUNT or any(
            repair.restrictions.get_cell(cell).blocked == cell.full_mask for cell in cells
        ):
            return None
        self._solver_call_count += 1
        if scope.solver is not None and scope.solver.is_exhausted:
            repair.remaining_conflicts = conflicts
            return repair
        scope.counters["solver_call_count"] += 1
        unrelated = {arc for arc in scope.assignment.violated_arcs if arc.cell not in cells}
        repair = self._create_repair(ignored | unrelated, pinned)
        outcome = scope.get_solver().solve(repair.restrictions, repair.values)
        if isinstance(outcome, dict):
            repair.improve_model(outcome)
        elif outcome is None:
            repair.remaining_conflicts = conflicts
        else:
            return None
        return repair

    def _create_repair(self, ignored: Set[Reason], pinned: Sequence[Cell]) -> Repair:
        restrictions = Restrictions(self._scope.assignment, (), -1, ignored)
        for cell in pinned:
            restrictions.pin_cell(cell)
        return Repair(restrictions)

    def list_optional_moves(self) -> list[Cell]:
        """Return the cells that may end a new conflict with a lower agent, if that is cheaper for both.

        A conflict with a peer of unknown priority comes from this agent's own change, and a new cell among
        established ones moves without a retuning.
        """
        scope, cells = self._scope, {}
        for arc in scope.assignment.changed_arcs if scope.preferred or not scope.context.is_cold else ():
            if is_awaiting_declarer(scope, arc) and not scope.context.is_cold:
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
