"""A typed asynchronous client for an agent's HTTP API.

async with AgentClient("http://127.0.0.1:7400", "op17", token) as client:
    revision = await client.patch_document({"cells": {"south": {"channels": [2, 9]}}})
    result = await client.wait_for_assignment(revision=revision)
"""

import asyncio
import math
import time
from collections.abc import AsyncIterator, Mapping
from typing import Self, TypeVar

import aiohttp
import msgspec

from chanmesh.errors import (
    ChanmeshError,
    ConflictError,
    EpochUnavailableError,
    InputError,
    RevisionMismatchError,
    UndecidedError,
)
from chanmesh.model.document import Document
from chanmesh.model.explanation import Explanation
from chanmesh.model.parsing import validate_operator_name
from chanmesh.model.replies import ErrorReply, WriteReply
from chanmesh.model.result import AgentStatus, Result

T = TypeVar("T")

REQUEST_TIMEOUT_S = 60.0
POLL_TIMEOUT_S = 30.0
RETRY_INTERVAL_S = 0.25


class AgentUnreachableError(ChanmeshError):
    """No response arrived. A write may or may not be saved: repeat it with the same idempotency key."""


class AuthenticationError(ChanmeshError):
    """The agent does not serve this operator with this token."""


class RateLimitError(ChanmeshError):
    """The request was refused because of a rate limit, so nothing was changed."""


_ERROR_CLASSES: dict[str, type[ChanmeshError]] = {
    "invalid_input": InputError,
    "too_large": InputError,
    "unauthorized": AuthenticationError,
    "epoch_unavailable": EpochUnavailableError,
    "conflict": ConflictError,
    "revision_mismatch": RevisionMismatchError,
    "rate_limited": RateLimitError,
    "unavailable": UndecidedError,
}


class AgentClient:
    """One operator's API. Many clients can share a `session`, which their caller then closes."""

    def __init__(
        self, url: str, operator: str, token: str, session: aiohttp.ClientSession | None = None
    ) -> None:
        if not (token and token.isascii() and token.isprintable()):
            raise InputError("token must be printable ASCII text")
        self.url = url.rstrip("/")
        self.operator = validate_operator_name(operator)
        self._authorization = f"Bearer {token}"
        self._session = session
        self._owns_session = session is None

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()

    async def close(self) -> None:
        if self._owns_session and self._session is not None:
            await self._session.close()
            self._session = None

    async def get_document(self) -> tuple[int, Document]:
        """Return the saved revision and document. Revision 0 is an empty document."""
        document, headers = await self._send_request("GET", "document", Document)
        return int(headers["ETag"].strip('"')), document

    async def replace_document(
        self,
        document: Document | Mapping[str, object],
        *,
        if_match: int | None = None,
        idempotency_key: str | None = None,
    ) -> int:
        """Return the new revision, which is durable. With `if_match`, that must be the saved revision."""
        return await self._write_document("PUT", "application/json", document, if_match, idempotency_key)

    async def patch_document(
        self, patch: Mapping[str, object], *, if_match: int | None = None, idempotency_key: str | None = None
    ) -> int:
        """Apply a JSON Merge Patch atomically, and return the new revision, which is durable."""
        content_type = "application/merge-patch+json"
        return await self._write_document("PATCH", content_type, patch, if_match, idempotency_key)

    async def get_assignment(
        self,
        *,
        epoch: int | None = None,
        after: int | None = None,
        revision: int | None = None,
        timeout_s: float | None = None,
    ) -> Result:
        """Send one read. `after` and `revision` long-poll, and return the current result at timeout."""
        counters = {"epoch": epoch, "after": after, "revision": revision}
        query = {name: str(value) for name, value in counters.items() if value is not None}
        if timeout_s is not None:
            query["timeout"] = f"{max(timeout_s, 0.001):.3f}"
        request_timeout_s = REQUEST_TIMEOUT_S + (timeout_s or 0)
        result, _ = await self._send_request(
            "GET", "assignment", Result, query=query, timeout_s=request_timeout_s
        )
        return result

    async def wait_for_assignment(
        self, *, after: int | None = None, revision: int | None = None, timeout_s: float | None = None
    ) -> Result:
        """Return the first result that is not pending, has an epoch above `after` and covers `revision`.

        Retries while the agent or the coordinator is down. Raises `UndecidedError` after `timeout_s`.
        """
        deadline = time.monotonic() + (math.inf if timeout_s is None else timeout_s)
        minimum_epoch, minimum_revision = (after or 0) + 1, revision or 0
        reason = "the timeout is not positive"
        while (remaining_s := deadline - time.monotonic()) > 0:
            try:
                async with asyncio.timeout(min(remaining_s + 1, REQUEST_TIMEOUT_S)):
                    result = await self.get_assignment(
                        after=minimum_epoch - 1,
                        revision=minimum_revision or None,
                        timeout_s=min(remaining_s, POLL_TIMEOUT_S),
                    )
            except (UndecidedError, AgentUnreachableError, RateLimitError, TimeoutError) as error:
                reason = str(error) or f"no response from the agent at {self.url}"
            else:
                if result.status == "pending":
                    reason = f"no epoch covers revision {result.saved_revision} yet"
                    if (result.saved_revision or 0) > minimum_revision:
                        minimum_revision = result.saved_revision or 0
                        continue
                elif result.epoch >= minimum_epoch and result.revision >= minimum_revision:
                    return result
                else:
                    reason = f"the latest epoch is {result.epoch}, which covers revision {result.revision}"
            await asyncio.sleep(min(RETRY_INTERVAL_S, max(deadline - time.monotonic(), 0)))
        raise UndecidedError(f"timed out after {timeout_s:g} s: {reason}")

    async def watch_assignments(self, after: int | None = None) -> AsyncIterator[Result]:
        """Yield the latest result whenever the epoch grows. Epochs in quick succession may be skipped."""
        while True:
            result = await self.wait_for_assignment(after=after)
            after = result.epoch
            yield result

    async def get_status(self) -> AgentStatus:
        return (await self._send_request("GET", "status", AgentStatus))[0]

    async def get_explanation(self) -> Explanation:
        """Raise `EpochUnavailableError` if the latest epoch is not unsatisfiable."""
        return (await self._send_request("GET", "explanation", Explanation))[0]

    async def _write_document(
        self, method: str, content_type: str, value: object, if_match: int | None, idempotency_key: str | None
    ) -> int:
        headers = {"Content-Type": content_type}
        if if_match is not None:
            headers["If-Match"] = f'"{if_match}"'
        if idempotency_key is not None:
            headers["Idempotency-Key"] = idempotency_key
        payload = aiohttp.BytesPayload(msgspec.json.encode(value))
        reply, _ = await self._send_request(method, "document", WriteReply, headers=headers, payload=payload)
        return reply.revision

    async def _send_request(
        self,
        method: str,
        resource: str,
        response_type: type[T],
        *,
        query: Mapping[str, str] | None = None,
        headers: Mapping[str, str] | None = None,
        payload: aiohttp.Payload | None = None,
        timeout_s: float = REQUEST_TIMEOUT_S,
    ) -> tuple[T, Mapping[str, str]]:
        if self._session is None:
            self._session = aiohttp.ClientSession()
        try:
            async with self._session.request(
                method,
                f"{self.url}/v1/operators/{self.operator}/{resource}",
                params=query,
                data=payload,
                headers={"Authorization": self._authorization, **(headers or {})},
                timeout=aiohttp.ClientTimeout(total=timeout_s),
                allow_redirects=False,
            ) as response:
                body = await response.read()
        except (aiohttp.InvalidURL, aiohttp.NonHttpUrlClientError):
            raise InputError(f"url is {self.url!r}; expected http://HOST:PORT") from None
        except (aiohttp.ClientError, TimeoutError) as error:
            reason = str(error) or type(error).__name__
            if isinstance(error, aiohttp.ClientConnectorError):
                reason = "cannot connect"
            raise AgentUnreachableError(f"no response from the agent at {self.url}: {reason}") from error
        try:
            if response.status == 200:
                return msgspec.json.decode(body, type=response_type), response.headers
            failure = msgspec.json.decode(body, type=ErrorReply)
        except (msgspec.DecodeError, UnicodeError) as error:
            raise ChanmeshError(f"unexpected HTTP {response.status} body from {self.url}: {error}") from None
        raise _ERROR_CLASSES.get(failure.code, ChanmeshError)(failure.error)
