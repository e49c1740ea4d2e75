"""Parses query parameters, conditional headers and bodies."""

import asyncio
import hashlib
import re
from collections.abc import Callable
from dataclasses import dataclass
from typing import TypeVar

from aiohttp import web

from chanmesh import limits
from chanmesh.agent.memory import estimate_decoded_bytes, require_memory, translate_memory_error
from chanmesh.core.agent.editing import Idempotency
from chanmesh.errors import InputError
from chanmesh.model.diagnostics import format_value, suggest_name
from chanmesh.model.parsing import decode_json, decode_toml
from chanmesh.net.http_tokens import read_verified_body

T = TypeVar("T")

THREADED_PARSE_BYTES = 128 * 1024
"""Larger bodies are parsed in a thread, so that the event loop keeps serving peers."""

_COUNTER = re.compile(r"[0-9]{1,18}")
_SECONDS = re.compile(r"[0-9]{1,9}(\.[0-9]+)?")
_ASSIGNMENT_PARAMETERS = ("epoch", "after", "revision", "timeout")


@dataclass(frozen=True, slots=True)
class AssignmentQuery:
    epoch: int | None
    after: int | None
    revision: int | None
    timeout_s: float | None


@dataclass(frozen=True, slots=True)
class WriteRequest:
    body: bytes
    is_toml: bool
    if_match: int | None
    idempotency: Idempotency | None

    async def parse_body(self, parse: Callable[[object], T]) -> T:
        decode = decode_toml if self.is_toml else decode_json
        if len(self.body) <= THREADED_PARSE_BYTES:
            return parse(decode(self.body))
        require_memory(estimate_decoded_bytes(self.body), "decoding the body")
        with translate_memory_error("decoding the body"):
            return await asyncio.to_thread(lambda: parse(decode(self.body)))


def parse_counter(name: str, text: str | None) -> int | None:
    if text is not None and not _COUNTER.fullmatch(text):
        raise InputError(f"{name} is {format_value(text)}; expected a non-negative integer")
    return None if text is None else int(text)


def check_query(request: web.Request, parameters: tuple[str, ...] = ()) -> None:
    """Refuse unknown parameters: a misspelt one would silently change the meaning of the request."""
    for name in request.query:
        if name not in parameters:
            raise InputError(f"unknown query parameter {format_value(name)}{suggest_name(name, parameters)}")
        if len(request.query.getall(name)) > 1:
            raise InputError(f"query parameter {name!r} is given more than once")


def parse_flag(request: web.Request, name: str) -> bool:
    text = request.query.get(name, "false")
    if text not in ("true", "false"):
        raise InputError(f"{name} is {format_value(text)}; expected true or false")
    return text == "true"


def parse_timeout(request: web.Request) -> float | None:
    text = request.query.get("timeout")
    if text is not None and not (_SECONDS.fullmatch(text) and 0 < float(text) <= limits.MAX_POLL_TIMEOUT_S):
        raise InputError(
            f"timeout is {format_value(text)}; expected seconds above 0, up to {limits.MAX_POLL_TIMEOUT_S}"
        )
    return None if text is None else float(text)


def parse_assignment_query(request: web.Request) -> AssignmentQuery:
    check_query(request, _ASSIGNMENT_PARAMETERS)
    query = request.query
    epoch, after, revision = (parse_counter(name, query.get(name)) for name in _ASSIGNMENT_PARAMETERS[:3])
    is_poll = after is not None or revision is not None
    if is_poll and epoch is not None:
        raise InputError("epoch cannot be combined with after or revision")
    return AssignmentQuery(epoch, after, revision, parse_timeout(request))


async def _read_body(request: web.Request) -> bytes:
    size = request.content_length
    if size is not None and size > limits.MAX_DOCUMENT_BYTES:
        raise web.HTTPRequestEntityTooLarge(limits.MAX_DOCUMENT_BYTES, size)
    try:
        async with asyncio.timeout(limits.MAX_BODY_READ_TIMEOUT_S):
            with translate_memory_error("the body"):
                return await read_verified_body(request)
    except TimeoutError:
        raise web.HTTPRequestTimeout(
            text=f"the body did not arrive within {limits.MAX_BODY_READ_TIMEOUT_S} s"
        ) from None
    except web.RequestPayloadError as error:
        raise InputError(f"cannot decode the body: {format_value(str(error))}") from None


async def read_write_request(request: web.Request) -> WriteRequest:
    entity_tag = request.headers.get("If-Match", "*")
    if_match = None if entity_tag == "*" else parse_counter("If-Match", entity_tag.strip('"'))
    key = request.headers.get("Idempotency-Key")
    if key is not None and not (
        0 < len(key) <= limits.MAX_IDEMPOTENCY_KEY_LENGTH and key.isascii() and key.isprintable()
    ):
        raise InputError(
            f"Idempotency-Key is {format_value(key)}; "
            f"expected 1 to {limits.MAX_IDEMPOTENCY_KEY_LENGTH} printable ASCII characters"
        )
    body = await _read_body(request)
    idempotency = None if key is None else (key, hashlib.sha256(request.method.encode() + body).digest())
    return WriteRequest(body, request.content_type == "application/toml", if_match, idempotency)
