"""Decides, once for each write, on which channels its operator says that the radios are.

Clearance stores those *statements* with the write. It alone knows where a radio is, and nothing else
compares two values of `current`.
"""

from collections.abc import Mapping
from typing import NamedTuple, Protocol

from chanmesh.core.agent.storage.committed import CommittedState
from chanmesh.core.agent.storage.history import History
from chanmesh.core.agent.storage.revisions import RevisionLog
from chanmesh.core.transaction import Table, Transaction
from chanmesh.model.derived_dict import find_changed_names
from chanmesh.model.document import Cell, Document


class Position(NamedTuple):
    """What clearance knows of a cell in force that may not be on its target."""

    confirmed: int | None = None
    """None if the radio is off, or its channel is unknown."""
    is_staying: bool = False
    """No retuning will take the radio off `confirmed` while the cooperative observes."""
    is_new: bool = False
    """The cell is not known to have been on the air."""
    is_unstarted: bool = False
    """Nobody was allowed to start it either."""


class RadioRecords(Protocol):
    def get_version(self) -> object:
        """Return a value that changes whenever a `Position` may have."""

    def collect_positions(self) -> Mapping[str, Position] | None:
        """Return None while a loss has made every channel unknown."""

    def record_statements(self, channels: Mapping[str, int]) -> None:
        """Store them in the transaction of the save that has just stated them."""


class StatementFinder:
    def __init__(
        self, transaction: Transaction, revisions: RevisionLog, committed: CommittedState, history: History
    ) -> None:
        self._revisions = revisions
        self._committed = committed
        self._history = history
        self._replaced = Table(transaction, "replaced_current/", str, int)
        """The `current` that an export or a revert has replaced. The operator's own file still has it."""

    def _find_edited_cells(self, document: Document) -> dict[str, tuple[Cell, Cell]]:
        """Return (old, new) for each cell in force that `document` gives another `current`."""
        saved, in_force = self._revisions.saved_document.cells, self._committed.index.document.cells
        pairs = (
            (name, saved.get(name, in_force[name]), document.cells[name])
            for name in find_changed_names(saved, document.cells)
            if name in in_force and name in document.cells
        )
        return {name: (old, new) for name, old, new in pairs if new.current not in (None, old.current)}

    def find_statements(self, document: Document, is_observing: bool) -> dict[str, int]:
        """Return each edited `current` of `document` that is no copy of an earlier value or of a target.

        `get document` writes the targets there. Outside the observation mode, they may be old ones.
        """
        if not (self._committed.is_in_force and (edited := self._find_edited_cells(document))):
            return {}
        earlier = {} if is_observing else self._history.collect_previous_channels()
        statements = {}
        for name, (old, new) in edited.items():
            exported = self._committed.header.values[name] if old.observed is None else old.observed
            copies = (exported, new.observed, self._replaced.get(name), *earlier.get(name, ()))
            is_first_start = is_observing and old.current is None and old.observed is None
            if new.current is not None and (is_first_start or new.current not in copies):
                statements[name] = new.current
        return statements

    def record_write(self, document: Document, statements: Mapping[str, int]) -> None:
        """Call it before `document` is saved."""
        for name, (old, new) in self._find_edited_cells(document).items():
            if name in statements or new.current == self._replaced.get(name):
                self._replaced.remove(name)
            elif name not in self._replaced and old.current is not None:
                self._replaced.put(name, old.current)
        self._replaced.remove(*[name for name in self._replaced if name not in document.cells])
