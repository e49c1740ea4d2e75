import asyncio
import socket

import aiohttp
import uvloop
from aiohttp.abc import AbstractResolver

from chanmesh.net.descriptors import raise_open_file_limit
from chanmesh.testing.launcher.polling import create_session

HOST_COUNT = 1100
"""More than aiohttp's DNS cache holds."""


def test_concurrent_requests_to_many_host_names_raise_only_client_errors(monkeypatch):
    class Resolver(AbstractResolver):
        def __init__(self, loop=None):
            pass

        async def resolve(self, host, port=0, family=socket.AF_INET):
            await are_requests_started.wait()
            address = {"host": "127.0.0.1", "port": port, "family": socket.AF_INET, "proto": 0, "flags": 0}
            return [{"hostname": host, **address}]

        async def close(self):
            pass

    async def send_requests(port):
        async with create_session() as session:
            urls = [f"http://host-{index}.invalid:{port}/" for index in range(HOST_COUNT)]
            requests = asyncio.gather(*map(session.get, urls * 2), return_exceptions=True)
            for _ in range(10):
                await asyncio.sleep(0)
            are_requests_started.set()
            return await requests

    are_requests_started = asyncio.Event()
    monkeypatch.setattr(aiohttp.connector, "DefaultResolver", Resolver)
    raise_open_file_limit()
    with socket.socket() as refusing_socket:
        refusing_socket.bind(("127.0.0.1", 0))
        errors = uvloop.run(send_requests(refusing_socket.getsockname()[1]))
    assert {type(error) for error in errors} == {aiohttp.ClientConnectorError}
