"""What the clients of the agent's and the coordinator's HTTP APIs share."""

import asyncio
import contextlib
import hmac
import secrets
import socket
from collections.abc import Mapping
from typing import Any, NamedTuple
from weakref import WeakKeyDictionary

import aiohttp

from chanmesh.net.http_auth import (
    INSTANCE_HEADER,
    PROOF_HEADER,
    SCHEME,
    SignedFields,
    compute_body_digest,
    sign_request,
    sign_response,
)

DEAD_HOST_TIMEOUT_S = 8
"""A connection fails once the server's kernel has been silent for this long. A slow reply is no failure."""
MAX_SIGNATURE_COUNT = 3
"""A valid token is refused under an outdated instance, and when aiohttp repeats a request by itself."""
INSTANCE_TIMEOUT_S = 2.0
"""Concurrent requests wait this long for the first one to learn the instance, or each would be sent twice."""

_UNPROVED_REFUSAL = b'{"error": "the server does not accept this token", "code": "unauthorized"}'
_TCP_OPTIONS = {"TCP_KEEPIDLE": 2, "TCP_KEEPINTVL": 1, "TCP_USER_TIMEOUT": DEAD_HOST_TIMEOUT_S * 1000}

_instances: WeakKeyDictionary[aiohttp.ClientSession, dict[str, str]] = WeakKeyDictionary()
"""For each session, the last known instance of the server at each URL."""
_first_replies: WeakKeyDictionary[aiohttp.ClientSession, dict[str, asyncio.Event]] = WeakKeyDictionary()
"""For each session and URL: set once a request has had a response, or has failed."""


class UnverifiedServerError(aiohttp.ClientError):
    """A response lacks the proof that the server has the token."""


class Reply(NamedTuple):
    status: int
    headers: Mapping[str, str]
    body: bytes


def _create_socket(address_info: aiohttp.AddrInfoType) -> socket.socket:
    family, socket_type, protocol, _, _ = address_info
    connection = socket.socket(family, socket_type, protocol)
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for name, value in _TCP_OPTIONS.items():
        if hasattr(socket, name):
            connection.setsockopt(socket.IPPROTO_TCP, getattr(socket, name), value)
    return connection


def create_session(**connector_options: Any) -> aiohttp.ClientSession:
    """Return a session whose requests fail within `DEAD_HOST_TIMEOUT_S` if the server's machine dies."""
    return aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(socket_factory=_create_socket, **connector_options)
    )


async def send_signed_request(
    session: aiohttp.ClientSession,
    method: str,
    url: str,
    path: str,
    token: str,
    *,
    timeout_s: float,
    query: Mapping[str, str] | None = None,
    headers: Mapping[str, str] | None = None,
    body: bytes | None = None,
) -> Reply:
    """Send a request for `path`, which has no query, to the server at `url`. `token` itself is never sent.

    The reply is from a holder of `token`, or is a 401 with nothing of the server's.
    Raises `aiohttp.ClientError` or `TimeoutError`.
    """
    instances, first_replies = _instances.setdefault(session, {}), _first_replies.setdefault(session, {})
    if (first_reply := first_replies.get(url)) is None:
        first_reply = first_replies[url] = asyncio.Event()
    elif not first_reply.is_set():
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(min(timeout_s, INSTANCE_TIMEOUT_S)):
                await first_reply.wait()
    headers = {"Content-Type": "application/json", **(headers or {})}
    fields = SignedFields(method, path, query or {}, headers, compute_body_digest(body or b""))
    for signature_count in range(1, MAX_SIGNATURE_COUNT + 1):
        credentials = sign_request(token, instances.get(url, ""), secrets.token_hex(16), fields)
        try:
            response = await session.request(
                method,
                url + path,
                params=query,
                data=None if body is None else aiohttp.BytesPayload(body),
                headers={"Authorization": f"{SCHEME} {credentials}", **headers},
                timeout=aiohttp.ClientTimeout(total=timeout_s, sock_connect=DEAD_HOST_TIMEOUT_S),
                allow_redirects=False,
            )
        finally:
            first_reply.set()
        async with response:
            proof = response.headers.get(PROOF_HEADER, "")
            is_proved = proof.isascii() and hmac.compare_digest(proof, sign_response(token, credentials))
            offered = response.headers.get(INSTANCE_HEADER, "")
            if offered.isascii() and offered.isalnum() and (is_proved or response.status == 401):
                instances[url] = offered
            elif not is_proved:
                break
            reply = Reply(response.status, response.headers, await response.read())
            if is_proved:
                return reply
            if signature_count == MAX_SIGNATURE_COUNT:
                return Reply(401, {}, _UNPROVED_REFUSAL)
    raise UnverifiedServerError(
        f"the HTTP {response.status} response has no proof of the token, so it is from another program"
        + " or from a release without this request" * (response.status == 404)
    )
