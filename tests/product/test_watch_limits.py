"""Limits of `watch --exec`, with a scripted agent and hook. docs/known-issues.md lists them."""

import asyncio
from unittest.mock import AsyncMock

import pytest

from chanmesh.cli.operator import watch_hook
from chanmesh.cli.operator.watch_connection import AgentConnection
from chanmesh.cli.operator.watch_hook import HookDriver, HookOptions
from chanmesh.cli.operator.watch_state import StateFile, WatchState
from chanmesh.model.clearance import CellStatus, Run
from chanmesh.model.instructions import InstructionRequest, Instructions, RadioStatus
from tests.support.transport import run_async

STEP_COUNT = 100
"""The iterations of the event loop after which the driver only waits."""
CHANNELS = {"slow": 1, "other": 2}


async def list_events(monkeypatch, state, cleared_cells, is_per_cell=False, stale_after_s=None):
    """Return the events of a hook that never exits. The agent issues a run for each of `cleared_cells`."""
    events, cleared = [], list(enumerate(cleared_cells, 1))
    cells = {name: CellStatus("retune_due", channel, None, False) for name, channel in CHANNELS.items()}

    async def run_command(command, event, *_):
        events.append(event)
        await asyncio.Event().wait()

    async def request_instructions(request, timeout_s):
        if request.is_paused or not cleared:
            await asyncio.Event().wait()
        sequence, name = cleared.pop(0)
        run = Run(sequence, {name: (None, CHANNELS[name])}, ((name,),), 1)
        return Instructions(RadioStatus("per_cell", 1, sequence, cells, "UTC"), str(sequence), run)

    monkeypatch.setattr(watch_hook, "run_command", run_command)
    monkeypatch.setattr(watch_hook, "FIRST_REPLY_TIMEOUT_S", 0.0)
    client = AsyncMock()
    client.radios.request_instructions = request_instructions
    options = HookOptions("hook", True, is_per_cell, stale_after_s, None, None, 60.0)
    driver = HookDriver(AgentConnection(client, InstructionRequest()), StateFile(state, None), options)
    driver.on_observation(None, None, None)
    task = asyncio.create_task(driver.drive_command())
    for _ in range(STEP_COUNT):
        await asyncio.sleep(0)
    if task.done() or not events:
        pytest.fail(f"the driver has ended, or has run no hook: {task!r}")
    task.cancel()
    return events


ONE_HOOK = pytest.mark.xfail(strict=True, raises=AssertionError, reason="one hook runs at a time")


@pytest.mark.parametrize("is_per_cell", [True, pytest.param(False, marks=ONE_HOOK)])
@run_async
async def test_slow_hook_delays_no_other_cell(monkeypatch, is_per_cell):
    events = await list_events(monkeypatch, WatchState("alder", 0, {}), CHANNELS, is_per_cell)
    assert [list(event["changes"]) for event in events] == [["slow"], ["other"]]


@run_async
async def test_stale_event_without_an_agent_moves_no_cell(monkeypatch):
    """The state file may be outdated, and only the agent knows which channels are still reserved."""
    state = WatchState("alder", 1, CHANNELS, confirmed_at=1.0)
    (event,) = await list_events(monkeypatch, state, (), stale_after_s=600)
    assert (event["status"], event["is_stale"], event["changes"]) == ("unconfirmed", True, {})
