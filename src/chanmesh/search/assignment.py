"""One attempt's values for an agent's cells, their conflicts, and the ranks that decide who ends each.

It starts from the problem's initial values and their known conflicts, so creating it costs the agent's cells
and not its constraints. It never writes to the problem, and is dropped with its attempt.
"""

from collections.abc import Iterable, Mapping

from chanmesh.search.options import MAX_CACHE_SIZE
from chanmesh.search.problem import Arc, Cell, Clause, LocalProblem, Peer, find_unchecked_cells


class _Values(dict[Cell, int]):
    def __missing__(self, cell: Cell) -> int:
        """A link may name a cell that the document does not have."""
        return 0


class _Ranks(dict[Peer, int]):
    def __missing__(self, peer: Peer) -> int:
        """An unknown priority is the lowest, so its rank is the tie-break alone."""
        return peer.tie_break


class Assignment:
    def __init__(self, problem: LocalProblem, peer_weights: dict[str, int]) -> None:
        self.problem = problem
        self.values = _Values({cell: cell.initial_value for cell in problem.cells.values()})
        """The mask of each cell's channel, or 0 without one."""
        self.channels = {cell: cell.initial_channel for cell in self.values}
        self.held_masks: dict[Cell, int] = {}
        """For each cell that has moved: the channels that it has had as its candidate value."""
        self.state = self._compute_state()
        """The wide mask of `values`."""
        self.violated_arcs = problem.initial_violated_arcs.copy()
        self.changed_arcs = self.violated_arcs.copy()
        """The violated arcs that the search has not examined since they became violated."""
        self.unchecked_cells = problem.initial_unchecked_cells.copy()
        """The cells that have no value, or whose value may violate a rule."""
        self.touched_cells: dict[Cell, None] = {}
        """The cells whose views changed since the local searches last took them."""
        self.initial_masks: dict[Arc, int] | None = None
        """Unless None: the mask that each arc had before its peer's cell first moved."""
        self.peer_move_count = 0
        """How often the mask of an arc has changed after its first view."""
        self.ranks = _Ranks()
        """A lower bound of each other agent's rank."""
        self.peer_weights = peer_weights
        """Each neighbour's last known weight, from any attempt. It steers choices and binds nothing."""
        self._clause_cells: dict[Clause, tuple[Cell, ...]] = {}

    def _compute_state(self) -> int:
        return sum([value << cell.offset for cell, value in self.values.items()])

    def get_channels(self) -> dict[str, int]:
        return {cell.name: channel for cell, channel in self.channels.items() if channel is not None}

    def list_cells(self, clause: Clause) -> tuple[Cell, ...]:
        cells = self._clause_cells.get(clause)
        if cells is None:
            if len(self._clause_cells) >= MAX_CACHE_SIZE:
                self._clause_cells.clear()
            cells = self._clause_cells[clause] = self.problem.find_cells(clause)
        return cells

    def assign_value(self, cell: Cell, value: int) -> None:
        previous, self.values[cell], self.channels[cell] = self.values[cell], value, cell.get_channel(value)
        self.state ^= (previous ^ value) << cell.offset
        self.held_masks[cell] = self.held_masks.get(cell, previous) | value
        for arc in cell.arcs:
            if arc.mask & value:
                self.violated_arcs[arc] = self.changed_arcs[arc] = None
            elif arc.mask & previous:
                del self.violated_arcs[arc]
                self.changed_arcs.pop(arc, None)

    def check_rules(self) -> None:
        """Remove from `unchecked_cells` those that have a value and satisfy their rules."""
        self.unchecked_cells = find_unchecked_cells(self.unchecked_cells, self.channels.get)

    def raise_rank(self, peer: Peer, rank: int) -> None:
        self.ranks[peer] = rank
        for arc in peer.arcs:
            if arc in self.violated_arcs:
                self.changed_arcs[arc] = None

    # The problem changed during the attempt

    def update_arcs(self, previous_masks: Mapping[Arc, int | None]) -> None:
        """The arcs in `previous_masks` have new masks. A previous one is None if the view was unknown."""
        for arc, previous in previous_masks.items():
            if previous is not None:
                self.peer_move_count += 1
                if self.initial_masks is not None:
                    self.initial_masks.setdefault(arc, previous)
            self.touched_cells[arc.cell] = None
            if arc.mask & self.values[arc.cell]:
                self.violated_arcs[arc] = self.changed_arcs[arc] = None
            elif arc in self.violated_arcs:
                self.remove_arcs((arc,))

    def remove_arcs(self, arcs: Iterable[Arc]) -> None:
        for arc in arcs:
            self.violated_arcs.pop(arc, None)
            self.changed_arcs.pop(arc, None)

    def update_cells(self, changed: dict[Cell, None]) -> None:
        """The `changed` cells are new or removed, or have new domains or rules. A valid channel is kept."""
        cells = self.problem.cells.values()
        self.values = _Values({cell: cell.find_value(self.channels.get(cell)) for cell in cells})
        self.channels = {cell: cell.get_channel(value) for cell, value in self.values.items()}
        self.state, self._clause_cells = self._compute_state(), {}
        self.held_masks = {cell: mask for cell, mask in self.held_masks.items() if cell not in changed}
        self.unchecked_cells = {cell: None for cell in self.unchecked_cells | changed if cell in self.values}
        self.update_arcs({arc: None for cell in changed for arc in cell.arcs})
