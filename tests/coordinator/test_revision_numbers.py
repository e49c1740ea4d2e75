"""A replica's state keeps the last saved revisions through a lost or restored registry."""

import shutil

import pytest

from chanmesh.coordinator.registry.etcd import EtcdRegistry
from tests.support.control_plane import create_document, wait_for_solution, wait_until
from tests.support.coordinator import (
    RestorableCooperative,
    confirm_document,
    request_channel,
    solve_channels,
    wait_until_frozen,
)
from tests.support.transport import run_async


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
    """Wait until the leader has answered the report that follows a cold start."""
    await wait_until(lambda: service.get_status().state not in ("connecting", "recovering"))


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
        await wait_until_frozen(alder)
        assert alder.get_status().lost_revisions == (1, number)
        assert await confirm_document(alder, create_document("alder", "birch")) == number + 1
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


@pytest.mark.parametrize("loss", ["registry", "disk"])
@run_async
async def test_restore_keeps_a_revision_that_was_reported_after_the_backup(tmp_path, loss):
    async with RestorableCooperative(tmp_path) as cooperative:
        alder, birch = await cooperative.start_pair()
        number, epoch = alder.get_status().saved_revision, birch.get_status().epoch
        await cooperative.stop_agent("alder")
        await cooperative.restart_after_loss(loss)
        await wait_until(lambda: birch.get_status().epoch > epoch + 1)
        await cooperative.save_backup()
        await wait_for_solution([await cooperative.restart_agent("alder"), birch])
        await cooperative.stop_agent("alder")
        shutil.rmtree(tmp_path / "alder")
        await cooperative.restart_after_loss("nothing")
        await cooperative.join_operator("alder", is_replacement=True)
        alder = await cooperative.restart_agent("alder")
        await wait_until_frozen(alder)
        assert alder.get_status().lost_revisions == (1, number)


async def start_on_empty_disk(cooperative):
    shutil.rmtree(cooperative.path / "alder")
    await cooperative.join_operator("alder", is_replacement=True)
    alder = await cooperative.restart_agent("alder")
    await wait_until_frozen(alder)
    return alder


@pytest.mark.parametrize("has_backup", [False, True])
@pytest.mark.parametrize("is_refuted", [False, True])
@run_async
async def test_revision_numbers_continue_from_the_copy_of_a_replica(tmp_path, has_backup, is_refuted):
    async with RestorableCooperative(tmp_path) as cooperative:
        number = await start_with_later_revision(cooperative, True, is_refuted)
        if not has_backup:
            (tmp_path / "backup").unlink()
        await cooperative.stop_agent("alder")
        for _ in range(2):
            await cooperative.restart_after_loss("registry")
        alder = await start_on_empty_disk(cooperative)
        assert alder.get_status().lost_revisions == (1, number)
        assert await confirm_document(alder, create_document("alder", "birch")) == number + 1
        result = await wait_until(lambda: alder.read_assignment(revision=number + 1))
        assert result.channels == {"north": 1}


@run_async
async def test_former_follower_has_the_revision_numbers_after_etcd_is_lost(tmp_path, etcd, monkeypatch):
    async with RestorableCooperative(tmp_path, 2, etcd) as cooperative:
        alder, _ = await cooperative.start_pair()
        number = (await solve_channels(alder, "private", [7])).revision
        await cooperative.stop_agent("alder")
        leader = await cooperative.find_leader()
        await cooperative.clients[1 - leader].get_status()  # The reply follows the earlier publications.
        await wait_until(lambda: cooperative.replicas[1 - leader].state.epoch)
        for index in (1 - leader, leader):
            await cooperative.stop_replica(index)
        empty = EtcdRegistry(etcd.urls, etcd.tls_directory, f"{tmp_path}-empty/")
        monkeypatch.setattr(cooperative, "open_registry", lambda _: empty)
        await cooperative.start_replica(1 - leader)
        assert (await start_on_empty_disk(cooperative)).get_status().lost_revisions == (1, number)


@pytest.mark.parametrize("is_store_old", [False, True])
@run_async
async def test_copy_of_a_replica_reveals_only_an_old_store(tmp_path, is_store_old):
    async with RestorableCooperative(tmp_path) as cooperative:
        await cooperative.start_pair()
        await cooperative.stop_agent("alder")
        shutil.copytree(tmp_path / "alder", tmp_path / "snapshot")
        number = (await solve_channels(await cooperative.restart_agent("alder"), "private", [8])).revision
        await cooperative.stop_agent("alder")
        if is_store_old:
            shutil.rmtree(tmp_path / "alder")
            shutil.copytree(tmp_path / "snapshot", tmp_path / "alder")
        await cooperative.restart_after_loss("registry")
        alder = await cooperative.restart_agent("alder")
        await wait_for_report(alder)
        assert alder.get_status().lost_revisions == ((number, number) if is_store_old else None)
