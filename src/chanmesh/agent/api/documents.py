"""Handlers of the requests that read or edit the document."""

import asyncio
from collections.abc import Callable
from functools import partial

import msgspec
from aiohttp import web

from chanmesh.agent.api.backend import Backend, FrozenError
from chanmesh.agent.api.requests import (
    WriteRequest,
    check_query,
    parse_counter,
    parse_flag,
    parse_timeout,
    read_write_request,
)
from chanmesh.agent.memory import require_channel_memory, translate_memory_error
from chanmesh.core.agent.editing import Edit, create_replacement, create_revert
from chanmesh.errors import ChanmeshError, ConflictError, InputError, RevisionMismatchError, UndecidedError
from chanmesh.model import consent
from chanmesh.model.band_plan import BandPlan
from chanmesh.model.diagnostics import format_value
from chanmesh.model.document import Document
from chanmesh.model.editing import CONSENT_SECTIONS
from chanmesh.model.parsing import check_fields, parse_document, require_object
from chanmesh.model.replies import ErrorReply
from chanmesh.model.what_if import mark_unchecked
from chanmesh.net.responses import create_json_response

DEFAULT_WHAT_IF_TIMEOUT_S = 30.0
THREADED_EDIT_BYTES = 2_048
"""Each 30 bytes of a patch can expand to `limits.MAX_CHANNEL_COUNT` channels."""
THREADED_EDIT_ATTEMPT_COUNT = 3
"""After this many concurrent saves, the converted patch is applied on the event loop."""
_WRITE_FLAGS = {"PUT": ("defer_offline",), "PATCH": ("unshare",)}
"""The query flags of each method.

`unshare` changes nothing, because the saved document has every acceptance.
"""


def _parse_replacement(operator: str, data: object) -> Edit:
    document = parse_document(data)
    if document.operator != operator:
        raise InputError(f"operator is {document.operator!r}; expected {operator!r}, as in the URL")
    sections = require_object(data, "the document")
    return create_replacement(document, [name for name in CONSENT_SECTIONS if name not in sections])


def _parse_patch(plan: BandPlan | None, data: object) -> Edit:
    from chanmesh.model.patch_notation import TextPatch  # On demand, to save an agent's memory.

    return Edit(TextPatch(data, plan, require_channel_memory).apply_to)


def _parse_decision(data: object) -> Edit:
    try:
        body = msgspec.convert(data, consent.ConsentDecision)
    except (msgspec.ValidationError, UnicodeError) as error:
        raise InputError(f"invalid consent decision: {error}") from None
    # A decision names its constraints, so it is its own confirmation.
    edit = consent.accept_constraints if body.decision == "accept" else consent.decline_constraints
    return Edit(lambda saved: edit(saved, body.constraints), confirmed=consent.CHANGE_KINDS)


def _parse_what_if(operator: str, plan: BandPlan | None, data: object) -> Edit:
    fields = require_object(data, "the body")
    check_fields(fields, ("document", "patch", "consent"))
    if len(fields) != 1:
        raise InputError("expected exactly one of the fields 'document', 'patch' and 'consent'")
    if "consent" in fields:
        return _parse_decision(fields["consent"])
    return (
        _parse_patch(plan, fields["patch"])
        if "patch" in fields
        else _parse_replacement(operator, fields["document"])
    )


async def _prepare_edit(service: Backend, write: WriteRequest, parse_edit: Callable[[object], Edit]) -> Edit:
    """Return the edit of `write`. A large one is applied in a thread, and then only repeats that outcome."""
    edit = await write.parse_body(parse_edit)
    if edit.is_replacement or len(write.body) <= THREADED_EDIT_BYTES:
        return edit
    try:
        _, latest = await service.get_document()
        for _ in range(THREADED_EDIT_ATTEMPT_COUNT):
            base = latest
            outcome = await asyncio.to_thread(_try_edit, edit, base)
            if (latest := (await service.get_document())[1]) is base:
                break
    except (ConflictError, UndecidedError):
        return edit  # The agent has no document to edit, which the service reports.

    def repeat_outcome(saved: Document) -> Document:
        if saved is not base:
            return edit.apply(saved)
        if isinstance(outcome, ChanmeshError):
            raise outcome  # Not earlier, because the repeat of a saved write succeeds.
        return outcome

    return edit._replace(apply=repeat_outcome)


def _try_edit(edit: Edit, saved: Document) -> Document | ChanmeshError:
    try:
        with translate_memory_error("the change"):
            return edit.apply(saved)
    except ChanmeshError as error:
        return error.with_traceback(None)


async def _write_document(
    request: web.Request, operator: str, service: Backend, parse_edit: Callable[[object], Edit]
) -> web.Response:
    """Save the edit that `parse_edit` makes of the body."""
    check_query(request, ("force", *_WRITE_FLAGS.get(request.method, ())))
    flags = {name: parse_flag(request, name) for name in request.query}
    write = await read_write_request(request)
    edit = await _prepare_edit(service, write, parse_edit)
    edit = edit._replace(defers_offline=flags.get("defer_offline", False))
    return await _save_edit(service, write, edit, flags.get("force", False))


async def _save_edit(service: Backend, write: WriteRequest, edit: Edit, is_forced: bool) -> web.Response:
    confirmed = consent.CHANGE_KINDS if is_forced else edit.confirmed
    edit = edit._replace(confirmed=confirmed, if_match=write.if_match, idempotency=write.idempotency)
    try:
        reply = await service.edit_document(edit)
    except consent.ConsentChangeError as error:
        return create_json_response(ErrorReply(str(error), "consent_change", error.changes), 409)
    return create_json_response(reply, revision=reply.revision)


async def get_draft(request: web.Request, operator: str, service: Backend) -> web.Response:
    check_query(request)
    return create_json_response(await service.get_draft())


async def get_document(request: web.Request, operator: str, service: Backend) -> web.Response:
    check_query(request, ("in_force",))
    is_in_force = parse_flag(request, "in_force")
    revision, document = await (service.get_document_in_force() if is_in_force else service.get_document())
    return create_json_response(document, revision=revision)


async def replace_document(request: web.Request, operator: str, service: Backend) -> web.Response:
    return await _write_document(request, operator, service, partial(_parse_replacement, operator))


async def patch_document(request: web.Request, operator: str, service: Backend) -> web.Response:
    return await _write_document(request, operator, service, partial(_parse_patch, service.get_band_plan()))


async def decide_consent(request: web.Request, operator: str, service: Backend) -> web.Response:
    return await _write_document(request, operator, service, _parse_decision)


async def _get_revert_target(service: Backend) -> tuple[int, Document]:
    try:
        return await service.get_document_in_force()
    except FrozenError as error:
        raise ConflictError(f"there is no revision to return to: {error}") from None


async def revert_document(request: web.Request, operator: str, service: Backend) -> web.Response:
    check_query(request, ("force", "revision"))
    is_forced = parse_flag(request, "force")
    expected = parse_counter("revision", request.query.get("revision"))
    write = await read_write_request(request)
    _, observed = await service.get_document()
    if write.idempotency and service.is_repeat(write.idempotency):  # It needs no coordinator.
        return await _save_edit(service, write, Edit(lambda _: observed), is_forced)

    def restore_document(saved: Document) -> Document:
        if not revision:
            raise ConflictError("no revision is in force, so there is none to return to; edit the document")
        if expected not in (None, revision):
            raise RevisionMismatchError(f"the revision in force is {revision}, not {expected}")
        if saved is not observed and saved != observed:
            raise RevisionMismatchError("another change was saved during the request; repeat it")
        return document

    revision, document = await _get_revert_target(service)
    while True:
        edit = create_revert(revision, document)._replace(apply=restore_document)
        try:
            return await _save_edit(service, write, edit, is_forced)
        except RevisionMismatchError:
            revision, document = await _get_revert_target(service)
            if (revision, document) == (edit.revision_in_force, edit.document_in_force):
                raise


async def run_what_if(request: web.Request, operator: str, service: Backend) -> web.Response:
    check_query(request, ("local", "disclose", "timeout"))
    is_local, timeout_s = parse_flag(request, "local"), parse_timeout(request) or DEFAULT_WHAT_IF_TIMEOUT_S
    is_disclosing = parse_flag(request, "disclose")
    parse_edit = partial(_parse_what_if, operator, service.get_band_plan())
    edit = await _prepare_edit(service, await read_write_request(request), parse_edit)
    answer = await service.run_what_if(edit, is_local, timeout_s, is_disclosing)
    return create_json_response(mark_unchecked(answer))


async def convert_channels(request: web.Request, operator: str, service: Backend) -> web.Response:
    from chanmesh.model.notation import NumberFormat, parse_channels  # On demand, to save an agent's memory.

    plan = service.get_band_plan()

    def parse_text(data: object) -> list[int]:
        fields = require_object(data, "the body")
        check_fields(fields, ("text", "allows_withdrawn"))
        if not isinstance(text := fields.get("text"), str):
            raise InputError(f"text is {format_value(text)}; expected a string such as '1-5, 9'")
        if not isinstance(allows_withdrawn := fields.get("allows_withdrawn", False), bool):
            raise InputError(f"allows_withdrawn is {format_value(allows_withdrawn)}; expected true or false")
        return parse_channels(text, NumberFormat(plan, allows_withdrawn=allows_withdrawn))

    return create_json_response(
        {"channels": await (await read_write_request(request)).parse_body(parse_text)}
    )
