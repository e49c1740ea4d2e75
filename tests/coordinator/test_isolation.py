"""Replicas that reach etcd, but not each other."""

import asyncio
from math import inf

import pytest

from chanmesh.coordinator.replica import isolation, latency, replica_links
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


@run_async
async def test_leader_with_a_slow_path_to_etcd_hands_over(tmp_path, monkeypatch, etcd):
    monkeypatch.setattr(latency, "SAMPLE_COUNT", 2)
    async with Cooperative(tmp_path, 2, etcd) as cooperative:
        index = await cooperative.find_leader()
        registry = cooperative.replicas[index]._registry
        gateway = getattr(registry, "_registry", registry).gateway
        call = gateway.call

        async def call_slowly(*arguments):
            await asyncio.sleep(0.4)
            return await call(*arguments)

        gateway.call = call_slowly
        await wait_until(lambda: cooperative.replicas[1 - index].leadership is not None, 30)
        assert cooperative.replicas[index].counters["registry_errors"] == 0


@pytest.mark.parametrize(
    ("own_s", "standby_s", "expected"),
    [(0.4, 0.01, True), (0.2, 0.001, False), (0.8, 0.3, False), (9, inf, False)],
)
def test_leader_stays_unless_a_standby_is_much_faster(own_s, standby_s, expected):
    assert latency.is_slow(own_s, standby_s) is expected
