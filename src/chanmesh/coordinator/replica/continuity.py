"""Tells a failover from a start after which the registry may have been rolled back.

A replica notes its open connections to the registry's processes, and then has the leader check the
registry's head. If the same connections still answer once this replica holds the lease, those processes have
run since that check, and the registry has every committed epoch.

A snapshot of a whole machine also restores the connections inside it, so a gap in the clocks ends them too.
"""

import time
from typing import NamedTuple

from chanmesh.coordinator.registry.etcd import DEFAULT_LEASE_TTL_S
from chanmesh.coordinator.registry.interface import Registry

MAX_GAP_S = DEFAULT_LEASE_TTL_S


class _Connections(NamedTuple):
    gap_count: int
    ids: frozenset[int]


class Continuity:
    """`on_registry_reached` runs in the registry's thread, so that a busy event loop causes no gap."""

    def __init__(self, registry: Registry) -> None:
        self._registry = registry
        self._contacts = (0, _read_clocks())
        """The number of gaps so far, and the times of the last contact."""
        self._verified = self._requested = _Connections(0, frozenset())
        self._check_number = 0

    @property
    def is_intact(self) -> bool:
        """Whether `prove` is expected to succeed."""
        gap_count, ids = self._list_connections()
        return gap_count == self._verified.gap_count and self._registry.is_sufficient(
            ids & self._verified.ids
        )

    @property
    def is_check_due(self) -> bool:
        gap_count, ids = self._list_connections()
        return bool(ids) and (gap_count != self._requested.gap_count or not ids <= self._requested.ids)

    def on_registry_reached(self) -> None:
        self._contacts = (self._count_gaps(), _read_clocks())

    def begin_check(self) -> int:
        """Return the number with which to ask the leader to check the registry's head."""
        self._requested, self._check_number = self._list_connections(), self._check_number + 1
        return self._check_number

    def on_checked(self, number: int) -> None:
        if number == self._check_number:
            self._verified = self._requested

    async def prove(self) -> bool:
        """Call it with the lease. A later rollback then fails the lease's next write."""
        return self.is_intact and await self._registry.probe_connections(self._verified.ids)

    def _list_connections(self) -> _Connections:
        return _Connections(self._count_gaps(), self._registry.list_connections())

    def _count_gaps(self) -> int:
        count, times = self._contacts
        return count + any(now - last > MAX_GAP_S for last, now in zip(times, _read_clocks(), strict=True))


def _read_clocks() -> tuple[float, float]:
    """The monotonic clock stops while the machine is suspended, and the wall clock can be set back."""
    return time.monotonic(), time.time()
