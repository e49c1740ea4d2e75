"""A process with another protocol version is refused, and both ends can say why."""

import asyncio

import pytest
from msgspec.msgpack import encode

from chanmesh.coordinator.api.metrics import render_metrics
from chanmesh.errors import IncompatibleReplicaError
from chanmesh.net import connection, pki
from chanmesh.net.tls import TlsContext
from chanmesh.versions import Build, get_build
from tests.support.control_plane import Cooperative, wait_until
from tests.support.coordinator import RestorableCooperative, request_channel
from tests.support.transport import run_async

OLD_PREFACE = b"chanmesh/5-6 0.6.0"


async def connect_with_preface(address, context, preface, monkeypatch):
    """Only the dialling end sends `preface`. The replica closes the connection."""
    continue_handshake = connection.Connection._continue_handshake

    def send_preface(end):
        with monkeypatch.context() as patch:
            if not end._is_server:
                patch.setattr(connection, "encode_preface", lambda _: preface)
            return continue_handshake(end)

    with monkeypatch.context() as patch:
        patch.setattr(connection.Connection, "_continue_handshake", send_preface)
        end = await connection.connect(address, context, server_hostname=pki.COORDINATOR_SERVER_NAME)
        with pytest.raises(ConnectionError):
            await asyncio.wait_for(end.receive(), 60)
    assert end.peer_build == get_build()


@run_async
async def test_old_agent_is_listed_as_outdated_and_keeps_its_channels(tmp_path, monkeypatch):
    async with RestorableCooperative(tmp_path) as cooperative:
        _, birch = await cooperative.start_pair()
        await cooperative.stop_agent("alder")
        context = pki.HostIdentity(pki.Credentials.load(tmp_path / "alder")).context
        await connect_with_preface(cooperative.addresses[0], context, OLD_PREFACE, monkeypatch)
        status = await cooperative.client.get_status()
        assert (status.conditions, status.offline) == ({"outdated": ("alder",)}, ("alder",))
        assert status.versions == {"0.6.0": 1, get_build().release: 1}
        assert (await request_channel(birch, 1)).waiting_for == ("alder",)

        alder = await cooperative.restart_agent("alder")
        assert (await wait_until(alder.read_assignment)).assignment == {"north": 1}
        assert (await cooperative.client.get_status()).conditions == {}


@run_async
async def test_old_replica_is_listed_as_outdated(tmp_path, monkeypatch):
    async with Cooperative(tmp_path) as cooperative:
        await cooperative.find_leader()
        context = TlsContext(cooperative.authority.certificate_pem)
        context.load_identity(cooperative.directories[0].uplink_identity_path)
        await connect_with_preface(cooperative.addresses[0], context, OLD_PREFACE, monkeypatch)
        status = await cooperative.client.get_status()
        assert status.outdated_replicas == {"127.0.0.1": "release 0.6.0 (protocol version 6)"}
        assert len(status.replicas) == 1
        assert b"outdated_replicas 1" in await render_metrics(cooperative.replicas[0])


@pytest.mark.parametrize(("offset", "state", "remedy"), [(1, "outdated", "upgrade"), (-1, "too_new", "once")])
@run_async
async def test_agent_says_which_end_has_to_upgrade(tmp_path, monkeypatch, offset, state, remedy):
    other = Build("other", get_build().protocol_version + offset)
    async with Cooperative(tmp_path) as cooperative:
        with monkeypatch.context() as patch:
            patch.setattr(
                connection, "encode_preface", lambda _: b"chanmesh/%d other" % other.protocol_version
            )
            client = cooperative.start_host(cooperative.provision("alder")).client
            await wait_until(lambda: client.get_state("alder")[0] == state)
        reason = client.get_state("alder")[1]
        assert other.describe() in reason and get_build().describe() in reason and remedy in reason
        await wait_until(lambda: client.get_state("alder")[0] == "connected")


@run_async
async def test_replica_stops_on_a_registry_of_a_later_format(tmp_path):
    cooperative = Cooperative(tmp_path)
    registry = cooperative.open_registry()
    await registry.commit({"core/header": encode({"format_version": 99})})
    await registry.close()
    async with cooperative:
        with pytest.raises(IncompatibleReplicaError, match=r"has format 99.*upgrade this replica"):
            await asyncio.wait_for(cooperative.replicas[0].wait_for_failure(), 60)
