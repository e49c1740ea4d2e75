"""Publication of the band plan, and its delivery to agents."""

import shutil

import pytest

from chanmesh.control_client.enrolment import join_cooperative
from chanmesh.control_protocol.band_plan_file import read_band_plan
from chanmesh.errors import ConflictError, InputError
from chanmesh.model.band_plan import Band, BandPlan
from tests.support.control_plane import Cooperative, create_token, wait_until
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
        cooperative.directories[0].band_plan_path.unlink()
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
