"""Reverse dialling and relays, between meshes on loopback sockets."""

import asyncio
import random
from collections import Counter
from dataclasses import replace

import pytest

from chanmesh.net import pki
from chanmesh.net.connection import Listener, connect
from chanmesh.net.relay import frames
from chanmesh.net.relay.client import Relay, rank_relays
from chanmesh.net.relay.server import RelayLimits, RelayServer
from chanmesh.net.revocations import Revocation
from chanmesh.testing.launcher.etcd import reserve_loopback_port
from chanmesh.testing.launcher.nat import open_silent_port
from chanmesh.wire.control import Presence
from tests.support.mesh_network import OPTIONS, Network
from tests.support.transport import create_identity, run_async, wait_until


@pytest.fixture
def network(tmp_path):
    return Network(tmp_path)


@pytest.fixture(autouse=True)
def forbid_logged_exceptions(caplog):
    yield
    assert [record.message for record in caplog.get_records("call") if record.levelname == "ERROR"] == []


class RunningRelay:
    def __init__(self, network, **limits):
        self.identity = create_identity(network.authority, network.path, f"relay{len(network.relays)}")
        self.counters = Counter()
        self.server = RelayServer(network.revocations.is_revoked, self.counters, RelayLimits(**limits))
        self.listener = Listener(self.identity.context, self.server.accept_connection)


async def add_relay(network, **limits):
    relay = RunningRelay(network, **limits)
    await relay.listener.listen("127.0.0.1:0")
    network.callback(relay.listener.close)
    network.relays.append(Relay(relay.listener.address, relay.identity.host_id))
    return relay


async def add_nat_node(network, operator, open_port=reserve_loopback_port, **arguments):
    return await network.add_node(operator, advertised=f"127.0.0.1:{open_port(network)}", **arguments)


async def connect_nat_pair(network, **arguments):
    left, right = [await add_nat_node(network, operator, **arguments) for operator in "ab"]
    left.mesh.watch("a", ["b"])
    right.mesh.watch("b", ["a"])
    await wait_until(lambda: left.mesh.is_relayed("b") and right.mesh.is_relayed("a"))
    return left, right


async def open_bare_circuit(network, relay):
    """Return two connections to `relay` that share circuit 0."""
    identities = [create_identity(network.authority, network.path, name) for name in "ab"]
    connections = [await connect(relay.listener.address, identity.context) for identity in identities]
    for connection, peer in zip(connections, reversed(identities), strict=True):
        network.callback(connection.close)
        frames.send_frame(connection, frames.JOIN, 0, peer.host_id)
    for connection in connections:
        assert frames.decode_frame(await connection.receive()) == (frames.OPENED, 0, b"")
    return connections


@pytest.mark.parametrize("open_port", [reserve_loopback_port, open_silent_port])
@run_async
async def test_host_without_an_inbound_port_dials_back(network, open_port):
    with network:
        relay = await add_relay(network)
        sender, receiver = await network.add_node("a"), await add_nat_node(network, "b", open_port)
        sender.mesh.send("a", "b", b"x")
        await wait_until(lambda: receiver.messages == [("a", "b", b"x")])
        assert relay.server.host_count == 0


@pytest.mark.parametrize("open_port", [reserve_loopback_port, open_silent_port])
@run_async
async def test_relay_carries_only_ciphertext(network, open_port):
    with network:
        relay, forwarded = await add_relay(network), []
        forward_payload = relay.server._forward_payload
        relay.server._forward_payload = lambda end, data: (forwarded.append(data), forward_payload(end, data))
        sender, receiver = [await add_nat_node(network, name, open_port) for name in ("alder", "birch")]
        payloads = [b"private channel list", random.Random(1).randbytes(15 << 20), b"last"]
        for payload in payloads:
            sender.mesh.send("alder", "birch", payload)
        await wait_until(lambda: len(receiver.messages) == 3)
        assert [payload for *_, payload in receiver.messages] == payloads
        transcript = b"".join(forwarded)
        assert len(transcript) > 15 << 20
        assert not any(text in transcript for text in (payloads[0], payloads[1][:16], b"\xa5alder\xa5birch"))


@run_async
async def test_congested_circuit_drops_frames_and_reports_when_it_drains(network):
    with network:
        await add_relay(network)
        left, right = await connect_nat_pair(network)
        for _ in range(60):
            left.mesh.send("a", "b", bytes(1 << 20))
        assert left.get_metric("peer_dropped_message_count")
        await wait_until(lambda: left.reconnections)
        left.mesh.send("a", "b", b"last")
        await wait_until(lambda: ("a", "b", b"last") in right.messages)
        assert left.get_metric("peer_handshake_count") == 1


@run_async
async def test_pair_moves_to_the_other_relay_without_a_leader(network):
    with network:
        relays = [await add_relay(network) for _ in range(2)]
        left, right = await connect_nat_pair(network)
        left.mesh.send("a", "b", b"before")
        await wait_until(lambda: right.messages)
        network.has_leader = False
        left.on_peer_reconnected = lambda *pair: left.mesh.send(*pair, b"after")
        unused, used = sorted(relays, key=lambda relay: relay.server.circuit_count)
        used.listener.close()
        await wait_until(lambda: ("a", "b", b"after") in right.messages)
        assert left.mesh.describe_paths("a") == ({"b": unused.listener.address}, {})


@run_async
async def test_pair_meets_if_one_host_cannot_reach_the_first_relay(network):
    with network:
        for _ in range(2):
            await add_relay(network)
        sender, receiver = [await add_nat_node(network, name) for name in "ab"]
        receiver.relays = rank_relays(network.relays, sender.identity.host_id, receiver.identity.host_id)[1:]
        sender.mesh.send("a", "b", b"x")
        await wait_until(lambda: receiver.mesh.is_relayed("a"))


@run_async
async def test_relayed_peer_reconnects_after_its_restart(network):
    with network:
        await add_relay(network)
        left, right = await connect_nat_pair(network)
        network.stop_node(right)
        restarted = await add_nat_node(network, "b", identity=right.identity)
        restarted.mesh.send("b", "a", b"x")
        await wait_until(lambda: left.messages)


@run_async
async def test_direct_connection_replaces_the_relay_when_a_port_opens(network):
    with network:
        relay = await add_relay(network)
        left, right = await connect_nat_pair(network, options=replace(OPTIONS, direct_retry_delay_s=0.05))
        network.publish("b", right.address, right.identity.host_id, Presence.ONLINE)
        await wait_until(lambda: relay.server.host_count == 0)
        left.mesh.send("a", "b", b"x")
        await wait_until(lambda: right.messages)
        assert left.mesh.describe_paths("a") == ({}, {})


@run_async
async def test_unreachable_neighbour_has_a_reason_for_each_path(network):
    with network:
        relay = await add_relay(network)
        relay.listener.close()
        node = await add_nat_node(network, "a", options=replace(OPTIONS, unreachable_timeout_s=0.1))
        await add_nat_node(network, "b")
        dead, offline = await network.add_node("c"), await network.add_node("d")
        network.stop_node(dead)
        network.publish("d", offline.address, offline.identity.host_id, Presence.OFFLINE)
        node.mesh.watch("a", "bcde")
        expected = {
            "b": f"cannot connect to {network.directory['b'][0]} (connection refused), "
            f"and no relay is reachable ({relay.listener.address}: connection refused)",
            "c": f"cannot connect to {dead.address} (connection refused), "
            "and the peer has not connected back",
            "d": "the coordinator reports that its agent is not available",
            "e": "no agent of that name has connected to the coordinator",
        }
        await wait_until(lambda: node.mesh.describe_paths("a") == ({}, expected))


@run_async
async def test_relay_serves_only_members(network, tmp_path):
    with network:
        relay = await add_relay(network)
        outsider = create_identity(pki.Authority.create(), tmp_path, "outsider")
        outsider.context.load_authorities(network.authority.certificate_pem)
        with pytest.raises(ConnectionError):
            await connect(relay.listener.address, outsider.context)
        revoked, member = await open_bare_circuit(network, relay)
        network.revocations.merge_entries({"a": Revocation(pki.create_generation())})
        relay.server.disconnect_revoked_hosts()
        assert b"revoked" in await member.receive()
        context = pki.HostIdentity(pki.Credentials.load(tmp_path / "a")).context
        returning = await connect(relay.listener.address, context)
        await wait_until(lambda: revoked.is_closed and returning.is_closed)


@run_async
async def test_relay_forwards_nothing_until_both_hosts_have_joined(network):
    with network:
        relay = await add_relay(network)
        sender, receiver = await open_bare_circuit(network, relay)
        frames.send_frame(
            sender, frames.JOIN, 1, pki.Credentials.load(network.path / "b").identity.public_key
        )
        frames.send_frame(sender, frames.DATA, 1, b"unrequested")
        frames.send_frame(sender, frames.DATA, 0, b"requested")
        assert frames.decode_frame(await receiver.receive()) == (frames.DATA, 0, b"requested")


@run_async
async def test_relay_limits_hosts_circuits_and_rate(network):
    with network:
        relay = await add_relay(network, max_host_count=2, max_circuit_count=1, max_byte_rate=1000)
        sender, receiver = await open_bare_circuit(network, relay)
        third = await connect(
            relay.listener.address, create_identity(network.authority, network.path, "c").context
        )
        await wait_until(lambda: third.is_closed)
        frames.send_frame(sender, frames.JOIN, 1, bytes(32))
        assert frames.decode_frame(await sender.receive()) == (frames.CLOSE, 1, b"the limit is 1 circuits")
        frames.send_frame(sender, frames.DATA, 0, bytes(6000))
        assert frames.decode_frame(await receiver.receive())[0] == frames.CLOSE
        await wait_until(lambda: sender.is_closed)
        assert not receiver.is_closed


@pytest.mark.parametrize("limit", ["max_host_buffer_bytes", "max_total_buffer_bytes"])
@run_async
async def test_receiver_that_does_not_read_loses_its_circuit(network, limit):
    with network:
        relay = await add_relay(network, **{limit: 1 << 20})
        sender, receiver = await open_bare_circuit(network, relay)
        receiver._transport.pause_reading()
        for _ in range(1000):
            frames.send_frame(sender, frames.DATA, 0, bytes(frames.MAX_PAYLOAD_BYTES))
        assert frames.decode_frame(await sender.receive())[0] == frames.CLOSE
        assert relay.counters["relay_refusals"] == 1


@pytest.mark.parametrize("frame", [b"", bytes(9), bytes(41), b"\x09" + bytes(8), b"\x01" + bytes(8)])
@run_async
async def test_malformed_frame_closes_only_its_connection(network, frame):
    with network:
        sender, receiver = await open_bare_circuit(network, await add_relay(network))
        sender.send(frame)
        assert frames.decode_frame(await receiver.receive())[0] == frames.CLOSE
        await wait_until(lambda: sender.is_closed)
        assert not receiver.is_closed


@run_async
async def test_agents_leave_a_revoked_relay(tmp_path):
    with Network(tmp_path) as network:
        revoked = await add_relay(network)
        left, right = await connect_nat_pair(network)
        other = await add_relay(network)
        identity = revoked.identity.credentials.identity
        network.revocations.merge_entries({identity.name: Revocation(identity.generation + 1)})
        for node in (left, right):
            node.mesh.disconnect_revoked_hosts()
        await wait_until(lambda: (revoked.server.host_count, other.server.host_count) == (0, 2))
        left.mesh.send("a", "b", b"x")
        await wait_until(lambda: right.messages)
        assert (right.messages, revoked.server.host_count) == ([("a", "b", b"x")], 0)


@run_async
async def test_relayed_datagrams_arrive_and_are_dropped_while_the_relay_reads_nothing(network):
    with network:
        relay = await add_relay(network)
        left, right = await connect_nat_pair(network)
        left.mesh.send_datagram("a", ["b"], b"x")
        await wait_until(lambda: right.messages == [("a", "b", b"x")])
        for connection in relay.listener.connections:
            connection._transport.pause_reading()
        for _ in range(3_000):
            left.mesh.send_datagram("a", ["b"], bytes(10_000))
            await asyncio.sleep(0)
        assert left.get_metric("dropped_datagram_count") > 1_000
        assert left.mesh._routes["b"].connection.backlog_bytes < 1 << 20
