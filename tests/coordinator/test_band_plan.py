"""Publication of the band plan, and its delivery to agents."""

import shutil

import pytest

from chanmesh.control_client.enrolment import join_cooperative
from chanmesh.control_protocol.band_plan_file import read_band_plan
from chanmesh.control_protocol.policy_copy import POLICY_COPY_FILE
from chanmesh.errors import ConflictError, InputError
from chanmesh.model.band_plan import Band, BandPlan
from tests.support.control_plane import Cooperative, create_token, wait_for_solution, wait_until
from tests.support.coordinator import RestorableCooperative
from tests.support.transport import run_async

NARROW_PLAN = BandPlan(12_500, (Band(1, 8),))


WIDE_PLAN = BandPlan(12_500, (Band(1, 16),))


@run_async
async def test_running_agent_enforces_the_plan_until_its_removal(tmp_path):
    async with Cooperative(tmp_path) as cooperative:
        service = await cooperative.start_agent("alder", "birch")
        patch = {"cells": {"south": {"channels": [9]}}}
        with pytest.raises(ConflictError, match="withdraws channels"):
            await cooperative.client.publish_band_plan(NARROW_PLAN)
        await cooperative.client.publish_band_plan(NARROW_PLAN, is_confirmed=True)
        await wait_until(lambda: read_band_plan(tmp_path / "alder"))
        with pytest.raises(InputError, match="outside the band plan"):
            await service.patch_document(patch)
        await cooperative.client.remove_band_plan()
        await wait_until(lambda: read_band_plan(tmp_path / "alder") is None)
        await service.patch_document(patch)


@run_async
async def test_join_delivers_the_plan_and_an_old_registry_does_not_replace_it(tmp_path):
    async with Cooperative(tmp_path) as cooperative:
        await cooperative.client.publish_band_plan(NARROW_PLAN)
        await cooperative.stop_replica()
        shutil.copy(cooperative.directories[0].registry_path, tmp_path / "old")
        await cooperative.start_replica()
        await cooperative.client.publish_band_plan(WIDE_PLAN)
        await join_cooperative(await create_token(cooperative, "alder"), tmp_path / "alder")
        assert read_band_plan(tmp_path / "alder") == WIDE_PLAN
        await cooperative.stop_replica()
        shutil.copy(tmp_path / "old", cooperative.directories[0].registry_path)
        cooperative.directories[0].state_path.unlink()
        await cooperative.start_replica()
        host = await cooperative.connect_host(cooperative.provision("alder"))
        assert host.client.policy.band_plan.plan == NARROW_PLAN
        assert read_band_plan(tmp_path / "alder") == WIDE_PLAN


@pytest.mark.parametrize("loss", ["old", "empty"])
@run_async
async def test_lost_registry_gives_a_new_member_no_withdrawn_channel(tmp_path, loss):
    async with Cooperative(tmp_path) as cooperative:
        registry_path = cooperative.directories[0].registry_path
        await cooperative.client.publish_band_plan(WIDE_PLAN)
        await cooperative.stop_replica()
        shutil.copy(registry_path, tmp_path / "old")
        await cooperative.start_replica()
        await cooperative.client.publish_band_plan(NARROW_PLAN)
        await cooperative.stop_replica()
        registry_path.unlink()
        if loss == "old":
            shutil.copy(tmp_path / "old", registry_path)
        await cooperative.start_replica()
        await join_cooperative(await create_token(cooperative, "alder"), tmp_path / "alder")
        assert read_band_plan(tmp_path / "alder") == NARROW_PLAN


@run_async
async def test_another_unit_needs_force(tmp_path):
    other_unit = BandPlan(25_000, NARROW_PLAN.bands)
    async with Cooperative(tmp_path) as cooperative:
        await cooperative.client.publish_band_plan(NARROW_PLAN)
        with pytest.raises(ConflictError, match="--force"):
            await cooperative.client.publish_band_plan(other_unit)
        assert (await cooperative.client.get_status()).band_plan == NARROW_PLAN
        await cooperative.client.publish_band_plan(other_unit, is_forced=True)
        assert (await cooperative.client.get_status()).band_plan == other_unit


async def get_band_plan(cooperative):
    return (await wait_until(cooperative.client.get_status)).band_plan


async def wait_for_band_plan(cooperative, expected):
    async def is_expected():
        return await get_band_plan(cooperative) == expected

    await wait_until(is_expected)


@pytest.mark.parametrize("is_restarted", [False, True])
@run_async
async def test_member_returns_the_plan_after_a_lost_disk(tmp_path, is_restarted):
    async with RestorableCooperative(tmp_path) as cooperative:
        credentials = cooperative.provision("alder")
        host = await cooperative.connect_host(credentials)
        await cooperative.client.publish_band_plan(WIDE_PLAN, is_confirmed=True)
        await wait_until(lambda: host.client.policy.band_plan.plan)
        if is_restarted:
            await host.client.close()
        await cooperative.restart_after_loss("disk")
        if is_restarted:
            assert await get_band_plan(cooperative) is None
            cooperative.start_host(credentials)
        await wait_for_band_plan(cooperative, WIDE_PLAN)
        await cooperative.restart_after_loss("registry")
        assert await get_band_plan(cooperative) == WIDE_PLAN


@run_async
async def test_returned_copy_replaces_no_later_plan(tmp_path):
    async with RestorableCooperative(tmp_path) as cooperative:
        await cooperative.client.publish_band_plan(WIDE_PLAN, is_confirmed=True)
        credentials = cooperative.provision("alder")
        await (await cooperative.connect_host(credentials)).client.close()
        await cooperative.restart_after_loss("disk")
        await cooperative.client.publish_band_plan(NARROW_PLAN, is_confirmed=True)
        host = await cooperative.connect_host(credentials)
        await wait_for_band_plan(cooperative, NARROW_PLAN)
        await wait_until(lambda: host.client.files.policy_copy.latest.band_plan.plan == NARROW_PLAN)


@pytest.mark.parametrize("content", ["altered", "damaged"])
@run_async
async def test_copy_without_a_valid_signature_is_ignored(tmp_path, content):
    async with RestorableCooperative(tmp_path) as cooperative:
        await cooperative.client.publish_band_plan(WIDE_PLAN, is_confirmed=True)
        credentials = cooperative.provision("alder")
        await (await cooperative.connect_host(credentials)).client.close()
        path = tmp_path / "alder" / POLICY_COPY_FILE
        path.write_text(path.read_text().replace('"last":16', '"last":7' if content == "altered" else ""))
        await cooperative.restart_after_loss("disk")
        await cooperative.connect_host(credentials)  # Its first sync follows the copy.
        assert await get_band_plan(cooperative) is None


@run_async
async def test_band_plan_that_only_agents_hold_reaches_a_new_member(tmp_path):
    async with RestorableCooperative(tmp_path) as cooperative:
        await cooperative.client.publish_band_plan(WIDE_PLAN, is_confirmed=True)
        services = await cooperative.start_pair()
        epoch, _ = await wait_for_solution(services)
        await cooperative.restart_after_loss("disk")
        await wait_for_solution(services, after=epoch)
        await join_cooperative(await create_token(cooperative, "cedar"), tmp_path / "cedar")
        held = (tmp_path / "alder/band-plan.json").read_bytes()
        assert [path.read_bytes() for path in tmp_path.glob("cedar/band-plan.json")] == [held]
