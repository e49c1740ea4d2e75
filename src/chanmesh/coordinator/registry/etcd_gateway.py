"""A client for etcd's v3 JSON gateway, with failover between members.

The gateway encodes bytes as base64 and 64-bit integers as strings, and omits fields that are zero or false.
"""

import asyncio
import contextlib
import random
import ssl
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import aiohttp
import msgspec

from chanmesh.coordinator.registry.etcd_certificates import CLIENT_FILE
from chanmesh.coordinator.registry.etcd_connections import MemberConnections
from chanmesh.coordinator.registry.interface import RegistryError
from chanmesh.errors import InputError
from chanmesh.net.pki import AUTHORITY_FILE

_HEADERS = {"Content-Type": "application/json", "Grpc-Metadata-hasleader": "true"}
"""With `hasleader`, a member that has lost its quorum fails at once instead of blocking."""

_RETRYABLE_CODES = frozenset({1, 2, 4, 13, 14})
"""gRPC's Cancelled, Unknown, DeadlineExceeded, Internal and Unavailable."""
_OVERLOAD_MESSAGE = "etcdserver: too many requests"
"""The member is behind in applying its log. The code, ResourceExhausted, is also that of a full quota."""

MIN_HEDGE_DELAY_S = 0.1
"""A request is hedged after this long, plus `_HEDGE_LATENCY_FACTOR` times its method's usual latency."""
_HEDGE_LATENCY_FACTOR = 3
_LATENCY_WEIGHT = 0.2
_RETRY_INTERVAL_S = 0.05
_MAX_ERROR_BYTES = 300


class EtcdRefusalError(RegistryError):
    """etcd rejected the request itself, for example over its size or the storage quota."""


class EtcdGateway:
    def __init__(self, urls: Sequence[str], tls_directory: Path) -> None:
        for url in urls:
            if not url.startswith("https://"):
                raise InputError(f"etcd URL {url!r} does not start with https://")
        try:
            context = ssl.create_default_context(cafile=tls_directory / AUTHORITY_FILE)
            context.load_cert_chain(tls_directory / CLIENT_FILE)
        except OSError as error:
            raise InputError(
                f"{tls_directory}: cannot load {AUTHORITY_FILE} and {CLIENT_FILE}: {error}"
            ) from error
        self._urls = [url.rstrip("/") for url in urls]
        self._index = random.randrange(len(urls))
        self._latencies_s: dict[str, float] = {}
        """For each method, a moving average over the successful calls."""
        self._session = aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=context), headers=_HEADERS)
        self.connections = MemberConnections(self._urls, context)

    async def close(self) -> None:
        await self._session.close()
        await self.connections.close()

    async def call(self, method: str, request: dict[str, Any], timeout_s: float) -> dict[str, Any]:
        """Send one request. After a failure, whose outcome is unknown, the next call uses another member.

        `timeout_s` bounds the wait for each part of the reply, so a large one can arrive over a slow link.
        """
        index, error_type, loop = self._index, RegistryError, asyncio.get_running_loop()
        started_at = loop.time()
        url = f"{self._urls[index]}/v3/{method}"
        try:
            async with (
                asyncio.timeout(timeout_s) as timeout,
                self._session.post(url, data=msgspec.json.encode(request)) as response,
            ):
                content = bytearray()
                async for chunk in response.content.iter_any():
                    content += chunk
                    timeout.reschedule(loop.time() + timeout_s)
                # A missing lease also has the status 404.
                if response.status == 404 and b"etcdserver:" not in content:
                    raise aiohttp.ClientError("HTTP 404; set `enable-grpc-gateway: true` in etcd's file")
                if response.status != 200 and not content.startswith(b"{"):
                    text = content[:_MAX_ERROR_BYTES].decode(errors="replace").strip()
                    raise aiohttp.ClientError(f"HTTP {response.status}: {text}")
                reply: dict[str, Any] = msgspec.json.decode(content, type=dict)
            if response.status == 200 and "error" not in reply:
                self._index, latency_s = index, self._latencies_s.get(method, 0.0)
                self._latencies_s[method] = latency_s + _LATENCY_WEIGHT * (
                    loop.time() - started_at - latency_s
                )
                return reply
            reason = str(reply.get("message") or reply.get("error"))
            if reply.get("code", 2) not in _RETRYABLE_CODES and reason != _OVERLOAD_MESSAGE:
                error_type = EtcdRefusalError
        except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
            reason = str(error) or f"no reply within {timeout_s:g} s"
        self._leave_member(index)
        raise error_type(f"{url}: {reason}")

    def _leave_member(self, index: int) -> None:
        """Concurrent requests that fail at one member move on by one member in all."""
        if self._index == index:
            self._index = (index + 1) % len(self._urls)

    async def call_hedged(
        self, deadline: float, method: str, request: dict[str, Any], timeout_s: float = 1.0
    ) -> dict[str, Any]:
        """Like `call_until`, but a late request is also sent to the other members, one at a time.

        A member can hang, and etcd drops what a member has forwarded to a failed leader without an error.
        """
        index = self._index
        tasks = [asyncio.create_task(self.call_until(deadline, method, request, timeout_s))]
        delay_s = MIN_HEDGE_DELAY_S + _HEDGE_LATENCY_FACTOR * self._latencies_s.get(method, 0.0)
        try:
            done, _ = await asyncio.wait(tasks, timeout=delay_s)
            if not done:
                self._leave_member(index)
                tasks.append(asyncio.create_task(self._send_hedges(method, request, 1.5 * delay_s)))
                done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            return min(done, key=lambda task: task.exception() is not None).result()
        finally:
            for task in tasks:
                task.cancel()

    async def _send_hedges(self, method: str, request: dict[str, Any], timeout_s: float) -> dict[str, Any]:
        """A refusal does not end it, because it may be the answer to a duplicate of a successful request."""
        while True:
            with contextlib.suppress(RegistryError):
                return await self.call(method, request, timeout_s)
            await asyncio.sleep(_RETRY_INTERVAL_S)

    async def call_until(
        self, deadline: float, method: str, request: dict[str, Any], timeout_s: float = 1.0
    ) -> dict[str, Any]:
        """Repeat an idempotent request until `deadline` on the event loop's clock.

        `timeout_s` is for the first try and grows with each, so that a slow cluster still makes progress.
        """
        loop = asyncio.get_running_loop()
        while True:
            started_at = loop.time()
            try:
                return await self.call(method, request, timeout_s)
            except EtcdRefusalError:
                raise
            except RegistryError:
                if loop.time() > deadline:
                    raise
            if loop.time() - started_at > timeout_s / 2:
                timeout_s *= 1.5
            await asyncio.sleep(_RETRY_INTERVAL_S)
