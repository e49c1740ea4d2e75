import asyncio
import contextlib
import random
import ssl
import struct

import pytest

from chanmesh.errors import InputError, PeerProtocolError
from chanmesh.net import pki
from chanmesh.net.connection import ConnectionOptions, Listener, connect, format_address, parse_address
from chanmesh.net.framing import FrameDecoder
from chanmesh.net.monitor import ConnectionMonitor
from chanmesh.net.preface import encode_preface
from chanmesh.net.tls import TlsContext
from tests.support.transport import create_identity, run_async, wait_until


def encode_frames(frames):
    return b"".join(struct.pack(">I", len(frame)) + frame for frame in frames)


def split_randomly(data, generator):
    while data:
        size = generator.choice([1, 2, 3, 5, 50, 500])
        yield data[:size]
        data = data[size:]


def create_ssl_context(identity, protocol):
    """Return a context of the standard library, which release 0.1.0 used."""
    context = ssl.SSLContext(protocol)
    context.check_hostname, context.verify_mode = False, ssl.CERT_REQUIRED
    context.load_verify_locations(identity.credentials.directory / pki.AUTHORITY_FILE)
    context.load_cert_chain(identity.credentials.directory / pki.IDENTITY_FILE)
    return context


@pytest.fixture
def authority():
    return pki.Authority.create()


@pytest.fixture
def client(authority, tmp_path):
    return create_identity(authority, tmp_path, "client")


@pytest.fixture
def server(authority, tmp_path):
    return create_identity(authority, tmp_path, "server")


@contextlib.asynccontextmanager
async def run_echo_server(identity, **arguments):
    listener = Listener(
        identity.context, lambda connection: connection.start(connection.send, list), **arguments
    )
    await listener.listen("127.0.0.1:0")
    try:
        yield listener
    finally:
        listener.close()


def test_decoder_returns_the_same_frames_for_any_segmentation():
    for seed in range(300):
        generator = random.Random(seed)
        frames = [generator.randbytes(generator.choice([0, 1, 4, 60, 256])) for _ in range(20)]
        stream = encode_frames(frames[:10]) + b"\xff\xff\xff\xff" + encode_frames(frames[10:])
        decoder = FrameDecoder(256)
        decoded = [frame for chunk in split_randomly(stream, generator) for frame in decoder.feed(chunk)]
        assert decoded == frames, f"seed {seed}"
        assert decoder.is_pinged


def test_decoder_fuzz_yields_bounded_frames_or_a_protocol_error():
    refusal_count = frame_count = 0
    for seed in range(3000):
        generator = random.Random(seed)
        stream = bytearray(encode_frames(generator.randbytes(generator.randrange(40)) for _ in range(10)))
        for _ in range(generator.randrange(4)):
            stream[generator.randrange(len(stream))] = generator.choice([0, 255, generator.randrange(256)])
        decoder = FrameDecoder(64)
        try:
            for chunk in split_randomly(bytes(stream), generator):
                frames = decoder.feed(chunk)
                frame_count += len(frames)
                assert all(len(frame) <= 64 for frame in frames), f"seed {seed}"
                assert len(decoder._buffer) < 64 + 4, f"seed {seed}"
        except PeerProtocolError:
            refusal_count += 1
    assert refusal_count > 100
    assert frame_count > 10_000


@pytest.mark.parametrize("address", ["host:1", "10.0.0.1:65535", "[::1]:0"])
def test_address_round_trip(address):
    assert format_address(*parse_address(address)) == address


@pytest.mark.parametrize("address", ["host", ":1", "host:", "host:65536", "host:-1", "host:http"])
def test_bad_address_is_named(address):
    with pytest.raises(InputError, match=repr(address)):
        parse_address(address)


@run_async
async def test_frames_arrive_in_order_and_peers_are_identified(server, client):
    async with run_echo_server(server) as listener:
        connection = await connect(listener.address, client.context)
        assert pki.parse_identity(connection.peer_certificate).name == "server"
        frames = [b"", b"a", random.Random(0).randbytes(3 << 20), *(b"%d" % index for index in range(1000))]
        received = []
        connection.start(received.append, list)
        assert all(connection.send(frame) for frame in frames)
        await wait_until(lambda: len(received) == len(frames))
        assert received == frames
        assert [pki.parse_identity(peer.peer_certificate).name for peer in listener.connections] == ["client"]


@run_async
async def test_client_of_another_authority_is_refused(server, authority, tmp_path):
    create_identity(pki.Authority.create(), tmp_path, "outsider")
    context = TlsContext(authority.certificate_pem)
    context.load_identity(tmp_path / "outsider" / pki.IDENTITY_FILE)
    async with run_echo_server(server) as listener:
        with pytest.raises(ConnectionError):
            await connect(listener.address, context)
        await wait_until(lambda: listener.refused_count == 1)


@run_async
async def test_client_without_a_certificate_is_refused(server, authority):
    async with run_echo_server(server) as listener:
        with pytest.raises(ConnectionError):
            await connect(listener.address, TlsContext(authority.certificate_pem))


@run_async
async def test_server_of_another_authority_is_refused(client, tmp_path):
    async with run_echo_server(create_identity(pki.Authority.create(), tmp_path, "outsider")) as listener:
        with pytest.raises(ConnectionError, match="certificate verify failed"):
            await connect(listener.address, client.context)


@run_async
async def test_tls_1_2_is_refused(server, client):
    context = create_ssl_context(client, ssl.PROTOCOL_TLS_CLIENT)
    context.maximum_version = ssl.TLSVersion.TLSv1_2
    async with run_echo_server(server) as listener:
        with pytest.raises(ssl.SSLError, match="PROTOCOL_VERSION"):
            await asyncio.open_connection(*parse_address(listener.address), ssl=context)


@run_async
async def test_version_2_peer_is_refused_and_learns_this_version(server, client):
    refused = []
    async with run_echo_server(server, on_version_mismatch=refused.append) as listener:
        reader, writer = await asyncio.open_connection(
            *parse_address(listener.address), ssl=create_ssl_context(client, ssl.PROTOCOL_TLS_CLIENT)
        )
        writer.write(encode_frames([b"chanmesh/2", b"hello"]))
        assert await reader.read() == encode_frames([encode_preface()])
        writer.close()
        await wait_until(lambda: refused)
    assert refused[0].peer_build.protocol_version == 2


@run_async
async def test_oversized_frame_closes_only_its_own_connection(server, client):
    async with run_echo_server(server, options=ConnectionOptions(max_frame_bytes=100)) as listener:
        faulty, healthy = [await connect(listener.address, client.context) for _ in range(2)]
        faulty.send(bytes(101))
        with pytest.raises(ConnectionError):
            await faulty.receive()
        healthy.send(bytes(100))
        assert await healthy.receive() == bytes(100)


@run_async
async def test_connections_above_the_limit_are_refused(server, client):
    async with run_echo_server(server, max_connections=1) as listener:
        first = await connect(listener.address, client.context)
        with pytest.raises(ConnectionError):
            await connect(listener.address, client.context)
        first.close()
        await wait_until(lambda: not listener.connections)
        assert (await connect(listener.address, client.context)).is_established


@run_async
async def test_full_buffer_drops_frames_and_reports_when_it_drains(server, client):
    async with run_echo_server(server) as listener:
        connection = await connect(
            listener.address, client.context, ConnectionOptions(max_buffer_bytes=1 << 16)
        )
        is_drained = asyncio.Event()
        connection.on_drain = is_drained.set
        connection.start(len, list)
        results = [connection.send(bytes(1 << 16)) for _ in range(1024)]
        assert results[0]
        assert not results[-1]
        await wait_until(is_drained.is_set)
        assert connection.send(b"more")


@run_async
async def test_heartbeats_keep_a_live_peer_and_close_a_silent_one(server, client):
    options = ConnectionOptions(heartbeat_interval_s=1, heartbeat_timeout_s=1)
    silent_writers = []

    def send_preface_only(_, writer):
        writer.write(encode_frames([encode_preface()]))
        silent_writers.append(writer)

    context = create_ssl_context(server, ssl.PROTOCOL_TLS_SERVER)
    silent_server = await asyncio.start_server(send_preface_only, "127.0.0.1", 0, ssl=context)
    async with run_echo_server(server) as listener:
        live = await connect(listener.address, client.context, options)
        silent_address = format_address(*silent_server.sockets[0].getsockname())
        silent = await connect(silent_address, client.context, options)
        await wait_until(lambda: silent.is_closed)
        assert "heartbeat" in silent.close_reason
        assert not live.is_closed
    silent_writers[0].close()
    silent_server.close()


@run_async
async def test_dial_cancelled_at_any_point_leaves_later_handshakes_working(server, client, caplog):
    async with run_echo_server(server) as listener:
        for iteration_count in list(range(12)) * 3:
            dial = asyncio.create_task(connect(listener.address, client.context))
            for _ in range(iteration_count):
                await asyncio.sleep(0)
            if not dial.cancel():
                dial.result().close()
            await asyncio.wait([dial])
        connection = await connect(listener.address, client.context)
        connection.close()
        monitor = ConnectionMonitor.get_instance(asyncio.get_running_loop())
        await wait_until(lambda: not monitor.connections, timeout_s=10)
    assert not caplog.records


@run_async
async def test_deferred_input_arrives_whole_also_before_a_close(server, client, monkeypatch):
    monkeypatch.setattr("chanmesh.net.monitor._MAX_IMMEDIATE_READ_COUNT", 0)
    received = []
    listener = Listener(
        server.context,
        lambda connection: connection.start(received.append, list),
        ConnectionOptions(is_deferrable=True),
    )
    await listener.listen("127.0.0.1:0")
    connection = await connect(listener.address, client.context)
    frames = [random.Random(size).randbytes(size) for size in (1, 3 << 20, 100)]
    for frame in frames:
        connection.send(frame)
    await wait_until(lambda: received == frames)
    connection.send(b"last")
    connection.close()
    await wait_until(lambda: not listener.connections)
    assert received == [*frames, b"last"]
    listener.close()
