"""The feature level passes no member whose agent has yet to connect with a new key."""

import pytest

from chanmesh import versions
from chanmesh.errors import ConflictError
from chanmesh.net import pki
from tests.coordinator.test_lost_membership import RestorableCooperative
from tests.coordinator.test_member_health import NEXT_BUILD
from tests.support.transport import run_async


@pytest.mark.parametrize("loss", ["nothing", "registry"])
@run_async
async def test_new_key_keeps_the_release_that_limits_the_feature_level(tmp_path, monkeypatch, loss):
    async with RestorableCooperative(tmp_path) as cooperative:
        await (await cooperative.connect_host(cooperative.provision("alder"))).client.close()
        monkeypatch.setattr(versions, "_BUILD", NEXT_BUILD)
        await cooperative.restart_after_loss(loss)
        for _ in range(2):
            await cooperative.join_operator("alder", is_replacement=True)
        assert (await cooperative.client.get_status()).max_feature_level < NEXT_BUILD.max_level
        with pytest.raises(ConflictError, match="alder"):
            await cooperative.client.raise_feature_level(NEXT_BUILD.max_level)
        await cooperative.connect_host(pki.Credentials.load(tmp_path / "alder"))
        await cooperative.client.raise_feature_level(NEXT_BUILD.max_level)
