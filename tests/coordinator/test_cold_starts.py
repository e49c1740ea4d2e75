"""After a start without continuity, no cell moves onto the channel of a member that has not reported."""

import asyncio
import shutil

import pytest

from chanmesh.control_client.enrolment import join_cooperative
from chanmesh.coordinator.api.metrics import render_metrics
from chanmesh.coordinator.registry.etcd import EtcdRegistry
from chanmesh.errors import ConflictError
from chanmesh.model.parsing import parse_document
from chanmesh.net import pki
from tests.support.control_plane import Cooperative, create_token, wait_for_solution, wait_until
from tests.support.coordinator import (
    PAIRS,
    RestorableCooperative,
    confirm_document,
    request_channel,
    shift_clock,
    solve_channels,
    wait_for_result,
)
from tests.support.transport import run_async


def copy_changed_files(source, target):
    """Like an incremental restore, which skips the files whose content is equal."""
    for path in source.iterdir():
        if path.read_bytes() != (target / path.name).read_bytes():
            shutil.copy2(path, target / path.name)


@pytest.mark.parametrize("is_incremental", [False, True])
@run_async
async def test_old_directory_takes_no_channel_from_an_offline_member(tmp_path, is_incremental):
    async with Cooperative(tmp_path) as cooperative:
        alder, birch = [await cooperative.start_agent(*pair) for pair in PAIRS]
        await wait_for_solution([alder, birch])
        await cooperative.stop_agent("birch")
        await cooperative.copy_disk()
        await cooperative.client.confirm_registry()
        await solve_channels(alder, "north", [9])
        await cooperative.stop_agent("alder")
        if is_incremental:
            await cooperative.stop_replica()
            copy_changed_files(tmp_path / "disk-copy", cooperative.directories[0].path)
            await cooperative.start_replica()
        else:
            await cooperative.restore_disk()

        birch = await cooperative.restart_agent("birch")
        await birch.patch_document({"cells": {"north": {"channels": [9]}}})
        await wait_until(
            lambda: birch.get_status().state == "blocked" or birch.get_status().solved_revision > 1
        )
        assert birch.get_status().waiting_for == ("alder",)
        alder = await cooperative.restart_agent("alder")
        assert (await wait_until(lambda: birch.read_assignment(revision=2))).status == "unsatisfiable"
        assert (await alder.read_assignment()).assignment == {"north": 9}


@run_async
async def test_restart_with_every_member_online_lists_nobody_and_keeps_invitations(tmp_path):
    async with RestorableCooperative(tmp_path) as cooperative:
        services, token = await cooperative.start_pair(), await create_token(cooperative, "cedar")
        for _ in range(2):
            assert (await cooperative.restart_cold()).registry == "unconfirmed"
            for service in services:
                assert (await wait_until(service.read_assignment)).status == "solved"
            counters = cooperative.replicas[0].leadership.get_core_counters()
            assert not counters["new_history_count"] and not counters["differing_link_count"]
            assert (await cooperative.client.get_status()).unreported == ()
        await join_cooperative(token, tmp_path / "cedar")


@pytest.mark.parametrize("remedy", ["return", "confirmation"])
@run_async
async def test_offline_neighbour_is_listed_and_pins_the_link_after_a_restart(tmp_path, remedy):
    async with RestorableCooperative(tmp_path) as cooperative:
        alder, _ = await cooperative.start_pair()
        await cooperative.stop_agent("birch")
        await cooperative.restart_cold()
        await wait_for_result(alder, "incomplete", ("birch",))
        assert (await cooperative.client.get_status()).unreported == ("birch",)
        assert b"unreported_names 1" in await render_metrics(cooperative.replicas[0])
        assert (await request_channel(alder, 3)).waiting_for == ("birch",)
        if remedy == "return":
            await cooperative.restart_agent("birch")
        else:
            await cooperative.client.confirm_registry()
        assert (await wait_for_result(alder, "solved")).assignment == {"north": 3}
        assert (await cooperative.client.get_status()).unreported == ()


@pytest.mark.parametrize("witness", ["restore", "replica", "member"])
@run_async
async def test_confirmation_is_refused_once_a_lost_epoch_is_known(tmp_path, witness):
    async with RestorableCooperative(tmp_path) as cooperative:
        alder, _ = await cooperative.start_pair()
        await cooperative.stop_agent("birch")
        if witness == "restore":
            await cooperative.save_backup()
        await cooperative.restart_after_loss(
            {"restore": "nothing", "replica": "registry"}.get(witness, "disk")
        )
        await wait_for_result(alder, "incomplete", ("birch",))
        with pytest.raises(ConflictError, match="lost epochs"):
            await cooperative.client.confirm_registry()

        # A confirmation of a later restart does not cover the earlier loss.
        assert (await cooperative.restart_cold()).registry == "unconfirmed"
        await cooperative.client.confirm_registry()
        await wait_for_result(alder, "incomplete", ("birch",))
        assert (await cooperative.client.get_status()).unreported == ("birch",)


@pytest.mark.parametrize("origin", ["init", "add-replica", "copy"])
@run_async
async def test_only_the_original_directory_starts_confirmed(tmp_path, monkeypatch, origin):
    """A copy equals the offline copy from which a cooperative restarts after it has lost its disk."""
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
        alder = await cooperative.start_new_agent("alder")
        cells = {"north": {"channels": [1], "shared_with": ["cedar"]}}
        await alder.replace_document(parse_document({"operator": "alder", "cells": cells}))
        result = await wait_until(lambda: alder.read_assignment(revision=1))
        assert result.status == ("solved" if origin == "init" else "incomplete")
        await cooperative.client.confirm_registry()
        await wait_for_result(alder, "solved")


@run_async
async def test_replacement_beside_the_offline_copy_of_the_directory_waits_for_an_offline_neighbour(
    tmp_path, monkeypatch
):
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
        await confirm_document(alder, parse_document({"operator": "alder", "cells": cells}))
        await wait_until(lambda: alder.get_status().state == "blocked")
        assert (alder.get_status().waiting_for, alder.get_status().solved_revision) == (("birch",), 0)


@pytest.mark.parametrize("fault", ["none", "older_copy", "lost_file"])
@run_async
async def test_registry_rollback_is_detected_before_any_member_connects(tmp_path, fault):
    async with Cooperative(tmp_path) as cooperative:
        path = cooperative.directories[0].registry_path
        pairs = (("alder", "birch"), ("birch", "alder"))
        services = [await cooperative.start_agent(*pair) for pair in pairs]
        epoch, _ = await wait_for_solution(services)
        await cooperative.stop_replica()
        older_content = path.read_bytes()
        await cooperative.start_replica()
        await services[0].patch_document({"cells": {"north": {"channels": [9]}}}, None, None)
        await wait_for_solution(services, after=epoch)
        epoch = (await cooperative.client.get_status()).epoch
        await cooperative.stop_replica()
        for operator, _ in pairs:
            await cooperative.stop_agent(operator)
        if fault == "older_copy":
            path.write_bytes(older_content)
        elif fault == "lost_file":
            path.unlink()
        for _ in range(2):
            await cooperative.start_replica()
            status = await cooperative.client.get_status()
            assert status.epoch > epoch and status.verdict == ("solved" if fault == "none" else None)
            await cooperative.stop_replica()


@run_async
async def test_replica_that_never_led_notices_an_empty_registry(tmp_path, etcd, monkeypatch):
    async with Cooperative(tmp_path, 2, etcd) as cooperative:
        leader = await cooperative.find_leader()
        services = [await cooperative.start_agent(*pair) for pair in (("alder", "birch"), ("birch", "alder"))]
        epoch, _ = await wait_for_solution(services)
        await wait_until(lambda: cooperative.replicas[1 - leader].state.epoch >= epoch)
        for operator in ("alder", "birch"):
            await cooperative.stop_agent(operator)
        for index in (1 - leader, leader):
            await cooperative.stop_replica(index)
        empty = EtcdRegistry(etcd.urls, etcd.tls_directory, f"{tmp_path}-empty/")
        monkeypatch.setattr(cooperative, "open_registry", lambda index: empty)
        await cooperative.start_replica(1 - leader)
        status = await wait_until(cooperative.client.get_status)
        assert status.epoch > epoch and status.registry == "behind"


@run_async
async def test_follower_shows_a_new_leader_that_its_registry_is_empty(tmp_path, etcd, monkeypatch):
    async with RestorableCooperative(tmp_path, 2, etcd) as cooperative:
        await cooperative.start_pair()
        epoch = (await cooperative.client.get_status()).epoch
        await wait_until(lambda: cooperative.replicas[1].state.epoch >= epoch)
        for operator, _ in PAIRS:
            await cooperative.stop_agent(operator)
        await cooperative.stop_replica(1)
        arguments = (etcd.urls, etcd.tls_directory, f"{tmp_path}-empty/")
        monkeypatch.setattr(cooperative, "open_registry", lambda _: EtcdRegistry(*arguments))
        await cooperative.restart_after_loss("disk")
        assert (await wait_until(cooperative.client.get_status)).registry == "unconfirmed"
        await cooperative.start_replica(1)
        assert (await wait_until(cooperative.clients[1].get_status)).registry == "behind"
