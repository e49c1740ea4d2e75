"""The feature level, the band plan and the revocations after a restored or lost registry."""

import pytest

from chanmesh.control_client.enrolment import join_cooperative
from chanmesh.control_protocol.policy_copies import POLICY_COPY_FILE
from chanmesh.coordinator.leadership.administration import Administration
from chanmesh.model.band_plan import Band, BandPlan
from tests.coordinator.test_lost_membership import RestorableCooperative
from tests.core.test_lost_histories import mark_open_bug
from tests.support.control_plane import create_token, wait_for_solution, wait_until
from tests.support.transport import run_async

PLAN = BandPlan(25_000, (Band(1, 9),))


async def get_policy(cooperative):
    status = await wait_until(cooperative.client.get_status)
    return status.feature_level, status.band_plan


async def wait_for_policy(cooperative, expected):
    async def is_expected():
        return await get_policy(cooperative) == expected

    await wait_until(is_expected)


@pytest.mark.parametrize("loss", ["nothing", "registry"])
@run_async
async def test_feature_level_does_not_fall_in_a_restore(tmp_path, monkeypatch, loss):
    initialize = Administration.__init__
    # As in an upgraded cooperative, which starts at level 5.
    monkeypatch.setattr(Administration, "__init__", lambda *arguments, **_: initialize(*arguments[:4]))
    async with RestorableCooperative(tmp_path) as cooperative:
        await cooperative.save_backup()
        await cooperative.client.raise_feature_level(6)
        await cooperative.restart_after_loss(loss)
        assert (await wait_until(cooperative.client.get_status)).feature_level == 6


@pytest.mark.parametrize("is_restarted", [False, True])
@run_async
async def test_member_returns_the_level_and_the_plan_after_a_lost_disk(tmp_path, is_restarted):
    async with RestorableCooperative(tmp_path) as cooperative:
        credentials = cooperative.provision("alder")
        host = await cooperative.connect_host(credentials)
        await cooperative.client.publish_band_plan(PLAN, is_confirmed=True)
        await wait_until(lambda: host.client.policy.band_plan.plan)
        if is_restarted:
            await host.client.close()
        await cooperative.restart_after_loss("disk")
        if is_restarted:
            assert await get_policy(cooperative) == (5, None)
            cooperative.start_host(credentials)
        await wait_for_policy(cooperative, (6, PLAN))
        await cooperative.restart_after_loss("registry")
        assert await get_policy(cooperative) == (6, PLAN)


@run_async
async def test_returned_copy_replaces_no_later_plan(tmp_path):
    later_plan = BandPlan(25_000, (Band(1, 5),))
    async with RestorableCooperative(tmp_path) as cooperative:
        await cooperative.client.publish_band_plan(PLAN, is_confirmed=True)
        credentials = cooperative.provision("alder")
        await (await cooperative.connect_host(credentials)).client.close()
        await cooperative.restart_after_loss("disk")
        await cooperative.client.publish_band_plan(later_plan, is_confirmed=True)
        host = await cooperative.connect_host(credentials)
        await wait_for_policy(cooperative, (6, later_plan))
        await wait_until(lambda: host.client.files.policy_copy.latest.band_plan.plan == later_plan)


@pytest.mark.parametrize("content", ["altered", "damaged"])
@run_async
async def test_copy_without_a_valid_signature_is_ignored(tmp_path, content):
    async with RestorableCooperative(tmp_path) as cooperative:
        await cooperative.client.publish_band_plan(PLAN, is_confirmed=True)
        credentials = cooperative.provision("alder")
        await (await cooperative.connect_host(credentials)).client.close()
        path = tmp_path / "alder" / POLICY_COPY_FILE
        path.write_text(path.read_text().replace('"last":9', '"last":7' if content == "altered" else ""))
        await cooperative.restart_after_loss("disk")
        await cooperative.connect_host(credentials)  # Its first sync follows the copy.
        assert await get_policy(cooperative) == (5, None)


@run_async
async def test_band_plan_that_only_agents_hold_reaches_a_new_member(tmp_path):
    async with RestorableCooperative(tmp_path) as cooperative:
        await cooperative.client.publish_band_plan(PLAN, is_confirmed=True)
        services = await cooperative.start_pair()
        epoch, _ = await wait_for_solution(services)
        await cooperative.restart_after_loss("disk")
        await wait_for_solution(services, after=epoch)
        await join_cooperative(await create_token(cooperative, "cedar"), tmp_path / "cedar")
        held = (tmp_path / "alder/band-plan.json").read_bytes()
        assert [path.read_bytes() for path in tmp_path.glob("cedar/band-plan.json")] == [held]


@pytest.mark.parametrize(
    "loss", ["registry", pytest.param("disk", marks=mark_open_bug("no running process has the revocation"))]
)
@run_async
async def test_revoked_key_gets_no_session_after_a_loss(tmp_path, loss):
    async with RestorableCooperative(tmp_path) as cooperative:
        credentials = cooperative.provision("alder")
        await (await cooperative.connect_host(credentials)).client.close()
        await cooperative.client.revoke_member("alder")
        await (await cooperative.connect_host(cooperative.provision("birch"))).client.close()
        await cooperative.restart_after_loss(loss)
        host = cooperative.start_host(credentials)
        await wait_until(lambda: host.messages or host.client.rejections)
        assert not host.messages
