"""A disk that accepts writes and then fails their fsync."""

import contextlib
import os
import sqlite3
import sys

import psutil
import pytest

from chanmesh.agent.store import StorageError
from chanmesh.wire.control import Vote
from tests.support.control_plane import create_document, wait_for_solution, wait_until
from tests.support.coordinator import RestorableCooperative, solve_channels
from tests.support.hosts import create_patch, run_solved_pair
from tests.support.transport import run_async

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="needs an fsync that fails on /dev/null")


@contextlib.contextmanager
def fail_fsync(store_path):
    """Point the store's log descriptor at /dev/null. The log is emptied first, so SQLite reads none of it."""
    log_path = f"{store_path}-wal"
    (descriptor,) = [file.fd for file in psutil.Process().open_files() if file.path == log_path]
    with contextlib.closing(sqlite3.connect(store_path)) as connection:
        assert connection.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchone() == (0, 0, 0)
    original, null = os.dup(descriptor), os.open(os.devnull, os.O_RDWR)
    os.dup2(null, descriptor)
    try:
        yield
    finally:
        os.dup2(original, descriptor)
        os.close(original)
        os.close(null)


@run_async
async def test_change_is_not_acknowledged(tmp_path):
    async with run_solved_pair(tmp_path) as (host, _):
        service = host.services["a"]
        await host.runners["a"].wait_until_durable()
        with fail_fsync(tmp_path / "agents/a/store.sqlite"), pytest.raises(StorageError) as failure:
            await service.patch_document(create_patch("lost"))
        assert "I/O error" in str(failure.value)
        await wait_until(lambda: service.is_ready)
        assert await service.get_document() == (1, create_document("a", "b"))
        assert await service.patch_document(create_patch("south")) == 2
        assert set((await service.read_assignment(revision=2)).assignment) == {"north", "south"}


@run_async
async def test_neighbour_does_not_vote_until_its_disk_recovers(tmp_path, monkeypatch):
    async with run_solved_pair(tmp_path) as (host, cooperative):
        before = await host.services["a"].read_assignment()
        voters, send_control = set(), host.send_control

        def record_vote(operator, message):
            if isinstance(message, Vote) and message.vote_id:
                voters.add(operator)
            send_control(operator, message)

        monkeypatch.setattr(host, "send_control", record_vote)
        await host.runners["b"].wait_until_durable()
        with fail_fsync(tmp_path / "agents/b/store.sqlite"):
            channel = (await host.services["b"].read_assignment()).assignment["north"]
            revision = await host.services["a"].patch_document({"cells": {"north": {"channels": [channel]}}})
            await wait_until(lambda: host.get_metrics().get("storage_error_count"))
            assert (await host.services["a"].read_assignment(revision=2, timeout_s=0.5)).status == "pending"
            assert "b" not in voters
            assert (await cooperative.client.get_status()).epoch == before.epoch
        result = await host.services["a"].read_assignment(revision=revision, timeout_s=120)
        assert (result.assignment, voters) == ({"north": channel}, {"a", "b"})


@run_async
async def test_change_that_fits_is_solved_while_the_neighbours_disk_fails(tmp_path):
    async with run_solved_pair(tmp_path) as (host, _):
        await host.runners["b"].wait_until_durable()
        with fail_fsync(tmp_path / "agents/b/store.sqlite"):
            revision = await host.services["a"].patch_document({"cells": {"north": {"channels": [9]}}})
            assert (await host.services["a"].read_assignment(revision=revision)).assignment == {"north": 9}


@run_async
async def test_epoch_is_given_from_memory_only_after_the_leader_knows_of_the_failed_write(tmp_path):
    """Otherwise a new leader takes the restarted agent for an old disk, and withdraws that epoch."""
    async with run_solved_pair(tmp_path) as (host, _):
        runner = host.runners["b"]
        await runner.wait_until_durable()
        revision = await host.services["a"].patch_document(create_patch("south"))
        epoch = (await host.services["a"].read_assignment(revision=revision)).epoch
        with fail_fsync(tmp_path / "agents/b/store.sqlite"):
            assert (await host.services["b"].read_assignment()).epoch == epoch
            core = runner.get_core()
            assert (core.get_status().state, core.is_ready, core.applied_epoch) == (
                "unavailable",
                True,
                epoch,
            )


@run_async
async def test_epoch_that_was_given_from_memory_outlasts_the_core_and_the_registry(tmp_path):
    async with RestorableCooperative(tmp_path) as cooperative:
        alder, birch = await cooperative.start_pair()
        await birch._runner.wait_until_durable()
        with fail_fsync(tmp_path / "birch/store.sqlite"):
            await solve_channels(alder, "south", [9])
            result = await wait_until(birch.read_assignment)
            await cooperative.stop_replica()
            with pytest.raises(StorageError):
                await birch.patch_document(create_patch("lost"))
        cooperative.directories[0].registry_path.unlink()
        await cooperative.start_replica()
        await wait_for_solution([alder, birch], after=result.epoch)
        assert await birch.read_assignment(epoch=result.epoch) == result
