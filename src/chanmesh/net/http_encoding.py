"""Decompresses request bodies, because aiohttp accepts a truncated gzip stream."""

import asyncio
import zlib

from aiohttp import web

from chanmesh.errors import InputError

_WINDOW_BITS = {"gzip": 16 + zlib.MAX_WBITS, "deflate": zlib.MAX_WBITS}


async def decompress_body(request: web.Request, body: bytes) -> bytes:
    """Undo the `Content-Encoding` of `body`. The server must run with `auto_decompress=False`."""
    if (encoding := request.headers.get("Content-Encoding", "identity").lower()) == "identity":
        return body
    if encoding not in _WINDOW_BITS:
        raise InputError(f"Content-Encoding is {encoding[:40]!r}; expected gzip, deflate or none")
    stream, max_size = zlib.decompressobj(_WINDOW_BITS[encoding]), request.client_max_size
    try:
        content = await asyncio.to_thread(stream.decompress, body, max_size + 1)
    except zlib.error as error:
        raise InputError(f"cannot decode the {encoding} body: {error}") from None
    if len(content) > max_size:
        raise web.HTTPRequestEntityTooLarge(max_size, len(content))
    if not stream.eof or stream.unused_data:
        raise InputError(f"the {encoding} body is truncated, or has data after its end")
    return content
