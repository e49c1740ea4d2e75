"""Replicas that reach etcd, but not each other."""

import asyncio

import pytest

from chanmesh.coordinator.replica import isolation, replica_links
from tests.support.control_plane import Cooperative, wait_until
from tests.support.transport import run_async


@run_async
async def test_unreachable_leader_is_replaced(tmp_path, monkeypatch, etcd):
    monkeypatch.setattr(isolation, "CHECK_INTERVAL_S", 0.1)
    async with Cooperative(tmp_path, 3, etcd) as cooperative:
        leader = cooperative.replicas[await cooperative.find_leader()]
        connect_to_leader = replica_links._connect_to_leader

        async def connect_unless_blocked(target, *arguments):
            if target.address == leader.address:
                await asyncio.Event().wait()
            return await connect_to_leader(target, *arguments)

        await wait_until(
            lambda: all(each.router.has_leader.is_set() for each in cooperative.replicas.values())
        )
        monkeypatch.setattr(replica_links, "_connect_to_leader", connect_unless_blocked)
        leader.endpoints.disconnect_followers()
        reachable = [address for address in cooperative.addresses if address != leader.address]
        host = cooperative.start_host(cooperative.provision("alder"), coordinators=reachable)
        await wait_until(lambda: host.messages, 30)
        assert leader.leadership is None


@pytest.mark.parametrize(
    ("connected", "reports", "expected"),
    [
        ({"a": 0}, {}, False),
        ({"a": 0}, {"b": 0}, False),
        ({"a": 0}, {"b": 1}, True),
        ({"a": 0}, {"b": 0, "c": 0}, True),
        ({"a": 1}, {"b": 900, "c": 900}, True),
        ({"a": 600, "b": 600}, {"c": 700}, False),
        ({"a": 700}, {"b": 600, "c": 600}, False),
        ({"a": 0, "b": 0}, {"a": 5, "b": 5}, False),
    ],
)
def test_leader_yields_only_to_replicas_that_would_serve_more(connected, reports, expected):
    assert isolation.is_isolated(connected, reports) is expected
