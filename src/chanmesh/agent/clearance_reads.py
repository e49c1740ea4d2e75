"""Reads the states of one agent's cells."""

import asyncio
import contextlib

from chanmesh.agent.runner import AgentRunner
from chanmesh.model.clearance import ClearanceStatus

SETTLE_TIMEOUT_S = 1.0
LINK_CHECK_TIMEOUT_S = 5.0
"""Clearance ends the check after half of this, unless the disk delays its steps."""


async def check_links(runner: AgentRunner) -> None:
    """Wait until the cells that a person may start have current links, or name a silent neighbour."""
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(LINK_CHECK_TIMEOUT_S):
            while runner.get_clearance().is_checking_links():
                await runner.wait_for_progress()


async def read_cells(runner: AgentRunner) -> ClearanceStatus:
    """Return the states once the neighbours have answered the first requests and probes, or after 1 s."""
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(SETTLE_TIMEOUT_S):
            while runner.get_clearance().is_settling():
                await runner.wait_for_progress()
    await check_links(runner)
    status = runner.get_clearance().get_status()
    await runner.wait_for_durable_epoch(status.epoch)  # Otherwise a crash could forget a claimed target.
    return status
