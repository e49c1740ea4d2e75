"""Recognizes a removed cell that is added again, under its own name or another.

Its field `current` is as old as the cell's first document, so it does not say what the radio transmits.
"""

from chanmesh.clearance.rows import REMOVED_PREFIX
from chanmesh.core.transaction import Table, Transaction

_NO_CHANNEL = -1


class RemovedCells:
    def __init__(self, transaction: Transaction) -> None:
        self._currents = Table(transaction, REMOVED_PREFIX, str, int)
        """Cell to its `current`, or `_NO_CHANNEL` if it had none or another name has matched it."""
        self._cells_by_current: dict[int, dict[str, None]] = {}
        for cell, current in self._currents.items():
            self._cells_by_current.setdefault(current, {})[cell] = None

    def add_cell(self, cell: str, current: int | None) -> None:
        self._forget_cell(cell)
        self._currents.put(cell, key := _NO_CHANNEL if current is None else current)
        self._cells_by_current.setdefault(key, {})[cell] = None

    def take_match(self, cell: str, current: int | None) -> bool:
        """Return whether a removed cell had the name or the `current` of the added `cell`."""
        if cell in self._currents:
            self._forget_cell(cell)
            return True
        if current is None or not (cells := self._cells_by_current.get(current)):
            return False
        self.add_cell(next(iter(cells)), None)
        return True

    def _forget_cell(self, cell: str) -> None:
        if cell in self._currents:
            del self._cells_by_current[self._currents[cell]][cell]
            self._currents.remove(cell)
