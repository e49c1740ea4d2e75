"""The client against a dropped reply, and against another program on a stopped agent's port."""

import asyncio
import socket
from urllib.parse import urlsplit

import aiohttp
import pytest
from aiohttp import web

from chanmesh.agent.api import create_application
from chanmesh.client import AgentClient, AgentUnreachableError, AuthenticationError
from chanmesh.net.http_auth import INSTANCE_HEADER
from chanmesh.net.http_client import create_session
from tests.support.api_backend import DOCUMENT
from tests.support.transport import run_async


async def start_server(application, port=0):
    runner = web.AppRunner(application, handler_cancellation=True, shutdown_timeout=0.05)
    await runner.setup()
    await web.TCPSite(runner, "127.0.0.1", port).start()
    return runner


@run_async
async def test_put_whose_reply_is_dropped_is_saved_once(url, backend):
    dropped = []

    async def forward_stream(reader, writer):
        while data := await reader.read(65536):
            if b'ETag: "2"' in data.replace(b"Etag", b"ETag") and not dropped:
                dropped.append(data)
                break
            writer.write(data)
        writer.close()

    async def relay_connection(reader, writer):
        server_reader, server_writer = await asyncio.open_connection("127.0.0.1", urlsplit(url).port)
        await asyncio.gather(forward_stream(reader, server_writer), forward_stream(server_reader, writer))

    async with await asyncio.start_server(relay_connection, "127.0.0.1", 0) as relay:
        relay_url = f"http://127.0.0.1:{relay.sockets[0].getsockname()[1]}"
        async with AgentClient(relay_url, "alder", backend.token) as client:
            await client.get_document()
            assert await client.replace_document(DOCUMENT, if_match=1) == 2
    assert (len(dropped), backend.revision) == (1, 2)


@run_async
async def test_program_on_a_stopped_agents_port_gets_no_token_and_gives_no_channels(backend):
    received = []

    async def record_request(request):
        received.append((request.path_qs, dict(request.headers)))
        result = {
            "operator": "alder",
            "epoch": 9,
            "revision": 1,
            "status": "solved",
            "assignment": {"north": 7},
        }
        return web.json_response(result)

    stranger = web.Application()
    stranger.router.add_get("/{path:.*}", record_request)
    with socket.socket() as reservation:
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        port = reservation.getsockname()[1]
        url = f"http://127.0.0.1:{port}"
        server = await start_server(create_application({"alder": backend}), port)
        async with AgentClient(url, "alder", backend.token) as client, create_session() as session:
            feed = client.watch_assignments()
            assert (await anext(feed)).epoch == 1
            next_result = asyncio.ensure_future(anext(feed))
            await server.cleanup()
            server = await start_server(stranger, port)
            while not received:
                await asyncio.sleep(0.01)
            assert backend.token not in str(received)
            with pytest.raises(AgentUnreachableError, match="no proof of the token"):
                await client.get_assignment()
            await server.cleanup()

            server = await start_server(create_application({"alder": backend}), port)
            for path, headers in received:
                async with session.get(url + path, headers=headers) as response:
                    assert response.status == 401
            backend.decide_epoch({"north": 2})
            assert (await next_result).assignment == {"north": 2}
        await server.cleanup()


@run_async
async def test_connection_probes_a_silent_machine(url, backend):
    async with AgentClient(url, "alder", backend.token) as client:
        poll = asyncio.create_task(client.get_assignment(after=1))
        while not backend.poll_count:
            await asyncio.sleep(0.01)
        (protocol,) = client._session.connector._acquired
        connection = protocol.transport.get_extra_info("socket")
        assert connection.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE)
        assert connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE) < 10
        assert 0 < connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT) < 10_000
        poll.cancel()


@run_async
async def test_recorded_request_can_be_neither_changed_nor_repeated(url, backend):
    recorded = []

    async def withhold_patch(request, handler):
        if request.method == "PATCH":
            recorded.append((dict(request.headers), await request.body.as_bytes()))
            raise aiohttp.ClientError("withheld")
        return await handler(request)

    async with aiohttp.ClientSession(middlewares=[withhold_patch]) as recorder, create_session() as session:
        client = AgentClient(url, "alder", backend.token, recorder)
        await client.get_document()
        with pytest.raises(AgentUnreachableError):
            await client.patch_document({"cells": {"a": {"channels": [1]}}}, if_match=1)
        ((headers, body),) = recorded

        async def send_patch(query="", body=body, **changed):
            address = f"{url}/v1/operators/alder/document{query}"
            async with session.patch(address, data=body, headers=headers | changed) as response:
                return response.status

        assert await send_patch("?force=true") == 401
        assert await send_patch(**{"If-Match": "*"}) == 401
        assert await send_patch(**{"Idempotency-Key": "another"}) == 401
        assert await send_patch(body=body.replace(b'"a"', b'"b"')) == 401
        assert backend.revision == 1

        with pytest.raises(AgentUnreachableError):
            await client.patch_document({"cells": {"a": {"channels": [1]}}})
        headers = recorded[-1][0]
        assert [await send_patch(), await send_patch()] == [200, 401]


@run_async
async def test_client_follows_the_instance_and_a_forgotten_nonce_stays_refused(url, backend, monkeypatch):
    monkeypatch.setattr("chanmesh.net.http_tokens.MAX_NONCE_COUNT", 4)
    recorded = []

    async def record_request(request, handler):
        recorded.append((request.url, dict(request.headers)))
        return await handler(request)

    async with aiohttp.ClientSession(middlewares=[record_request]) as recorder, create_session() as session:
        client = AgentClient(url, "alder", backend.token, recorder)
        for _ in range(20):
            await client.get_document()
        assert len(recorded) == 21
        for address, headers in recorded:
            async with session.get(address, headers=headers) as response:
                assert response.status == 401


@run_async
async def test_unproved_401_supplies_neither_the_exception_nor_its_text():
    async def refuse_request(request):
        body = {"error": "foreign text", "code": "unavailable"}
        return web.json_response(body, status=401, headers={INSTANCE_HEADER: "abc"})

    application = web.Application()
    application.router.add_get("/{path:.*}", refuse_request)
    server = await start_server(application, 0)
    try:
        async with AgentClient(f"http://127.0.0.1:{server.addresses[0][1]}", "alder", "token") as client:
            with pytest.raises(AuthenticationError) as failure:
                await client.get_status()
        assert "foreign" not in str(failure.value)
    finally:
        await server.cleanup()


@run_async
async def test_weak_etag_gives_the_revision(backend):
    async def weaken_etag(request, response):
        if "ETag" in response.headers:
            response.headers["ETag"] = f"W/{response.headers['ETag']}"

    application = create_application({"alder": backend})
    application.on_response_prepare.append(weaken_etag)
    server = await start_server(application, 0)
    try:
        async with AgentClient(
            f"http://127.0.0.1:{server.addresses[0][1]}", "alder", backend.token
        ) as client:
            assert (await client.get_document())[0] == backend.revision
    finally:
        await server.cleanup()


@run_async
async def test_concurrent_first_requests_are_refused_only_once_for_an_unknown_instance(url, backend):
    statuses, trace_config = [], aiohttp.TraceConfig()

    async def record_status(_, __, parameters):
        statuses.append(parameters.response.status)

    trace_config.on_request_end.append(record_status)
    async with aiohttp.ClientSession(trace_configs=[trace_config]) as session:
        client = AgentClient(url, "alder", backend.token, session)
        await asyncio.gather(*(client.get_document() for _ in range(20)))
    assert statuses == [401] + [200] * 20
