"""A typed asynchronous client for the cooperative's HTTP API."""

import asyncio
from collections.abc import AsyncIterator, Mapping, Sequence
from contextlib import suppress
from typing import Literal, Self, TypeVar
from urllib.parse import parse_qsl, urlencode

import aiohttp
import msgspec

from chanmesh.coordinator import admin
from chanmesh.core.leader.archive import EpochRecord
from chanmesh.core.leader.status import AuditStatus, EpochSummary
from chanmesh.errors import ChanmeshError, ConflictError, InputError, UndecidedError
from chanmesh.model.band_plan import BandPlan
from chanmesh.model.observation import CooperativeMode
from chanmesh.model.parsing import validate_operator_name
from chanmesh.net.http_client import create_session, send_signed_request

Result = TypeVar("Result")

_POLL_INTERVAL_S = 0.25
_ERROR_CLASSES = {400: InputError, 409: ConflictError, 413: InputError, 503: UndecidedError}


class CoordinatorUnreachableError(ChanmeshError):
    """No response arrived. The request may or may not have taken effect."""


class _ErrorBody(msgspec.Struct):
    error: str


class CooperativeClient:
    """Use as an asynchronous context manager, or call `close`."""

    def __init__(self, url: str, token: str, timeout_s: float = 30.0) -> None:
        if not (token and token.isascii() and token.isprintable()):
            raise InputError("the API token must be printable ASCII text")
        self.url = url.rstrip("/")
        self.token = token
        self._timeout_s = timeout_s
        self._session = create_session()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()

    async def close(self) -> None:
        await self._session.close()

    async def get_status(self, lists_changes: bool = True) -> admin.CooperativeStatus:
        """Without `lists_changes`, `changes` is empty, and the answer is quick also in a first night."""
        return await self._call(
            "GET", "status" if lists_changes else "status?changes=0", admin.CooperativeStatus
        )

    async def list_epochs(self, after: int = 0) -> list[EpochSummary]:
        """Return the epochs above `after` that the leader's bounded history still holds, oldest first."""
        return await self._call("GET", f"epochs?after={after}", list[EpochSummary])

    async def get_epoch(self, epoch: int) -> EpochRecord:
        return await self._call("GET", f"epochs/{epoch}", EpochRecord)

    async def watch_epochs(self, after: int) -> AsyncIterator[EpochSummary]:
        """Yield each epoch above `after`. Keeps polling while the replica or the leader is down."""
        while True:
            try:
                summaries = await self.list_epochs(after)
            except (UndecidedError, CoordinatorUnreachableError):
                summaries = []
            for summary in summaries:
                after = summary.epoch
                yield summary
            await asyncio.sleep(_POLL_INTERVAL_S)

    async def request_solve(self, kind: Literal["nightly", "cold"]) -> admin.SolveReceipt:
        """Return once the request is durable."""
        return await self._call("POST", "solve", admin.SolveReceipt, {"kind": kind})

    @staticmethod
    def _format_attempt_path(attempt_id: str) -> str:
        if not (attempt_id.isascii() and attempt_id.isalnum()):
            raise InputError(
                f"attempt is {attempt_id!r}, expected an id from `chanmesh cooperative attempts`"
            )
        return f"attempts/{attempt_id}"

    async def list_participants(self, attempt_id: str) -> list[str]:
        return await self._call("GET", f"{self._format_attempt_path(attempt_id)}/participants", list[str])

    async def cancel_attempt(self, attempt_id: str) -> None:
        await self._send_request("DELETE", self._format_attempt_path(attempt_id), None)

    async def audit_refutation(self) -> AuditStatus:
        """Have the standing refutations rechecked, and wait for the outcome through any failover."""
        receipt = await self._call("POST", "audit", admin.AuditReceipt)
        while True:
            with suppress(UndecidedError, CoordinatorUnreachableError):
                audit = (await self.get_status(lists_changes=False)).audit
                if audit is None:
                    raise ConflictError(f"a solved epoch replaced epoch {receipt.epoch} during its audit")
                if audit.round < receipt.round:  # A new leader does not know of the request.
                    receipt = await self._call("POST", "audit", admin.AuditReceipt)
                elif audit.state != "running":
                    return audit
            await asyncio.sleep(_POLL_INTERVAL_S)

    async def list_members(self, name: str = "") -> list[admin.MemberStatus]:
        return await self._call("GET", f"members?{urlencode({'name': name})}", list[admin.MemberStatus])

    async def invite_operators(
        self,
        operators: Sequence[str],
        lifetime_s: float = admin.DEFAULT_INVITATION_LIFETIME_S,
        is_replacement: bool = False,
    ) -> list[admin.InvitationToken]:
        body = {"operators": operators, "lifetime_s": lifetime_s, "is_replacement": is_replacement}
        return await self._call("POST", "invitations", list[admin.InvitationToken], body)

    async def revoke_member(self, operator: str, is_forced: bool = False) -> admin.MemberStatus:
        resource = f"members/{validate_operator_name(operator)}?force={int(is_forced)}"
        return await self._call("DELETE", resource, admin.MemberStatus)

    async def change_settings(self, changes: Mapping[str, object]) -> admin.Settings:
        return await self._call("PATCH", "settings", admin.Settings, changes)

    async def publish_band_plan(
        self,
        plan: BandPlan,
        is_forced: bool = False,
        is_confirmed: bool = False,
        start_at: float | None = None,
        deadline_at: float | None = None,
    ) -> None:
        """Until `start_at`, the plan is only announced. Both times are in seconds since 1970."""
        times = {"start": start_at, "deadline": deadline_at}
        query = "".join(f"&{name}={each:.3f}" for name, each in times.items() if each is not None)
        await self._send_request(
            "PUT", f"band-plan?force={int(is_forced)}&confirm={int(is_confirmed)}{query}", plan
        )

    async def cancel_withdrawal(self) -> None:
        """Take back the announced plan or, if there is none, the withdrawal in progress."""
        is_announced = (
            await self.get_status(lists_changes=False)
        ).band_plan_schedule.announcement is not None
        part = "announcement" if is_announced else "withdrawal"
        await self._send_request("DELETE", f"band-plan/withdrawal?part={part}", None)

    async def remove_band_plan(self, is_confirmed: bool = False) -> None:
        """`is_confirmed` is needed if this drops an announcement or a pending deadline."""
        await self._send_request("DELETE", f"band-plan?confirm={int(is_confirmed)}", None)

    async def set_mode(self, mode: CooperativeMode) -> None:
        await self._send_request("PUT", "mode", {"mode": mode})

    async def confirm_registry(self) -> None:
        """State that the registry was not rolled back. Raise ConflictError if it is known to have been."""
        await self._send_request("POST", "registry/confirmation", None)

    async def rotate_authority(
        self, action: Literal["start", "finish"], is_forced: bool = False
    ) -> admin.AuthorityStatus:
        body = {"action": action, "is_forced": is_forced}
        return await self._call("POST", "authority/rotation", admin.AuthorityStatus, body)

    async def download_backup(self) -> bytes:
        return await self._send_request("GET", "backup", None, admin.BACKUP_TIMEOUT_S)

    async def _call(
        self, method: str, resource: str, result_type: type[Result], body: object = None
    ) -> Result:
        try:
            return msgspec.json.decode(await self._send_request(method, resource, body), type=result_type)
        except msgspec.DecodeError as error:
            raise ChanmeshError(
                f"unexpected response from {self.url}, which may run another release of chanmesh: {error}"
            ) from error

    async def _send_request(
        self, method: str, resource: str, body: object, extra_timeout_s: float = 0.0
    ) -> bytes:
        path, _, query = resource.partition("?")
        try:
            response = await send_signed_request(
                self._session,
                method,
                self.url,
                f"/v1/{path}",
                self.token,
                timeout_s=self._timeout_s + extra_timeout_s,
                query=dict(parse_qsl(query)),
                body=None if body is None else msgspec.json.encode(body),
            )
        except (aiohttp.InvalidURL, aiohttp.NonHttpUrlClientError):
            raise InputError(f"url is {self.url!r}, expected http://HOST:PORT") from None
        except (aiohttp.ClientError, TimeoutError) as error:
            reason = str(error) or type(error).__name__
            raise CoordinatorUnreachableError(f"no response from {self.url}: {reason}") from error
        if response.status == 200:
            return response.body
        try:
            message = msgspec.json.decode(response.body, type=_ErrorBody).error
        except msgspec.DecodeError:
            message = f"unexpected HTTP {response.status} from {self.url}"
        raise _ERROR_CLASSES.get(response.status, ChanmeshError)(message)
