"""The feature level, the band plan and the revocations after a restored or lost registry."""

import pytest

from chanmesh.coordinator.administration import Administration
from chanmesh.coordinator.enrolment import join_cooperative
from chanmesh.model.band_plan import Band, BandPlan
from tests.coordinator.helpers import create_token, wait_for_solution, wait_until
from tests.coordinator.test_lost_membership import RestorableCooperative
from tests.core.test_lost_histories import mark_open_bug
from tests.net.helpers import run_async

PLAN = BandPlan(25_000, (Band(1, 9),))


@pytest.mark.parametrize(
    "loss", ["nothing", pytest.param("registry", marks=mark_open_bug("only the registry stores the level"))]
)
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


@mark_open_bug("agents return no band plan to the leader")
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
