"""A certificate that expires after the handshake."""

import time
from types import SimpleNamespace

from chanmesh.coordinator.replica import server as replica
from chanmesh.net import connection as connection_module
from tests.support.control_plane import Cooperative, wait_until
from tests.support.mesh_network import Network
from tests.support.transport import run_async


def set_clock(monkeypatch, module, now):
    clock = SimpleNamespace(time=lambda: now, monotonic=time.monotonic)
    monkeypatch.setattr(module, "time", clock, raising=False)


@run_async
async def test_peer_connection_closes_when_the_certificate_expires(tmp_path, monkeypatch):
    with Network(tmp_path) as network:
        alder, birch = await network.add_node("alder"), await network.add_node("birch")
        alder.mesh.send("alder", "birch", b"value")
        connection = await wait_until(lambda: birch.messages and alder.mesh._routes["birch"].connection)
        set_clock(monkeypatch, connection_module, birch.identity.credentials.identity.expires_at + 1)
        connections = [connection, birch.mesh._routes["alder"].connection]
        await wait_until(lambda: all(each.is_closed for each in connections), 20)
        assert "the peer's certificate has expired" in {each.close_reason for each in connections}


@run_async
async def test_session_of_a_co_hosted_operator_ends_when_its_certificate_expires(tmp_path, monkeypatch):
    async with Cooperative(tmp_path) as cooperative:
        alder, birch = map(cooperative.provision, ("alder", "birch"))
        await cooperative.connect_host(alder, birch)
        connection = cooperative.replicas[0].router.routes["birch"].connection
        set_clock(monkeypatch, replica, birch.identity.expires_at + 1)
        assert "has expired" in await wait_until(lambda: connection.close_reason, 20)
