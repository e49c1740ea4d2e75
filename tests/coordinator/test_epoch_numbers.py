"""Epoch numbers grow through every loss, restore and rollback of the registry."""

import asyncio
import shutil
import time

import pytest

from chanmesh.coordinator.directory_layout import CooperativeDirectory
from chanmesh.coordinator.leadership.epoch_floor import MAX_EPOCHS_PER_S, EpochFloor
from chanmesh.core.options import LeaderOptions
from chanmesh.errors import EpochUnavailableError
from chanmesh.net import pki
from chanmesh.net.pki import DAY_S
from tests.support import control_plane as helpers
from tests.support.control_plane import Cooperative, create_document, wait_for_solution, wait_until
from tests.support.coordinator import (
    PAIRS,
    RestorableCooperative,
    request_channel,
    shift_clock,
    solve_channels,
)
from tests.support.transport import run_async


async def get_epoch(cooperative):
    return (await cooperative.client.get_status()).epoch


async def roll_back_silently(cooperative):
    await cooperative.stop_replica()
    for path in (cooperative.directories[0].registry_path, cooperative.directories[0].state_path):
        path.write_bytes((cooperative.path / "disk-copy" / path.name).read_bytes())
    await cooperative.start_replica()


async def restore_on_another_disk(cooperative):
    await cooperative.save_backup()
    await cooperative.stop_replica()
    directory = cooperative.directories[0].path
    directory.rename(cooperative.path / "snapshot")
    (cooperative.path / "offline-copy").rename(directory)
    await cooperative.restore_registry()
    await cooperative.start_replica()


async def start_on_first_disk(cooperative):
    await cooperative.stop_replica()
    directory = cooperative.directories[0].path
    directory.rename(cooperative.path / "restored")
    (cooperative.path / "snapshot").rename(directory)
    await cooperative.start_replica()


@pytest.mark.parametrize("has_epoch", [False, True])
@run_async
async def test_old_disk_gives_no_epoch_number_two_meanings(tmp_path, has_epoch):
    async with Cooperative(tmp_path) as cooperative:
        await cooperative.client.get_status()
        if has_epoch:
            await solve_channels(await cooperative.start_agent("birch", "alder"), "south", [1])
            await cooperative.stop_agent("birch")
        await cooperative.copy_disk()
        alder = await cooperative.start_agent("alder", "cedar")
        lost_epochs = [(await solve_channels(alder, "south", [channel])).epoch for channel in range(3)]
        await cooperative.stop_agent("alder")
        await cooperative.restore_disk()

        birch = await (
            cooperative.restart_agent("birch") if has_epoch else cooperative.start_agent(*PAIRS[1])
        )
        epoch = (await solve_channels(birch, "south", [2])).epoch
        assert epoch > max(lost_epochs)
        for lost_epoch in lost_epochs:
            with pytest.raises(EpochUnavailableError):
                await birch.read_assignment(epoch=lost_epoch)
        alder = await cooperative.restart_agent("alder")
        await alder.replace_document(create_document("alder", "birch"))
        _, channels = await wait_for_solution([alder, birch], after=epoch)
        assert channels[0] != channels[1]
        assert (await alder.read_assignment(epoch=lost_epochs[-1])).assignment["south"] == 2


@run_async
async def test_copy_from_before_the_first_start_repeats_no_epoch(tmp_path, monkeypatch):
    created_at = time.time() - 2 * DAY_S
    with monkeypatch.context() as patch:
        patch.setattr(time, "time", lambda: created_at)
        cooperative = Cooperative(tmp_path)
    async with cooperative:
        result = await solve_channels(await cooperative.start_agent("alder", "birch"), "south", [1])
        assert result.epoch > 2 * DAY_S * MAX_EPOCHS_PER_S


def test_floor_keeps_advancing_after_a_clock_was_ahead():
    stored = {}
    floor = EpochFloor({}, stored, created_at=0)
    epoch = floor.advance_past(5, now=30 * DAY_S)
    assert floor.advance_past(epoch, now=100) > epoch
    lost_epoch = EpochFloor(stored, {}, 0).advance_past(epoch, now=200) + 60 * MAX_EPOCHS_PER_S
    assert EpochFloor(stored, {}, 0).advance_past(epoch, now=261) > lost_epoch


@run_async
async def test_epochs_grow_through_two_rollbacks_to_one_snapshot(tmp_path):
    async with RestorableCooperative(tmp_path) as cooperative:
        alder = await cooperative.start_agent("alder", "cedar")
        await solve_channels(alder, "south", [1])
        await cooperative.copy_disk()
        for channel in (2, 3):
            lost = await solve_channels(alder, "south", [channel])
            await cooperative.stop_agent("alder")
            await roll_back_silently(cooperative)
            assert await get_epoch(cooperative) > lost.epoch
            alder = await cooperative.restart_agent("alder")
            await wait_until(alder.read_assignment)


@run_async
async def test_epochs_grow_after_a_silent_rollback_to_before_a_lost_disk(tmp_path):
    async with RestorableCooperative(tmp_path) as cooperative:
        await restore_on_another_disk(cooperative)
        lost_epoch = await get_epoch(cooperative)
        await start_on_first_disk(cooperative)
        assert await get_epoch(cooperative) > lost_epoch


@run_async
async def test_returning_old_directory_takes_no_channel_from_an_offline_member(tmp_path):
    async with RestorableCooperative(tmp_path) as cooperative:
        alder, _ = await cooperative.start_pair()
        await cooperative.stop_agent("birch")
        await restore_on_another_disk(cooperative)
        shutil.copytree(tmp_path / "birch", tmp_path / "birch-before")
        await helpers.wait_for_solution([alder, await cooperative.restart_agent("birch")])
        await solve_channels(alder, "north", [9])
        for operator in ("alder", "birch"):
            await cooperative.stop_agent(operator)
        shutil.rmtree(tmp_path / "birch")
        (tmp_path / "birch-before").rename(tmp_path / "birch")
        await start_on_first_disk(cooperative)
        assert (await request_channel(await cooperative.restart_agent("birch"), 9)).waiting_for == ("alder",)


@run_async
async def test_member_that_missed_a_recovery_reports_no_lower_epoch_after_a_snapshot(tmp_path, monkeypatch):
    async with RestorableCooperative(tmp_path) as cooperative:
        for operator in ("alder", "birch"):
            await solve_channels(await cooperative.start_agent(operator, "cedar"), "south", [1])
            await cooperative.stop_agent(operator)
        birch = await cooperative.restart_agent("birch")
        revision = await birch.patch_document({"constraints": {"k1": None}})
        await wait_until(lambda: birch.read_assignment(revision=revision))
        await cooperative.stop_agent("birch")
        await restore_on_another_disk(cooperative)
        lost = await wait_until((await cooperative.restart_agent("alder")).read_assignment)
        await cooperative.stop_agent("alder")
        monkeypatch.setattr(helpers, "LEADER_OPTIONS", LeaderOptions(reconnect_timeout_s=600))
        await start_on_first_disk(cooperative)
        birch = await cooperative.restart_agent("birch")
        read = asyncio.create_task(wait_until(birch.read_assignment))
        await asyncio.wait([read], timeout=2)
        await cooperative.restart_agent("alder")
        assert (await read).epoch > lost.epoch


@run_async
async def test_restore_exceeds_the_epochs_of_a_fast_clock_that_the_replica_has_seen(tmp_path, monkeypatch):
    async with RestorableCooperative(tmp_path) as cooperative:
        await solve_channels(await cooperative.start_agent("alder", "cedar"), "south", [1])
        await cooperative.stop_agent("alder")
        await cooperative.save_backup()
        with monkeypatch.context() as patch:
            shift_clock(patch, 3_600)
            lost_epoch = (await cooperative.restart_cold()).epoch
            await cooperative.stop_replica()
        await cooperative.restore_registry()
        await cooperative.start_replica()
        assert await get_epoch(cooperative) > lost_epoch


@run_async
async def test_member_that_saw_a_recovery_reports_no_lower_epoch_after_a_snapshot(tmp_path):
    async with RestorableCooperative(tmp_path) as cooperative:
        alder = await cooperative.start_agent("alder", "cedar")
        await solve_channels(alder, "south", [1])
        await restore_on_another_disk(cooperative)
        lost = await solve_channels(alder, "south", [2])
        await start_on_first_disk(cooperative)
        result = await wait_until(alder.read_assignment)
        assert result.epoch > lost.epoch and result.channels == lost.channels


@pytest.mark.parametrize("has_backup", [True, False])
@run_async
async def test_epochs_continue_above_the_lost_ones_without_a_witness(tmp_path, has_backup):
    async with RestorableCooperative(tmp_path) as cooperative:
        if has_backup:
            await cooperative.save_backup()
        lost = await solve_channels(await cooperative.start_agent("alder", "cedar"), "south", [1])
        await cooperative.stop_agent("alder")
        await cooperative.restart_after_loss("disk")
        assert await get_epoch(cooperative) > lost.epoch


@run_async
async def test_epochs_grow_after_a_silent_rollback_to_before_a_restore(tmp_path):
    async with RestorableCooperative(tmp_path) as cooperative:
        await cooperative.save_backup()
        await cooperative.copy_disk()
        await cooperative.restart_after_loss("nothing")
        lost_epoch = (await cooperative.client.get_status()).epoch
        await cooperative.stop_replica()
        shutil.copy(tmp_path / "disk-copy" / "registry.sqlite", cooperative.directories[0].path)
        cooperative.directories[0].state_path.unlink()
        await cooperative.start_replica()
        assert (await cooperative.client.get_status()).epoch > lost_epoch


@pytest.mark.parametrize("offset_s", [3_600, 100 * pki.DAY_S])
@run_async
async def test_first_witness_of_a_lost_fast_clock_raises_the_epochs_for_good(tmp_path, monkeypatch, offset_s):
    """Until then, nothing that is online can know of the clock's error."""
    async with RestorableCooperative(tmp_path) as cooperative:
        await cooperative.save_backup()
        with monkeypatch.context() as patch:
            shift_clock(patch, offset_s)
            await cooperative.restart_cold()
        lost = await solve_channels(await cooperative.start_agent("alder", "cedar"), "south", [1])
        await cooperative.stop_agent("alder")
        await cooperative.restart_after_loss("disk")
        assert await get_epoch(cooperative) < lost.epoch
        result = await wait_until((await cooperative.restart_agent("alder")).read_assignment)
        assert result.epoch > lost.epoch and result.channels == lost.channels
        await cooperative.stop_agent("alder")
        assert (await cooperative.restart_cold()).epoch > result.epoch


@pytest.mark.parametrize(
    ("is_snapshot", "age_s"),
    [
        (False, 0),
        (True, 900),
        (True, 0),
    ],
)
@run_async
async def test_epochs_grow_after_a_rollback_to_before_the_first_start(
    tmp_path, monkeypatch, is_snapshot, age_s
):
    """Without `is_snapshot`, an incremental restore skips the unchanged files."""
    if is_snapshot:
        monkeypatch.setattr(CooperativeDirectory, "create_change_time", lambda _: 1)
    with monkeypatch.context() as patch:
        shift_clock(patch, -age_s)
        cooperative = RestorableCooperative(tmp_path)
    directory = cooperative.directories[0]
    snapshot = {path: path.read_bytes() for path in directory.path.iterdir()}
    async with cooperative:
        alder = await cooperative.start_agent("alder", "cedar")
        for channel in range(1, 6):
            lost = await solve_channels(alder, "south", [channel])
        await cooperative.stop_agent("alder")
        await cooperative.stop_replica()
        for path in set(directory.path.iterdir()) - snapshot.keys():
            path.unlink()
        directory.first_start_path.write_bytes(snapshot[directory.first_start_path])
        await cooperative.start_replica()
        birch = await cooperative.start_agent("birch", "cedar")
        assert (await wait_until(lambda: birch.read_assignment(revision=1))).epoch > lost.epoch
