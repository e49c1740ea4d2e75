"""Helpers for tests in which a coordinator loses its registry, or rotates its authority."""

import errno
import shutil
import time

from chanmesh.control_client.enrolment import join_cooperative
from chanmesh.coordinator.backup import read_backup, restore_backup
from chanmesh.core.agent.editing import create_replacement
from chanmesh.model.consent import CHANGE_KINDS
from chanmesh.net import pki
from tests.support.control_plane import Cooperative, create_token, wait_for_solution, wait_until

PAIRS = (("alder", "birch"), ("birch", "alder"))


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

    async def restart_cold(self):
        """Restart on the intact registry. Return the status after the leader's first step."""
        await self.stop_replica()
        await self.start_replica()
        return await wait_until(self.client.get_status)

    async def join_operator(self, operator, is_replacement=False):
        token = await create_token(self, operator, is_replacement=is_replacement)
        await join_cooperative(token, self.path / operator)
        if token.is_first:
            self.create_first_store(operator)
        return token


async def solve_channels(service, cell, channels):
    revision = await service.patch_document({"cells": {cell: {"channels": channels}}})
    result = await wait_until(lambda: service.read_assignment(revision=revision))
    assert result.assignment[cell] in channels
    return result


async def request_channel(service, channel):
    """Return the status once the change has a verdict or is blocked."""
    revision = await service.patch_document({"cells": {"north": {"channels": [channel]}}})

    async def is_settled():
        result = await service.read_assignment(timeout_s=1)
        return service.get_status().state == "blocked" or (result.revision == revision)

    await wait_until(is_settled)
    return service.get_status()


def shift_clock(monkeypatch, offset_s):
    monkeypatch.setattr(time, "time", lambda: time.time_ns() / 1e9 + offset_s)


def fail_write(*arguments):
    raise OSError(errno.ENOSPC, "No space left on device")


async def wait_for_renewals(cooperative, expected_waiting=()):
    async def is_renewed():
        status = await cooperative.client.get_status()
        waiting = status.conditions.get("old_authority", ())
        return status.authority.phase == "renewing" and waiting == expected_waiting

    await wait_until(is_renewed)


async def rotate_authority(cooperative):
    await wait_until(lambda: cooperative.client.rotate_authority("start"))
    await wait_for_renewals(cooperative)
    await cooperative.client.rotate_authority("finish")


async def connect_from_disk(cooperative, operator):
    return await cooperative.connect_host(pki.Credentials.load(cooperative.path / operator))


async def run_solve(cooperative, kind):
    receipt = await cooperative.client.request_solve(kind)

    async def find_epoch():
        history = (await cooperative.client.get_status()).history
        return next(
            (each for each in history if each.kind == kind and each.epoch > receipt.after_epoch), None
        )

    return await wait_until(find_epoch)


async def wait_for_result(service, status, unverified=()):
    async def find_result():
        result = await service.read_assignment(timeout_s=5)
        return result if (result.status, result.unverified) == (status, unverified) else None

    return await wait_until(find_result)


async def wait_until_frozen(service):
    await wait_until(lambda: service.get_status().state == "frozen")
    return service.get_status()


async def confirm_document(service, document):
    """Replace a frozen member's document as `apply --force` does. Return the new revision."""
    await wait_until_frozen(service)
    return (await service.edit_document(create_replacement(document, (), CHANGE_KINDS))).revision
