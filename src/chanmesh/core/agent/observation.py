"""Follows the cooperative's mode: marks the cells in each save, and saves again when the mode changes.

The cut-over of a member without a conflict commits alone, since it enforces only satisfied entries. A member
that needs a shared cell to move waits for the leader, so that it searches once the others' cells can move.
"""

from collections.abc import Callable, Collection, Iterator, Mapping

from msgspec import Struct
from msgspec.structs import replace

from chanmesh.core.agent.link.guard import iterate_conflicts
from chanmesh.core.agent.link.state import map_values
from chanmesh.core.agent.storage.committed import CommittedState
from chanmesh.core.agent.storage.revisions import RevisionLog
from chanmesh.core.transaction import Transaction
from chanmesh.errors import ConflictError
from chanmesh.model.document import Cell, Document
from chanmesh.model.feasibility import solve_document
from chanmesh.model.observation import Conflict, collect_observed, set_observed
from chanmesh.wire.control import Revision

_ROW_KEY = "observation"


class _Row(Struct, frozen=True, array_like=True):
    plan_version: int = 0
    """The version of the band plan whose mode the saved revision follows."""
    first_number: int = 0
    """The first revision that was saved in the present observation, or 0 outside one."""
    confirmed: dict[str, int] = {}
    """For each cell that was confirmed off its observed channel: the channel that was stated last."""


class ObservationFollower:
    def __init__(self, transaction: Transaction, revisions: RevisionLog, committed: CommittedState) -> None:
        self._transaction = transaction
        self._revisions = revisions
        self._committed = committed
        self._row = transaction.load(_ROW_KEY, _Row) or _Row()
        self._is_released = False
        """The leader has let the cut-over start."""
        self._needs_search: tuple[object, bool] = (None, False)
        self.find_unstarted_cells: Callable[[], Collection[str]] = tuple
        """Returns the cells in force that are known never to have been on the air."""
        self.find_unplanned_channels: Callable[[], dict[str, int]] = dict
        """Returns the confirmed channels that are not their cells' targets, although no search moved them."""
        self._unstarted: tuple[object, Collection[str]] = (None, ())

    @property
    def is_observing(self) -> bool:
        """The saved revision keeps its mode while the agent's copy of the band plan is lost or old."""
        restrictions = self._committed.restrictions
        if restrictions.plan_version < self._row.plan_version:
            return self._row.first_number > 0
        return restrictions.schedule.is_observing

    def mark_cells(self, document: Document) -> Document:
        """Return `document` as it is saved in the present mode, whatever its own `observed` fields are."""
        if not self.is_observing:
            return set_observed(document, {})
        committed, cells, saved = self._committed, document.cells, self._revisions.saved_document.cells
        base = self._revisions.find_document(committed.header.in_force)
        if base is None or not (committed.is_in_force or committed.is_newcomer):
            channels = self._select_lost_channels(document)
        else:
            channels = {name: self._select_channel(name, cell, base) for name, cell in cells.items()}
        for name, channel in self._collect_confirmed_channels().items():
            if name in cells and name in saved:
                current = cells[name].current
                stated = channel if current in (None, saved[name].current) else current
                channels[name] = self._apply_lock(name, cells[name], stated)
        return set_observed(document, channels)

    def check_corrections(self, document: Document) -> None:
        """Raise if a lock would keep `mark_cells` from following a new `current` in `document`."""
        saved = self._revisions.saved_document.cells
        for name, cell in document.cells.items():
            is_corrected = name in saved and cell.current != saved[name].current
            if (
                is_corrected
                and cell.current is not None
                and cell.current != self._apply_lock(name, cell, cell.current)
            ):
                raise ConflictError(
                    f"cell {name!r}: current is {cell.current}, but the cell is locked on {cell.locked}; "
                    "nothing was saved. Unlock the cell to have it observed on another channel"
                )

    def _apply_lock(self, name: str, cell: Cell, channel: int) -> int:
        """A lock on the channel in force holds (P12), so a radio that is confirmed off it has to return."""
        is_held = cell.locked is not None and cell.locked == self._committed.header.values.get(name)
        return self._committed.header.values[name] if is_held else channel

    def _collect_confirmed_channels(self) -> dict[str, int]:
        """The first save in the mode takes the earlier confirmations too. Withdrawn ones are left out."""
        if not (self.is_observing and self._committed.tracker.is_intact):
            return {}
        channels = ({} if self._row.first_number else self.find_unplanned_channels()) | self._row.confirmed
        withdrawn = self._committed.restrictions.find_withdrawn(channels)
        return {name: channel for name, channel in channels.items() if name not in withdrawn}

    def record_confirmations(self, channels: Mapping[str, int]) -> bool:
        """Return whether a save is now due, which observes the cells on `channels`."""
        saved = self._revisions.saved_document.cells
        changed = {
            name: channel
            for name, channel in channels.items()
            if name in saved and self._row.confirmed.get(name, saved[name].observed) != channel
        }
        if changed:
            self._store_row(replace(self._row, confirmed=self._row.confirmed | changed))
        return bool(changed)

    def _store_row(self, row: _Row) -> None:
        if row != self._row:
            self._row = row
            self._transaction.put(_ROW_KEY, row)

    def _select_channel(self, name: str, cell: Cell, base: Document) -> int | None:
        """An edit of `current` corrects the channel. A cell that is added without one is not on the air."""
        old, saved = base.cells.get(name), self._revisions.saved_document.cells.get(name)
        channel = None if old is None else self._committed.header.values[name]
        # The last save may commit before this one, so its corrections are the ones to keep.
        previous = saved if saved and saved.observed is not None and not self._is_entering else old
        if previous is None:
            return cell.current
        is_corrected = cell.current not in (None, previous.current)
        if channel is not None and cell.locked == channel and (is_corrected or previous is not old):
            return channel  # A lock on the channel in force holds.
        if is_corrected:
            return cell.current
        if old is None or previous is not old:
            return previous.observed
        is_marked = old.observed is not None or (saved is not None and saved.observed is not None)
        return channel if is_marked or (self._is_entering and not self._is_unstarted(name, cell)) else None

    def _is_unstarted(self, name: str, cell: Cell) -> bool:
        committed = self._committed
        if self._unstarted[0] != (key := (committed.header.in_force, committed.restrictions.plan_version)):
            self._unstarted = (key, self.find_unstarted_cells())
        return cell.current is None and name in self._unstarted[1]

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
        saved = revisions.saved_document.cells
        has_confirmation = any(
            name in saved and saved[name].observed != self._apply_lock(name, saved[name], channel)
            for name, channel in self._collect_confirmed_channels().items()
        )
        if not ((self._is_entering or has_confirmation) and committed.is_in_force):
            return None
        document = self.mark_cells(revisions.saved_document)  # An earlier vote may have moved a cell.
        return None if document is revisions.saved_document else document

    def record_save(self, revision: Revision) -> bool:
        """Return whether `revision` is the first of an observation, so that earlier ones must not commit."""
        row, saved = self._row, self._revisions.saved_document.cells
        confirmed = {
            name: stated if self._apply_lock(name, saved[name], stated) != stated else channel
            for name, stated in self._collect_confirmed_channels().items()
            if name in saved and (channel := saved[name].observed) is not None
        }
        if self.is_observing != bool(row.first_number):
            first_number = revision.number if self.is_observing else 0
            row, self._is_released = _Row(self._committed.restrictions.plan_version, first_number), False
        self._store_row(replace(row, confirmed=confirmed))
        return row.first_number == revision.number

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
