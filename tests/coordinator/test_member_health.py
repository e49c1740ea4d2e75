"""Members' versions, last contact, certificates and conditions."""

import time

from chanmesh import versions
from chanmesh.control_client.client import ControlClient, ControlListener
from chanmesh.control_client.enrolment import join_cooperative
from chanmesh.coordinator.api.metrics import render_metrics
from chanmesh.coordinator.leadership import administration
from chanmesh.model.band_plan import Band, BandPlan
from chanmesh.net import pki
from tests.support.control_plane import Cooperative, create_token, wait_until
from tests.support.transport import run_async

BUILD = versions.get_build()


async def wait_for_member(cooperative, operator, state):
    async def find_member():
        members = await cooperative.client.list_members()
        return next((item for item in members if (item.operator, item.state) == (operator, state)), None)

    return await wait_until(find_member)


@run_async
async def test_member_that_never_started_is_offline(tmp_path):
    async with Cooperative(tmp_path) as cooperative:
        await join_cooperative(await create_token(cooperative, "alder"), tmp_path / "alder")
        status = await cooperative.client.get_status()
        assert (status.offline, status.conditions) == (("alder",), {"never_started": ("alder",)})
        assert b'member_conditions{condition="never_started"} 1' in await render_metrics(
            cooperative.replicas[0]
        )
        await cooperative.connect_host(pki.Credentials.load(tmp_path / "alder"))
        status = await cooperative.client.get_status()
        assert (status.offline, status.conditions, status.versions) == ((), {}, {BUILD.release: 1})


@run_async
async def test_last_contact_survives_a_restart_of_the_leader(tmp_path, monkeypatch):
    monkeypatch.setattr(administration, "ACTIVITY_INTERVAL_S", 0)
    async with Cooperative(tmp_path) as cooperative:
        alder, birch = [
            await cooperative.connect_host(cooperative.provision(name)) for name in ("alder", "birch")
        ]
        connected_at = time.time()
        await alder.client.close()
        last_seen_at = (await wait_for_member(cooperative, "alder", "offline")).last_seen_at
        assert connected_at <= last_seen_at <= time.time()
        counters = cooperative.replicas[0].counters
        commit_count = counters["registry_commits"]
        await wait_until(lambda: counters["registry_commits"] > commit_count + 1)
        await cooperative.stop_replica()
        stopped_at = time.time()
        await birch.client.close()
        await cooperative.start_replica()
        assert (await wait_for_member(cooperative, "alder", "offline")).last_seen_at == last_seen_at
        assert (
            connected_at
            <= (await wait_for_member(cooperative, "birch", "offline")).last_seen_at
            <= stopped_at
        )


@run_async
async def test_certificate_of_an_offline_member_is_reported_before_it_expires(tmp_path, monkeypatch):
    async with Cooperative(tmp_path) as cooperative:
        credentials = cooperative.provision("alder")
        await (await cooperative.connect_host(credentials)).client.close()
        expires_at = (await wait_for_member(cooperative, "alder", "offline")).certificate_expires_at
        assert expires_at == credentials.identity.expires_at
        for day_count, expected in ((-31, {}), (-29, {"expiring": ("alder",)}), (1, {"expired": ("alder",)})):
            monkeypatch.setattr(time, "time", lambda days=day_count: expires_at + days * pki.DAY_S)
            assert (await cooperative.client.get_status()).conditions == expected


class SilentListener(ControlListener):
    """Like a relay, it sends no `Sync`."""


@run_async
async def test_relay_is_online_and_needs_no_band_plan(tmp_path):
    async with Cooperative(tmp_path) as cooperative:
        relay = ControlClient([cooperative.provision("relay")], SilentListener())
        cooperative.push_async_callback(relay.close)
        relay.start("127.0.0.1:1")
        await wait_until(lambda: relay.get_state("relay")[0] == "connected")
        await cooperative.client.change_settings({"relays": ["relay"]})
        await cooperative.client.publish_band_plan(BandPlan(12_500, (Band(1, 8),)), is_confirmed=True)
        (member,), status = await cooperative.client.list_members(), await cooperative.client.get_status()
        assert (member.condition, status.conditions, status.online_count) == (None, {}, 1)
