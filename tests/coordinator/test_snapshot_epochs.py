"""A recovery takes its lead in epoch numbers only if the replica cannot rule out a fast clock."""

import asyncio
import os
import shutil

import pytest

from chanmesh.core.options import LeaderOptions
from chanmesh.model.parsing import parse_document
from chanmesh.net import pki
from tests.coordinator.test_lost_membership import RestorableCooperative, request_channel, shift_clock
from tests.coordinator.test_rollback import solve_channels
from tests.core.test_lost_histories import mark_open_bug
from tests.support import control_plane as helpers
from tests.support.control_plane import wait_until
from tests.support.transport import run_async


async def get_epoch(cooperative):
    return (await cooperative.client.get_status()).epoch


async def roll_back_silently(cooperative):
    await cooperative.stop_replica()
    for path in (cooperative.directories[0].registry_path, cooperative.directories[0].epoch_marker_path):
        path.write_bytes((cooperative.path / "disk-copy" / path.name).read_bytes())
    await cooperative.start_replica()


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


async def restore_on_another_disk(cooperative):
    await cooperative.save_backup()
    await cooperative.stop_replica()
    directory = cooperative.directories[0].path
    directory.rename(cooperative.path / "snapshot")
    (cooperative.path / "offline-copy").rename(directory)
    await cooperative.restore_registry()
    await cooperative.start_replica()


async def start_on_first_disk(cooperative, is_snapshot=True):
    """A snapshot of the file system shows no rename."""
    await cooperative.stop_replica()
    directory = cooperative.directories[0].path
    directory.rename(cooperative.path / "restored")
    await asyncio.sleep(0.02)  # Change times have the resolution of the kernel's tick.
    (cooperative.path / "snapshot").rename(directory)
    if is_snapshot:
        os.utime(directory)
    await cooperative.start_replica()


@pytest.mark.parametrize(
    "is_snapshot",
    [False, pytest.param(True, marks=mark_open_bug("nothing that is online knows of the restore"))],
)
@run_async
async def test_epochs_grow_after_a_silent_rollback_to_before_a_lost_disk(tmp_path, is_snapshot):
    async with RestorableCooperative(tmp_path) as cooperative:
        await restore_on_another_disk(cooperative)
        lost_epoch = await get_epoch(cooperative)
        await start_on_first_disk(cooperative, is_snapshot)
        assert await get_epoch(cooperative) > lost_epoch


@run_async
async def test_renamed_old_directory_takes_no_channel_from_an_offline_member(tmp_path):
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
        await start_on_first_disk(cooperative, is_snapshot=False)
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


@pytest.mark.parametrize("is_directory_older", [False, True])
@run_async
async def test_restore_exceeds_a_fast_clock_beside_a_marker(tmp_path, monkeypatch, is_directory_older):
    async with RestorableCooperative(tmp_path) as cooperative:
        await solve_channels(await cooperative.start_agent("alder", "cedar"), "south", [1])
        await cooperative.stop_agent("alder")
        await cooperative.copy_disk()
        await cooperative.save_backup()
        await cooperative.stop_replica()
        with monkeypatch.context() as patch:
            shift_clock(patch, 3_600)
            await cooperative.start_replica()
            lost_epoch = await get_epoch(cooperative)
            await cooperative.stop_replica()
        if is_directory_older:
            path = cooperative.directories[0].epoch_marker_path
            path.write_bytes((tmp_path / "disk-copy" / path.name).read_bytes())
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
        assert result.epoch > lost.epoch > 10**12 and result.channels == lost.channels


@run_async
async def test_late_start_of_the_offline_copy_is_a_recovery(tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        shift_clock(patch, -2 * pki.DAY_S)
        cooperative = RestorableCooperative(tmp_path)
    async with cooperative:
        await cooperative.start_pair()
        for operator in ("alder", "birch"):
            await cooperative.stop_agent(operator)
        shutil.rmtree(tmp_path / "alder")
        await cooperative.restart_after_loss("disk")
        cooperative.provision("alder")
        alder = await cooperative.restart_agent("alder")
        cells = {"north": {"channels": [2], "shared_with": ["birch"]}}  # birch/north is on channel 2.
        await alder.replace_document(parse_document({"operator": "alder", "cells": cells}))
        result = await wait_until(lambda: alder.read_assignment(revision=1))
        assert (result.status, result.unverified) == ("incomplete", ("birch",))
