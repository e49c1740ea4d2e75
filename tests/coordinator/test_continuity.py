"""Only etcd processes that have kept running prove that a failover follows no rollback."""

import shutil

import pytest

from chanmesh.coordinator.directory_layout import CooperativeDirectory
from chanmesh.coordinator.registry.etcd import EtcdRegistry
from chanmesh.coordinator.replica import continuity, server
from tests.support.control_plane import wait_until
from tests.support.coordinator import RestorableCooperative, wait_for_result
from tests.support.transport import run_async


@pytest.fixture(autouse=True)
def make_every_outage_short(monkeypatch):
    monkeypatch.setattr(continuity, "MAX_GAP_S", 600)


async def read_registry_state(cooperative):
    return (await wait_until(cooperative.client.get_status)).registry


@pytest.mark.parametrize(("member_count", "is_cold"), [(1, False), (2, True), (3, True)])
@run_async
async def test_failover_is_cold_if_most_of_etcd_has_restarted(tmp_path, private_etcd, member_count, is_cold):
    async with RestorableCooperative(tmp_path, 2, private_etcd) as cooperative:
        alder, _ = await cooperative.start_pair()
        await cooperative.stop_agent("birch")
        leader = await cooperative.find_leader()
        for index in range(member_count):
            private_etcd.kill_member(index)
        await cooperative.stop_replica(leader)
        for index in range(member_count):
            private_etcd.start_member(index)
        assert await read_registry_state(cooperative) == ("unconfirmed" if is_cold else "confirmed")
        await wait_for_result(alder, *(("incomplete", ("birch",)) if is_cold else ("solved",)))


@run_async
async def test_rolling_restart_of_etcd_keeps_continuity(tmp_path, private_etcd):
    async with RestorableCooperative(tmp_path, 2, private_etcd) as cooperative:
        await cooperative.start_pair()
        await cooperative.stop_agent("birch")

        def is_verified(old_ids):
            ids = [replica._continuity._verified.ids for replica in cooperative.replicas.values()]
            return all(len(each) == 3 for each in ids) and not old_ids.intersection(ids) and set(ids)

        verified_ids = await wait_until(lambda: is_verified(set()))
        for index in range(3):
            private_etcd.kill_member(index)
            private_etcd.start_member(index)
            verified_ids = await wait_until(lambda old_ids=verified_ids: is_verified(old_ids))
        await cooperative.stop_replica(await cooperative.find_leader())
        assert await read_registry_state(cooperative) == "confirmed"


@run_async
async def test_connection_that_looks_open_proves_nothing_after_a_restart(tmp_path, private_etcd):
    cooperative = RestorableCooperative(tmp_path, 1, private_etcd)
    async with cooperative:
        registry = cooperative.open_registry()
        cooperative.push_async_callback(registry.close)
        assert await wait_until(lambda: registry.probe_connections(None))
        connections = registry.list_connections()
        assert await registry.probe_connections(connections)
        for index in range(3):
            private_etcd.kill_member(index)
        private_etcd.start()
        await private_etcd.wait_until_ready()
        assert not await registry.probe_connections(connections)


@run_async
async def test_kept_directory_of_a_replica_trusts_no_empty_registry(tmp_path):
    cooperative = RestorableCooperative(tmp_path)
    kept = cooperative.directories[0].copy_to(tmp_path / "kept")
    async with cooperative:
        await cooperative.start_pair()
        for operator in ("alder", "birch"):
            await cooperative.stop_agent(operator)
        await cooperative.stop_replica()
        shutil.rmtree(cooperative.directories[0].path)
        shutil.copytree(kept.path, cooperative.directories[0].path)
        await cooperative.start_replica()
        assert await read_registry_state(cooperative) != "confirmed"


@run_async
async def test_added_replica_leaves_the_first_election_to_the_directory_of_init(
    tmp_path, private_etcd, monkeypatch
):
    monkeypatch.setattr(server, "COLD_ELECTION_DELAY_S", 600)
    cooperative, polls = RestorableCooperative(tmp_path, 2, private_etcd), []
    find_leader = EtcdRegistry.find_leader
    monkeypatch.setattr(EtcdRegistry, "find_leader", lambda self: polls.append(self) or find_leader(self))
    try:
        await cooperative.start_replica(1)
        await wait_until(lambda: len(polls) > 3 or cooperative.replicas[1].leadership)
        await cooperative.start_replica(0)
        assert (await cooperative.find_leader(), await read_registry_state(cooperative)) == (0, "confirmed")
    finally:
        await cooperative.aclose()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the original has no record of its copy's use")
@run_async
async def test_unused_original_of_init_trusts_no_empty_registry(tmp_path):
    cooperative = RestorableCooperative(tmp_path)
    original = cooperative.directories[0]
    cooperative.directories[0] = CooperativeDirectory(tmp_path / "offline-copy")
    async with cooperative:
        await cooperative.start_pair()
        for operator in ("alder", "birch"):
            await cooperative.stop_agent(operator)
        await cooperative.stop_replica()
        cooperative.directories[0] = original
        await cooperative.start_replica()
        assert await read_registry_state(cooperative) != "confirmed"
