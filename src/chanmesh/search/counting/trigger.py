"""Decides when a dead end has lasted long enough to count, so that an easy search never does."""

from collections.abc import Iterable
from dataclasses import dataclass, field

from chanmesh.search.options import SearchOptions
from chanmesh.search.problem import Arc, Cell


@dataclass(slots=True)
class _DeadEnd:
    first_at: float
    checked_at: float
    last_at: float = 0.0
    last_view: dict[Arc, int | None] = field(default_factory=dict)


class CountingTrigger:
    def __init__(self, options: SearchOptions) -> None:
        self._options = options
        self._dead_ends: dict[Cell, _DeadEnd] = {}
        self._pending: dict[Cell, _DeadEnd] = {}

    def record_dead_end(self, cells: Iterable[Cell], now: float) -> None:
        for cell in cells if self._options.has_counting else ():
            dead_end = self._pending[cell] = self._dead_ends.setdefault(cell, _DeadEnd(now, now))
            dead_end.last_at, dead_end.last_view = now, {arc: arc.peer_channel for arc in cell.arcs}

    def take_cells(self, now: float) -> list[Cell]:
        """Return the cells that still have dead ends or a conflict, or whose neighbours keep moving."""
        options, cells = self._options, []
        for cell, dead_end in list(self._pending.items()):
            if now >= dead_end.checked_at + options.counting_delay_s:
                dead_end.checked_at = now
                moved_count = sum([arc.peer_channel != each for arc, each in dead_end.last_view.items()])
                if (
                    dead_end.last_at >= dead_end.first_at + options.counting_delay_s
                    or any(arc.mask & cell.value for arc in cell.arcs)
                    or moved_count + 1 >= options.min_clique_size
                ):
                    del self._pending[cell]
                    cells.append(cell)
        return cells
