"""Connections that are slow, overloaded or silent."""

import asyncio

from chanmesh.net import pki
from chanmesh.net.connection import ConnectionOptions, Listener, connect
from chanmesh.net.monitor import ConnectionMonitor
from tests.support.mesh_network import Network
from tests.support.slow_link import SlowLink
from tests.support.transport import create_identity, run_async, wait_until

OPTIONS = ConnectionOptions(heartbeat_interval_s=2, heartbeat_timeout_s=3, is_deferrable=True)


async def connect_through(link, directory):
    """Return (client's end, server's end)."""
    authority, accepted = pki.Authority.create(), asyncio.Queue()
    listener = Listener(create_identity(authority, directory, "server").context, accepted.put_nowait, OPTIONS)
    await listener.listen("127.0.0.1:0")
    link.target = listener.address
    link.callback(listener.close)
    client = await connect(link.address, create_identity(authority, directory, "client").context, OPTIONS)
    link.callback(client.close)
    return client, await accepted.get()


async def wait_for_ticks(connection, tick_count):
    ticks = []
    connection.on_tick = lambda: ticks.append(None)
    await wait_until(lambda: len(ticks) >= tick_count or connection.is_closed)


@run_async
async def test_frame_that_outlasts_the_heartbeat_timeout_arrives(tmp_path):
    async with SlowLink("", 100_000) as link:
        client, server = await connect_through(link, tmp_path)
        client.send(bytes(700_000))
        assert await server.receive() == bytes(700_000)
        assert client.close_reason is None


@run_async
async def test_connection_that_stops_inside_a_frame_closes_at_both_ends(tmp_path):
    async with SlowLink("", 100_000) as link:
        client, server = await connect_through(link, tmp_path)
        client.send(bytes(700_000))
        await wait_until(lambda: link.byte_counts["upstream"] > 50_000)
        link.is_open.clear()
        await wait_until(lambda: client.is_closed and server.is_closed)


@run_async
async def test_input_that_waits_for_the_cpu_closes_neither_end(tmp_path, monkeypatch):
    async with SlowLink("", 100_000) as link:
        client, server = await connect_through(link, tmp_path)
        monkeypatch.setattr(ConnectionMonitor, "defer_read", lambda _, connection: connection is server)
        client.send(b"value")
        await wait_for_ticks(client, 7)
        assert (client.close_reason, server.close_reason) == (None, None)


@run_async
async def test_backlog_of_writes_delays_no_heartbeat(tmp_path, monkeypatch):
    async with SlowLink("", 100_000) as link:
        client, server = await connect_through(link, tmp_path)
        queue_flush = ConnectionMonitor.queue_flush
        monkeypatch.setattr(
            ConnectionMonitor,
            "queue_flush",
            lambda monitor, each: each is server or queue_flush(monitor, each),
        )
        await wait_for_ticks(client, 7)
        assert (client.close_reason, server.close_reason) == (None, None)


@run_async
async def test_peer_behind_a_silent_port_is_asked_to_dial_back(tmp_path):
    async with SlowLink("", 100_000) as link:
        link.is_open.clear()
        with Network(tmp_path) as network:
            alder, birch = (
                await network.add_node("alder"),
                await network.add_node("birch", advertised=link.address),
            )
            link.target = birch.address
            alder.mesh.send("alder", "birch", b"value")
            await wait_until(lambda: birch.messages, timeout_s=20)
            assert birch.messages == [("alder", "birch", b"value")]
