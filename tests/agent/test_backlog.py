"""An inbox that never empties postpones an agent's searches, but not for ever."""

import asyncio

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
