"""Names and tokens keep their meaning through an interrupted `join` and a lost registry."""

import asyncio
import shutil

import pytest

from chanmesh.control_client.enrolment import join_cooperative, leave_cooperative
from chanmesh.coordinator.leadership import rotation
from chanmesh.errors import ChanmeshError, ConflictError
from chanmesh.net import pki
from tests.support.control_plane import Cooperative, create_token, wait_until
from tests.support.coordinator import (
    RestorableCooperative,
    connect_from_disk,
    fail_write,
    shift_clock,
    wait_for_renewals,
)
from tests.support.transport import run_async


@pytest.mark.parametrize("loss", ["nothing", "registry", "disk"])
@run_async
async def test_offline_members_name_stays_taken(tmp_path, loss):
    async with RestorableCooperative(tmp_path) as cooperative:
        await cooperative.save_backup()
        alder, _ = await cooperative.start_pair()
        await cooperative.join_operator("cedar")
        await cooperative.stop_agent("birch")
        await cooperative.restart_after_loss(loss)
        if loss == "disk":
            await wait_until(alder.read_assignment)  # Only its link shows the name.
        for operator in ["birch"] if loss == "disk" else ["birch", "cedar"]:
            with pytest.raises(ConflictError, match="--replace"):
                await create_token(cooperative, operator)
        await cooperative.join_operator("dogwood")


@run_async
async def test_token_for_a_name_that_only_offline_disks_knew_ends_when_its_member_connects(tmp_path):
    async with RestorableCooperative(tmp_path) as cooperative:
        await cooperative.save_backup()
        await cooperative.join_operator("cedar")
        await cooperative.restart_after_loss("disk")
        token = await create_token(cooperative, "cedar")
        await connect_from_disk(cooperative, "cedar")
        with pytest.raises(ChanmeshError, match="is or was a member"):
            await join_cooperative(token, tmp_path / "other")


@pytest.mark.parametrize("is_incremental", [False, True])
@run_async
async def test_copied_directory_refuses_a_used_token(tmp_path, is_incremental):
    async with Cooperative(tmp_path) as cooperative:
        token = await create_token(cooperative, "alder")
        await cooperative.copy_disk()
        await join_cooperative(token, tmp_path / "alder")
        if is_incremental:
            await cooperative.stop_replica()
            for path in (tmp_path / "disk-copy").glob("*.sqlite"):
                shutil.copy2(path, cooperative.directories[0].path)
            await cooperative.start_replica()
        else:
            await cooperative.restore_disk()
        with pytest.raises(ChanmeshError, match="used or withdrawn"):
            await join_cooperative(token, tmp_path / "other")
        await connect_from_disk(cooperative, "alder")

        token = await create_token(cooperative, "birch")
        await cooperative.stop_replica()
        await cooperative.start_replica()
        await join_cooperative(token, tmp_path / "birch")


@pytest.mark.parametrize("witness", ["replica", "member"])
@run_async
async def test_old_registry_refuses_a_used_token_once_a_witness_is_online(tmp_path, witness):
    async with Cooperative(tmp_path) as cooperative:
        token = await create_token(cooperative, "alder")
        await cooperative.copy_disk()
        await join_cooperative(token, tmp_path / "alder")
        if witness == "replica":
            await cooperative.stop_replica()
            shutil.copy(tmp_path / "disk-copy" / "registry.sqlite", cooperative.directories[0].path)
            await cooperative.start_replica()
        else:
            (tmp_path / "disk-copy" / "started").unlink()  # A snapshot of the disk is not seen as a copy.
            await cooperative.restore_disk()
            await connect_from_disk(cooperative, "alder")
        with pytest.raises(ChanmeshError, match="ask the cooperative for a new"):
            await join_cooperative(token, tmp_path / "other")
        await connect_from_disk(cooperative, "alder")


@pytest.mark.parametrize("is_replacement", [False, True])
@run_async
async def test_only_the_token_of_a_new_name_promises_a_first_join(tmp_path, is_replacement):
    async with Cooperative(tmp_path) as cooperative:
        token = await create_token(cooperative, "alder", is_replacement=is_replacement)
        assert token.is_first is not is_replacement


@run_async
async def test_leave_withdraws_the_open_invitation(tmp_path):
    async with RestorableCooperative(tmp_path) as cooperative:
        await cooperative.join_operator("alder")
        token = await create_token(cooperative, "alder", is_replacement=True)
        for _ in range(2):
            await leave_cooperative(tmp_path / "alder")
        with pytest.raises(ChanmeshError, match="withdrawn"):
            await join_cooperative(token, tmp_path / "other")


@run_async
async def test_leave_with_a_replaced_key_fails(tmp_path):
    async with RestorableCooperative(tmp_path) as cooperative:
        await cooperative.join_operator("alder")
        await join_cooperative(
            await create_token(cooperative, "alder", is_replacement=True), tmp_path / "new"
        )
        with pytest.raises(ChanmeshError, match="still a member"):
            await leave_cooperative(tmp_path / "alder")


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
async def test_interrupted_join_can_be_repeated_days_later(tmp_path, monkeypatch):
    async with Cooperative(tmp_path) as cooperative:
        token = await create_token(cooperative, "alder")
        with monkeypatch.context() as patch, pytest.raises(OSError, match="No space"):
            patch.setattr(pki.Credentials, "save", fail_write)
            await join_cooperative(token, tmp_path / "alder")
        shift_clock(monkeypatch, 6 * pki.DAY_S)
        await join_cooperative(token, tmp_path / "alder")
        assert pki.Credentials.load(tmp_path / "alder").operator == "alder"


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


@run_async
async def test_replacement_does_not_reuse_the_key_of_a_refused_join(tmp_path):
    async with Cooperative(tmp_path) as cooperative:
        path = tmp_path / "alder"
        await join_cooperative(await create_token(cooperative, "alder"), path)
        await join_with_expired_token(cooperative, path)
        (key_path,) = path.glob("pending-key*")
        stolen_key = pki.decode_key(key_path.read_bytes()).public_key().public_bytes_raw()
        await cooperative.client.revoke_member("alder")
        await join_cooperative(await create_token(cooperative, "alder", is_replacement=True), path)
        assert pki.Credentials.load(path).identity.public_key != stolen_key
        assert not list(path.glob("pending-*"))


@run_async
async def test_refused_join_keeps_the_key_of_an_interrupted_one(tmp_path):
    async with Cooperative(tmp_path) as cooperative:
        expired = await join_with_expired_token(cooperative, tmp_path / "other")
        token, path = await create_token(cooperative, "alder"), tmp_path / "alder"
        await interrupt_join(token, path)
        with pytest.raises(ChanmeshError, match="expired, used or withdrawn"):
            await join_cooperative(expired, path)
        await join_cooperative(token, path)
        await connect_from_disk(cooperative, "alder")


@run_async
async def test_directory_that_is_renamed_back_refuses_the_token_of_a_name_that_joined_since(tmp_path):
    async with Cooperative(tmp_path) as cooperative:
        token, path = await create_token(cooperative, "alder"), cooperative.directories[0].path
        await cooperative.stop_replica()
        await asyncio.sleep(0.02)  # Change times have the resolution of the kernel's tick.
        shutil.copytree(path.rename(tmp_path / "original"), path)
        await cooperative.start_replica()
        await join_cooperative(await create_token(cooperative, "alder"), tmp_path / "alder")
        await cooperative.stop_replica()
        shutil.rmtree(path)
        (tmp_path / "original").rename(path)
        await cooperative.start_replica()
        with pytest.raises(ChanmeshError, match="used or withdrawn"):
            await join_cooperative(token, tmp_path / "other")
        await connect_from_disk(cooperative, "alder")
