"""Slow name lookups and IPv6. The resolver is a mock, and every connection is on loopback."""

import asyncio
import socket
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from chanmesh.net import pki
from chanmesh.net.connection import Listener, connect, parse_address
from tests.support.transport import create_identity, run_async, wait_until

EXIT_SCRIPT = """
import asyncio, socket, threading
from chanmesh.net.connection import connect
from chanmesh.net.tls import TlsContext

is_resolving = threading.Event()
socket.getaddrinfo = lambda *arguments, **keywords: is_resolving.set() or threading.Event().wait()

async def start_dial():
    dial = asyncio.create_task(connect("slow.test:1", TlsContext(None)))
    while not is_resolving.is_set():
        await asyncio.sleep(0.01)

asyncio.run(start_dial())
"""


class MockResolver:
    """A name that is not in `hosts` blocks until the test ends."""

    def __init__(self):
        self.hosts, self.queries, self.is_released = {}, [], threading.Event()

    def getaddrinfo(self, host, port, *arguments, **keywords):
        self.queries.append(host)
        if host not in self.hosts:
            self.is_released.wait()
        if not self.hosts.get(host):
            raise socket.gaierror(socket.EAI_AGAIN, "Temporary failure in name resolution")
        return [(socket.AF_INET, socket.SOCK_STREAM, 6, "", (address, port)) for address in self.hosts[host]]


@pytest.fixture
def resolver(monkeypatch):
    mock = MockResolver()
    monkeypatch.setattr(socket, "getaddrinfo", mock.getaddrinfo)
    yield mock
    mock.is_released.set()


@pytest.fixture
def context(tmp_path):
    return create_identity(pki.Authority.create(), tmp_path, "alder").context


async def start_listener(context, address="127.0.0.1:0"):
    listener = Listener(context, lambda connection: None)
    await listener.listen(address)
    return listener, parse_address(listener.address)[1]


def test_slow_lookups_do_not_delay_another_name(resolver, context):
    """uvloop's resolver cannot be mocked, so the standard event loop gets the same two threads."""

    async def connect_during_slow_lookups():
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(2))
        listener, port = await start_listener(context)
        resolver.hosts["coordinator.test"] = ["127.0.0.1"]
        dials = [
            asyncio.create_task(connect(f"slow{index % 40}.test:{port}", context)) for index in range(80)
        ]
        try:
            await wait_until(lambda: len(resolver.queries) >= 2)
            (await asyncio.wait_for(connect(f"coordinator.test:{port}", context), 8)).close()
            await wait_until(lambda: len(resolver.queries) == 41)
        finally:
            resolver.is_released.set()
            await asyncio.gather(*dials, return_exceptions=True)
            listener.close()

    asyncio.run(connect_during_slow_lookups())


def test_process_exits_during_a_lookup():
    assert subprocess.run([sys.executable, "-c", EXIT_SCRIPT], timeout=30).returncode == 0


@pytest.mark.parametrize("later_hosts", [{}, {"peer.test": []}], ids=["slow", "failing"])
@run_async
async def test_previous_addresses_serve_during_a_resolver_outage(resolver, context, later_hosts):
    listener, port = await start_listener(context)
    for resolver.hosts in ({"peer.test": ["127.0.0.1"]}, later_hosts):
        assert (await connect(f"peer.test:{port}", context)).is_established
    listener.close()


@run_async
async def test_unknown_name_is_reported(resolver, context):
    resolver.hosts["unknown.test"] = []
    with pytest.raises(OSError, match=r"cannot resolve 'unknown\.test'"):
        await connect("unknown.test:1", context)


@pytest.mark.skipif(not socket.has_dualstack_ipv6(), reason="the system has no IPv6")
@pytest.mark.parametrize("wildcard", ["0.0.0.0", "[::]"])
@run_async
async def test_wildcard_listener_serves_both_families(context, wildcard):
    listener, port = await start_listener(context, f"{wildcard}:0")
    for host in ("127.0.0.1", "[::1]"):
        await connect(f"{host}:{port}", context)
    assert {connection.peer_host for connection in listener.connections} == {"127.0.0.1", "::1"}
    listener.close()
