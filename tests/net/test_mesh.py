import asyncio
import random

import msgspec
import pytest

from chanmesh.net.connection import connect
from chanmesh.net.mesh_options import MeshOptions
from chanmesh.testing.launcher.etcd import reserve_loopback_port
from chanmesh.wire.control import Presence
from tests.support.mesh_network import Network
from tests.support.transport import create_identity, run_async, wait_until


@pytest.fixture
def network(tmp_path):
    return Network(tmp_path)


@pytest.mark.parametrize("head_start_count", range(6))
@run_async
async def test_hosts_that_dial_at_once_keep_one_connection(network, head_start_count):
    """Like the core, the senders retransmit when the mesh reports a possible loss."""
    with network:
        left, right = await network.add_node("a", "b"), await network.add_node("c", "d")
        for node in (left, right):
            node.on_peer_reconnected = lambda *pair, node=node: node.mesh.send(*pair, b"x")
        for sender, receiver in ("ac", "bc", "bd"):
            left.mesh.send(sender, receiver, b"x")
        for _ in range(head_start_count):
            await asyncio.sleep(0)
        right.mesh.send("c", "a", b"x")
        await wait_until(lambda: len(set(right.messages)) == 3 and left.messages)
        await wait_until(lambda: all(node.get_metric("peer_connections") == 1 for node in (left, right)))
        assert left.get_metric("peer_handshake_count") <= 2


@run_async
async def test_cohosted_agents_need_no_connection(network):
    with network:
        node = await network.add_node("a", "b")
        node.mesh.send("a", "b", b"x")
        await wait_until(lambda: node.messages == [("a", "b", b"x")])
        assert node.get_metric("peer_connections") == 0


@run_async
async def test_datagram_reaches_cohosted_and_connected_agents_and_waits_for_no_other(network):
    with network:
        left, right = await network.add_node("a", "b"), await network.add_node("c")
        left.mesh.watch("a", ["b", "c"])
        left.mesh.send_datagram("a", ["b", "c", "unknown"], b"early")
        await wait_until(lambda: left.get_metric("peer_connections"))
        left.mesh.send_datagram("a", ["b", "c", "unknown"], b"x")
        await wait_until(lambda: right.messages)
        assert (left.messages, right.messages) == ([("a", "b", b"x")], [("a", "c", b"x")])
        assert left.get_metric("held_message_bytes") == 0


@run_async
async def test_datagrams_to_a_peer_that_reads_nothing_are_dropped_and_leave_room_for_frames(network):
    with network:
        left, right = await network.add_node("a"), await network.add_node("c")
        left.mesh.send("a", "c", b"first")
        await wait_until(lambda: right.messages)
        sender, receiver = left.mesh._routes["c"].connection, right.mesh._routes["a"].connection
        receiver._transport.pause_reading()
        for _ in range(5_000):
            left.mesh.send_datagram("a", ["c"], bytes(10_000))
        assert sender.buffered_bytes < 1 << 20 and left.get_metric("dropped_datagram_count") > 1_000
        left.mesh.send("a", "c", b"last")
        receiver._transport.resume_reading()
        await wait_until(lambda: right.messages[-1] == ("a", "c", b"last"))


@run_async
async def test_neighbours_connect_before_any_message(network):
    with network:
        left, right = await network.add_node("a"), await network.add_node("b")
        left.mesh.watch("a", ["b", "stranger"])
        right.mesh.watch("b", ["a"])
        await wait_until(lambda: left.get_metric("peer_connections") == 1)
        assert left.presence == {("a", "b"): Presence.ONLINE, ("a", "stranger"): Presence.ABSENT}


@run_async
async def test_host_cannot_speak_for_another_hosts_operator(network):
    with network:
        receiver, _, member = [await network.add_node(name) for name in ("a", "b", "c")]
        member.mesh.send("b", "a", b"forged")
        member.mesh.send("c", "a", b"genuine")
        await wait_until(lambda: receiver.get_metric("unauthenticated_message_count") == 1)
        assert receiver.messages == [("c", "a", b"genuine")]


@run_async
async def test_message_is_not_sent_to_another_key_at_the_directory_address(network):
    with network:
        sender, receiver, other = [await network.add_node(name) for name in ("a", "b", "c")]
        network.publish("b", other.address, receiver.identity.host_id, Presence.ONLINE)
        sender.mesh.send("a", "b", b"secret")
        await wait_until(lambda: sender.get_metric("peer_dial_failure_count") and receiver.messages)
        assert other.messages == []
        assert other.get_metric("held_message_bytes") == 0


@run_async
async def test_certified_host_that_is_not_in_the_directory_is_disconnected(network):
    with network:
        receiver = await network.add_node("a")
        stranger = create_identity(network.authority, network.path, "stranger")
        connection = await connect(receiver.address, stranger.context)
        connection.send(msgspec.msgpack.encode(("stranger", "a", b"x")))
        await wait_until(lambda: connection.is_closed)
        assert receiver.messages == []


@run_async
async def test_revoked_peer_is_cut_off_in_both_directions(network):
    with network:
        member, revoked = await network.add_node("a"), await network.add_node("b")
        revoked.mesh.send("b", "a", b"before")
        await wait_until(lambda: member.messages)
        network.publish("b", "", b"", Presence.ABSENT)
        assert member.get_metric("peer_connections") == 0
        await wait_until(lambda: revoked.reconnections)
        revoked.mesh.send("b", "a", b"after")
        member.mesh.send("a", "b", b"after")
        await wait_until(lambda: member.get_metric("unauthenticated_message_count") == 1)
        assert member.messages == [("b", "a", b"before")]
        assert revoked.messages == []


@run_async
async def test_revoked_operator_is_cut_off_from_its_cohosted_agents(network):
    with network:
        node = await network.add_node("a", "b")
        node.mesh.watch("a", ["b"])
        node.mesh.watch("b", ["a"])
        await wait_until(lambda: len(node.presence) == 2)
        network.publish("b", "", b"", Presence.ABSENT)
        node.mesh.send("a", "b", b"x")
        node.mesh.send("b", "a", b"x")
        assert node.messages == []
        assert node.get_metric("peer_dropped_message_count") == 2


@run_async
async def test_unreachable_peer_is_offline_until_it_returns(network):
    with network:
        options = MeshOptions(unreachable_timeout_s=0.1, max_redial_delay_s=0.05)
        left = await network.add_node("a", options=options)
        right = await network.add_node("b", address=f"127.0.0.1:{reserve_loopback_port(network)}")
        left.mesh.watch("a", ["b"])
        left.mesh.send("a", "b", b"x")
        await wait_until(lambda: right.messages)
        network.stop_node(right)
        await wait_until(lambda: left.presence["a", "b"] == Presence.OFFLINE)
        left.reconnections.clear()
        await network.add_node("b", identity=right.identity, address=right.address)
        await wait_until(lambda: left.presence["a", "b"] == Presence.ONLINE)
        assert ("a", "b") in left.reconnections


@pytest.mark.parametrize("keeps_key", [True, False])
@run_async
async def test_peer_is_followed_to_a_new_address(network, keeps_key):
    with network:
        left, old = await network.add_node("a"), await network.add_node("b")
        network.publish("a", "", left.identity.host_id, Presence.ONLINE)  # The old process cannot dial.
        left.mesh.send("a", "b", b"first")
        await wait_until(lambda: old.messages)
        new = await network.add_node("b", identity=old.identity if keeps_key else None)
        await wait_until(lambda: ("a", "b") in left.reconnections)
        left.mesh.send("a", "b", b"second")
        await wait_until(lambda: new.messages == [("a", "b", b"second")])
        assert old.messages == [("a", "b", b"first")]


@run_async
async def test_idle_connection_to_a_non_neighbour_closes(network):
    with network:
        options = MeshOptions(sweep_interval_s=0.3, idle_sweep_count=2)
        left, right = (
            await network.add_node("a", options=options),
            await network.add_node("b", options=options),
        )
        left.mesh.send("a", "b", b"x")
        await wait_until(lambda: right.messages)
        await wait_until(
            lambda: left.get_metric("peer_connections") == right.get_metric("peer_connections") == 0
        )


@run_async
async def test_malformed_envelopes_do_not_affect_later_messages(network):
    with network:
        receiver = await network.add_node("a", options=MeshOptions())
        identity = create_identity(network.authority, network.path, "b")
        network.publish("b", "", identity.host_id, Presence.ONLINE)
        connection = await connect(receiver.address, identity.context)
        valid = msgspec.msgpack.encode(("b", "a", b"payload"))
        generator = random.Random(5)
        for _ in range(3000):
            frame = bytearray(valid)
            frame[generator.randrange(len(frame))] = generator.randrange(256)
            connection.send(bytes(frame[: generator.randrange(len(frame))]))
        connection.send(b"\x91" * 100_000)
        connection.send(valid)
        await wait_until(lambda: ("b", "a", b"payload") in receiver.messages)
        assert receiver.get_metric("malformed_message_count") > 2900
        assert not connection.is_closed
