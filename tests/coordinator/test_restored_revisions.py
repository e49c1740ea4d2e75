"""`restore` keeps the revision numbers that only the replaced registry knows."""

import shutil

import pytest

from chanmesh.agent.api.backend import Edit
from chanmesh.coordinator.tables import CORE_PREFIX
from chanmesh.wire.control import Standing
from tests.coordinator.helpers import create_document, wait_for_solution, wait_until
from tests.coordinator.test_lost_membership import RestorableCooperative, request_channel
from tests.coordinator.test_rollback import solve_channels
from tests.net.helpers import run_async


async def start_with_later_revision(cooperative, is_in_backup, is_refuted):
    """The last revision of alder is from after the backup. Return its number."""
    if not is_in_backup:
        await cooperative.save_backup()
    alder, _ = await cooperative.start_pair()
    if is_in_backup:
        await cooperative.save_backup()
    await solve_channels(alder, "private", [7])
    if is_refuted:
        await request_channel(alder, 2)
    return alder.get_status().saved_revision


async def wait_for_report(service):
    """Wait until the leader has answered the report of an old store after a restore."""
    header = service._runner.get_core()._committed.header
    await wait_until(lambda: header.recovery_epoch and header.standing is not Standing.UNREPORTED)


@pytest.mark.parametrize("is_in_backup", [False, True])
@pytest.mark.parametrize("is_refuted", [False, True])
@run_async
async def test_revision_numbers_continue_after_a_restore_and_a_lost_disk(tmp_path, is_in_backup, is_refuted):
    async with RestorableCooperative(tmp_path) as cooperative:
        number = await start_with_later_revision(cooperative, is_in_backup, is_refuted)
        await cooperative.stop_agent("alder")
        shutil.rmtree(tmp_path / "alder")
        for _ in range(2):
            await cooperative.restart_after_loss("nothing")
        await cooperative.join_operator("alder", is_replacement=True)
        alder = await cooperative.restart_agent("alder")
        await wait_until(lambda: alder.get_status().epoch)
        assert alder.get_status().lost_revisions == (1, number)
        # Until its report is answered, the agent does not know that birch held this consent.
        edit = Edit(lambda _: create_document("alder", "birch"), is_replacement=True, confirmed=("reshare",))
        assert (await alder.edit_document(edit)).revision == number + 1
        result = await wait_until(lambda: alder.read_assignment(revision=number + 1))
        assert result.channels == {"north": 1}


@pytest.mark.parametrize("is_in_backup", [False, True])
@pytest.mark.parametrize("is_refuted", [False, True])
@run_async
async def test_intact_store_lacks_no_revision_after_a_restore(tmp_path, is_in_backup, is_refuted):
    async with RestorableCooperative(tmp_path) as cooperative:
        number = await start_with_later_revision(cooperative, is_in_backup, is_refuted)
        for operator in ("alder", "birch"):
            await cooperative.stop_agent(operator)
        await cooperative.restart_after_loss("nothing")
        alder, birch = [await cooperative.restart_agent(operator) for operator in ("alder", "birch")]
        await wait_until(lambda: alder.read_assignment(revision=number))
        assert (await solve_channels(alder, "north", [1])).revision == number + 1
        assert (await wait_for_solution([alder, birch]))[1] == [1, 2]


@run_async
async def test_restore_replaces_a_registry_whose_core_is_damaged(tmp_path):
    async with RestorableCooperative(tmp_path) as cooperative:
        services = await cooperative.start_pair()
        await cooperative.save_backup()
        await cooperative.stop_replica()
        registry = cooperative.open_registry()
        await registry.commit({f"{CORE_PREFIX}member/alder": b"damaged"})
        await registry.close()
        await cooperative.restore_registry()
        await cooperative.start_replica()
        assert (await wait_for_solution(services))[1] == [1, 2]


@pytest.mark.parametrize("is_lost_again", [False, True])
@run_async
async def test_store_between_the_backup_and_the_replaced_registry_lacks_a_revision(tmp_path, is_lost_again):
    async with RestorableCooperative(tmp_path) as cooperative:
        await start_with_later_revision(cooperative, is_in_backup=True, is_refuted=False)
        await cooperative.stop_agent("alder")
        shutil.copytree(tmp_path / "alder", tmp_path / "snapshot")
        number = (await solve_channels(await cooperative.restart_agent("alder"), "private", [8])).revision
        for loss_index in range(1 + is_lost_again):
            await cooperative.stop_agent("alder")
            shutil.rmtree(tmp_path / "alder")
            shutil.copytree(tmp_path / "snapshot", tmp_path / "alder")
            if loss_index == 0:
                await cooperative.restart_after_loss("nothing")
            alder = await cooperative.restart_agent("alder")
            await wait_for_report(alder)
            assert alder.get_status().lost_revisions == (number, number)


@run_async
async def test_restore_keeps_a_revision_that_was_reported_after_the_backup(tmp_path):
    async with RestorableCooperative(tmp_path) as cooperative:
        alder, birch = await cooperative.start_pair()
        number, epoch = alder.get_status().saved_revision, birch.get_status().epoch
        await cooperative.stop_agent("alder")
        await cooperative.restart_after_loss("registry")
        await wait_until(lambda: birch.get_status().epoch > epoch + 1)
        await cooperative.save_backup()
        await wait_for_solution([await cooperative.restart_agent("alder"), birch])
        await cooperative.stop_agent("alder")
        shutil.rmtree(tmp_path / "alder")
        await cooperative.restart_after_loss("nothing")
        await cooperative.join_operator("alder", is_replacement=True)
        alder = await cooperative.restart_agent("alder")
        await wait_until(lambda: alder.get_status().epoch)
        assert alder.get_status().lost_revisions == (1, number)
