"""Host name lookups that delay neither each other nor the exit of the process.

The event loop's resolver has two threads, and the process waits for them when it exits. Here each name has
a daemon thread for the duration of its lookup, which all callers share.
"""

import asyncio
import contextlib
import socket
import threading
from concurrent.futures import Future
from typing import Any

AddressInfo = tuple[Any, Any, int, str, Any]

_STALE_ANSWER_DELAY_S = 1.0
"""A lookup that fails or takes this long is answered with the name's previous addresses."""

_lookups: dict[tuple[str, int], Future[list[AddressInfo]]] = {}
_last_answers: dict[tuple[str, int], list[AddressInfo]] = {}


async def resolve_host(host: str, port: int) -> list[AddressInfo]:
    """Return the result of `socket.getaddrinfo` for a TCP connection. Raises OSError if there is none."""
    key = host, port
    lookup = _lookups.get(key)
    if lookup is None or lookup.done():
        lookup = Future()
        lookup.set_running_or_notify_cancel()  # A caller that is cancelled then leaves it running.
        try:
            threading.Thread(target=_run_lookup, args=(key, lookup), name="resolver", daemon=True).start()
        except RuntimeError as error:
            raise OSError(f"cannot resolve {host!r}: {error}") from error
        _lookups[key] = lookup
    if key not in _last_answers:
        return await asyncio.wrap_future(lookup)
    with contextlib.suppress(OSError):
        async with asyncio.timeout(_STALE_ANSWER_DELAY_S):
            await asyncio.wrap_future(lookup)
    return _last_answers[key]


def _run_lookup(key: tuple[str, int], lookup: Future[list[AddressInfo]]) -> None:
    try:
        _last_answers[key] = socket.getaddrinfo(*key, type=socket.SOCK_STREAM)
    except (OSError, ValueError) as error:
        lookup.set_exception(OSError(f"cannot resolve {key[0]!r}: {error}"))
    else:
        lookup.set_result(_last_answers[key])
