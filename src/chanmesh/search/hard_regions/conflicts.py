"""Which end of a conflict in the candidate has to move, once regions and their results are near it.

A member's candidate is about to be replaced, so nobody moves away from it. A cell that a cluster has solved
leaves a conflict to the other end, which is *displaced*, because each move of a solved cell causes more
conflicts in its cluster. Between two solved cells, either end starts a repair.
"""

from collections.abc import Iterable, Iterator
from itertools import dropwhile

from chanmesh.search.hard_regions.regions.locations import CellLocations, get_peer_cell
from chanmesh.search.problem import Arc, Cell
from chanmesh.search.scope import AttemptScope


class Conflicts:
    __slots__ = ("_locations", "_scope")

    def __init__(self, scope: AttemptScope, locations: CellLocations) -> None:
        self._scope = scope
        self._locations = locations

    def is_peer_solved(self, arc: Arc) -> bool:
        return get_peer_cell(arc) in self._locations.solved_neighbours

    def _is_peer_member(self, arc: Arc) -> bool:
        return self._locations.find_plan(get_peer_cell(arc)) is not None

    def _list_solved_arcs(self) -> list[Arc]:
        solved_cells, arcs = self._scope.solved_cells, self._scope.assignment.violated_arcs
        return [arc for arc in arcs if arc.cell in solved_cells] if solved_cells else []

    def has_solved_conflict(self) -> bool:
        """Return whether an own solved cell violates a constraint or a rule."""
        solved_cells, assignment = self._scope.solved_cells, self._scope.assignment
        return bool(self._list_solved_arcs()) or any(
            any(cell.iterate_violated_rules(assignment.channels.get))
            for cell in assignment.unchecked_cells
            if cell in solved_cells
        )

    def is_awaiting_region(self) -> bool:
        """Return whether a solved cell conflicts with a member of a region, which will repair that."""
        return any(map(self._is_peer_member, self._list_solved_arcs()))

    def iterate_cells(self, violated_arcs: Iterable[Arc]) -> Iterator[Cell]:
        """Yield the cell of each of `violated_arcs`, and each cell that may violate a rule."""
        assignment = self._scope.assignment
        yield from (arc.cell for arc in violated_arcs)
        yield from (cell for cell in assignment.unchecked_cells if assignment.values[cell])

    def iterate_unclaimed_cells(self) -> Iterator[Cell]:
        """Yield the cells that are in no region, and have a conflict which is not left to its other end."""
        solved_cells = self._scope.solved_cells
        arcs = (
            arc
            for arc in self._scope.assignment.violated_arcs
            if not self._is_peer_member(arc) and (arc.cell not in solved_cells or self.is_peer_solved(arc))
        )
        return (cell for cell in self.iterate_cells(arcs) if not self._is_claimed(cell))

    def _is_claimed(self, cell: Cell) -> bool:
        """Return whether `cell` is a member, or is solved and leaves a violated rule to another cell."""
        scope = self._scope
        is_waiting = cell in scope.solved_cells and cell in scope.assignment.unchecked_cells
        others = (each for _, _, cells in cell.rules for each in cells) if is_waiting else ()
        is_in_region = any(each in self._locations.own_regions for each in (cell, *others))
        return is_in_region or (is_waiting and bool(self.list_yielding_cells(cell)))

    def list_yielding_cells(self, solved_cell: Cell) -> list[Cell]:
        """Return the cells in the violated rules of `solved_cell` that have no result, or an older one."""
        scope = self._scope
        rules = solved_cell.iterate_violated_rules(scope.assignment.channels.get)
        if not (others := [cell for cells in rules for cell in cells if cell.arcs]):
            return []
        later_cells = set(dropwhile(lambda each: each is not solved_cell, scope.solved_cells))
        return [cell for cell in others if cell not in later_cells]

    def list_displaced_cells(self) -> list[Cell]:
        """Return the cells without a region that conflict with the result of a cluster which has ended."""
        locations = self._locations
        return [
            arc.cell
            for arc in (self._scope.assignment.violated_arcs if locations.solved_neighbours else ())
            if self.is_peer_solved(arc)
            and not (self._is_peer_member(arc) or arc.cell in locations.own_regions)
        ]
