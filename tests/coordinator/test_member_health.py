"""Members' versions, last contact, certificates and conditions, and the feature level."""

import asyncio
import time

import pytest

from chanmesh import versions
from chanmesh.control_client.enrolment import join_cooperative
from chanmesh.coordinator.api.metrics import render_metrics
from chanmesh.coordinator.leadership import administration
from chanmesh.errors import ConflictError, IncompatibleReplicaError
from chanmesh.net import pki
from tests.support.control_plane import Cooperative, create_token, wait_until
from tests.support.transport import run_async

BUILD = versions.get_build()
NEXT_BUILD = versions.Build("next", BUILD.min_level, BUILD.max_level + 1)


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
        assert b'member_conditions{condition="never_started"} 1' in render_metrics(cooperative.replicas[0])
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


@run_async
async def test_feature_level_names_the_member_that_it_leaves_behind(tmp_path, monkeypatch):
    async with Cooperative(tmp_path) as cooperative:
        alder = cooperative.provision("alder")
        await (await cooperative.connect_host(alder)).client.close()
        await cooperative.stop_replica()
        monkeypatch.setattr(versions, "_BUILD", NEXT_BUILD)
        await cooperative.start_replica()
        await cooperative.connect_host(cooperative.provision("birch"))
        status = await cooperative.client.get_status()
        assert (status.feature_level, status.max_feature_level) == (BUILD.max_level, BUILD.max_level)
        with pytest.raises(ConflictError, match=": alder; with --force"):
            await cooperative.client.raise_feature_level(NEXT_BUILD.max_level)
        await cooperative.client.raise_feature_level(NEXT_BUILD.max_level, is_forced=True)
        assert (await cooperative.client.get_status()).conditions == {"outdated": ("alder",)}
        assert (await cooperative.connect_host(alder)).client.policy.feature_level == NEXT_BUILD.max_level
        assert (await cooperative.client.get_status()).conditions == {}

        await cooperative.stop_replica()
        monkeypatch.undo()
        await cooperative.start_replica()
        with pytest.raises(IncompatibleReplicaError, match=f"feature level is {NEXT_BUILD.max_level}"):
            await asyncio.wait_for(cooperative.replicas[0].wait_for_failure(), 60)


@run_async
async def test_only_a_new_cooperative_starts_at_the_highest_feature_level(tmp_path):
    async with Cooperative(tmp_path) as cooperative:
        assert (await cooperative.client.get_status()).feature_level == BUILD.max_level
        await cooperative.stop_replica()
        (cooperative.directories[0].path / "policy.json").unlink()  # It would return the level.
        for path in cooperative.path.glob("replica0/registry.sqlite*"):
            path.unlink()
        await cooperative.start_replica()
        await cooperative.connect_host(cooperative.provision("alder"))
        assert (await cooperative.client.get_status()).feature_level == BUILD.min_level
