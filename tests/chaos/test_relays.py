"""A partition holds exactly the bytes that it names, and delivers them when it ends."""

import asyncio
import contextlib
import os
import socket

import pytest

from chanmesh.testing.launcher.chaos.relays import Partition, RelayProcess, Route

HOST = "127.0.0.1"
HOLD_S = 0.15


@pytest.mark.parametrize("is_connected_first", [True, False])
@pytest.mark.parametrize(
    ("partition", "is_request_held", "is_reply_held"),
    [
        (Partition("server", 0, (), True), True, True),
        (Partition("server", 0, (), True, holds_received=False), False, True),
        (Partition("client", os.getpid(), ("server",), False, holds_received=False), True, True),
        (Partition("client", os.getpid(), ("server",), False, holds_sent=False), False, True),
        (Partition("client", os.getpid(), ("other",), True), False, False),
        (Partition("other", os.getppid(), ("server",), True), False, False),
    ],
)
def test_partition_holds_bytes(partition, is_request_held, is_reply_held, is_connected_first):
    async def run_echo(stack):
        received = asyncio.Queue()

        async def echo_lines(reader, writer):
            with contextlib.closing(writer):
                async for line in reader:
                    received.put_nowait(line)
                    writer.write(line)

        server = await asyncio.start_server(echo_lines, HOST, 0)
        stack.callback(server.close)
        reservation = stack.enter_context(socket.socket())
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind((HOST, 0))
        route = Route("server", HOST, reservation.getsockname()[1], server.sockets[0].getsockname()[1])
        relays = RelayProcess()
        stack.push_async_callback(relays.stop)
        await relays.start([route])
        if not is_connected_first:
            await relays.add_partition(partition)
        reader, writer = await asyncio.open_connection(HOST, route.advertised_port)
        stack.callback(writer.close)
        if is_connected_first:
            await relays.add_partition(partition)

        writer.write(b"ping\n")
        request, reply = asyncio.create_task(received.get()), asyncio.create_task(reader.readline())
        for task, is_held in ((request, is_request_held), (reply, is_reply_held)):
            await asyncio.wait([task], timeout=HOLD_S if is_held else 60)
            assert task.done() != is_held
        await relays.remove_partition(partition)
        assert await request == await reply == b"ping\n"

    async def run_test():
        async with contextlib.AsyncExitStack() as stack:
            await run_echo(stack)

    asyncio.run(run_test())
