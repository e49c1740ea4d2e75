"""The entry point of the spaces for one agent in one attempt. It starts and stops its region."""

from collections.abc import Iterable, Mapping
from math import inf
from typing import TYPE_CHECKING

from chanmesh.search.problem import Cell, Peer
from chanmesh.search.scope import AttemptScope
from chanmesh.search.spaces.messages import SpaceItem, SpaceStop

if TYPE_CHECKING:
    from chanmesh.search.spaces.region import Region


class SpaceSupervisor:
    def __init__(self, scope: AttemptScope) -> None:
        self._scope = scope
        self._region: Region | None = None
        self._resume_at: float | None = None if scope.options.spaces.count else inf
        """Unless None, the spaces are stopped until then."""
        self._requested_stop_s = 0.0
        self._running_peers: dict[Peer, None] = {}
        """Those that have yet to be told to stop."""

    def _get_region(self) -> "Region":
        if self._region is None:
            from chanmesh.search.spaces.region import Region  # Most agents never reach a dead end.

            self._region = Region(self._scope)
        return self._region

    def record_dead_end(self, cells: Iterable[Cell], now: float) -> bool:
        """The candidate's search found no values for `cells`. Return whether it should pause."""
        return self._resume_at is None and self._get_region().record_dead_end(cells, now)

    def update_link(self, peer: Peer) -> None:
        if self._region is not None:
            self._region.update_link(peer)

    reset_peer = update_link

    def update_cells(self) -> None:
        if self._region is not None:
            self._region.update_cells()

    def receive_item(self, sender: Peer, item: SpaceItem) -> None:
        if isinstance(item, SpaceStop):
            self._requested_stop_s = item.duration_s
        elif self._resume_at is None:
            self._get_region().receive_item(sender, item)
        else:
            self._running_peers[sender] = None

    def stop_region(self) -> None:
        """Stop the region at the next step, as if it were oversized."""
        self._requested_stop_s = self._scope.options.spaces.oversized_backoff_s

    def step(self, now: float) -> Mapping[Cell, int]:
        """Return the values that backtracking should continue from, finitely often."""
        region, stop_s, self._requested_stop_s = self._region, self._requested_stop_s, 0.0
        if region is not None:
            if not (stop_s or region.is_oversized):
                return region.step(now)
            self._region, self._running_peers = None, dict.fromkeys(region.neighbours)
            self._resume_at = now + (stop_s or self._scope.options.spaces.oversized_backoff_s)
        if self._resume_at is not None and now >= self._resume_at:
            self._resume_at = None
        if self._resume_at is not None and self._resume_at < inf:
            for peer in self._running_peers:
                self._scope.outbox.send_item(peer, "space-stop", SpaceStop(self._resume_at - now))
        self._running_peers.clear()
        return {}
