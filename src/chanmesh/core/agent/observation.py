"""Follows the cooperative's mode: marks the cells in each save, and saves again when the mode changes.

The cut-over of a member without a conflict commits alone, since it enforces only satisfied entries. A member
that needs a shared cell to move waits for the leader, so that it searches once the others' cells can move.
"""

from collections.abc import Iterator, Mapping

from msgspec import Struct

from chanmesh.core.agent.link.guard import iterate_conflicts
from chanmesh.core.agent.link.state import map_values
from chanmesh.core.agent.statements import Position, RadioRecords
from chanmesh.core.agent.storage.committed import CommittedState
from chanmesh.core.agent.storage.revisions import RevisionLog
from chanmesh.core.transaction import Transaction
from chanmesh.errors import ConflictError
from chanmesh.model.document import Cell, Document
from chanmesh.model.feasibility import solve_document
from chanmesh.model.observation import Conflict, collect_observed, set_observed
from chanmesh.wire.control import Revision

_ROW_KEY = "observation"
_NO_STATEMENTS: Mapping[str, int] = {}


class _Row(Struct, frozen=True, array_like=True):
    plan_version: int = 0
    """The version of the band plan whose mode the saved revision follows."""
    first_number: int = 0
    """The first revision that was saved in the present observation, or 0 outside one."""


class ObservationFollower:
    def __init__(self, transaction: Transaction, revisions: RevisionLog, committed: CommittedState) -> None:
        self._transaction = transaction
        self._revisions = revisions
        self._committed = committed
        self._row = transaction.load(_ROW_KEY, _Row) or _Row()
        self._saved_state_epoch: int | None = None
        """The state in force at the last save since the start."""
        self._is_released = False
        """The leader has let the cut-over start."""
        self._needs_search: tuple[object, bool] = (None, False)
        self.radios: RadioRecords | None = None
        """Set by the clearance that is built with this agent."""
        self._compared: object = None
        """The inputs for which `find_due_document` has last found nothing."""

    @property
    def is_observing(self) -> bool:
        """The saved revision keeps its mode while the agent's copy of the band plan is lost or old."""
        restrictions = self._committed.restrictions
        if restrictions.plan_version < self._row.plan_version:
            return self._row.first_number > 0
        return restrictions.schedule.is_observing

    def mark_cells(self, document: Document, statements: Mapping[str, int] = _NO_STATEMENTS) -> Document:
        """Return `document` as it is saved in the present mode, whatever its own `observed` fields are."""
        if not self.is_observing:
            return set_observed(document, {})
        committed, positions = self._committed, self.collect_positions()
        base = self._revisions.find_document(committed.header.in_force)
        if base is None or not (committed.is_in_force or committed.is_newcomer):
            return set_observed(document, self._select_lost_channels(document))
        saved, channels = self._revisions.saved_document.cells, {}
        for name, cell in document.cells.items():
            previous = saved.get(name) if self._row.first_number else None
            if name not in base.cells:
                is_kept = cell.current is None and previous is not None
                channels[name] = previous.observed if previous and is_kept else cell.current
                continue
            position = positions.get(name)
            if name in statements:
                position = (position or Position())._replace(confirmed=statements[name], is_staying=True)
            channels[name] = self._select_channel(name, cell, position, previous, base.cells[name])
        return set_observed(document, channels)

    def collect_positions(self) -> Mapping[str, Position]:
        positions = {} if self.radios is None else self.radios.collect_positions()
        return dict.fromkeys(self._committed.header.values, Position()) if positions is None else positions

    def _select_channel(
        self, name: str, cell: Cell, position: Position | None, previous: Cell | None, in_force: Cell
    ) -> int | None:
        """`previous` is the saved cell, if the present observation has marked that."""
        target = self._committed.header.values[name]
        if position is None:
            return target
        if position.is_staying and position.confirmed is not None:
            if cell.locked == target:  # That lock holds (P12), so the radio has to return.
                return target
            # A revision that observes a cell outside the band plan would be refuted, so that cell returns.
            if not self._committed.restrictions.find_withdrawn({name: position.confirmed}):
                return position.confirmed
        if (marked := previous or in_force).observed is None and position.is_new:
            is_off = previous is not None or (position.is_unstarted and cell.current is None)
            return None if is_off else target
        if self._is_entering or cell.locked == target:  # An earlier vote may have moved the cell.
            return target
        return position.confirmed if marked.observed is None else marked.observed

    def check_statements(self, document: Document, statements: Mapping[str, int]) -> None:
        """Raise if a lock has kept `mark_cells` from following one of `statements` in `document`."""
        for name, channel in statements.items() if self.is_observing else ():
            if (cell := document.cells[name]).locked == cell.observed != channel:
                raise ConflictError(
                    f"cell {name!r}: current is {channel}, but the cell is locked on {cell.locked}; "
                    "nothing was saved. Unlock the cell to have it observed on another channel"
                )

    def _store_row(self, row: _Row) -> None:
        if row != self._row:
            self._row = row
            self._transaction.put(_ROW_KEY, row)

    def _select_lost_channels(self, document: Document) -> dict[str, int | None]:
        """The neighbours rely on the regained channels. A lock may have held since `current` was true."""
        values, regained = self._committed.last_known_values, self._committed.collect_regained_cells()

        # In the present observation no lock has moved a cell, so an old store's channels are more recent.
        is_present = (
            self._row.first_number and self._row.plan_version == self._committed.restrictions.plan_version
        )
        known = self._revisions.saved_document.cells if is_present else {}

        def select_channel(name: str, cell: Cell) -> int | None:
            if name in regained and name in values:
                return values[name]
            if (old := known.get(name)) is not None and old.observed is not None:
                is_corrected = cell.current not in (None, old.current) and cell.locked != old.observed
                return cell.current if is_corrected else old.observed
            if cell.locked is not None:
                return cell.locked
            return values.get(name) if cell.current is None else cell.current

        return {name: select_channel(name, cell) for name, cell in document.cells.items()}

    @property
    def _is_entering(self) -> bool:
        """Whether the revision in force was saved outside the present observation."""
        return not 0 < self._row.first_number <= self._committed.header.in_force.number

    def find_due_document(self) -> Document | None:
        """Return the document that the agent has to save by itself, if any.

        Every member saves at a change of the mode, so that the save says nothing about its cells.
        """
        if not (self._row.first_number or self.is_observing):
            return None
        revisions, committed = self._revisions, self._committed
        if not revisions.saved.number or committed.header.gap is not None:
            return None
        if committed.tracker.is_suspect or committed.tracker.needs_replacement:
            return None
        if self.is_observing != bool(self._row.first_number):
            return self.mark_cells(revisions.saved_document)
        version = self.radios and self.radios.get_version()
        inputs = (version, revisions.saved, committed.header.state_epoch, committed.restrictions.plan_version)
        if inputs == self._compared or not committed.is_in_force:
            return None
        document = self.mark_cells(revisions.saved_document)
        # A save follows every earlier vote, or it would show the coordinator that a private cell has moved.
        has_voted = self._is_entering and self._saved_state_epoch not in (None, committed.header.state_epoch)
        if has_voted or document is not revisions.saved_document:
            return document
        self._compared = inputs
        return None

    def record_save(self, revision: Revision) -> bool:
        """Return whether `revision` is the first of an observation, so that earlier ones must not commit."""
        self._saved_state_epoch = self._committed.header.state_epoch
        if self.is_observing != bool(self._row.first_number):
            first_number = revision.number if self.is_observing else 0
            self._store_row(_Row(self._committed.restrictions.plan_version, first_number))
            self._is_released = False
        return self._row.first_number == revision.number

    # The cut-over

    @property
    def is_cutting_over(self) -> bool:
        """Whether the saved revision ends an observation, and needs a shared cell to move for that."""
        committed, saved = self._committed, self._revisions.saved
        if self._row.first_number or not self._row.plan_version or not committed.is_in_force:
            return False
        if committed.header.covered_number >= saved.number:
            return False
        if self._needs_search[0] != (key := (saved, committed.header.state_epoch)):
            self._needs_search = (key, self._needs_shared_move(saved))
        return bool(committed.conflicts) or self._needs_search[1]

    def _needs_shared_move(self, saved: Revision) -> bool:
        if not self._committed.find_own_conflicts():
            return False
        index, values = self._committed.get_index(saved), self._committed.header.values
        cells, shared = (
            index.document.cells,
            index.peers_by_cell.keys() & collect_observed(self._committed.index.document),
        )
        domains = {name: [values[name]] if values[name] in cells[name].domain else [] for name in shared}
        return not isinstance(solve_document(index.document, values, domains), dict)

    @property
    def awaits_cut_over(self) -> bool:
        return not self._is_released and self.is_cutting_over

    def release_cut_over(self) -> None:
        self._is_released = True

    # The listing

    def iterate_conflicts(self) -> Iterator[Conflict]:
        """Yield the conflicts of the state in force, the own ones first."""
        committed = self._committed
        yield from committed.find_own_conflicts().values()
        for peer in sorted(committed.conflicts):
            link = committed.links[peer]
            own, other = map_values(link.own), map_values(link.peer)
            for each in iterate_conflicts(link.own, link.peer):
                channels = {
                    each.own_cell: own[each.own_cell],
                    f"{peer}/{each.peer_cell}": other[each.peer_cell],
                }
                yield Conflict(
                    each.name if each.is_own else f"{peer}/{each.name}", channels, each.constraint, peer
                )
