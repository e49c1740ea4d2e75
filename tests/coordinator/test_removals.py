"""Revocations and readmissions keep their meaning through a lost or restored registry."""

import shutil

import pytest

from chanmesh.control_client.enrolment import join_cooperative
from chanmesh.coordinator.backup import read_backup, restore_backup
from chanmesh.core.leader import Leader, Removal
from tests.support.control_plane import Cooperative, create_token, wait_for_solution, wait_until
from tests.support.coordinator import PAIRS, RestorableCooperative, request_channel, solve_channels
from tests.support.scripted_leader import create_term_start
from tests.support.transport import run_async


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


async def lose_readmission(cooperative, birch, tmp_path):
    """Revoke and readmit alder, and lose the registry. Return cedar, which has a copy of the revocation."""
    await cooperative.client.revoke_member("alder")
    cedar = cooperative.provision("cedar")
    await (await cooperative.connect_host(cedar)).client.close()
    await cooperative.stop_agent("alder")
    await cooperative.join_operator("alder", is_replacement=True)
    await wait_for_solution([await cooperative.restart_agent("alder"), birch])
    for operator in ("alder", "birch"):
        await cooperative.stop_agent(operator)
    (tmp_path / "birch" / "revocations.json").unlink()
    await cooperative.restart_after_loss("disk")
    return cedar


@pytest.mark.parametrize("is_copy_late", [False, True])
@pytest.mark.parametrize("has_new_key", [False, True])
@run_async
async def test_second_recovery_keeps_a_readmitted_member(tmp_path, is_copy_late, has_new_key):
    async with RestorableCooperative(tmp_path) as cooperative:
        _, birch = await cooperative.start_pair()
        cedar = await lose_readmission(cooperative, birch, tmp_path)
        if not is_copy_late:
            await (await cooperative.connect_host(cedar)).client.close()
        await cooperative.restart_agent("birch")

        async def is_link_reported():
            return "alder" in (await cooperative.client.get_status()).offline

        await wait_until(is_link_reported)
        await cooperative.stop_agent("birch")
        await cooperative.save_backup()
        await cooperative.restart_after_loss("nothing")
        await cooperative.connect_host(cedar)
        birch = await cooperative.restart_agent("birch")
        await wait_until(birch.read_assignment)
        if has_new_key:
            await cooperative.join_operator("alder", is_replacement=True)
        assert (await request_channel(birch, 1)).waiting_for == ("alder",)


@pytest.mark.parametrize("is_started", [False, True])
@run_async
async def test_readmission_after_a_restore_revives_no_dropped_link(tmp_path, is_started):
    async with RestorableCooperative(tmp_path) as cooperative:
        await cooperative.start_pair()
        await cooperative.save_backup()
        for operator in ("alder", "birch"):
            await cooperative.stop_agent(operator)
        shutil.rmtree(tmp_path / "alder")
        await cooperative.client.revoke_member("alder")
        await cooperative.restart_after_loss("nothing")
        await cooperative.join_operator("alder", is_replacement=True)
        if is_started:
            await cooperative.restart_agent("alder")
        birch = await cooperative.restart_agent("birch")
        await wait_until(birch.read_assignment)
        result = await solve_channels(birch, "north", [1])
        assert (result.assignment, result.unbound) == ({"north": 1}, ("k1",))


@run_async
async def test_readmission_revives_no_state_that_a_revoked_key_committed(tmp_path):
    async with RestorableCooperative(tmp_path) as cooperative:
        await cooperative.start_pair()
        for operator in ("alder", "birch"):
            await cooperative.stop_agent(operator)
        await cooperative.client.revoke_member("birch")
        cedar = cooperative.provision("cedar")
        await (await cooperative.connect_host(cedar)).client.close()
        await cooperative.restart_after_loss("disk")
        alder, birch = [await cooperative.restart_agent(operator) for operator in ("alder", "birch")]
        await wait_for_solution([alder, birch])
        revision = (await solve_channels(birch, "north", [3])).revision
        await cooperative.stop_agent("birch")
        await cooperative.connect_host(cedar)
        await solve_channels(alder, "north", [3])
        await cooperative.join_operator("birch", is_replacement=True)
        birch = await cooperative.restart_agent("birch")
        result = await wait_until(lambda: birch.read_assignment(revision=revision))
        assert (result.status, result.in_force) == ("unsatisfiable", None)


@run_async
async def test_restore_keeps_a_removal_that_only_the_replaced_registry_knows(tmp_path):
    async with RestorableCooperative(tmp_path) as cooperative:
        await cooperative.start_pair()
        await cooperative.save_backup()
        await cooperative.stop_agent("birch")
        await cooperative.client.revoke_member("alder")
        await cooperative.stop_agent("alder")
        await cooperative.stop_replica()
        for _ in range(2):
            await cooperative.restore_registry()
        cooperative.directories[0].state_path.unlink()
        await cooperative.start_replica()
        assert await cooperative.get_member_states() == {"alder": "revoked", "birch": "offline"}
        result = await solve_channels(await cooperative.restart_agent("birch"), "north", [1])
        assert (result.unbound, result.unverified) == (("k1",), ())


def test_removal_in_a_later_epoch_starts_a_recovery():
    """Otherwise the next recovery would drop each state that the readmitted member commits meanwhile."""
    leader = Leader({}, 0.0, create_term_start())
    leader.set_removal("alder", Removal(1_000, is_current=False))
    leader.step(0.0)
    assert leader.epoch >= 1_000


@pytest.mark.parametrize("loss", ["registry", "disk"])
@run_async
async def test_revoked_key_has_no_session_once_any_copy_of_the_revocation_is_online(tmp_path, loss):
    async with RestorableCooperative(tmp_path) as cooperative:
        credentials, witness = map(cooperative.provision, ("alder", "birch"))
        await (await cooperative.connect_host(credentials)).client.close()
        await cooperative.client.revoke_member("alder")
        await (await cooperative.connect_host(witness)).client.close()
        await cooperative.restart_after_loss(loss)
        host = cooperative.start_host(credentials)
        await wait_until(lambda: host.messages or host.client.rejections)
        assert bool(host.messages) is (loss == "disk")
        await cooperative.connect_host(witness)
        await wait_until(lambda: host.client.get_state("alder")[0] == "revoked")
        assert not host.sessions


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


@pytest.mark.parametrize("is_started", [False, True])
@run_async
async def test_second_readmission_drops_no_link_of_a_lost_one(tmp_path, is_started):
    async with RestorableCooperative(tmp_path) as cooperative:
        _, birch = await cooperative.start_pair()
        await cooperative.save_backup()
        cedar = await lose_readmission(cooperative, birch, tmp_path)
        await (await cooperative.connect_host(cedar)).client.close()
        shutil.rmtree(tmp_path / "alder")
        await cooperative.join_operator("alder", is_replacement=True)
        if is_started:
            alder = await cooperative.restart_agent("alder")
            await wait_until(lambda: alder.get_status().state not in ("connecting", "recovering"))
        birch = await cooperative.restart_agent("birch")
        await wait_until(birch.read_assignment)
        assert (await request_channel(birch, 1)).waiting_for == ("alder",)
