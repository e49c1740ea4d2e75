"""The directory, heartbeats, limits and failover."""

import asyncio
import random
import time

import pytest

from chanmesh import limits
from chanmesh.control_client import client
from chanmesh.control_protocol import wire
from chanmesh.coordinator.leadership import term as leadership
from chanmesh.coordinator.registry.interface import RegistryError
from chanmesh.coordinator.registry.sqlite import SqliteRegistry
from chanmesh.net import pki
from chanmesh.wire.control import Presence
from tests.support.control_plane import Cooperative, create_sync, receive_frame, wait_for_solution, wait_until
from tests.support.transport import run_async


async def register_operator(cooperative, operator):
    credentials = cooperative.provision(operator)
    connection, _ = await cooperative.open_connection(credentials)
    claim = wire.Claim(operator, credentials.certificate, b"")
    wire.send_frame(connection, wire.Register("127.0.0.1:1", [claim]))
    assert await receive_frame(connection) == wire.Opened([operator])
    return connection


@run_async
async def test_directory_follows_addresses_and_presence(tmp_path):
    async with Cooperative(tmp_path) as cooperative:
        observer = await cooperative.connect_host(cooperative.provision("birch"))
        assert await observer.wait_for_entry("alder") == wire.DirectoryEntry()
        alder = cooperative.provision("alder")
        host = await cooperative.connect_host(alder, address="127.0.0.1:5")
        await observer.wait_for_entry("alder", address="127.0.0.1:5", presence=Presence.JOINING)
        await host.client.close()
        await observer.wait_for_entry("alder", address="127.0.0.1:5", presence=Presence.ABSENT)
        await cooperative.connect_host(alder, address="0.0.0.0:6")
        await observer.wait_for_entry("alder", address="127.0.0.1:6", presence=Presence.JOINING)


@run_async
async def test_host_with_many_operators_registers_them_all(tmp_path):
    async with Cooperative(tmp_path) as cooperative:
        host = await cooperative.connect_host(*(cooperative.provision(f"op{index}") for index in range(150)))
        await host.wait_for_entry("op149", host_id=host.client.identity.host_id)
        assert (await cooperative.client.get_status()).online_count == 150


@run_async
async def test_silent_host_is_disconnected_later_if_it_reported_load(tmp_path):
    async with Cooperative(tmp_path) as cooperative:
        busy, silent = [await register_operator(cooperative, operator) for operator in ("alder", "birch")]
        wire.send_frame(busy, wire.Load(limits.MAX_EXTRA_HEARTBEAT_TIMEOUT_S))
        for connection in (busy, silent):
            connection.flush()
            connection._transport.pause_reading()
            connection.check_liveness = lambda: None
        replica = cooperative.replicas[0]
        await wait_until(lambda: replica.counters["heartbeat_timeouts"])
        assert await cooperative.get_member_states() == {"alder": "online", "birch": "offline"}


@run_async
async def test_blocked_event_loop_is_reported_as_load(tmp_path):
    async with Cooperative(tmp_path) as cooperative:
        await cooperative.connect_host(cooperative.provision("alder"))
        (host,) = cooperative.replicas[0].router.hosts
        time.sleep(1.6)
        await wait_until(lambda: host.connection._options.heartbeat_timeout_s >= 7)


@run_async
async def test_malformed_frames_close_only_their_connection(tmp_path):
    async with Cooperative(tmp_path) as cooperative:
        bystander = await cooperative.connect_host(cooperative.provision("birch"))
        generator, alder = random.Random(1), cooperative.provision("alder")
        valid = wire.encode_frame(wire.Send([("alder", create_sync())]))
        frames = [b"", valid[:-1], b"\x91" * 100_000, *(generator.randbytes(30) for _ in range(20))]
        frames += map(
            wire.encode_frame,
            (
                wire.Register("no port", []),
                wire.Register("a..b:1", []),
                wire.Load(10**6),
                wire.Watch(["x" * 65]),
                wire.FetchAuthority(),
            ),
        )
        for frame in frames:
            connection, _ = await cooperative.open_connection(alder)
            connection.send(frame)
            with pytest.raises(ConnectionError):
                await receive_frame(connection)
        bystander.client.send("birch", create_sync(2))
        await wait_until(lambda: bystander.messages[-1][1].sequence == 2)


@run_async
async def test_connection_and_rate_limits(tmp_path, monkeypatch):
    monkeypatch.setattr(limits, "MAX_CONTROL_MESSAGE_RATE", 10)
    async with Cooperative(tmp_path) as cooperative:
        flooding = await register_operator(cooperative, "birch")
        wire.send_frame(flooding, wire.Send([("birch", create_sync())] * 100))
        await wait_until(lambda: flooding.is_closed)
        assert cooperative.replicas[0].counters["rate_limited_hosts"] == 1
        alder = cooperative.provision("alder")
        oldest, *others = [
            (await cooperative.open_connection(alder))[0]
            for _ in range(limits.MAX_CONNECTIONS_PER_CERTIFICATE + 1)
        ]
        await wait_until(lambda: oldest.is_closed)
        assert not any(connection.is_closed for connection in others)


@run_async
async def test_nothing_is_published_when_a_commit_fails(tmp_path, monkeypatch):
    async with Cooperative(tmp_path) as cooperative:
        await cooperative.client.get_status()
        commit = SqliteRegistry.commit

        async def refuse_members(registry, writes):
            if "member/alder" in writes:
                raise RegistryError("disk full")
            await commit(registry, writes)

        monkeypatch.setattr(SqliteRegistry, "commit", refuse_members)
        host = cooperative.start_host(cooperative.provision("alder"))
        await wait_until(lambda: cooperative.replicas[0].counters["registry_errors"] >= 2)
        assert not host.sessions and not host.messages
        monkeypatch.undo()
        await wait_until(lambda: host.messages)


@run_async
async def test_published_addresses_reach_agents(tmp_path):
    async with Cooperative(tmp_path) as cooperative:
        alder, birch = map(cooperative.provision, ("alder", "birch"))
        await cooperative.connect_host(alder)
        addresses = [cooperative.addresses[0].replace("127.0.0.1", "localhost")]
        await cooperative.client.change_settings({"addresses": addresses})
        await cooperative.connect_host(birch)
        await wait_until(lambda: pki.read_coordinators(birch.directory) == addresses)
        await wait_until(lambda: pki.read_coordinators(alder.directory) == addresses)


@run_async
async def test_rolling_restart_loses_nothing_and_marks_nobody_offline(tmp_path, etcd):
    async with Cooperative(tmp_path, 3, etcd) as cooperative:
        services = [await cooperative.start_agent(*pair) for pair in (("alder", "birch"), ("birch", "alder"))]
        epoch, _ = await wait_for_solution(services)
        observer = await cooperative.connect_host(cooperative.provision("cedar"))
        await observer.wait_for_entry("alder", presence=Presence.ONLINE)
        await cooperative.client.change_settings({"nightly_time": "03:15"})
        first_leader = await cooperative.find_leader()
        for step in range(3):
            index = (first_leader + step) % 3
            await cooperative.stop_replica(index)
            patch = {"cells": {"north": {"channels": [10 + step]}}}
            await services[0].patch_document(patch, None, None)
            await cooperative.start_replica(index)
            epoch, channels = await wait_for_solution(services, after=epoch)
            assert channels[0] == 10 + step
        assert [entry.presence for _, entry in observer.changes] == [Presence.ONLINE]
        assert (await cooperative.client.get_status()).settings.nightly_time == "03:15"


@run_async
async def test_operators_of_a_lost_replica_go_offline_if_they_do_not_move(tmp_path, etcd, monkeypatch):
    monkeypatch.setattr(leadership, "REATTACH_TIMEOUT_S", 0.1)
    async with Cooperative(tmp_path, 2, etcd) as cooperative:
        follower = 1 - await cooperative.find_leader()
        await cooperative.connect_host(
            cooperative.provision("alder"), coordinators=[cooperative.addresses[follower]]
        )
        await cooperative.stop_replica(follower)

        async def check_offline():
            return (await cooperative.client.get_status()).online_count == 0

        await wait_until(check_offline)


@run_async
async def test_host_leaves_a_replica_that_is_cut_off_from_the_registry(tmp_path, etcd, monkeypatch):
    async def fail_election(*arguments):
        raise RegistryError("no route")

    monkeypatch.setattr(client, "_LEADERLESS_TIMEOUT_S", 0.1)
    async with Cooperative(tmp_path, 2, etcd) as cooperative:
        await cooperative.stop_replica(0)
        registry = cooperative.open_registry()
        registry.elect_leader = registry.find_leader = fail_election
        monkeypatch.setattr(cooperative, "open_registry", lambda index: registry)
        await cooperative.start_replica(0)
        host = cooperative.start_host(cooperative.provision("alder"), coordinators=cooperative.addresses)
        await wait_until(lambda: cooperative.replicas[0].router.routes)
        await wait_until(lambda: host.messages)
        assert host.client.replica_address == cooperative.addresses[1]


@run_async
async def test_operator_moves_between_replicas(tmp_path, etcd):
    async with Cooperative(tmp_path, 2, etcd) as cooperative:
        alder = cooperative.provision("alder")
        first = await cooperative.connect_host(alder, coordinators=cooperative.addresses[:1])
        second = await cooperative.connect_host(alder, coordinators=cooperative.addresses[1:])
        await wait_until(lambda: not first.sessions)
        await first.client.close()
        await asyncio.gather(*(client.get_status() for client in cooperative.clients.values()))
        second.client.send("alder", create_sync(2))
        await wait_until(lambda: second.messages[-1][1].sequence == 2)


@run_async
async def test_agent_with_its_own_addresses_saves_the_published_ones_for_leave(tmp_path):
    async with Cooperative(tmp_path) as cooperative:
        alder = cooperative.provision("alder")
        host = await cooperative.connect_host(alder, coordinators=cooperative.addresses)
        addresses = [cooperative.addresses[0].replace("127.0.0.1", "localhost")]
        await cooperative.client.change_settings({"addresses": addresses})
        expected = cooperative.addresses + addresses
        await wait_until(lambda: pki.read_coordinators(alder.directory) == expected, timeout_s=20)
        assert host.client.files.coordinators == tuple(cooperative.addresses)
