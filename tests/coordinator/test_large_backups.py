"""Backups of a registry that is large for the link between two replicas, or for etcd's quota."""

import pytest

from chanmesh.coordinator import backup
from chanmesh.coordinator.api.client import CooperativeClient
from chanmesh.coordinator.registry.etcd_gateway import EtcdRefusalError
from chanmesh.coordinator.replica import replica_links
from tests.support.control_plane import Cooperative, wait_until
from tests.support.registry import create_rows, open_etcd
from tests.support.slow_link import SlowLink
from tests.support.transport import run_async


@pytest.mark.parametrize("size_mib", [2, 17])
@run_async
async def test_restore_leaves_no_replaced_rows_in_the_history_of_etcd(private_etcd, tmp_path, size_mib):
    content = backup.Backup(backup.FORMAT_VERSION, b"", 0.0, create_rows(0, size_mib, 2**20))
    everything = {"key": b"\0", "range_end": b"\0", "count_only": True}
    async with open_etcd(private_etcd, tmp_path) as observer:
        for _ in range(2):
            revision = (await observer.gateway.call("kv/range", everything, 30))["header"]["revision"]
            async with open_etcd(private_etcd, tmp_path) as registry:
                await backup.restore_backup(content, registry)
        with pytest.raises(EtcdRefusalError, match="compacted"):
            await observer.gateway.call("kv/range", everything | {"revision": revision}, 30)


@run_async
async def test_backup_through_a_slow_follower_outlasts_the_call_timeout(etcd, tmp_path, monkeypatch):
    """The 340 kB of rows take 13 s to reach the follower."""
    cooperative, connect = Cooperative(tmp_path, 2, etcd), replica_links.connect

    async def connect_slowly(address, *arguments):
        link = await cooperative.enter_async_context(SlowLink(address, 26_000))
        return await connect(link.address, *arguments)

    monkeypatch.setattr(replica_links, "connect", connect_slowly)
    async with cooperative:
        leader = await cooperative.find_leader()
        follower = cooperative.clients[1 - leader]
        await wait_until(follower.get_status)
        await cooperative.clients[leader].invite_operators([f"op{index:060}" for index in range(2500)])
        async with CooperativeClient(follower.url, follower.token, timeout_s=5) as client:
            (tmp_path / "backup").write_bytes(await client.download_backup())
    rows = backup.read_backup(tmp_path / "backup", cooperative.authority).rows
    assert sum(key.startswith("invitation/") for key in rows) == 2500
