"""The polls of `watch --exec`, which also carry its outcomes. They are repeated through any outage."""

import asyncio
import contextlib
import hashlib
import secrets
import socket
import time
from collections.abc import Iterable
from pathlib import Path

from msgspec.structs import replace

from chanmesh.client import (
    POLL_TIMEOUT_S,
    RETRY_INTERVAL_S,
    TRANSIENT_ERRORS,
    AgentClient,
    AgentUnreachableError,
)
from chanmesh.errors import ChanmeshError, ConflictError, InputError, UndecidedError
from chanmesh.hooks.unstored_stops import UnstoredStops
from chanmesh.model.instructions import LEASE_TIMEOUT_S, InstructionRequest, Instructions, RunReport

FLUSH_TIMEOUT_S = 2.0
"""How long `watch` waits for the agent before it exits. A lost confirmation repeats the run."""
TAKEOVER_TIMEOUT_S = LEASE_TIMEOUT_S + 1.0
"""The lease of a killed `watch` has expired after this."""
_OUTDATED_VERSION = "outdated"
"""The agent replies at once to a poll with a version that it does not have."""


def create_watcher_id(state_path: Path | None) -> str:
    """The lock on `state_path` excludes other processes, so a restarted `watch` can reuse the lease."""
    if state_path is None:
        return secrets.token_hex(8)
    return hashlib.sha256(socket.gethostname().encode() + bytes(state_path.resolve())).hexdigest()[:16]


class AgentConnection:
    def __init__(self, client: AgentClient) -> None:
        self._client = client
        self._poll: asyncio.Task[Instructions] | None = None
        self._request: InstructionRequest | None = None
        """That of `_poll`."""
        self._version: str | None = None
        self._reply: Instructions | None = None
        self._stops = UnstoredStops()
        self.is_unreachable = False
        """The last poll has found no agent."""
        self.unreported_channels: dict[str, int] = {}
        """`WatchState.assignment` while `WatchState.is_unreported`. The first poll reports them."""

    def start_poll(self, request: InstructionRequest) -> asyncio.Task[Instructions]:
        """Return the open poll if it has `request`, or else a new one."""
        if self._poll is not None and not self._poll.done() and request != self._request:
            self.cancel_poll()
        if self._poll is None or self._poll.done():
            if request.hooks is not None and request.hooks.reports:
                self._version = self._version and _OUTDATED_VERSION
            self._poll, self._request = asyncio.create_task(self._poll_instructions(request)), request
        return self._poll

    def cancel_poll(self) -> None:
        """The next poll returns at once. The agent clears the cells of a run again if its reply is lost."""
        if self._poll is not None:
            self._poll.cancel()
            self._poll = None
        self._version = self._version and _OUTDATED_VERSION

    async def close(self, watcher: str, reports: Iterable[RunReport]) -> None:
        """Send the outcomes that no poll has delivered, and end the lease."""
        self.cancel_poll()
        with contextlib.suppress(TimeoutError, ChanmeshError):
            async with asyncio.timeout(FLUSH_TIMEOUT_S):
                for each in filter(lambda report: report.is_stored, reports):
                    await self._client.radios.finish_run(each.sequence, each.outcome, each.cells)
        with contextlib.suppress(TimeoutError, ChanmeshError):
            async with asyncio.timeout(FLUSH_TIMEOUT_S):
                await self._client.radios.release_watcher(watcher)

    async def _report_channels(self) -> None:
        """Tell an agent that has issued no run where the radios are, so that those that lag get cleared."""
        with contextlib.suppress(UndecidedError, ConflictError, InputError):  # It has no channels in force.
            status = await self._client.radios.get_status()
            channels = {
                name: channel
                for name, channel in self.unreported_channels.items()
                if (cell := status.cells.get(name)) and cell.state != "unknown" and cell.claims != (channel,)
            }
            if channels and not status.sequence:
                await self._client.radios.confirm_channels(channels)
        self.unreported_channels = {}

    async def _poll_instructions(self, request: InstructionRequest) -> Instructions:
        refused_at = None
        while True:
            try:
                if self.unreported_channels:
                    await self._report_channels()
                request = replace(request, version=self._version)
                instructions = await self._client.radios.request_instructions(request, POLL_TIMEOUT_S)
            except ConflictError:
                refused_at = refused_at or time.monotonic()
                if time.monotonic() > refused_at + TAKEOVER_TIMEOUT_S:
                    raise
            except TRANSIENT_ERRORS as error:
                self.is_unreachable = isinstance(error, AgentUnreachableError)
                self._version = self._version and _OUTDATED_VERSION
                if self._reply and (
                    stops := self._stops.continue_removal(self._reply, request, time.monotonic())
                ):
                    self._reply = stops
                    return stops
            else:
                self._reply, self._version = instructions, instructions.version
                self.is_unreachable = False
                return instructions
            await asyncio.sleep(RETRY_INTERVAL_S)
