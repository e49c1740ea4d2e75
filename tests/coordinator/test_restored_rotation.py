"""A rotation or a new feature level locks nobody out after a restore or a full disk."""

import pytest

from chanmesh.cli.cooperative.policy import describe_authority
from chanmesh.control_client import member_files
from chanmesh.coordinator.leadership.membership import Membership
from chanmesh.errors import ConflictError
from chanmesh.net.revocations import RemovalRecord
from chanmesh.versions import get_build
from tests.coordinator.test_lost_membership import RestorableCooperative, fail_write
from tests.coordinator.test_member_health import NEXT_BUILD
from tests.coordinator.test_rotation import (
    rotate_authority,
    shorten_announcement,  # noqa: F401
    wait_for_renewals,
)
from tests.support.control_plane import Cooperative, create_token, wait_until
from tests.support.transport import run_async


async def assert_rotation_waits_for(cooperative, operator):
    await wait_until(lambda: cooperative.client.rotate_authority("start"))
    await wait_for_renewals(cooperative, (operator,))
    with pytest.raises(ConflictError, match=f"old authority: {operator};"):
        await cooperative.client.rotate_authority("finish")


@run_async
async def test_guards_count_a_member_that_joined_after_the_backup(tmp_path, monkeypatch):
    async with RestorableCooperative(tmp_path) as cooperative:
        await cooperative.save_backup()
        await cooperative.join_operator("cedar")
        monkeypatch.setattr("chanmesh.versions._BUILD", NEXT_BUILD)
        await cooperative.restart_after_loss("registry")
        await assert_rotation_waits_for(cooperative, "cedar")
        client = cooperative.client
        assert [(each.operator, each.state) for each in await client.list_members()] == [("cedar", "offline")]
        with pytest.raises(ConflictError, match="cedar"):
            await client.raise_feature_level(get_build().max_level, False)
        await client.revoke_member("cedar")
        await client.rotate_authority("finish")


@pytest.mark.parametrize("loss", ["nothing", "registry"])
@run_async
async def test_member_that_renewed_after_the_backup_is_not_expired(tmp_path, loss):
    async with RestorableCooperative(tmp_path) as cooperative:
        host = await cooperative.connect_host(cooperative.provision("birch"))
        await cooperative.save_backup()
        await rotate_authority(cooperative)
        await host.client.close()
        await cooperative.restart_after_loss(loss)
        assert (await cooperative.client.get_status()).conditions == {}
        await assert_rotation_waits_for(cooperative, "birch")


@run_async
async def test_finish_is_not_suggested_while_an_earlier_token_is_open(tmp_path):
    async with Cooperative(tmp_path) as cooperative:
        await create_token(cooperative, "cedar")
        await cooperative.client.rotate_authority("start")
        await wait_for_renewals(cooperative)
        assert describe_authority(await cooperative.client.get_status()).endswith("not yet used: cedar")


@run_async
async def test_renewal_is_repeated_once_the_disk_has_room(tmp_path, monkeypatch):
    async with Cooperative(tmp_path) as cooperative:
        host = await cooperative.connect_host(cooperative.provision("birch"))
        with monkeypatch.context() as patch:
            patch.setattr(member_files, "write_private_file", fail_write)
            await cooperative.client.rotate_authority("start")
            await wait_until(lambda: host.client.policy.issuer_number == 2)
        await wait_for_renewals(cooperative)


@run_async
async def test_rotation_waits_for_a_member_that_only_its_neighbour_knows(tmp_path):
    async with RestorableCooperative(tmp_path) as cooperative:
        await cooperative.save_backup()
        await cooperative.start_pair()
        await cooperative.stop_agent("birch")
        await cooperative.restart_after_loss("disk")
        await assert_rotation_waits_for(cooperative, "birch")


def test_offline_member_with_a_replaced_key_needs_the_authority():
    membership = Membership({}, {})
    membership.list_offline_members = lambda: ["birch"]
    membership.merge_revocations({"birch": 2}, {"birch": RemovalRecord(2, has_valid_key=True)})
    assert membership.list_unrecorded_members() == {"birch"}
