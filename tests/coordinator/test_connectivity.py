"""What real hosts and replicas do about revoked, expired, outdated and unreachable members."""

import asyncio

from chanmesh.agent.host import Host, HostSettings
from chanmesh.control_protocol import wire
from chanmesh.coordinator.replica.replica_links import LeaderAddress
from chanmesh.net import pki
from chanmesh.net.connection import connect
from chanmesh.net.revocations import Revocation, encode_statement
from tests.support.control_plane import (
    Cooperative,
    create_document,
    receive_frame,
    reserve_address,
    wait_for_solution,
    wait_until,
)
from tests.support.transport import run_async


async def start_agent_host(cooperative, credentials, **settings):
    return await cooperative.enter_async_context(Host(HostSettings(credentials.directory, **settings)))


async def wait_for_state(host, operator, expected):
    await wait_until(lambda: host.get_connectivity(operator).coordinator == expected)
    return host.get_connectivity(operator).reason


@run_async
async def test_agent_knows_why_it_has_no_session(tmp_path):
    async with Cooperative(tmp_path) as cooperative:
        credentials = {name: cooperative.provision(name) for name in ("alder", "birch", "cedar")}
        identity = credentials["alder"].identity
        credentials["alder"].replace_certificate(
            cooperative.authority.issue_certificate(
                identity.role, "alder", identity.public_key, identity.generation, -10
            )
        )
        hosts = {name: await start_agent_host(cooperative, entry) for name, entry in credentials.items()}
        assert "invite --replace" in await wait_for_state(hosts["alder"], "alder", "expired")
        assert await wait_for_state(hosts["birch"], "birch", "connected") == ""
        await cooperative.client.revoke_member("birch")
        assert "new token" in await wait_for_state(hosts["birch"], "birch", "revoked")
        await cooperative.stop_replica()
        assert cooperative.addresses[0] in await wait_for_state(hosts["cedar"], "cedar", "unreachable")


@run_async
async def test_replica_adopts_only_revocations_that_the_authority_signed(tmp_path):
    async with Cooperative(tmp_path) as cooperative:
        alder = cooperative.provision("alder")
        connection, _ = await cooperative.open_connection(alder)
        signers = {"birch": cooperative.authority, "cedar": pki.Authority.create()}
        entries = {
            name: Revocation(7, signer.sign(encode_statement(name, 7))) for name, signer in signers.items()
        }
        wire.send_frame(connection, wire.Revocations(entries | {"dogwood": entries["birch"]}))
        claim = wire.Claim("alder", alder.certificate, b"")
        wire.send_frame(connection, wire.Register(reserve_address(cooperative), [claim]))
        assert await receive_frame(connection) == wire.Revocations({"birch": entries["birch"]})
        assert await cooperative.get_member_states() == {"alder": "online", "birch": "revoked"}


@run_async
async def test_neighbours_without_inbound_ports_solve_through_different_replicas(tmp_path, etcd):
    async with Cooperative(tmp_path, 2, etcd) as cooperative:
        services = []
        for (name, neighbour), address in zip(("ab", "ba"), cooperative.addresses, strict=True):
            host = await start_agent_host(
                cooperative,
                cooperative.provision(name),
                advertise=reserve_address(cooperative),
                coordinators=(address,),
            )
            services.append(host.services[name])
            await services[-1].replace_document(create_document(name, neighbour))
        _, channels = await wait_for_solution(services)
        assert channels[0] != channels[1]
        assert host.services["b"].get_status().connectivity.relayed["a"] in cooperative.addresses


@run_async
async def test_follower_uses_the_port_for_replicas_and_falls_back_without_it(tmp_path, etcd):
    async with Cooperative(tmp_path, 2, etcd) as cooperative:
        index = await cooperative.find_leader()
        leader, follower = cooperative.replicas[index], cooperative.replicas[1 - index]
        await asyncio.wait_for(follower.router.has_leader.wait(), 60)
        assert not leader.listener.connections
        port = LeaderAddress.decode(leader._lease_value).replica_port
        member = await connect(f"127.0.0.1:{port}", pki.HostIdentity(cooperative.provision("alder")).context)
        await wait_until(lambda: member.is_closed)
        leader.endpoints._replica_listener.close()
        await wait_until(lambda: leader.listener.connections and follower.router.has_leader.is_set())
        assert await cooperative.find_leader() == index
