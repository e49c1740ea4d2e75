"""Rotation of the certificate authority, with members and replicas that miss parts of it."""

import asyncio
import json
import subprocess
import sys
from pathlib import Path

import pytest

from chanmesh.control_client.enrolment import join_cooperative
from chanmesh.coordinator import backup
from chanmesh.coordinator.leadership import rotation
from chanmesh.errors import ConflictError, IncompatibleReplicaError
from chanmesh.net import pki
from tests.support.control_plane import Cooperative, create_token, wait_until
from tests.support.transport import run_async


@pytest.fixture(autouse=True)
def shorten_announcement(monkeypatch):
    monkeypatch.setattr(rotation, "ANNOUNCEMENT_DURATION_S", 0.1)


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


@run_async
async def test_offline_member_and_open_token_delay_the_end(tmp_path):
    async with Cooperative(tmp_path) as cooperative:
        online = await cooperative.connect_host(*map(cooperative.provision, ("alder", "ash")))
        await (await cooperative.connect_host(cooperative.provision("birch"))).client.close()
        earlier_token = await create_token(cooperative, "cedar")
        await cooperative.client.rotate_authority("start")
        await wait_for_renewals(cooperative, ("birch",))
        with pytest.raises(ConflictError, match="old authority: birch, cedar;"):
            await cooperative.client.rotate_authority("finish")

        await cooperative.stop_replica()
        await cooperative.start_replica()
        later_token = await create_token(cooperative, "dogwood")
        await connect_from_disk(cooperative, "birch")
        await join_cooperative(earlier_token, tmp_path / "cedar")
        await wait_for_renewals(cooperative)
        assert (await cooperative.client.rotate_authority("finish")).number == 2

        await join_cooperative(later_token, tmp_path / "dogwood")
        await online.client.close()
        for operator in ("alder", "ash", "cedar", "dogwood"):
            await connect_from_disk(cooperative, operator)
            assert (tmp_path / operator / "ca.pem").read_bytes() == (
                tmp_path / "replica0/ca.pem"
            ).read_bytes()


@run_async
async def test_old_authority_certifies_nobody_afterwards(tmp_path):
    async with Cooperative(tmp_path) as cooperative:
        await (await cooperative.connect_host(cooperative.provision("alder"))).client.close()
        await cooperative.client.rotate_authority("start")
        await wait_for_renewals(cooperative, ("alder",))
        await cooperative.client.rotate_authority("finish", is_forced=True)
        outdated = cooperative.provision("birch")
        (outdated.directory / "ca.pem").write_bytes((tmp_path / "replica0/ca.pem").read_bytes())
        with pytest.raises(ConnectionError):
            await cooperative.open_connection(outdated)

        assert (await cooperative.client.get_status()).conditions == {"expired": ("alder",)}
        await join_cooperative(
            await create_token(cooperative, "alder", is_replacement=True), tmp_path / "alder"
        )
        await connect_from_disk(cooperative, "alder")
        assert (await cooperative.client.get_status()).conditions == {}


@run_async
async def test_backup_from_before_two_rotations_is_restored(tmp_path):
    async with Cooperative(tmp_path) as cooperative:
        host = await cooperative.connect_host(cooperative.provision("alder"))
        (tmp_path / "backup").write_bytes(await cooperative.client.download_backup())
        for _ in range(2):
            await rotate_authority(cooperative)
        await host.client.close()
        await cooperative.stop_replica()
        authority, registry = cooperative.directories[0].load_authority(), cooperative.open_registry()
        await backup.restore_backup(backup.read_backup(tmp_path / "backup", authority), registry)
        await registry.close()
        await cooperative.start_replica()
        await connect_from_disk(cooperative, "alder")
        assert (await cooperative.client.get_status()).authority.number == 3


@run_async
async def test_replica_catches_up_or_stops(tmp_path, etcd):
    async with Cooperative(tmp_path, 3, etcd) as cooperative:
        await cooperative.stop_replica(2)
        await wait_until(lambda: cooperative.client.rotate_authority("start"))
        await wait_until(lambda: cooperative.replicas[1].authority.successor)
        await cooperative.stop_replica(1)
        await rotate_authority(cooperative)

        await cooperative.start_replica(1)
        await wait_until(lambda: cooperative.replicas[1].authority.current.number == 2)
        assert not (tmp_path / "replica1" / pki.SUCCESSOR_FILE).exists()
        for index in (0, 1):
            await cooperative.stop_replica(index)
        await cooperative.start_replica(2)
        with pytest.raises(IncompatibleReplicaError, match="add-replica"):
            await asyncio.wait_for(cooperative.replicas[2].wait_for_failure(), 60)


def test_interrupted_promotion_loads_the_successor(tmp_path):
    current = pki.Issuer.create("test")
    successor = pki.Issuer.create("test", current)
    pki.Authority(current, successor).save(tmp_path)
    (tmp_path / pki.AUTHORITY_KEY_FILE).write_bytes(pki.encode_key(successor.key))
    assert pki.Authority.load(tmp_path).certificate_pem == successor.certificate_pem


def test_rotation_under_a_change_stream_on_real_processes():
    command = [sys.executable, "-m", "benchmarks.rotation", "--operators=20", "--processes=1", "--duration=2"]
    report = json.loads(subprocess.check_output(command, cwd=Path(__file__).parents[2]))
    assert (report["authority_number"], report["max_offline_count"]) == (2, 0)
    assert report["checked_relation_count"] > 0
