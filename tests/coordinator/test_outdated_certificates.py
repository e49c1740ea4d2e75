"""Retired, expired and revoked certificates lock nobody else out, and carry no traffic."""

import asyncio
import time

import pytest

from chanmesh.control_client.enrolment import leave_cooperative
from chanmesh.control_client.member_files import MemberFiles
from chanmesh.coordinator.leadership import rotation
from chanmesh.errors import IncompatibleReplicaError
from chanmesh.net import pki
from tests.support.control_plane import Cooperative, wait_until
from tests.support.coordinator import RestorableCooperative, rotate_authority, shift_clock
from tests.support.transport import run_async


@pytest.fixture(autouse=True)
def shorten_announcement(monkeypatch):
    monkeypatch.setattr(rotation, "ANNOUNCEMENT_DURATION_S", 0.1)


async def rotate_without_second_replica(cooperative):
    """Back up the registry, rotate, stop both replicas, and lose the registry."""
    await cooperative.stop_replica(1)
    await cooperative.find_leader()
    await cooperative.save_backup()
    await rotate_authority(cooperative)
    await cooperative.stop_replica(0)
    registry = cooperative.open_registry()
    lease = await registry.elect_leader("test.invalid:1")
    await lease.commit(dict.fromkeys(await lease.read_rows()))
    await lease.release()
    await registry.close()


@run_async
async def test_restore_keeps_an_authority_retired(tmp_path, etcd):
    async with RestorableCooperative(tmp_path, 2, etcd) as cooperative:
        await rotate_without_second_replica(cooperative)
        await cooperative.restore_registry()
        await cooperative.start_replica(1)
        with pytest.raises(IncompatibleReplicaError, match="add-replica"):
            await asyncio.wait_for(cooperative.replicas[1].wait_for_failure(), 30)


@run_async
async def test_leader_with_a_retired_authority_is_deposed(tmp_path, etcd):
    async with RestorableCooperative(tmp_path, 2, etcd) as cooperative:
        await rotate_without_second_replica(cooperative)
        await cooperative.start_replica(1)
        assert await cooperative.find_leader() == 1
        await cooperative.start_replica(0)
        assert (await wait_until(cooperative.clients[0].get_status)).authority.number == 2


def test_replica_that_missed_a_finish_follows_the_next_start(tmp_path):
    first = pki.Issuer.create(pki.AUTHORITY_NAME)
    second = pki.Issuer.create(pki.AUTHORITY_NAME, first)
    record, authority = (
        rotation.RotationRecord({}, {}, pki.Authority(second), 0),
        pki.Authority(first, second),
    )
    record.start_rotation(0)
    assert rotation.apply_rotation(record.latest, authority, tmp_path)
    assert [issuer.number for issuer in pki.Authority.load(tmp_path).issuers] == [2, 3]


@run_async
async def test_former_members_directory_locks_no_co_hosted_operator_out(tmp_path):
    async with Cooperative(tmp_path) as cooperative:
        host = await cooperative.connect_host(*map(cooperative.provision, ("alder", "birch")))
        await leave_cooperative(tmp_path / "alder")
        await rotate_authority(cooperative)
        await host.client.close()
        host = cooperative.start_host(*(pki.Credentials.load(tmp_path / name) for name in ("alder", "birch")))
        await wait_until(lambda: host.sessions)
        assert host.sessions == {"birch"}


@run_async
async def test_replica_renews_its_certificate_after_a_clock_correction(tmp_path, monkeypatch):
    shift_clock(monkeypatch, -700 * pki.DAY_S)
    cooperative = Cooperative(tmp_path)
    shift_clock(monkeypatch, -400 * pki.DAY_S)
    async with cooperative:
        shift_clock(monkeypatch, 0)
        assert (await cooperative.connect_host(cooperative.provision("alder"))).sessions == {"alder"}


@run_async
async def test_member_keeps_its_certificate_if_the_renewed_one_has_expired(tmp_path):
    async with Cooperative(tmp_path) as cooperative:
        credentials = cooperative.provision("alder")
        identity = credentials.identity
        expired = cooperative.authority.issue_certificate(
            identity.role, "alder", identity.public_key, identity.generation, -10
        )
        MemberFiles([credentials], ()).save_certificate("alder", expired)
        assert pki.Credentials.load(tmp_path / "alder").identity.expires_at > time.time()
