"""The server's check of a bearer token or a signed request. `http_auth` defines the latter."""

import hmac
import secrets

from aiohttp import web

from chanmesh.net.http_auth import (
    INSTANCE_HEADER,
    PROOF_HEADER,
    SCHEME,
    SignedFields,
    compute_body_digest,
    sign_request,
    sign_response,
)
from chanmesh.net.http_encoding import decompress_body

MAX_NONCE_COUNT = 4096
"""After this many requests the server draws a new instance, and forgets the one before the last."""


class _NonceLog:
    """The valid instances, newest first, each with the nonces that were used under it."""

    def __init__(self) -> None:
        self.instance = secrets.token_hex(16)
        self.nonces: dict[str, set[str]] = {self.instance: set()}

    def add_nonce(self, instance: str, nonce: str) -> bool:
        """Return False if `nonce` was used before."""
        used = self.nonces[instance]
        if nonce in used:
            return False
        used.add(nonce)
        if len(used) >= MAX_NONCE_COUNT * (1 if instance == self.instance else 2):
            previous, self.instance = self.instance, secrets.token_hex(16)
            self.nonces = {self.instance: set(), previous: self.nonces[previous]}
        return True


_NONCE_LOG = web.AppKey("nonce_log", _NonceLog)
_PROOF = web.RequestKey("proof", str)
_BODY_DIGEST = web.RequestKey("body_digest", str)


def enable_signed_requests(application: web.Application) -> None:
    """Prepare `application` for `is_authorized`."""
    log = application[_NONCE_LOG] = _NonceLog()

    async def add_headers(request: web.Request, response: web.StreamResponse) -> None:
        if _PROOF in request:
            response.headers[PROOF_HEADER] = request[_PROOF]
        if _PROOF in request or response.status == 401:
            response.headers[INSTANCE_HEADER] = log.instance

    application.on_response_prepare.append(add_headers)


def is_authorized(request: web.Request, token: str) -> bool:
    """Return whether `request` carries `token` as a bearer token, or is signed with it and is no repeat.

    The handler must read the body with `read_verified_body`.
    """
    scheme, _, credentials = request.headers.get("Authorization", "").partition(" ")
    scheme, credentials = scheme.lower(), credentials.strip()
    if not credentials or not credentials.isascii():
        return False
    if scheme == "bearer":
        return hmac.compare_digest(credentials.encode(), token.encode())
    if scheme != SCHEME.lower() or credentials.count(".") != 2:
        return False
    nonce, digest, _ = credentials.split(".")
    fields = SignedFields(request.method, request.path, request.query, request.headers, digest)
    log = request.app[_NONCE_LOG]
    for instance in log.nonces:
        if hmac.compare_digest(credentials, sign_request(token, instance, nonce, fields)):
            if not log.add_nonce(instance, nonce):
                return False
            request[_PROOF], request[_BODY_DIGEST] = sign_response(token, credentials), digest
            return True
    return False


async def read_verified_body(request: web.Request) -> bytes:
    """Return the body of an authorized request. Raise 401 if its signature covers another body."""
    body = await decompress_body(request, await request.read())
    if _BODY_DIGEST in request and request[_BODY_DIGEST] != compute_body_digest(body):
        raise web.HTTPUnauthorized(text="the body differs from the one that was signed")
    return body
