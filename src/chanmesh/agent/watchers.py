"""The leases of the programs that poll for one operator's instructions.

Only one of them gets the runs, because the agent takes every unfinished run for lost that a confirming
watcher does not list as running. Leases are not stored: after a restart of the agent, each watcher's next
poll renews its own.
"""

import contextlib
import math
import time
from collections.abc import Iterator
from dataclasses import dataclass

from chanmesh.errors import ConflictError
from chanmesh.model.instructions import LEASE_TIMEOUT_S, InstructionRequest, WatcherKind


@dataclass(eq=False, slots=True)
class Lease:
    """One poll's hold. A later poll of the same watcher replaces it, so an abandoned poll gets no run."""

    kind: WatcherKind
    takes_runs: bool
    expires_at: float = math.inf


class WatcherLeases:
    def __init__(self) -> None:
        self._leases: dict[str, Lease] = {}
        self._renewal_deadline = time.monotonic() + LEASE_TIMEOUT_S
        """Until this time, a watcher from before the agent's start may still hold its lease."""

    def _list_leases(self) -> list[Lease]:
        """Return the confirming watcher's first, and then the oldest."""
        now = time.monotonic()
        self._leases = {watcher: lease for watcher, lease in self._leases.items() if lease.expires_at > now}
        return sorted(self._leases.values(), key=lambda lease: lease.kind != "confirming")

    def find_recipient(self) -> Lease | None:
        """Return the lease that gets the runs."""
        return next((lease for lease in self._list_leases() if lease.takes_runs), None)

    def find_kind(self) -> WatcherKind | None:
        return next((lease.kind for lease in self._list_leases()), None)

    @property
    def is_hook_absent(self) -> bool:
        """Whether no confirming watcher can hold a lease."""
        return self.find_kind() != "confirming" and time.monotonic() >= self._renewal_deadline

    @contextlib.contextmanager
    def hold_lease(self, request: InstructionRequest) -> Iterator[Lease]:
        watcher, is_taken = request.watcher or "", self.find_kind() == "confirming"
        if request.is_confirming and is_taken and self.find_recipient() is not self._leases.get(watcher):
            raise ConflictError(
                "another `chanmesh watch --exec --confirm` is running for this operator; "
                "stop it, or pass --no-confirm for a command that only notifies"
            )
        if request.is_confirming:
            self._renewal_deadline = -math.inf
        kind: WatcherKind = "confirming" if request.is_confirming else "notifying"
        lease = self._leases[watcher] = Lease(kind, not request.is_notifier)
        try:
            yield lease
        finally:
            lease.expires_at = time.monotonic() + LEASE_TIMEOUT_S

    def release_lease(self, watcher: str) -> None:
        self._leases.pop(watcher, None)
