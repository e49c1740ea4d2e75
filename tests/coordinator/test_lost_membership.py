"""Removals, names, tokens and epoch numbers keep their meaning through a lost or restored registry."""

import asyncio
import contextlib
import errno
import json
import shutil
import time

import msgspec
import pytest

from chanmesh.control_client import member_files
from chanmesh.control_client.enrolment import join_cooperative, leave_cooperative
from chanmesh.coordinator.backup import read_backup, restore_backup
from chanmesh.coordinator.replica import replica_revocations
from chanmesh.errors import ChanmeshError, ConflictError
from chanmesh.model.parsing import parse_document
from chanmesh.net import pki
from tests.coordinator.test_rollback import PAIRS, solve_channels
from tests.support.control_plane import Cooperative, create_token, wait_for_solution, wait_until
from tests.support.transport import run_async


class RestorableCooperative(Cooperative):
    """It has an offline copy of the first directory, from before its first start."""

    def __init__(self, path, *arguments):
        super().__init__(path, *arguments)
        shutil.copytree(self.directories[0].path, path / "offline-copy")

    async def start_pair(self):
        """Solve alder/north = 1 and birch/north = 2, which must differ."""
        services = [await self.start_agent(*pair) for pair in PAIRS]
        await wait_for_solution(services)
        for channel, service in enumerate(services, 1):
            await solve_channels(service, "north", [channel])
        await wait_for_solution(services)
        return services

    async def save_backup(self):
        (self.path / "backup").write_bytes(await self.client.download_backup())

    async def restore_registry(self):
        registry = self.open_registry()
        await restore_backup(
            read_backup(self.path / "backup", self.directories[0].load_authority()), registry
        )
        await registry.close()

    async def restart_after_loss(self, loss):
        """`loss` is "nothing", "registry" or "disk". The backup is restored if there is one."""
        await self.stop_replica()
        if loss == "registry":
            self.directories[0].registry_path.unlink()
        elif loss == "disk":
            shutil.rmtree(self.directories[0].path)
            shutil.copytree(self.path / "offline-copy", self.directories[0].path)
        if (self.path / "backup").exists():
            await self.restore_registry()
        await self.start_replica()

    async def join_operator(self, operator, is_replacement=False):
        token = await create_token(self, operator, is_replacement=is_replacement)
        await join_cooperative(token, self.path / operator)
        return token


def shift_clock(monkeypatch, offset_s):
    monkeypatch.setattr(time, "time", lambda: time.time_ns() / 1e9 + offset_s)


def fail_write(*arguments):
    raise OSError(errno.ENOSPC, "No space left on device")


async def request_channel(service, channel):
    """Return the status once the change has a verdict or is blocked."""
    revision = await service.patch_document({"cells": {"north": {"channels": [channel]}}})

    async def is_settled():
        result = await service.read_assignment(timeout_s=1)
        return service.get_status().state == "blocked" or (result.revision == revision)

    await wait_until(is_settled)
    return service.get_status()


@pytest.mark.parametrize("has_backup", [True, False])
@pytest.mark.parametrize("has_neighbour_copy", [True, False])
@run_async
async def test_outdated_revocation_takes_no_member_out_of_force(tmp_path, has_backup, has_neighbour_copy):
    async with RestorableCooperative(tmp_path) as cooperative:
        _, birch = await cooperative.start_pair()
        if has_backup:
            await cooperative.save_backup()
        await cooperative.client.revoke_member("alder")
        cedar = cooperative.provision("cedar")
        await (await cooperative.connect_host(cedar)).client.close()
        await cooperative.stop_agent("alder")
        await cooperative.join_operator("alder", is_replacement=True)
        await wait_for_solution([await cooperative.restart_agent("alder"), birch])
        for operator in ("alder", "birch"):
            await cooperative.stop_agent(operator)
        if not has_neighbour_copy:
            (tmp_path / "birch" / "revocations.json").unlink()
        await cooperative.restart_after_loss("disk")

        await cooperative.connect_host(cedar)
        birch = await cooperative.restart_agent("birch")
        assert (await request_channel(birch, 1)).waiting_for == ("alder",)
        alder = await cooperative.restart_agent("alder")
        assert (await wait_until(lambda: birch.read_assignment(revision=3))).status == "unsatisfiable"
        assert (await alder.read_assignment()).assignment == {"north": 1}


@pytest.mark.parametrize("loss", ["registry", "disk"])
@pytest.mark.parametrize("has_backup", [True, False])
@run_async
async def test_current_revocation_frees_a_neighbour_that_missed_it(tmp_path, loss, has_backup):
    async with RestorableCooperative(tmp_path) as cooperative:
        await cooperative.start_pair()
        if has_backup:
            await cooperative.save_backup()
        await cooperative.stop_agent("birch")
        await cooperative.client.revoke_member("alder")
        await cooperative.stop_agent("alder")
        cedar = cooperative.provision("cedar")
        await (await cooperative.connect_host(cedar)).client.close()
        await cooperative.restart_after_loss(loss)
        birch = await cooperative.restart_agent("birch")
        await wait_until(birch.read_assignment)
        await cooperative.connect_host(cedar)
        result = await solve_channels(birch, "north", [1])
        assert (result.unbound, result.unverified) == (("k1",), ())


@pytest.mark.parametrize("loss", ["nothing", "disk"])
@run_async
async def test_restore_returns_no_channels_that_a_revocation_dropped(tmp_path, loss):
    async with RestorableCooperative(tmp_path) as cooperative:
        alder, _ = await cooperative.start_pair()
        await cooperative.save_backup()
        await cooperative.stop_agent("birch")
        await cooperative.client.revoke_member("birch")
        await solve_channels(alder, "north", [2])
        await cooperative.join_operator("birch", is_replacement=True)
        await cooperative.restart_after_loss(loss)
        await wait_until(alder.read_assignment)
        birch = await cooperative.restart_agent("birch")
        result = await wait_until(lambda: birch.read_assignment(revision=2))
        assert (result.status, result.in_force) == ("unsatisfiable", None)


@run_async
async def test_odd_key_replacement_of_an_earlier_release_is_no_removal(tmp_path):
    async with RestorableCooperative(tmp_path) as cooperative:
        await cooperative.start_pair()
        await cooperative.stop_agent("alder")
        await cooperative.stop_replica()
        generation = (pki.Credentials.load(tmp_path / "alder").identity.generation - 1) | 1
        cooperative.directories[0].revocations_path.write_text(json.dumps({"alder": generation}))
        registry = cooperative.open_registry()
        await registry.commit({"revocation/alder": msgspec.msgpack.encode(generation)})
        await registry.close()
        await cooperative.start_replica()
        await cooperative.client.get_status()
        await cooperative.stop_agent("birch")
        await cooperative.restart_after_loss("registry")
        birch = await cooperative.restart_agent("birch")
        assert (await request_channel(birch, 1)).waiting_for == ("alder",)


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing that is online knows the name")
@run_async
async def test_name_that_only_offline_disks_know_stays_taken(tmp_path):
    async with RestorableCooperative(tmp_path) as cooperative:
        await cooperative.save_backup()
        await cooperative.join_operator("cedar")
        await cooperative.restart_after_loss("disk")
        with contextlib.suppress(ConflictError):
            assert not await create_token(cooperative, "cedar")


@run_async
async def test_copied_directory_refuses_a_used_token(tmp_path):
    async with Cooperative(tmp_path) as cooperative:
        token = await create_token(cooperative, "alder")
        await cooperative.copy_disk()
        await join_cooperative(token, tmp_path / "alder")
        await cooperative.restore_disk()
        with pytest.raises(ChanmeshError, match="used or withdrawn"):
            await join_cooperative(token, tmp_path / "other")
        await cooperative.connect_host(pki.Credentials.load(tmp_path / "alder"))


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
async def test_failed_writes_of_the_copies_are_repeated(tmp_path, monkeypatch):
    async with Cooperative(tmp_path) as cooperative:
        host = await cooperative.connect_host(cooperative.provision("alder"))
        with monkeypatch.context() as patch:
            for module in (replica_revocations, member_files):
                patch.setattr(module, "write_private_file", fail_write)
            await cooperative.client.revoke_member("birch", is_forced=True)
            await wait_until(lambda: host.client.revocations.entries)
        for path in (cooperative.directories[0].revocations_path, tmp_path / "alder" / "revocations.json"):
            await wait_until(path.exists, timeout_s=30)
            assert "birch" in json.loads(path.read_text())


@pytest.mark.parametrize(("has_backup", "offset_s"), [(True, 3_600), (True, 100 * pki.DAY_S), (False, 0)])
@run_async
async def test_epochs_continue_above_the_lost_ones(tmp_path, monkeypatch, has_backup, offset_s):
    async with RestorableCooperative(tmp_path) as cooperative:
        await cooperative.client.get_status()
        if has_backup:
            await cooperative.save_backup()
        await cooperative.stop_replica()
        with monkeypatch.context() as patch:
            shift_clock(patch, offset_s)
            await cooperative.start_replica()
            await cooperative.client.get_status()
        lost = await solve_channels(await cooperative.start_agent("alder", "cedar"), "south", [1])
        await cooperative.stop_agent("alder")
        await cooperative.restart_after_loss("disk")
        await cooperative.start_agent("birch", "cedar")

        async def read_epoch():
            return (await cooperative.client.get_status()).epoch

        assert await wait_until(read_epoch) > lost.epoch


@pytest.mark.parametrize(
    "origin",
    [
        "init",
        "add-replica",
        pytest.param(
            "copy",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="it equals the offline copy"),
        ),
    ],
)
@run_async
async def test_late_first_start_is_no_recovery(tmp_path, monkeypatch, origin):
    with monkeypatch.context() as patch:
        shift_clock(patch, -2 * pki.DAY_S)
        cooperative = RestorableCooperative(tmp_path)
    directory = cooperative.directories[0]
    if origin != "init":
        source = tmp_path / "offline-copy" if origin == "copy" else directory.copy_to(tmp_path / "added").path
        shutil.rmtree(directory.path)
        await asyncio.sleep(0.02)  # Change times have the resolution of the kernel's tick.
        shutil.copytree(source, directory.path)
    async with cooperative:
        cooperative.provision("alder")
        alder = await cooperative.restart_agent("alder")
        cells = {"north": {"channels": [1], "shared_with": ["cedar"]}}
        await alder.replace_document(parse_document({"operator": "alder", "cells": cells}))
        assert (await wait_until(lambda: alder.read_assignment(revision=1))).status == "solved"


@run_async
async def test_epochs_grow_after_a_silent_rollback_to_before_a_restore(tmp_path):
    async with RestorableCooperative(tmp_path) as cooperative:
        await cooperative.save_backup()
        await cooperative.copy_disk()
        await cooperative.restart_after_loss("nothing")
        lost_epoch = (await cooperative.client.get_status()).epoch
        await cooperative.stop_replica()
        shutil.copy(tmp_path / "disk-copy" / "registry.sqlite", cooperative.directories[0].path)
        cooperative.directories[0].epoch_marker_path.unlink()
        await cooperative.start_replica()
        assert (await cooperative.client.get_status()).epoch > lost_epoch
