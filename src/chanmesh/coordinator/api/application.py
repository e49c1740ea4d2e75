"""The cooperative's HTTP API and status page. Any replica answers, by calling the leader."""

import asyncio
import logging
import time
from datetime import datetime
from types import NoneType
from typing import Annotated, TypeVar, cast

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from chanmesh import limits
from chanmesh.control_client.enrolment import Token, hash_authority
from chanmesh.coordinator import admin
from chanmesh.coordinator.api.metrics import render_metrics
from chanmesh.coordinator.backup import encode_backup
from chanmesh.coordinator.replica.server import Replica
from chanmesh.core.leader.archive import EpochRecord
from chanmesh.errors import ConflictError, EpochUnavailableError, InputError, UndecidedError
from chanmesh.model.band_plan import parse_band_plan
from chanmesh.model.parsing import decode_json, decode_toml
from chanmesh.net.http_tokens import enable_signed_requests, is_authorized, read_verified_body
from chanmesh.net.rate_limit import RateLimit
from chanmesh.net.responses import create_json_response, translate_errors
from chanmesh.net.static_files import add_page_routes

logger = logging.getLogger(__name__)

Body = TypeVar("Body")

_METRICS_CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8"


class CooperativeApi:
    def __init__(self, replica: Replica) -> None:
        self._replica = replica
        self._call_leader = replica.router.call_leader
        self._token = replica.directory.read_token()
        self._initial_addresses = replica.directory.read_addresses()
        self._limit = RateLimit(limits.MAX_ADMIN_REQUEST_RATE)

    def create_application(self) -> web.Application:
        application = web.Application(
            middlewares=[translate_errors], client_max_size=limits.MAX_ADMIN_BODY_BYTES
        )
        enable_signed_requests(application)
        protected_routes = (
            ("GET", "/v1/status", self._get_status),
            ("GET", "/v1/epochs", self._list_epochs),
            ("GET", "/v1/epochs/{epoch}", self._get_epoch),
            ("POST", "/v1/solve", self._request_solve),
            ("GET", "/v1/attempts/{id}/participants", self._list_participants),
            ("DELETE", "/v1/attempts/{id}", self._cancel_attempt),
            ("POST", "/v1/audit", self._request_audit),
            ("GET", "/v1/members", self._list_members),
            ("DELETE", "/v1/members/{operator}", self._revoke_member),
            ("POST", "/v1/invitations", self._create_invitations),
            ("PATCH", "/v1/settings", self._change_settings),
            ("GET", "/v1/band-plan", self._get_band_plan),
            ("PUT", "/v1/band-plan", self._publish_band_plan),
            ("DELETE", "/v1/band-plan", self._publish_band_plan),
            ("GET", "/v1/band-plan/withdrawal", self._get_schedule),
            ("DELETE", "/v1/band-plan/withdrawal", self._cancel_withdrawal),
            ("GET", "/v1/mode", self._get_mode),
            ("PUT", "/v1/mode", self._set_mode),
            ("POST", "/v1/registry/confirmation", self._confirm_registry),
            ("POST", "/v1/authority/rotation", self._rotate_authority),
            ("GET", "/v1/backup", self._create_backup),
        )
        for method, path, handler in protected_routes:
            application.router.add_route(method, path, self._require_token(handler))
        application.router.add_get("/healthz", self._check_health)
        application.router.add_get("/metrics", self._get_metrics)
        add_page_routes(application, "chanmesh.coordinator.api")
        return application

    def _require_token(self, handler: Handler) -> Handler:
        async def handle_request(request: web.Request) -> web.StreamResponse:
            if not is_authorized(request, self._token):
                raise web.HTTPUnauthorized(text="expected 'Authorization: Bearer TOKEN' with the API token")
            if not self._limit.try_acquire(time.monotonic()):
                raise web.HTTPTooManyRequests(text=f"the limit is {self._limit.rate:g} requests a second")
            return await handler(request)

        return handle_request

    async def _get_status(self, request: web.Request) -> web.Response:
        query = admin.GetStatus(_parse_query(request, "changes", bool, True))
        return create_json_response(await self._call_leader(query, admin.CooperativeStatus))

    async def _list_epochs(self, request: web.Request) -> web.Response:
        after = _parse_query(request, "after", int, 0)
        status = await self._call_leader(admin.GetStatus(), admin.CooperativeStatus)
        return create_json_response([summary for summary in status.history if summary.epoch > after])

    async def _get_epoch(self, request: web.Request) -> web.Response:
        try:
            query = msgspec.convert(dict(request.match_info), admin.GetEpoch, strict=False)
            return create_json_response(await self._call_leader(query, EpochRecord))
        except msgspec.ValidationError as error:
            raise InputError(f"epoch is {request.match_info['epoch'][:40]!r}: {error}") from error
        except ConflictError as error:
            raise EpochUnavailableError(str(error)) from error

    async def _request_solve(self, request: web.Request) -> web.Response:
        solve = await _parse_body(request, admin.Solve)
        receipt = await self._call_leader(solve, admin.SolveReceipt)
        logger.info("solve requested", extra={"kind": solve.kind})
        return create_json_response(receipt)

    async def _list_participants(self, request: web.Request) -> web.Response:
        query = admin.ListParticipants(request.match_info["id"].lower())
        return create_json_response(await self._call_leader(query, list[str]))

    async def _cancel_attempt(self, request: web.Request) -> web.Response:
        attempt_id = request.match_info["id"].lower()
        await self._call_leader(admin.CancelAttempt(attempt_id), NoneType)
        logger.info("attempt cancelled", extra={"attempt": attempt_id})
        return create_json_response({"id": attempt_id})

    async def _request_audit(self, request: web.Request) -> web.Response:
        return create_json_response(await self._call_leader(admin.Audit(), admin.AuditReceipt))

    async def _list_members(self, request: web.Request) -> web.Response:
        try:
            query = msgspec.convert(dict(request.query), admin.ListMembers, strict=False)
        except msgspec.ValidationError as error:
            raise InputError(f"query: {error}") from error
        return create_json_response(await self._call_leader(query, list[admin.MemberStatus]))

    async def _revoke_member(self, request: web.Request) -> web.Response:
        operator = request.match_info["operator"]
        await self._call_leader(admin.Revoke(operator, _parse_query(request, "force", bool, False)), NoneType)
        return create_json_response(admin.MemberStatus(operator, "revoked"))

    async def _create_invitations(self, request: web.Request) -> web.Response:
        invite = await _parse_body(request, admin.Invite)
        created = await self._call_leader(invite, list[admin.InvitationSecret])
        authority_hash = hash_authority(self._replica.authority.certificate_pem)
        addresses = self._replica.router.addresses or self._initial_addresses
        logger.info("invitations created", extra={"invitation_count": len(created)})
        return create_json_response(
            [
                admin.InvitationToken(
                    item.operator,
                    Token(
                        item.operator, item.secret, authority_hash, addresses, not invite.is_replacement
                    ).encode(),
                    item.expires_at,
                )
                for item in created
            ]
        )

    async def _change_settings(self, request: web.Request) -> web.Response:
        changes = await _parse_body(request, dict[str, str | list[str] | None])
        settings = await self._call_leader(admin.ChangeSettings(changes), admin.Settings)
        logger.info("settings changed", extra=msgspec.structs.asdict(settings))
        return create_json_response(settings)

    async def _get_band_plan(self, request: web.Request) -> web.Response:
        status = await self._call_leader(admin.GetStatus(), admin.CooperativeStatus)
        return create_json_response(status.band_plan)

    async def _publish_band_plan(self, request: web.Request) -> web.Response:
        if unknown := sorted(request.query.keys() - {"force", "confirm", "start", "deadline"}):
            raise InputError(f"unknown query parameter {unknown[0][:40]!r}")
        plan = None
        if request.method == "PUT":
            decode = decode_toml if request.content_type == "application/toml" else decode_json
            plan = parse_band_plan(decode(await read_verified_body(request), "request body"), "request body")
        times = [_parse_time(request, name) for name in ("start", "deadline")]
        if plan is None and times != [None, None]:
            raise InputError("a removal has no start and no deadline")
        is_forced, is_confirmed = (_parse_query(request, name, bool, False) for name in ("force", "confirm"))
        await self._call_leader(admin.PublishBandPlan(plan, is_forced, is_confirmed, *times), NoneType)
        logger.info("band plan removed" if plan is None else "band plan published")
        return create_json_response(plan)

    async def _get_schedule(self, request: web.Request) -> web.Response:
        status = await self._call_leader(admin.GetStatus(), admin.CooperativeStatus)
        return create_json_response(status.band_plan_schedule)

    async def _cancel_withdrawal(self, request: web.Request) -> web.Response:
        try:
            cancellation = msgspec.convert(dict(request.query), admin.CancelWithdrawal)
        except msgspec.ValidationError as error:
            raise InputError(f"query: {error}") from error
        await self._call_leader(cancellation, NoneType)
        logger.info("withdrawal cancelled")
        return await self._get_schedule(request)

    async def _get_mode(self, request: web.Request) -> web.Response:
        status = await self._call_leader(admin.GetStatus(), admin.CooperativeStatus)
        return create_json_response(status.build_mode_status())

    async def _set_mode(self, request: web.Request) -> web.Response:
        change = await _parse_body(request, admin.SetMode)
        await self._call_leader(change, NoneType)
        logger.info("mode set", extra={"mode": change.mode})
        return await self._get_mode(request)

    async def _confirm_registry(self, request: web.Request) -> web.Response:
        await self._call_leader(admin.ConfirmRegistry(), NoneType)
        return create_json_response({"registry": "confirmed"})

    async def _rotate_authority(self, request: web.Request) -> web.Response:
        rotation = await _parse_body(request, admin.RotateAuthority)
        return create_json_response(await self._call_leader(rotation, admin.AuthorityStatus))

    async def _create_backup(self, request: web.Request) -> web.Response:
        rows = await self._call_leader(admin.ReadRows(), dict[str, bytes])
        content = await asyncio.to_thread(encode_backup, rows, self._replica.authority)
        return web.Response(body=content, content_type="application/gzip")

    async def _check_health(self, request: web.Request) -> web.Response:
        if not self._replica.router.has_leader.is_set():
            raise UndecidedError("this replica reaches no leader")
        return create_json_response({"status": "ok", "is_leader": self._replica.leadership is not None})

    async def _get_metrics(self, request: web.Request) -> web.Response:
        body = await render_metrics(self._replica)
        return web.Response(body=body, headers={"Content-Type": _METRICS_CONTENT_TYPE})


async def _parse_body(request: web.Request, body_type: type[Body]) -> Body:
    try:
        return msgspec.convert(decode_json(await read_verified_body(request), "request body"), body_type)
    except (msgspec.ValidationError, UnicodeError, web.RequestPayloadError) as error:
        raise InputError(f"request body: {error}") from error


def _parse_time(request: web.Request, name: str) -> float | None:
    """Return the parameter `name`, which is RFC 3339 with an offset, or seconds since 1970."""
    if name not in request.query:
        return None
    time_type = cast(type[datetime], Annotated[datetime, msgspec.Meta(tz=True)])
    return _parse_query(request, name, time_type, datetime.min).timestamp()


def _parse_query(request: web.Request, name: str, value_type: type[Body], default: Body) -> Body:
    try:
        return msgspec.convert(request.query.get(name, default), value_type, strict=False)
    except msgspec.ValidationError as error:
        raise InputError(f"{name} is {request.query[name][:40]!r}: {error}") from error
