"""Where the own radios are, for the agent's core: writes state it, and the observation mode follows it."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass

from chanmesh.clearance.own_cells import OwnCells
from chanmesh.clearance.rows import CellRow
from chanmesh.clearance.withdrawals import WithdrawalTracker
from chanmesh.core.agent.committed_view import CommittedView, Position


@dataclass(eq=False)
class Positions:
    """The `RadioRecords` of an agent."""

    _view: CommittedView
    _cells: OwnCells
    _withdrawals: WithdrawalTracker
    _apply_commits: Callable[[], None]
    """The core calls during its step, so its latest epochs may be missing here."""
    _on_change: Callable[[], None]

    def get_version(self) -> object:
        self._apply_commits()
        return self._cells.change_count, self._view.applied_epoch if self._cells.rows else 0

    def collect_positions(self) -> dict[str, Position] | None:
        self._apply_commits()
        if self._cells.header.is_lost:
            return None
        view, rows, unstarted = self._view, self._cells.rows, self._find_unstarted_cells()
        conflicting = view.collect_conflicting_cells() | view.collect_linked_conflicts() if rows else set()
        return {
            cell: Position(
                row.confirmed,
                row.is_unplanned or (cell in conflicting and self._is_target_unused(row)),
                row.is_new,
                cell in unstarted,
            )
            for cell, row in rows.items()
        }

    def _is_target_unused(self, row: CellRow) -> bool:
        """Return whether the cell's retuning has yet to begin. A conflict of its target then ends it."""
        has_begun = row.is_forced or row.instructions or row.cleared_targets
        return self._cells.header.has_client and not (row.is_new or has_begun)

    def _find_unstarted_cells(self) -> set[str]:
        """Return the new cells that nobody was allowed to start. In the mode `manual`, they lack consent."""
        view = self._view
        new = {
            cell
            for cell, row in self._cells.rows.items()
            if row.is_new and not (row.is_unknown or row.is_forced or row.collect_claims())
        }
        if self._cells.header.mode != "manual":
            return new
        peers = {peer for cell in new for peer in view.list_declared_peers(cell)}
        return new & {
            each.cells[0] for peer in peers for _, each in view.iterate_unbound(peer, view.get_link(peer))
        }

    def record_statements(self, channels: Mapping[str, int]) -> None:
        self._apply_commits()
        if self._cells.header.is_lost:
            return
        if self._view.is_observing:
            self.confirm_channels(channels)
        else:
            for cell, channel in channels.items():
                self._cells.add_stated_channel(cell, channel, self._is_target_barred(cell))
            self._stamp_statements(channels)
        self._on_change()

    def record_stored_statements(self) -> None:
        """Confirm the corrections that release 0.7.0 has saved, and that are not in force."""
        in_force = self._cells.state.document.cells
        self.confirm_channels(
            {
                name: cell.observed
                for name, cell in self._view.saved_document.cells.items()
                if name in in_force
                and cell.observed not in (None, in_force[name].current, self._cells.get_target(name))
                and cell.observed == cell.current
            }
        )

    def confirm_channels(self, channels: Mapping[str, int | None]) -> None:
        for cell, channel in channels.items():
            self._cells.confirm_channel(cell, channel, self._is_target_barred(cell))
        if not self._view.is_observing:  # In that mode, the agent's save has a stamp.
            self._stamp_statements(channels)

    def _stamp_statements(self, channels: Mapping[str, int | None]) -> None:
        """A store that goes back knows each target from the log. No message may depend on a private cell."""
        state = self._cells.state
        shared = {cell: channel for cell, channel in channels.items() if state.peers_by_cell.get(cell)}
        if any(channel not in (None, state.targets.get(cell)) for cell, channel in shared.items()):
            self._view.issue_statement_stamp()

    def _is_target_barred(self, cell: str) -> bool:
        """Return whether the band plan lacks the target of `cell`, or an undecided save replaces it."""
        if (target := self._cells.get_target(cell)) is None:
            return False
        saved = self._view.saved_document.cells.get(cell) if self._view.has_undecided_save else None
        is_replaced = saved is not None and (
            target not in saved.domain if saved.observed is None else target != saved.observed
        )
        return is_replaced or self._withdrawals.is_withdrawn(target)

    def lift_bars(self) -> bool:
        """Return whether a target is no longer barred."""
        cells = self._cells
        lifted = [
            cell for cell in cells.barred_cells if cell not in cells.rows or not self._is_target_barred(cell)
        ]
        for cell in sorted(lifted):
            cells.lift_bar(cell)
        return bool(lifted)
