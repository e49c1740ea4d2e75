"""Rotation of the certificate authority, with members and replicas that miss parts of it."""

import asyncio
import json
import subprocess
import sys
from pathlib import Path

import pytest

from chanmesh.cli.cooperative.policy import describe_authority
from chanmesh.control_client import member_files
from chanmesh.control_client.enrolment import fetch_refusals, join_cooperative
from chanmesh.coordinator import backup
from chanmesh.coordinator.leadership import rotation
from chanmesh.coordinator.leadership.membership import Membership
from chanmesh.coordinator.registry.etcd import EtcdRegistry
from chanmesh.coordinator.replica_state import LATEST
from chanmesh.errors import ConflictError, IncompatibleReplicaError
from chanmesh.net import lineage, pki
from chanmesh.net.revocations import RemovalRecord
from chanmesh.testing.launcher.keys import provision_operator
from tests.support.control_plane import Cooperative, create_token, wait_until
from tests.support.coordinator import (
    RestorableCooperative,
    connect_from_disk,
    fail_write,
    rotate_authority,
    wait_for_renewals,
)
from tests.support.transport import run_async


@pytest.fixture(autouse=True)
def shorten_announcement(monkeypatch):
    monkeypatch.setattr(rotation, "ANNOUNCEMENT_DURATION_S", 0.1)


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
            path, expected = tmp_path / operator / "ca.pem", (tmp_path / "replica0/ca.pem").read_bytes()
            await wait_until(lambda path=path, expected=expected: path.read_bytes() == expected)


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


async def assert_rotation_waits_for(cooperative, operator):
    await wait_until(lambda: cooperative.client.rotate_authority("start"))
    await wait_for_renewals(cooperative, (operator,))
    with pytest.raises(ConflictError, match=f"old authority: {operator};"):
        await cooperative.client.rotate_authority("finish")


@run_async
async def test_rotation_waits_for_a_member_that_joined_after_the_backup(tmp_path):
    async with RestorableCooperative(tmp_path) as cooperative:
        await cooperative.save_backup()
        await cooperative.join_operator("cedar")
        await cooperative.restart_after_loss("registry")
        await assert_rotation_waits_for(cooperative, "cedar")
        client = cooperative.client
        assert [(each.operator, each.state) for each in await client.list_members()] == [("cedar", "offline")]
        await client.revoke_member("cedar")
        await client.rotate_authority("finish")


@pytest.mark.parametrize("loss", ["nothing", "registry"])
@run_async
async def test_member_that_renewed_after_the_backup_is_not_expired(tmp_path, loss):
    async with RestorableCooperative(tmp_path) as cooperative:
        host = await cooperative.connect_host(cooperative.provision("birch"))
        await cooperative.save_backup()
        await rotate_authority(cooperative)
        await host.client.close()
        await cooperative.restart_after_loss(loss)
        assert (await cooperative.client.get_status()).conditions == {}
        await assert_rotation_waits_for(cooperative, "birch")


@run_async
async def test_finish_is_not_suggested_while_an_earlier_token_is_open(tmp_path):
    async with Cooperative(tmp_path) as cooperative:
        await create_token(cooperative, "cedar")
        await cooperative.client.rotate_authority("start")
        await wait_for_renewals(cooperative)
        assert describe_authority(await cooperative.client.get_status()).endswith("not yet used: cedar")


@run_async
async def test_renewal_is_repeated_once_the_disk_has_room(tmp_path, monkeypatch):
    async with Cooperative(tmp_path) as cooperative:
        host = await cooperative.connect_host(cooperative.provision("birch"))
        with monkeypatch.context() as patch:
            patch.setattr(member_files, "write_private_file", fail_write)
            await cooperative.client.rotate_authority("start")
            await wait_until(lambda: host.client.policy.issuer_number == 2)
        await wait_for_renewals(cooperative)


@run_async
async def test_rotation_waits_for_a_member_that_only_its_neighbour_knows(tmp_path):
    async with RestorableCooperative(tmp_path) as cooperative:
        await cooperative.save_backup()
        await cooperative.start_pair()
        await cooperative.stop_agent("birch")
        await cooperative.restart_after_loss("disk")
        await assert_rotation_waits_for(cooperative, "birch")


def test_offline_member_with_a_replaced_key_needs_the_authority():
    membership = Membership({}, {})
    membership.list_offline_members = lambda: ["birch"]
    membership.merge_revocations({"birch": 2}, {"birch": RemovalRecord(2, has_valid_key=True)})
    assert membership.list_unrecorded_members() == {"birch"}


@run_async
async def test_rotation_after_a_missed_start_keeps_the_first_successor(tmp_path, etcd, monkeypatch):
    async with Cooperative(tmp_path, 2, etcd) as cooperative:
        await wait_until(lambda: LATEST in cooperative.replicas[1].state.replicas)
        await cooperative.stop_replica(1)
        await wait_until(lambda: cooperative.client.rotate_authority("start"))
        successor = cooperative.directories[0].load_authority().successor
        await cooperative.stop_replica(0)
        arguments = (etcd.urls, etcd.tls_directory, f"{tmp_path}-empty/")
        monkeypatch.setattr(cooperative, "open_registry", lambda _: EtcdRegistry(*arguments))
        await cooperative.start_replica(1)
        with pytest.raises(ConflictError, match=f"has lost: {cooperative.addresses[0]};"):
            await wait_until(lambda: cooperative.client.rotate_authority("start"))
        await cooperative.start_replica(0)
        await wait_until(lambda: cooperative.clients[0].rotate_authority("start"))
        for directory in cooperative.directories:
            assert directory.load_authority().successor.certificate_pem == successor.certificate_pem


@pytest.mark.parametrize("rotation_count", [1, 2])
@run_async
async def test_member_that_was_revoked_before_a_rotation_learns_of_it(tmp_path, rotation_count):
    async with Cooperative(tmp_path) as cooperative:
        alder, birch = map(cooperative.provision, ("alder", "birch"))
        await cooperative.client.revoke_member("alder", is_forced=True)
        for _ in range(rotation_count):
            await rotate_authority(cooperative)
        client = cooperative.start_host(birch, alder).client
        await wait_until(lambda: client.get_state("alder")[0] == "revoked")
        assert client.get_state("birch")[0] == "unreachable" and "birch" not in client.rejections


@run_async
async def test_refusals_need_certificates_of_the_same_lineage_at_both_ends(tmp_path):
    async with Cooperative(tmp_path) as cooperative:
        own = cooperative.provision("birch")
        foreign = provision_operator(pki.Authority.create(), "alder", tmp_path / "foreign", [])
        for operator in ("alder", "birch"):
            await cooperative.client.revoke_member(operator, is_forced=True)
        await rotate_authority(cooperative)
        address = cooperative.addresses[0]
        assert [each.operator for each in await fetch_refusals(address, [own, foreign])] == ["birch"]
        assert await fetch_refusals(address, [foreign, own]) == []


def test_copied_signatures_make_no_authority_a_descendant(monkeypatch):
    first = pki.Issuer.create("first")
    second = pki.Issuer.create("second", first)
    assert lineage.is_descendant(second.certificate_pem, first.certificate_pem)
    assert not lineage.is_descendant(first.certificate_pem, second.certificate_pem)
    uris = lineage.sign_successor(first.key, first.certificate, second.key.public_key().public_bytes_raw())
    monkeypatch.setattr(pki, "sign_successor", lambda *_: uris)
    assert not lineage.is_descendant(pki.Issuer.create("other", first).certificate_pem, first.certificate_pem)
