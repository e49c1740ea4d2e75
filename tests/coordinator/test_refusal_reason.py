"""A replica tells a revocation from a replaced key without a current directory."""

import pytest

from chanmesh.coordinator.enrolment import join_cooperative
from chanmesh.coordinator.router import Router
from chanmesh.model.connectivity import REPLACED_KEY_REASON
from chanmesh.net import pki
from tests.coordinator.helpers import create_token, wait_until
from tests.coordinator.test_lost_membership import RestorableCooperative
from tests.net.helpers import run_async


@pytest.mark.parametrize("is_replaced", [False, True])
@run_async
async def test_reason_does_not_depend_on_the_directory(tmp_path, monkeypatch, is_replaced):
    async with RestorableCooperative(tmp_path) as cooperative:
        await cooperative.join_operator("alder")
        credentials = pki.Credentials.load(tmp_path / "alder")
        if is_replaced:
            await join_cooperative(
                await create_token(cooperative, "alder", is_replacement=True), tmp_path / "new"
            )
            monkeypatch.setattr(Router, "_update_directory", lambda *_: {})
            await cooperative.restart_after_loss("nothing")
        else:
            host = await cooperative.connect_host(credentials)
            await host.client.close()
            monkeypatch.setattr(Router, "_update_directory", lambda *_: {})
            await cooperative.client.revoke_member("alder", is_forced=True)
        client = cooperative.start_host(credentials).client
        await wait_until(lambda: client.get_state("alder")[0] == "revoked")
        assert (client.get_state("alder")[1] == REPLACED_KEY_REASON) is is_replaced
