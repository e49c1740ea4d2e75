"""Decides whether a hook may be told a cell's confirmed channel again. It may tune every cell it is told."""

from collections.abc import Mapping

from chanmesh.clearance.blockers import has_conflict
from chanmesh.clearance.groups import list_couplings
from chanmesh.clearance.neighbour_claims import NeighbourClaims
from chanmesh.clearance.own_cells import OwnCells
from chanmesh.clearance.rows import Tombstone
from chanmesh.core.agent.committed_view import BoundConstraint, CommittedView
from chanmesh.model.clearance import CellStatus


class KeptChannels:
    def __init__(self, view: CommittedView, cells: OwnCells, neighbours: NeighbourClaims) -> None:
        self._view = view
        self._cells = cells
        self._neighbours = neighbours

    def select_channels(
        self, statuses: Mapping[str, CellStatus], told_channels: Mapping[str, int]
    ) -> dict[str, int]:
        """A radio that may have left its confirmed channel returns to it only if that starts no conflict.

        A stated channel that was never cleared is left out, unless `told_channels` has it.
        """
        channels = {
            cell: each.on_air
            for cell, each in sorted(statuses.items())
            if each.on_air is not None and not each.must_stop
            if not self._is_stated_anew(cell, each.on_air, told_channels.get(cell))
        }
        uncertain = {
            cell: channels[cell]
            for cell, row in self._cells.rows.items()
            if cell in channels and (row.instructions or row.collect_claims() != {row.confirmed})
        }
        for cell in self.find_conflicting_cells(uncertain, needs_reports=True):
            del channels[cell]
        return channels

    def _is_stated_anew(self, cell: str, channel: int, told_channel: int | None) -> bool:
        """A hook that has never been told an observed cell learns where that cell is."""
        entry = self._cells.state.document.cells.get(cell)
        is_corrected = told_channel is not None and entry is not None and entry.observed is not None
        row = self._cells.get_row(cell)
        return channel != told_channel and (row.is_stated or row.is_unplanned or is_corrected)

    def find_conflicting_cells(self, channels: Mapping[str, int], needs_reports: bool) -> set[str]:
        """Return the cells whose channel is outside the plan, or conflicts with another cell's claims.

        With `needs_reports`, a neighbour that has not reported its claims may be on any channel.
        """
        if not channels:
            return set()
        found = {cell for cell, channel in channels.items() if self._view.is_outside_band_plan(channel)}
        for peer in {peer for cell in channels for peer in self._view.list_declared_peers(cell)}:
            link = self._view.get_link(peer)
            if needs_reports:
                found.update(channels.keys() & self._view.list_unlinked_cells(peer))
                found.update(channels.keys() & link.own_cells if link and not link.is_verified else ())
            if link is None:
                continue
            constraints: list[BoundConstraint | Tombstone] = [*link.constraints]
            for bound in constraints + list(self._neighbours.get_tombstones(peer)):
                if (channel := channels.get(bound.own_cell)) is None:
                    continue
                claims = self._neighbours.collect_possible_channels(peer, link, bound.peer_cell)
                if needs_reports if claims is None else has_conflict(bound, (channel,), claims):
                    found.add(bound.own_cell)
        return found | self._find_own_conflicts(channels)

    def _find_own_conflicts(self, channels: Mapping[str, int]) -> set[str]:
        cells, found = self._cells, set()
        removed = (each for row in cells.rows.values() for each in row.couplings)
        for coupling in (*list_couplings(cells.state.rules), *removed) if cells.rows else ():
            if cells.rows.keys().isdisjoint(coupling.cells) or channels.keys().isdisjoint(coupling.cells):
                continue
            for cell in channels.keys() & coupling.cells:
                rows = [cells.get_row(other) for other in coupling.cells if other != cell]
                claims = [channel for row in rows for channel in row.collect_claims()]
                is_near = coupling.distance is None or any(
                    abs(channels[cell] - each) < coupling.distance for each in claims
                )
                if is_near or any(row.is_unknown for row in rows):
                    found.add(cell)
        return found
