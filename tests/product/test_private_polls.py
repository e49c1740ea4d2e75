"""The coordinator sees each poll of `watch`, so the polls must not depend on a private cell."""

import asyncio
from types import SimpleNamespace

from msgspec.structs import replace

from chanmesh.cli.operator import watch_feed
from chanmesh.client import SHORT_POLL_TIMEOUT_S
from chanmesh.model.band_plan import Band, BandPlan

STATUS_COUNT = 10


class PlanClient:
    """The first long poll ends with the epoch of a band plan. Later ones wait until they are cancelled."""

    def __init__(self, status, result, result_after_plan):
        self._status, self._result, self._result_after_plan = status, result, result_after_plan
        self.polls, self.status_count = [], 0

    async def get_status(self):
        self.status_count += 1
        return self._status

    async def get_assignment(self, after, timeout_s):
        self.polls.append((after, timeout_s))
        if timeout_s > SHORT_POLL_TIMEOUT_S and self._status.band_plan is None:
            self._status = replace(self._status, band_plan=BandPlan(1, (Band(2, 9),)))
            self._result = replace(self._result_after_plan, epoch=self._result.epoch + 1)
        elif timeout_s > SHORT_POLL_TIMEOUT_S:
            await asyncio.Event().wait()
        return self._result


def list_polls(client, monkeypatch):
    clock, sleep = SimpleNamespace(now=1.0), asyncio.sleep

    async def advance_clock(duration_s):
        for _ in range(10):  # A poll that needs no time ends first.
            await sleep(0)
        clock.now += duration_s

    async def read_feed():
        async for _ in watch_feed.Feed(client, 0).iterate_observations():
            pass

    async def run_feed():
        task = asyncio.create_task(read_feed())
        while client.status_count < STATUS_COUNT and not task.done():
            await sleep(0)
        assert task.cancel()

    with monkeypatch.context() as patches:
        patches.setattr(watch_feed, "time", SimpleNamespace(monotonic=lambda: clock.now, time=lambda: 0.0))
        patches.setattr(watch_feed, "asyncio", SimpleNamespace(**{**vars(asyncio), "sleep": advance_clock}))
        asyncio.run(run_feed())
    return client.polls


def test_polls_of_watch_do_not_depend_on_a_private_change(live, monkeypatch):
    alder = live.add_operator("alder", cells={"private": {"channels": [1, 2], "current": 1}})
    status, result = alder.call_client(lambda client: client.get_status()), alder.get_result()
    unchanged, changed = (
        list_polls(PlanClient(status, result, each), monkeypatch)
        for each in (result, replace(result, assignment={"private": 2}))
    )
    assert len(unchanged) > 2 and changed == unchanged
