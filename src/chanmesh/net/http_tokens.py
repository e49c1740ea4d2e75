"""The server's check of a bearer token or a signed request. `http_auth` defines the latter."""

import hmac
import secrets

from aiohttp import web

from chanmesh.net.http_auth import INSTANCE_HEADER, PROOF_HEADER, SCHEME, sign_request, sign_response

_INSTANCE = web.AppKey("instance", str)
_PROOF = web.RequestKey("proof", str)


def enable_signed_requests(application: web.Application) -> None:
    """Prepare `application` for `is_authorized`."""
    instance = application[_INSTANCE] = secrets.token_hex(16)

    async def add_headers(request: web.Request, response: web.StreamResponse) -> None:
        if _PROOF in request:
            response.headers[PROOF_HEADER] = request[_PROOF]
        elif response.status == 401:
            response.headers[INSTANCE_HEADER] = instance

    application.on_response_prepare.append(add_headers)


def is_authorized(request: web.Request, token: str) -> bool:
    """Return whether `request` carries `token` as a bearer token, or is signed with it."""
    scheme, _, credentials = request.headers.get("Authorization", "").partition(" ")
    scheme, credentials = scheme.lower(), credentials.strip()
    if not credentials or not credentials.isascii():
        return False
    if scheme == "bearer":
        return hmac.compare_digest(credentials.encode(), token.encode())
    if scheme != SCHEME.lower():
        return False
    nonce = credentials.partition(".")[0]
    expected = sign_request(token, request.app[_INSTANCE], nonce, request.method, request.path)
    if not hmac.compare_digest(credentials, expected):
        return False
    request[_PROOF] = sign_response(token, credentials)
    return True
