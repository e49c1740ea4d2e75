"""Loses stores on a machine other than the recorder's.

That machine reads each store and reports it before it is destroyed. The recorder then treats the loss as in
`chaos run`. The requests carry the operator's API token without TLS, like those of the test cluster's APIs.
"""

import contextlib
import hmac
from collections.abc import AsyncIterator, Iterable, Mapping
from http import HTTPStatus

import msgspec
from aiohttp import ClientSession, hdrs, web

from chanmesh.errors import ChanmeshError, InputError
from chanmesh.net.http_server import start_http_server
from chanmesh.testing.launcher.chaos.clients import ClientLoad
from chanmesh.testing.launcher.chaos.cluster import get_snapshot_path, restore_snapshot
from chanmesh.testing.launcher.machine import Machine
from chanmesh.testing.stored_results import StoredResults

MAX_REPORT_BYTES = 256 * 2**20


class LossReport(msgspec.Struct):
    store: StoredResults
    is_silent: bool


@contextlib.asynccontextmanager
async def serve_loss_reports(
    address: str, load: ClientLoad, tokens: Mapping[str, str]
) -> AsyncIterator[set[str]]:
    """Listen on `address`. The yielded set collects the operators that report a loss."""
    reported: set[str] = set()

    def authenticate_operator(request: web.Request) -> str:
        operator, header = request.match_info["operator"], request.headers.get(hdrs.AUTHORIZATION, "")
        if operator not in tokens or not hmac.compare_digest(
            header.encode(errors="replace"), f"Bearer {tokens[operator]}".encode()
        ):
            raise web.HTTPUnauthorized
        return operator

    async def list_epochs(request: web.Request) -> web.Response:
        authenticate_operator(request)
        return web.json_response(load.list_epochs())

    async def record_loss(request: web.Request) -> web.Response:
        operator = authenticate_operator(request)
        report = msgspec.json.decode(await request.read(), type=LossReport)
        reported.add(operator)
        await load.handle_disk_loss([operator], lambda *_: report.store, report.is_silent)
        return web.Response()

    application = web.Application(client_max_size=MAX_REPORT_BYTES)
    application.add_routes([web.get("/{operator}", list_epochs), web.post("/{operator}", record_loss)])
    async with contextlib.AsyncExitStack() as resources:
        await start_http_server(web.AppRunner(application), address, resources)
        yield reported


def check_stopped(machine: Machine, operators: Iterable[str]) -> None:
    for operator in operators:
        if machine.is_running(name := machine.get_operator_process(operator).name):
            raise InputError(f"operator {operator!r}: process {name} is still running")


async def lose_store(machine: Machine, operator: str, recorder_address: str, loses_key: bool) -> None:
    """Replace the store with its snapshot, or with nothing. It stays if the recorder has not confirmed."""
    check_stopped(machine, [operator])
    url, paths = f"http://{recorder_address}/{operator}", machine.list_store_paths(operator)
    headers = {hdrs.AUTHORIZATION: f"Bearer {machine.read_access().operator_tokens[operator]}"}

    async def send_request(method: str, body: bytes | None = None) -> bytes:
        async with (
            ClientSession() as session,
            session.request(method, url, headers=headers, data=body) as reply,
        ):
            if reply.status != HTTPStatus.OK:
                raise ChanmeshError(f"{method} {url}: the recorder answered with status {reply.status}")
            return await reply.read()

    epochs = msgspec.json.decode(await send_request("GET"), type=list[int])
    report = LossReport(machine.read_stored_results(operator, epochs), get_snapshot_path(paths[0]).exists())
    await send_request("POST", msgspec.json.encode(report))
    restore_snapshot([*paths, machine.get_recovery_key_path(operator)] if loses_key else paths)
