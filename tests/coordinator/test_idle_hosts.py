"""A replica with many hosts pings the idle ones less often."""

from chanmesh.coordinator.replica import hosts
from tests.support.control_plane import Cooperative
from tests.support.transport import run_async


@run_async
async def test_both_ends_use_a_longer_heartbeat_interval_for_further_hosts(tmp_path, monkeypatch):
    monkeypatch.setattr(hosts, "_HOSTS_PER_HEARTBEAT_SECOND", 2)
    monkeypatch.setattr(hosts, "_MAX_HEARTBEAT_INTERVAL_S", 2)
    monkeypatch.setattr(hosts, "HOST_OPTIONS", hosts.replace(hosts.HOST_OPTIONS, heartbeat_timeout_s=3600))
    async with Cooperative(tmp_path) as cooperative:
        clients = [(await cooperative.connect_host(cooperative.provision(name))).client for name in "abcde"]
        assert [each._heartbeat_interval_s for each in clients] == [1, 1, 2, 2, 2]
        connections = (host.connection for host in cooperative.replicas[0].router.hosts)
        assert sorted(each._options.heartbeat_interval_s for each in connections) == [1, 1, 2, 2, 2]
