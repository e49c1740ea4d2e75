"""A removal that only a copy of 0.5.0 knows has no epoch."""

import asyncio
import shutil

import pytest

from chanmesh.core.leader.recovery import QUIET_INTERVAL_S
from tests.coordinator.test_lost_membership import RestorableCooperative, request_channel
from tests.coordinator.test_rollback import solve_channels
from tests.core.test_lost_histories import mark_open_bug
from tests.support.control_plane import wait_for_solution, wait_until
from tests.support.transport import run_async


async def restore_beside_old_copies(cooperative, revocations=None):
    await cooperative.stop_replica()
    if revocations is not None:
        cooperative.directories[0].revocations_path.write_bytes(revocations)
    (cooperative.directories[0].path / "membership.json").unlink()  # 0.5.0 does not write this file.
    cooperative.directories[0].registry_path.unlink()
    await cooperative.restore_registry()
    await cooperative.start_replica()


async def readmit_without_disk(cooperative, is_started):
    shutil.rmtree(cooperative.path / "alder")
    await cooperative.join_operator("alder", is_replacement=True)
    if is_started:
        alder = await cooperative.restart_agent("alder")
        await wait_until(lambda: alder.get_status().epoch)


@pytest.mark.parametrize(
    ("has_later_epoch", "is_started"),
    [
        (False, False),
        (False, True),
        pytest.param(True, False, marks=mark_open_bug("a copy of 0.5.0 lacks the removal's epoch")),
    ],
)
@run_async
async def test_readmission_revives_no_link_if_only_a_copy_of_0_5_0_knows_the_removal(
    tmp_path, has_later_epoch, is_started
):
    async with RestorableCooperative(tmp_path) as cooperative:
        _, birch = await cooperative.start_pair()
        await cooperative.save_backup()
        if has_later_epoch:
            await solve_channels(birch, "private", [7])
        for operator in ("alder", "birch"):
            await cooperative.stop_agent(operator)
        await cooperative.client.revoke_member("alder")
        await restore_beside_old_copies(cooperative)
        await readmit_without_disk(cooperative, is_started)
        birch = await cooperative.restart_agent("birch")
        await wait_until(birch.read_assignment)
        assert (await request_channel(birch, 1)).waiting_for == ()


@pytest.mark.parametrize("recovery_count", [1, 2])
@pytest.mark.parametrize("is_started", [False, True])
@run_async
async def test_outdated_copy_of_0_5_0_drops_no_link_of_a_lost_readmission(
    tmp_path, recovery_count, is_started
):
    async with RestorableCooperative(tmp_path) as cooperative:
        _, birch = await cooperative.start_pair()
        await cooperative.save_backup()
        await cooperative.client.revoke_member("alder")
        outdated_copy = cooperative.directories[0].revocations_path.read_bytes()
        await cooperative.stop_agent("alder")
        await cooperative.join_operator("alder", is_replacement=True)
        await wait_for_solution([await cooperative.restart_agent("alder"), birch])
        for operator in ("alder", "birch"):
            await cooperative.stop_agent(operator)
        (tmp_path / "birch" / "revocations.json").unlink()
        await restore_beside_old_copies(cooperative, outdated_copy)
        if recovery_count == 2:
            await wait_until((await cooperative.restart_agent("birch")).read_assignment)

            async def is_link_reported():
                return "alder" in (await cooperative.client.get_status()).offline

            await wait_until(is_link_reported)
            await cooperative.stop_agent("birch")
            await cooperative.save_backup()
            await cooperative.restart_after_loss("nothing")
        await readmit_without_disk(cooperative, is_started)
        if is_started:
            await asyncio.sleep(QUIET_INTERVAL_S + 1)  # Its report is answered first.
        birch = await cooperative.restart_agent("birch")
        await wait_until(birch.read_assignment)
        assert (await request_channel(birch, 1)).waiting_for == ("alder",)
