"""JSON responses, and the translation of exceptions into error responses."""

import logging

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from chanmesh.errors import (
    ChanmeshError,
    ConflictError,
    EpochUnavailableError,
    InputError,
    RevisionMismatchError,
)
from chanmesh.model.replies import ErrorReply

logger = logging.getLogger(__name__)

_encoder = msgspec.json.Encoder()
_EXCEPTION_STATUSES = (
    (InputError, 400),
    (EpochUnavailableError, 404),
    (RevisionMismatchError, 412),
    (ConflictError, 409),
)
_ERROR_CODES = {
    400: "invalid_input",
    401: "unauthorized",
    404: "not_found",
    405: "method_not_allowed",
    408: "request_timeout",
    409: "conflict",
    412: "revision_mismatch",
    413: "too_large",
    429: "rate_limited",
    503: "unavailable",
}


def create_json_response(value: object, status: int = 200, revision: int | None = None) -> web.Response:
    headers = {"Content-Type": "application/json", "Cache-Control": "no-store"}
    if revision is not None:
        headers["ETag"] = f'"{revision}"'
    return web.Response(body=_encoder.encode(value) + b"\n", status=status, headers=headers)


def create_error_response(status: int, message: str, code: str | None = None) -> web.Response:
    body = ErrorReply(message, code or _ERROR_CODES.get(status, "failure"))
    response = create_json_response(body, status)
    if status == 401:
        response.headers["WWW-Authenticate"] = "Bearer"
    elif status in (429, 503):
        response.headers["Retry-After"] = "1"
    return response


@web.middleware
async def translate_errors(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except ChanmeshError as error:
        status = next((status for cls, status in _EXCEPTION_STATUSES if isinstance(error, cls)), 503)
        code = "epoch_unavailable" if isinstance(error, EpochUnavailableError) else None
        return create_error_response(status, str(error), code)
    except web.HTTPError as error:
        response = create_error_response(error.status, error.text or error.reason)
        if "Allow" in error.headers:
            response.headers["Allow"] = error.headers["Allow"]
        return response
    except OSError as error:
        logger.warning("%s request failed: %s", request.method, error)
        return create_error_response(503, f"the server had an I/O error: {error}")
