"""What a `join` that did not complete leaves in the data directory, and what a later one does with it."""

import pytest

from chanmesh.control_client.enrolment import join_cooperative
from chanmesh.coordinator.leadership import rotation
from chanmesh.errors import ChanmeshError
from chanmesh.net import pki
from tests.coordinator.test_rotation import connect_from_disk, wait_for_renewals
from tests.support.control_plane import Cooperative, create_token
from tests.support.transport import run_async


async def interrupt_join(token, path):
    def fail_save(*arguments):
        raise OSError("disk full")

    with pytest.MonkeyPatch.context() as patch, pytest.raises(OSError, match="disk full"):
        patch.setattr(pki.Credentials, "save", fail_save)
        await join_cooperative(token, path)


async def join_with_expired_token(cooperative, path):
    expired = await create_token(cooperative, "alder", lifetime_s=1e-4, is_replacement=True)
    with pytest.raises(ChanmeshError, match="expired, used or withdrawn"):
        await join_cooperative(expired, path)
    return expired


@run_async
async def test_interrupted_join_can_be_repeated_after_a_rotation(tmp_path, monkeypatch):
    monkeypatch.setattr(rotation, "ANNOUNCEMENT_DURATION_S", 0.1)
    async with Cooperative(tmp_path) as cooperative:
        token = await create_token(cooperative, "alder")
        await cooperative.client.rotate_authority("start")
        await wait_for_renewals(cooperative)
        await interrupt_join(token, tmp_path / "alder")
        await cooperative.client.rotate_authority("finish")
        await join_cooperative(token, tmp_path / "alder")
        await connect_from_disk(cooperative, "alder")
        assert not list((tmp_path / "alder").glob("pending-*"))


@pytest.mark.parametrize("is_from_0_5_0", [False, True])
@run_async
async def test_replacement_does_not_reuse_the_key_of_a_refused_join(tmp_path, is_from_0_5_0):
    async with Cooperative(tmp_path) as cooperative:
        path = tmp_path / "alder"
        await join_cooperative(await create_token(cooperative, "alder"), path)
        await join_with_expired_token(cooperative, path)
        (key_path,) = path.glob("pending-key*")
        stolen_key = pki.decode_key(key_path.read_bytes()).public_key().public_bytes_raw()
        if is_from_0_5_0:
            key_path.rename(path / "pending-key.pem")
        await cooperative.client.revoke_member("alder")
        await join_cooperative(await create_token(cooperative, "alder", is_replacement=True), path)
        assert pki.Credentials.load(path).identity.public_key != stolen_key
        assert not list(path.glob("pending-*"))


@pytest.mark.parametrize("is_from_0_5_0", [False, True])
@run_async
async def test_refused_join_keeps_the_key_of_an_interrupted_one(tmp_path, is_from_0_5_0):
    async with Cooperative(tmp_path) as cooperative:
        expired = await join_with_expired_token(cooperative, tmp_path / "other")
        token, path = await create_token(cooperative, "alder"), tmp_path / "alder"
        await interrupt_join(token, path)
        if is_from_0_5_0:
            next(path.glob("pending-key*")).rename(path / "pending-key.pem")
        with pytest.raises(ChanmeshError, match="expired, used or withdrawn"):
            await join_cooperative(expired, path)
        await join_cooperative(token, path)
        await connect_from_disk(cooperative, "alder")
