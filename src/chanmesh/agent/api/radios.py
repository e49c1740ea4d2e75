"""Handlers of the requests about what is on the air."""

from functools import partial
from typing import TypeVar

import msgspec
from aiohttp import web

from chanmesh.agent.api.backend import Backend
from chanmesh.agent.api.requests import check_query, parse_timeout, read_write_request
from chanmesh.errors import InputError
from chanmesh.model.instructions import (
    Confirmation,
    ForcedClearance,
    InstructionRequest,
    ModeChange,
    WatcherRelease,
)
from chanmesh.net.responses import create_json_response

T = TypeVar("T")

WATCHER_TIMEOUT_S = 30.0
PERSON_TIMEOUT_S = 2.0
"""How long a request without a watcher waits by default while a cell waits. It covers a swap's probes."""


def _convert_body(body_type: type[T], data: object) -> T:
    try:
        return msgspec.convert(data, body_type)
    except (msgspec.ValidationError, UnicodeError) as error:
        raise InputError(f"invalid body: {error}") from None


async def _read_body(request: web.Request, body_type: type[T], parameters: tuple[str, ...] = ()) -> T:
    check_query(request, parameters)
    return await (await read_write_request(request)).parse_body(partial(_convert_body, body_type))


async def get_cells(request: web.Request, operator: str, service: Backend) -> web.Response:
    check_query(request)
    return create_json_response(await service.radios.read_status())


async def get_conflicts(request: web.Request, operator: str, service: Backend) -> web.Response:
    check_query(request)
    return create_json_response(await service.radios.list_conflicts())


async def request_instructions(request: web.Request, operator: str, service: Backend) -> web.Response:
    body = await _read_body(request, InstructionRequest, ("timeout",))
    if body.watcher is None and body != InstructionRequest():
        raise InputError("the body has no watcher, so it must be empty")
    if body.is_notifier if body.is_confirming else body.hooks is not None:
        raise InputError("the field 'hooks' needs 'is_confirming', and 'is_notifier' excludes it")
    timeout_s = parse_timeout(request) or (PERSON_TIMEOUT_S if body.watcher is None else WATCHER_TIMEOUT_S)
    return create_json_response(await service.radios.request_instructions(body, timeout_s))


async def release_watcher(request: web.Request, operator: str, service: Backend) -> web.Response:
    body = await _read_body(request, WatcherRelease)
    service.radios.release_watcher(body.watcher)
    return create_json_response(body)


async def confirm_radios(request: web.Request, operator: str, service: Backend) -> web.Response:
    body = await _read_body(request, Confirmation)
    if sum(field is not None for field in (body.channels, body.epoch, body.sequence)) != 1:
        raise InputError("expected exactly one of the fields 'channels', 'epoch' and 'sequence'")
    if body.sequence is None and (body.outcome != "done" or body.cells is not None):
        raise InputError("the fields 'outcome' and 'cells' need the field 'sequence'")
    return create_json_response(await service.radios.confirm_radios(body))


async def force_clearance(request: web.Request, operator: str, service: Backend) -> web.Response:
    check_query(request)
    write = await read_write_request(request)
    body = await write.parse_body(partial(_convert_body, ForcedClearance))
    if not body.force:
        raise InputError("force is false; expected true, because the cell may start into a conflict")
    key = write.idempotency[0] if write.idempotency else None
    return create_json_response(await service.radios.force_clearance(body.cell, body.target, key))


async def set_mode(request: web.Request, operator: str, service: Backend) -> web.Response:
    await _read_body(request, ModeChange)
    return create_json_response(await service.radios.set_manual_mode())


ROUTES = (
    ("GET", "cells", get_cells),
    ("GET", "conflicts", get_conflicts),
    ("POST", "instructions", request_instructions),
    ("POST", "release", release_watcher),
    ("POST", "confirm", confirm_radios),
    ("POST", "clear", force_clearance),
    ("PUT", "mode", set_mode),
)
"""(method, resource below the operator's path, handler)."""
