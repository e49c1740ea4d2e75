"""Tells a failover from a start after which the registry may have been rolled back.

A registry can only go back while it is stopped. A process that saw a leader's fenced step, and has reached
the registry at short intervals since, therefore knows that the registry still has every committed epoch.
"""

import time

from chanmesh.coordinator.registry.etcd import DEFAULT_LEASE_TTL_S

MAX_GAP_S = DEFAULT_LEASE_TTL_S


class Continuity:
    def __init__(self) -> None:
        self.is_intact = False
        self._contact_times = _read_clocks()

    def on_fenced_step(self) -> None:
        """This process has led, or followed a leader through, a step that checked the registry's head."""
        self.is_intact, self._contact_times = True, _read_clocks()

    def on_registry_reached(self) -> None:
        previous, self._contact_times = self._contact_times, _read_clocks()
        if any(now - before > MAX_GAP_S for before, now in zip(previous, self._contact_times, strict=True)):
            self.is_intact = False

    def on_term_ended(self, has_registry_failed: bool) -> None:
        """The renewals of the lease have reached the registry until now, unless it has failed."""
        self.is_intact, self._contact_times = self.is_intact and not has_registry_failed, _read_clocks()


def _read_clocks() -> tuple[float, float]:
    """The monotonic clock stops while the machine is suspended, and the wall clock can be set back."""
    return time.monotonic(), time.time()
