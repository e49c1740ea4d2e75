"""A removal that only a copy of 0.5.0 knows has no epoch."""

import shutil

import pytest

from tests.coordinator.helpers import wait_until
from tests.coordinator.test_lost_membership import RestorableCooperative, request_channel
from tests.net.helpers import run_async


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a copy of 0.5.0 lacks the removal's epoch")
@run_async
async def test_readmission_revives_no_link_if_only_a_copy_of_0_5_0_knows_the_removal(tmp_path):
    async with RestorableCooperative(tmp_path) as cooperative:
        await cooperative.start_pair()
        await cooperative.save_backup()
        for operator in ("alder", "birch"):
            await cooperative.stop_agent(operator)
        shutil.rmtree(tmp_path / "alder")
        await cooperative.client.revoke_member("alder")
        await cooperative.stop_replica()
        (cooperative.directories[0].path / "membership.json").unlink()  # 0.5.0 does not write this file.
        cooperative.directories[0].registry_path.unlink()
        await cooperative.restore_registry()
        await cooperative.start_replica()
        await cooperative.join_operator("alder", is_replacement=True)
        birch = await cooperative.restart_agent("birch")
        await wait_until(birch.read_assignment)
        assert (await request_channel(birch, 1)).waiting_for == ()
