"""Authentication of HTTP requests by a token that need not cross the connection.

Any local user can bind the port of a stopped server. So chanmesh's own clients send `Authorization: Signed
NONCE.DIGEST.MAC` instead of the token. The MAC covers the request's method, path, query and `SIGNED_HEADERS`,
the SHA-256 digest of its body, and the server's `instance`, a random value that no other run of the server
uses. The server accepts each nonce once, so a recorded request can be neither changed nor repeated.
The server proves in `Authentication-Info` that it has the token too, so a false server cannot give answers.

This is no substitute for TLS: a relay to a running server reads both directions, and can change a response.
"""

import hashlib
import hmac
import json
from collections.abc import Mapping
from typing import NamedTuple

SCHEME = "Signed"
INSTANCE_HEADER = "Chanmesh-Instance"
"""In a response: the instance that the MAC of the next request must cover."""
PROOF_HEADER = "Authentication-Info"
SIGNED_HEADERS = ("Content-Type", "Idempotency-Key", "If-Match")
_encode_json = json.JSONEncoder(ensure_ascii=False, separators=(",", ":")).encode


class SignedFields(NamedTuple):
    method: str
    path: str
    query: Mapping[str, str]
    headers: Mapping[str, str]
    body_digest: str


def compute_body_digest(body: bytes) -> str:
    return hashlib.sha256(body).hexdigest()


def _compute_mac(token: str, *fields: object) -> str:
    """The text equals that of JavaScript's `JSON.stringify`."""
    text = _encode_json(fields).encode(errors="surrogatepass")
    return hmac.new(token.encode(), text, "sha256").hexdigest()  # `hmac.digest` would release the GIL.


def sign_request(token: str, instance: str, nonce: str, fields: SignedFields) -> str:
    """Return the credentials that follow `SCHEME`."""
    method, path, query, headers, digest = fields
    values = [headers.get(name, "") for name in SIGNED_HEADERS]
    mac = _compute_mac(token, "request", instance, nonce, method, path, [*query.items()], values, digest)
    return f"{nonce}.{digest}.{mac}"


def sign_response(token: str, credentials: str) -> str:
    """Return the value of `PROOF_HEADER` for the request with `credentials`."""
    return f"proof={_compute_mac(token, 'response', credentials)}"
