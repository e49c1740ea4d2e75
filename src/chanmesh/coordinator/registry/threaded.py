"""Runs a registry on an event loop of its own, in another thread.

An HTTP request takes several iterations of its event loop. On the loop of an overloaded leader that can
exceed the lease, and the next leader, to which every member reconnects at once, is overloaded too.
"""

import asyncio
import threading
import time
from collections.abc import Callable, Coroutine, Mapping, Set
from typing import TypeVar

from chanmesh.coordinator.registry.interface import Lease, Registry, RegistryError

T = TypeVar("T")

MAX_STALL_S = 20.0
"""A lease is no longer renewed once its holder's event loop has not run for this long."""


class RegistryThread:
    def __init__(self) -> None:
        # uvloop logs a traceback if a TLS request is cancelled while its reply arrives, as hedges are.
        self._loop = asyncio.SelectorEventLoop()
        self._thread = threading.Thread(target=self._loop.run_forever, name="registry", daemon=True)
        self._thread.start()

    async def run(self, operation: Coroutine[object, None, T]) -> T:
        """Cancellation takes effect later, so a cancelled commit has an unknown outcome."""
        return await asyncio.wrap_future(asyncio.run_coroutine_threadsafe(operation, self._loop))

    def call(self, function: Callable[[], T]) -> T:
        """Block until `function` has run inside the thread's event loop."""

        async def call_function() -> T:
            return function()

        return asyncio.run_coroutine_threadsafe(call_function(), self._loop).result()

    def stop(self) -> None:
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()


class ThreadedRegistry:
    def __init__(self, create_registry: Callable[[], Registry], max_stall_s: float = MAX_STALL_S) -> None:
        self._thread = RegistryThread()
        self._max_stall_s = max_stall_s
        try:
            self._registry = self._thread.call(create_registry)
        except BaseException:
            self._thread.stop()
            raise

    async def elect_leader(self, address: str) -> Lease | str:
        outcome = await self._thread.run(self._registry.elect_leader(address))
        if isinstance(outcome, str):
            return outcome
        return ThreadedLease(outcome, self._thread, self._max_stall_s)

    async def find_leader(self) -> str | None:
        return await self._thread.run(self._registry.find_leader())

    async def preload_rows(self) -> None:
        await self._thread.run(self._registry.preload_rows())

    async def is_lease_stale(self, address: str) -> bool:
        return await self._thread.run(self._registry.is_lease_stale(address))

    async def depose_leader(self, address: str) -> None:
        await self._thread.run(self._registry.depose_leader(address))

    async def watch_reachability(self, on_reached: Callable[[], None]) -> None:
        await self._thread.run(self._registry.watch_reachability(on_reached))

    def list_connections(self) -> frozenset[int]:
        return self._registry.list_connections()

    def is_sufficient(self, connections: Set[int]) -> bool:
        return self._registry.is_sufficient(connections)

    async def probe_connections(self, connections: Set[int] | None) -> bool:
        return await self._thread.run(self._registry.probe_connections(connections))

    async def report_leaderless(self, address: str, operator_count: int) -> None:
        await self._thread.run(self._registry.report_leaderless(address, operator_count))

    async def list_leaderless(self) -> dict[str, int]:
        return await self._thread.run(self._registry.list_leaderless())

    async def close(self) -> None:
        try:
            await self._thread.run(self._registry.close())
        finally:
            self._thread.stop()


class ThreadedLease:
    def __init__(self, lease: Lease, thread: RegistryThread, max_stall_s: float) -> None:
        self._lease = lease
        self._thread = thread
        self._max_stall_s = max_stall_s
        self._active_at = time.monotonic()

    async def read_rows(self) -> dict[str, bytes]:
        return await self._thread.run(self._lease.read_rows())

    async def commit(self, writes: Mapping[str, bytes | None]) -> None:
        await self._thread.run(self._lease.commit(writes))

    async def confirm(self) -> None:
        await self._thread.run(self._lease.confirm())

    async def release(self) -> None:
        await self._thread.run(self._lease.release())

    async def keep_alive(self) -> None:
        heartbeat = asyncio.create_task(self._report_activity())
        try:
            await self._thread.run(self._renew_while_active())
        finally:
            heartbeat.cancel()

    async def _report_activity(self) -> None:
        while True:
            self._active_at = time.monotonic()
            await asyncio.sleep(self._max_stall_s / 10)

    async def _renew_while_active(self) -> None:
        renewal = asyncio.create_task(self._lease.keep_alive())
        try:
            while (remaining_s := self._active_at + self._max_stall_s - time.monotonic()) > 0:
                await asyncio.wait([renewal], timeout=remaining_s)
                if renewal.done():
                    return renewal.result()
            raise RegistryError(f"the leader's event loop did not run for {self._max_stall_s:g} s")
        finally:
            renewal.cancel()
