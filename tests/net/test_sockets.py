import asyncio
import contextlib
import socket

import uvloop

from chanmesh.net.sockets import start_server

CLIENT_COUNT = 50


def test_listener_accepts_its_backlog_without_an_iteration_for_each_connection():
    transports = []

    class Recording(asyncio.Protocol):
        def connection_made(self, transport):
            transports.append(transport)

    async def count_iterations():
        with contextlib.ExitStack() as resources:
            server = await start_server(Recording, "127.0.0.1", 0)
            resources.callback(server.close)
            for _ in range(CLIENT_COUNT):
                resources.enter_context(socket.create_connection(server.sockets[0].getsockname()))
            iteration_count = 0
            while len(transports) < CLIENT_COUNT:
                await asyncio.sleep(0)
                iteration_count += bool(transports)
            for transport in transports:
                transport.close()
            return iteration_count

    assert uvloop.run(count_iterations()) < CLIENT_COUNT - 1
