"""Messages and registry pages that exceed a frame, a send buffer or a timeout."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from chanmesh import limits
from chanmesh.control_protocol import wire
from chanmesh.coordinator import uplink
from chanmesh.coordinator.registry import etcd_log
from chanmesh.coordinator.registry.etcd import EtcdRegistry
from chanmesh.coordinator.registry.interface import RegistryError
from chanmesh.coordinator.replica.replica_links import serve_follower
from chanmesh.errors import PeerProtocolError
from chanmesh.wire.control import LinkVote, LogEntry, Revision, Update, Vote
from chanmesh.wire.peer import AttemptId, AttemptKind
from tests.support.control_plane import Cooperative, create_sync, wait_until
from tests.support.registry import acquire_lease
from tests.support.slow_link import SlowLink
from tests.support.transport import run_async

SEALED = {f"n{index}": bytes([index]) * (4 << 20) for index in range(10)}
LARGE_SYNC = replace(create_sync(2), exclusions=SEALED)
LINK_VOTES = {peer: LinkVote(sealed=sealed) for peer, sealed in SEALED.items()}
LARGE_VOTE = Vote(0, 0, AttemptId(1, 1, AttemptKind.CHANGE, ("hub",)), 1, b"id", Revision(1), LINK_VOTES)


def create_update(log_bytes, sequence=1, epoch=1):
    entries = tuple(LogEntry(each + 1, link_updates={"hub": bytes(log_bytes)}) for each in range(epoch))
    return Update(1, (1, sequence), 1, sequence, 1, epoch, entries=entries)


def record_leader_messages(cooperative):
    received = []
    cooperative.replicas[0].leadership._core.receive = lambda *item: received.append(item)
    return received


@pytest.mark.parametrize("message", [LARGE_SYNC, LARGE_VOTE], ids=["sync", "vote"])
@run_async
async def test_message_above_the_frame_limit_reaches_the_leader(tmp_path, message):
    async with Cooperative(tmp_path) as cooperative:
        host = await cooperative.connect_host(cooperative.provision("hub"))
        connection, received = host.client._connection, record_leader_messages(cooperative)
        host.client.send("hub", message)
        await wait_until(lambda: received or connection.is_closed)
        assert connection.close_reason is None
        assert received == [("hub", message)]


@run_async
async def test_message_above_the_limit_spares_co_hosted_operators(tmp_path, monkeypatch):
    monkeypatch.setattr(limits, "MAX_CONTROL_MESSAGE_BYTES", 16 << 20)
    async with Cooperative(tmp_path) as cooperative:
        host = await cooperative.connect_host(*map(cooperative.provision, ("hub", "cedar")))
        connection, received = host.client._connection, record_leader_messages(cooperative)
        host.client.send("cedar", create_sync(2))
        host.client.send("hub", LARGE_SYNC)
        host.client.send("cedar", create_sync(3))
        await wait_until(lambda: len(received) == 2 or connection.is_closed)
        assert connection.close_reason is None
        assert received == [("cedar", create_sync(2)), ("cedar", create_sync(3))]


@pytest.mark.parametrize(("names", "log_bytes"), [("abcdefghij", 8 << 20), ("a", 20 << 20)])
@run_async
async def test_full_logs_of_co_hosted_members_arrive(tmp_path, names, log_bytes):
    async with Cooperative(tmp_path) as cooperative:
        host = await cooperative.connect_host(*map(cooperative.provision, names))
        connection, update = host.client._connection, create_update(log_bytes)
        expected = [(name, update) for name in names]
        cooperative.replicas[0].router.publish(uplink.Publication(messages=expected))
        await wait_until(lambda: expected[-1] in host.messages or connection.is_closed)
        assert connection.close_reason is None
        assert [item for item in host.messages if item[1] == update] == expected


@run_async
async def test_log_is_downloaded_once_although_each_read_is_answered_with_it(tmp_path):
    async with Cooperative(tmp_path) as cooperative:
        host = await cooperative.connect_host(cooperative.provision("birch"))
        connection, router = host.client._connection, cooperative.replicas[0].router
        host.messages.clear()
        for sequence in range(1, 31):
            update = create_update(3 << 20, sequence, epoch=1 + sequence // 20)
            router.publish(uplink.Publication(messages=[("birch", update)]))
        await wait_until(
            lambda: connection.is_closed or any(each.sequence == 30 for _, each in host.messages)
        )
        assert connection.close_reason is None
        updates = [update for _, update in host.messages]
        assert [entry.epoch for update in updates for entry in update.entries] == [1, 2]
        assert [each.previous_epoch for each in updates] == [0, *(each.epoch for each in updates[:-1])]
        host.messages.clear()
        router.publish(uplink.Publication(messages=[("birch", restarted := replace(update, boot_id=2))]))
        assert await wait_until(lambda: host.messages) == [("birch", restarted)]


@run_async
async def test_repeated_logs_wait_for_a_congested_follower_and_coalesce():
    connection, leadership = Mock(is_closed=False, buffered_bytes=8 << 20, max_frame_bytes=1 << 29), Mock()
    serve_follower(connection, leadership, list)
    connection.start.call_args.args[0](wire.encode_frame([uplink.Detach("birch")]))
    downlink = leadership.submit.call_args.args[0].downlink

    def list_sent_sequences():
        frames = (uplink.publication_decoder.decode(call.args[0]) for call in connection.send.call_args_list)
        return [update.sequence for frame in frames for _, update in frame.messages]

    pushed = replace(create_update(0, 10), previous_epoch=1, epoch=2, entries=())
    for update in [*(create_update(100, sequence) for sequence in range(10)), pushed]:
        downlink.publish(uplink.Publication(messages=[("birch", update)]))
    connection.buffered_bytes = 0
    assert await wait_until(list_sent_sequences) == [9, 10]


def test_fragments_above_the_message_limit_are_refused(monkeypatch):
    monkeypatch.setattr(limits, "MAX_CONTROL_MESSAGE_BYTES", 10)
    buffer = wire.FragmentBuffer()
    assert buffer.add_fragment(wire.Fragment(bytes(10), False)) == b""
    with pytest.raises(PeerProtocolError, match="exceeds 10 bytes"):
        buffer.add_fragment(wire.Fragment(b"x", True))


async def commit_large_rows(etcd, prefix):
    rows = {f"row{index}": bytes([index]) * 500_000 for index in range(12)}
    registry = EtcdRegistry(etcd.urls, etcd.tls_directory, prefix, 120)
    lease, _ = await acquire_lease(registry)
    await lease.commit(rows)
    await lease.release()
    await registry.close()
    return rows


@run_async
async def test_registry_loads_over_a_link_on_which_a_page_exceeds_the_timeout(etcd, tmp_path):
    rows = await commit_large_rows(etcd, f"{tmp_path}/")
    async with SlowLink(etcd.urls[0].removeprefix("https://"), 1_500_000) as link:
        registry = EtcdRegistry([f"https://{link.address}"], etcd.tls_directory, f"{tmp_path}/", 120)
        link.push_async_callback(registry.close)
        lease = await registry.elect_leader("a:1")
        assert await lease.read_rows() == rows


@run_async
async def test_registry_page_shrinks_after_a_timeout(etcd, tmp_path, monkeypatch):
    rows = await commit_large_rows(etcd, f"{tmp_path}/")
    registry = EtcdRegistry(etcd.urls, etcd.tls_directory, f"{tmp_path}/", 120)
    call_until, failed_limits = registry.gateway.call_until, []

    async def fail_large_pages(deadline, method, request, timeout_s):
        if request.get("limit", 0) > etcd_log._MIN_PAGE_KEY_COUNT:
            failed_limits.append(request["limit"])
            raise RegistryError("no reply within 4.5 s")
        return await call_until(deadline, method, request, 30)

    monkeypatch.setattr(registry.gateway, "call_until", fail_large_pages)
    try:
        lease = await registry.elect_leader("a:1")
        assert await lease.read_rows() == rows
        assert failed_limits == sorted(set(failed_limits), reverse=True)
    finally:
        await registry.close()
