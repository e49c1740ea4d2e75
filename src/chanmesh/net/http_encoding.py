"""Decompresses request bodies, because aiohttp accepts a truncated gzip stream."""

import asyncio
import zlib

from aiohttp import web

from chanmesh.errors import InputError

_MAX_STREAM_COUNT = 1024


def _decompress_streams(body: bytes, encoding: str, max_size: int) -> bytes:
    """gzip may have several members, and deflate may lack its zlib header."""
    has_header, content = body[0] & 0x0F == zlib.DEFLATED, bytearray()
    window_bits = 16 + zlib.MAX_WBITS if encoding == "gzip" else zlib.MAX_WBITS * (1 if has_header else -1)
    for _ in range(_MAX_STREAM_COUNT):
        stream = zlib.decompressobj(window_bits)
        content += stream.decompress(body, max_size + 1 - len(content))
        if len(content) > max_size:
            raise web.HTTPRequestEntityTooLarge(max_size, len(content))
        if not stream.eof:
            raise InputError(f"the {encoding} body is truncated")
        if not (body := stream.unused_data):
            return bytes(content)
    raise InputError(f"the {encoding} body has more than {_MAX_STREAM_COUNT} members")


async def decompress_body(request: web.Request, body: bytes) -> bytes:
    """Undo the `Content-Encoding` of `body`. The server must run with `auto_decompress=False`."""
    encoding = request.headers.get("Content-Encoding", "").lower()
    if not body or encoding in ("", "identity"):
        return body
    if encoding not in ("gzip", "deflate"):
        raise InputError(f"Content-Encoding is {encoding[:40]!r}; expected gzip, deflate or none")
    try:
        return await asyncio.to_thread(_decompress_streams, body, encoding, request.client_max_size)
    except zlib.error as error:
        raise InputError(f"cannot decode the {encoding} body: {error}") from None
