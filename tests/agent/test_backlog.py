"""An inbox that never empties postpones an agent's searches, but not for ever."""

import asyncio

from chanmesh.agent import runner as runner_module
from chanmesh.search.engine import SearchEngine
from chanmesh.search.interface import SearchOutput
from tests.support.hosts import create_patch, run_solved_pair
from tests.support.transport import run_async

SLICE_COUNT = 20


@run_async
async def test_backlog_that_never_ends_postpones_the_search_but_not_for_ever(tmp_path, monkeypatch):
    async with run_solved_pair(tmp_path) as (host, _):
        runner, service = host.runners["a"], host.services["a"]
        drain_inbox, step_core, step_search = runner._drain_inbox, runner.core.step, SearchEngine.step
        backlog_flags, slice_times = [], []

        def drain_and_refill(core):
            drain_inbox(core)
            runner.receive_peer("b", b"")

        def record_backlog(now, has_backlog):
            backlog_flags.append(has_backlog and 0 < len(slice_times) < SLICE_COUNT)
            return step_core(now, has_backlog)

        def run_slice(engine, now):
            slice_times.append(now)
            return SearchOutput(wake_at=now) if len(slice_times) < SLICE_COUNT else step_search(engine, now)

        with monkeypatch.context() as patch:
            patch.setattr("chanmesh.core.agent.attempt.table.YOUNG_AGE_S", 0.0)
            patch.setattr(runner, "_drain_inbox", drain_and_refill)
            patch.setattr(runner.core, "step", record_backlog)
            patch.setattr(SearchEngine, "step", run_slice)
            revision = await service.patch_document(create_patch("south"))
            result = await asyncio.wait_for(service.read_assignment(revision=revision), 30)
        assert result.status == "solved" and any(backlog_flags)


@run_async
async def test_flooded_inbox_leaves_a_co_hosted_agent_its_share_of_the_total(tmp_path, monkeypatch):
    monkeypatch.setattr(runner_module, "MAX_TOTAL_INBOX_BYTES", 100_000)
    async with run_solved_pair(tmp_path) as (host, _):
        flooded, other = host.runners["a"], host.runners["b"]
        for runner in (flooded, other):
            for _ in range(10_000):
                runner.receive_peer("c", bytes(50))
        assert [len(flooded.inbox), len(other.inbox)] == [400, runner_module.URGENT_MESSAGE_COUNT]
        while flooded.inbox or other.inbox:
            await asyncio.sleep(0.01)
        assert host._runtime.inbox_total.byte_count == 0
