"""What a coordinator replica needs from a registry."""

from collections.abc import Callable, Mapping, Set
from typing import Protocol

from chanmesh.errors import ChanmeshError

FORMAT_VERSION = 1
WATCH_INTERVAL_S = 0.5


class RegistryError(ChanmeshError):
    """The registry is unreachable or failing, or the lease is lost.

    After a failed commit, the transaction may or may not have been applied, so the leader must step down.
    """


class DetachedRegistryError(ChanmeshError):
    """The registry's file was deleted or replaced. Only a new process can open its successor."""


class Lease(Protocol):
    """One term of leadership. Calls to `commit`, `confirm` and `read_rows` must not overlap."""

    async def read_rows(self) -> dict[str, bytes]:
        """Return every row that this and earlier leaders committed. Call it before the first commit."""

    async def commit(self, writes: Mapping[str, bytes | None]) -> None:
        """Apply `writes` atomically and durably, unless a later lease exists. None deletes a key."""

    async def confirm(self) -> None:
        """Return only if no later lease existed at some instant during this call."""

    async def keep_alive(self) -> None:
        """Renew the lease until it is lost, then raise RegistryError."""

    async def release(self) -> None:
        """Let another replica lead at once. On failure the lease expires instead."""


class Registry(Protocol):
    async def elect_leader(self, address: str) -> Lease | str:
        """Acquire the lease for the replica at `address`, or return the address of its holder."""

    async def find_leader(self) -> str | None:
        """Return the address of the lease's holder, if there is one."""

    async def preload_rows(self) -> None:
        """Bring a copy of the rows up to date, so that the next lease reads only the later commits."""

    async def is_lease_stale(self, address: str) -> bool:
        """Return whether the replica at `address` holds the lease, and has not renewed it for a second."""

    async def depose_leader(self, address: str) -> None:
        """End the lease without waiting for its expiry, if the replica at `address` holds it.

        This is safe even if that replica still runs, because the fence does not depend on time.
        """

    async def watch_reachability(self, on_reached: Callable[[], None]) -> None:
        """Call `on_reached`, from any thread, every `WATCH_INTERVAL_S` while the registry answers."""

    def list_connections(self) -> frozenset[int]:
        """Return an id for each open connection to a process of the registry, if they are sufficient."""

    def is_sufficient(self, connections: Set[int]) -> bool:
        """Return whether every commit has reached a process with one of `connections`."""

    async def probe_connections(self, connections: Set[int] | None) -> bool:
        """Return whether sufficient of `connections` answer a new request. None opens and accepts any."""

    async def report_leaderless(self, address: str, operator_count: int) -> None:
        """Record for a few seconds that the replica at `address` reaches no leader."""

    async def list_leaderless(self) -> dict[str, int]:
        """Return the operator count of each replica with such a record."""

    async def close(self) -> None: ...
