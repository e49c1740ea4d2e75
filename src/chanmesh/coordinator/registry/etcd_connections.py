"""One long-lived connection to each etcd member, which shows that the member's process has not ended.

A member can return to an earlier state only by restarting, and a TLS connection survives no restart.
"""

import asyncio
import contextlib
import itertools
import ssl
from collections.abc import Sequence, Set

import aiohttp

from chanmesh.coordinator.registry.interface import WATCH_INTERVAL_S

PROBE_TIMEOUT_S = 3.0

_connection_ids = itertools.count()


class _MemberConnection:
    def __init__(self, url: str, context: ssl.SSLContext) -> None:
        self.open_id: int | None = None
        """The id of the connection that answered the last probe."""
        self._url, self._last_id, self._lock = url, next(_connection_ids), asyncio.Lock()
        trace = aiohttp.TraceConfig()
        trace.on_connection_create_start.append(self._on_connecting)
        connector = aiohttp.TCPConnector(ssl=context, limit=1)
        self.session = aiohttp.ClientSession(connector=connector, trace_configs=[trace])

    async def _on_connecting(self, *_: object) -> None:
        self.open_id, self._last_id = None, next(_connection_ids)

    async def probe_member(self) -> int | None:
        """Return the id of the connection on which a new request is answered. A cancellation closes it."""
        async with self._lock:
            try:
                async with (
                    asyncio.timeout(PROBE_TIMEOUT_S),
                    self.session.get(f"{self._url}/version") as reply,
                ):
                    await reply.read()
                    reply.raise_for_status()  # A proxy answers with an error for a member that is down.
                self.open_id = self._last_id
            except (aiohttp.ClientError, OSError):
                self.open_id, self._last_id = None, next(_connection_ids)
            return self.open_id


class MemberConnections:
    def __init__(self, urls: Sequence[str], context: ssl.SSLContext) -> None:
        self._members = [_MemberConnection(url, context) for url in urls]
        self._min_count = (len(urls) + 1) // 2
        """This many members have one in common with every majority."""
        self._probes: set[asyncio.Task[int | None]] = set()

    def list_open(self) -> frozenset[int]:
        """Any thread may call it. The result is empty unless enough members are connected."""
        ids = frozenset(each for member in self._members if (each := member.open_id) is not None)
        return ids if self.is_sufficient(ids) else frozenset()

    def is_sufficient(self, ids: Set[int]) -> bool:
        return len(ids) >= self._min_count

    async def probe_members(self, ids: Set[int] | None) -> bool:
        """Return whether enough of the connections `ids` answer a new request. None accepts any."""
        probes = [asyncio.create_task(member.probe_member()) for member in self._members]
        self._probes = {each for each in self._probes if not each.done()}.union(probes)
        answered, pending = set[int](), set(probes)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(PROBE_TIMEOUT_S):
                while pending and not self.is_sufficient(answered):
                    done, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
                    results = (each for task in done if (each := task.result()) is not None)
                    answered.update(each for each in results if ids is None or each in ids)
        return self.is_sufficient(answered)

    async def keep_open(self) -> None:
        async def poll_member(member: _MemberConnection) -> None:
            while True:
                await member.probe_member()
                await asyncio.sleep(WATCH_INTERVAL_S)

        await asyncio.gather(*map(poll_member, self._members))

    async def close(self) -> None:
        for probe in self._probes:
            probe.cancel()
        await asyncio.gather(*self._probes, return_exceptions=True)
        for member in self._members:
            await member.session.close()
