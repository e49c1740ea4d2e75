"""The leader's record of the cooperative's replicas, including those that are down or refused."""

import time
from collections.abc import Collection, Container, Iterable, Mapping

from chanmesh.coordinator.leadership.tables import Table
from chanmesh.versions import Build

_REFUSAL_DURATION_S = 10.0
"""A refused replica retries much sooner, so it is listed for as long as it runs."""
_MAX_REFUSAL_COUNT = 256


class KnownReplicas:
    def __init__(self, stored: Mapping[str, bytes], writes: dict[str, bytes | None]) -> None:
        self._down_times: Table[float] = Table("replica", float, stored, writes)
        """Each replica's address, and since when it is not connected, or 0."""
        self._unheard = Table("unheard-replica", bool, stored, writes)
        """The replicas that have not connected since the last cold start."""
        self._refusals: dict[str, tuple[str, float]] = {}

    def list_addresses(self) -> tuple[str, ...]:
        return tuple(sorted(self._down_times))

    def list_unheard(self) -> list[str]:
        """Return the replicas whose files may hold something that the registry has lost."""
        return sorted(self._unheard)

    def on_cold_start(self, addresses: Iterable[str]) -> None:
        """`addresses` are the replicas that this one knows of, which the registry may have lost."""
        for address in {*addresses, *self._down_times}:
            self._down_times.setdefault(address, time.time())
            self._unheard[address] = True

    def record_connected(self, connected: Collection[str]) -> None:
        """A lone coordinator is not recorded, because it may return under another address."""
        if self._down_times or len(connected) > 1:
            for address in {*self._down_times, *connected}:
                is_connected = address in connected
                self._down_times[address] = 0.0 if is_connected else self._down_times[address] or time.time()
        for address in connected:
            self._unheard.pop(address, None)

    def remove_others(self, kept: Collection[str]) -> None:
        for address in set(self._down_times).difference(kept):
            del self._down_times[address]
            self._unheard.pop(address, None)

    def list_down(self, connected: Container[str]) -> dict[str, float]:
        return {
            address: down_at or time.time()
            for address, down_at in sorted(self._down_times.items())
            if address not in connected
        }

    def record_refusal(self, host: str, build: Build) -> None:
        if host in self._refusals or len(self._refusals) < _MAX_REFUSAL_COUNT:
            self._refusals[host] = (build.describe(), time.monotonic() + _REFUSAL_DURATION_S)

    def list_refused(self) -> dict[str, str]:
        """Return the build of each host whose replica has another protocol version."""
        self._refusals = {host: each for host, each in self._refusals.items() if each[1] > time.monotonic()}
        return {host: build for host, (build, _) in sorted(self._refusals.items())}
