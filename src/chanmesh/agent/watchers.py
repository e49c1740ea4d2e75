"""The leases of the programs that poll for one operator's instructions.

Only one of them gets the runs, because the agent takes every unfinished run for lost that the caller does not
list as running. Leases are not stored: after a restart of the agent, each watcher's next poll renews its own.
"""

import contextlib
import math
import time
from collections.abc import Iterator
from dataclasses import dataclass

from chanmesh.errors import ConflictError
from chanmesh.model.instructions import LEASE_TIMEOUT_S, WatcherKind


@dataclass(eq=False, slots=True)
class Lease:
    """One poll's hold. A later poll of the same watcher replaces it, so an abandoned poll gets no run."""

    kind: WatcherKind
    expires_at: float = math.inf


class WatcherLeases:
    def __init__(self) -> None:
        self._leases: dict[str, Lease] = {}

    def find_recipient(self) -> Lease | None:
        """Return the lease that gets the runs: the confirming watcher's, or else the oldest."""
        now = time.monotonic()
        self._leases = {watcher: lease for watcher, lease in self._leases.items() if lease.expires_at > now}
        return min(self._leases.values(), key=lambda lease: lease.kind != "confirming", default=None)

    @contextlib.contextmanager
    def hold_lease(self, watcher: str, is_confirming: bool) -> Iterator[Lease]:
        recipient = self.find_recipient()
        is_taken = recipient is not None and recipient.kind == "confirming"
        if is_confirming and is_taken and recipient is not self._leases.get(watcher):
            raise ConflictError(
                "another `chanmesh watch --exec --confirm` is running for this operator; "
                "stop it, or pass --no-confirm for a command that only notifies"
            )
        lease = self._leases[watcher] = Lease("confirming" if is_confirming else "notifying")
        try:
            yield lease
        finally:
            lease.expires_at = time.monotonic() + LEASE_TIMEOUT_S

    def release_lease(self, watcher: str) -> None:
        self._leases.pop(watcher, None)
