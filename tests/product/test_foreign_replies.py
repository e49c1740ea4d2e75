"""Replies that a proxy has changed, or that are not from the agent."""

import pytest
from aiohttp import web

from chanmesh.agent.api import create_application
from chanmesh.client import AgentClient, AuthenticationError
from chanmesh.net.http_auth import INSTANCE_HEADER
from tests.product.test_client_connections import start_server
from tests.support.transport import run_async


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
