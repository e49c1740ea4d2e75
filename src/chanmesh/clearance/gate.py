"""Decides which cells are clear now, and describes the others."""

from collections.abc import Callable, Iterator
from itertools import chain
from math import inf

from msgspec.structs import replace

from chanmesh.clearance.blockers import BlockerTable
from chanmesh.clearance.freshness import Freshness
from chanmesh.clearance.groups import Groups, list_couplings
from chanmesh.clearance.own_cells import OwnCells
from chanmesh.clearance.rows import Stage
from chanmesh.clearance.saved_entries import SavedEntries
from chanmesh.clearance.withdrawals import WithdrawalTracker
from chanmesh.core.agent.committed_view import CommittedView
from chanmesh.model.clearance import Blocker, CellState, CellStatus
from chanmesh.model.window import Window, parse_window

Edge = tuple[str, str, str]
"""(peer, its cell, the own cell that waits for it)."""
_TOLD_STAGES = (Stage.RUNNING, Stage.DELIVERED)


def get_window(view: CommittedView, cells: OwnCells, cell: str) -> Window | None:
    """A window applies from its save on, before that revision is in force. A removed cell has none."""
    if cell not in cells.state.targets:
        return None
    text = (view.saved_document.cells.get(cell) or cells.state.document.cells[cell]).window
    return None if text is None else parse_window(text)


class Gate:
    def __init__(
        self,
        view: CommittedView,
        cells: OwnCells,
        blockers: BlockerTable,
        withdrawals: WithdrawalTracker,
        freshness: Freshness,
        wall_clock: Callable[[], float],
    ) -> None:
        self._view = view
        self._cells = cells
        self._blockers = blockers
        self._withdrawals = withdrawals
        self._freshness = freshness
        self._saved_entries = SavedEntries()
        self._wall_clock = wall_clock
        self._change_count = -1
        self.stale: dict[str, set[int] | None] = {}
        """The result of `OwnCells.find_stale_claims`."""
        self.groups = Groups({}, {}, ())
        self._delayed: set[str] = set()
        """The cells that may not take their targets now."""
        self._unready: set[str] = set()
        """Those, and the cells in a run."""
        self._conflicting: set[str] = set()
        self._openings: dict[str, float] = {}
        """For each cell whose window keeps it from retuning: when that window opens."""

    def update_cells(self) -> float:
        """Call it after any change, before the other methods. Return when a window next opens or closes."""
        cells = self._cells
        if self._change_count != cells.change_count:
            self._change_count, self.stale = cells.change_count, cells.find_stale_claims()
            targets = {cell: cells.state.targets[cell] for cell in cells.rows if cell in cells.state.targets}
            removed = (each for row in cells.rows.values() for each in row.couplings)
            couplings = chain(list_couplings(cells.state.rules), removed)
            self.groups = Groups(targets, self.stale, couplings)
        if any(row.is_new for row in cells.rows.values()):
            self._saved_entries.compare_documents(self._view.unrestricted_document, self._view.saved_document)
        self._conflicting = self._view.collect_conflicting_cells() if cells.rows else set()
        self._openings, wall_time, boundary = {}, self._wall_clock(), inf
        for cell in self.stale:  # A cell that is off may start at any time.
            if (window := get_window(self._view, cells, cell)) is None or cells.rows[cell].is_forced:
                continue
            if window.is_open(wall_time):
                boundary = min(boundary, window.get_next_closing(wall_time))
            else:
                self._openings[cell] = window.get_next_opening(wall_time)
        self._delayed = {
            cell for cell in cells.rows if self._is_held(cell) or self._get_blockers_by_peer(cell)
        }
        self._unready = self._delayed.union(filter(self._is_occupied, cells.rows))
        return min((boundary, *self._openings.values()))

    def _is_held(self, cell: str) -> bool:
        return self._cells.rows[cell].is_unknown or cell in self._openings or cell in self._withdrawals.stops

    def _is_occupied(self, cell: str) -> bool:
        """Return whether `cell` cannot take its target now, whatever the neighbours do."""
        return self._is_held(cell) or self._cells.rows[cell].stage is Stage.RUNNING

    def has_withdrawn_target(self, cell: str) -> bool:
        """A cell keeps such a target while its move is refuted or blocked."""
        target = self._cells.get_target(cell)
        return target is not None and self._withdrawals.is_withdrawn(target)

    def _needs_only_release(self, cell: str) -> bool:
        """Return whether a run only repeats the confirmed channel of `cell`, to release its other claims."""
        row, target = self._cells.rows[cell], self._cells.get_target(cell)
        is_on = row.confirmed == target and all(each.channel is not None for each in row.instructions)
        return is_on and self._cells.header.mode != "manual" and cell not in self._withdrawals.stops

    def _awaits_cut_over(self, cell: str) -> bool:
        """A cell that was switched off may start again, and an earlier retuning goes on to its end."""
        row, is_observed = self._cells.rows[cell], self._cells.state.document.cells[cell].observed is not None
        if self._view.is_observing and (row.is_new or not is_observed):
            return row.is_new or cell in self.stale
        # No cell is observed anew outside the band plan or off its lock, so one that is stated there returns.
        is_outside = row.confirmed is not None and self._view.is_outside_band_plan(row.confirmed)
        saved = self._view.saved_document.cells.get(cell)
        # After a loss, a cell is observed on its lock, although that may never have been in force.
        is_locked = (
            saved is not None and saved.locked == self._cells.get_target(cell) and not row.follows_loss
        )
        is_staying = cell in self.stale and row.is_unplanned and not (is_outside or is_locked)
        return cell in self._conflicting or (is_observed and is_staying)

    def _get_blockers_by_peer(self, cell: str) -> dict[str, set[Blocker]]:
        if self.has_withdrawn_target(cell) and not self._needs_only_release(cell):
            return {self._view.operator: {Blocker(self._view.operator, cell, "", "band_plan")}}
        row = self._cells.rows[cell]
        if row.is_forced or cell not in self._cells.state.targets:
            return {}
        if self._awaits_cut_over(cell):
            return {self._view.operator: {Blocker(self._view.operator, cell, "", "observation")}}
        if row.is_target_barred:
            return {self._view.operator: {Blocker(self._view.operator, cell, "", "saved_cell")}}
        if row.is_new and cell not in self._view.saved_document.cells:
            # The save has removed the entries that name the cell too, and those may never have bound.
            return {self._view.operator: {Blocker(self._view.operator, cell, "", "removal")}}
        blockers = self._blockers.by_cell.get(cell, {})
        for each in self._iterate_other_blockers(cell, row.is_new):
            blockers = blockers | {each.operator: {each, *blockers.get(each.operator, ())}}
        return blockers

    def _iterate_other_blockers(self, cell: str, is_new: bool) -> Iterator[Blocker]:
        if silent := self._freshness.silent_peers:
            peers = silent.intersection(self._view.list_declared_peers(cell))
            yield from (Blocker(peer, "", "", "no_coordinator") for peer in peers)
        if is_new:
            yield from chain.from_iterable(self._saved_entries.by_cell.get(cell, {}).values())
            for name in self._saved_entries.list_removed_neighbours(cell, self._cells.state.targets):
                yield Blocker(self._view.operator, name, "", "held_removal")

    def _iterate_blockers(self, cell: str) -> Iterator[Blocker]:
        return chain.from_iterable(self._get_blockers_by_peer(cell).values())

    def _explain_blockers(self, cell: str) -> Iterator[Blocker]:
        """Like `_iterate_blockers`, but a constraint that has its consent gets the cause that delays it."""
        for peer, blockers in self._get_blockers_by_peer(cell).items():
            has_unbound = any(each.cause == "consent" for each in blockers)
            consented = self._view.collect_consented_names(peer) if has_unbound else {}
            for each in blockers:
                if each.cause == "consent" and each.constraint in consented:
                    yield replace(each, cause="no_room" if consented[each.constraint] else "saved_entry")
                else:
                    yield each

    def get_group(self, cell: str) -> frozenset[str]:
        """A removed cell goes off alone."""
        return self.groups.get_group(cell) if cell in self._cells.state.targets else frozenset((cell,))

    def is_clear(self, cell: str) -> bool:
        """Return whether `cell`, which has a row, may take its target in one run with its group."""
        return self._view.is_current and self._unready.isdisjoint(self.get_group(cell))

    def needs_independent_cell(self, cell: str) -> bool:
        """Return whether the group of `cell` has a cell that can move without `cell`."""
        return any(cell not in self.get_group(each) for each in self.get_group(cell))

    def may_start(self, cell: str, now: float) -> bool:
        """Like `is_clear`, but the group's links must be current too. If they may not be, it asks."""
        if not self.is_clear(cell):
            return False
        starting = (each for each in self.get_group(cell) if each in self._cells.state.targets)
        return self._freshness.check_cells(
            (each for each in starting if not self._cells.rows[each].is_forced), now
        )

    def expects_start(self, cell: str, now: float) -> bool:
        """Return whether the links of the group of `cell` can be checked once it is clear."""
        return self._freshness.expects_answers(self.get_group(cell), now)

    def list_held_cells(self) -> list[str]:
        """Return the new cells that may not start and claim an old channel. Only going off releases it."""
        return [
            cell
            for cell in self.stale
            if self._cells.rows[cell].is_new
            and not self._is_occupied(cell)
            and any(
                each.cause not in ("channel", "no_report", "no_coordinator", "observation")
                for each in self._iterate_blockers(cell)
            )
        ]

    def find_edges(self, group: frozenset[str]) -> frozenset[Edge]:
        """Return the neighbours' cells that `group` waits for. It is empty if anything else delays it too."""
        edges = set()
        for cell in group:
            if self._is_occupied(cell) or cell not in self._cells.state.targets:
                return frozenset()
            for each in self._iterate_blockers(cell):
                if each.cause != "channel":
                    return frozenset()
                edges.add((each.operator, each.cell, cell))
        return frozenset(edges)

    def _is_told(self, cell: str) -> bool:
        """Return whether the last instruction of `cell` has its target, and may still be followed."""
        row = self._cells.rows[cell]
        return row.stage in _TOLD_STAGES and row.last_channel == self._cells.get_target(cell)

    def describe_cell(self, cell: str, has_stop: bool) -> CellStatus:
        """The only source of a cell's state. With `has_stop`, `cell` must go off although it has a target."""
        row, target = self._cells.rows.get(cell), self._cells.get_target(cell)
        must_stop = has_stop or target is None
        is_usable = not self.has_withdrawn_target(cell)
        if row is None:
            state: CellState = "retune_due" if has_stop else "on_air"
            claims: tuple[int, ...] = (self._cells.state.targets[cell],)
            return CellStatus(state, target, target, is_usable and not has_stop, has_stop, claims=claims)
        if row.is_unknown:
            return CellStatus("unknown", target, None, False, has_stop, since=row.since)
        must_stop |= row.stage in _TOLD_STAGES and row.last_channel is None
        group = self.get_group(cell)
        is_clear = self.is_clear(cell)
        obstructing = group & self._unready
        if self._is_told(cell):
            # A person, or the hook of a dead watcher, may act days later, so the whole group must still fit.
            untold = {each for each in group if each in self._cells.state.targets and not self._is_told(each)}
            obstructing = (group & self._delayed) | untold
            is_clear = not obstructing
            may_transmit = is_clear and is_usable and not must_stop
        else:
            may_transmit = is_clear and target is not None and self._cells.header.mode == "manual"
            must_stop &= not may_transmit
        own = (Blocker(self._view.operator, each, "", "own_cell") for each in obstructing - {cell})
        blockers = tuple(sorted(chain(self._explain_blockers(cell), own)))
        opens_at = max((self._openings[each] for each in self._openings.keys() & group), default=None)
        state = "waiting"
        if row.stage is Stage.FAILED:
            state = "failed"
        elif any(each.cause in ("consent", "no_room") for each in blockers):
            state = "needs_consent"
        elif is_clear or must_stop:
            state = "retune_due"
        elif opens_at is not None:
            state = "scheduled"
        elif row.confirmed is None and not row.is_new:
            state = "off"
        claims = tuple(sorted(row.collect_claims()))
        instructed = (each.channel for each in row.instructions if each.channel is not None)
        cleared = tuple(sorted({*row.cleared_targets, *instructed}))
        return CellStatus(
            state,
            target,
            row.confirmed,
            may_transmit,
            must_stop,
            blockers,
            row.since,
            opens_at,
            claims,
            cleared,
        )
