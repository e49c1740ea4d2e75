"""A TCP proxy on loopback with a limited rate."""

import asyncio
import contextlib
from collections import Counter

from chanmesh.net.connection import format_address, parse_address


class SlowLink(contextlib.AsyncExitStack):
    """Forwards `bytes_per_s` in each direction of each connection, and nothing while `is_open` is clear."""

    def __init__(self, target, bytes_per_s):
        super().__init__()
        self.target, self.bytes_per_s = target, bytes_per_s
        self.connection_count, self.byte_counts = 0, Counter()
        self.is_open = asyncio.Event()
        self.is_open.set()

    async def __aenter__(self):
        server = await asyncio.start_server(self._serve_connection, "127.0.0.1", 0)
        self.callback(server.close)
        self.address = format_address(*server.sockets[0].getsockname())
        return self

    async def _serve_connection(self, reader, writer):
        self.connection_count += 1
        self.callback(asyncio.current_task().cancel)
        with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.CancelledError):
            target_reader, target_writer = await asyncio.open_connection(*parse_address(self.target))
            await asyncio.gather(
                self._forward_bytes(reader, target_writer, "upstream"),
                self._forward_bytes(target_reader, writer, "downstream"),
            )

    async def _forward_bytes(self, reader, writer, direction):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while data := await reader.read(self.bytes_per_s // 20):
                await self.is_open.wait()
                if writer.is_closing():
                    return
                self.byte_counts[direction] += len(data)
                writer.write(data)
                await asyncio.sleep(len(data) / self.bytes_per_s)
