"""Tells a failover from a start after which the registry may have been rolled back.

A registry can only go back while it is stopped. A process that saw a leader's fenced step, and has reached
the registry at short intervals since, therefore knows that the registry still has every committed epoch.
"""

import time

from chanmesh.coordinator.registry.etcd import DEFAULT_LEASE_TTL_S

MAX_GAP_S = DEFAULT_LEASE_TTL_S


class Continuity:
    """`on_registry_reached` runs in the registry's thread, so that a busy event loop causes no gap."""

    def __init__(self) -> None:
        self._contacts = (0, _read_clocks())
        """The number of gaps so far, and the times of the last contact."""
        self._polled_gap_count = 0
        self._covered_gap_count: int | None = None

    @property
    def is_intact(self) -> bool:
        return self._covered_gap_count == self._count_gaps()

    def on_registry_reached(self) -> None:
        self._contacts = (self._count_gaps(), _read_clocks())

    def on_election_polled(self) -> None:
        """The event loop has handled the frames that a leader sent before the gaps so far."""
        self._polled_gap_count = self._contacts[0]

    def on_fenced_step(self) -> None:
        """This process has led, or followed a leader through, a step that checked the registry's head."""
        self._covered_gap_count = self._polled_gap_count

    def _count_gaps(self) -> int:
        count, times = self._contacts
        return count + any(now - last > MAX_GAP_S for last, now in zip(times, _read_clocks(), strict=True))


def _read_clocks() -> tuple[float, float]:
    """The monotonic clock stops while the machine is suspended, and the wall clock can be set back."""
    return time.monotonic(), time.time()
