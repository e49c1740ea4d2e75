"""A typed asynchronous client for an agent's HTTP API.

async with AgentClient("http://127.0.0.1:7400", "op17", token) as client:
    revision = await client.patch_document({"cells": {"south": {"channels": [2, 9]}}})
    result = await client.wait_for_assignment(revision=revision)
"""

import asyncio
import contextlib
import math
import secrets
import time
from collections.abc import AsyncIterator, Callable, Iterable, Mapping
from typing import Self, TypeVar, cast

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
from chanmesh.model.availability import ChannelAvailability
from chanmesh.model.band_plan import BandPlan
from chanmesh.model.consent import CellDisclosure, ConsentChangeError, IncomingConstraint
from chanmesh.model.document import Document
from chanmesh.model.explanation import Explanation, NeighbourConstraint
from chanmesh.model.parsing import validate_operator_name
from chanmesh.model.replies import ErrorReply, WriteReply
from chanmesh.model.result import AgentStatus, ConsentRequest, Result, Retuning
from chanmesh.model.upload import Conversion, Upload
from chanmesh.model.what_if import WhatIfResult
from chanmesh.net.http_client import Reply, create_session, send_signed_request
from chanmesh.radio_client import RadioClient

T = TypeVar("T")

REQUEST_TIMEOUT_S = 60.0
POLL_TIMEOUT_S = 30.0
SHORT_POLL_TIMEOUT_S = 1.0
"""For a poll whose result is due also without a new epoch. An ordinary change has its verdict by then."""
RETRY_INTERVAL_S = 0.25


def _has_blocked_entries(pending: Result, verdict: Result, revision: int) -> bool:
    """Return whether the epoch of both results may hold a save up to `revision` without a refutation."""
    is_refuted = verdict.status == "unsatisfiable" or (verdict.refuted_count and verdict.excluded)
    is_held = min(verdict.held.values(), default=revision) < revision
    return is_held and (pending.saved_revision == verdict.revision or not is_refuted)


class AgentUnreachableError(ChanmeshError):
    """No response arrived. A write may or may not be saved: repeat it with the same idempotency key."""


class AuthenticationError(ChanmeshError):
    """The agent does not serve this operator with this token."""


class RateLimitError(ChanmeshError):
    """The request was refused because of a rate limit, so nothing was changed."""


TRANSIENT_ERRORS = (UndecidedError, AgentUnreachableError, RateLimitError)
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


def _format_timeout(timeout_s: float) -> str:
    return f"{max(timeout_s, 0.001):.3f}"


class AgentClient:
    """One operator's API. Many clients can share a `session`, which their caller then closes.

    The token is never sent: `net.http_auth` says what is. `find_url`, if given, replaces `url` before each
    request, so that the client follows an agent that restarts on another port.
    """

    def __init__(
        self,
        url: str,
        operator: str,
        token: str,
        session: aiohttp.ClientSession | None = None,
        find_url: Callable[[], str] | None = None,
    ) -> None:
        if not (token and token.isascii() and token.isprintable()):
            raise InputError("token must be printable ASCII text")
        self.url = url.rstrip("/")
        self.operator = validate_operator_name(operator)
        self.radios = RadioClient(self._send_request)
        self._token = token
        self._find_url = find_url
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

    async def get_document(self, *, in_force: bool = False) -> tuple[int, Document]:
        """Return the saved revision, or the one in force, and its document. Revision 0 is empty."""
        query = {"in_force": "true"} if in_force else None
        document, headers = await self._send_request("GET", "document", Document, query=query)
        etag = headers.get("ETag", "")
        try:
            return int(etag.removeprefix("W/").strip('"')), document  # A proxy that compresses weakens it.
        except ValueError:
            raise ChanmeshError(f"the ETag from {self.url} is {etag!r}; expected a revision") from None

    async def get_draft(self) -> Document:
        """Return what a frozen agent knows of its lost document. Any other raises `ConflictError`."""
        return (await self._send_request("GET", "draft", Document))[0]

    async def replace_document(
        self,
        document: Document | Mapping[str, object],
        *,
        if_match: int | None = None,
        idempotency_key: str | None = None,
        force: bool = False,
        defer_offline: bool = False,
    ) -> int:
        """Return the new revision, which is durable. With `if_match`, that must be the saved revision.

        The saved `accepted` and `declined` stay if a mapping omits them, or if a `Document` has no entries
        there. Without `force`, a change of consent raises `ConsentChangeError`. With `defer_offline`, a
        frozen agent does not wait for its offline neighbours, whose channels may then conflict with its own.
        """
        reply = await self.write_document(
            "PUT", "document", document, if_match, idempotency_key, force, defers_offline=defer_offline
        )
        return reply.revision

    async def patch_document(
        self,
        patch: Mapping[str, object],
        *,
        if_match: int | None = None,
        idempotency_key: str | None = None,
        force: bool = False,
    ) -> int:
        """Apply a JSON Merge Patch atomically, and return the new revision, which is durable."""
        reply = await self.write_document("PATCH", "document", patch, if_match, idempotency_key, force)
        return reply.revision

    async def revert_document(
        self, *, if_match: int | None = None, idempotency_key: str | None = None, force: bool = False
    ) -> int:
        """Save the document in force as a new revision, and return that revision."""
        reply = await self.write_document("POST", "revert", {}, if_match, idempotency_key, force)
        return reply.revision

    async def accept_constraints(self, constraints: Iterable[NeighbourConstraint | ConsentRequest]) -> int:
        """Consent to `constraints` on exactly these terms, and return the new revision."""
        reply = await self.write_document(
            "POST", "consent", {"decision": "accept", "constraints": [*constraints]}
        )
        return reply.revision

    async def decline_constraints(self, constraints: Iterable[NeighbourConstraint | ConsentRequest]) -> int:
        """Refuse `constraints`, even if they were accepted, and return the new revision."""
        reply = await self.write_document(
            "POST", "consent", {"decision": "decline", "constraints": [*constraints]}
        )
        return reply.revision

    async def run_what_if(
        self,
        *,
        document: Document | Mapping[str, object] | None = None,
        patch: Mapping[str, object] | None = None,
        local: bool = False,
        disclose: bool = False,
        timeout_s: float = POLL_TIMEOUT_S,
    ) -> WhatIfResult:
        """Return what saving either `document` or `patch` would do. With `local`, no neighbour is asked.

        Without `disclose`, none is asked either if that would have `WhatIfResult.disclosures`.
        """
        body = {
            name: value for name, value in (("document", document), ("patch", patch)) if value is not None
        }
        query = {
            "local": str(local).lower(),
            "disclose": str(disclose).lower(),
            "timeout": _format_timeout(timeout_s),
        }
        result, _ = await self._send_request(
            "POST", "what-if", WhatIfResult, query=query, body=body, timeout_s=REQUEST_TIMEOUT_S + timeout_s
        )
        return result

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
            query["timeout"] = _format_timeout(timeout_s)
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
                        revision=minimum_revision,
                        timeout_s=min(remaining_s, POLL_TIMEOUT_S),
                    )
                    is_covered = revision and result.revision >= revision and result.epoch >= minimum_epoch
                    if is_covered and result.status == "pending":  # Only a later revision is pending.
                        with contextlib.suppress(EpochUnavailableError):
                            verdict = await self.get_assignment(epoch=result.epoch)
                            result = (
                                result if _has_blocked_entries(result, verdict, minimum_revision) else verdict
                            )
            except (*TRANSIENT_ERRORS, TimeoutError) as error:
                reason = str(error) or f"no response from the agent at {self.url}"
            else:
                if result.status == "pending":
                    reason = f"no epoch covers revision {result.saved_revision} yet"
                    if not revision and (result.saved_revision or 0) > minimum_revision:
                        minimum_revision = result.saved_revision or 0
                        continue
                elif result.epoch >= minimum_epoch and result.revision >= minimum_revision:
                    return result
                else:
                    reason = f"the latest epoch is {result.epoch}, which covers revision {result.revision}"
            await asyncio.sleep(min(RETRY_INTERVAL_S, max(deadline - time.monotonic(), 0)))
        raise UndecidedError(f"timed out after {timeout_s:g} s: {reason}")

    async def watch_assignments(self, after: int | None = None) -> AsyncIterator[Result]:
        """Yield results above the epoch `after` in order, through any outage. None starts with the latest.

        No change of `Result.channels` is skipped, so a result can be `pending` or `unsatisfiable`. Epochs
        grow, except that a `pending` result can follow the replay of its epoch. Raises `UndecidedError` once
        the operator has left or is revoked.
        """
        epoch, is_replay, timeout_s = after or 0, False, POLL_TIMEOUT_S
        while True:
            try:
                result = await self.get_assignment(after=epoch, timeout_s=timeout_s)
            except TRANSIENT_ERRORS as error:
                if isinstance(error, UndecidedError) and await self._is_removed():
                    raise
                timeout_s = POLL_TIMEOUT_S
                await asyncio.sleep(RETRY_INTERVAL_S)
                continue
            is_new = result.epoch > epoch or (is_replay and result.epoch == epoch)
            epoch, is_replay = max(epoch, result.epoch), result.latest_epoch is not None
            timeout_s = SHORT_POLL_TIMEOUT_S if is_replay else POLL_TIMEOUT_S
            if is_new and (result.status != "pending" or result.in_force is not None):
                yield result

    async def _is_removed(self) -> bool:
        try:
            connectivity = (await self.get_status()).connectivity
        except TRANSIENT_ERRORS:
            return False
        return connectivity is not None and connectivity.is_removed

    async def get_status(self) -> AgentStatus:
        return (await self._send_request("GET", "status", AgentStatus))[0]

    async def get_explanation(self) -> Explanation:
        """Raise `EpochUnavailableError` if this operator takes part in no refutation."""
        return (await self._send_request("GET", "explanation", Explanation))[0]

    async def find_availability(self, cell: str) -> ChannelAvailability:
        """Return what blocks each channel of `cell`, and the free channels. No neighbour is asked."""
        return (await self._send_request("GET", "availability", ChannelAvailability, query={"cell": cell}))[0]

    async def convert_tables(self, upload: Upload) -> Conversion:
        """Return the patch that spreadsheets make of the saved document, or their errors. Save nothing."""
        return (await self._send_request("POST", "tables", Conversion, body=upload))[0]

    async def get_band_plan(self) -> BandPlan | None:
        return (await self._send_request("GET", "band-plan", cast(type[BandPlan | None], BandPlan | None)))[0]

    async def list_neighbour_constraints(self) -> list[IncomingConstraint]:
        return (await self._send_request("GET", "neighbour-constraints", list[IncomingConstraint]))[0]

    async def list_retunings(self) -> list[Retuning]:
        return (await self._send_request("GET", "retunings", list[Retuning]))[0]

    async def get_disclosure(self) -> dict[str, CellDisclosure]:
        return (await self._send_request("GET", "disclosure", dict[str, CellDisclosure]))[0]

    async def write_document(
        self,
        method: str,
        resource: str,
        body: object,
        if_match: int | None = None,
        idempotency_key: str | None = None,
        is_forced: bool = False,
        *,
        reverted_to: int | None = None,
        defers_offline: bool = False,
    ) -> WriteReply:
        """Send any write, such as "PATCH" of "document", and return its whole reply."""
        # aiohttp repeats a PUT whose connection drops. Without a key, the repeat would be a second write.
        headers = {
            "Idempotency-Key": secrets.token_urlsafe(12) if idempotency_key is None else idempotency_key
        }
        if if_match is not None:
            headers["If-Match"] = f'"{if_match}"'
        query = {"force": "true"} if is_forced else {}
        if defers_offline:
            query["defer_offline"] = "true"
        if reverted_to is not None:
            query["revision"] = str(reverted_to)
        reply, _ = await self._send_request(
            method, resource, WriteReply, query=query, headers=headers, body=body
        )
        return reply

    async def _send_request(
        self,
        method: str,
        resource: str,
        response_type: type[T],
        *,
        query: Mapping[str, str] | None = None,
        headers: Mapping[str, str] | None = None,
        body: object = None,
        timeout_s: float = REQUEST_TIMEOUT_S,
    ) -> tuple[T, Mapping[str, str]]:
        if self._session is None:
            self._session = create_session()
        if self._find_url is not None:
            self.url = self._find_url()
        if method == "PATCH":
            headers = {"Content-Type": "application/merge-patch+json", **(headers or {})}
        try:
            reply = await send_signed_request(
                self._session,
                method,
                self.url,
                f"/v1/operators/{self.operator}/{resource}",
                self._token,
                timeout_s=timeout_s,
                query=query,
                headers=headers,
                body=None if body is None else msgspec.json.encode(body),
            )
        except (aiohttp.InvalidURL, aiohttp.NonHttpUrlClientError):
            raise InputError(f"url is {self.url!r}; expected http://HOST:PORT") from None
        except (aiohttp.ClientError, TimeoutError) as error:
            reason = str(error) or type(error).__name__
            if isinstance(error, aiohttp.ClientConnectorError):
                reason = "cannot connect"
            raise AgentUnreachableError(f"no response from the agent at {self.url}: {reason}") from error
        return self._decode_reply(reply, response_type), reply.headers

    def _decode_reply(self, reply: Reply, response_type: type[T]) -> T:
        try:
            if reply.status == 200:
                return msgspec.json.decode(reply.body, type=response_type)
            failure = msgspec.json.decode(reply.body, type=ErrorReply)
        except (msgspec.DecodeError, UnicodeError) as error:
            raise ChanmeshError(f"unexpected HTTP {reply.status} body from {self.url}: {error}") from None
        if failure.changes:
            raise ConsentChangeError(failure.changes)
        raise _ERROR_CLASSES.get(failure.code, ChanmeshError)(failure.error)
