"""The cooperative's status after a restore."""

import pytest

from tests.coordinator.test_lost_membership import RestorableCooperative
from tests.support.control_plane import wait_until
from tests.support.transport import run_async


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a stateless member counts as lost")
@run_async
async def test_member_without_a_document_is_available_after_a_restore(tmp_path):
    async with RestorableCooperative(tmp_path) as cooperative:
        cooperative.provision("birch")
        birch = await cooperative.restart_agent("birch")
        await wait_until(lambda: birch.is_ready)
        await cooperative.save_backup()
        await cooperative.stop_agent("birch")
        await cooperative.restart_after_loss("nothing")
        birch = await cooperative.restart_agent("birch")
        await wait_until(lambda: birch.is_ready)
        await birch.read_assignment()
        if unavailable := (await cooperative.client.get_status()).unavailable:
            pytest.fail(f"unavailable={unavailable}")
