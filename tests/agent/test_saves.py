"""What a save and the wait for its verdict cost, and the order of pipelined saves, on real hosts."""

import asyncio
import contextlib

import pytest

from chanmesh.agent import reads, writes
from chanmesh.agent.host import Host
from chanmesh.agent.store import StorageError, Store
from chanmesh.client import AgentClient
from chanmesh.errors import ChanmeshError, InputError, UndecidedError
from chanmesh.wire.control import Sync
from tests.support.hosts import create_patch, provision_operators, run_solved_pair
from tests.support.transport import run_async


@run_async
async def test_wait_that_follows_a_save_shares_its_sync(tmp_path, monkeypatch):
    monkeypatch.setattr("chanmesh.agent.runner.READ_DELAY_S", 60)
    async with run_solved_pair(tmp_path) as (host, _):
        service, syncs, send_control = host.services["a"], [], Host.send_control

        def record_sync(host, operator, message):
            if operator == "a" and isinstance(message, Sync):
                syncs.append(message)
            send_control(host, operator, message)

        monkeypatch.setattr(Host, "send_control", record_sync)
        revision = await service.patch_document(create_patch("south"))
        assert not syncs
        assert (await service.read_assignment(revision=revision)).revision == revision
        assert [sync.saved.number for sync in syncs] == [revision]


@run_async
async def test_save_without_a_wait_commits(tmp_path):
    async with run_solved_pair(tmp_path) as (host, _), asyncio.timeout(30):
        runner = host.runners["a"]
        revision = await host.services["a"].patch_document(create_patch("south"))
        while runner.core.in_force.revision < revision:
            await runner.wait_for_progress()


@run_async
async def test_saves_do_not_wake_the_waits_for_other_verdicts(tmp_path, monkeypatch):
    async with run_solved_pair(tmp_path) as (host, _):
        service, checks, find_verdict = host.services["a"], [], reads._find_verdict
        monkeypatch.setattr(reads, "_find_verdict", lambda *each: checks.append(each) or find_verdict(*each))
        last_revision = host.runners["a"].core.saved_revision + 5
        wait = asyncio.create_task(service.read_assignment(revision=last_revision))
        while not checks:
            await asyncio.sleep(0.01)
        for index in range(4):
            await service.patch_document(create_patch(f"cell{index}"))
        assert len(checks) == 1
        await service.patch_document(create_patch("last"))
        assert (await wait).revision == last_revision


@contextlib.asynccontextmanager
async def connect_client(path):
    async with Host(provision_operators(path)) as host:
        url = f"http://{host.endpoints.api_address}"
        async with AgentClient(url, "a", host.services["a"].token) as client:
            await host.runners["a"].wait_for_core()
            yield host, client


def send_patch(client, index):
    patch, follows = {"cells": {"x": {"channels": [index]}}}, f"key{index - 1}" if index > 1 else None
    return client.patch_document(patch, idempotency_key=f"key{index}", follows=follows)


@run_async
async def test_pipelined_patches_are_saved_in_order_although_they_arrive_in_reverse(tmp_path, monkeypatch):
    monkeypatch.setattr(writes, "PREDECESSOR_TIMEOUT_S", 60)
    async with connect_client(tmp_path) as (_, client):
        for _ in ("write", "repeat"):
            revisions = await asyncio.gather(*(send_patch(client, index) for index in range(20, 0, -1)))
            assert revisions == list(range(20, 0, -1))
        revision, document = await client.get_document()
        assert (revision, document.cells["x"].channels) == (20, (20,))


@run_async
async def test_patch_is_not_saved_without_its_predecessor(tmp_path, monkeypatch):
    monkeypatch.setattr(writes, "PREDECESSOR_TIMEOUT_S", 0.01)
    async with connect_client(tmp_path) as (_, client):
        with pytest.raises(InputError):
            await client.patch_document({"cells": 1}, idempotency_key="key1")
        with pytest.raises(UndecidedError, match="'key1' is saved; nothing was saved"):
            await send_patch(client, 2)
        with pytest.raises(InputError, match="follows is ''"):
            await client.patch_document({}, follows="")
        assert [await send_patch(client, index) for index in (1, 2)] == [1, 2]


@run_async
async def test_patch_is_not_saved_after_a_failed_commit_has_lost_its_predecessor(tmp_path, monkeypatch):
    monkeypatch.setattr(writes, "PREDECESSOR_TIMEOUT_S", 0.5)
    async with connect_client(tmp_path) as (host, client):
        commit = Store.commit

        def fail_first_save(store):
            if store.scan("idempotency/"):
                store.discard_staged_writes()
                raise StorageError("the disk is full")
            commit(store)

        with monkeypatch.context() as patcher:
            patcher.setattr(Store, "commit", fail_first_save)
            sends = (send_patch(client, index) for index in (2, 1))
            errors = await asyncio.gather(*sends, return_exceptions=True)
        assert all(isinstance(error, ChanmeshError) for error in errors)
        await host.runners["a"].wait_for_core()
        with pytest.raises(UndecidedError, match="'key1' is saved"):
            await send_patch(client, 2)
        assert (await client.get_document())[0] == 0
