"""An agent learns why the coordinator refuses it, and a replaced key confirms no lock."""

import asyncio

import pytest

from chanmesh.agent.host import Host, HostSettings
from chanmesh.control_client.enrolment import join_cooperative
from chanmesh.control_client.replica_dialler import ReplicaDialler
from chanmesh.coordinator.replica.router import Router
from chanmesh.errors import UndecidedError
from chanmesh.model.parsing import parse_document
from chanmesh.net import pki
from tests.support.control_plane import create_token, wait_for_solution, wait_until
from tests.support.coordinator import RestorableCooperative
from tests.support.transport import run_async


async def wait_for_refusal(client):
    await wait_until(lambda: "alder" in client.rejections)
    return client.get_state("alder")[0]


@pytest.mark.parametrize("is_replaced", [False, True])
@run_async
async def test_reason_does_not_depend_on_the_directory(tmp_path, monkeypatch, is_replaced):
    async with RestorableCooperative(tmp_path) as cooperative:
        await cooperative.join_operator("alder")
        credentials = pki.Credentials.load(tmp_path / "alder")
        if is_replaced:
            await join_cooperative(
                await create_token(cooperative, "alder", is_replacement=True), tmp_path / "new"
            )
            monkeypatch.setattr(Router, "_update_directory", lambda *_: {})
            await cooperative.restart_after_loss("nothing")
        else:
            host = await cooperative.connect_host(credentials)
            await host.client.close()
            monkeypatch.setattr(Router, "_update_directory", lambda *_: {})
            await cooperative.client.revoke_member("alder", is_forced=True)
        client = cooperative.start_host(credentials).client
        assert await wait_for_refusal(client) == ("replaced" if is_replaced else "revoked")


@pytest.mark.parametrize("has_channels", [False, True])
@run_async
async def test_key_from_before_a_readmission_is_told_of_its_revocation(tmp_path, has_channels):
    async with RestorableCooperative(tmp_path) as cooperative:
        await cooperative.join_operator("alder")
        credentials = pki.Credentials.load(tmp_path / "alder")
        await cooperative.client.revoke_member("alder", is_forced=True)
        await join_cooperative(
            await create_token(cooperative, "alder", is_replacement=True), tmp_path / "new"
        )
        if has_channels:
            host = await cooperative.enter_async_context(Host(HostSettings(tmp_path / "new")))
            document = parse_document({"operator": "alder", "cells": {"north": {"channels": [1]}}})
            await host.services["alder"].replace_document(document)
            await wait_for_solution(host.services.values())
        client = cooperative.start_host(credentials).client
        assert await wait_for_refusal(client) == "revoked"


def get_epoch_without_core(host, operator, get_applied_epoch=Host.get_applied_epoch):
    """Answer as during the restarts that a failing store causes."""
    runner = host.runners[operator]
    core, runner.core = runner.core, None
    try:
        return get_applied_epoch(host, operator)
    finally:
        runner.core = core


@pytest.mark.parametrize("has_core", [True, False])
@run_async
async def test_key_from_after_a_readmission_is_told_of_its_replacement(tmp_path, monkeypatch, has_core):
    async with RestorableCooperative(tmp_path) as cooperative:
        await join_cooperative(await create_token(cooperative, "alder"), tmp_path / "first")
        await cooperative.client.revoke_member("alder", is_forced=True)
        await cooperative.join_operator("alder", is_replacement=True)
        alder = await cooperative.restart_agent("alder")
        await alder.replace_document(
            parse_document({"operator": "alder", "cells": {"north": {"channels": [1]}}})
        )
        await wait_for_solution([alder])
        if not has_core:
            monkeypatch.setattr(Host, "get_applied_epoch", get_epoch_without_core)
        await join_cooperative(
            await create_token(cooperative, "alder", is_replacement=True), tmp_path / "new"
        )
        await wait_until(lambda: alder.get_status().state == "revoked")
        assert alder.get_status().connectivity.coordinator == "replaced"


async def replace_key(cooperative, client):
    token = await create_token(cooperative, "alder", is_replacement=True)
    await join_cooperative(token, cooperative.path / "new")
    await wait_until(lambda: client.get_state("alder")[0] == "replaced")


@run_async
async def test_readmitted_key_without_a_store_is_told_of_its_replacement(tmp_path):
    async with RestorableCooperative(tmp_path) as cooperative:
        await join_cooperative(await create_token(cooperative, "alder"), tmp_path / "first")
        await cooperative.client.revoke_member("alder", is_forced=True)
        await cooperative.join_operator("alder", is_replacement=True)
        host = await cooperative.connect_host(pki.Credentials.load(tmp_path / "alder"))
        await wait_until(lambda: host.client.revocations.get_removal("alder").has_valid_key)
        await join_cooperative(
            await create_token(cooperative, "alder", is_replacement=True), tmp_path / "new"
        )
        assert await wait_for_refusal(host.client) == "replaced"


@pytest.mark.parametrize("operators", [["alder"], ["birch", "alder"]])
@run_async
async def test_replaced_key_is_told_of_a_later_revocation(tmp_path, operators):
    async with RestorableCooperative(tmp_path) as cooperative:
        for operator in operators:
            await cooperative.join_operator(operator)
        host = await cooperative.connect_host(*(pki.Credentials.load(tmp_path / name) for name in operators))
        await replace_key(cooperative, host.client)
        await cooperative.client.revoke_member("alder", is_forced=True)
        await wait_until(lambda: host.client.get_state("alder")[0] != "replaced", timeout_s=30)
        assert host.client.get_state("alder")[0] == "revoked"


@run_async
async def test_replaced_key_uses_no_session_of_a_registry_that_has_lost_the_replacement(tmp_path):
    async with RestorableCooperative(tmp_path) as cooperative:
        await cooperative.join_operator("alder")
        host = await cooperative.connect_host(pki.Credentials.load(tmp_path / "alder"))
        await replace_key(cooperative, host.client)
        await cooperative.restart_after_loss("disk")
        message_count = len(host.messages)
        await wait_until(cooperative.client.list_members)
        await wait_until(lambda: host.client.rejections or host.sessions)
        assert not host.sessions and len(host.messages) == message_count
        assert host.client.get_state("alder")[0] == "replaced"


@run_async
async def test_new_key_does_not_inherit_the_refusal_of_a_dial_in_progress(tmp_path, monkeypatch):
    connect, is_released = ReplicaDialler.connect_next_replica, asyncio.Event()

    async def connect_slowly(dialler):
        connection = await connect(dialler)
        try:
            await is_released.wait()
        except asyncio.CancelledError:
            connection.close()
            raise
        return connection

    async with RestorableCooperative(tmp_path) as cooperative:
        await cooperative.join_operator("alder")
        old = pki.Credentials.load(tmp_path / "alder")
        monkeypatch.setattr(ReplicaDialler, "connect_next_replica", connect_slowly)
        host = cooperative.start_host(old)
        await cooperative.join_operator("alder", is_replacement=True)
        await wait_until(lambda: host.client.files.credentials["alder"] is not old)
        is_released.set()
        await wait_until(lambda: host.sessions, timeout_s=20)


async def replace_key_of_running_agent(cooperative, tmp_path):
    """Return the agent with the earlier key, and the channel of its cell."""
    await cooperative.join_operator("alder")
    alder = await cooperative.restart_agent("alder")
    document = parse_document({"operator": "alder", "cells": {"north": {"channels": [1, 2]}}})
    await alder.replace_document(document)
    _, (channel,) = await wait_for_solution([alder])
    token = await create_token(cooperative, "alder", is_replacement=True)
    await join_cooperative(token, tmp_path / "new")
    await wait_until(lambda: alder.get_status().connectivity.coordinator == "replaced")
    return alder, channel


@run_async
async def test_agent_with_a_replaced_key_confirms_no_lock(tmp_path):
    async with RestorableCooperative(tmp_path) as cooperative:
        alder, channel = await replace_key_of_running_agent(cooperative, tmp_path)
        assert await alder.patch_document({"cells": {"south": {"channels": [3]}}}) == 2
        assert not alder.get_status().has_unconfirmed_lock
        with pytest.raises(UndecidedError, match="revision 3 is saved"):
            await alder.patch_document({"cells": {"north": {"locked": channel}}})
        assert alder.get_status().has_unconfirmed_lock


@run_async
async def test_restarted_agent_with_a_replaced_key_confirms_no_lock(tmp_path):
    async with RestorableCooperative(tmp_path) as cooperative:
        alder, channel = await replace_key_of_running_agent(cooperative, tmp_path)
        await cooperative.stop_replica()
        await cooperative.stop_agent("alder")
        alder = await cooperative.restart_agent("alder")
        await alder._runner.wait_for_core()
        with pytest.raises(UndecidedError, match="revision 2 is saved"):
            await alder.patch_document({"cells": {"north": {"locked": channel}}})
