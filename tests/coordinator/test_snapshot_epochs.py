"""A recovery takes its lead in epoch numbers only if the replica cannot rule out a fast clock."""

import shutil

import pytest

from chanmesh.model.parsing import parse_document
from chanmesh.net import pki
from tests.coordinator.helpers import wait_until
from tests.coordinator.test_lost_membership import RestorableCooperative, shift_clock
from tests.coordinator.test_rollback import solve_channels
from tests.net.helpers import run_async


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing that is online knows of the restore")
@run_async
async def test_epochs_grow_after_a_silent_rollback_to_before_a_lost_disk(tmp_path):
    async with RestorableCooperative(tmp_path) as cooperative:
        await cooperative.save_backup()
        await cooperative.stop_replica()
        directory = cooperative.directories[0].path
        snapshot = directory.rename(tmp_path / "snapshot")
        (tmp_path / "offline-copy").rename(directory)
        await cooperative.restore_registry()
        await cooperative.start_replica()
        lost_epoch = await get_epoch(cooperative)
        await cooperative.stop_replica()
        directory.rename(tmp_path / "restored")
        snapshot.rename(directory)
        await cooperative.start_replica()
        assert await get_epoch(cooperative) > lost_epoch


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
        await cooperative.save_backup()
        await cooperative.stop_replica()
        directory = cooperative.directories[0].path
        snapshot = directory.rename(tmp_path / "snapshot")
        (tmp_path / "offline-copy").rename(directory)
        await cooperative.restore_registry()
        await cooperative.start_replica()
        lost = await solve_channels(alder, "south", [2])
        await cooperative.stop_replica()
        directory.rename(tmp_path / "restored")
        snapshot.rename(directory)
        await cooperative.start_replica()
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
