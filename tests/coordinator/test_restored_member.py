"""A restored store beside a restored registry lists the members that only a replica's copy knows."""

import pytest

from chanmesh.agent.backup import create_backup, restore_backup
from chanmesh.agent.directory import OperatorDirectory
from chanmesh.coordinator.relay_service import RelayService
from chanmesh.model.band_plan import Band, BandPlan
from chanmesh.model.parsing import parse_document
from tests.coordinator.test_lost_membership import RestorableCooperative
from tests.coordinator.test_rollback import solve_channels
from tests.support.control_plane import wait_until
from tests.support.transport import run_async


async def start_member(cooperative, operator):
    await cooperative.join_operator(operator)
    service = await cooperative.restart_agent(operator)
    await service.replace_document(parse_document({"operator": operator, "cells": {"x": {"channels": [1]}}}))
    await solve_channels(service, "y", [2])


@pytest.mark.parametrize("has_failover", [False, True])
@run_async
async def test_restored_member_lists_an_offline_member_that_joined_after_both_backups(tmp_path, has_failover):
    async with RestorableCooperative(tmp_path) as cooperative:
        await start_member(cooperative, "alder")
        await cooperative.stop_agent("alder")
        directory = OperatorDirectory(tmp_path / "alder")
        create_backup(directory, tmp_path / "alder.backup")
        await cooperative.save_backup()
        await start_member(cooperative, "birch")
        await cooperative.stop_agent("birch")
        for operator in ("cedar", "dogwood"):
            await cooperative.join_operator(operator)
        restore_backup(tmp_path / "alder.backup", directory, is_forced=True)
        await cooperative.restart_after_loss("registry")
        alder = await cooperative.restart_agent("alder")
        await wait_until(alder.read_assignment)
        assert (await solve_channels(alder, "y", [3])).unverified == ("birch", "cedar", "dogwood")
        if has_failover:
            await cooperative.stop_replica()
            await cooperative.start_replica()
        for operator in ("birch", "cedar"):
            await cooperative.restart_agent(operator)
        await cooperative.client.revoke_member("dogwood")

        async def is_solved():
            return (await alder.read_assignment()).status == "solved"

        await wait_until(is_solved)


@pytest.mark.parametrize("is_relay_late", [False, True])
@run_async
async def test_restored_member_is_solved_beside_a_dedicated_relay(tmp_path, is_relay_late):
    async with RestorableCooperative(tmp_path) as cooperative:
        await start_member(cooperative, "alder")
        await cooperative.stop_agent("alder")
        await cooperative.join_operator("relay")
        directory = OperatorDirectory(tmp_path / "alder")
        create_backup(directory, tmp_path / "alder.backup")
        await cooperative.save_backup()
        restore_backup(tmp_path / "alder.backup", directory, is_forced=True)
        await cooperative.restart_after_loss("registry")
        if is_relay_late:
            alder = await cooperative.restart_agent("alder")
            assert (await wait_until(alder.read_assignment)).unverified == ("relay",)
        await cooperative.enter_async_context(RelayService(tmp_path / "relay", "127.0.0.1:0"))
        if not is_relay_late:
            alder = await cooperative.restart_agent("alder")

        async def is_solved():
            return (await alder.read_assignment()).status == "solved"

        await wait_until(is_solved)
        assert (await run_solve(cooperative, "nightly")).unanswered == ()


async def run_solve(cooperative, kind):
    receipt = await cooperative.client.request_solve(kind)

    async def find_epoch():
        history = (await cooperative.client.get_status()).history
        return next(
            (each for each in history if each.kind == kind and each.epoch > receipt.after_epoch), None
        )

    return await wait_until(find_epoch)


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
