"""A coordinator that returns with an old disk or an old registry."""

import shutil
import time

import pytest

from chanmesh.control_client.enrolment import join_cooperative
from chanmesh.coordinator.backup import read_backup, restore_backup
from chanmesh.coordinator.leadership.epoch_floor import MAX_EPOCHS_PER_S, EpochFloor
from chanmesh.errors import EpochUnavailableError
from chanmesh.net.pki import DAY_S
from tests.support.control_plane import (
    Cooperative,
    create_document,
    create_token,
    wait_for_solution,
    wait_until,
)
from tests.support.transport import run_async

PAIRS = (("alder", "birch"), ("birch", "alder"))


async def solve_channels(service, cell, channels):
    revision = await service.patch_document({"cells": {cell: {"channels": channels}}})
    result = await wait_until(lambda: service.read_assignment(revision=revision))
    assert result.assignment[cell] in channels
    return result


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


def copy_changed_files(source, target):
    """Like an incremental restore, which skips the files whose content is equal."""
    for path in source.iterdir():
        if path.read_bytes() != (target / path.name).read_bytes():
            shutil.copy2(path, target / path.name)


@pytest.mark.parametrize("is_incremental", [False, True])
@run_async
async def test_old_directory_takes_no_channel_from_an_offline_member(tmp_path, is_incremental):
    async with Cooperative(tmp_path) as cooperative:
        alder, birch = [await cooperative.start_agent(*pair) for pair in PAIRS]
        await wait_for_solution([alder, birch])
        await cooperative.stop_agent("birch")
        await cooperative.copy_disk()
        await solve_channels(alder, "north", [9])
        await cooperative.stop_agent("alder")
        if is_incremental:
            await cooperative.stop_replica()
            copy_changed_files(tmp_path / "disk-copy", cooperative.directories[0].path)
            await cooperative.start_replica()
        else:
            await cooperative.restore_disk()

        birch = await cooperative.restart_agent("birch")
        await birch.patch_document({"cells": {"north": {"channels": [9]}}})
        await wait_until(
            lambda: birch.get_status().state == "blocked" or birch.get_status().solved_revision > 1
        )
        assert birch.get_status().waiting_for == ("alder",)
        alder = await cooperative.restart_agent("alder")
        assert (await wait_until(lambda: birch.read_assignment(revision=2))).status == "unsatisfiable"
        assert (await alder.read_assignment()).assignment == {"north": 9}


@run_async
async def test_restart_on_the_same_directory_starts_no_recovery(tmp_path):
    async with Cooperative(tmp_path) as cooperative:
        services = [await cooperative.start_agent(*pair) for pair in PAIRS]
        for _ in range(2):
            await wait_for_solution(services)
            await cooperative.stop_replica()
            await cooperative.start_replica()
            await cooperative.client.get_status()
            assert not cooperative.replicas[0].leadership.get_core_counters()["new_history_count"]


@run_async
async def test_restore_keeps_an_offline_member_whose_key_was_replaced_since(tmp_path):
    async with Cooperative(tmp_path) as cooperative:
        await wait_for_solution([await cooperative.start_agent(*pair) for pair in PAIRS])
        (tmp_path / "backup").write_bytes(await cooperative.client.download_backup())
        await cooperative.stop_agent("alder")
        await join_cooperative(
            await create_token(cooperative, "alder", is_replacement=True), tmp_path / "alder"
        )
        await cooperative.stop_replica()
        registry = cooperative.open_registry()
        await restore_backup(read_backup(tmp_path / "backup", cooperative.authority), registry)
        await registry.close()
        await cooperative.start_replica()
        assert (await cooperative.get_member_states())["alder"] == "offline"


@run_async
async def test_mistyped_name_is_told_from_an_offline_member_after_a_restore(tmp_path):
    async with Cooperative(tmp_path) as cooperative:
        services = [await cooperative.start_agent(*pair) for pair in PAIRS]
        await wait_for_solution(services)
        (tmp_path / "backup").write_bytes(await cooperative.client.download_backup())
        await cooperative.stop_agent("alder")
        await cooperative.stop_replica()
        registry = cooperative.open_registry()
        await restore_backup(read_backup(tmp_path / "backup", cooperative.authority), registry)
        await registry.close()
        await cooperative.start_replica()
        cedar = await cooperative.start_agent("cedar", "adler")
        await wait_until(lambda: cedar.get_status().unverified == ("adler",))
        assert cedar.get_status().unbound_causes == {"absent": ("k1",)}
        await wait_until(lambda: services[1].get_status().neighbours == {"alder": "offline"})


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
