"""A failed or restarted replica delays little, and a failover makes no record uncertain."""

import asyncio
import threading
import time
from collections import Counter
from itertools import product
from types import SimpleNamespace

import pytest

from chanmesh.control_client import client, replica_dialler
from chanmesh.coordinator.leadership import balancing
from chanmesh.coordinator.registry.etcd import EtcdLease, EtcdRegistry
from chanmesh.coordinator.registry.interface import RegistryError
from chanmesh.coordinator.replica import attach_queue, continuity, replica_links, server
from chanmesh.coordinator.replica_state import ReplicaState
from chanmesh.net.connection import ConnectionOptions
from chanmesh.wire.control import Presence
from tests.support.control_plane import Cooperative, create_sync, wait_until
from tests.support.coordinator import RestorableCooperative, solve_channels, wait_for_result
from tests.support.slow_link import SlowLink
from tests.support.transport import run_async


class LongLeaseCooperative(Cooperative):
    def open_registry(self, index=0):
        return EtcdRegistry(self._etcd.urls, self._etcd.tls_directory, f"{self.path}/", lease_ttl_s=3600)


async def crash_leader(cooperative, monkeypatch):
    """Stop the leader without releasing its lease, and return its index."""

    async def keep_lease(lease):
        pass

    index = await cooperative.find_leader()
    await wait_until(
        lambda: all(replica.router.has_leader.is_set() for replica in cooperative.replicas.values())
    )
    with monkeypatch.context() as patch:
        patch.setattr(EtcdLease, "release", keep_lease)
        await cooperative.stop_replica(index)
    return index


@run_async
async def test_follower_ends_the_lease_of_a_leader_that_has_exited(tmp_path, etcd, monkeypatch):
    async with LongLeaseCooperative(tmp_path, 2, etcd) as cooperative:
        index = await crash_leader(cooperative, monkeypatch)
        assert await cooperative.find_leader() == 1 - index


@run_async
async def test_restarted_replica_ends_the_lease_of_its_previous_process(tmp_path, etcd, monkeypatch):
    async with LongLeaseCooperative(tmp_path, 1, etcd) as cooperative:
        await cooperative.start_replica(await crash_leader(cooperative, monkeypatch))
        assert await cooperative.find_leader() == 0


async def silence_leader(cooperative, monkeypatch):
    """Return the leader's index. Its follower gets no more input from it, as if its event loop hung."""
    index = await cooperative.find_leader()
    await wait_until(lambda: cooperative.replicas[1 - index].router.is_standby)
    for connection in cooperative.replicas[index].endpoints._followers:
        monkeypatch.setattr(connection, "_write_plaintext", lambda data: None)
    return index


@pytest.mark.parametrize("is_renewing", [False, True])
@run_async
async def test_silent_leader_is_deposed_only_if_it_has_stopped_renewing(
    tmp_path, etcd, monkeypatch, is_renewing
):
    async def hang(lease):
        await asyncio.Event().wait()

    monkeypatch.setattr(replica_links, "NEW_LEADER_GRACE_S", 0.1)
    if not is_renewing:
        monkeypatch.setattr(EtcdLease, "keep_alive", hang)
    async with LongLeaseCooperative(tmp_path, 2, etcd) as cooperative:
        index = await cooperative.find_leader()
        follower = cooperative.replicas[1 - index]
        await asyncio.sleep(1.5)
        assert not follower.counters["elections"], "it has deposed a leader that answers"
        await silence_leader(cooperative, monkeypatch)
        if is_renewing:
            await wait_until(lambda: follower._is_leader_silent)
            await asyncio.sleep(1)
            assert not follower.counters["elections"]
        else:
            await wait_until(lambda: follower.counters["elections"])


@run_async
async def test_host_leaves_a_silent_replica_before_its_connection_times_out(tmp_path, etcd, monkeypatch):
    for module in (replica_dialler, client):
        monkeypatch.setattr(module, "REPLICA_OPTIONS", ConnectionOptions(heartbeat_timeout_s=3600))
    async with Cooperative(tmp_path, 2, etcd) as cooperative:
        link = await cooperative.enter_async_context(SlowLink(cooperative.addresses[0], 10**8))
        addresses = [link.address, cooperative.addresses[1]]
        host = await cooperative.connect_host(cooperative.provision("alder"), coordinators=addresses)
        await asyncio.sleep(2.5)
        assert (host.client.replica_address, link.connection_count) == (link.address, 1)
        link.is_open.clear()
        host.client.send("alder", create_sync(2))
        await wait_until(lambda: host.client.replica_address == addresses[1] and host.sessions)


@run_async
async def test_offline_member_stays_offline_through_a_failover(tmp_path, etcd, monkeypatch):
    monkeypatch.setattr(continuity, "MAX_GAP_S", 60)
    async with RestorableCooperative(tmp_path, 2, etcd) as cooperative:
        await cooperative.start_pair()
        await cooperative.stop_agent("birch")
        leader = await cooperative.find_leader()
        addresses = [cooperative.addresses[1 - leader]]
        observer = await cooperative.connect_host(cooperative.provision("observer"), coordinators=addresses)
        await observer.wait_for_entry("birch", presence=Presence.OFFLINE)
        observer.changes.clear()
        observer.messages.clear()
        await cooperative.stop_replica(leader)
        await wait_until(lambda: observer.messages)
        assert observer.changes == []


@run_async
async def test_leader_decides_changes_while_the_disk_of_its_own_files_hangs(tmp_path, etcd, monkeypatch):
    has_started, is_released = threading.Event(), threading.Event()

    def hang(state, writes):
        has_started.set()
        assert is_released.wait(60)

    async with RestorableCooperative(tmp_path, 1, etcd) as cooperative:
        alder, _ = await cooperative.start_pair()
        monkeypatch.setattr(ReplicaState, "_write_rows", hang)
        cooperative.callback(is_released.set)
        assert (await solve_channels(alder, "north", [3])).status == "solved"
        await wait_until(has_started.is_set)
        assert (await solve_channels(alder, "north", [4])).status == "solved"


@run_async
async def test_hosts_move_to_a_restarted_replica_without_going_offline(tmp_path, etcd, monkeypatch):
    monkeypatch.setattr(balancing, "MIN_HOST_COUNT", 2)
    async with Cooperative(tmp_path, 2, etcd) as cooperative:
        await cooperative.stop_replica(1)
        names = [f"op{index}" for index in range(16)]
        for name in names:
            await cooperative.connect_host(cooperative.provision(name))
        observer = await cooperative.connect_host(
            cooperative.provision("observer"), coordinators=cooperative.addresses
        )
        for name in names:
            await observer.wait_for_entry(name, presence=Presence.JOINING)
        observer.changes.clear()
        await cooperative.start_replica(1)
        await wait_until(
            lambda: sum(bool(host.sessions) for host in cooperative.replicas[1].router.hosts) >= 7
        )
        assert (await cooperative.client.get_status()).online_count == 17
        assert observer.changes == []
        assert observer.client.replica_address == cooperative.addresses[0]


@run_async
async def test_failover_lists_no_offline_neighbour_and_pins_no_link(tmp_path, etcd, monkeypatch):
    monkeypatch.setattr(continuity, "MAX_GAP_S", 60)  # All replicas share this test's event loop.
    async with RestorableCooperative(tmp_path, 2, etcd) as cooperative:
        alder, _ = await cooperative.start_pair()
        await cooperative.stop_agent("birch")
        for _ in range(2):
            leader = await cooperative.find_leader()
            await wait_until(cooperative.replicas[1 - leader].router.has_leader.is_set)
            await cooperative.stop_replica(leader)
            assert (await solve_channels(alder, "north", [3 + leader])).status == "solved"
            assert (await cooperative.client.get_status()).registry == "confirmed"
            await cooperative.start_replica(leader)


@run_async
async def test_failover_after_an_outage_of_the_registry_is_a_cold_start(tmp_path, etcd, monkeypatch):
    async def fail_call(*arguments):
        raise RegistryError("no route")

    async with RestorableCooperative(tmp_path, 2, etcd) as cooperative:
        alder, _ = await cooperative.start_pair()
        await cooperative.stop_agent("birch")
        leader = await cooperative.find_leader()
        follower = cooperative.replicas[1 - leader]
        with monkeypatch.context() as patch:
            patch.setattr(follower._registry.gateway, "call", fail_call)
            await cooperative.stop_replica(leader)
            await wait_until(lambda: not follower._continuity.is_intact)
        await wait_for_result(alder, "incomplete", ("birch",))
        assert (await cooperative.client.get_status()).registry == "unconfirmed"


@pytest.mark.parametrize("clock", ["monotonic", "time"])
def test_pause_of_the_process_or_its_machine_ends_continuity(monkeypatch, clock):
    registry = SimpleNamespace(list_connections=lambda: frozenset([0]), is_sufficient=bool)
    tracker, read_clock = continuity.Continuity(registry), getattr(time, clock)
    tracker.on_checked(number := tracker.begin_check())
    tracker.on_registry_reached()
    assert tracker.is_intact
    monkeypatch.setattr(time, clock, lambda: read_clock() + continuity.MAX_GAP_S + 1)
    assert not tracker.is_intact
    tracker.on_registry_reached()
    next_number = tracker.begin_check()
    tracker.on_checked(number)  # Its frame may have waited in a socket since before the pause.
    assert not tracker.is_intact
    tracker.on_checked(next_number)
    assert tracker.is_intact


@run_async
async def test_agent_with_work_gets_its_session_before_the_idle_ones(tmp_path, etcd, monkeypatch):
    monkeypatch.setattr(continuity, "MAX_GAP_S", 60)
    async with RestorableCooperative(tmp_path, 2, etcd) as cooperative:
        alder, birch = await cooperative.start_pair()
        leader = await cooperative.find_leader()
        with monkeypatch.context() as patch:
            patch.setattr(attach_queue, "WINDOW_CLAIM_COUNT", 0)
            await cooperative.stop_replica(leader)
            assert (await solve_channels(alder, "north", [7])).status == "solved"
            assert alder.is_ready and not birch.is_ready
        await wait_until(lambda: birch.is_ready)


def test_hosts_take_turns_within_the_window_of_unanswered_claims(monkeypatch):
    monkeypatch.setattr(attach_queue, "WINDOW_CLAIM_COUNT", 16)
    queue = attach_queue.AttachQueue()
    queue.is_paced = True
    for host, index in product("ab", range(20)):
        queue.add_claim(host, f"{host}{index}")
    assert Counter(host for host, _ in queue.take_claims()) == {"a": 8, "b": 8}
    assert queue.try_take_claim("a", "a19") and not queue.try_take_claim("a", "a0")
    queue.record_answers(1)
    assert not list(queue.take_claims())
    queue.remove_host("b")
    queue.record_answers(16)
    assert [operator for _, operator in queue.take_claims()] == [f"a{index}" for index in range(8, 19)]


@run_async
async def test_restarted_leader_leaves_the_lease_to_a_replica_with_continuity(tmp_path, etcd, monkeypatch):
    monkeypatch.setattr(continuity, "MAX_GAP_S", 60)
    monkeypatch.setattr(server, "COLD_ELECTION_DELAY_S", 60)
    async with LongLeaseCooperative(tmp_path, 2, etcd) as cooperative:
        index = await cooperative.find_leader()
        follower, may_elect = cooperative.replicas[1 - index], asyncio.Event()
        elect_leader = follower._registry.elect_leader

        async def elect_late(address):
            await may_elect.wait()
            return await elect_leader(address)

        await wait_until(lambda: follower._continuity.is_intact)
        monkeypatch.setattr(follower._registry, "elect_leader", elect_late)
        await asyncio.sleep(0.3)
        await cooperative.start_replica(await crash_leader(cooperative, monkeypatch))
        await asyncio.sleep(0.5)
        may_elect.set()
        assert await cooperative.find_leader() == 1 - index


@run_async
async def test_standby_with_a_slow_path_to_the_registry_deposes_no_leader(tmp_path, etcd, monkeypatch):
    answers = []

    async def answer_late(registry, address):
        await asyncio.sleep(0.6)
        answers.append(address)
        return True

    monkeypatch.setattr(replica_links, "NEW_LEADER_GRACE_S", 0.1)
    monkeypatch.setattr(EtcdRegistry, "is_lease_stale", answer_late)
    async with LongLeaseCooperative(tmp_path, 2, etcd) as cooperative:
        index = await silence_leader(cooperative, monkeypatch)
        follower = cooperative.replicas[1 - index]
        await wait_until(lambda: len(answers) >= 2 or follower.counters["elections"])
        assert not follower.counters["elections"]


@run_async
async def test_replica_serves_its_hosts_while_it_loads_a_term(tmp_path, etcd, monkeypatch):
    is_loading, is_released, create_term = threading.Event(), threading.Event(), server.Leadership

    def create_slow_term(*arguments):
        is_loading.set()
        is_released.wait(30)
        return create_term(*arguments)

    async with Cooperative(tmp_path, 2, etcd) as cooperative:
        leader = await cooperative.find_leader()
        successor = cooperative.replicas[1 - leader]
        await wait_until(successor.router.has_leader.is_set)
        credentials = cooperative.provision("alder")
        await cooperative.connect_host(credentials, coordinators=[cooperative.addresses[1 - leader]])
        monkeypatch.setattr(server, "Leadership", create_slow_term)
        await cooperative.stop_replica(leader)
        await wait_until(is_loading.is_set)
        was_loading = successor.leadership is None
        is_released.set()
        await wait_until(lambda: any(host.sessions for host in successor.router.hosts))
        assert was_loading
