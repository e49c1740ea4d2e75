"""What a save and the wait for its verdict cost, on real hosts."""

import asyncio

from chanmesh.agent import reads
from chanmesh.agent.host import Host
from chanmesh.wire.control import Sync
from tests.support.hosts import create_patch, run_solved_pair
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
