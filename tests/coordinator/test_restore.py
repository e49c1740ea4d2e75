"""What members and the cooperative see after `cooperative restore`."""

import pytest

from chanmesh.agent import backup as agent_backup
from chanmesh.agent.directory import OperatorDirectory
from chanmesh.coordinator.backup import read_backup, restore_backup
from chanmesh.coordinator.relay_service import RelayService
from chanmesh.core.leader.rows import CORE_PREFIX
from chanmesh.errors import ConflictError, InputError, UndecidedError
from chanmesh.model.band_plan import Band, BandPlan
from chanmesh.model.parsing import parse_document
from chanmesh.net import pki
from tests.support.control_plane import Cooperative, wait_for_solution, wait_until
from tests.support.coordinator import (
    PAIRS,
    RestorableCooperative,
    confirm_document,
    run_solve,
    solve_channels,
    wait_until_frozen,
)
from tests.support.transport import run_async


@run_async
async def test_restore_of_an_old_backup_keeps_later_changes_and_revocations(tmp_path, etcd):
    async with Cooperative(tmp_path, 1, etcd) as cooperative:
        services = [await cooperative.start_agent(*pair) for pair in (("alder", "birch"), ("birch", "alder"))]
        epoch, _ = await wait_for_solution(services)
        await cooperative.client.invite_operators(["cedar"])
        path = tmp_path / "backup"
        path.write_bytes(await cooperative.client.download_backup())
        backup = read_backup(path, cooperative.authority)
        with pytest.raises(InputError, match="another cooperative"):
            read_backup(path, pki.Authority.create())
        path.write_bytes(path.read_bytes()[:-1])
        with pytest.raises(InputError, match="not a complete"):
            read_backup(path, cooperative.authority)

        await services[0].patch_document({"cells": {"north": {"channels": [9]}}}, None, None)
        epoch, channels = await wait_for_solution(services, after=epoch)
        await cooperative.client.revoke_member("dogwood", is_forced=True)
        registry = cooperative.open_registry()
        cooperative.push_async_callback(registry.close)
        with pytest.raises(ConflictError, match="stop every replica"):
            await restore_backup(backup, registry)
        await cooperative.stop_replica()
        await restore_backup(backup, registry)
        await cooperative.start_replica()
        assert (await wait_for_solution(services, after=epoch))[1] == channels
        states = await cooperative.get_member_states()
        assert states == {"alder": "online", "birch": "online", "dogwood": "revoked"}


@run_async
async def test_restore_replaces_a_registry_whose_core_is_damaged(tmp_path):
    async with RestorableCooperative(tmp_path) as cooperative:
        services = await cooperative.start_pair()
        await cooperative.save_backup()
        await cooperative.stop_replica()
        registry = cooperative.open_registry()
        await registry.commit({f"{CORE_PREFIX}member/alder": b"damaged"})
        await registry.close()
        await cooperative.restore_registry()
        await cooperative.start_replica()
        assert (await wait_for_solution(services))[1] == [1, 2]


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
async def test_member_without_a_document_is_available_after_a_restore(tmp_path):
    async with RestorableCooperative(tmp_path) as cooperative:
        birch = await cooperative.start_new_agent("birch")
        await wait_until(lambda: birch.is_ready)
        await cooperative.save_backup()
        await cooperative.stop_agent("birch")
        await cooperative.restart_after_loss("nothing")
        birch = await cooperative.restart_agent("birch")
        await wait_until(lambda: birch.is_ready)
        await birch.read_assignment()
        assert (await cooperative.client.get_status()).unavailable == ()


async def start_member(cooperative, operator):
    await cooperative.join_operator(operator)
    service = await cooperative.restart_agent(operator)
    await service.replace_document(parse_document({"operator": operator, "cells": {"x": {"channels": [1]}}}))
    await solve_channels(service, "y", [2])


@pytest.mark.parametrize("has_restart", [False, True])
@run_async
async def test_restored_member_gives_no_result_until_its_document_is_confirmed(tmp_path, has_restart):
    async with RestorableCooperative(tmp_path) as cooperative:
        await start_member(cooperative, "alder")
        await cooperative.stop_agent("alder")
        directory = OperatorDirectory(tmp_path / "alder")
        agent_backup.create_backup(directory, tmp_path / "alder.backup")
        await cooperative.save_backup()
        await start_member(cooperative, "birch")
        await cooperative.stop_agent("birch")
        agent_backup.restore_backup(tmp_path / "alder.backup", directory, is_forced=True)
        await cooperative.restart_after_loss("registry")
        alder = await cooperative.restart_agent("alder")
        await wait_until_frozen(alder)
        if has_restart:
            await cooperative.restart_cold()
        with pytest.raises(UndecidedError):
            await alder.read_assignment(timeout_s=1)
        assert "alder" in (await cooperative.client.get_status()).unreported
        document = parse_document({"operator": "alder", "cells": {"x": {"channels": [1]}}})
        revision = await confirm_document(alder, document)
        assert (await wait_until(lambda: alder.read_assignment(revision=revision))).status == "solved"


@run_async
async def test_nightly_run_after_a_restore_awaits_no_dedicated_relay(tmp_path):
    async with RestorableCooperative(tmp_path) as cooperative:
        await start_member(cooperative, "alder")
        await cooperative.join_operator("relay")
        await cooperative.client.change_settings({"relays": ["relay"]})
        await cooperative.save_backup()
        await cooperative.restart_after_loss("registry")
        await cooperative.enter_async_context(RelayService(tmp_path / "relay", "127.0.0.1:0"))
        assert (await run_solve(cooperative, "nightly")).unanswered == ()
        assert (await cooperative.client.get_status()).unreported == ()


@run_async
async def test_status_and_runs_name_an_offline_member_that_joined_after_the_backup(tmp_path):
    async with RestorableCooperative(tmp_path) as cooperative:
        await start_member(cooperative, "alder")
        await cooperative.save_backup()
        await start_member(cooperative, "birch")
        for operator in ("alder", "birch"):
            await cooperative.stop_agent(operator)
        await cooperative.restart_after_loss("registry")
        await cooperative.client.publish_band_plan(BandPlan(12_500, (Band(1, 5),)), is_confirmed=True)
        await wait_until((await cooperative.restart_agent("alder")).read_assignment)
        for kind in ("nightly", "cold"):
            assert (await run_solve(cooperative, kind)).unanswered == ("birch",)
        status = await cooperative.client.get_status()
        assert (status.offline, status.online_count, status.member_count) == (("birch",), 1, 2)
        assert status.conditions == {"old_band_plan": ("birch",)}
        assert [each.condition for each in await cooperative.client.list_members()] == [None, "old_band_plan"]
