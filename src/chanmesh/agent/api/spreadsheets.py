"""Handlers of the requests that read or write spreadsheets. They import on demand, to save memory."""

import asyncio

from aiohttp import web

from chanmesh.agent.api.backend import Backend
from chanmesh.agent.api.requests import check_query, parse_timeout, read_write_request
from chanmesh.agent.memory import require_channel_memory, require_memory, translate_memory_error
from chanmesh.errors import ConflictError, InputError, UndecidedError
from chanmesh.model.diagnostics import format_value
from chanmesh.model.frequencies import UNIT_EXPONENTS
from chanmesh.model.glossary import FROZEN_REASON, MARKED_REASON
from chanmesh.model.parsing import convert_struct, require_object
from chanmesh.model.result import Result
from chanmesh.model.upload import Upload
from chanmesh.net.responses import create_json_response

MAX_READ_ATTEMPT_COUNT = 3
_BYTES_PER_UPLOADED_BYTE = 50
"""The memory of a table's rows and entries."""


async def convert_tables(request: web.Request, operator: str, service: Backend) -> web.Response:
    from chanmesh.model.tables.conversion import convert_upload

    check_query(request)
    write = await read_write_request(request)
    upload = await write.parse_body(lambda data: convert_struct(require_object(data, "the body"), Upload))
    if not upload.files:
        raise InputError("files is empty; expected at least one file")
    if (status := service.get_status()).needs_replacement or status.is_restored:
        raise ConflictError(FROZEN_REASON if status.needs_replacement else MARKED_REASON)
    require_memory(_BYTES_PER_UPLOADED_BYTE * len(write.body), "reading the tables")
    arguments = (upload, *await service.get_document(), service.get_band_plan(), require_channel_memory)
    with translate_memory_error("reading the tables"):
        return create_json_response(await asyncio.to_thread(convert_upload, *arguments))


async def _read_last_known(service: Backend, timeout_s: float | None) -> Result:
    """Return the latest result or, if that cannot be established, the channels that the agent has."""
    try:
        return await service.read_assignment(epoch=None, after=None, revision=None, timeout_s=timeout_s)
    except UndecidedError:
        status = service.get_status()
        if status.is_restored or (known := status.last_known) is None:
            raise
        return Result(status.operator, status.epoch, known.revision, "unconfirmed", in_force=known)


async def export_channels(request: web.Request, operator: str, service: Backend) -> web.Response:
    from chanmesh.model.cell_texts import has_same_targets
    from chanmesh.model.tables.export import format_export

    check_query(request, ("unit", "timeout"))
    if (unit := request.query.get("unit")) not in (None, *UNIT_EXPONENTS):
        raise InputError(f"unit is {format_value(unit)}; expected one of {', '.join(UNIT_EXPONENTS)}")
    for _ in range(MAX_READ_ATTEMPT_COUNT):  # A commit between the two reads repeats them.
        result = await _read_last_known(service, parse_timeout(request))
        if result.channels is None:
            raise ConflictError("no channels are in force, so there is nothing to export")
        if has_same_targets(radios := await service.radios.read_status(), result):
            text = format_export(result, radios, service.get_band_plan(), unit)
            return web.Response(text=text, content_type="text/csv", headers={"Cache-Control": "no-store"})
    raise UndecidedError("the targets changed during each read; repeat the request")
