"""Authentication of HTTP requests by a token that need not cross the connection.

Any local user can bind the port of a stopped server. So chanmesh's own clients send `Authorization: Signed
NONCE.MAC` instead of the token. The MAC covers the request's method and path, and the server's `instance`, a
random value for each run of the server. What a false server receives is therefore useless at a later run.
The server proves in `Authentication-Info` that it has the token too, so a false server cannot give answers.

This is no substitute for TLS: it does not protect against a relay to a running server.
"""

import hmac

SCHEME = "Signed"
INSTANCE_HEADER = "Chanmesh-Instance"
"""In a 401 response: the instance that the MAC must cover."""
PROOF_HEADER = "Authentication-Info"


def _compute_mac(token: str, *fields: str) -> str:
    return hmac.digest(token.encode(), "\n".join(fields).encode(errors="replace"), "sha256").hex()


def sign_request(token: str, instance: str, nonce: str, method: str, path: str) -> str:
    """Return the credentials that follow `SCHEME`. `path` has no query."""
    return f"{nonce}.{_compute_mac(token, 'request', instance, nonce, method, path)}"


def sign_response(token: str, credentials: str) -> str:
    """Return the value of `PROOF_HEADER` for the request with `credentials`."""
    return f"proof={_compute_mac(token, 'response', credentials)}"
